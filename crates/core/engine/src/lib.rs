//! The replicated state machine: books, margin, keys, blocks and the state hash.
//!
//! An [`Engine`] is a pure function of the calls made to it, in integers. Its fields are of two kinds.
//! *State* lives in `store::Table`s and the key buckets, which keep a running hash of it and share it
//! with snapshots. All else (price levels, lists, cached margins) is *derived*: a restore rebuilds it,
//! possibly in another layout. `store`'s types keep that from results: a slot has no number, order or encoding,
//! a table lists its rows only by id, and only a row's derived part can change without the hash following.
//!
//! To follow a message, start at `messages`. The trading rules are in `docs/trading.md` and `docs/risk.md`.

mod account;
mod added_state;
mod admin;
mod audit;
mod authority;
mod body;
mod book;
mod cancel;
mod controls;
mod cost;
mod details;
mod distress;
mod doubt;

mod early_cancels;
mod engine;
mod fences;
mod fills;
mod frozen;
mod funding;
mod grants;
mod idle;
//mod import;
mod insurance;
mod kept_places;
mod key_index;
mod key_row;
mod keys;
mod labels;
mod ledger;
pub mod limits;
mod links;
mod liquidation;
mod listing;
mod logins;
mod margin;
mod margin_cache;
mod market;
mod matching;
mod messages;
mod notes;
mod open_block;
mod operate;
mod oracle;
mod order;
mod order_index;
mod orders;
mod overdue;
mod own_accounts;
mod place;
mod placement;
mod pledges;
mod prefetch;
mod protection;
mod query;
mod queue;
mod quotes;
mod reduce_only;
mod registry;
mod risk_index;

mod scope_index;
mod senders;
mod set_back;
mod settling_budget;
mod side_tables;
mod snapshot;
mod status;
mod store;
mod stranded;
mod sweeps;
mod take_turns;
mod takes;
mod ticks;
mod timers;
mod tombstones;

pub use audit::FrozenAudit;
pub use engine::Engine;
pub use keys::RetiredKeys;
pub use pledges::Pledge;
pub use snapshot::Snapshot;

// The unit tests share the integration tests' harness, which calls this crate by its name.
#[cfg(test)]
extern crate self as tidewater_engine;
#[cfg(test)]
mod bounded_work;
#[cfg(test)]
#[path = "../tests/engine/generate.rs"]
mod generate;
#[cfg(test)]
mod twins;
#[cfg(test)]
#[expect(dead_code)]
#[path = "../tests/engine/venue.rs"]
mod venue;
