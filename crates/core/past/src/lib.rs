//! Indexes blocks by account, so that a page of the past costs what it returns.
//!
//! The index is a set of lists, such as one account's fills. It is made from the archive alone, and can be
//! thrown away. Rows gather in memory, and each list's new rows go to a sorted [`Store`] as one value. Fills and
//! ledger lines have a list for each account. Orders are most of the traffic, and accounts share the lists of those.
//!
//! Where an object store keeps the past, a node has only the rows of the newest blocks. See `spans` and `volumes`.

mod activity;
mod amendments;
mod batch;
mod candles;
mod changes;
mod clock;
mod endings;
mod events;
mod fenced;
mod fill_labels;
mod index;
mod lists;
mod market_data;
mod older;
mod order_events;
mod orders;
mod packed;
mod pages;
mod reach;
mod spans;
mod store;
mod sweeps;
mod volumes;

pub use batch::Batch;
pub use events::{Event, Placed, events};
pub use index::{Blocks, Index};
pub use spans::{Stored, holes_in_spans, index_span};
pub use store::{BULKY_BELOW, Entries, LIST_BYTES, Memory, Store, StoreKey};
