//! Drives one gateway with scripted clients, workers and executors.

mod books;
mod clock;
mod confirmations;
mod copies;
mod failed_reads;
mod failover;
mod feeds;
mod known_issues;
mod marks;
mod progress;
mod properties;
mod protocol;
mod public;
mod queries;
mod quotas;
mod refusals;
mod rig;
mod sessions;
mod sick_replicas;
mod slow_links;
mod throttles;
mod traffic;
