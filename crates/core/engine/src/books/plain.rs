//! Quick tests for *plain* orders: those that are not reduce-only or of a mass quote, and have no note or label.
//!
//! Each may say no where the full rules would say yes, and never the other way round.

use tidewater_types::{Order, Price};

use super::order::{Location, OrderId, Resting};
use super::{Books, Trading};
use crate::limits::{MAX_OPEN_ORDERS, has_room_for_order};
use crate::markets::reaches;
use crate::store::{Keyed, Slot};

impl Books {
    /// The order in this slot, if it has this id, and is plain and alive.
    #[inline(always)]
    pub fn plain_order(&self, id: OrderId, slot: Slot) -> Option<&Resting> {
        let order = self.orders.get(slot).filter(|order| order.id() == id)?;
        (!(order.reduce_only || order.is_noted() || order.is_quote() || self.is_dead(order))).then_some(order)
    }
}

impl Trading<'_> {
    /// Where a post-only order goes, if it is plain and [`place`](Self::place) is sure to let all of it rest.
    #[inline(always)]
    pub fn surely_rests(&mut self, order: &Order, slot: Slot) -> Option<Location> {
        let (&Order { account, market, side, price, size, .. }, Books { stakes, orders, levels, .. }) =
            (order, &*self.books);
        let (stake, terms, open) =
            (&stakes.slab[slot], self.markets.terms(market), stakes.orders_on(account));
        let position = &self.accounts.positions()[stake.position];
        let lots = position.lots.abs() + position.open_lots[side as usize] + i64::from(size.0);
        let passes = !order.reduce_only
            && !stake.is_limited
            && self.controls.check_open().is_ok()
            && self.now < terms.trades_before
            && price != Price(0)
            && reaches(side, terms.band[side as usize], price)
            && size >= terms.min_size
            && open.max(stakes.orders_of(stake.sender)) < MAX_OPEN_ORDERS
            && has_room_for_order(open, orders.len(), self.accounts.len())
            && self.accounts.is_plain(account)
            && lots <= terms.plain_lots
            && !levels.best(market, side.opposite()).is_some_and(|best| reaches(side, price, best))
            && !self.accounts.debtors().include(account);
        // As if no lot of it closed the position.
        let ticks_lost = (side.sign() * (i64::from(price.0) - i64::from(terms.mark.0))).max(0);
        let each = ticks_lost.checked_mul(terms.tick_value)?.checked_add(terms.initial)?;
        let most_needed = i128::from(each.checked_mul(size.0.into())?);
        (passes && self.accounts.least_free(self.markets, account, most_needed) >= most_needed)
            .then_some(Location::new(slot, stake.position))
    }
}
