//! Resting reduce-only orders. Together they are never larger than the position that they close, so all the depth
//! that they show is real. Those that are furthest from filling give way.

use std::collections::BTreeMap;
use std::mem;

use foldhash::HashMap;
use tidewater_types::block::{Record, Removal};
use tidewater_types::{AccountId, MarketId, Side, Size};

use super::Trading;
use super::levels::rank;
use super::order::Resting;
use super::ticks::Priority;
use crate::accounts::closable;
use crate::store::{Keyed, Slot};

type Group = (AccountId, MarketId, Side);

#[derive(Default)]
struct Closing {
    lots: u64,
    /// In the order that they would fill.
    orders: BTreeMap<(u32, Priority), Slot>,
}

fn group(order: &Resting) -> Group {
    (order.account, order.market, order.side)
}

fn turn(order: &Resting) -> (u32, Priority) {
    (rank(order.side, order.price.0), order.priority)
}

/// Derived from the orders.
#[derive(Default)]
pub struct ReduceOnlyOrders {
    groups: HashMap<Group, Closing>,
    /// Those that may have outgrown their positions.
    unchecked: Vec<Group>,
}

impl ReduceOnlyOrders {
    #[inline(never)]
    pub fn add(&mut self, order: &Resting, slot: Slot) {
        let closing = self.groups.entry(group(order)).or_default();
        closing.lots += u64::from(order.remaining.0);
        closing.orders.insert(turn(order), slot);
        self.unchecked.push(group(order));
    }

    #[inline(never)]
    pub fn reduce(&mut self, order: &Resting, by: Size) {
        let closing = self.groups.get_mut(&group(order)).expect("the order rests");
        closing.lots -= u64::from(by.0);
        if closing.lots == 0 {
            self.groups.remove(&group(order));
        } else if by == order.remaining {
            closing.orders.remove(&turn(order));
        }
    }

    pub fn lots(&self, account: AccountId, market: MarketId, side: Side) -> u64 {
        self.groups.get(&(account, market, side)).map_or(0, |closing| closing.lots)
    }

    /// Call when the account has traded on this side.
    #[inline]
    pub fn note_trade(&mut self, account: AccountId, market: MarketId, side: Side) {
        if self.groups.contains_key(&(account, market, side)) {
            self.unchecked.push((account, market, side));
        }
    }
}

impl Trading<'_> {
    /// How much of a new reduce-only order the position backs, after those that would fill before it.
    pub(super) fn backed_part(&mut self, order: &Resting) -> Size {
        let lots = u64::from(order.remaining.0);
        let mut excess = self.excess(group(order), lots);
        if let Some(closing) = self.books.reduce_only.groups.get(&group(order)) {
            let mut behind = closing.orders.range(turn(order)..).rev();
            while excess > 0
                && let Some((_, &slot)) = behind.next()
            {
                excess = excess.saturating_sub(self.books.orders[slot].remaining.0.into());
            }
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
            let (_, &slot) =
                self.books.reduce_only.groups[&group].orders.last_key_value().expect("they have lots");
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

    /// By how much the group and `more` lots outgrow the position. If they do, none of them is dead.
    fn excess(&mut self, (account, market, side): Group, more: u64) -> u64 {
        let position = self.accounts.positions().by_id((account, market)).map_or(0, |position| position.lots);
        loop {
            let lots = self.books.reduce_only.lots(account, market, side);
            let excess = (lots + more).saturating_sub(closable(position, side));
            if excess == 0 || !self.clear_some_on(account) {
                return excess;
            }
        }
    }
}
