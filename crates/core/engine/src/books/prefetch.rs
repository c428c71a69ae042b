//! Loads what the coming messages will touch, while earlier ones run.
//!
//! A message touches several cache lines, each found through the one before. It passes through one stage
//! for each of those steps, in a group whose misses overlap with one another and with the work of other
//! groups. The state changes between stages, so a slot is only ever a guess. Nothing here changes any result.

use std::iter;
use std::ops::Range;

use tidewater_types::batch::Routed;
use tidewater_types::block::OrderRef;
use tidewater_types::{Action, Entry, Key, Order, SenderId, TimeInForce};

use crate::Engine;
use crate::book::level_id;
use crate::open_block::Claim;
use crate::order::{Resting, order_id};
use crate::store::{Keyed, NONE, Sighting, Slab, Slot, some};

const STAGES: usize = 4;
/// The messages in a group.
const GAP: usize = 8;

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
    is_known: bool,
}

impl Notes {
    const BLANK: Self = Self {
        named: Sighting::NONE,
        list: Sighting::NONE,
        level: Sighting::NONE,
        tombstone: NONE,
        is_stale: false,
        is_new: false,
        is_known: false,
    };
}

/// Enough for the groups in all stages and the one that runs, and a power of two.
const NOTES: usize = ((STAGES + 1) * GAP).next_power_of_two();

