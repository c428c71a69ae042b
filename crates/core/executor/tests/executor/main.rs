//! Real executors among scripted primaries, workers and gateways, on fake disks.

mod commits;
mod followers;
mod history;
mod serving;
mod snapshots;
mod venue;
mod world;
