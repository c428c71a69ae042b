//! What is loaded for an order, a cancel and a sweep at each stage of the [pipeline](crate::pipeline).

use std::iter;

use tidewater_types::{Key, Order, SenderId};

use super::levels::level_id;
use super::order::{OrderId, Resting, order_id};
use super::{Books, Trading};
use crate::access::Access;
use crate::accounts::Accounts;
use crate::incoming::Incoming;
use crate::keys::Keys;
use crate::markets::Markets;
use crate::pipeline::{GAP, Prefetch, STAGES};
use crate::store::{Keyed, NONE, Sighting, Slab, Slot, some};

/// Resting orders that are loaded for a take, by stage. The takes between a stage and the next use some up.
const MAKERS: [usize; STAGES] = [0, 6, 4, 3];

/// Orders of each order list that are loaded before a sweep. Most order lists have fewer.
const LISTED_AHEAD: usize = 16;

/// A longer list is loaded in runs, each from one skip pointer to the next: so many at once, and so far at most.
const RUNS: usize = 32;
const LONGEST_RUN: usize = 128;

/// What one stage leaves for the next.
#[derive(Clone, Copy)]
pub struct Notes {
    /// The order that a cancel or a replace names, or that is being swept.
    pub named: Sighting,
    list: Sighting,
    level: Sighting,
    /// The row that an order will reclaim, and later that row's order list.
    tombstone: Slot,
    /// The account must be appraised, its authority checked, or the order's key has a row already.
    is_stale: bool,
    is_new: bool,
    pub is_known: bool,
}

impl Default for Notes {
    fn default() -> Self {
        Self {
            named: Sighting::NONE,
            list: Sighting::NONE,
            level: Sighting::NONE,
            tombstone: NONE,
            is_stale: false,
            is_new: false,
            is_known: false,
        }
    }
}

/// Where an order's order list and level were found.
#[derive(Clone, Copy)]
pub struct Guesses {
    pub list: Slot,
    pub level: Slot,
}

impl Guesses {
    pub const NONE: Self = Self { list: NONE, level: NONE };

    #[inline(always)]
    pub fn of(notes: &Notes) -> Self {
        Self { list: notes.list.slot, level: notes.level.slot }
    }
}

impl Books {
    /// Walks the start of these lists side by side, so that their misses overlap.
    pub(super) fn prefetch_lists(&self, lists: &[Slot]) {
        let firsts = lists.iter().filter_map(|&list| self.lists.slab.get(list)?.orders.first());
        self.prefetch_runs(firsts.map(|first| (first, NONE)).collect(), LISTED_AHEAD);
    }

    /// As [`rows_of`](Self::rows_of), for a walk that may be long. Each row would otherwise be a miss that waits for
    /// the one before.
    pub(super) fn rows_loaded_ahead(&self, list: Slot) -> impl Iterator<Item = Slot> {
        let mut pointers = self.lists.skip_pointers(list).peekable();
        self.rows_of(list).inspect(move |row| {
            if pointers.peek() == Some(row) {
                let run = || Some((pointers.next()?, pointers.peek().copied().unwrap_or(NONE)));
                self.prefetch_runs(iter::from_fn(run).take(RUNS).collect(), LONGEST_RUN);
            }
        })
    }

    /// Each run is a row, and the one before which it ends.
    fn prefetch_runs(&self, mut runs: Vec<(Slot, Slot)>, most_rows: usize) {
        runs.iter().for_each(|&(row, _)| self.orders.prefetch_row(row));
        for _ in 1..most_rows {
            runs.retain_mut(|(row, end)| {
                *row = self.orders[*row].location.link.next;
                self.orders.prefetch_row(*row);
                *row != NONE && row != end
            });
        }
    }

    #[inline(always)]
    fn prefetch_last_order(&self, list: Slot) {
        if let Some(last) = self.lists.slab.get(list).and_then(|list| list.orders.last()) {
            self.orders.prefetch_row(last);
        }
    }

    #[inline(always)]
    fn prefetch_removal(&self, order: &Resting) {
        self.levels.prefetch_removal(order);
        self.tombstones.prefetch(order.account, order.sender);
    }

    /// For an order that is about to rest.
    #[inline(always)]
    pub fn prefetch_insertion(&self, id: OrderId) {
        self.orders.prefetch_insertion(id);
    }

    /// For an order that is about to be looked up.
    #[inline(always)]
    pub fn prefetch_look_up(&self, id: OrderId) {
        look_up(&self.orders, id);
    }

