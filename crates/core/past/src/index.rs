//! Files each block's events in the lists, strictly in order of blocks.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_archive::spans::{Mark, Unread};
use tidewater_types::balance::Cause;
use tidewater_types::block::{Block, BlockHeader};
use tidewater_types::query::QueryError;
use tidewater_types::query::market::Trade;
use tidewater_types::query::past::{Cursor, PastFill, Row};

use crate::activity::Doing;
use crate::amendments::{Removed, Successions};
use crate::candles::Candles;
use crate::changes::{self, Change, Moment};
use crate::clock::Clock;
use crate::lists::{List, Lists, spot};
use crate::older::{Older, extend};
use crate::order_events::Concerned;
use crate::{Batch, Event, Store, Stored, events, fenced, orders, sweeps};

/// The rows in memory go to the store at this size, or after this many blocks. A restart files them again.
pub(crate) const FLUSH_BYTES: usize = 24 << 20;
const FLUSH_BLOCKS: u64 = 2_048;
/// What a block costs to file besides its body, counted in bytes of body.
const BLOCK_COST_BYTES: usize = 2 << 10;
/// And a row of the older index.
const ROW_COST_BYTES: usize = 32;

/// Where blocks come from. They are named by their numbers.
pub trait Blocks {
    fn newest(&self) -> BlockHeader;

    /// `TooOld` says that it will not be found, and any other error that it may yet be.
    fn block(&self, number: u64) -> Result<Block, QueryError>;

    /// The first block that may be here, from `number` on.
    fn first_from(&self, number: u64) -> Option<u64>;

    /// `None` unless an object store keeps the older ones, and their rows.
    fn stored(&self) -> Option<Stored> {
        None
    }
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Progress {
    /// The number of the newest block that has been filed or passed over.
    pub last: u64,
    /// The blocks that were passed over, each from its first to just past its last.
    pub holes: Vec<(u64, u64)>,
    /// The parts of those that the [older index](crate::older) lists.
    pub inherited: Vec<(u64, u64)>,
    /// The newest block with a fill of the first rules, which wrote no ledger.
    pub last_without_ledger: u64,
    pub clock: Clock,
    #[borsh(skip)]
    pub successions: Successions,
    #[borsh(skip)]
    pub concerned: Concerned,
    /// Whether [`List::RatesFrom`] has a row of this run.
    #[borsh(skip)]
    pub files_rates: bool,
    pub candles: Candles,
}

pub struct Index {
    pub(crate) lists: Lists,
    pub(crate) progress: Progress,
    pub(crate) older: Option<Older>,
    /// Whether it has reached the newest block since it was opened.
    has_caught_up: bool,
    /// `Progress::last` as the store has it. `None` until that has been read.
    pub(crate) flushed: Option<u64>,
    /// The same, without a write that is under way.
    written: u64,
    /// That number as it was read, until the block has been found to be still on the chain. Then 0.
    unconfirmed: u64,
    /// Where in the holes to look next.
    retry_from: u64,
    /// The last block of the spans that it has been compared with.
    pub(crate) compared: u64,
    /// Those of the spans, at that time.
    pub(crate) compared_holes: Vec<(u64, u64)>,
    /// Its holes take in those of the spans up to here.
    pub(crate) reviewed: Mark,
    pub(crate) is_of_a_span: bool,
    /// The size of the next write.
    flush_bytes: usize,
    /// The lists of blocks that have the one that is being filed.
    listed: foldhash::HashSet<List>,
    /// Set while it files, and left set by a panic. The rows in memory may then be those of half a block, so it neither
    /// writes nor answers until the node restarts.
    pub(crate) is_torn: bool,
}

impl Index {
    /// Reads nothing yet, so that a node's start does not wait for it.
    pub fn new(store: Box<dyn Store>) -> Self {
        Self {
            older: store.older().map(|(store, may_discard)| Older::new(store, may_discard)),
            has_caught_up: false,
            lists: Lists::new(store),
            progress: Progress::default(),
            flushed: None,
            written: 0,
            unconfirmed: 0,
            retry_from: 0,
            compared: 0,
            compared_holes: Vec::new(),
            reviewed: Mark::default(),
            is_of_a_span: false,
            flush_bytes: FLUSH_BYTES,
            listed: Default::default(),
            is_torn: false,
        }
    }

