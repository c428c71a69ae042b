//! Plays a workload against a venue and records all that its clients see.
//!
//! A run has four steps, which share only files and a start time, so they can be on different machines:
//!
//! 1. [`setup`] lists markets and makes senders and accounts, and saves a [`Roster`] of them.
//! 2. The [`conductor`] is the oracle and the operator, and records headers, blocks and the audit.
//! 3. Meanwhile each [`generator`] process sends its slice of the schedule and records the replies.
//! 4. The checker judges the folder of records.
//!
//! [`local`] does all four on one machine, against a cluster that it starts and harms on schedule.

pub mod clock;
pub mod conductor;
mod facts;
pub mod generator;
mod headers;
mod host;
pub mod local;
mod meter;
pub mod parts;
mod profile;
mod roster;
pub mod setup;
mod site;
mod start;
mod wiring;

pub use meter::Meter;
pub use roster::Roster;
pub use site::Site;
pub use start::Start;
pub use wiring::Slice;