/// The places of the items that reach `stage` at this step.
#[inline(always)]
fn group<T>(items: &[T], step: usize, stage: usize) -> Range<usize> {
    let end = |steps: usize| items.len().min(steps.saturating_sub(stage) * GAP);
    end(step)..end(step + 1)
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

pub trait Prefetch {
    fn prefetch(&self, engine: &Engine, stage: usize, notes: &mut Notes);
}

impl Engine {
    /// Calls `run` with each item, its place and its notes, in turn.
    #[inline(always)]
    pub(crate) fn pipeline<T: Prefetch>(
        &mut self,
        items: &[T],
        mut run: impl FnMut(&mut Self, usize, &T, &Notes),
    ) {
        let mut notes = [Notes::BLANK; NOTES];
        for step in 0..items.len().div_ceil(GAP) + STAGES {
            self.stage::<0, T>(items, step, &mut notes);
            self.stage::<1, T>(items, step, &mut notes);
            self.stage::<2, T>(items, step, &mut notes);
            self.stage::<3, T>(items, step, &mut notes);
            for at in group(items, step, STAGES) {
                run(self, at, &items[at], &notes[at % NOTES]);
            }
        }
    }

    #[inline(always)]
    fn stage<const N: usize, T: Prefetch>(&self, items: &[T], step: usize, notes: &mut [Notes; NOTES]) {
        for at in group(items, step, N) {
            items[at].prefetch(self, N, &mut notes[at % notes.len()]);
        }
    }

    /// Walks the start of these lists side by side, so that their misses overlap.
    pub(crate) fn prefetch_lists(&self, lists: &[Slot]) {
        let firsts = lists.iter().filter_map(|&list| self.order_index.slab.get(list)?.orders.first());
        self.prefetch_runs(firsts.map(|first| (first, NONE)).collect(), LISTED_AHEAD);
    }

    /// As [`rows_of`](Self::rows_of), for a walk that may be long. Each row would otherwise be a miss that waits for
    /// the one before.
    pub(crate) fn rows_loaded_ahead(&self, list: Slot) -> impl Iterator<Item = Slot> {
        let mut pointers = self.order_index.skip_pointers(list).peekable();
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
        if let Some(last) = self.order_index.slab.get(list).and_then(|list| list.orders.last()) {
            self.orders.prefetch_row(last);
        }
    }

    #[inline(always)]
    fn prefetch_removal(&self, order: &Resting) {
        self.books.prefetch_removal(order);
        self.tombstones.prefetch(order.account, order.sender);
    }

    /// Returns the row's order list.
    #[inline(always)]
    fn prefetch_detachment(&self, slot: Slot) -> Slot {
        let Some(order) = self.orders.get(slot) else { return NONE };
        self.order_index.slab.prefetch_row(order.list());
        self.orders.prefetch_row(order.location.link.previous);
        self.orders.prefetch_row(order.location.link.next);
        order.list()
    }

    #[inline(always)]
    fn prefetch_position(&self, list: Slot) {
        if let Some(list) = self.order_index.slab.get(list) {
            self.ledger.positions.prefetch_row(list.position);
        }
    }

    #[inline(always)]
    fn prefetch_cancel(
        &self,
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
                self.keys.prefetch(sender, old);
            }
            _ if *order == NONE => _ = self.keys.prefetch_row(sender, old),
            _ => {}
        }
    }

    #[inline(always)]
    fn prefetch_order(
        &self,
        entry: &Entry,
        order: &Order,
        stage: usize,
        Notes { named, list, level, tombstone, is_stale, is_new, .. }: &mut Notes,
    ) {
        if stage == 1 {
            *is_stale = self.ledger.is_stale(&self.markets, order.account);
        }
        if stage > 0 && *is_stale {
            self.ledger.prefetch_appraisal(order.account, stage);
        }
        match stage {
            0 => {
                list.hash = look_up(&self.order_index.slab, (order.account, entry.sender, order.market));
                level.hash = look_up(&self.books.slab, level_id(order.market, order.side, order.price));
                self.tombstones.prefetch(order.account, entry.sender);
                self.ledger.prefetch_margin(order.account);
            }
            1 => {
                (list.slot, level.slot) =
                    (guess(&self.order_index.slab, list.hash), guess(&self.books.slab, level.hash));
                // A replace reclaims the order that it has just cancelled.
                let replaced = some(named.slot).filter(|_| entry.action.predecessor().is_some());
                *tombstone = replaced.or_else(|| self.tombstones.top(order.account)).unwrap_or(NONE);
                self.orders.prefetch_row(*tombstone);
            }
            2 => {
                self.prefetch_position(list.slot);
                let authorised_at = self.order_index.slab.get(list.slot).and_then(|list| list.authorised_at);
                *is_new = authorised_at != Some(self.grants.version());
                self.prefetch_last_order(list.slot);
                if *tombstone == NONE {
                    self.orders.prefetch_free(2 * GAP);
                }
                *tombstone = self.prefetch_detachment(*tombstone);
            }
            _ => {
                self.prefetch_position(*tombstone);
                self.orders.prefetch_insertion(order_id(entry.sender, entry.key));
                if let Some(level) = self.books.slab.get(level.slot) {
                    self.books.queues.prefetch_end(level.orders);
                }
            }
        }
        if stage >= 2 && *is_new {
            self.prefetch_grant(entry.sender, *order, stage);
        }
    }

    /// Loads what is read for an order list that is new, or whose authority must be checked again.
    #[inline(never)]
    fn prefetch_grant(&self, sender: SenderId, Order { account, market, .. }: Order, stage: usize) {
        let (grants, positions) = (&self.grants.table, &self.ledger.positions);
        let hashes = (look_up(grants, (account, sender)), look_up(positions, (account, market)));
        self.order_index.scopes.prefetch(account, sender, stage == 3);
        if stage == 2 {
            self.ledger.prefetch_account(account);
        } else if self.ledger.owner(account).is_ok() {
            guess(grants, hashes.0);
            guess(positions, hashes.1);
            self.ledger.prefetch_appraisal(account, 2);
        }
    }

    /// All that an order reads if it was cancelled first.
    #[inline(always)]
    fn prefetch_authority(
        &self,
        sender: SenderId,
        order: &Order,
        stage: usize,
        Notes { list, .. }: &mut Notes,
    ) {
        match stage {
            0 => list.hash = look_up(&self.order_index.slab, (order.account, sender, order.market)),
            1 => list.slot = guess(&self.order_index.slab, list.hash),
            2 => self.prefetch_position(list.slot),
            _ => {}
        }
    }

    /// Loads what fills would change, for the taker and for the front of the book.
    fn prefetch_take(&self, order: &Order, stage: usize, Notes { list, .. }: &Notes) {
        if stage == 0 || self.markets.get(order.market).is_err() {
            return;
        }
        if stage == 2
            && let Some(list) = self.order_index.slab.get(list.slot)
        {
            self.ledger.prefetch_account(list.account);
        }
        for slot in self.books.orders(order.market, order.side.opposite(), order.price).take(MAKERS[stage]) {
            if stage == 1 {
                self.orders.prefetch_row(slot);
                continue;
            }
            let maker = &self.orders[slot];
            if stage == 2 {
                self.order_index.slab.prefetch_row(maker.list());
                self.ledger.prefetch_account(maker.account);
            } else {
                self.prefetch_position(maker.list());
                look_up(&self.orders, maker.id());
                self.tombstones.prefetch(maker.account, maker.sender);
            }
        }
    }
}

