//! Resting orders by who placed them. An *order group* is one sender's orders on one account in one market.
//!
//! It keeps their sums, so a sweep ends them all and frees their margin without reading any. The order group is then *dead*. It
//! keeps its orders until they are cleared, and the sender's next order opens another.
//!
//! A [basket](super::basket) has an order group too, in [`ALL_MARKETS`], by which it is found, killed and cleared like any other.

use tidewater_types::{AccountId, MarketId, SenderId, Side, Size};

use super::basket::Basket;
use super::order::Resting;
use super::scope_index::ScopeIndex;
use crate::accounts::Accounts;
use crate::limits::{MAX_OPEN_ORDERS, MAX_POSITION_LOTS, sized};
use crate::markets::Markets;
use crate::scope::Scope;
use crate::store::{Cell, Keyed, NONE, Slab, Slot, SlotSet, Table, prefetch};

/// A larger slot set is made anew once only one in so many of its cells is used.
const LOOSEST_SLOT_SET: usize = sized(64, 4);
/// Reduce-only orders can add a position's size to what is open, and one more order before they are trimmed.
const LOT_BITS: u32 = (4 * MAX_POSITION_LOTS).ilog2() + 1;
const _: () = assert!((MAX_OPEN_ORDERS as u64) < 1 << (u64::BITS - LOT_BITS));

/// The market of a basket's order group.
pub const ALL_MARKETS: MarketId = MarketId(u16::MAX);
const ALIVE: u64 = u64::MAX;

#[derive(Clone)]
#[repr(align(64))]
pub struct OrderGroup {
    pub account: AccountId,
    pub sender: SenderId,
    pub market: MarketId,
    /// In the scope index.
    pub is_listed: bool,
    /// The account's position in this market, or else its basket. That of an empty or dead order group may since have been dropped.
    pub position: Slot,
    /// The number of the sweep that killed it, or [`ALIVE`].
    sweep: u64,
    /// By side: the number of orders, above their lots.
    sums: [u64; 2],
    orders: SlotSet,
}

const _: () = assert!(size_of::<Option<OrderGroup>>() == 64);

pub type OrderGroupId = (AccountId, SenderId, MarketId);

impl Keyed for OrderGroup {
    type Id = OrderGroupId;

    #[inline(always)]
    fn id(&self) -> Self::Id {
        (self.account, self.sender, self.market)
    }
}

impl OrderGroup {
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
        self.orders.capacity() > LOOSEST_SLOT_SET * (self.netted() as usize + 1)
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
pub struct OrderGroups {
    /// The dead are not found by their ids.
    pub slab: Slab<OrderGroup>,
    pub scopes: ScopeIndex,
    /// Likewise.
    pub baskets: Slab<Basket>,
    by_account: Vec<Tally>,
    /// How many orders each has that are not dead.
    by_sender: Vec<u32>,
}

impl OrderGroups {
    pub fn grow(&mut self, senders: usize, accounts: usize) {
        self.by_sender.resize(senders, 0);
        self.by_account.resize(accounts, Tally::default());
        self.scopes.grow(senders, accounts);
    }

    pub fn find_or_open(&mut self, id: OrderGroupId) -> Slot {
        self.slab.find(id).unwrap_or_else(|| self.open(id))
    }

