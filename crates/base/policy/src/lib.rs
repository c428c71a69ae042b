//! Mechanisms that several roles share: when to leave a peer, how long to wait, and whose turn it is.
//!
//! Like the cores that use them, they know no socket, clock or thread. What nodes and clients say to each other is in
//! `tidewater-types`.

pub mod allowance;
pub mod bucket;
pub mod failover;
pub mod followed_clock;
pub mod occupancy;
pub mod planted;
pub mod reorder;
pub mod stages;
pub mod stream;
pub mod timers;
pub mod turns;
pub mod watermarks;