/// A message at its commit.
impl Prefetch for Routed {
    #[inline(always)]
    fn prefetch(&self, engine: &Engine, stage: usize, notes: &mut Notes) {
        let Entry { sender, key, ref action } = self.entry;
        if stage == 0 {
            engine.keys.prefetch(sender, key);
        }
        if let Action::Cancel { order } = *action {
            return engine.prefetch_cancel(sender, order, stage, &mut notes.named);
        }
        if let Some(old) = action.predecessor() {
            engine.prefetch_cancel(sender, old.key(), stage, &mut notes.named);
        }
        let Some(order) = action.order() else { return };
        if stage < 2 {
            // Its cancel has most likely overtaken it, so it will not rest.
            notes.is_known = stage == 1 && engine.keys.prefetch_row(sender, key);
        }
        if order.time_in_force == TimeInForce::PostOnly && !notes.is_known {
            engine.prefetch_order(&self.entry, order, stage, notes);
        }
    }
}

/// One of the orders that a message cancels.
impl Prefetch for OrderRef {
    #[inline(always)]
    fn prefetch(&self, engine: &Engine, stage: usize, notes: &mut Notes) {
        engine.prefetch_cancel(self.sender, self.key, stage, &mut notes.named);
    }
}

/// A message at the seal.
impl Prefetch for (Entry, Claim) {
    #[inline(always)]
    fn prefetch(&self, engine: &Engine, stage: usize, notes: &mut Notes) {
        let (entry, claim) = self;
        let Some(order) = entry.action.order() else { return };
        if stage == 0 {
            engine.keys.prefetch_ticket(claim.ticket);
        }
        if claim.is_doomed {
            return engine.prefetch_authority(entry.sender, order, stage, notes);
        }
        engine.prefetch_order(entry, order, stage, notes);
        if order.time_in_force != TimeInForce::PostOnly {
            engine.prefetch_take(order, stage, notes);
        }
    }
}

/// An order that a snapshot puts back.
impl Prefetch for Resting {
    #[inline(always)]
    fn prefetch(
        &self,
        engine: &Engine,
        stage: usize,
        Notes { named: position, list, level, .. }: &mut Notes,
    ) {
        match stage {
            0 => {
                position.hash = look_up(&engine.ledger.positions, (self.account, self.market));
                list.hash = look_up(&engine.order_index.slab, (self.account, self.sender, self.market));
                level.hash = look_up(&engine.books.slab, level_id(self.market, self.side, self.price));
                engine.tombstones.prefetch(self.account, self.sender);
                engine.ledger.prefetch_margin(self.account);
            }
            1 => {
                guess(&engine.ledger.positions, position.hash);
                (list.slot, level.slot) =
                    (guess(&engine.order_index.slab, list.hash), guess(&engine.books.slab, level.hash));
            }
            2 => engine.prefetch_last_order(list.slot),
            _ => {
                engine.orders.prefetch_insertion(self.id());
                if let Some(level) = engine.books.slab.get(level.slot) {
                    engine.books.queues.prefetch_end(level.orders);
                }
            }
        }
    }
}

/// The row of an order that is being swept.
impl Prefetch for Slot {
    #[inline(always)]
    fn prefetch(&self, engine: &Engine, stage: usize, Notes { named, list, .. }: &mut Notes) {
        match stage {
            0 => engine.orders.prefetch_row(*self),
            1 => list.slot = engine.prefetch_detachment(*self),
            2 => {
                engine.prefetch_position(list.slot);
                if let Some(order) = engine.orders.get(*self).filter(|order| !order.is_tombstone()) {
                    named.hash = look_up(&engine.orders, order.id());
                    engine.prefetch_removal(order);
                    engine.ledger.prefetch_margin(order.account);
                }
            }
            _ => {}
        }
    }
}

/// The row of an order that a slice clears. It has just been read.
pub struct Dead(pub Slot);

impl Prefetch for Dead {
    #[inline(always)]
    fn prefetch(&self, engine: &Engine, stage: usize, _: &mut Notes) {
        match stage {
            0 => engine.orders.prefetch_row(self.0),
            2 => engine.books.prefetch_removal(&engine.orders[self.0]),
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
