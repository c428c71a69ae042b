//! The price levels of every market.
//!
//! A level is found by hash, which can be prefetched. The tree that orders a side's levels is touched
//! only when one appears or empties, or an order takes.
//!
//! Orders join the back of their level whatever their priority. Most are cancelled before anything trades there, so a
//! level is put in order only when a take reaches it. That may read only about as many orders as have joined since. One
//! that belongs further ahead leaves the queue, and waits in a tree of *stragglers*.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::hash::Hash;
use std::iter;

use tidewater_types::block::Record;
use tidewater_types::cache::prefetch_all;
use tidewater_types::{MarketId, Price, Side, Size};

use super::order::Resting;
use super::queue::{Queue, QueuePlace, Queues};
use super::ticks::Priority;
use crate::limits::sized;
use crate::store::{Keyed, NONE, Slab, Slot, Table};

/// How many orders that were in order a sort may move back.
const MOST_OVERTAKEN: usize = sized(64, 1);
/// No order has this priority.
const IN_ORDER: Priority = Priority(u64::MAX);
const LOADED_AHEAD: usize = 16;

/// A market, side and price in one word, which sorts as they do.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LevelId(u64);

#[inline(always)]
pub fn level_id(market: MarketId, side: Side, price: Price) -> LevelId {
    LevelId(u64::from(market.0) << 33 | (side as u64) << 32 | u64::from(price.0))
}

impl LevelId {
    fn parts(self) -> (MarketId, Side, Price) {
        let side = if self.0 >> 32 & 1 == Side::Buy as u64 { Side::Buy } else { Side::Sell };
        (MarketId((self.0 >> 33) as u16), side, Price(self.0 as u32))
    }
}

#[derive(Clone)]
#[repr(align(64))]
pub struct Level {
    id: LevelId,
    pub orders: Queue,
    pub lots: u64,
    /// How many orders those are in.
    pub count: u32,
    /// No order here has a greater priority.
    newest: Priority,
    /// The least priority of an order that joined behind a greater one. Those with less are in order, at the front.
    unsorted_from: Priority,
    /// How many have joined since the queue was last in order.
    unsorted: u32,
    /// It is in `Levels::changed`.
    changed: bool,
    has_had_stragglers: bool,
}

const _: () = assert!(size_of::<Level>() == 64);

impl Keyed for Level {
    type Id = LevelId;

    #[inline(always)]
    fn id(&self) -> LevelId {
        self.id
    }
}

/// A radix sort, which passes over the bytes that all ids share.
fn sort_by_id(levels: &mut Vec<(LevelId, Slot)>) {
    if levels.len() < sized(256, 4) {
        return levels.sort_unstable_by_key(|&(id, _)| id);
    }
    let differing = levels.iter().fold(0, |bits, (id, _)| bits | id.0 ^ levels[0].0.0);
    let mut sorted = levels.clone();
    for shift in (0..u64::BITS).step_by(8).filter(|shift| (differing >> shift) as u8 != 0) {
        let (mut places, byte) = ([0; 256], |id: LevelId| usize::from((id.0 >> shift) as u8));
        levels.iter().for_each(|&(id, _)| places[byte(id)] += 1);
        places.iter_mut().fold(0, |before, place| before + std::mem::replace(place, before));
        for &level in &*levels {
            sorted[places[byte(level.0)]] = level;
            places[byte(level.0)] += 1;
        }
        std::mem::swap(levels, &mut sorted);
    }
}

/// Turns a price into a number that is least for the best price of its side, and back.
pub fn rank(side: Side, price: u32) -> u32 {
    if side == Side::Buy { !price } else { price }
}

/// One side of one market.
#[derive(Default)]
struct Ladder {
    by_rank: BTreeMap<u32, Slot>,
    best: Option<Price>,
    /// The two best levels, where nearly every take ends, or `NONE`. To find them in the tree would miss the cache several times.
    front: [Slot; 2],
    /// No order here is larger.
    largest: Size,
}

#[derive(Default)]
pub struct Levels {
    pub slab: Slab<Level>,
    pub queues: Queues,
    stragglers: BTreeMap<(LevelId, Priority), Slot>,
    ladders: Vec<[Ladder; 2]>,
    /// With the slot that each had. A level that has emptied since may be back in another.
    changed: Vec<(LevelId, Slot)>,
}

