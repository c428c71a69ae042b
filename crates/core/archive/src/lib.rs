//! The venue's record, as immutable files called pieces.
//!
//! | piece | holds | if every copy is lost |
//! |---|---|---|
//! | `input-START-END` | what the engine was given for each block | it is gone |
//! | `records-START-END` | the blocks themselves | a replay makes it again |
//! | `fates-START-END` | the block in which each key of a span of time ran | a replay makes it again |
//!
//! Nodes cut their pieces at different heights, so pieces may overlap. Any union of nodes' pieces is an archive.
//! Nothing here knows a thread or a clock: the executor decides when to write, and on which queue.

mod archive;
mod catalog;
mod columns;
mod fates;
mod input;
mod piece;
mod record_rows;
mod records;
mod store;
mod table;

pub use archive::{Archive, ReadError};
pub use catalog::{Catalog, Ranges};
pub use fates::{Filed, fate_in};
pub use input::InputBytes;
pub use piece::{Kind, NewPiece, Piece};
pub use store::Store;
pub use table::check;
