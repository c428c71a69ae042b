//! The async client of a Tidewater venue, over the binary protocol.
//!
//! A [`Client`] keeps a connection up, and a second while it trades. It leaves a gateway that fails or limps. Any number of
//! [`Sender`]s log in on it. Each message is retried under the same key until it has exactly one
//! fate: an [`Outcome`](tidewater_types::Outcome) or a [`Failure`].

mod asking;
mod backoff;
mod call;
mod chain_cancel;
mod chains;
mod client;
mod clock;
mod connection;
mod disconnect;
mod error;
mod fate;
mod finalized;
mod grants;
mod keeper;
mod link;
mod market;
mod options;
mod past;
mod queries;
mod resting;
mod search;
mod sender;
mod session;
mod subscription;
mod told;
mod watch;
mod wire;

pub use client::Client;
pub use ed25519_dalek::SigningKey;
pub use error::{Error, Failure};
pub use options::{Endpoint, Options};
pub use sender::{Pending, Sender};
pub use subscription::Subscription;
