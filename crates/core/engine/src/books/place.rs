//! Placing an order: its checks, in the order that they are made, and what is left to rest.

use tidewater_types::block::OrderRef;
use tidewater_types::{AccountId, Effect, Order, Price, Rejection, SenderId, Size, TimeInForce};

use super::Trading;
use super::matching::Taker;
use super::order::{Location, Resting};
use super::order_index::OrderList;
use super::prefetch::Guesses;
use super::ticks::Priority;
use crate::accounts::closable;
use crate::incoming::{Incoming, may_rest};
use crate::limits::{
    MAX_MATCHES, MAX_OPEN_ORDERS, MAX_POSITION_LOTS, STEPS_PER_ORDER_MET, has_room_for_order,
};
use crate::markets::reaches;
use crate::store::Slot;

impl Trading<'_> {
    /// The order list must be right. `inherited` is how much of its size the orders that it amends have filled.
    #[inline]
    pub fn place(
        &mut self,
        &Incoming { name, terms: order, .. }: &Incoming,
        Guesses { list, level }: Guesses,
        priority: Priority,
        inherited: Size,
    ) -> Result<Effect, Rejection> {
        let OrderRef { sender, key } = name;
        let Order { account, market, side, time_in_force, reduce_only, self_trade, .. } = *order;
        if inherited.0 > 0 && inherited >= order.size {
            return Ok(Effect::Placed { market, filled: Size(0), resting: Size(0) });
        }
        let position = self.books.lists.slab[list].position;
        self.controls.check_open()?;
        let price = self.markets[market].check_price(order, self.now)?;
        self.reclaim(account);
        let size = loop {
            match self.check_limits(sender, order, list, price, Size(order.size.0 - inherited.0)) {
                Err(rejection) if self.make_room(sender, account, rejection) => {}
                result => break result?,
            }
        };
        if self.any_ended() && self.crosses(order, price) {
            self.pass_front((market, side.opposite()), price);
        }

        let mut filled = 0;
        let mut rests = may_rest(order);
        if self.crosses(order, price) {
            if time_in_force == TimeInForce::PostOnly {
                return Err(Rejection::WouldTake);
            }
            if self.controls.is_reopening(self.now) {
                return Err(Rejection::Reopening);
            }
            let order = Some(name);
            let taker = Taker {
                account,
                position,
                order,
                market,
                side,
                limit: price,
                lots: size.0.into(),
                self_trade,
            };
            let reach = self.plan(&taker, MAX_MATCHES);
            let steps = STEPS_PER_ORDER_MET * (reach.orders_met - reach.orders_overdue);
            self.block.meter.steps += steps;
            if time_in_force == TimeInForce::FillOrKill && reach.lots < taker.lots {
                return Err(Rejection::CannotFill);
            }
            self.check_open_interest(&taker, reach.lots)?;
            self.block.meter.steps += steps;
            self.carry_out(&taker);
            self.follow_trades();
            filled = reach.lots as u32;
            rests &= !reach.stopped;
        } else if time_in_force == TimeInForce::FillOrKill {
            return Err(Rejection::CannotFill);
        }

        let mut rest = Resting {
            key,
            priority,
            sender,
            account,
            price,
            remaining: Size(if rests { size.0 - filled } else { 0 }),
            market,
            side,
            reduce_only,
            location: Location::in_list(list),
        };
        // A large sweep since it got its priority has killed only what rested then.
        if self.books.sweeps.any() && self.books.sweeps.is_dead(&{ rest }) {
            rest.priority = self.books.ticks.rejoin(priority);
            #[cfg(test)]
            {
                self.books.sweeps.has_put_back = true;
            }
        }
        if reduce_only && rest.remaining.0 > 0 {
            rest.remaining = self.backed_part(&{ rest });
            if rest.remaining.0 == 0 && filled == 0 {
                return Err(Rejection::WouldNotReduce);
            }
        }
        if rest.remaining.0 > 0 {
            let slot = self.rest(rest, level);
            if let filled @ 1.. = inherited.0 + filled {
                self.books.annotate(&{ self.books.orders[slot] }, |note| note.add_fill(Size(filled)));
            }
            if reduce_only {
                self.trim_reduce_only();
            }
        }
        Ok(Effect::Placed { market, filled: Size(filled), resting: rest.remaining })
    }

    #[inline(always)]
    fn crosses(&self, order: &Order, price: Price) -> bool {
        self.books
            .levels
            .best(order.market, order.side.opposite())
            .is_some_and(|best| reaches(order.side, price, best))
    }

    /// Lets go of some tombstones or dead orders that may have made a check fail. False if there are none. Replicas
    /// differ in their tombstones, so the dead are touched only once those are gone.
    #[cold]
    fn make_room(&mut self, sender: SenderId, account: AccountId, rejection: Rejection) -> bool {
        self.reclaim_all(account)
            || self.clear_some_on(account)
            || rejection == Rejection::TooManyOrders && self.clear_some_of(sender)
    }

    /// The checks that tombstones or dead orders can make fail, and never pass.
    #[inline]
    fn check_limits(
        &mut self,
        sender: SenderId,
        order: &Order,
        list: Slot,
        price: Price,
        unfilled: Size,
    ) -> Result<Size, Rejection> {
        let OrderList { position, is_limited, .. } = self.books.lists.slab[list];
        let size = self.check_size(sender, order, position, unfilled)?;
        if is_limited {
            self.check_grant_limits(sender, order, position, price, size)?;
        }
        let margin = self.accounts.check_margin(self.markets, order, position, price, size);
        margin.map(|()| size).map_err(|lacking| self.block.lacks_margin(lacking))
    }

    /// What the order may trade, cut to the position if it is reduce-only.
    #[inline]
    fn check_size(
        &self,
        sender: SenderId,
        order: &Order,
        position: Slot,
        unfilled: Size,
    ) -> Result<Size, Rejection> {
        let position = &self.accounts.positions()[position];
        // A position below the minimum size must still be closable.
        if order.size < if order.reduce_only { Size(1) } else { self.markets[order.market].spec.min_size } {
            return Err(Rejection::TooSmall);
        }
        let open = self.books.tombstones.open_orders(order.account);
        let fits =
            |dead: usize| has_room_for_order(open, self.books.orders.len() - dead, self.accounts.len());
        let has_room = open.max(self.books.tombstones.sent_orders(sender)) < MAX_OPEN_ORDERS
            && (fits(0) || fits(self.books.sweeps.dead()));
        if !has_room && may_rest(order) {
            return Err(Rejection::TooManyOrders);
        }
        let lots = u64::from(unfilled.0);
        if order.reduce_only {
            return match closable(position.lots, order.side).min(lots) {
                0 => Err(Rejection::WouldNotReduce),
                lots => Ok(Size(lots as u32)),
            };
        }
        let total = position.lots.unsigned_abs() + position.open_lots[order.side as usize] as u64 + lots;
        if total > MAX_POSITION_LOTS { Err(Rejection::OutOfRange) } else { Ok(unfilled) }
    }
}
