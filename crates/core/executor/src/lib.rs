//! The executor runs the committed order through the engine, and answers for the result.
//!
//! On a replica it is fed anchors by its primary and batches by workers ([`replica`]). As a follower
//! it is fed whole blocks' inputs by another executor ([`follower`]). The rest is the same for both:
//!
//! | module | job |
//! |---|---|
//! | `serve` | notices and heartbeats, look-ups and queries, streams of blocks |
//! | `schedule` | says when to take a snapshot |
//! | `catch_up` | takes a replica from a downloaded snapshot to the present |
//! | `reruns` | stops a replay that makes another block than this node gave out |
//! | `doubt` | asks the other replicas about a block that its input does not decide |
//!
//! It touches no disk. It hands each sealed block to its [`tidewater_archivist`], which has a thread of its own.

mod catch_up;
mod doubt;
mod executor;
mod feed;
mod follower;
mod logouts;
mod one_thread;
mod replica;
mod reruns;
mod schedule;
mod serve;
mod surge;
mod time_spent;
mod trading_metrics;
mod upstreams;
mod worker_space;

pub use executor::{Executor, Role};
pub use one_thread::OnOneThread;
pub use tidewater_types::retention::Retention;
pub use worker_space::WorkerSpace;
