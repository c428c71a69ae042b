//! Lists of rows that only grow at their end, partly in memory and partly in the store.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use tidewater_types::query::past::{Cursor, Row};
use tidewater_types::{AccountId, MarketId, codec};

use crate::{Store, StoreKey};

/// A page reads at most two chunks beyond its rows.
const CHUNK_BYTES: usize = 8 << 10;
/// What a list takes in memory besides its rows.
const LIST_BYTES: usize = 24;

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
    Trades(MarketId),
    /// By their length in minutes.
    Candles(MarketId, u32),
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
            Self::Trades(market) => (20, market.0.into()),
            Self::Candles(market, minutes) => (21, u64::from(market.0) << 32 | u64::from(minutes)),
        };
        let mut key = [tag; 21];
        key[1..9].copy_from_slice(&id.to_be_bytes());
        key[9..17].copy_from_slice(&number.to_be_bytes());
        key[17..].copy_from_slice(&place.to_be_bytes());
        key
    }
}

/// Comes before each row in memory.
#[derive(BorshSerialize, BorshDeserialize)]
struct Link {
    /// The place of its list in [`Lists::names`].
    list: u32,
    /// The offset of that list's row before, or its own if there is none.
    previous: u32,
    spot: Spot,
    length: u16,
}

const LINK_BYTES: usize = 22;

pub struct Lists {
    store: Box<dyn Store>,
    /// The rows that are not in the store, in the order that they came. So adding one touches little memory.
    log: Vec<u8>,
    /// Each list that has some, with its place in `names` and the offset of its last.
    lasts: HashMap<List, (u32, u32)>,
    names: Vec<List>,
}

/// A list's rows, cut into chunks that are each filed under their last spot.
#[derive(Clone, Default)]
struct Chunks {
    full: Vec<(Spot, Vec<u8>)>,
    open: (Spot, Vec<u8>),
}

impl Chunks {
    fn push(&mut self, spot: Spot, row: &[u8]) {
        if self.open.1.len() >= CHUNK_BYTES && spot != self.open.0 {
            self.full.push(std::mem::take(&mut self.open));
        }
        self.open.0 = spot;
        self.open.1.extend_from_slice(row);
    }

    fn finish(self) -> impl DoubleEndedIterator<Item = (Spot, Vec<u8>)> {
        self.full.into_iter().chain([self.open]).filter(|(_, rows)| !rows.is_empty())
    }
}

impl Lists {
    pub fn new(store: Box<dyn Store>) -> Self {
        Self { store, log: Vec::new(), lasts: HashMap::default(), names: Vec::new() }
    }

    pub fn pending_bytes(&self) -> usize {
        self.log.len() + self.names.len() * LIST_BYTES
    }

    pub fn push(&mut self, list: List, spot: Spot, row: &impl BorshSerialize) {
        let offset = self.log.len() as u32;
        let (place, last) = self.lasts.entry(list).or_insert_with(|| {
            self.names.push(list);
            (self.names.len() as u32 - 1, offset)
        });
        let (list, previous) = (*place, std::mem::replace(last, offset));
        codec::with_encoding(row, |row| {
            codec::with_encoding(&Link { list, previous, spot, length: row.len() as u16 }, |link| {
                self.log.extend_from_slice(link)
            });
            self.log.extend_from_slice(row);
        });
    }

    fn row_at(&self, offset: usize) -> (Link, &[u8]) {
        let link: Link =
            borsh::from_slice(&self.log[offset..][..LINK_BYTES]).expect("a row begins with its link");
        let row = &self.log[offset + LINK_BYTES..][..link.length.into()];
        (link, row)
    }

    /// Stores what is in memory, and `progress` with it.
    pub fn flush(&mut self, progress: &impl BorshSerialize) -> io::Result<()> {
        let (mut lists, mut offset) = (vec![Chunks::default(); self.names.len()], 0);
        while offset < self.log.len() {
            let (link, row) = self.row_at(offset);
            lists[link.list as usize].push(link.spot, row);
            offset += LINK_BYTES + row.len();
        }
        let chunks = self
            .names
            .iter()
            .zip(lists)
            .flat_map(|(list, chunks)| chunks.finish().map(|(last, rows)| (list.key(last), rows)));
        let mut entries: Vec<_> =
            chunks.chain([(List::Progress.key((0, 0)), codec::encode(progress))]).collect();
        entries.sort_unstable_by_key(|(key, _)| *key);
        self.forget_pending();
        self.store.write(entries)
    }

    fn forget_pending(&mut self) {
        self.log.clear();
        self.lasts.clear();
        self.names.clear();
    }

    pub fn clear(&mut self) -> io::Result<()> {
        self.forget_pending();
        self.store.clear()
    }

    /// A list's rows in memory.
    fn pending(&self, list: List) -> Chunks {
        let earlier = |&offset: &usize| {
            Some(self.row_at(offset).0.previous as usize).filter(|&previous| previous != offset)
        };
        let offsets: Vec<usize> =
            std::iter::successors(self.lasts.get(&list).map(|&(_, last)| last as usize), earlier).collect();
        let mut chunks = Chunks::default();
        offsets
            .into_iter()
            .rev()
            .map(|offset| self.row_at(offset))
            .for_each(|(link, row)| chunks.push(link.spot, row));
        chunks
    }

    /// The chunks whose last rows lie from `first` to `last`. Those in memory are gathered only if they are reached.
    fn chunks(
        &self,
        list: List,
        first: Spot,
        last: Spot,
    ) -> impl DoubleEndedIterator<Item = io::Result<Vec<u8>>> {
        let pending = std::iter::once(list).flat_map(|list| self.pending(list).finish());
        let pending = pending.filter(move |(spot, _)| (first..=last).contains(spot));
        self.store.scan(list.key(first)..=list.key(last)).chain(pending.map(|(_, rows)| Ok(rows)))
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
