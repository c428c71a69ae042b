//! The outcomes of keys that the engine has retired.
//!
//! A piece holds every key that ran and was created in its range of times, so a key that is absent from it
//! never ran. A block already says what each of its keys did, so a piece mostly says only which block to read.
//! Its parts are hash buckets, as [`columns`]. A row's length tells its kind:
//!
//! | bytes | row |
//! |---|---|
//! | 3 | A pointer: the top 16 bits of the key's hash, and its height less the last (zigzag) |
//! | 8 | The height that the next pointer counts from |
//! | more | A whole [`Notice`] |
//!
//! A key is whole if its block was not kept, or if its bucket has a pointer with the same bits. So a look-up reads
//! one block at most, whatever keys a client chooses.

use std::io;

use tidewater_types::block::{Block, Record};
use tidewater_types::peer::Notice;
use tidewater_types::quick::RAN_TAG;
use tidewater_types::{Fate, Height, Key, Outcome, SenderId, codec};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::columns::{self, Compressor, Rows};
use crate::piece::Pause;
use crate::table::Table;
use crate::{Ranges, record_rows};

/// With more, more keys would share their bits.
const KEYS_PER_PART: usize = 1_024;

/// What a piece says of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Filed {
    Whole(Fate),
    /// If it ran at all, it was in this block.
    In(Height),
}

/// The key's bucket, and the bits that its pointer has.
#[inline]
fn hash(sender: SenderId, key: Key, parts: usize) -> (usize, u16) {
    let hash = xxh3_64_with_seed(&key.0, sender.0.into());
    ((hash % parts as u64) as usize, (hash >> 48) as u16)
}

/// Some keys that ran. Nearly all are filed by their heights alone, which cost far less to find than their fates.
pub trait RanKeys {
    /// Gives `visit` each key's place, its name, and the height at which it ran.
    fn each(&self, visit: &mut dyn FnMut(u32, SenderId, Key, Height));

    fn notice(&self, place: u32) -> Notice;
}

impl RanKeys for Vec<Notice> {
    fn each(&self, visit: &mut dyn FnMut(u32, SenderId, Key, Height)) {
        for (place, &Notice { sender, key, fate }) in (0..).zip(self) {
            // No block has the height 0, so any other fate is filed whole.
            visit(
                place,
                sender,
                key,
                if let Fate::Ran { outcome, .. } = fate { outcome.height } else { Height(0) },
            );
        }
    }

    fn notice(&self, place: u32) -> Notice {
        self[place as usize]
    }
}

/// A key on its way into a part.
struct Dealt {
    height: Height,
    source: u32,
    place: u32,
    bits: u16,
}

/// There are about `count` keys. `blocks` are the numbers of those that may be pointed at.
///
/// It deals all the keys out first, so that one part's table of bits stays in the first cache.
pub fn encode(
    sources: &[Box<dyn RanKeys>],
    count: usize,
    blocks: &Ranges,
    pause: Pause,
) -> io::Result<Vec<Vec<u8>>> {
    let (parts, room) = (count / KEYS_PER_PART + 1, count.min(KEYS_PER_PART * 9 / 8));
    let mut buckets: Vec<_> = (0..parts).map(|_| Vec::with_capacity(room)).collect();
    for (source, keys) in (0..).zip(sources) {
        pause()?;
        keys.each(&mut |place, sender, key, height| {
            let (number, bits) = hash(sender, key, parts);
            buckets[number].push(Dealt { height, source, place, bits });
        });
    }
    let (mut compressor, mut rows, mut held) = (Compressor::new()?, Rows::default(), 0..0);
    let encode = |bucket: Vec<Dealt>| {
        pause()?;
        let (mut taken, mut last) = ([0u64; 1 << 10], Height(0));
        for Dealt { height, source, place, bits } in bucket {
            if !held.contains(&height.number()) {
                held = blocks.get(&height.number()).cloned().unwrap_or_default();
            }
            let (word, bit) = (&mut taken[usize::from(bits / 64)], 1 << (bits % 64));
            if held.is_empty() || height == Height(0) || std::mem::replace(word, *word | bit) & bit != 0 {
                codec::with_encoding(&sources[source as usize].notice(place), |row| rows.push(row));
                continue;
            }
            let step = height.0.wrapping_sub(std::mem::replace(&mut last, height).0);
            let step = i8::try_from(step as i64).unwrap_or_else(|_| {
                rows.push(&height.0.to_le_bytes());
                0
            });
            let [low, high] = bits.to_le_bytes();
            rows.push(&[low, high, (step << 1 ^ step >> 7) as u8]);
        }
        rows.compress(&mut compressor)
    };
    buckets.into_iter().map(encode).collect()
}

enum Row {
    Pointer(u16, Height),
    Whole(Notice),
}

fn each_row(table: &Table, bucket: u64, mut visit: impl FnMut(Row)) -> io::Result<()> {
    let mut last = 0u64;
    columns::each_row(&table.part(bucket)?, |row| {
        if let [low, high, step] = *row {
            last = last.wrapping_add_signed(i64::from(step >> 1) ^ -i64::from(step & 1));
            visit(Row::Pointer(u16::from_le_bytes([low, high]), Height(last)));
        } else if let Ok(height) = row.try_into() {
            last = u64::from_le_bytes(height);
        } else {
            visit(Row::Whole(borsh::from_slice(row)?));
        }
        Ok(())
    })
}

pub fn find(table: &Table, sender: SenderId, key: Key) -> io::Result<Filed> {
    let (number, bits) = hash(sender, key, table.count as usize);
    let (mut pointer, mut whole) = (None, None);
    each_row(table, number as u64, |row| match row {
        Row::Pointer(its, height) => pointer = pointer.or((its == bits).then_some(height)),
        Row::Whole(it) => whole = whole.or(((it.sender, it.key) == (sender, key)).then_some(it.fate)),
    })?;
    Ok(whole.map(Filed::Whole).or(pointer.map(Filed::In)).unwrap_or(Filed::Whole(Fate::NeverRan)))
}

/// The newest block in which one of the piece's keys ran.
pub fn last_block(table: &Table) -> io::Result<Height> {
    let mut last = Height(0);
    for bucket in 0..table.count {
        each_row(table, bucket.into(), |row| match row {
            Row::Pointer(_, height)
            | Row::Whole(Notice { fate: Fate::Ran { outcome: Outcome { height, .. }, .. }, .. }) => {
                last = last.max(height)
            }
            Row::Whole(_) => {}
        })?;
    }
    Ok(last)
}

/// The fate of a key that is [`Filed::In`] `height`, whose block this is.
pub fn fate_in(block: &Block, height: Height, sender: SenderId, key: Key) -> Fate {
    let start = codec::encode(&(RAN_TAG, sender, key));
    let row = record_rows::split(&block.body).find(|row| row.starts_with(&start));
    match row.and_then(|row| borsh::from_slice(row).ok()) {
        Some(Record::Ran { entry, effect, .. }) => {
            Fate::Ran { content: entry.action.fingerprint(), outcome: Outcome { height, effect } }
        }
        _ => Fate::NeverRan,
    }
}
