//! Resting reduce-only orders. Together they are never larger than the position that they close, so all the depth
//! that they show is real. Those that are furthest from filling give way, but [exits](super::exits) only after all
//! others: a dead-man switch may remove those, and must not leave the position with none.

use std::collections::BTreeMap;
use std::mem;
use std::ops::Bound::{self, Excluded, Included, Unbounded};

use foldhash::HashMap;
use tidewater_types::block::{Record, Removal};
use tidewater_types::{AccountId, MarketId, SenderId, Side, Size};

use super::levels::rank;
use super::order::Resting;
use super::order_groups::OrderGroupId;
use super::ticks::Priority;
use super::{Books, Trading};
use crate::accounts::closable;
use crate::scope::Scope;
use crate::store::{Keyed, Slot};

type Group = (AccountId, MarketId, Side);
/// The greatest gives way first. It begins with whether the order does so before the exits.
type Turn = (bool, u32, Priority);

#[derive(Default)]
struct Closing {
    /// Of those that are alive.
    lots: u64,
    /// The dead leave when they are met or cleared.
    orders: BTreeMap<Turn, Slot>,
}

fn group(order: &Resting) -> Group {
    (order.account, order.market, order.side)
}

fn turn(order: &Resting, is_exit: bool) -> Turn {
    (!is_exit, rank(order.side, order.price.0), order.priority)
}

/// Derived from the orders.
#[derive(Default)]
pub struct ReduceOnlyOrders {
    groups: HashMap<Group, Closing>,
    /// Each sender's part of a group's lots.
    parts: HashMap<(Group, SenderId), u64>,
    /// Those that may have outgrown their positions.
    unchecked: Vec<Group>,
}

impl ReduceOnlyOrders {
    #[inline(never)]
    pub fn add(&mut self, order: &Resting, slot: Slot) {
        let closing = self.groups.entry(group(order)).or_default();
        closing.lots += u64::from(order.remaining.0);
        closing.orders.insert(turn(order, false), slot);
        *self.parts.entry((group(order), order.sender)).or_default() += u64::from(order.remaining.0);
        self.unchecked.push(group(order));
    }

    #[inline(never)]
    pub fn reduce(&mut self, order: &Resting, by: Size) {
        if by == order.remaining {
            let orders = &mut self.groups.get_mut(&group(order)).expect("the order rests").orders;
            orders.remove(&turn(order, false)).or_else(|| orders.remove(&turn(order, true)));
        }
        self.subtract(group(order), order.sender, by.0.into());
    }

    /// Call when a sweep kills the order group.
    #[inline]
    pub fn kill(&mut self, (account, sender, market): OrderGroupId, side: Side) {
        if let Some(&lots) = self.parts.get(&((account, market, side), sender)) {
            self.subtract((account, market, side), sender, lots);
        }
    }

    /// Takes the order out of its turn, and says whether it had one. A dead one may have lost it.
    pub fn forget(&mut self, order: &Resting, slot: Slot) -> bool {
        let Some(Closing { orders, .. }) = self.groups.get_mut(&group(order)) else { return false };
        let own =
            [false, true].map(|it| turn(order, it)).into_iter().find(|it| orders.get(it) == Some(&slot));
        own.and_then(|it| orders.remove(&it)).is_some()
    }

    /// Has it give way only after every plain order.
    pub fn favour_exit(&mut self, order: &Resting, slot: Slot) {
        if self.forget(order, slot) {
            self.groups.entry(group(order)).or_default().orders.insert(turn(order, true), slot);
        }
    }

    fn subtract(&mut self, group: Group, sender: SenderId, lots: u64) {
        let part = self.parts.get_mut(&(group, sender)).expect("the lots rest");
        let closing = self.groups.get_mut(&group).expect("the lots rest");
        (*part, closing.lots) = (*part - lots, closing.lots - lots);
        if *part == 0 {
            self.parts.remove(&(group, sender));
        }
        if closing.lots == 0 {
            self.groups.remove(&group);
        }
    }

    pub fn lots(&self, account: AccountId, market: MarketId, side: Side) -> u64 {
        self.groups.get(&(account, market, side)).map_or(0, |closing| closing.lots)
    }

    /// Call when the account has traded on this side.
    #[inline]
    pub fn note_trade(&mut self, account: AccountId, market: MarketId, side: Side) {
        if !self.groups.is_empty() && self.groups.contains_key(&(account, market, side)) {
            self.unchecked.push((account, market, side));
        }
    }
}

impl Trading<'_> {
    /// How much of a new reduce-only order the position backs, after those that give way later.
    pub(super) fn backed_part(&mut self, order: &Resting, is_exit: bool) -> Size {
        let lots = u64::from(order.remaining.0);
        let mut excess = self.excess(group(order), lots);
        let (own, mut before) = (Included(turn(order, is_exit)), Unbounded);
        while excess > 0
            && let Some((turn, slot)) = self.books.last_closing(group(order), (own, before))
        {
            excess = excess.saturating_sub(self.books.orders[slot].remaining.0.into());
            before = Excluded(turn);
        }
        Size(lots.saturating_sub(excess) as u32)
    }

    /// Call after trades, and after a reduce-only order has joined the book.
    #[inline]
    pub(super) fn trim_reduce_only(&mut self) {
        if !self.books.reduce_only.unchecked.is_empty() {
            let mut groups = mem::take(&mut self.books.reduce_only.unchecked);
            groups.sort_unstable();
            groups.into_iter().for_each(|group| self.trim(group));
        }
    }

    fn trim(&mut self, group: Group) {
        while let excess @ 1.. = self.excess(group, 0) {
            let (_, slot) = self.books.last_closing(group, (Unbounded, Unbounded)).expect("they have lots");
            let order @ Resting { account, market, .. } = self.books.orders[slot];
            if excess >= order.remaining.0.into() {
                self.remove(order.id(), Removal::ReduceOnly);
            } else {
                let size = Size(excess as u32);
                self.shrink(slot, size);
                self.books.annotate(&order, |note| note.is_cut = true);
                self.block.record(&Record::Reduced { order: order.name(), account, market, size });
            }
        }
    }

    /// By how much the group and `more` lots outgrow the position. If they do, none of them is overdue.
    fn excess(&mut self, (account, market, side): Group, more: u64) -> u64 {
        let position = self.accounts.positions().by_id((account, market)).map_or(0, |position| position.lots);
        loop {
            let lots = self.books.reduce_only.lots(account, market, side);
            let excess = (lots + more).saturating_sub(closable(position, side));
            if excess == 0 || !self.release_overdue_in(Scope::of_account(account)) {
                return excess;
            }
        }
    }
}

impl Books {
    /// The group's live order that gives way first, of those in `range`.
    fn last_closing(&mut self, group: Group, range: (Bound<Turn>, Bound<Turn>)) -> Option<(Turn, Slot)> {
        loop {
            let (&turn, &slot) = self.reduce_only.groups.get(&group)?.orders.range(range).next_back()?;
            if !self.is_dead(&self.orders[slot]) {
                return Some((turn, slot));
            }
            self.reduce_only.forget(&self.orders[slot], slot);
        }
    }
}
