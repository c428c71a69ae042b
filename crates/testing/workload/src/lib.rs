//! Workload files, and the seeded schedule of messages that each one stands for.
//!
//! [`Workload::load`] reads and validates a file. [`Population`] numbers its senders, keys and accounts.
//! [`Schedule`] yields what any subset of the senders does, and when. `docs/workloads.md` has the format.

mod events;
mod fault_model;
mod model;
mod parse;
mod population;
mod prices;
mod reader;
mod schedule;

pub use model::*;
pub use population::{Member, Population};
pub use prices::{OPENING_PRICE, Prices};
pub use reader::Error;
pub use schedule::{Intent, LARGEST_ORDER, Schedule};
