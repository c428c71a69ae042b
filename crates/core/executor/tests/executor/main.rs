//! Real executors among scripted primaries, workers and gateways, on fake disks.

mod commits;
mod doubts;
mod epochs;
mod failed_reads;
mod followers;
mod history;
mod indexers;
mod lasting_index;
mod order_states;
mod panics;
mod past;
mod repairs;
mod replays;
mod rules;
mod serving;
mod shelves;
mod snapshots;
mod spans;
mod store;
mod survivors;
mod tampering;
mod transfers;
mod venue;
mod verify;
mod worker_space;
mod world;
