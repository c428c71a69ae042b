//! What feeds are made from, and the relays that carry it to many gateways.
//!
//! ```text
//! executor ══▶ relay ══▶ relay ──▶ gateway ──▶ subscribers
//!         whole blocks       the records of the topics that this gateway follows
//! ```
//!
//! Gateways and relays each have a [`Supply`]: one stream of blocks, and the books and tickers that somebody follows.
//! A [`Relay`] serves it on in an executor's own terms, so a supply asks the same of either.
//!
//! A block that is cut down is still a block: its header, and some of its records in their order. The topics that a
//! gateway follows change all the time, so each change makes a new [`Edition`] of them, and all that a relay sends was
//! cut for a known edition. What was cut before a topic was added says nothing about that topic, and is fetched
//! again if it is needed. So a relay holds nothing that its readers cannot tell the next one, and its loss leaves no gap.
//!
//! [`Edition`]: tidewater_types::peer::Edition

mod books;
mod cache;
mod fetches;
mod index;
mod relay;
mod supply;
mod tickers;
mod topics;
mod upstreams;

pub use books::Book;
pub use cache::{CachedBlock, Need};
pub use index::{Body, Index};
pub use relay::Relay;
pub use supply::{News, Supply, Want};
pub use tickers::{TICKERS_EVERY_US, Tickers};
