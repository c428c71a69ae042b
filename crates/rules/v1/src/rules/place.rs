//! An order's checks, in the order that they are made.

use tidewater_types::block::OrderRef;
use tidewater_types::{Effect, Key, Order, Price, Rejection, SenderId, Size, TimeInForce};

use super::ledger::closable;
use super::matching::{Taker, reaches};
use super::require;
use crate::{Engine, Resting};

const MAX_MATCHES: usize = 4096;
const MAX_OPEN_ORDERS: usize = 100_000;
const MAX_ORDERS: usize = 64_000_000;
const MAX_POSITION_LOTS: u64 = 1_000_000_000_000;

fn may_rest(order: &Order) -> bool {
    [TimeInForce::GoodTillCancelled, TimeInForce::PostOnly].contains(&order.time_in_force)
}

impl Engine {
    /// `veto` is how the cancel half of a replace failed, or says that a cancel came first.
    pub(crate) fn place(
        &mut self,
        sender: SenderId,
        key: Key,
        order: &Order,
        veto: Option<Rejection>,
    ) -> Result<Effect, Rejection> {
        let Order { account, market, side, time_in_force, reduce_only, self_trade, .. } = *order;
        self.authorise(sender, account, market)?;
        veto.map_or(Ok(()), Err)?;
        require(!self.is_fenced(sender, account, market, key), Rejection::CancelledFirst)?;
        let (price, size) = (self.check_price(order)?, self.check_size(sender, order)?);
        require(self.has_margin(order, price, size), Rejection::Margin)?;
        let crosses = self.books.best(market, side.opposite()).is_some_and(|best| reaches(side, price, best));
        require(!crosses || time_in_force != TimeInForce::PostOnly, Rejection::WouldTake)?;

        let (name, lots) = (Some(OrderRef { sender, key }), size.0.into());
        let taker = Taker { account, order: name, market, side, limit: price, lots, self_trade };
        let plan = self.plan(&taker, MAX_MATCHES);
        require(time_in_force != TimeInForce::FillOrKill || plan.lots == lots, Rejection::CannotFill)?;
        self.carry_out(&taker, &plan);
        let filled = Size(plan.lots as u32);
        let remaining = Size(if may_rest(order) && !plan.stopped { size.0 - filled.0 } else { 0 });
        if remaining.0 > 0 {
            let priority = self.state.totals.next_priority;
            self.state.totals.next_priority += 1;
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
            });
        }
        Ok(Effect::Placed { market, filled, resting: remaining })
    }

    /// The order's limit price.
    pub(crate) fn check_price(&self, order: &Order) -> Result<Price, Rejection> {
        let market = self.market(order.market)?;
        market.check_trading(self.now)?;
        if order.time_in_force == TimeInForce::Market {
            return Ok(market.limit(order.side, order.price.0));
        }
        require(order.price.0 > 0, Rejection::OutOfRange)?;
        require(reaches(order.side, market.limit(order.side, u32::MAX), order.price), Rejection::PriceBand)?;
        Ok(order.price)
    }

    /// The order's size, cut to the position if it is reduce-only.
    fn check_size(&self, sender: SenderId, order: &Order) -> Result<Size, Rejection> {
        let (position, lots) = (self.position(order.account, order.market), u64::from(order.size.0));
        let least = if order.reduce_only { Size(1) } else { self.market(order.market)?.spec.min_size };
        require(order.size >= least, Rejection::TooSmall)?;
        let has_room = self.books.open_orders(order.account, sender) < MAX_OPEN_ORDERS
            && self.state.orders.len() < MAX_ORDERS;
        require(has_room || !may_rest(order), Rejection::TooManyOrders)?;
        if order.reduce_only {
            let lots = closable(position.lots, order.side).min(lots);
            return require(lots > 0, Rejection::WouldNotReduce).and(Ok(Size(lots as u32)));
        }
        let total = position.lots.unsigned_abs() + position.open_lots[order.side as usize] as u64 + lots;
        require(total <= MAX_POSITION_LOTS, Rejection::OutOfRange).and(Ok(order.size))
    }

    fn has_margin(&self, order: &Order, price: Price, size: Size) -> bool {
        let (standing, before) = (self.standing(order.account), self.position(order.account, order.market));
        let (market, side, lots) = (&self.state.markets[&order.market], order.side, i128::from(size.0));
        let off_mark = i128::from(side.sign()) * (market.lot_value(price) - market.lot_value(market.mark));
        let fee_ppm =
            if order.time_in_force == TimeInForce::PostOnly { 0 } else { market.spec.taker_fee_ppm };
        let loss = off_mark.max(0) * lots + market.fee(price, size.0.into(), fee_ppm);

        let mut after = before;
        after.open_lots[side as usize] += i64::from(size.0);
        let added = i128::from(after.worst_lots() - before.worst_lots()) * i128::from(market.initial);
        // An account short of initial margin may still close, unless that brings liquidation nearer.
        let only_closes =
            order.reduce_only || after.open_lots[side as usize] as u64 <= closable(before.lots, side);
        standing.free >= added + loss
            || (only_closes && standing.slack.max(0) + lots * i128::from(market.maintenance) >= loss)
    }
}
