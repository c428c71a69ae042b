//! The past as a store keeps it, so that no disk has to.
//!
//! A **span** is a stretch of blocks that is over. Its [`Manifest`] names the store's pieces that hold those blocks,
//! and the files of their index. Eight spans get a **summary**, which says which of them have rows of each list, and so do
//! eight summaries. The newest manifest names the roots of those trees, so a node needs only its [`Mark`] to find anything,
//! in a number of requests that grows with the logarithm of the venue's age.
//!
//! | file in `spans/` | content |
//! |---|---|
//! | `span-HEIGHT-HASH` | A manifest, named by its last block. So it is of a chain exactly if the chain has that header |
//! | `summary-LEVEL-HEIGHT-HASH` | Likewise |
//! | `rows-HASH` | Some of an index or a summary, named by its own bytes. See `rows` |
//! | `scratch-*` | Rows that a node with no room is sorting. It removes them, unless it is killed |
//!
//! A manifest is written after all that it names has been read back. It is replaced only by one that gives the same answers, or
//! that fills a hole. So an index [renews](Reading::renew) cached manifests before it counts on them to have no hole.

mod cache;
mod manifest;
mod read_ahead;
mod reading;
mod rows;
mod scratch;
mod sorter;

pub use cache::Cache;
pub use manifest::{Manifest, Mark, Span, StoredPiece};
pub use reading::{Reading, Unread};
pub use rows::{Entry, LIST_BYTES, RowKey, RowsFile, RowsWriter, entries_of};
pub use scratch::{InMemory, Kept, Scratch};
pub use sorter::{Sorter, merge};
