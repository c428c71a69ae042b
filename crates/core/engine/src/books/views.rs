//! What others may see of the books. Orders that have ended show nowhere here.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::iter;

use tidewater_types::block::OrderRef;
use tidewater_types::orders::QuoteSlot;
use tidewater_types::query::OpenOrder;
use tidewater_types::{AccountId, Side};

use super::Books;
use super::levels::Level;
use super::netting::OpenLots;
use super::order::Resting;
use super::order_groups::OrderGroup;
use super::total_value::Exposure;
use crate::access::Access;
use crate::accounts::Accounts;
use crate::markets::Markets;
use crate::store::{Keyed, Slot};

impl Books {
    /// By sender and key. It reads all that the page's senders have on the account.
    ///
    /// A page never ends at a quote. Each mass quote gives its ladder new names, which fall on either side of any cursor
    /// among its sender's quotes.
    pub fn open_orders(
        &self,
        access: &Access,
        account: AccountId,
        after: Option<OrderRef>,
        page: usize,
    ) -> (Vec<OpenOrder>, bool) {
        let mut order_groups = self.order_groups.of_account(account);
        order_groups.retain(|it| {
            (!access.is_overdue(account, it.sender) || self.spared(access, it).next().is_some())
                && after.is_none_or(|after| it.sender >= after.sender)
        });
        order_groups.sort_unstable_by_key(|order_group| order_group.sender);
        let senders = order_groups.chunk_by(|one, next| one.sender == next.sender);
        let mut later = senders
            .flat_map(|order_groups| self.by_key_after(order_groups, after))
            .filter(|it| !self.is_ended(access, it) && !self.expiries.is_overdue(it));
        let mut orders: Vec<OpenOrder> = Vec::new();
        while (orders.len() < page || orders.last().is_some_and(|it| QuoteSlot::of(it.order.key).is_some()))
            && let Some(order @ &Resting { market, side, price, remaining, reduce_only, .. }) = later.next()
        {
            orders.push(OpenOrder { order: order.name(), market, side, price, remaining, reduce_only });
        }
        (orders, later.next().is_some())
    }

    /// The most orders that a page of the account's reads.
    pub fn rows_on(&self, account: AccountId) -> usize {
        self.order_groups.orders_on(account) as usize
    }

    /// The most orders that are read to find those of the account that are overdue.
    pub fn rows_searched_for_overdue(&self, access: &Access, account: AccountId) -> usize {
        if self.expiries.any_overdue() || access.any_overdue() { self.rows_on(account) } else { 0 }
    }

    /// Of one sender's order groups. Only those that are taken are sorted.
    fn by_key_after(
        &self,
        order_groups: &[&OrderGroup],
        after: Option<OrderRef>,
    ) -> impl Iterator<Item = &Resting> {
        let slots: Vec<Slot> =
            order_groups.iter().flat_map(|order_group| self.order_groups.orders_in(order_group)).collect();
        let later = self.orders.load_each(&slots).enumerate().filter(|(_, (_, it))| Some(it.name()) > after);
        let mut heap: BinaryHeap<_> = later.map(|(at, (_, it))| Reverse((it.key.as_u128(), at))).collect();
        iter::from_fn(move || heap.pop().map(|Reverse((_, at))| &self.orders[slots[at]]))
    }

    /// The initial margin that the account's overdue orders still hold, less what its unnetted ones need.
    pub fn overstated_margin(
        &self,
        (markets, accounts, access): (&Markets, &Accounts, &Access),
        account: AccountId,
    ) -> i128 {
        -self.unbooked_lots(access, account).added_margin((accounts, markets), account)
    }

    pub fn exposure(&self, (accounts, access): (&Accounts, &Access), account: AccountId) -> Exposure {
        Exposure::new(accounts, account, self.unbooked_lots(access, account).by_market())
    }

    /// The lots of the account's unnetted orders, less those of its overdue ones.
    fn unbooked_lots(&self, access: &Access, account: AccountId) -> OpenLots {
        let mut changes = OpenLots::default();
        if self
            .order_groups
            .basket_of(account)
            .is_some_and(|basket| !access.is_overdue(account, basket.sender))
        {
            changes.add_unnetted(self, account);
        }
        for order_group in self.overdue_on(access, account).filter(|order_group| !order_group.is_of_basket())
        {
            for side in [Side::Buy, Side::Sell] {
                changes.add(order_group.market, side as usize, -order_group.lots(side));
            }
            for exit in self.spared(access, order_group) {
                changes.add(order_group.market, exit.side as usize, exit.remaining.0.into());
            }
        }
        for order in self.expired_on(access, account) {
            changes.add(order.market, order.side as usize, -i64::from(order.remaining.0));
        }
        changes
    }

    pub fn count_open(&self, access: &Access, account: AccountId) -> u32 {
        let ended = self
            .overdue_on(access, account)
            .map(|it| self.order_groups.len_of(it) - self.spared(access, it).count() as u32);
        self.order_groups.orders_on(account)
            - ended.sum::<u32>()
            - self.expired_on(access, account).count() as u32
    }

    /// Those that only their own expiries have ended.
    fn expired_on(&self, access: &Access, account: AccountId) -> impl Iterator<Item = &Resting> {
        let order_groups =
            if self.expiries.any_overdue() { self.order_groups.of_account(account) } else { Vec::new() };
        let orders = order_groups
            .into_iter()
            .flat_map(|order_group| self.order_groups.orders_in(order_group))
            .map(|slot| &self.orders[slot]);
        orders.filter(|it| self.expiries.is_overdue(it) && !self.is_ended(access, it))
    }

    /// The orders of an overdue order group that its timers will leave.
    fn spared(&self, access: &Access, order_group: &OrderGroup) -> impl Iterator<Item = &Resting> {
        self.exits_of(order_group.id())
            .map(|slot| &self.orders[slot])
            .filter(|it| self.outlives_timers(access, it))
    }

    /// In no order.
    fn overdue_on(&self, access: &Access, account: AccountId) -> impl Iterator<Item = &OrderGroup> {
        let order_groups =
            if access.any_overdue() { self.order_groups.of_account(account) } else { Vec::new() };
        order_groups.into_iter().filter(move |order_group| access.is_overdue(account, order_group.sender))
    }

    pub(super) fn are_all_live(&self, access: &Access) -> bool {
        !self.sweeps.any() && !access.any_due() && !self.expiries.any_overdue()
    }

    pub(super) fn is_live(&self, access: &Access, order: &Resting) -> bool {
        !self.is_dead(order) && self.why_due(access, order).is_none() && !self.expiries.is_overdue(order)
    }

    /// The level's lots, or at least `enough` of them, without orders that are ended and only wait to be removed.
    pub fn live_lots(&self, access: &Access, level: &Level, enough: u64) -> u64 {
        if self.are_all_live(access) {
            return level.lots;
        }
        let mut lots = 0;
        for order in
            self.levels.orders_at(level).map(|slot| &self.orders[slot]).filter(|it| self.is_live(access, it))
        {
            lots += u64::from(order.remaining.0);
            if lots >= enough {
                break;
            }
        }
        lots
    }
}
