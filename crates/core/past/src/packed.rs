//! Lists that many accounts share, for the rows that come with nearly every message.
//!
//! The store's cost is by the key, and most accounts send a message or two between its writes. So such rows go to one of
//! [`GROUPS`] lists, each of which is one value in a write, and a reader picks out its own. They are never sorted.
//!
//! A row begins with a number, as a zigzag varint of its difference from the one before it in the chunk.

use std::io;

use tidewater_types::AccountId;
use varint_rs::{VarintReader, VarintWriter};

use crate::lists::Spot;

/// With more, filing would miss the cache. With fewer, a page would read more of other accounts.
const GROUPS: u32 = 256;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Group(pub u16);

/// The account's group, and its place there.
#[inline]
pub fn group_of(account: AccountId) -> (Group, u32) {
    (Group((account.0 % GROUPS) as u16), account.0 / GROUPS)
}

/// One list's rows in a batch.
pub struct Packed {
    pub first: Spot,
    pub last: Spot,
    number: u64,
    pub chunk: Vec<u8>,
}

impl Packed {
    pub fn new(first: Spot) -> Self {
        Self { first, last: first, number: 0, chunk: Vec::new() }
    }

    /// `rest` appends what follows the number. Returns the row's length.
    #[inline]
    pub fn push(&mut self, spot: Spot, number: u64, rest: impl FnOnce(&mut Vec<u8>)) -> usize {
        let (start, step) = (self.chunk.len(), number.wrapping_sub(self.number) as i64);
        self.chunk.write_i64_varint(step).expect("writing to memory cannot fail");
        rest(&mut self.chunk);
        (self.last, self.number) = (spot, number);
        self.chunk.len() - start
    }
}

/// Gives `visit` each row's number. It must take the rest of the row.
pub fn each_row(
    mut chunk: &[u8],
    mut visit: impl FnMut(u64, &mut &[u8]) -> io::Result<()>,
) -> io::Result<()> {
    let mut number = 0u64;
    while !chunk.is_empty() {
        number = number.wrapping_add_signed(chunk.read_i64_varint()?);
        visit(number, &mut chunk)?;
    }
    Ok(())
}
