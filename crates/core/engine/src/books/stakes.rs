//! Resting orders by who placed them. A *stake* is one sender's orders on one account in one market.
//!
//! It keeps their sums, so a sweep ends them all and frees their margin without reading any. The stake is then *dead*. It
//! keeps its orders until they are cleared, and the sender's next order opens another.

use tidewater_types::{AccountId, MarketId, SenderId, Side, Size};

use super::order::Resting;
use super::scope_index::ScopeIndex;
use crate::accounts::Accounts;
use crate::limits::{MAX_OPEN_ORDERS, MAX_POSITION_LOTS, sized};
use crate::scope::Scope;
use crate::store::{Bag, Cell, Keyed, NONE, Slab, Slot, Table, prefetch};

/// A larger bag is made anew once only one in so many of its cells is used.
const LOOSEST_BAG: usize = sized(64, 4);
/// Reduce-only orders can add a position's size to what is open, and one more order before they are trimmed.
const LOT_BITS: u32 = (4 * MAX_POSITION_LOTS).ilog2() + 1;
const _: () = assert!((MAX_OPEN_ORDERS as u64) < 1 << (u64::BITS - LOT_BITS));

const DEAD: u64 = 1 << 63;

#[derive(Clone)]
#[repr(align(64))]
pub struct Stake {
    pub account: AccountId,
    pub sender: SenderId,
    pub market: MarketId,
    /// Whether the sender's grant has limits, once it is authorised.
    pub is_limited: bool,
    /// In the scope index.
    pub is_listed: bool,
    /// The account's position in this market. That of an empty or dead stake may since have been dropped.
    pub position: Slot,
    /// The version of the grants at which the sender was last seen to have authority here. Once it is dead, [`DEAD`] and
    /// the number of its sweep.
    since: u64,
    /// By side: the number of orders, above their lots.
    sums: [u64; 2],
    pub orders: Bag,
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
    pub fn len(&self) -> u32 {
        ((self.sums[0] >> LOT_BITS) + (self.sums[1] >> LOT_BITS)) as u32
    }

    #[inline(always)]
    fn is_loose(&self) -> bool {
        self.orders.capacity() > LOOSEST_BAG * (self.len() as usize + 1)
    }

    pub fn lots(&self, side: Side) -> i64 {
        (self.sums[side as usize] % (1 << LOT_BITS)) as i64
    }

    /// The number of the sweep that killed it.
    #[inline(always)]
    pub fn swept_by(&self) -> Option<u64> {
        self.since.checked_sub(DEAD)
    }

    #[inline(always)]
    fn is_dead(&self) -> bool {
        self.since >= DEAD
    }

    #[inline(always)]
    pub fn is_authorised_at(&self, version: u64) -> bool {
        self.since >= version && !self.is_dead()
    }

    pub fn authorise(&mut self, version: u64, is_limited: bool) {
        assert!(!self.is_dead(), "a dead stake is never found");
        (self.since, self.is_limited) = (version, is_limited);
    }
}

#[derive(Default)]
pub struct Stakes {
    /// The dead are not found by their ids.
    pub slab: Slab<Stake>,
    pub scopes: ScopeIndex,
    /// How many orders each has that are not dead.
    by_account: Vec<u32>,
    by_sender: Vec<u32>,
}

impl Stakes {
    pub fn grow(&mut self, senders: usize, accounts: usize) {
        self.by_sender.resize(senders, 0);
        self.by_account.resize(accounts, 0);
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
            is_limited: false,
            is_listed: false,
            position: NONE,
            since: 0,
            sums: [0; 2],
            orders: Bag::default(),
        })
    }

    #[inline(always)]
    pub fn orders_on(&self, account: AccountId) -> u32 {
        self.by_account[account.0 as usize]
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

    #[inline(always)]
    pub fn add(&mut self, at: Slot, order: &Resting, slot: Slot) -> Cell {
        self.by_account[order.account.0 as usize] += 1;
        self.by_sender[order.sender.0 as usize] += 1;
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
        self.by_account[order.account.0 as usize] -= 1;
        self.by_sender[order.sender.0 as usize] -= 1;
        self.take_out(order).is_loose()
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
        if self.take_out(order).len() == 0 {
            self.close(order.stake());
        }
    }

    #[inline(always)]
    fn take_out(&mut self, order: &Resting) -> &mut Stake {
        let stake = &mut self.slab[order.stake()];
        stake.sums[order.side as usize] -= 1 << LOT_BITS | u64::from(order.remaining.0);
        stake.orders.remove(order.location.cell);
        stake
    }

    pub fn shrink(&mut self, order: &Resting, by: Size) {
        self.slab[order.stake()].sums[order.side as usize] -= u64::from(by.0);
    }

    pub fn kill(&mut self, slot: Slot, sweep: u64) -> &Stake {
        let stake = &mut self.slab[slot];
        stake.since = DEAD + sweep;
        self.by_account[stake.account.0 as usize] -= stake.len();
        self.by_sender[stake.sender.0 as usize] -= stake.len();
        self.slab.hide(slot);
        &self.slab[slot]
    }

    fn close(&mut self, slot: Slot) {
        self.scopes.remove(&mut self.slab, slot);
        if !self.slab[slot].is_dead() {
            self.slab.hide(slot);
        }
        self.slab.remove_hidden(slot);
    }

    /// Drops those of these stakes that have no orders.
    pub fn drop_idle(&mut self, slots: impl Iterator<Item = Slot>) {
        let idle: Vec<Slot> =
            slots.filter(|&slot| self.slab.get(slot).is_some_and(|stake| stake.len() == 0)).collect();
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
        for (slot, stake) in self.slab.load_each(&self.scopes.in_scope(&self.slab, scope)) {
            if stake.is_dead() || stake.len() == 0 {
                others.push(slot)
            } else {
                found.push((stake.id(), slot))
            }
        }
        others.into_iter().rev().for_each(|slot| self.scopes.remove(&mut self.slab, slot));
        found
    }

    /// The account's stakes that have live orders, in no order.
    pub fn of_account(&self, account: AccountId) -> Vec<&Stake> {
        let slots = self.scopes.of_account(account);
        self.slab
            .load_each(&slots)
            .map(|(_, stake)| stake)
            .filter(|it| !it.is_dead() && it.len() > 0)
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
