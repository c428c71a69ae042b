//! Orders that join and leave ahead of all that is derived from them.
//!
//! While it [writes behind](Books::write_behind), only the orders' own rows change at once. The levels, and the stakes with
//! their positions, each follow a list of [`Moves`], on any thread. No order both joins and leaves meanwhile, so moves commute.

use std::mem;

use tidewater_types::block::OrderRef;

use super::Books;
use super::expiry::Expiries;
use super::labels::Labels;
use super::levels::{Levels, level_id};
use super::notes::Note;
use super::order::{Location, Resting, order_id};
use super::prefetch::guess;
use super::queue::QueuePlace;
use super::stakes::Stakes;
use super::stops::Stops;
use super::sweeps::Sweeps;
use super::ticks::Ticks;
use crate::accounts::Accounts;
use crate::crew::{Follower, PerEntry};
use crate::markets::Markets;
use crate::store::{Keyed, NONE, Row, Sighting, Slab, Slot, Sum, Table, prefetch, prefetch_to_write};

/// The index of liquidation prices takes in one of the last seal's changes for so many moves, which cost as much.
pub const MOVES_PER_CHANGE: usize = 8;

const WRITTEN_AHEAD: usize = 8;

#[derive(Default)]
pub struct Moves {
    joined: Vec<Resting>,
    /// Beside `joined`.
    slots: Vec<Slot>,
    left: Vec<Resting>,
}

impl Moves {
    /// Empties it, and makes room for those of so many entries.
    pub fn begin(&mut self, entries: usize) {
        for orders in [&mut self.joined, &mut self.left] {
            orders.clear();
            orders.reserve(entries);
            (0..WRITTEN_AHEAD).for_each(|at| prefetch_to_write(orders.as_ptr().wrapping_add(at)));
        }
        self.slots.clear();
        self.slots.reserve(entries);
    }

    /// Starts loading them, from the cache of the thread that made them.
    pub fn prefetch(&self) -> &Self {
        self.joined.iter().chain(&self.left).for_each(|order| prefetch(order));
        self.slots.iter().step_by(16).for_each(|slot| prefetch(slot));
        self
    }

    /// In the order that they did.
    pub fn left(&self) -> &[Resting] {
        &self.left
    }
}

#[inline(always)]
fn push(orders: &mut Vec<Resting>, order: Resting) {
    prefetch_to_write(orders.as_ptr_range().end.wrapping_add(WRITTEN_AHEAD));
    orders.push(order);
}

/// The part of the books that is never behind.
pub struct OrderRows<'a> {
    orders: &'a mut Slab<Resting>,
    notes: &'a mut Table<Note>,
    labels: &'a Labels,
    expiries: &'a Expiries,
    sweeps: &'a Sweeps,
    pub stops: &'a Stops,
}

impl OrderRows<'_> {
    /// The order in this slot, if it has this name and is [plain](super::plain) and alive.
    #[inline(always)]
    pub fn plain(&self, name: OrderRef, slot: Slot) -> Option<&Resting> {
        let order = self.orders.get(slot).filter(|it| it.id() == order_id(name.sender, name.key))?;
        let is_unusual = order.reduce_only
            || order.is_quote()
            || order.stake() == NONE
            || order.is_noted() && self.has_ties(name)
            || self.sweeps.any() && self.sweeps.killer(order).is_some();
        (!is_unusual).then_some(order)
    }

    #[inline(never)]
    fn has_ties(&self, name: OrderRef) -> bool {
        self.labels.of(name).is_some()
            || self.expiries.table.by_id(name).is_some()
            || self.stops.watching(name).is_some()
            || self.stops.fired_by(name).is_some()
    }

    /// Whether no order has this name, even a dead one, and no stop. `hash` is the name's.
    pub fn lack(&self, name: OrderRef, hash: u32) -> bool {
        self.orders.guess(hash).is_none() && self.stops.get(name).is_none()
    }

    /// The order in this slot, if it is sure to be alive.
    pub fn alive(&self, slot: Slot) -> Option<&Resting> {
        self.orders.get(slot).filter(|_| !self.sweeps.any())
    }

    /// Takes out an order that is [`plain`](Self::plain).
    #[inline(always)]
    pub fn take(&mut self, found: Sighting, moves: &mut Moves) {
        let order = self.orders.remove_found(found);
        if order.is_noted() {
            self.notes.take(order.name());
        }
        push(&mut moves.left, order);
    }

    /// `hash` is that of its name.
    #[inline(always)]
    pub fn put(&mut self, order: Resting, hash: u32, moves: &mut Moves) -> Slot {
        let slot = self.orders.insert_by(hash, order);
        push(&mut moves.joined, order);
        moves.slots.push(slot);
        slot
    }

    /// Starts loading the cells of the index for the names that have these hashes.
    #[inline(always)]
    pub fn prefetch_look_ups(&self, hashes: &[u32]) {
        hashes.iter().for_each(|&hash| self.orders.prefetch_index(hash));
    }

    /// Then starts loading their orders, and lists where each most likely is, or `NONE`.
    #[inline(always)]
    pub fn guess_each(&self, hashes: &[u32], slots: &mut PerEntry<Slot>) {
        guess_each(self.orders, hashes, slots);
    }

    /// Starts loading what a `put` with each of these hashes will touch.
    #[inline(always)]
    pub fn prefetch_puts(&self, hashes: impl Iterator<Item = u32>) {
        for (others, hash) in hashes.enumerate() {
            self.orders.prefetch_insertion_at(hash);
            self.orders.prefetch_free(others);
        }
    }
}