    /// Makes its first write early, by `turn` parts in `turns`. Replicas that wrote at the same blocks would all
    /// keep their logs' syncs waiting at once.
    pub fn staggered(self, turn: usize, turns: usize) -> Self {
        Self { flush_bytes: FLUSH_BYTES - FLUSH_BYTES * turn / turns, ..self }
    }

    /// The number of the newest block that it covers.
    pub fn last(&self) -> u64 {
        self.progress.last
    }

    /// The number of the block from which it lists every one.
    pub fn whole_from(&self) -> u64 {
        self.unlisted().last().map_or(1, |&(_, end)| end)
    }

    /// The number of the oldest block that must not be discarded yet. Taking over from an older index may take long,
    /// and the blocks after its last are in neither meanwhile.
    pub fn needs_from(&self) -> u64 {
        let older = self.older.as_ref().filter(|_| !self.has_caught_up);
        older.map_or(u64::MAX, |older| self.last().max(older.last()) + 1)
    }

    /// The number of the newest block that a restart would not file again.
    pub fn written(&self) -> u64 {
        self.flushed.map_or(0, |_| self.written)
    }

    /// Starts to write at once, if that will bring [`Self::written`] to `number`.
    pub fn write_through(&mut self, number: u64) {
        if !self.is_torn && self.flushed.is_some_and(|flushed| flushed < number) && number <= self.last() {
            let result = self.flush();
            let _ = self.unless_damaged(result);
        }
    }

    /// The rows in memory, with all that is needed to go on from them.
    pub(crate) fn take_batch(&mut self) -> Batch {
        self.progress.successions.store(&mut self.lists, self.progress.last);
        self.lists.take(&self.progress)
    }

    /// The last block of the span that has this one.
    fn span_end(&self, number: u64) -> u64 {
        self.lists.store.stored.as_ref().map_or(u64::MAX, |it| number.next_multiple_of(it.span_blocks))
    }

    fn flush(&mut self) -> io::Result<()> {
        let (batch, before) = (self.take_batch(), self.flushed.unwrap_or(0));
        self.lists.write(batch, before + 1..self.last() + 1, self.span_end(before) == before)?;
        if self.span_end(self.last()) == self.last() {
            self.progress.concerned = Concerned::default();
        }
        (self.flushed, self.flush_bytes) = (Some(self.progress.last), FLUSH_BYTES);
        Ok(())
    }

    /// Files about `budget_bytes` of blocks, and says whether it stopped only for that.
    pub fn advance(&mut self, blocks: &dyn Blocks, budget_bytes: usize) -> bool {
        if std::mem::replace(&mut self.is_torn, true) {
            return false;
        }
        self.lists.store.stored = blocks.stored().inspect(|it| it.reading.follow_renewals());
        let result = self.try_advance(blocks, budget_bytes);
        let has_more = self.unless_damaged(result).unwrap_or(false);
        self.review_spans();
        self.is_torn = false;
        has_more
    }

    /// An index that fails goes on from what its store has, or is made again if that is damaged.
    pub(crate) fn unless_damaged<T>(&mut self, result: io::Result<T>) -> Result<T, QueryError> {
        result.map_err(|error| {
            if !Unread::is(&error) {
                tracing::warn!(%error, "the index of the past has failed");
                (self.progress, self.flushed) = (Progress::default(), None);
                let _ = self.lists.recover(&error);
            }
            QueryError::Unavailable
        })
    }

    pub(crate) fn start_over(&mut self) -> io::Result<()> {
        (self.progress, self.flushed) = (Progress::default(), None);
        self.lists.clear()
    }

    /// Goes on from rows that are stored.
    pub(crate) fn resume(&mut self, progress: Progress) -> io::Result<()> {
        let successions = Successions::load(&self.lists, progress.last)?;
        (self.flushed, self.unconfirmed) = (Some(progress.last), 0);
        (self.progress, self.reviewed) = (Progress { successions, ..progress }, Mark::default());
        Ok(())
    }