    /// Loads what is read for an order list that is new, or whose authority must be checked again.
    #[inline(never)]
    fn prefetch_grant(
        &self,
        access: &Access,
        accounts: &Accounts,
        sender: SenderId,
        &Order { account, market, .. }: &Order,
        stage: usize,
    ) {
        let (grants, positions) = (&access.grants().table, accounts.positions());
        let hashes = (look_up(grants, (account, sender)), look_up(positions, (account, market)));
        self.lists.scopes.prefetch(account, sender, stage == 3);
        if stage == 2 {
            accounts.prefetch_account(account);
        } else if accounts.owner(account).is_ok() {
            guess(grants, hashes.0);
            guess(positions, hashes.1);
            accounts.prefetch_appraisal(account, 2);
        }
    }

    /// Returns the row's order list.
    #[inline(always)]
    fn prefetch_detachment(&self, slot: Slot) -> Slot {
        let Some(order) = self.orders.get(slot) else { return NONE };
        self.lists.slab.prefetch_row(order.list());
        self.orders.prefetch_row(order.location.link.previous);
        self.orders.prefetch_row(order.location.link.next);
        order.list()
    }

    #[inline(always)]
    pub fn prefetch_cancel(
        &self,
        keys: &Keys,
        sender: SenderId,
        old: Key,
        stage: usize,
        Sighting { slot: order, hash }: &mut Sighting,
    ) {
        match stage {
            0 => *hash = look_up(&self.orders, order_id(sender, old)),
            1 => *order = guess(&self.orders, *hash),
            2 => {
                if let Some(resting) = self.orders.get(*order).filter(|order| !order.is_tombstone()) {
                    return self.prefetch_removal(resting);
                }
                // An order that is not resting is looked for among the keys.
                *order = NONE;
                keys.prefetch(sender, old);
            }
            _ if *order == NONE => _ = keys.prefetch_row(sender, old),
            _ => {}
        }
    }
}

/// All that an order reads.
#[derive(Clone, Copy)]
pub struct Loader<'a> {
    pub markets: &'a Markets,
    pub accounts: &'a Accounts,
    pub access: &'a Access,
    pub books: &'a Books,
}

impl Trading<'_> {
    #[inline(always)]
    fn loader(&self) -> Loader<'_> {
        Loader { markets: self.markets, accounts: self.accounts, access: self.access, books: self.books }
    }
}

impl Loader<'_> {
    #[inline(always)]
    fn prefetch_position(self, list: Slot) {
        if let Some(list) = self.books.lists.slab.get(list) {
            self.accounts.positions().prefetch_row(list.position);
        }
    }

    #[inline(always)]
    pub fn prefetch_order(
        self,
        &Incoming { name, terms: order, after, .. }: &Incoming,
        stage: usize,
        Notes { named, list, level, tombstone, is_stale, is_new, .. }: &mut Notes,
    ) {
        if stage == 1 {
            *is_stale = self.accounts.is_stale(self.markets, order.account);
        }
        if stage > 0 && *is_stale {
            self.accounts.prefetch_appraisal(order.account, stage);
        }
        match stage {
            0 => {
                list.hash = look_up(&self.books.lists.slab, (order.account, name.sender, order.market));
                level.hash =
                    look_up(&self.books.levels.slab, level_id(order.market, order.side, order.price));
                self.books.tombstones.prefetch(order.account, name.sender);
                self.accounts.prefetch_margin(order.account);
            }
            1 => {
                (list.slot, level.slot) =
                    (guess(&self.books.lists.slab, list.hash), guess(&self.books.levels.slab, level.hash));
                // A replace reclaims the order that it has just cancelled.
                let replaced = some(named.slot).filter(|_| after.is_some());
                *tombstone = replaced.or_else(|| self.books.tombstones.top(order.account)).unwrap_or(NONE);
                self.books.orders.prefetch_row(*tombstone);
            }
            2 => {
                self.prefetch_position(list.slot);
                let authorised_at = self.books.lists.slab.get(list.slot).and_then(|list| list.authorised_at);
                *is_new = authorised_at != Some(self.access.grants().version());
                self.books.prefetch_last_order(list.slot);
                if *tombstone == NONE {
                    self.books.orders.prefetch_free(2 * GAP);
                }
                *tombstone = self.books.prefetch_detachment(*tombstone);
            }
            _ => {
                self.prefetch_position(*tombstone);
                self.books.orders.prefetch_insertion(order_id(name.sender, name.key));
                if let Some(level) = self.books.levels.slab.get(level.slot) {
                    self.books.levels.queues.prefetch_end(level.orders);
                }
            }
        }
        if stage >= 2 && *is_new {
            self.books.prefetch_grant(self.access, self.accounts, name.sender, order, stage);
        }
    }

    /// All that an order reads if it was cancelled first.
    #[inline(always)]
    pub fn prefetch_authority(
        self,
        sender: SenderId,
        order: &Order,
        stage: usize,
        Notes { list, .. }: &mut Notes,
    ) {
        match stage {
            0 => list.hash = look_up(&self.books.lists.slab, (order.account, sender, order.market)),
            1 => list.slot = guess(&self.books.lists.slab, list.hash),
            2 => self.prefetch_position(list.slot),
            _ => {}
        }
    }

    /// Loads what fills would change, for the taker and for the front of the book.
    #[inline(always)]
    pub fn prefetch_take(self, order: &Order, stage: usize, Notes { list, .. }: &Notes) {
        if stage == 0 || self.markets.get(order.market).is_err() {
            return;
        }
        if stage == 2
            && let Some(list) = self.books.lists.slab.get(list.slot)
        {
            self.accounts.prefetch_account(list.account);
        }
        for slot in
            self.books.levels.orders(order.market, order.side.opposite(), order.price).take(MAKERS[stage])
        {
            if stage == 1 {
                self.books.orders.prefetch_row(slot);
                continue;
            }
            let maker = &self.books.orders[slot];
            if stage == 2 {
                self.books.lists.slab.prefetch_row(maker.list());
                self.accounts.prefetch_account(maker.account);
            } else {
                self.prefetch_position(maker.list());
                look_up(&self.books.orders, maker.id());
                self.books.tombstones.prefetch(maker.account, maker.sender);
            }
        }
    }
}

