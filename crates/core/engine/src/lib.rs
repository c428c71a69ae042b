//! The replicated state machine: books, margin, keys, blocks and the state hash.
//!
//! An [`Engine`] is a pure function of the calls made to it, in integers. The trading rules are in `docs/trading.md` and
//! `docs/risk.md`. It runs rules 5 and 6, which differ by [`tidewater_types::fixes`]. Older ones are frozen in `crates/rules`.
//!
//! # The owners
//!
//! Each piece of state has one owner, whose fields are private. An owner knows only of those above it here.
//!
//! | owner | holds | split by |
//! |---|---|---|
//! | `clock`, `controls`, `policy` | The time, whether the venue trades, and its capacity | |
//! | `shares` | What each holder owes of its share | Holder |
//! | `block` | The open block's records, and what its messages cost | |
//! | `keys` | What became of each recent key | Sender |
//! | `markets` | Terms, marks, and a lot's margin | Market |
//! | `accounts` | Balances, positions, margin and liquidation prices; the venue's own money | Account |
//! | `access` | Senders, grants and their budgets, freezes, dead-man switches and protection | Sender, account |
//! | `fences` | What cancels leave behind, and the one test of whether an order was stopped | Sender, account |
//! | `books` | Resting orders, stops, matching, sweeps and the closing of positions | Sender; the levels by market |
//! | `risk` | Funding, liquidation, deleveraging, pledges and the checks of loss limits | |
//!
//! An owner's fields are grouped by what they belong to: a holder's sender or account, a market, or the whole venue.
//! Work that spans owners is a method of a *view* that borrows just those: `Ledger` moves money, `Trading` changes the
//! books, and `RiskPass` is risk's part of a seal. Only `messages`, `seal` and `queries` see the whole engine.
//!
//! # State, and what is not
//!
//! *State* is what an owner lists in its `sections`, which are hashed and stored. What is *derived* (price levels, lists,
//! cached margins) is rebuilt by its `derive` after a restore, possibly in another layout. *Scratch* decides nothing.
//! `store`'s types keep layouts from results: a slot has no number, order or encoding, a table lists its rows only by id,
//! and only a row's derived part can change without the hash following.
//!
//! # Where a new order type goes
//!
//! | step | place |
//! |---|---|
//! | Its action becomes the one internal order | `incoming` |
//! | What it does at its commit, and when it runs | A file in `messages/orders/`, and `messages::claim::Phase` |
//! | Cancels that came first stop it | It passes `Fences::barrier`, as every order does |
//! | If it waits off the book, as `books::stops` do | A table in `books/`, listed in its `sections`, which `sweep_all` and cancels also search |
//! | If the venue fires it | A line in `seal`'s `run_phases` |
//! | It is checked, trades and rests | `books::place` |
//!
//! To follow a message, start at `messages::intake`. Every entry may go through `Engine::commit`. Plain cancels and post-only
//! orders mostly take `messages::direct`, which skips those of its steps that would do nothing. So a new step in `commit` needs a
//! line there. `messages::burst` takes the same steps for many cancels at once.
//!
//! A new check on orders goes in `books::place`, and `books::headroom` must say no wherever it could fail. Tests
//! compare an engine that takes its [`Shortcuts`] with one that takes none.

mod access;
mod accounts;
mod block;
mod books;
mod clock;
mod controls;
mod engine;
mod fences;
mod incoming;
mod keys;
pub mod limits;
mod markets;
mod messages;
mod pipeline;
mod policy;
mod queries;
mod risk;
mod scope;
mod seal;
mod shares;
mod shortcuts;
mod snapshot;
mod store;

pub use engine::Engine;
pub use keys::RetiredKeys;
pub use messages::Applied;
pub use queries::FrozenAudit;
pub use risk::Pledge;
pub use shortcuts::Shortcuts;
pub use snapshot::Snapshot;

// The unit tests share the integration tests' harness, which calls this crate by its name.
#[cfg(test)]
extern crate self as tidewater_engine;
#[cfg(test)]
mod agreement;
#[cfg(test)]
mod bounded_work;
#[cfg(test)]
#[path = "../tests/engine/generate.rs"]
mod generate;
#[cfg(test)]
mod layers;
#[cfg(test)]
#[expect(dead_code)]
#[path = "../tests/engine/venue.rs"]
mod venue;
