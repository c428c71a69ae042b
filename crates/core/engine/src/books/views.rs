//! What others may see of the books. Tombstones and orders that have ended show nowhere here.

use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, BinaryHeap};

use tidewater_types::AccountId;
use tidewater_types::block::OrderRef;
use tidewater_types::orders::QuoteSlot;
use tidewater_types::query::OpenOrder;

use super::Books;
use super::levels::Level;
use super::order::{ListEnds, Resting};
use crate::access::Access;
use crate::accounts::{Accounts, Position};
use crate::limits::PAGE;
use crate::markets::Markets;
use crate::store::{Keyed, Slot, some};

impl Books {
    /// Merges the account's order lists, each of which is in order of key.
    ///
    /// A page never ends at a quote. Each mass quote gives its ladder new names, which fall on either side of any cursor
    /// among its sender's quotes.
    pub fn open_orders(
        &self,
        access: &Access,
        account: AccountId,
        after: Option<OrderRef>,
    ) -> (Vec<OpenOrder>, bool) {
        let head = |from: Option<Slot>| {
            ListEnds::forwards(&self.orders, from)
                .find(|&slot| !self.orders[slot].is_tombstone() && !self.is_ended(access, &self.orders[slot]))
        };
        let first = |list: Slot| {
            let key = match after.map(|after| (self.lists.slab[list].sender.cmp(&after.sender), after.key)) {
                Some((Ordering::Less, _)) => return None,
                Some((Ordering::Equal, key)) => Some(key),
                Some((Ordering::Greater, _)) | None => None,
            };
            head(self.lists.after(&self.orders, list, key))
        };
        let mut slots: Vec<Slot> = self.lists.of_account(account).into_iter().filter_map(first).collect();
        let ranked = |(list, &slot): (usize, &Slot)| Reverse((self.orders[slot].name(), list));
        let mut heads: BinaryHeap<_> = slots.iter().enumerate().map(ranked).collect();
        let mut orders: Vec<OpenOrder> = Vec::new();
        while (orders.len() < PAGE || orders.last().is_some_and(|it| QuoteSlot::of(it.order.key).is_some()))
            && let Some(Reverse((order, list))) = heads.pop()
        {
            let Resting { market, side, price, remaining, reduce_only, location, .. } =
                self.orders[slots[list]];
            orders.push(OpenOrder { order, market, side, price, remaining, reduce_only });
            if let Some(next) = head(some(location.link.next)) {
                slots[list] = next;
                heads.push(ranked((list, &next)));
            }
        }
        (orders, !heads.is_empty())
    }

    /// The initial margin that the account's tombstones and dead orders still hold.
    pub fn overstated_margin(
        &self,
        (markets, accounts, access): (&Markets, &Accounts, &Access),
        account: AccountId,
    ) -> i128 {
        let mut exact = BTreeMap::new();
        for order in self.overstating(account).chain(self.ended_on(access, account)) {
            let slot = self.lists.slab[order.list()].position;
            let (_, position) = exact.entry(order.market).or_insert((slot, accounts.positions()[slot]));
            position.open_lots[order.side as usize] -= i64::from(order.remaining.0);
        }
        let initial = |position: &Position| position.standing(&markets[position.market]).initial;
        exact.values().map(|(slot, exact)| initial(&accounts.positions()[*slot]) - initial(exact)).sum()
    }

    pub fn count_open(&self, access: &Access, account: AccountId) -> u32 {
        self.tombstones.open_orders(account) - self.ended_on(access, account).count() as u32
    }

    /// The account's orders that have ended, in no order.
    fn ended_on(&self, access: &Access, account: AccountId) -> impl Iterator<Item = &Resting> {
        let lists = if self.any_ended(access) { self.lists.of_account(account) } else { Vec::new() };
        let is_covered = move |&list: &Slot| {
            let id @ (_, sender, _) = self.lists.slab[list].id();
            self.sweeps.covering(id).next().is_some() || access.is_overdue(account, sender)
        };
        let rows = lists.into_iter().filter(is_covered).flat_map(|list| self.rows_of(list));
        rows.map(|slot| &self.orders[slot])
            .filter(|order| !order.is_tombstone() && self.is_ended(access, order))
    }

    /// The level's lots, or at least `enough` of them, without orders that are ended and only wait to be removed.
    pub fn live_lots(&self, access: &Access, level: &Level, enough: u64) -> u64 {
        let is_live =
            |it: &&Resting| !self.sweeps.is_dead(it) && access.why_due(it.account, it.sender).is_none();
        let mut lots = 0;
        for order in self.levels.orders_at(level).map(|slot| &self.orders[slot]).filter(is_live) {
            lots += u64::from(order.remaining.0);
            if lots >= enough {
                break;
            }
        }
        lots
    }
}
