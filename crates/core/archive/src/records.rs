//! A block, in two parts of a `records` piece: its [`Head`], and a row for each record, as [`columns`].
//!
//! Most records begin with a tag and a copy of an entry, whose keys are random and don't compress. Such a row
//! points into the block's archived entries instead:
//!
//! | row | content |
//! |---|---|
//! | [`WHOLE`] | the record |
//! | [`POINTING`] | how far the copy begins after the last one's end (`i32`), its length (`u8`), and the record without it |
//! | more | the same, but the copy leaves out so many more bytes after the entry's name |
//!
//! In each, fields that repeat others have been [toggled](record_rows::toggle_repeats).

use std::sync::Arc;
use std::{io, mem};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_types::attempt::Attempt;
use tidewater_types::block::{Block, BlockHeader};
use tidewater_types::peer::Replay;
use tidewater_types::quick::RAN_TAG;
use tidewater_types::{cache, codec};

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
/// A block has long left the cache when it is archived.
const LOADED_AHEAD_BYTES: usize = 1024;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Head {
    pub header: BlockHeader,
    /// Whether any row points into the entries.
    pub needs_entries: bool,
}

/// An archived entry, without its route.
#[derive(Clone, Copy)]
struct Entry<'a> {
    offset: u32,
    name: &'a [u8; NAME_BYTES],
    /// The length of its attempt, which no record has.
    skipped: u8,
    rest: &'a [u8],
}

/// Finds a block's entries for its records. Most run in the order that they came, so only the others are hashed.
struct Entries<'a, Batches> {
    later: Batches,
    /// What is left of a batch, and where that begins among all of them.
    ahead: &'a [u8],
    start: usize,
    /// It comes before those.
    peeked: Option<Entry<'a>>,
    /// The record of one that loses its place to another of its name may be copied whole.
    passed: foldhash::HashMap<[u8; NAME_BYTES], Entry<'a>>,
}

impl<'a, Batches: Iterator<Item = &'a Bytes>> Entries<'a, Batches> {
    #[inline(always)]
    fn next(&mut self) -> Option<Entry<'a>> {
        loop {
            while self.ahead.is_empty() {
                self.ahead = self.later.next()?;
            }
            cache::prefetch(self.ahead.as_ptr().wrapping_add(LOADED_AHEAD_BYTES));
            let (offset, row) = ((self.start + ROUTE_BYTES) as u32, input::split_off(&mut self.ahead));
            self.start += row.len();
            let entry = row.get(ROUTE_BYTES..).filter(|entry| entry.len() <= u8::MAX.into());
            if let Some((name, all)) = entry.and_then(|entry| entry.split_first_chunk()) {
                let rest = all.get(Attempt::BYTES..).filter(|_| Attempt::begins_with(all[0])).unwrap_or(all);
                return Some(Entry { offset, name, skipped: (all.len() - rest.len()) as u8, rest });
            }
        }
    }

    /// One whose name and rest `bytes` begin with.
    #[inline(always)]
    fn take(&mut self, bytes: &[u8]) -> Option<Entry<'a>> {
        let (name, rest) = bytes.split_first_chunk()?;
        let (mut next, mut may_have_passed) = (self.peeked.take().or_else(|| self.next()), true);
        let found = loop {
            match next {
                Some(entry) if entry.name == name => break entry,
                _ if mem::take(&mut may_have_passed)
                    && let Some(entry) = self.passed.remove(name) =>
                {
                    self.peeked = next;
                    break entry;
                }
                Some(entry) => _ = self.passed.insert(*entry.name, entry),
                None => return None,
            }
            next = self.next();
        };
        rest.starts_with(found.rest).then_some(found)
    }
}

pub fn encode(blocks: &[(Block, Option<Arc<Replay>>)], pause: Pause) -> io::Result<Vec<Vec<u8>>> {
    let (mut compressor, mut rows, mut parts) = (Compressor::new()?, Rows::default(), Vec::new());
    for (Block { header, body }, replay) in blocks {
        pause()?;
        let later = replay.as_deref().into_iter().flat_map(input::bodies);
        let mut entries = Entries { later, ahead: &[], start: 0, peeked: None, passed: Default::default() };
        let mut end = 0u32;
        record_rows::each_toggled(body, |record| {
            if let Some(Entry { offset, skipped, rest, .. }) =
                if record[0] == RAN_TAG { entries.take(&record[1..]) } else { None }
            {
                let ([a, b, c, d], copied) =
                    (offset.wrapping_sub(end).to_le_bytes(), NAME_BYTES + rest.len());
                let length = copied as u8 + skipped;
                rows.bytes.extend_from_slice(&[POINTING + skipped, a, b, c, d, length, record[0]]);
                rows.push(&record[1 + copied..]);
                end = offset + u32::from(length);
            } else {
                rows.bytes.push(WHOLE);
                rows.push(record);
            }
        });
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
            [kind @ POINTING..=u8::MAX, a, b, c, d, length, tag, ref rest @ ..] => {
                let offset = end.wrapping_add(u32::from_le_bytes([a, b, c, d]));
                end = offset.wrapping_add(length.into());
                let entry = entries.get(offset as usize..end as usize);
                let (start, action) = entry
                    .and_then(|entry| entry.split_at_checked(NAME_BYTES + usize::from(kind - POINTING)))
                    .ok_or_else(|| invalid("a record points nowhere"))?;
                body.push(tag);
                body.extend_from_slice(&start[..NAME_BYTES]);
                body.extend_from_slice(action);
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