    fn try_advance(&mut self, blocks: &dyn Blocks, mut budget_bytes: usize) -> io::Result<bool> {
        if self.flushed.is_none() {
            self.lists.store.open()?;
            self.resume(self.lists.store.progress()?.unwrap_or_default())?;
            (self.unconfirmed, self.compared) = (self.progress.last, 0);
        }
        if self.lists.store.stored.is_none() && self.lists.store.local_from() > 1 {
            return self.start_over().map(|()| true);
        }
        self.lists.settle()?;
        let written = self.flushed.filter(|_| self.lists.is_settled());
        self.written = written.unwrap_or(self.written);
        self.review_older(blocks, written)?;
        if self.has_undone_blocks(blocks)? || self.has_turned_up(blocks) {
            return self.start_over().map(|()| true);
        }
        while self.progress.last < blocks.newest().height.number() {
            if budget_bytes == 0 {
                return Ok(true);
            }
            let next = self.progress.last + 1;
            match (blocks.block(next), blocks.first_from(next)) {
                (Ok(block), _) => {
                    budget_bytes = budget_bytes.saturating_sub(block.body.len() + BLOCK_COST_BYTES);
                    self.file(&block);
                    self.progress.last = next;
                }
                // A block that is held may rest on input that is gone.
                (Err(QueryError::TooOld), Some(held)) => {
                    let last = (held - 1).clamp(next, self.span_end(next));
                    let (end, rows) = self.inherit(next..last + 1)?;
                    extend(&mut self.progress.holes, next..end);
                    self.progress.last = end - 1;
                    budget_bytes = budget_bytes.saturating_sub(BLOCK_COST_BYTES + rows * ROW_COST_BYTES);
                }
                _ => break,
            }
            if self.lists.pending_bytes() >= self.flush_bytes
                || Some(self.progress.last.saturating_sub(FLUSH_BLOCKS)) > self.flushed
                || self.span_end(self.last()) == self.last()
            {
                self.flush()?;
            }
        }
        self.has_caught_up |= self.progress.last == blocks.newest().height.number();
        Ok(false)
    }

    /// Whether a block that was passed over can now be read. It tries one in each call, in long strides.
    fn has_turned_up(&mut self, blocks: &dyn Blocks) -> bool {
        // The spans' own index stands in for theirs.
        let unstored = self.lists.store.stored.as_ref().map_or(0, |it| it.reading.mark.number() + 1);
        let held_from = |from: u64| {
            let from = from.max(unstored);
            let held = |&(start, end): &(u64, u64)| {
                Some((blocks.first_from(start.max(from)).filter(|&it| it < end)?, end))
            };
            self.progress.holes.iter().filter(|(_, end)| from < *end).find_map(held)
        };
        let Some((number, end)) = held_from(self.retry_from).or_else(|| held_from(0)) else { return false };
        self.retry_from = number + 1 + (end - number) / 4;
        blocks.block(number).is_ok()
    }

    /// Whether a forced start has undone a block that was filed before this node restarted.
    fn has_undone_blocks(&mut self, blocks: &dyn Blocks) -> io::Result<bool> {
        let number = self.unconfirmed.min(blocks.newest().height.number());
        if number == 0 {
            return Ok(false);
        }
        let filed: Option<Row<()>> =
            self.lists.rows(List::Clock, &((number, 0)..(number + 1, 0)), false, 1)?.pop();
        let block = blocks.block(number).map(|block| block.header.height);
        if number == self.unconfirmed && matches!(block, Ok(_) | Err(QueryError::TooOld)) {
            self.unconfirmed = 0;
        }
        Ok(filed.zip(block.ok()).is_some_and(|(filed, height)| filed.cursor.height != height))
    }

