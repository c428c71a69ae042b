//! The executor runs the committed order through the engine, and answers for the result.
//!
//! On a replica it is fed anchors by its primary and batches by workers ([`replica`]). As a follower
//! it is fed whole blocks' inputs by another executor ([`follower`]). The rest is the same for both:
//!
//! | module | job |
//! |---|---|
//! | `runner` | gives the engine one step at a time |
//! | `serve` | notices and heartbeats, look-ups and queries, streams of blocks |
//! | `history` | old blocks, replays and keys, in memory and then on disk |
//! | `snapshot` | takes, stores, lends and downloads snapshots |
//! | `verify` | re-executes kept blocks, offline |

mod executor;
mod feed;
mod follower;
mod history;
mod logouts;
mod replica;
mod runner;
mod serve;
mod snapshot;
mod surge;
mod verify;

pub use executor::{Executor, Role};
pub use tidewater_types::retention::Retention;
pub use verify::{VerifyError, verify};
