//! The worker: it admits one shard's messages, writes them into its lanes, and stores that shard's
//! lanes from every replica.
//!
//! A receipt only ever says what is on this disk now, so a worker needs no recovery protocol: after a
//! start with an empty, old or damaged disk its receipts are simply lower until it has fetched the rest.

mod author;
mod batch_store;
mod contents;
mod delayed_retries;
mod fetches;
mod filter;
mod gateways;
mod health;
mod heavy_queue;
mod intake;
mod missing_batches;
mod narrow_links;
mod repair;
mod second_attempts;
mod settings;
mod timing;
mod unindexed;
mod watermark;
mod worker;

pub use batch_store::held_batches;
pub use worker::Worker;
