//! How orders ended, in a span that is over.
//!
//! A live index names an order by a 64-bit hash, since it cannot know which others will come. A span's maker knows every
//! order that was placed in it. So it cuts that name to two or three bytes, wherever no other of those has the same.
//! Such a row then speaks only of the span's own orders, and is as exact as a whole one.

use std::io;
use std::ops::Range;

use borsh::BorshDeserialize;
use tidewater_types::{Size, codec};

use crate::changes::{Change, NAME_BYTES, Noted, packed, unpack};
use crate::packed::{Packed, each_row};

/// While a span is made, each order gets this change. No other row has it, and none is kept.
pub const PLACED: Change = Change::Began(Size(0));

fn cut(name: u64, bytes: usize) -> u64 {
    name & u64::MAX >> (64 - 8 * bytes)
}

/// Splits the `chunks` that the span of these blocks has of one group and period: the rows that stay whole, and its [`Endings`].
pub fn shorten(chunks: &[Vec<u8>], numbers: &Range<u64>) -> io::Result<[Vec<u8>; 2]> {
    let mut rows = Vec::new();
    for chunk in chunks {
        each_row(chunk, |number, row| unpack(number, row, NAME_BYTES).map(|row| rows.push(row)))?;
    }
    let placed = Vec::from_iter(rows.extract_if(.., |row| row.2 == PLACED).map(|(name, ..)| name));
    // Fewer than one in eight then keep their whole names.
    let bytes = (placed.len() * 8).max(1).ilog(256) as usize + 1;
    let mut owners = foldhash::HashMap::default();
    for name in placed {
        owners.entry(cut(name, bytes)).and_modify(|only| *only = None).or_insert(Some(name));
    }
    // A reader takes the short rows last.
    let last: foldhash::HashMap<_, _> = rows.iter().enumerate().map(|(place, row)| (row.0, place)).collect();
    let [mut whole, mut short] = [(); 2].map(|()| Packed::new((0, 0)));
    for (place, row @ (name, _, change)) in rows.into_iter().enumerate() {
        let is_short = matches!(change, Change::Ended(_))
            && last[&name] == place
            && owners.get(&cut(name, bytes)) == Some(&Some(name));
        let (chunk, bytes) = if is_short { (&mut short, bytes) } else { (&mut whole, NAME_BYTES) };
        let (number, rest) = packed(row, bytes);
        chunk.push((0, 0), number, rest);
    }
    if !short.chunk.is_empty() {
        short.chunk.splice(..0, codec::encode(&(numbers.start, numbers.end, bytes as u8)));
    }
    Ok([whole.chunk, short.chunk])
}

pub struct Endings {
    numbers: Range<u64>,
    bytes: usize,
    /// In order of name.
    rows: Vec<Noted>,
}

impl Endings {
    pub fn decode(mut chunk: &[u8]) -> io::Result<Self> {
        let ((start, end, bytes), mut rows) = (<(_, _, u8)>::deserialize(&mut chunk)?, Vec::new());
        each_row(chunk, |number, row| unpack(number, row, bytes.into()).map(|row| rows.push(row)))?;
        rows.sort_unstable_by_key(|row| row.0);
        Ok(Self { numbers: start..end, bytes: bytes.into(), rows })
    }

    /// Of the order with this name, which was placed in block `number`.
    pub fn of(&self, name: u64, number: u64) -> Option<Noted> {
        let place = self.rows.binary_search_by_key(&cut(name, self.bytes), |row| row.0).ok()?;
        self.numbers.contains(&number).then(|| self.rows[place])
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::query::past::OrderStatus;
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;
    use crate::changes::Moment;

    #[test]
    fn no_order_gets_the_ending_of_another_whose_short_name_is_the_same() {
        // A quarter were placed before the span, a quarter are placed after it, and half of the rest do not end in it.
        let orders = || {
            (0..12_000u64)
                .map(|at| (xxh3_64(&at.to_le_bytes()), [5, 10, 19, 20][at as usize % 4], at % 4 < 2))
        };
        let mut chunk = Packed::new((0, 0));
        for (name, number, ends) in orders() {
            let changes = [
                (10..20).contains(&number).then_some(PLACED),
                ends.then_some(Change::Ended(OrderStatus::Cancelled)),
            ];
            for change in changes.into_iter().flatten() {
                let (number, rest) =
                    packed((name, Moment { set_backs: 0, time: name % 50 }, change), NAME_BYTES);
                chunk.push((0, 0), number, rest);
            }
        }
        let [whole, short] = shorten(&[chunk.chunk], &(10..20)).unwrap();
        let (endings, mut rows) = (Endings::decode(&short).unwrap(), Vec::new());
        each_row(&whole, |number, row| unpack(number, row, NAME_BYTES).map(|row| rows.push(row))).unwrap();
        assert!((2_500..3_000).contains(&endings.rows.len()) && short.len() < 3 * 3_000);
        for (name, number, ends) in orders() {
            let found = rows.iter().copied().filter(|row| row.0 == name).chain(endings.of(name, number));
            assert!(found.map(|row| row.1.time).eq(ends.then_some(name % 50)));
        }
    }
}
