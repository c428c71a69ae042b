//! Resting orders by who placed them. An *order list* is one sender's orders on one account in one market.
//!
//! Each is sorted by key, for pages of open orders. Keys nearly always
//! arrive in order, and join at the end. For the rest, and for paging, a random few orders of each
//! long list are *skip pointers* in a tree, which makes it a skip list of two levels.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use tidewater_types::{AccountId, Key, MarketId, SenderId};

use super::order::{ListEnds, Resting};
use super::scope_index::ScopeIndex;
use crate::limits::sized;
use crate::scope::Scope;
use crate::store::{Keyed, NONE, Slab, Slot, Table, pair};

/// The mean number of orders from one skip pointer to the next.
const SKIP_GAP: u32 = sized(32, 2) as u32;

#[derive(Clone)]
#[repr(align(64))]
pub struct OrderList {
    pub account: AccountId,
    pub sender: SenderId,
    pub market: MarketId,
    /// The account's position in this market. That of an empty order list may since have been dropped.
    pub position: Slot,
    /// The version of the grants at which the sender was last seen to have authority here.
    pub authorised_at: Option<NonZeroU64>,
    pub orders: ListEnds,
    /// Whether its grant had limits at that version.
    pub is_limited: bool,
    /// Its rows, with tombstones.
    pub len: u32,
    skip_pointers: u32,
    pub is_in_scopes: bool,
    /// Where it is among its account's entries and its sender's, if it is in the scope index.
    pub places: [u32; 2],
}

const _: () = assert!(size_of::<Option<OrderList>>() == 64);

pub type ListId = (AccountId, SenderId, MarketId);

impl Keyed for OrderList {
    type Id = ListId;

    #[inline(always)]
    fn id(&self) -> Self::Id {
        (self.account, self.sender, self.market)
    }
}

#[derive(Default)]
pub struct OrderIndex {
    pub slab: Slab<OrderList>,
    pub scopes: ScopeIndex,
    skip_pointers: BTreeMap<(ListId, Key), Slot>,
}

impl OrderIndex {
    pub fn open(&mut self, account: AccountId, sender: SenderId, market: MarketId) -> Slot {
        self.slab.insert(OrderList {
            account,
            sender,
            market,
            position: NONE,
            authorised_at: None,
            orders: ListEnds::default(),
            is_limited: false,
            len: 0,
            skip_pointers: 0,
            is_in_scopes: false,
            places: [0; 2],
        })
    }

    /// Drops those of these order lists that have no rows.
    pub fn drop_idle(&mut self, slots: impl Iterator<Item = Slot>) {
        let idle: Vec<Slot> =
            slots.filter(|&slot| self.slab.get(slot).is_some_and(|list| list.len == 0)).collect();
        idle.iter().for_each(|&slot| self.slab.prefetch_index(self.slab.hash(self.slab[slot].id())));
        for step in 0..3 {
            idle.iter().for_each(|&slot| self.scopes.prefetch_removal(&self.slab, slot, step));
        }
        for slot in idle {
            self.scopes.remove(&mut self.slab, slot);
            self.slab.remove(slot);
        }
    }

    #[inline]
    pub fn add(&mut self, orders: &mut Table<Resting>, slot: Slot) {
        let order = orders[slot];
        let previous = self.last_up_to(orders, order.list(), order.key);
        let list = &mut self.slab[order.list()];
        list.orders.insert(orders, previous, slot);
        list.len += 1;
        if list.len > SKIP_GAP && may_be_skip_pointer(orders, &order) {
            list.skip_pointers += 1;
            self.skip_pointers.insert((list.id(), order.key), slot);
        }
        if !list.is_in_scopes {
            self.scopes.insert(list, order.list());
        }
    }

    #[inline]
    pub fn remove(&mut self, orders: &mut Table<Resting>, order: &Resting) {
        let list = &mut self.slab[order.list()];
        list.orders.unlink(orders, order);
        list.len -= 1;
        if list.skip_pointers > 0
            && may_be_skip_pointer(orders, order)
            && self.skip_pointers.remove(&(list.id(), order.key)).is_some()
        {
            list.skip_pointers -= 1;
        }
    }

    /// By key.
    pub fn skip_pointers(&self, list: Slot) -> impl Iterator<Item = Slot> {
        let (id, count) = (self.slab[list].id(), self.slab[list].skip_pointers);
        let pointers = (count > 0).then(|| self.skip_pointers.range((id, Key([0; 16]))..));
        pointers.into_iter().flatten().take(count as usize).map(|(_, &slot)| slot)
    }

    /// The order list's first order with a key above `key`, or its first of all.
    pub fn after(&self, orders: &Table<Resting>, list: Slot, key: Option<Key>) -> Option<Slot> {
        self.slab[list].orders.after(orders, key.and_then(|key| self.last_up_to(orders, list, key)))
    }

    /// The order list's last order whose key is at most `key`.
    #[inline]
    fn last_up_to(&self, orders: &Table<Resting>, list: Slot, key: Key) -> Option<Slot> {
        let is_after = |slot: Slot| orders[slot].key.as_u128() > key.as_u128();
        let mut at = self.slab[list].orders.last()?;
        if is_after(at) && self.slab[list].skip_pointers > 0 {
            let id = self.slab[list].id();
            let mut later = self.skip_pointers.range((id, key)..=(id, Key([u8::MAX; 16])));
            at = later.next().map_or(at, |(_, &pointer)| pointer);
        }
        while is_after(at) {
            at = ListEnds::previous(orders, at)?;
        }
        Some(at)
    }

    /// The order lists in `scope` that may hold orders, by account, sender and market.
    pub fn in_scope(&mut self, scope: Scope) -> Vec<Slot> {
        let listed = self.scopes.in_scope(scope);
        listed.iter().for_each(|&slot| self.slab.prefetch_row(slot));
        let mut found = Vec::new();
        for slot in listed {
            let list = &self.slab[slot];
            if list.len == 0 {
                self.scopes.remove(&mut self.slab, slot);
            } else {
                // One number sorts faster than three.
                let name = u128::from(pair(list.account.0, list.sender.0)) << 16 | u128::from(list.market.0);
                found.push((name, slot));
            }
        }
        found.sort_unstable_by_key(|&(name, _)| name);
        found.into_iter().map(|(_, slot)| slot).collect()
    }

    /// Every order list of the account that holds orders, and perhaps others.
    pub fn of_account(&self, account: AccountId) -> Vec<Slot> {
        self.scopes.of_account(account)
    }
}

/// By the secret hash, so that a client cannot cancel just the skip pointers.
#[inline(always)]
fn may_be_skip_pointer(orders: &Table<Resting>, order: &Resting) -> bool {
    orders.hash(order.id()).is_multiple_of(SKIP_GAP)
}
