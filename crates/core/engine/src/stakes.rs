//! Resting orders by who placed them. A *stake* is one sender's orders on one account in one market.
//!
//! Each stake lists its orders by key, for pages of open orders. Keys nearly always
//! arrive in order, and join at the end. For the rest, and for paging, a random few orders of each
//! long list are *signposts* in a tree, which makes it a skip list of two levels.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use tidewater_types::{AccountId, Key, MarketId, SenderId};

use crate::fences::Scope;
use crate::order::{Resting, StakeList};
use crate::rosters::Rosters;
use crate::store::{Keyed, NONE, Slab, Slot, Table, pair};

/// The mean number of orders from one signpost to the next.
const SIGNPOST_GAP: u32 = 32;

#[derive(Clone)]
#[repr(align(64))]
pub struct Stake {
    pub account: AccountId,
    pub sender: SenderId,
    pub market: MarketId,
    /// The account's position in this market. That of an empty stake may since have been dropped.
    pub position: Slot,
    /// The version of the grants at which the sender was last seen to have authority here.
    pub authorised_at: Option<NonZeroU64>,
    pub orders: StakeList,
    /// Whether its grant had limits at that version.
    pub is_limited: bool,
    /// Its rows, spent or not.
    pub len: u32,
    signposts: u32,
    pub is_enrolled: bool,
    /// Where it is in its account's roster and in its sender's, if it is enrolled.
    pub places: [u32; 2],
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

#[derive(Default)]
pub struct Stakes {
    pub slab: Slab<Stake>,
    pub rosters: Rosters,
    signposts: BTreeMap<(Slot, Key), Slot>,
}

impl Stakes {
    pub fn open(&mut self, account: AccountId, sender: SenderId, market: MarketId) -> Slot {
        self.slab.insert(Stake {
            account,
            sender,
            market,
            position: NONE,
            authorised_at: None,
            orders: StakeList::default(),
            is_limited: false,
            len: 0,
            signposts: 0,
            is_enrolled: false,
            places: [0; 2],
        })
    }

    /// Drops the stake in this slot, if it has no rows.
    pub fn drop_if_idle(&mut self, slot: Slot) {
        if self.slab.get(slot).is_some_and(|stake| stake.len == 0) {
            self.rosters.strike(&mut self.slab, slot);
            self.slab.remove(slot);
        }
    }

    #[inline]
    pub fn add(&mut self, orders: &mut Table<Resting>, slot: Slot) {
        let order = orders[slot];
        let previous = self.last_up_to(orders, order.stake, order.key);
        let stake = &mut self.slab[order.stake];
        stake.orders.insert(orders, previous, slot);
        stake.len += 1;
        if stake.len > SIGNPOST_GAP && may_be_signpost(orders, &order) {
            stake.signposts += 1;
            self.signposts.insert((order.stake, order.key), slot);
        }
        if !stake.is_enrolled {
            self.rosters.enrol(stake, order.stake);
        }
    }

    #[inline]
    pub fn remove(&mut self, orders: &mut Table<Resting>, order: &Resting) {
        let stake = &mut self.slab[order.stake];
        stake.orders.unlink(orders, order);
        stake.len -= 1;
        if stake.signposts > 0
            && may_be_signpost(orders, order)
            && self.signposts.remove(&(order.stake, order.key)).is_some()
        {
            stake.signposts -= 1;
        }
    }

    /// The stake's first order with a key above `key`, or its first of all.
    pub fn after(&self, orders: &Table<Resting>, stake: Slot, key: Option<Key>) -> Option<Slot> {
        self.slab[stake].orders.after(orders, key.and_then(|key| self.last_up_to(orders, stake, key)))
    }

    /// The stake's last order whose key is at most `key`.
    #[inline]
    fn last_up_to(&self, orders: &Table<Resting>, stake: Slot, key: Key) -> Option<Slot> {
        let is_after = |slot: Slot| orders[slot].key.as_u128() > key.as_u128();
        let mut at = self.slab[stake].orders.last()?;
        if is_after(at) && self.slab[stake].signposts > 0 {
            let mut later = self.signposts.range((stake, key)..=(stake, Key([u8::MAX; 16])));
            at = later.next().map_or(at, |(_, &signpost)| signpost);
        }
        while is_after(at) {
            at = StakeList::previous(orders, at)?;
        }
        Some(at)
    }

    /// The stakes in `scope` that may hold orders, by account, sender and market.
    pub fn in_scope(&mut self, scope: Scope) -> Vec<Slot> {
        let listed = self.rosters.in_scope(scope);
        listed.iter().for_each(|&slot| self.slab.prefetch_row(slot));
        let mut found = Vec::new();
        for slot in listed {
            let stake = &self.slab[slot];
            if stake.len == 0 {
                self.rosters.strike(&mut self.slab, slot);
            } else {
                // One number sorts faster than three.
                let name =
                    u128::from(pair(stake.account.0, stake.sender.0)) << 16 | u128::from(stake.market.0);
                found.push(name << 32 | u128::from(slot));
            }
        }
        found.sort_unstable();
        found.into_iter().map(|found| found as Slot).collect()
    }

    /// Every stake of the account that holds orders, and perhaps others.
    pub fn of_account(&self, account: AccountId) -> Vec<Slot> {
        self.rosters.in_scope(Scope { sender: None, account: Some(account), market: None })
    }
}

/// By the secret hash, so that a client cannot cancel just the signposts.
#[inline(always)]
fn may_be_signpost(orders: &Table<Resting>, order: &Resting) -> bool {
    orders.hash(order.id()).is_multiple_of(SIGNPOST_GAP)
}