    pub(crate) fn file(&mut self, block: &Block) {
        let BlockHeader { height, time, .. } = block.header;
        let (lists, number) = (&mut self.lists, height.number());
        let start = Row { cursor: Cursor { height, place: 0 }, time, item: () };
        self.progress.clock.add(lists, &start);
        let moment = Moment { set_backs: self.progress.clock.set_backs(), time };
        let run_start = self.progress.clock.run_start();
        self.listed.clear();
        if !std::mem::replace(&mut self.progress.files_rates, true) {
            lists.push(List::RatesFrom, (number, 0), &number);
        }
        // The kind of a fill whose maker had no order, and so was not on the book. Its taker comes next.
        let mut forced = None;
        let filed = events(block, |account, Row { cursor, time, item }| {
            let spot = spot(cursor);
            let concerned = &mut self.progress.concerned;
            match item {
                Event::Fill(item) => {
                    lists.push(List::Fills(account), spot, &Row { cursor, time, item });
                    if item.is_maker {
                        forced = item.order.is_none().then_some(item.kind);
                    } else {
                        let PastFill { market, side, price, size, .. } = item;
                        let kind = forced.unwrap_or(item.kind);
                        let trade = Row { cursor, time, item: Trade { market, side, price, size, kind } };
                        lists.push(List::Trades(market), spot, &trade);
                        self.progress.candles.add(lists, &trade, run_start);
                    }
                    if item.realised.is_none() {
                        self.progress.last_without_ledger = number;
                    }
                    if let Some(order) = item.order.filter(|_| item.is_maker) {
                        concerned.note(account, order, Doing::Changing);
                        changes::note(
                            lists,
                            account,
                            (spot, moment),
                            (order, item.market),
                            Change::Filled(item.size),
                        );
                    }
                }
                Event::Balance(item) => {
                    let row = Row { cursor, time, item };
                    let is_funding = matches!(item.cause, Cause::Funding { .. });
                    lists.push(
                        if is_funding { List::Funding(account) } else { List::Transfers(account) },
                        spot,
                        &row,
                    );
                    if matches!(item.cause, Cause::Withdrawal { .. }) {
                        lists.push(List::Withdrawals, spot, &row);
                    }
                }
                Event::Placed(placed) => {
                    let name = placed.order.name;
                    let labelled = placed.label.map(|label| orders::label_list(account, name.sender, label));
                    if let Some(list) = labelled.filter(|&list| self.listed.insert(list)) {
                        lists.push(list, (number, 0), &number);
                    }
                    concerned.note(account, name, Doing::Placing);
                    if self.is_of_a_span {
                        changes::note_placed(lists, account, (spot, moment), name);
                    }
                    self.progress.successions.placed(lists, spot, &placed);
                    if let Some(change) = Change::on_entry(&placed) {
                        changes::note(
                            lists,
                            account,
                            (spot, moment),
                            (name, placed.order.order.market),
                            change,
                        );
                    }
                }
                Event::Opened => lists.push(List::Opened(account), (number, 0), &number),
                Event::Operated if self.listed.insert(List::Operator) => {
                    lists.push(List::Operator, (number, 0), &start)
                }
                Event::Operated => {}
                Event::Registered(sender) => lists.push(List::Registered(sender), (number, 0), &number),
                Event::Fenced(sender, fence) => fenced::note_fence(lists, (cursor, time), sender, fence),
                Event::Unauthorised(placed) => fenced::note_unauthorised(lists, (cursor, time), placed),
                Event::Rate(item) => {
                    lists.push(List::FundingRates(item.market), spot, &Row { cursor, time, item })
                }
                Event::Swept(item) => sweeps::note(lists, &Row { cursor, time, item }),
                Event::Ended(order, market, status) => {
                    concerned.note(account, order, Doing::Changing);
                    self.progress.successions.ended(Removed { name: order, account, market, spot }, status);
                    changes::note(lists, account, (spot, moment), (order, market), Change::Ended(status))
                }
                Event::Fired(it) => {
                    concerned.note(account, it.name, Doing::Changing);
                    changes::note(
                        lists,
                        account,
                        (spot, moment),
                        (it.name, it.order.market),
                        Change::Fired(it.result()),
                    )
                }
                Event::Reduced(order, market, size) => {
                    concerned.note(account, order, Doing::Changing);
                    changes::note(lists, account, (spot, moment), (order, market), Change::Reduced(size))
                }
            }
        });
        self.progress.concerned.finish(lists, block);
        if let Err(error) = filed {
            tracing::error!(%height, %error, "a block's records cannot all be read");
        }
    }
}
