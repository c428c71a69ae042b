//! Resting orders by who placed them. A *stake* is one sender's orders on one account in one market.
//!
//! It keeps their sums, so a sweep ends them all and frees their margin without reading any. The stake is then *dead*. It
//! keeps its orders until they are cleared, and the sender's next order opens another.
//!
//! A [basket](super::basket) has a stake too, in [`ALL_MARKETS`], by which it is found, killed and cleared like any other.

use tidewater_types::{AccountId, MarketId, SenderId, Side, Size};

use super::basket::Basket;
use super::order::Resting;
use super::scope_index::ScopeIndex;
use crate::accounts::Accounts;
use crate::limits::{MAX_OPEN_ORDERS, MAX_POSITION_LOTS, sized};
use crate::markets::Markets;
use crate::scope::Scope;
use crate::store::{Bag, Cell, Keyed, NONE, Slab, Slot, Table, prefetch};

/// A larger bag is made anew once only one in so many of its cells is used.
const LOOSEST_BAG: usize = sized(64, 4);
/// Reduce-only orders can add a position's size to what is open, and one more order before they are trimmed.
const LOT_BITS: u32 = (4 * MAX_POSITION_LOTS).ilog2() + 1;
const _: () = assert!((MAX_OPEN_ORDERS as u64) < 1 << (u64::BITS - LOT_BITS));

/// The market of a basket's stake.
pub const ALL_MARKETS: MarketId = MarketId(u16::MAX);
const ALIVE: u64 = u64::MAX;

#[derive(Clone)]
#[repr(align(64))]
pub struct Stake {
    pub account: AccountId,
    pub sender: SenderId,
    pub market: MarketId,
    /// In the scope index.
    pub is_listed: bool,
    /// The account's position in this market, or else its basket. That of an empty or dead stake may since have been dropped.
    pub position: Slot,
    /// The number of the sweep that killed it, or [`ALIVE`].
    sweep: u64,
    /// By side: the number of orders, above their lots.
    sums: [u64; 2],
    orders: Bag,
}

const _: () = assert!(size_of::<Option<Stake>>() == 64);

pub type StakeId = (AccountId, SenderId, MarketId);

impl Keyed for Stake {
    type Id = StakeId;

    #[inline(always)]
    fn id(&self) -> Self::Id {
        (self.account, self.sender, self.market)
    }
}

impl Stake {
    #[inline(always)]
    pub fn is_of_basket(&self) -> bool {
        self.market == ALL_MARKETS
    }

    /// Without those of a basket.
    #[inline(always)]
    pub fn netted(&self) -> u32 {
        ((self.sums[0] >> LOT_BITS) + (self.sums[1] >> LOT_BITS)) as u32
    }

    #[inline(always)]
    fn is_loose(&self) -> bool {
        self.orders.capacity() > LOOSEST_BAG * (self.netted() as usize + 1)
    }

    pub fn lots(&self, side: Side) -> i64 {
        (self.sums[side as usize] % (1 << LOT_BITS)) as i64
    }

    /// The number of the sweep that killed it.
    #[inline(always)]
    pub fn swept_by(&self) -> Option<u64> {
        self.is_dead().then_some(self.sweep)
    }

    #[inline(always)]
    fn is_dead(&self) -> bool {
        self.sweep != ALIVE
    }

    /// For a walk over its netted orders from this cell on, or the removal of that one.
    #[inline(always)]
    pub fn prefetch(&self, cell: Cell) {
        self.orders.prefetch(cell);
    }

    #[inline(always)]
    pub fn prefetch_insertion(&self) {
        self.orders.prefetch_insertion();
    }
}

/// Of one account.
#[derive(Clone, Copy, Default)]
struct Tally {
    /// That are not dead.
    orders: u32,
    /// It has no other that is alive.
    basket: Slot,
    /// Its last order was netted. This only guides prefetching.
    is_netting: bool,
}

#[derive(Default)]
pub struct Stakes {
    /// The dead are not found by their ids.
    pub slab: Slab<Stake>,
    pub scopes: ScopeIndex,
    /// Likewise.
    pub baskets: Slab<Basket>,
    by_account: Vec<Tally>,
    /// How many orders each has that are not dead.
    by_sender: Vec<u32>,
}

impl Stakes {
    pub fn grow(&mut self, senders: usize, accounts: usize) {
        self.by_sender.resize(senders, 0);
        self.by_account.resize(accounts, Tally::default());
        self.scopes.grow(senders, accounts);
    }

    pub fn find_or_open(&mut self, id: StakeId) -> Slot {
        self.slab.find(id).unwrap_or_else(|| self.open(id))
    }

    /// There must be none.
    pub fn open(&mut self, (account, sender, market): StakeId) -> Slot {
        self.slab.insert(Stake {
            account,
            sender,
            market,
            is_listed: false,
            position: NONE,
            sweep: ALIVE,
            sums: [0; 2],
            orders: Bag::default(),
        })
    }