/// What the followers have made of the moves so far.
#[derive(Default)]
#[repr(align(128))]
struct Staked {
    version: u64,
    /// Of each order that joined, but for its level.
    locations: Vec<Location>,
    loose: Vec<Slot>,
}

/// For each order that joined: its slot, its level and its place there.
#[derive(Default)]
#[repr(align(128))]
struct Queued(Vec<(Slot, (Slot, QueuePlace))>);

/// Kept between waves for its allocations.
#[derive(Default)]
pub struct Followed(Staked, Queued);

impl Books {
    /// Every piece with moves that `lead` makes must reach all the followers before it returns. The heaviest is first.
    /// Each order that joins has authority without limits, at this `version` of the grants.
    pub fn write_behind<Piece: AsRef<Moves>>(
        &mut self,
        (accounts, markets): (&mut Accounts, &Markets),
        version: u64,
        lead: impl FnOnce(OrderRows, &mut Ticks, [Follower<Piece>; 3]),
    ) {
        let Self { orders, notes, labels, expiries, stops, ticks, sweeps, stakes, levels, eviction, .. } =
            self;
        let (mut index, Followed(staked, queued)) = (mem::take(accounts.index_mut()), &mut *self.followed);
        staked.version = version;
        orders.change_unsummed(|orders| {
            let mut sum = Sum::default();
            let followers: [Follower<Piece>; 3] = [
                &mut |piece| {
                    let before = [stakes.slab.len(), accounts.positions().len()];
                    stakes.follow((accounts, markets), piece.as_ref().prefetch(), staked);
                    let opened = (stakes.slab.len() - before[0]).max(accounts.positions().len() - before[1]);
                    eviction.drop_idle(opened, stakes, accounts);
                },
                &mut |piece| levels.follow(piece.as_ref().prefetch(), queued),
                &mut |piece| {
                    let Moves { joined, left, .. } = piece.as_ref();
                    sum.add(joined.iter().map(Row::sum).sum());
                    sum.subtract(left.iter().map(Row::sum).sum());
                    index.catch_up((joined.len() + left.len()) / MOVES_PER_CHANGE);
                },
            ];
            lead(OrderRows { orders, notes, labels, expiries, sweeps, stops }, ticks, followers);
            sum
        });
        *accounts.index_mut() = index;

        assert_eq!(staked.locations.len(), queued.0.len(), "both have followed every move");
        queued.0.iter().for_each(|&(slot, _)| self.orders.prefetch_row(slot));
        for (location, (slot, place)) in staked.locations.drain(..).zip(queued.0.drain(..)) {
            let its = self.orders.derived_mut(slot);
            *its = location;
            its.enqueue(place);
        }
        staked.loose.drain(..).for_each(|stake| self.stakes.tighten(&mut self.orders, stake));
    }
}

// Each pass over a piece loads what a later one reads. Misses overlap best where little else lies between them.