impl Levels {
    pub fn add_market(&mut self) {
        self.ladders.push(Default::default());
    }

    /// Whether any market's best bid reaches its best ask.
    pub fn any_crossed(&self) -> bool {
        let best = |sides: &[Ladder; 2]| sides[Side::Buy as usize].best.zip(sides[Side::Sell as usize].best);
        self.ladders.iter().filter_map(best).any(|(bid, ask)| bid >= ask)
    }

    /// From the best price outwards.
    pub fn levels(&self, market: MarketId, side: Side) -> impl Iterator<Item = (Price, &Level)> {
        let ladder = &self.ladders[usize::from(market.0)][side as usize];
        ladder.by_rank.iter().map(move |(&key, &slot)| (Price(rank(side, key)), &self.slab[slot]))
    }

    /// The best level on `side` beyond the price `after` that an order with this limit could meet, put in order for
    /// [`in_turn`](Self::in_turn).
    pub fn next_level(
        &mut self,
        orders: &mut Table<Resting>,
        (market, side): (MarketId, Side),
        after: Option<Price>,
        limit: Price,
    ) -> Option<(Price, Slot)> {
        let ladder = &self.ladders[usize::from(market.0)][side as usize];
        let (key, at) = match after {
            None => (rank(side, ladder.best?.0), ladder.front[0]),
            Some(price) => {
                let (&key, &at) = ladder.by_rank.range(rank(side, price.0).checked_add(1)?..).next()?;
                (key, at)
            }
        };
        (key <= rank(side, limit.0)).then_some(())?;
        let from = std::mem::replace(&mut self.slab[at].unsorted_from, IN_ORDER);
        if from != IN_ORDER {
            self.sort(orders, at, from);
        }
        Some((Price(rank(side, key)), at))
    }

    /// The orders of a level that has just been put in order, by priority. If the walk `may_be_long`, it loads
    /// their rows ahead.
    #[inline]
    pub fn in_turn(
        &self,
        orders: &Table<Resting>,
        level: Slot,
        may_be_long: bool,
    ) -> impl Iterator<Item = Slot> {
        let level = &self.slab[level];
        let mut ahead = self.queues.orders(if may_be_long { level.orders } else { Queue::default() });
        ahead.by_ref().take(LOADED_AHEAD).for_each(|slot| orders.prefetch_row(slot));
        let load_one = move |_: &Slot| ahead.next().into_iter().for_each(|slot| orders.prefetch_row(slot));
        let mut queued = self.queues.orders(level.orders).inspect(load_one).peekable();
        let mut stragglers = self.stragglers(level).peekable();
        iter::from_fn(move || {
            let straggler = stragglers
                .next_if(|&(priority, _)| queued.peek().is_none_or(|&slot| priority < orders[slot].priority));
            straggler.map(|(_, slot)| slot).or_else(|| queued.next())
        })
    }

    /// The level's orders, in an order that differs between replicas.
    pub fn orders_at(&self, level: &Level) -> impl Iterator<Item = Slot> {
        self.stragglers(level).map(|(_, slot)| slot).chain(self.queues.orders(level.orders))
    }

    #[inline]
    fn stragglers(&self, level: &Level) -> impl Iterator<Item = (Priority, Slot)> {
        let range = (level.id, Priority(0))..=(level.id, Priority(u64::MAX));
        let mut found = level.has_had_stragglers.then(|| self.stragglers.range(range));
        iter::from_fn(move || found.as_mut()?.next()).map(|(&(_, priority), &slot)| (priority, slot))
    }

