//! Matching by price, then time: planned first, so that a fill-or-kill order that falls short changes nothing.

use std::collections::BTreeMap;

use tidewater_types::action::SelfTrade;
use tidewater_types::block::{Fill, OrderRef, Party, Removal};
use tidewater_types::{AccountId, MarketId, Money, Price, Side, Size};

use super::ledger::closable;
use crate::{Engine, Market, Resting};

/// Whether an order on `side` with this limit may trade at `price`.
pub fn reaches(side: Side, limit: Price, price: Price) -> bool {
    if side == Side::Buy { price <= limit } else { price >= limit }
}

pub struct Taker {
    pub account: AccountId,
    /// `None` for a liquidation, which pays no fee.
    pub order: Option<OrderRef>,
    pub market: MarketId,
    pub side: Side,
    pub limit: Price,
    pub lots: u64,
    pub self_trade: SelfTrade,
}

#[derive(Default)]
pub struct Plan {
    /// Each order's fill, or why it is removed.
    steps: Vec<(OrderRef, Result<Size, Removal>)>,
    pub lots: u64,
    pub orders_met: usize,
    /// It ended before the book did, so the taker's rest would cross the book.
    pub stopped: bool,
}

/// Plans a fill of up to `wanted` lots, given the maker's position and slack after the steps so far.
fn fill(
    (held, slack): &mut (i64, i128),
    market: &Market,
    order: &Resting,
    wanted: u64,
) -> Result<Size, Removal> {
    let most = if order.reduce_only { closable(*held, order.side) } else { u64::MAX };
    let lots = wanted.min(order.remaining.0.into()).min(most);
    let bought = order.side.sign() * lots as i64;
    let gain = i128::from(bought) * (market.lot_value(market.mark) - market.lot_value(order.price));
    let margin = i128::from((*held + bought).abs() - held.abs()) * i128::from(market.maintenance);
    match *slack + gain - margin - market.fee(order.price, lots, market.spec.maker_fee_ppm) {
        _ if lots == 0 => Err(Removal::ReduceOnly),
        after if after < (*slack).min(0) => Err(Removal::Margin),
        after => {
            (*held, *slack) = (*held + bought, after);
            Ok(Size(lots as u32))
        }
    }
}

impl Engine {
    /// Works out what `taker` would do to at most `most` resting orders.
    pub(super) fn plan(&self, taker: &Taker, most: usize) -> Plan {
        let (mut plan, mut makers) = (Plan::default(), BTreeMap::new());
        for (price, name) in self.books.orders(taker.market, taker.side.opposite()) {
            if plan.stopped || plan.lots == taker.lots || !reaches(taker.side, taker.limit, price) {
                break;
            }
            if plan.orders_met == most {
                return Plan { stopped: true, ..plan };
            }
            plan.orders_met += 1;
            let order = &self.state.orders[&name];
            if let Some(cause) = self.overdue(order.account, order.sender) {
                plan.steps.push((name, Err(cause)));
            } else if order.account == taker.account {
                let removes = taker.self_trade != SelfTrade::CancelIncoming;
                plan.steps.extend(removes.then_some((name, Err(Removal::SelfTrade))));
                plan.stopped = taker.self_trade != SelfTrade::CancelResting;
            } else {
                let before =
                    || (self.position(order.account, order.market).lots, self.standing(order.account).slack);
                let maker = makers.entry(order.account).or_insert_with(before);
                let step = fill(maker, &self.state.markets[&order.market], order, taker.lots - plan.lots);
                plan.lots += step.map_or(0, |size| size.0.into());
                plan.steps.push((name, step));
                if order.reduce_only && maker.0 == 0 && step.is_ok_and(|size| size < order.remaining) {
                    plan.steps.push((name, Err(Removal::ReduceOnly)));
                }
            }
        }
        plan
    }

    pub(super) fn carry_out(&mut self, taker: &Taker, plan: &Plan) {
        for &(name, step) in &plan.steps {
            let Ok(size) = step.map_err(|cause| self.remove(name, cause)) else { continue };
            let order @ Resting { account, market, price, .. } = self.state.orders[&name];
            self.reduce(&order, size);
            let terms = &self.state.markets[&market];
            let party = |account, order: Option<OrderRef>, rate_ppm| Party {
                account,
                order,
                fee: Money(order.map_or(0, |_| terms.fee(price, size.0.into(), rate_ppm))),
            };
            let maker = party(account, Some(name), terms.spec.maker_fee_ppm);
            let (taker_side, taker) =
                (taker.side, party(taker.account, taker.order, terms.spec.taker_fee_ppm));
            self.settle(Fill { market, price, size, taker_side, maker, taker });
        }
    }
}
