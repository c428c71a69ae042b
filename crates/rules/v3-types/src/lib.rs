//! What the engines of rules 1 to 3 decode and encode, as release 0.3.0 had it. **Never edit it.**

pub mod action;
pub mod admin;
pub mod balance;
pub mod batch;
pub mod block;
pub mod cache;
pub mod codec;
pub mod detail;
pub mod epoch;
pub mod ids;
pub mod key;
pub mod label;
pub mod link;
pub mod login;
pub mod orders;
pub mod outcome;
pub mod peer;
pub mod query;
pub mod quick;
pub mod replay;
pub mod risk;
pub mod seal;
pub mod stamp;
pub mod units;
pub mod venue;

pub use action::{Action, Class, Entry, Order, Side, TimeInForce};
pub use epoch::Epoch;
pub use ids::*;
pub use key::Key;
pub use outcome::{Effect, Fate, Outcome, Refusal, Rejection};