    /// There must be none.
    pub fn open(&mut self, (account, sender, market): OrderGroupId) -> Slot {
        self.slab.insert(OrderGroup {
            account,
            sender,
            market,
            is_listed: false,
            position: NONE,
            sweep: ALIVE,
            sums: [0; 2],
            orders: SlotSet::default(),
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

    /// Whether the account's next order will most likely need its order group.
    #[inline(always)]
    pub fn is_netting(&self, account: AccountId) -> bool {
        self.by_account.get(account.0 as usize).is_some_and(|it| it.is_netting)
    }

    /// It takes the place of the account's last one, which must be empty.
    pub fn open_basket(&mut self, account: AccountId, sender: SenderId, markets: &Markets) -> Slot {
        self.basket_of(account)
            .map(|old| old.order_group)
            .into_iter()
            .for_each(|order_group| self.close(order_group));
        let order_group = self.open((account, sender, ALL_MARKETS));
        let basket = self.baskets.insert(Basket::new(account, sender, order_group, markets));
        (self.slab[order_group].position, self.by_account[account.0 as usize].basket) = (basket, basket);
        self.scopes.insert(&mut self.slab[order_group], order_group);
        basket
    }

    #[inline]
    fn basket_in(&self, order_group: &OrderGroup) -> Option<&Basket> {
        order_group.is_of_basket().then(|| &self.baskets[order_group.position])
    }

    /// How many orders it has.
    #[inline]
    pub fn len_of(&self, order_group: &OrderGroup) -> u32 {
        self.basket_in(order_group).map_or(order_group.netted(), |basket| basket.orders.len())
    }

    /// In an order that differs between replicas.
    pub fn orders_in<'a>(&'a self, order_group: &'a OrderGroup) -> impl Iterator<Item = Slot> {
        let unnetted = self.basket_in(order_group).into_iter().flat_map(|basket| basket.orders.iter());
        order_group.orders.iter().chain(unnetted.map(|it| it.slot))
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

    /// For an order that has joined an order group or a basket.
    #[inline(always)]
    pub fn count(&mut self, order: &Resting, is_netted: bool) {
        let tally = &mut self.by_account[order.account.0 as usize];
        (tally.orders, tally.is_netting) = (tally.orders + 1, is_netted);
        self.by_sender[order.sender.0 as usize] += 1;
    }

    #[inline(always)]
    pub fn add(&mut self, at: Slot, order: &Resting, slot: Slot) -> Cell {
        self.count(order, !order.is_quote());
        let order_group = &mut self.slab[at];
        assert!(!order_group.is_dead(), "no order joins the dead");
        order_group.sums[order.side as usize] += 1 << LOT_BITS | u64::from(order.remaining.0);
        if !order_group.is_listed {
            self.scopes.insert(order_group, at);
        }
        order_group.orders.insert(slot)
    }

    /// For an order that is alive, and has just left. True if its order group must then be [tightened](Self::tighten).
    #[inline(always)]
    pub fn remove(&mut self, order: &Resting) -> bool {
        self.by_account[order.account.0 as usize].orders -= 1;
        self.by_sender[order.sender.0 as usize] -= 1;
        self.take_out(order).is_some_and(|order_group| order_group.is_loose())
    }

    /// Makes the slot set of the order group in this slot anew, if there is one and it is loose.
    #[cold]
    pub fn tighten(&mut self, orders: &mut Table<Resting>, at: Slot) {
        if self.slab.get(at).is_some_and(OrderGroup::is_loose) {
            let slot_set = &mut self.slab[at].orders;
            let loose = std::mem::take(slot_set);
            loose.iter().for_each(|slot| orders.prefetch_row(slot));
            loose.iter().for_each(|slot| orders.derived_mut(slot).cell = slot_set.insert(slot));
        }
    }

    /// A dead order group goes with its last order.
    #[inline(always)]
    pub fn remove_dead(&mut self, order: &Resting) {
        self.take_out(order);
        if self.len_of(&self.slab[order.order_group()]) == 0 {
            self.close(order.order_group());
        }
    }

    /// Returns its order group, if it was netted.
    #[inline(always)]
    fn take_out(&mut self, order: &Resting) -> Option<&mut OrderGroup> {
        if let Some(basket) = order.basket() {
            self.baskets[basket].orders.remove(order.location.cell);
            return None;
        }
        let order_group = &mut self.slab[order.order_group()];
        order_group.sums[order.side as usize] -= 1 << LOT_BITS | u64::from(order.remaining.0);
        order_group.orders.remove(order.location.cell);
        Some(order_group)
    }

    pub fn shrink(&mut self, order: &Resting, by: Size) {
        match order.basket() {
            Some(basket) => self.baskets[basket].orders.get_mut(order.location.cell).shrink(by),
            None => self.slab[order.order_group()].sums[order.side as usize] -= u64::from(by.0),
        }
    }

    pub fn kill(&mut self, slot: Slot, sweep: u64) -> &OrderGroup {
        let order_group = &self.slab[slot];
        let orders = self.len_of(order_group);
        self.by_account[order_group.account.0 as usize].orders -= orders;
        self.by_sender[order_group.sender.0 as usize] -= orders;
        self.hide(slot);
        self.slab[slot].sweep = sweep;
        &self.slab[slot]
    }

    /// The sender's next order will open another.
    fn hide(&mut self, slot: Slot) {
        self.slab.hide(slot);
        let order_group = &self.slab[slot];
        if order_group.is_of_basket() {
            self.baskets.hide(order_group.position);
            self.baskets[order_group.position].is_dead = true;
            self.by_account[order_group.account.0 as usize].basket = NONE;
        }
    }

    fn close(&mut self, slot: Slot) {
        self.scopes.remove(&mut self.slab, slot);
        if !self.slab[slot].is_dead() {
            self.hide(slot);
        }
        let order_group = self.slab.remove_hidden(slot);
        if order_group.is_of_basket() {
            self.baskets.remove_hidden(order_group.position);
        }
    }

    /// These order groups, whose cache misses overlap with one another and with those of their baskets.
    pub fn load_each(&self, slots: &[Slot]) -> impl Iterator<Item = (Slot, &OrderGroup)> {
        let of_baskets = self.slab.load_each(slots).filter(|(_, order_group)| order_group.is_of_basket());
        of_baskets.for_each(|(_, order_group)| self.baskets.prefetch_row(order_group.position));
        slots.iter().map(|&slot| (slot, &self.slab[slot]))
    }

    /// Drops those of these order groups that have no orders.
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

    /// The order groups in `scope` that have live orders, in no order. The others leave the scope index, so each is passed once.
    pub fn in_scope(&mut self, scope: Scope) -> Vec<(OrderGroupId, Slot)> {
        let (mut found, mut others) = (Vec::new(), Vec::new());
        let listed = self.scopes.in_scope(&self.slab, scope);
        for (slot, order_group) in self.load_each(&listed) {
            if order_group.is_dead() || self.len_of(order_group) == 0 {
                others.push(slot)
            } else {
                found.push((order_group.id(), slot))
            }
        }
        for slot in others.into_iter().rev() {
            // An order that joins a basket does not look whether its order group is listed.
            match &self.slab[slot] {
                order_group if order_group.is_of_basket() && !order_group.is_dead() => self.close(slot),
                _ => self.scopes.remove(&mut self.slab, slot),
            }
        }
        found
    }

    /// The account's order groups that have live orders, in no order.
    pub fn of_account(&self, account: AccountId) -> Vec<&OrderGroup> {
        let slots = self.scopes.of_account(account);
        self.load_each(&slots)
            .map(|(_, order_group)| order_group)
            .filter(|it| !it.is_dead() && self.len_of(it) > 0)
            .collect()
    }

    /// Starts loading what the first order of an order group touches, in steps 0 and 1. Its cell of the index has been loaded.
    #[inline(always)]
    pub fn prefetch_opening(
        &self,
        accounts: &Accounts,
        id @ (account, sender, market): OrderGroupId,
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
