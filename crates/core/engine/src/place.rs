//! Placing an order: its checks, in the order that they are made, and what is left to rest.

use tidewater_types::block::OrderRef;
use tidewater_types::{Effect, Entry, Key, Order, Price, Rejection, SenderId, Size, TimeInForce};

use crate::Engine;
use crate::account::closable;
use crate::limits::{MAX_MATCHES, MAX_OPEN_ORDERS, MAX_ORDERS, MAX_POSITION_LOTS};
use crate::matching::{Taker, reaches};
use crate::open_block::Claim;
use crate::order::Resting;
use crate::store::Slot;
use crate::ticks::Priority;

fn may_rest(order: &Order) -> bool {
    matches!(order.time_in_force, TimeInForce::GoodTillCancelled | TimeInForce::PostOnly)
}

impl Engine {
    /// How the cancel half of a replace failed, or that a cancel or a dead-man switch came first.
    #[inline(always)]
    pub(crate) fn veto(&self, entry: &Entry, claim: Claim, is_cancelled: bool) -> Option<Rejection> {
        let is_stopped = self.senders.overdue_switch(entry.sender).is_some_and(|at| entry.key.created() < at);
        claim.veto.or((is_cancelled || is_stopped).then_some(Rejection::CancelledFirst))
    }

    /// The order's stake, if its sender may trade there and nothing has cancelled it.
    #[inline(always)]
    pub(crate) fn check_standing(
        &mut self,
        sender: SenderId,
        key: Key,
        &Order { account, market, .. }: &Order,
        veto: Option<Rejection>,
    ) -> Result<Slot, Rejection> {
        let stake = self.authorise(sender, account, market)?;
        match veto {
            Some(rejection) => Err(rejection),
            None if self.fences.stops(sender, account, market, key) => Err(Rejection::CancelledFirst),
            None => Ok(stake),
        }
    }

    #[inline]
    pub(crate) fn place(
        &mut self,
        sender: SenderId,
        key: Key,
        order: &Order,
        priority: Priority,
        veto: Option<Rejection>,
    ) -> Result<Effect, Rejection> {
        let Order { account, market, side, time_in_force, reduce_only, self_trade, .. } = *order;
        let stake = self.check_standing(sender, key, order, veto)?;
        let position = self.stakes.slab[stake].position;
        let price = self.check_price(order)?;
        self.reclaim(account);
        let size = loop {
            match self.check_limits(sender, order, position, price) {
                Err(_) if self.reclaim_all(account) => {}
                result => break result?,
            }
        };

        let mut filled = 0;
        let mut rests = may_rest(order);
        if self.books.best(market, side.opposite()).is_some_and(|best| reaches(side, price, best)) {
            if time_in_force == TimeInForce::PostOnly {
                return Err(Rejection::WouldTake);
            }
            if self.is_reopening() {
                return Err(Rejection::Reopening);
            }
            let order = Some(OrderRef { sender, key });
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
            if time_in_force == TimeInForce::FillOrKill && reach.lots < taker.lots {
                return Err(Rejection::CannotFill);
            }
            self.check_open_interest(&taker, reach.lots)?;
            self.carry_out(&taker);
            filled = reach.lots as u32;
            rests &= !reach.stopped;
        } else if time_in_force == TimeInForce::FillOrKill {
            return Err(Rejection::CannotFill);
        }

        let remaining = Size(if rests { size.0 - filled } else { 0 });
        if remaining.0 > 0 {
            self.rest(Resting {
                key,
                priority,
                sender,
                account,
                price,
                remaining,
                market,
                side,
                reduce_only,
                stake,
                link: Default::default(),
                whereabouts: Default::default(),
            });
        }
        Ok(Effect::Placed { market: order.market, filled: Size(filled), resting: remaining })
    }

    /// The order's limit price.
    #[inline]
    pub(crate) fn check_price(&self, order: &Order) -> Result<Price, Rejection> {
        let market = &self.markets[order.market];
        self.check_open()?;
        market.check_trading(self.now)?;
        match order.price {
            Price(bps) if order.time_in_force == TimeInForce::Market => Ok(market.limit(order.side, bps)),
            Price(0) => Err(Rejection::OutOfRange),
            price if reaches(order.side, market.limit(order.side, u32::MAX), price) => Ok(price),
            _ => Err(Rejection::PriceBand),
        }
    }

    /// The checks that spent orders can make fail, and never pass.
    #[inline]
    fn check_limits(
        &mut self,
        sender: SenderId,
        order: &Order,
        position: Slot,
        price: Price,
    ) -> Result<Size, Rejection> {
        let size = self.check_size(sender, order, position)?;
        self.check_margin(order, position, price, size).map(|()| size)
    }

    /// The order's size, cut to the position if it is reduce-only.
    #[inline]
    fn check_size(&self, sender: SenderId, order: &Order, position: Slot) -> Result<Size, Rejection> {
        let position = &self.ledger.positions[position];
        // A position below the minimum size must still be closable.
        if order.size < if order.reduce_only { Size(1) } else { self.markets[order.market].spec.min_size } {
            return Err(Rejection::TooSmall);
        }
        let open = self.piles.open_orders(order.account).max(self.piles.sent_orders(sender));
        if (open >= MAX_OPEN_ORDERS || self.orders.len() >= MAX_ORDERS) && may_rest(order) {
            return Err(Rejection::TooManyOrders);
        }
        let lots = u64::from(order.size.0);
        if order.reduce_only {
            return match closable(position.lots, order.side).min(lots) {
                0 => Err(Rejection::WouldNotReduce),
                lots => Ok(Size(lots as u32)),
            };
        }
        let total = position.lots.unsigned_abs() + position.open_lots[order.side as usize] as u64 + lots;
        if total > MAX_POSITION_LOTS { Err(Rejection::OutOfRange) } else { Ok(order.size) }
    }
}
