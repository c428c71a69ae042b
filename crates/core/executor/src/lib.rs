//! The executor runs the committed order through the engine, and answers for the result.
//!
//! On a replica it is fed anchors by its primary and batches by workers ([`replica`]). As a follower
//! it is fed whole blocks' inputs by another executor ([`follower`]). The rest is the same for both:
//!
//! | module | job |
//! |---|---|
//! | `runner` | gives the engine of each block's rules one step at a time |
//! | `serve` | notices and heartbeats, look-ups and queries, streams of blocks |
//! | `history` | the newest blocks in memory, and all of them in the archive |
//! | `given_hashes` | stops a replay that makes another block than this node gave out |
//! | `doubt` | asks the other replicas about a block that its input does not decide |
//! | `repair` | fills the archive's gaps, replaces its damaged pieces, and copies it to a store |
//! | `epochs` | keeps what lies before the fork when a new epoch begins |
//! | `snapshot` | takes, stores, lends and downloads snapshots |
//! | `space` | says when the disk is nearly full |
//! | `verify` | runs archived blocks again, offline |

mod doubt;
mod epochs;
mod executor;
mod feed;
mod follower;
mod given_hashes;
mod history;
mod ledgers;
mod load;
mod logouts;
mod repair;
mod replayer;
mod replica;
mod roll_forward;
mod runner;
mod serve;
mod snapshot;
mod space;
mod surge;
mod task;
mod trading_metrics;
mod upstreams;
mod verify;
mod worker_space;

pub use epochs::{SetAside, join_epochs};
pub use executor::{Executor, Role};
pub use history::{Backlog, Sealed};
pub use ledgers::Ledgers;
pub use replayer::{ReplayError, Replayer};
pub use roll_forward::{RolledForward, check_file, newest_snapshot};
pub use tidewater_types::retention::Retention;
pub use verify::{Verified, VerifyError, check_span, verify};
pub use worker_space::WorkerSpace;