    /// Sorts the level's orders from this priority on. They are at its back.
    fn sort(&mut self, orders: &mut Table<Resting>, at: Slot, from: Priority) {
        let level = &mut self.slab[at];
        let most = std::mem::take(&mut level.unsorted) as usize + MOST_OVERTAKEN;
        let (mut places, mut ranked) = (Vec::new(), Vec::new());
        for run in self.queues.runs_backwards(level.orders) {
            run.clone().for_each(|(_, slot)| orders.prefetch_row(slot));
            places.extend(run);
            let loaded = &places[ranked.len()..];
            let priorities = loaded.iter().map(|&(_, slot)| (orders[slot].priority, slot));
            let room = most + 1 - ranked.len();
            ranked.extend(priorities.take(room).take_while(|&(priority, _)| priority >= from));
            if ranked.len() < places.len() || ranked.len() > most {
                break;
            }
        }
        // The newest of those that stay where they are.
        let unmoved = ranked.get(most).map(|&(priority, _)| priority);
        ranked.truncate(most);
        ranked.sort_unstable_by_key(|&(priority, _)| Reverse(priority));
        for ((place, before), (priority, slot)) in places.into_iter().zip(ranked) {
            if Some(priority) < unmoved {
                self.queues.leave(&mut level.orders, place);
                self.stragglers.insert((level.id, priority), slot);
                level.has_had_stragglers = true;
                orders.derived_mut(slot).move_to(QueuePlace::APART);
            } else if slot != before {
                self.queues.set_place(place, slot);
                orders.derived_mut(slot).move_to(place);
            }
        }
    }

    #[inline(always)]
    fn front(&self, market: MarketId, side: Side) -> impl Iterator<Item = Slot> {
        self.ladders[usize::from(market.0)][side as usize].front.into_iter().take_while(|&it| it != NONE)
    }

    /// Most of the orders on `side`, by price but only roughly by time.
    #[inline]
    pub fn orders(&self, market: MarketId, side: Side) -> impl Iterator<Item = Slot> {
        let by_rank = &self.ladders[usize::from(market.0)][side as usize].by_rank;
        let others = iter::once(by_rank).flat_map(|it| it.values().skip(2).copied());
        self.front(market, side).chain(others).flat_map(|slot| self.queues.orders(self.slab[slot].orders))
    }

    #[inline(always)]
    pub fn best(&self, market: MarketId, side: Side) -> Option<Price> {
        self.ladders[usize::from(market.0)][side as usize].best
    }

    /// Starts loading the way to the first orders on this side, in steps 0 to 2.
    pub fn prefetch_front(&self, (market, side): (MarketId, Side), step: usize) {
        for level in self.front(market, side) {
            match step {
                0 => self.slab.prefetch_row(level),
                _ => self.queues.prefetch_front(self.slab[level].orders, step - 1),
            }
            if step == 1 {
                self.queues.prefetch_end(self.slab[level].orders);
            }
        }
    }

    /// Then starts loading the first of those that must be read to put its best level in order.
    pub fn prefetch_unsorted(&self, orders: &Table<Resting>, (market, side): (MarketId, Side)) {
        if let Some(level) =
            self.front(market, side).next().map(|it| &self.slab[it]).filter(|it| it.unsorted > 0)
        {
            let last = self.queues.runs_backwards(level.orders).take(1).flatten();
            last.take(level.unsorted as usize + 2).for_each(|(_, slot)| orders.prefetch_row(slot));
        }
    }

    /// At least the size of every order on that side. It differs between replicas.
    #[inline(always)]
    pub fn largest(&self, market: MarketId, side: Side) -> Size {
        self.ladders[usize::from(market.0)][side as usize].largest
    }

    #[inline(always)]
    pub fn prefetch_sides(&self, market: MarketId) {
        self.ladders.get(usize::from(market.0)).into_iter().for_each(prefetch_all);
    }

    /// Puts the order last at its price. Returns its level, and its place there.
    #[inline(always)]
    pub fn add(&mut self, order: &Resting, slot: Slot, guess: Slot) -> (Slot, QueuePlace) {
        let id = level_id(order.market, order.side, order.price);
        let is_guessed = self.slab.get(guess).is_some_and(|level| level.id == id);
        let at = if is_guessed { guess } else { self.find_or_open(id) };
        let Ladder { largest, .. } = &mut self.ladders[usize::from(order.market.0)][order.side as usize];
        if order.remaining > *largest {
            *largest = order.remaining;
        }
        self.change(
            at,
            #[inline(always)]
            |level, queues| {
                level.lots += u64::from(order.remaining.0);
                level.count += 1;
                let behind =
                    std::hint::select_unpredictable(order.priority < level.newest, order.priority, IN_ORDER);
                level.unsorted_from.0 = level.unsorted_from.0.min(behind.0);
                level.unsorted = level.unsorted.saturating_add((level.unsorted_from != IN_ORDER).into());
                level.newest.0 = level.newest.0.max(order.priority.0);
                (at, queues.join(&mut level.orders, slot))
            },
        )
    }

