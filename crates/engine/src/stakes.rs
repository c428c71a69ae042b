//! Resting orders by who placed them. A *stake* is one sender's orders on one account in one market.
//!
//! Each stake lists its orders by key, so a cancel-all reads only what it cancels. Keys nearly always
//! arrive in order, and join at the end. For the rest, and for paging, a random few orders of each
//! long list are *signposts* in a tree, which makes it a skip list of two levels.

use std::collections::BTreeMap;
use std::mem;
use std::ops::Range;

use tidewater_types::{AccountId, Key, MarketId, SenderId};

use crate::fences::Scope;
use crate::order::{Resting, StakeList};
use crate::store::{Keyed, Pages, Slab, Slot, Table};

/// The mean number of orders from one signpost to the next.
const SIGNPOST_GAP: u32 = 32;

#[derive(Clone)]
#[repr(align(64))]
pub struct Stake {
    pub account: AccountId,
    pub sender: SenderId,
    pub market: MarketId,
    /// The account's position in this market.
    pub position: Slot,
    /// The version of the grants at which the sender was last seen to have authority here.
    pub authorised_at: Option<u64>,
    pub orders: StakeList,
    /// No listed order has a smaller key. With it, a cancel-all passes by without reading any.
    floor: Key,
    len: u32,
    signposts: u32,
    /// Whether it is on its sender's and its account's roster.
    on_roster: [bool; 2],
}

const _: () = assert!(size_of::<Option<Stake>>() == 64);

impl Keyed for Stake {
    type Id = (AccountId, SenderId, MarketId);

    #[inline(always)]
    fn id(&self) -> Self::Id {
        (self.account, self.sender, self.market)
    }
}

/// Stakes that may hold orders. Empty ones leave at the next sweep, so that a cancel never touches it.
#[derive(Clone, Default)]
struct Roster {
    stakes: Vec<(MarketId, Slot)>,
    is_sorted: bool,
}

impl Roster {
    /// Where the stakes in `market`, or all of them, are.
    fn range(&mut self, market: Option<MarketId>) -> Range<usize> {
        let Some(market) = market else { return 0..self.stakes.len() };
        if !mem::replace(&mut self.is_sorted, true) {
            // A stable sort takes one pass over what was sorted before.
            self.stakes.sort_by_key(|&(market, _)| market);
        }
        self.stakes.partition_point(|&(other, _)| other < market)
            ..self.stakes.partition_point(|&(other, _)| other <= market)
    }
}

const BY_SENDER: usize = 0;
const BY_ACCOUNT: usize = 1;

#[derive(Default)]
pub struct Stakes {
    pub slab: Slab<Stake>,
    /// Each sender's and each account's.
    rosters: [Pages<Roster>; 2],
    signposts: BTreeMap<(Slot, Key), Slot>,
}

impl Stakes {
    pub fn open(&mut self, account: AccountId, sender: SenderId, market: MarketId, position: Slot) -> Slot {
        self.slab.insert(Stake {
            account,
            sender,
            market,
            position,
            authorised_at: None,
            orders: StakeList::default(),
            floor: Key::default(),
            len: 0,
            signposts: 0,
            on_roster: [false; 2],
        })
    }

    /// Makes room on the rosters for this many senders and accounts.
    pub fn grow(&mut self, senders: usize, accounts: usize) {
        for (rosters, len) in self.rosters.iter_mut().zip([senders, accounts]) {
            while rosters.len() < len {
                rosters.push(Roster::default());
            }
        }
    }

    #[inline]
    pub fn add(&mut self, orders: &mut Table<Resting>, slot: Slot) {
        let order = orders[slot];
        let previous = self.last_up_to(orders, order.stake, order.key);
        let stake = &mut self.slab[order.stake];
        stake.orders.insert(orders, previous, slot);
        if previous.is_none() {
            stake.floor = order.key;
        }
        stake.len += 1;
        if stake.len > SIGNPOST_GAP && may_be_signpost(orders, &order) {
            stake.signposts += 1;
            self.signposts.insert((order.stake, order.key), slot);
        }
        for (roster, number) in [(BY_SENDER, order.sender.0), (BY_ACCOUNT, order.account.0)] {
            if !mem::replace(&mut stake.on_roster[roster], true) {
                let roster = &mut self.rosters[roster][number];
                roster.stakes.push((order.market, order.stake));
                roster.is_sorted = false;
            }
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

    /// Makes the stake's floor exact.
    pub fn raise_floor(&mut self, orders: &Table<Resting>, stake: Slot) {
        let stake = &mut self.slab[stake];
        if let Some(first) = stake.orders.first() {
            stake.floor = orders[first].key;
        }
    }

    /// The stakes in `scope` that may hold orders with keys below `below`, by account, sender and market.
    pub fn in_scope(&mut self, scope: Scope, below: Option<Key>) -> Vec<Slot> {
        let (roster, number) = [scope.sender.map(|sender| sender.0), scope.account.map(|account| account.0)]
            .into_iter()
            .enumerate()
            .filter_map(|(roster, number)| Some((roster, number?)))
            .min_by_key(|&(roster, number)| self.rosters[roster][number].stakes.len())
            .expect("a scope names a sender or an account");
        let mut found = Vec::new();
        let listed = &mut self.rosters[roster][number];
        let range = listed.range(scope.market);
        let empty = listed.stakes.extract_if(range, |&mut (_, slot)| {
            let stake = &mut self.slab[slot];
            stake.on_roster[roster] = stake.len > 0;
            if stake.len > 0
                && below.is_none_or(|below| stake.floor.as_u128() < below.as_u128())
                && scope.sender.is_none_or(|sender| sender == stake.sender)
                && scope.account.is_none_or(|account| account == stake.account)
            {
                found.push((stake.id(), slot));
            }
            stake.len == 0
        });
        empty.for_each(drop);
        found.sort_unstable();
        found.into_iter().map(|(_, slot)| slot).collect()
    }

    /// Every stake of the account that holds orders, and perhaps others, in no fixed order.
    pub fn of_account(&self, account: AccountId) -> impl Iterator<Item = Slot> {
        self.rosters[BY_ACCOUNT][account.0].stakes.iter().map(|&(_, stake)| stake)
    }
}

/// By the secret hash, so that a client cannot cancel just the signposts.
#[inline(always)]
fn may_be_signpost(orders: &Table<Resting>, order: &Resting) -> bool {
    orders.hash(order.id()).is_multiple_of(SIGNPOST_GAP)
}