/// An order that a snapshot puts back.
impl Prefetch<Trading<'_>> for Resting {
    type Notes = Notes;

    #[inline(always)]
    fn prefetch(
        &self,
        trading: &Trading,
        stage: usize,
        Notes { named: position, list, level, .. }: &mut Notes,
    ) {
        match stage {
            0 => {
                position.hash = look_up(trading.accounts.positions(), (self.account, self.market));
                list.hash = look_up(&trading.books.lists.slab, (self.account, self.sender, self.market));
                level.hash =
                    look_up(&trading.books.levels.slab, level_id(self.market, self.side, self.price));
                trading.books.tombstones.prefetch(self.account, self.sender);
                trading.accounts.prefetch_margin(self.account);
            }
            1 => {
                guess(trading.accounts.positions(), position.hash);
                (list.slot, level.slot) = (
                    guess(&trading.books.lists.slab, list.hash),
                    guess(&trading.books.levels.slab, level.hash),
                );
            }
            2 => trading.books.prefetch_last_order(list.slot),
            _ => {
                trading.books.orders.prefetch_insertion(self.id());
                if let Some(level) = trading.books.levels.slab.get(level.slot) {
                    trading.books.levels.queues.prefetch_end(level.orders);
                }
            }
        }
    }
}

/// The row of an order that is being swept.
impl Prefetch<Trading<'_>> for Slot {
    type Notes = Notes;

    #[inline(always)]
    fn prefetch(&self, trading: &Trading, stage: usize, Notes { named, list, .. }: &mut Notes) {
        match stage {
            0 => trading.books.orders.prefetch_row(*self),
            1 => list.slot = trading.books.prefetch_detachment(*self),
            2 => {
                trading.loader().prefetch_position(list.slot);
                if let Some(order) = trading.books.orders.get(*self).filter(|order| !order.is_tombstone()) {
                    named.hash = look_up(&trading.books.orders, order.id());
                    trading.books.prefetch_removal(order);
                    trading.accounts.prefetch_margin(order.account);
                }
            }
            _ => {}
        }
    }
}

/// The row of an order that a slice clears. It has just been read.
pub struct Dead(pub Slot);

impl Prefetch<Trading<'_>> for Dead {
    type Notes = Notes;

    #[inline(always)]
    fn prefetch(&self, trading: &Trading, stage: usize, _: &mut Notes) {
        match stage {
            0 => trading.books.orders.prefetch_row(self.0),
            2 => trading.books.levels.prefetch_removal(&trading.books.orders[self.0]),
            _ => {}
        }
    }
}

/// Starts loading the id's cell of the index, and returns its hash.
#[inline(always)]
fn look_up<T: Keyed>(slab: &Slab<T>, id: T::Id) -> u32 {
    let hash = slab.hash(id);
    slab.prefetch_index(hash);
    hash
}

/// Starts loading the row that the cell points to, and returns its slot or `NONE`.
#[inline(always)]
fn guess<T: Keyed>(slab: &Slab<T>, hash: u32) -> Slot {
    slab.guess(hash).inspect(|&slot| slab.prefetch_row(slot)).unwrap_or(NONE)
}
