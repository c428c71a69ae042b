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
//!
//! Numbers in names have 16 decimal digits. `table` has the layout of a file, and the other modules that of
//! each part.
//!
//! | file | range, without `END` | parts |
//! |---|---|---|
//! | `input-START-END` | blocks' numbers | Three for each block: its entries by column, its anchor and header, and its DAG |
//! | `records-START-END` | blocks' numbers | Two for each block: its header, and its records by column. These point into the entries, so keep the input too |
//! | `fates-START-END` | keys' creation times, in Unix ms | Hash buckets of keys: 16 bits of each key's hash and its block's height, or its whole fate if that block was not kept |

mod archive;
mod catalog;
mod chunks;
mod columns;
mod fates;
mod fault;
mod fork;
mod input;
mod piece;
mod record_rows;
mod records;
mod shelf;
pub mod spans;
mod store;
mod table;
mod tail;
mod transpose;

pub use archive::{Archive, ReadError};
pub use catalog::{Catalog, Ranges};
pub use chunks::{ChunkReader, ChunkWriter};
pub use fates::{Filed, RanKeys, fate_in};
pub use fault::Fault;
pub use input::{Input, InputBytes};
pub use piece::{Kind, NewPiece, Piece};
pub use shelf::{SHELVES, to_shelve};
pub use store::{Extent, SPANS, Store, attempt_prefix};
pub use table::{UnknownLayout, Whole, check, cut};
pub use tail::join_tail;