    #[inline(always)]
    pub fn orders_on(&self, account: AccountId) -> u32 {
        self.by_account[account.0 as usize].orders
    }

    /// `NONE` if the account has none, or does not exist.
    #[inline(always)]
    pub fn basket_slot(&self, account: AccountId) -> Slot {
        self.by_account.get(account.0 as usize).map_or(NONE, |it| it.basket)
    }

    #[inline(always)]
    pub fn basket_of(&self, account: AccountId) -> Option<&Basket> {
        self.baskets.get(self.basket_slot(account))
    }

    #[inline(always)]
    pub fn basket_of_mut(&mut self, account: AccountId) -> Option<&mut Basket> {
        let slot = self.basket_slot(account);
        (slot != NONE).then(|| &mut self.baskets[slot])
    }

    /// Whether the account's next order will most likely need its stake.
    #[inline(always)]
    pub fn is_netting(&self, account: AccountId) -> bool {
        self.by_account.get(account.0 as usize).is_some_and(|it| it.is_netting)
    }

    /// It takes the place of the account's last one, which must be empty.
    pub fn open_basket(&mut self, account: AccountId, sender: SenderId, markets: &Markets) -> Slot {
        self.basket_of(account).map(|old| old.stake).into_iter().for_each(|stake| self.close(stake));
        let stake = self.open((account, sender, ALL_MARKETS));
        let basket = self.baskets.insert(Basket::new(account, sender, stake, markets));
        (self.slab[stake].position, self.by_account[account.0 as usize].basket) = (basket, basket);
        self.scopes.insert(&mut self.slab[stake], stake);
        basket
    }

    #[inline]
    fn basket_in(&self, stake: &Stake) -> Option<&Basket> {
        stake.is_of_basket().then(|| &self.baskets[stake.position])
    }

    /// How many orders it has.
    #[inline]
    pub fn len_of(&self, stake: &Stake) -> u32 {
        self.basket_in(stake).map_or(stake.netted(), |basket| basket.orders.len())
    }

