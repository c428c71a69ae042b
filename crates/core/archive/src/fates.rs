//! The outcomes of keys that the engine has retired.
//!
//! A piece holds every key that ran and was created in its range of times, so a key that is absent from it
//! never ran. Its parts are hash buckets of [`Notice`]s, as [`columns`].

use std::io;

use tidewater_types::peer::Notice;
use tidewater_types::{Fate, Key, SenderId, codec};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::columns::{self, Compressor, Rows};
use crate::piece::Pause;
use crate::table::Table;

/// More would compress a little better, and slow each look-up.
const KEYS_PER_PART: usize = 4_096;

fn bucket(sender: SenderId, key: Key, parts: usize) -> usize {
    (xxh3_64_with_seed(&key.0, sender.0.into()) % parts as u64) as usize
}

pub fn encode(keys: impl Iterator<Item = Notice>, pause: Pause) -> io::Result<Vec<Vec<u8>>> {
    let keys: Vec<Notice> = keys.collect();
    let parts = keys.len() / KEYS_PER_PART + 1;
    let (mut buckets, mut compressor) = (vec![Rows::default(); parts], Compressor::new()?);
    for notice in keys {
        let rows = &mut buckets[bucket(notice.sender, notice.key, parts)];
        codec::append(&mut rows.bytes, &notice);
        rows.end_row();
    }
    buckets.into_iter().map(|mut rows| pause().and_then(|()| rows.compress(&mut compressor))).collect()
}

pub fn find(table: &Table, sender: SenderId, key: Key) -> io::Result<Fate> {
    let part = table.part(bucket(sender, key, table.count as usize) as u64)?;
    for notice in codec::sequence::<Notice>(&columns::decompress(&part)?) {
        let notice = notice?;
        if (notice.sender, notice.key) == (sender, key) {
            return Ok(notice.fate);
        }
    }
    Ok(Fate::NeverRan)
}
