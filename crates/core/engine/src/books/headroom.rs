//! The one quick test of an order: that it is far from every limit on its price, its size and its margin.
//!
//! It may say no where the exact checks in [`place`](super::place) would say yes, and never the other way round. It reads no
//! order group, and a position only in a market with tiers. The limits and the budget of a grant are checked apart.

use tidewater_types::{AccountId, Order, Price, SenderId, TimeInForce};

use super::{Books, Trading};
use crate::accounts::Accounts;
use crate::limits::{MAX_OPEN_ORDERS, has_room_for_order};
use crate::markets::reaches;

impl Trading<'_> {
    /// If so, those checks would neither reject the order nor change it. Its account and its market must exist.
    #[inline(always)]
    pub(super) fn has_headroom(&mut self, sender: SenderId, order: &Order) -> bool {
        let Some(needed) = self.most_margin_needed(sender, order) else { return false };
        let gross =
            self.books.order_groups.basket_of(order.account).map_or(Some(0), |it| it.gross(self.markets));
        let in_all = gross.map_or(i64::MAX, |gross| gross.saturating_add(needed));
        in_all < self.accounts.surely_spare(self.markets, order.account)
            || self.aside().can_spare(order.account, needed, gross)
    }

    #[inline(never)]
    fn can_spare(&mut self, account: AccountId, needed: i64, gross: Option<i64>) -> bool {
        let needed = i128::from(needed) + self.accounts.withheld(self.markets, account);
        if gross
            .and_then(|it| self.accounts.known_free(self.markets, account, needed + i128::from(it)))
            .is_some()
        {
            return true;
        }
        let basket = self.books.order_groups.basket_of_mut(account);
        let Some(gross) = basket.map_or(Some(0), |it| it.recount((self.accounts, self.markets))) else {
            return false;
        };
        // With less to spare, every order would have the basket counted again. It is better netted.
        let needed = needed + i128::from(gross) + i128::from(gross / 4);
        self.accounts.least_free(self.markets, account, needed) >= needed
    }

    /// `None` unless the order passes all other checks.
    #[inline(always)]
    fn most_margin_needed(&self, sender: SenderId, order: &Order) -> Option<i64> {
        let &Order { account, market, side, price, size, reduce_only, time_in_force, .. } = order;
        let (Books { order_groups, orders, levels, .. }, terms) = (&*self.books, self.markets.terms(market));
        let open = order_groups.orders_on(account);
        // No position is larger than its market's open interest.
        let most_open = u64::from(open) * u64::from(levels.largest(market, side).0);
        let most_lots = self.accounts.open_interest(market).saturating_add(most_open + u64::from(size.0));
        let passes = self.books.shortcuts.are_on()
            && !reduce_only
            && time_in_force != TimeInForce::Market
            && self.controls.check_open().is_ok()
            && self.now < terms.trades_before
            && price != Price(0)
            && reaches(side, terms.band[side as usize], price)
            && size >= terms.min_size
            && open.max(order_groups.orders_of(sender)) < MAX_OPEN_ORDERS
            && has_room_for_order(open, orders.len(), self.accounts.len())
            && (most_lots <= terms.plain_lots as u64
                || self.books.lots_reached(self.accounts, &{ *order }) <= terms.plain_lots);
        passes.then_some(())?;
        // As if no lot of it closed the position.
        let ticks_lost = (side.sign() * (i64::from(price.0) - i64::from(terms.mark.0))).max(0);
        let margin = self.accounts.most_lot_margin(self.markets, account, market)?;
        let each = ticks_lost.checked_mul(terms.tick_value)?.checked_add(margin)?;
        let fee = match time_in_force {
            TimeInForce::PostOnly => 0,
            _ => self.markets[market].fee(price, size.0.into(), self.taker_fee_ppm(order).max(0)),
        };
        each.checked_mul(size.0.into())?.checked_add(fee.try_into().ok()?)
    }
}

impl Books {
    /// At least what the position would be if the order filled, with all others on its side.
    #[inline(never)]
    fn lots_reached(&self, accounts: &Accounts, order: &Order) -> i64 {
        let (held, open) = self.lots_held_and_open(accounts, order);
        held.abs() + open + i64::from(order.size.0)
    }
}