    /// In an order that differs between replicas.
    pub fn orders_in<'a>(&'a self, stake: &'a Stake) -> impl Iterator<Item = Slot> {
        let unnetted = self.basket_in(stake).into_iter().flat_map(|basket| basket.orders.iter());
        stake.orders.iter().chain(unnetted.map(|it| it.slot))
    }

    #[inline(always)]
    pub fn orders_of(&self, sender: SenderId) -> u32 {
        self.by_sender[sender.0 as usize]
    }

    /// No more live orders than this are in `scope`, and exactly this many if it names only a sender or an account.
    pub fn most_in(&self, Scope { sender, account, .. }: Scope) -> u32 {
        let sent = sender.map_or(u32::MAX, |sender| self.orders_of(sender));
        sent.min(account.map_or(u32::MAX, |account| self.orders_on(account)))
    }

    /// For an order that has joined a stake or a basket.
    #[inline(always)]
    pub fn count(&mut self, order: &Resting, is_netted: bool) {
        let tally = &mut self.by_account[order.account.0 as usize];
        (tally.orders, tally.is_netting) = (tally.orders + 1, is_netted);
        self.by_sender[order.sender.0 as usize] += 1;
    }

    #[inline(always)]
    pub fn add(&mut self, at: Slot, order: &Resting, slot: Slot) -> Cell {
        self.count(order, !order.is_quote());
        let stake = &mut self.slab[at];
        assert!(!stake.is_dead(), "no order joins the dead");
        stake.sums[order.side as usize] += 1 << LOT_BITS | u64::from(order.remaining.0);
        if !stake.is_listed {
            self.scopes.insert(stake, at);
        }
        stake.orders.insert(slot)
    }

    /// For an order that is alive, and has just left. True if its stake must then be [tightened](Self::tighten).
    #[inline(always)]
    pub fn remove(&mut self, order: &Resting) -> bool {
        self.by_account[order.account.0 as usize].orders -= 1;
        self.by_sender[order.sender.0 as usize] -= 1;
        self.take_out(order).is_some_and(|stake| stake.is_loose())
    }

    /// Makes the bag of the stake in this slot anew, if there is one and it is loose.
    #[cold]
    pub fn tighten(&mut self, orders: &mut Table<Resting>, at: Slot) {
        if self.slab.get(at).is_some_and(Stake::is_loose) {
            let bag = &mut self.slab[at].orders;
            let loose = std::mem::take(bag);
            loose.iter().for_each(|slot| orders.prefetch_row(slot));
            loose.iter().for_each(|slot| orders.derived_mut(slot).cell = bag.insert(slot));
        }
    }

    /// A dead stake goes with its last order.
    #[inline(always)]
    pub fn remove_dead(&mut self, order: &Resting) {
        self.take_out(order);
        if self.len_of(&self.slab[order.stake()]) == 0 {
            self.close(order.stake());
        }
    }

    /// Returns its stake, if it was netted.
    #[inline(always)]
    fn take_out(&mut self, order: &Resting) -> Option<&mut Stake> {
        if let Some(basket) = order.basket() {
            self.baskets[basket].orders.remove(order.location.cell);
            return None;
        }
        let stake = &mut self.slab[order.stake()];
        stake.sums[order.side as usize] -= 1 << LOT_BITS | u64::from(order.remaining.0);
        stake.orders.remove(order.location.cell);
        Some(stake)
    }

    pub fn shrink(&mut self, order: &Resting, by: Size) {
        match order.basket() {
            Some(basket) => self.baskets[basket].orders.get_mut(order.location.cell).shrink(by),
            None => self.slab[order.stake()].sums[order.side as usize] -= u64::from(by.0),
        }
    }

    pub fn kill(&mut self, slot: Slot, sweep: u64) -> &Stake {
        let stake = &self.slab[slot];
        let orders = self.len_of(stake);
        self.by_account[stake.account.0 as usize].orders -= orders;
        self.by_sender[stake.sender.0 as usize] -= orders;
        self.hide(slot);
        self.slab[slot].sweep = sweep;
        &self.slab[slot]
    }

    /// The sender's next order will open another.
    fn hide(&mut self, slot: Slot) {
        self.slab.hide(slot);
        let stake = &self.slab[slot];
        if stake.is_of_basket() {
            self.baskets.hide(stake.position);
            self.baskets[stake.position].is_dead = true;
            self.by_account[stake.account.0 as usize].basket = NONE;
        }
    }

    fn close(&mut self, slot: Slot) {
        self.scopes.remove(&mut self.slab, slot);
        if !self.slab[slot].is_dead() {
            self.hide(slot);
        }
        let stake = self.slab.remove_hidden(slot);
        if stake.is_of_basket() {
            self.baskets.remove_hidden(stake.position);
        }
    }

    /// These stakes, whose cache misses overlap with one another and with those of their baskets.
    pub fn load_each(&self, slots: &[Slot]) -> impl Iterator<Item = (Slot, &Stake)> {
        let of_baskets = self.slab.load_each(slots).filter(|(_, stake)| stake.is_of_basket());
        of_baskets.for_each(|(_, stake)| self.baskets.prefetch_row(stake.position));
        slots.iter().map(|&slot| (slot, &self.slab[slot]))
    }

    /// Drops those of these stakes that have no orders.
    pub fn drop_idle(&mut self, slots: impl Iterator<Item = Slot>) {
        let used = Vec::from_iter(slots.filter(|&slot| self.slab.get(slot).is_some()));
        let idle = Vec::from_iter(self.load_each(&used).filter(|it| self.len_of(it.1) == 0).map(|it| it.0));
        self.prefetch_closing(&idle);
        idle.into_iter().for_each(|slot| self.close(slot));
    }

    /// Their own rows must have been loaded.
    pub fn prefetch_closing(&self, slots: &[Slot]) {
        slots.iter().for_each(|&slot| self.slab.prefetch_index(self.slab.hash(self.slab[slot].id())));
        for step in 0..3 {
            slots.iter().for_each(|&slot| self.scopes.prefetch_removal(&self.slab, slot, step));
        }
    }

    /// The stakes in `scope` that have live orders, in no order. The others leave the scope index, so each is passed once.
    pub fn in_scope(&mut self, scope: Scope) -> Vec<(StakeId, Slot)> {
        let (mut found, mut others) = (Vec::new(), Vec::new());
        let listed = self.scopes.in_scope(&self.slab, scope);
        for (slot, stake) in self.load_each(&listed) {
            if stake.is_dead() || self.len_of(stake) == 0 {
                others.push(slot)
            } else {
                found.push((stake.id(), slot))
            }
        }
        for slot in others.into_iter().rev() {
            // An order that joins a basket does not look whether its stake is listed.
            match &self.slab[slot] {
                stake if stake.is_of_basket() && !stake.is_dead() => self.close(slot),
                _ => self.scopes.remove(&mut self.slab, slot),
            }
        }
        found
    }

    /// The account's stakes that have live orders, in no order.
    pub fn of_account(&self, account: AccountId) -> Vec<&Stake> {
        let slots = self.scopes.of_account(account);
        self.load_each(&slots)
            .map(|(_, stake)| stake)
            .filter(|it| !it.is_dead() && self.len_of(it) > 0)
            .collect()
    }

    /// Starts loading what the first order of a stake touches, in steps 0 and 1. Its cell of the index has been loaded.
    #[inline(always)]
    pub fn prefetch_opening(
        &self,
        accounts: &Accounts,
        id @ (account, sender, market): StakeId,
        step: usize,
    ) {
        if step == 0 {
            self.slab.prefetch_insertion(id);
        }
        self.scopes.prefetch(account, sender, step > 0);
        accounts.prefetch_position(account, market, step);
    }

    #[inline(always)]
    pub fn prefetch_counts(&self, account: AccountId, sender: SenderId) {
        prefetch(self.by_account.as_ptr().wrapping_add(account.0 as usize));
        prefetch(self.by_sender.as_ptr().wrapping_add(sender.0 as usize));
    }
}