    /// It may have been [passed](super::sweeps) and left already.
    #[inline(always)]
    pub fn remove(&mut self, order: &Resting) {
        let (at, place) = order.place();
        if place.is_apart() {
            if at != NONE {
                self.remove_straggler(&{ *order });
            }
            return;
        }
        self.change(
            at,
            #[inline(always)]
            |level, queues| {
                level.lots -= u64::from(order.remaining.0);
                level.count -= 1;
                queues.leave(&mut level.orders, place);
            },
        );
    }

    #[cold]
    fn remove_straggler(&mut self, order: &Resting) {
        self.stragglers.remove(&(level_id(order.market, order.side, order.price), order.priority));
        self.slab[order.place().0].count -= 1;
        self.reduce(order, order.remaining);
    }

    pub fn reduce(&mut self, order: &Resting, by: Size) {
        self.change(order.place().0, |level, _| level.lots -= u64::from(by.0));
    }

    #[inline(always)]
    pub fn prefetch_removal(&self, order: &Resting) {
        let (level, place) = order.place();
        self.slab.prefetch_start(level);
        self.queues.prefetch_place(place);
    }

    #[inline(always)]
    fn change<R>(&mut self, slot: Slot, change: impl FnOnce(&mut Level, &mut Queues) -> R) -> R {
        let level = &mut self.slab[slot];
        let id = level.id;
        let result = change(level, &mut self.queues);
        if !level.changed {
            level.changed = true;
            self.changed.push((id, slot));
        }
        if level.lots == 0 {
            self.close(slot);
        }
        result
    }

    #[inline(never)]
    fn find_or_open(&mut self, id: LevelId) -> Slot {
        self.slab.find(id).unwrap_or_else(|| self.open(id))
    }

    fn open(&mut self, id: LevelId) -> Slot {
        let slot = self.slab.insert(Level {
            id,
            orders: Queue::default(),
            lots: 0,
            count: 0,
            newest: Priority::default(),
            unsorted_from: IN_ORDER,
            unsorted: 0,
            changed: false,
            has_had_stragglers: false,
        });
        self.set_rung(id, Some(slot));
        slot
    }

    #[cold]
    fn close(&mut self, slot: Slot) {
        let level = self.slab.remove(slot);
        self.set_rung(level.id, None);
    }

    #[inline(never)]
    fn set_rung(&mut self, id: LevelId, slot: Option<Slot>) {
        let (market, side, price) = id.parts();
        let ladder = &mut self.ladders[usize::from(market.0)][side as usize];
        match slot {
            Some(slot) => ladder.by_rank.insert(rank(side, price.0), slot),
            None => ladder.by_rank.remove(&rank(side, price.0)),
        };
        let mut levels = ladder.by_rank.iter();
        let front = [levels.next(), levels.next()];
        ladder.best = front[0].map(|(&key, _)| Price(rank(side, key)));
        ladder.front = front.map(|it| it.map_or(NONE, |(_, &slot)| slot));
    }

    /// A record for each level that was touched since the last call, by market, side and price.
    pub fn take_changes(&mut self) -> impl Iterator<Item = Record> {
        sort_by_id(&mut self.changed);
        self.changed.dedup_by_key(|&mut (id, _)| id);
        self.changed.iter().take(LOADED_AHEAD).for_each(|&(_, slot)| self.slab.prefetch_row(slot));
        let (mut changed, slab) = (self.changed.drain(..), &mut self.slab);
        iter::from_fn(move || {
            changed.as_slice().get(LOADED_AHEAD).inspect(|&&(_, slot)| slab.prefetch_row(slot));
            let (id, slot) = changed.next()?;
            let is_unmoved = slab.get(slot).is_some_and(|level| level.id == id);
            let size = is_unmoved.then_some(slot).or_else(|| slab.find(id)).map_or(0, |slot| {
                let level = &mut slab[slot];
                level.changed = false;
                level.lots
            });
            let (market, side, price) = id.parts();
            Some(Record::Level { market, side, price, size })
        })
    }
}
