//! Rules 1: the engine of release 0.1.0, for the upgrade and nothing else.
//!
//! A released folder ends with input that was answered and is in no snapshot. It must run under the rules
//! that answered it, so **no result here may ever change**, not even to mend a fault. This engine makes
//! the same blocks and state hashes as the released one, from plain maps: it has none of that one's caches
//! or prefetching, and answers no query.

mod engine;
mod keys;
mod market;
mod rows;
mod rules;
mod snapshot;
mod table;
mod timers;

use tidewater_types::seal::Rules;

pub use engine::Engine;
pub use keys::{KeyRow, Keys};
pub use market::Market;
pub use rows::{Account, Fence, Grant, Position, Resting, Scope, Sender, Terms, Totals};
pub use snapshot::State;
pub use table::{Row, Table};

pub const RULES: Rules = Rules::V1;