/// Starts loading the cells of the index for these ids, and lists their hashes.
#[inline(always)]
fn look_up_each<T: Keyed>(slab: &Slab<T>, ids: impl Iterator<Item = T::Id>, hashes: &mut PerEntry<u32>) {
    hashes.extend(ids.map(|id| slab.hash(id)));
    hashes.iter().for_each(|&hash| slab.prefetch_index(hash));
}

/// Then starts loading the rows that most likely have them, and lists their slots or `NONE`.
#[inline(always)]
fn guess_each<T: Keyed>(slab: &Slab<T>, hashes: &[u32], slots: &mut PerEntry<Slot>) {
    slots.extend(hashes.iter().map(|&hash| slab.glance(hash)));
    slots.iter().for_each(|&slot| slab.prefetch_row(slot));
    for (slot, &hash) in slots.iter_mut().zip(hashes).filter(|it| *it.0 == NONE) {
        *slot = guess(slab, hash);
    }
}

impl Stakes {
    /// With the positions and the margins.
    #[inline(never)]
    fn follow(&mut self, (accounts, markets): (&mut Accounts, &Markets), moves: &Moves, staked: &mut Staked) {
        let Moves { joined, slots, left } = moves;
        let (hashes, guesses, new) = (&mut PerEntry::new(), &mut PerEntry::new(), &mut PerEntry::new());
        look_up_each(&self.slab, joined.iter().map(Resting::stake_id), hashes);
        for order in left {
            self.slab.prefetch_row(order.stake());
            accounts.positions().prefetch_row(order.position());
        }
        guess_each(&self.slab, hashes, guesses);
        new.extend(joined.iter().zip(&*guesses).filter(|it| *it.1 == NONE).map(|it| it.0));
        new.iter().for_each(|order| self.prefetch_opening(accounts, order.stake_id(), 0));
        for order in left.iter().chain(joined) {
            self.prefetch_counts_by(order.account, order.sender, prefetch_to_write);
            accounts.prefetch_margin_to_write(order.account);
        }
        for stake in guesses.iter().filter_map(|&guess| self.slab.get(guess)) {
            accounts.positions().prefetch_row(stake.position);
            stake.orders.prefetch_insertion();
        }
        new.iter().for_each(|order| self.prefetch_opening(accounts, order.stake_id(), 1));
        for order in left.iter().filter(|order| order.location.cell.is_linked()) {
            self.slab[order.stake()].orders.prefetch(order.location.cell);
        }

        for order in left {
            staked.loose.extend(self.remove(order).then_some(order.stake()));
            accounts.expose(markets, order.position(), order.side, -i64::from(order.remaining.0));
        }
        for ((order, &slot), &guess) in joined.iter().zip(slots).zip(&*guesses) {
            let found = self.slab.find_near(order.stake_id(), guess).map(|(at, stake)| (at, stake.position));
            let (stake, mut position) = found.unwrap_or_else(|| (self.open(order.stake_id()), NONE));
            if accounts.positions().get(position).is_none_or(|it| it.id() != (order.account, order.market)) {
                position = accounts.position(order.account, order.market);
            }
            let its = &mut self.slab[stake];
            its.position = position;
            its.authorise(staked.version, false);
            accounts.expose(markets, position, order.side, order.remaining.0.into());
            let mut location = Location::new(stake, position);
            location.cell = self.add(stake, order, slot);
            staked.locations.push(location);
        }
    }
}

impl Levels {
    #[inline(never)]
    fn follow(&mut self, Moves { joined, slots, left }: &Moves, Queued(queued): &mut Queued) {
        let ids = joined.iter().map(|it| level_id(it.market, it.side, it.price));
        let (hashes, guesses) = (&mut PerEntry::new(), &mut PerEntry::new());
        look_up_each(&self.slab, ids, hashes);
        left.iter().for_each(|order| self.prefetch_removal(order));
        guess_each(&self.slab, hashes, guesses);
        let guessed = guesses.iter().filter_map(|&guess| self.slab.get(guess));
        guessed.for_each(|level| self.queues.prefetch_end(level.orders));

        left.iter().for_each(|order| self.remove(order));
        let each = joined.iter().zip(slots).zip(&*guesses);
        queued.extend(each.map(|((order, &slot), &guess)| (slot, self.add(order, slot, guess))));
    }
}
