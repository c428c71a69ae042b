//! The engine of rules 4 and 5, as release 0.5.0 had it. **Never edit it.**
//!
//! It replays blocks of rules 4, and is the reference for rules 5. It serves no client, so it has only the full rules, on one
//! thread.

mod access;
mod accounts;
mod block;
mod books;
mod clock;
mod controls;
mod engine;
mod fences;
mod import;
mod incoming;
mod keys;
pub mod limits;
mod markets;
mod messages;
mod pipeline;
mod policy;
mod queries;
mod risk;
mod scope;
mod seal;
mod shares;
mod snapshot;
mod store;

pub use engine::Engine;
pub use keys::RetiredKeys;
pub use queries::FrozenAudit;
pub use risk::Pledge;
pub use snapshot::Snapshot;
