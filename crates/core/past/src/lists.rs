//! Lists of rows that only grow at their end, partly in memory and partly in the store.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_archive::spans::Unread;
use tidewater_types::query::past::{Cursor, Row};
use tidewater_types::{AccountId, MarketId, SenderId, codec};

use crate::activity::Doing;
use crate::packed::Group;
use crate::volumes::Volumes;
use crate::{BULKY_BELOW, Batch, LIST_BYTES, Store, StoreKey};

/// A page that waits for the object store asks for at most so many more chunks at once.
const MOST_CHUNKS_AHEAD: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum List {
    /// One value: how far the index reaches.
    Progress,
    /// Each block's time.
    Clock,
    Withdrawals,
    /// One value: the block in which the account was opened.
    Opened(AccountId),
    Fills(AccountId),
    Funding(AccountId),
    Transfers(AccountId),
    /// The account's first block in each stretch of its [activity](crate::activity), and after each restart or span.
    Stretches(AccountId, Doing),
    /// Each block of that activity, with the account.
    GroupBlocks(Group, Doing),
    /// Those blocks, as far as release 0.3.0 filed them.
    OwnBlocks(AccountId, Doing),
    /// All that became of its orders in the blocks that concern a link's order on it.
    Copied(AccountId),
    /// What became of the group's resting orders whose keys were made in one period, soon after it.
    GroupChanges(Group, u32),
    /// Only in a span, which moves most of those rows [here](crate::endings).
    GroupEndings(Group, u32),
    /// The same of one account, as far as release 0.3.0 filed them.
    OrderChanges(AccountId, u32),
    /// And what became of them later.
    LateChanges(AccountId, u32),
    /// What became of the account's orders in one slot of mass quotes. Their keys have no time.
    SlotChanges(AccountId, u32),
    /// The blocks with orders of one account, sender and label, by a hash of those.
    Labelled(u64),
    /// What a sender did with one label that is in no account's lists, by a hash of the two. See [`crate::fenced`].
    Fenced(u64),
    /// One value: the block in which the sender was registered. Releases up to 0.6.0 did not file it.
    Registered(SenderId),
    /// The blocks in which the operator's messages ran.
    Operator,
    /// The large sweeps that name the account.
    AccountSweeps(AccountId),
    /// Those of the sender on all accounts.
    SenderSweeps(SenderId),
    /// What some of a sender's amendments amend, by the period in which their keys were made.
    Amendments(SenderId, u32),
    /// The orders whose successors had yet to run, at each write.
    Successions,
    Trades(MarketId),
    FundingRates(MarketId),
    /// The first block of each run. Release 0.3.0 filed no rates, so those before the first may be missing.
    RatesFrom,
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
pub trait Spotted: BorshDeserialize {
    fn spot(&self) -> Spot;
}

impl<T: BorshDeserialize> Spotted for Row<T> {
    fn spot(&self) -> Spot {
        spot(self.cursor)
    }
}

impl<T: BorshDeserialize> Spotted for (Spot, T) {
    fn spot(&self) -> Spot {
        self.0
    }
}

impl Spotted for u64 {
    fn spot(&self) -> Spot {
        (*self, 0)
    }
}

/// A tag, and 64 bits more.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ListId(pub u128);

impl List {
    /// A store merges files whose keys overlap. So what is new lies together, with the changes of the newest period
    /// straight after the small lists.
    #[inline]
    pub fn id(self) -> ListId {
        let of = |account: AccountId| u64::from(account.0) << 32;
        let (tag, id) = match self {
            Self::Fills(account) => (0, of(account)),
            Self::OwnBlocks(account, Doing::Placing) => (1, of(account)),
            Self::SlotChanges(account, slot) => (2, of(account) | u64::from(slot)),
            Self::Trades(market) => (3, market.0.into()),
            Self::OwnBlocks(account, Doing::Changing) => (4, of(account)),
            Self::Copied(account) => (5, of(account)),
            Self::GroupBlocks(group, doing) => (6, u64::from(group.0) << 32 | doing as u64),
            Self::Clock => (BULKY_BELOW, 0),
            Self::Progress => (17, 0),
            Self::Withdrawals => (18, 0),
            // Indexes of release 0.3.0 have lists under 19, which nothing reads.
            Self::Funding(account) => (20, of(account)),
            Self::Transfers(account) => (21, of(account)),
            Self::Candles(market, minutes) => (22, u64::from(market.0) << 32 | u64::from(minutes)),
            Self::LateChanges(account, period) => (23, of(account) | u64::from(period)),
            Self::Operator => (24, 0),
            Self::Labelled(hash) => (25, hash),
            Self::AccountSweeps(account) => (26, of(account)),
            Self::SenderSweeps(sender) => (27, sender.0.into()),
            Self::Opened(account) => (28, of(account)),
            Self::Amendments(sender, period) => (29, u64::from(period) << 32 | u64::from(sender.0)),
            Self::Successions => (30, 0),
            Self::Stretches(account, doing) => (31, of(account) | doing as u64),
            Self::FundingRates(market) => (40, market.0.into()),
            Self::RatesFrom => (41, 0),
            Self::Fenced(hash) => (42, hash),
            Self::Registered(sender) => (43, sender.0.into()),
            Self::GroupChanges(group, period) => (254, u64::from(!period) << 32 | u64::from(group.0) << 1),
            Self::GroupEndings(group, period) => {
                (254, u64::from(!period) << 32 | u64::from(group.0) << 1 | 1)
            }
            Self::OrderChanges(account, period) => (u8::MAX, u64::from(!period) << 32 | u64::from(account.0)),
        };
        ListId(u128::from(tag) << 64 | u128::from(id))
    }
}

impl ListId {
    pub fn of(key: &StoreKey) -> Self {
        Self(key[..LIST_BYTES].iter().fold(0, |id, &byte| id << 8 | u128::from(byte)))
    }

    /// Whether `key` is of this list or of another of its kind.
    pub fn has_kind_of(self, key: &StoreKey) -> bool {
        self.key(EVERYWHERE.start)[0] == key[0]
    }

    /// A chunk is filed under its last row.
    pub fn key(self, (number, place): Spot) -> StoreKey {
        let mut key = [0; 21];
        key[..LIST_BYTES].copy_from_slice(&self.0.to_be_bytes()[16 - LIST_BYTES..]);
        key[LIST_BYTES..17].copy_from_slice(&number.to_be_bytes());
        key[17..].copy_from_slice(&place.to_be_bytes());
        key
    }
}

pub struct Lists {
    pub store: Volumes,
    /// The store may have these rows by now, or not.
    writing: Option<Arc<Batch>>,
    open: Batch,
}

impl Lists {
    pub fn new(store: Box<dyn Store>) -> Self {
        Self { store: Volumes::new(store), writing: None, open: Batch::default() }
    }

    pub fn pending_bytes(&self) -> usize {
        self.open.bytes()
    }

    #[inline]
    pub fn push(&mut self, list: List, spot: Spot, row: &impl BorshSerialize) {
        self.open.push(list, spot, row);
    }

    /// For a [shared list](crate::packed). `rest` appends what follows the row's number.
    #[inline]
    pub fn push_packed(&mut self, list: List, spot: Spot, number: u64, rest: impl FnOnce(&mut Vec<u8>)) {
        self.open.push_packed(list, spot, number, rest);
    }

    /// Takes what is in memory, with `progress` added.
    pub fn take(&mut self, progress: &impl BorshSerialize) -> Batch {
        self.open.push(List::Progress, EVERYWHERE.start, progress);
        std::mem::take(&mut self.open)
    }

    /// Starts to store the rows of the blocks `numbers`. See [`Volumes::write`].
    pub fn write(&mut self, batch: Batch, numbers: Range<u64>, begins_span: bool) -> io::Result<()> {
        self.store.write(self.writing.insert(Arc::new(batch)).clone(), numbers, begins_span)
    }

    /// Frees the rows that the store has taken.
    pub fn settle(&mut self) -> io::Result<()> {
        if self.store.has_written()? {
            self.writing = None;
        }
        Ok(())
    }

    pub fn is_settled(&self) -> bool {
        self.writing.is_none()
    }

    pub fn may_pass(&self, error: &io::Error) -> bool {
        self.store.may_pass(error)
    }

    pub fn recover(&mut self, from: &io::Error) -> io::Result<()> {
        (self.writing, self.open) = (None, Batch::default());
        self.store.recover(from)
    }

    pub fn clear(&mut self) -> io::Result<()> {
        (self.writing, self.open) = (None, Batch::default());
        self.store.clear()
    }

    /// The chunks whose last rows lie from `first` to `last`. Those in memory are gathered only if they are reached.
    pub fn chunks(
        &self,
        list: List,
        first: Spot,
        last: Spot,
    ) -> impl DoubleEndedIterator<Item = io::Result<Vec<u8>>> {
        let unsure = self.writing.as_ref().and_then(|batch| batch.first(list));
        let stored = unsure.is_none_or(|unsure| first < unsure).then(|| {
            let last = unsure.map_or(last, |unsure| last.min(before(unsure)));
            self.store.scan(list, first, last)
        });
        let batches = self.writing.as_deref().into_iter().chain([&self.open]);
        let pending = batches.flat_map(move |batch| batch.chunks_of(list));
        let pending = pending.filter(move |(spot, _)| (first..=last).contains(spot));
        stored.into_iter().flatten().chain(pending.map(|(_, rows)| Ok(rows)))
    }

    /// Gives `visit` every row of a list.
    pub fn each<T: BorshDeserialize>(&self, list: List, visit: impl FnMut(T)) -> io::Result<()> {
        self.each_from(list, EVERYWHERE.start, visit)
    }

    /// The same, but it may leave out rows before `first`.
    pub fn each_from<T: BorshDeserialize>(
        &self,
        list: List,
        first: Spot,
        mut visit: impl FnMut(T),
    ) -> io::Result<()> {
        for chunk in self.chunks(list, first, EVERYWHERE.end) {
            codec::sequence(&chunk?).try_for_each(|row| row.map(&mut visit))?;
        }
        Ok(())
    }

    /// As [`Self::rows`], within several ranges, which are in order.
    pub fn rows_across<T: Spotted>(
        &self,
        list: List,
        ranges: &[Range<Spot>],
        newest_first: bool,
        limit: usize,
    ) -> io::Result<Vec<T>> {
        let (mut rows, mut ranges) = (Vec::new(), ranges.iter());
        while rows.len() < limit
            && let Some(spots) = if newest_first { ranges.next_back() } else { ranges.next() }
        {
            rows.extend(self.rows(list, spots, newest_first, limit - rows.len())?);
        }
        Ok(rows)
    }

    /// The first `limit` rows within `spots`, or the last of them, newest first.
    pub fn rows<T: Spotted>(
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
        let mut chunks: Box<dyn Iterator<Item = io::Result<Vec<u8>>>> = if newest_first {
            let straddling = self.chunks(list, spots.end, EVERYWHERE.end).take(1);
            let within = self.chunks(list, spots.start, before(spots.end));
            Box::new(straddling.chain(within.rev()))
        } else {
            Box::new(self.chunks(list, spots.start, EVERYWHERE.end))
        };
        let mut read = 0;
        while let Some(chunk) = chunks.next() {
            if chunk.as_ref().is_err_and(Unread::is) {
                // A page that has taken many chunks is likely to take as many more.
                chunks.by_ref().take(MOST_CHUNKS_AHEAD.min(read).min(limit - rows.len())).for_each(drop);
            }
            read += 1;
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
