//! A block, in two parts of a `records` piece: its [`Head`], and a row for each record, as [`columns`].
//!
//! Most records begin with a tag and a copy of an entry, whose keys are random and don't compress. Such a row
//! points into the block's archived entries instead:
//!
//! | row | content |
//! |---|---|
//! | [`WHOLE`] | the record |
//! | [`POINTING`] | how far the copy begins after the last one's end (`i32`), its length (`u8`), and the record without it |
//!
//! In both, fields that repeat others have been [toggled](record_rows::toggle_repeats).

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::block::{Block, BlockHeader};
use tidewater_types::codec;
use tidewater_types::peer::Replay;
use tidewater_types::quick::RAN_TAG;
use xxhash_rust::xxh3::xxh3_64;

use crate::columns::{self, Compressor, Rows};
use crate::piece::Pause;
use crate::table::{Table, invalid};
use crate::{input, record_rows};

const PARTS: u64 = 2;
const WHOLE: u8 = 0;
const POINTING: u8 = 1;
/// An archived entry has a gateway and a stamp before it, and begins with its name: a sender and a key.
const ROUTE_BYTES: usize = 4;
const NAME_BYTES: usize = 20;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Head {
    pub header: BlockHeader,
    /// Whether any row points into the entries.
    pub needs_entries: bool,
}

/// Finds a block's entries by their names. One that loses its slot to another is copied whole.
#[derive(Default)]
struct Entries {
    bytes: Vec<u8>,
    /// Each has an offset and a length.
    slots: Vec<(u32, u8)>,
}

impl Entries {
    fn load(&mut self, replay: Option<&Replay>) {
        self.bytes.clear();
        replay.into_iter().flat_map(input::bodies).for_each(|batch| self.bytes.extend_from_slice(batch));
        self.slots.clear();
        self.slots.resize((self.bytes.len() / 8).next_power_of_two(), (0, 0));
        let mut end = 0;
        for row in input::split(&self.bytes) {
            let entry = row.get(ROUTE_BYTES..).unwrap_or_default();
            end += row.len();
            if let (Some(slot), Ok(length)) = (self.slot(entry), u8::try_from(entry.len())) {
                let slot = if self.slots[slot].1 == 0 { slot } else { slot ^ 1 };
                self.slots[slot] = ((end - entry.len()) as u32, length);
            }
        }
    }

    /// The slot beside it is the second choice.
    fn slot(&self, entry: &[u8]) -> Option<usize> {
        let name = entry.first_chunk::<NAME_BYTES>().filter(|_| self.slots.len() > 1)?;
        Some(xxh3_64(name) as usize & (self.slots.len() - 1))
    }

    /// The offset and the length of an entry that `bytes` begin with.
    fn find(&self, bytes: &[u8]) -> Option<(u32, u8)> {
        let slot = self.slot(bytes)?;
        [self.slots[slot], self.slots[slot ^ 1]].into_iter().find(|&(offset, length)| {
            length > 0 && bytes.starts_with(&self.bytes[offset as usize..][..length.into()])
        })
    }
}

pub fn encode(blocks: &[(Block, Option<Arc<Replay>>)], pause: Pause) -> io::Result<Vec<Vec<u8>>> {
    let (mut compressor, mut entries, mut rows) = (Compressor::new()?, Entries::default(), Rows::default());
    let (mut parts, mut toggled, mut ends) = (Vec::new(), Vec::new(), Vec::new());
    for (Block { header, body }, replay) in blocks {
        pause()?;
        entries.load(replay.as_deref());
        ends.clear();
        record_rows::split(body).for_each(|row| ends.push(ends.last().unwrap_or(&0) + row.len()));
        body[..].clone_into(&mut toggled);
        record_rows::toggle_repeats(&mut toggled, &ends);
        let (mut start, mut end) = (0, 0u32);
        for &record_end in &ends {
            let record = &toggled[std::mem::replace(&mut start, record_end)..record_end];
            if let Some((offset, length)) =
                (record[0] == RAN_TAG).then(|| entries.find(&record[1..])).flatten()
            {
                let [a, b, c, d] = offset.wrapping_sub(end).to_le_bytes();
                rows.bytes.extend_from_slice(&[POINTING, a, b, c, d, length, record[0]]);
                rows.bytes.extend_from_slice(&record[1 + usize::from(length)..]);
                end = offset + u32::from(length);
            } else {
                rows.bytes.push(WHOLE);
                rows.bytes.extend_from_slice(record);
            }
            rows.end_row();
        }
        parts.extend([
            codec::encode(&Head { header: *header, needs_entries: end > 0 }),
            rows.compress(&mut compressor)?,
        ]);
    }
    Ok(parts)
}

pub fn head(table: &Table, place: u64) -> io::Result<Head> {
    borsh::from_slice(&table.part(place * PARTS)?)
}

/// Fails unless the body has the hash that its header gives.
pub fn decode(table: &Table, place: u64, head: &Head, entries: &[u8]) -> io::Result<Block> {
    let (mut body, mut ends, mut end) = (Vec::with_capacity(2 * entries.len()), Vec::new(), 0u32);
    columns::each_row(&table.part(place * PARTS + 1)?, |row| {
        match *row {
            [POINTING, a, b, c, d, length, tag, ref rest @ ..] => {
                let offset = end.wrapping_add(u32::from_le_bytes([a, b, c, d]));
                end = offset.wrapping_add(length.into());
                body.push(tag);
                body.extend_from_slice(
                    entries
                        .get(offset as usize..end as usize)
                        .ok_or_else(|| invalid("a record points nowhere"))?,
                );
                body.extend_from_slice(rest);
            }
            [WHOLE, ref record @ ..] => body.extend_from_slice(record),
            _ => return Err(invalid("a row is of no kind")),
        }
        ends.push(body.len());
        Ok(())
    })?;
    record_rows::toggle_repeats(&mut body, &ends);
    if tidewater_types::Digest::of(&body) != head.header.body {
        return Err(invalid("a block's body does not have the hash in its header"));
    }
    Ok(Block { header: head.header, body: body.into() })
}
