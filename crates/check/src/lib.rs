//! Checks the venue's promises from outside, from a [`History`] of what clients sent and got back.
//!
//! It shares only the wire types with the venue, and none of its decisions.

pub mod history;

pub use history::History;
