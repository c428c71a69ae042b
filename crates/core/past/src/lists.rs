//! Lists of rows that only grow at their end, partly in memory and partly in the store.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use tidewater_types::query::past::{Cursor, Row};
use tidewater_types::{AccountId, codec};

use crate::{Store, StoreKey};

/// A page reads at most two chunks beyond its rows.
const CHUNK_BYTES: usize = 8 << 10;
/// What a chunk takes in memory besides its rows.
const CHUNK_OVERHEAD_BYTES: usize = 96;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum List {
    /// One value: how far the index reaches.
    Progress,
    /// Each block's time.
    Clock,
    Withdrawals,
    /// Where the withdrawal with this number is.
    Withdrawal(u64),
    Fills(AccountId),
    Funding(AccountId),
    Transfers(AccountId),
    /// The blocks in which the account placed orders.
    Placings(AccountId),
    /// What became of the account's resting orders whose keys were made in one period.
    OrderChanges(AccountId, u32),
    /// What became of the account's orders in one slot of mass quotes. Their keys have no time.
    SlotChanges(AccountId, u32),
}

/// A block's number and a record's place in it. Unlike a [`Cursor`], it can be compared with a number alone.
pub type Spot = (u64, u32);

pub const EVERYWHERE: Range<Spot> = (0, 0)..(u64::MAX, 0);

pub fn spot(cursor: Cursor) -> Spot {
    (cursor.height.number(), cursor.place)
}

/// A row that says where it is from.
pub trait Placed: BorshDeserialize {
    fn spot(&self) -> Spot;
}

impl<T: BorshDeserialize> Placed for Row<T> {
    fn spot(&self) -> Spot {
        spot(self.cursor)
    }
}

impl<T: BorshDeserialize> Placed for (Spot, T) {
    fn spot(&self) -> Spot {
        self.0
    }
}

impl Placed for u64 {
    fn spot(&self) -> Spot {
        (*self, 0)
    }
}

impl List {
    /// A chunk is filed under its last row.
    fn key(self, (number, place): Spot) -> StoreKey {
        let of = |account: AccountId| u64::from(account.0) << 32;
        let (tag, id) = match self {
            Self::Progress => (0, 0),
            Self::Clock => (1, 0),
            Self::Withdrawals => (2, 0),
            Self::Withdrawal(number) => (3, number),
            Self::Fills(account) => (4, of(account)),
            Self::Funding(account) => (5, of(account)),
            Self::Transfers(account) => (6, of(account)),
            Self::Placings(account) => (7, of(account)),
            Self::OrderChanges(account, period) => (8, of(account) | u64::from(period)),
            Self::SlotChanges(account, slot) => (9, of(account) | u64::from(slot)),
        };
        let mut key = [tag; 21];
        key[1..9].copy_from_slice(&id.to_be_bytes());
        key[9..17].copy_from_slice(&number.to_be_bytes());
        key[17..].copy_from_slice(&place.to_be_bytes());
        key
    }
}

pub struct Lists {
    store: Box<dyn Store>,
    /// Chunks that are not in the store, each with the spot of its last row.
    pending: HashMap<List, Vec<(Spot, Vec<u8>)>>,
    pub pending_bytes: usize,
}

impl Lists {
    pub fn new(store: Box<dyn Store>) -> Self {
        Self { store, pending: HashMap::default(), pending_bytes: 0 }
    }

    /// Leaves out a row from the same spot as the list's last.
    pub fn push(&mut self, list: List, spot: Spot, row: &impl BorshSerialize) {
        let chunks = self.pending.entry(list).or_insert_with(|| Vec::with_capacity(1));
        match chunks.last() {
            Some((last, _)) if *last == spot => return,
            Some((_, rows)) if rows.len() < CHUNK_BYTES => {}
            _ => {
                chunks.push((spot, Vec::new()));
                self.pending_bytes += CHUNK_OVERHEAD_BYTES;
            }
        }
        let (last, rows) = chunks.last_mut().expect("there is a chunk with room");
        let before = rows.len();
        codec::append(rows, row);
        (*last, self.pending_bytes) = (spot, self.pending_bytes + rows.len() - before);
    }

    /// Stores what is in memory, and `progress` with it.
    pub fn flush(&mut self, progress: &impl BorshSerialize) -> io::Result<()> {
        let chunks = self
            .pending
            .drain()
            .flat_map(|(list, chunks)| chunks.into_iter().map(move |(last, rows)| (list.key(last), rows)));
        let mut entries: Vec<_> =
            chunks.chain([(List::Progress.key((0, 0)), codec::encode(progress))]).collect();
        entries.sort_unstable_by_key(|(key, _)| *key);
        self.pending_bytes = 0;
        self.store.write(entries)
    }

    pub fn clear(&mut self) -> io::Result<()> {
        (self.pending, self.pending_bytes) = (HashMap::default(), 0);
        self.store.clear()
    }

    /// The chunks whose last rows lie from `first` to `last`.
    fn chunks(
        &self,
        list: List,
        first: Spot,
        last: Spot,
    ) -> impl DoubleEndedIterator<Item = io::Result<Vec<u8>>> {
        let pending = self.pending.get(&list).into_iter().flatten();
        let pending = pending.filter(move |(spot, _)| (first..=last).contains(spot));
        self.store.scan(list.key(first)..=list.key(last)).chain(pending.map(|(_, rows)| Ok(rows.clone())))
    }

    /// Gives `visit` every row of a list.
    pub fn each<T: BorshDeserialize>(&self, list: List, mut visit: impl FnMut(T)) -> io::Result<()> {
        for chunk in self.chunks(list, EVERYWHERE.start, EVERYWHERE.end) {
            codec::sequence(&chunk?).try_for_each(|row| row.map(&mut visit))?;
        }
        Ok(())
    }

    /// The first `limit` rows within `spots`, or the last of them, newest first.
    pub fn rows<T: Placed>(
        &self,
        list: List,
        spots: &Range<Spot>,
        newest_first: bool,
        limit: usize,
    ) -> io::Result<Vec<T>> {
        let mut rows = Vec::new();
        if spots.is_empty() {
            return Ok(rows);
        }
        let chunks: Box<dyn Iterator<Item = io::Result<Vec<u8>>>> = if newest_first {
            let straddling = self.chunks(list, spots.end, EVERYWHERE.end).take(1);
            let within = self.chunks(list, spots.start, before(spots.end));
            Box::new(straddling.chain(within.rev()))
        } else {
            Box::new(self.chunks(list, spots.start, EVERYWHERE.end))
        };
        for chunk in chunks {
            let mut chunk: Vec<T> = codec::sequence(&chunk?).collect::<io::Result<_>>()?;
            let is_last = !newest_first && chunk.last().is_some_and(|row| row.spot() >= spots.end);
            if newest_first {
                chunk.reverse();
            }
            rows.extend(chunk.into_iter().filter(|row| spots.contains(&row.spot())).take(limit - rows.len()));
            if is_last || rows.len() == limit {
                break;
            }
        }
        Ok(rows)
    }
}

fn before((number, place): Spot) -> Spot {
    if place > 0 { (number, place - 1) } else { (number - 1, u32::MAX) }
}
