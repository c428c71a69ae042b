//! Matching by price, then time. A match is planned first and carried out afterwards, so that a
//! fill-or-kill order that falls short has changed nothing.

use std::mem;

use foldhash::HashMap;
use tidewater_types::action::SelfTrade;
use tidewater_types::balance::FillKind;
use tidewater_types::block::{Fill, OrderRef, Party, Removal};
use tidewater_types::{AccountId, MarketId, Money, Price, Side, Size};

use crate::Engine;
use crate::margin::Maker;
use crate::order::Resting;
use crate::store::{Keyed, Slot};

/// Whether an order on `side` with this limit may trade at `price`.
#[inline(always)]
pub fn reaches(side: Side, limit: Price, price: Price) -> bool {
    if side == Side::Buy { price <= limit } else { price >= limit }
}

pub struct Taker {
    pub account: AccountId,
    pub position: Slot,
    /// `None` for a liquidation, which pays no trading fee.
    pub order: Option<OrderRef>,
    pub market: MarketId,
    pub side: Side,
    pub limit: Price,
    pub lots: u64,
    pub self_trade: SelfTrade,
}

/// How far a plan gets.
#[derive(Default)]
pub struct Reach {
    pub lots: u64,
    pub orders_met: usize,
    /// Those of them that a timer has ended. They are nobody's cost.
    pub orders_overdue: usize,
    /// It ended before the book did, so the taker's rest would cross the book.
    pub stopped: bool,
}

enum Step {
    Fill(Slot, Size),
    Remove(Slot, Removal),
}

/// Kept between orders for its allocations only.
#[derive(Default)]
pub struct Plan {
    steps: Vec<Step>,
    pub makers: HashMap<AccountId, Maker>,
}

impl Engine {
    /// Works out what `taker` would do to at most `most` resting orders, and passes those that have ended.
    pub(crate) fn plan(&mut self, taker: &Taker, most: usize) -> Reach {
        let mut plan = mem::take(&mut self.plan);
        let Plan { steps, makers } = &mut plan;
        steps.clear();
        makers.clear();
        self.ledger.prefetch_account(taker.account);
        let (mut reach, mut ended) = (Reach::default(), Vec::new());
        let (book, mut price) = ((taker.market, taker.side.opposite()), None);
        let debtors = self.debtors();
        'levels: while let Some((next, level)) =
            self.books.next_level(&mut self.orders, book, price, taker.limit)
        {
            price = Some(next);
            for slot in self.books.in_turn(&self.orders, level, self.any_ended()) {
                if self.is_ended(&self.orders[slot]) {
                    ended.push(slot);
                    continue;
                }
                if reach.orders_met == most {
                    reach.stopped = true;
                    break 'levels;
                }
                reach.orders_met += 1;
                let order = &self.orders[slot];
                self.ledger.prefetch_account(order.account);
                self.orders.prefetch_index(self.orders.hash(order.id()));
                self.tombstones.prefetch(order.account, order.sender);
                if let Some(cause) = self.overdue(order.account, order.sender) {
                    reach.orders_overdue += 1;
                    steps.push(Step::Remove(slot, cause));
                } else if order.account == taker.account {
                    if taker.self_trade != SelfTrade::CancelIncoming {
                        steps.push(Step::Remove(slot, Removal::SelfTrade));
                    }
                    reach.stopped = taker.self_trade != SelfTrade::CancelResting;
                } else {
                    let maker = makers.entry(order.account).or_insert_with(|| {
                        let lots = self.ledger.positions[self.order_index.slab[order.list()].position].lots;
                        let owed = debtors.owed_by(order.account, &self.ledger, &self.markets);
                        Maker::new(lots, self.ledger.least_free(&self.markets, order.account, 1), owed)
                    });
                    match maker.fill((&self.ledger, &self.markets), taker, order, taker.lots - reach.lots) {
                        Err(cause) => steps.push(Step::Remove(slot, cause)),
                        Ok(size) => {
                            reach.lots += u64::from(size.0);
                            steps.push(Step::Fill(slot, size));
                            if order.reduce_only && maker.lots == 0 && size < order.remaining {
                                steps.push(Step::Remove(slot, Removal::ReduceOnly));
                            }
                        }
                    }
                }
                if reach.stopped || reach.lots == taker.lots {
                    break 'levels;
                }
            }
        }
        self.plan = plan;
        if !ended.is_empty() {
            self.pass(ended);
        }
        reach
    }

    /// Carries out the plan just made for `taker`.
    pub(crate) fn carry_out(&mut self, taker: &Taker) {
        let mut steps = mem::take(&mut self.plan.steps);
        self.block.traded = Default::default();
        for step in steps.drain(..) {
            match step {
                Step::Remove(slot, cause) => _ = self.remove(self.orders[slot].id(), cause),
                Step::Fill(slot, size) => self.fill(taker, slot, size),
            }
        }
        self.plan.steps = steps;
    }

    fn fill(&mut self, taker: &Taker, slot: Slot, size: Size) {
        let order = self.orders[slot];
        let ends_early = order.reduce_only
            && size == order.remaining
            && self.notes.by_id(order.name()).is_some_and(|note| note.is_cut);
        if self.labels.any() {
            taker.order.into_iter().chain([order.name()]).for_each(|name| self.hold_label(name));
        }
        self.reduce(slot, size);
        let market = &self.markets[taker.market];
        self.guards.note_fill(order.sender, market.lot_value(order.price) * i128::from(size.0), self.now);
        let (lots, is_liquidation) = (size.0.into(), taker.order.is_none());
        let (kind, taker_fee) = match is_liquidation {
            true => (FillKind::Liquidation, Money(0)),
            false => (FillKind::Trade, Money(market.fee(order.price, lots, market.spec.taker_fee_ppm))),
        };
        self.block.traded.add(taker.market, order.price, size, taker_fee);
        let fill = Fill {
            market: taker.market,
            price: order.price,
            size,
            taker_side: taker.side,
            maker: Party {
                account: order.account,
                order: Some(order.name()),
                fee: Money(market.maker_fee(order.price, lots, is_liquidation)),
            },
            taker: Party { account: taker.account, order: taker.order, fee: taker_fee },
        };
        self.settle(fill, self.order_index.slab[order.list()].position, taker.position, kind);
        // A client of the base protocol never heard of the cut, and would take the order to rest on.
        if ends_early {
            self.block.removed(&Resting { remaining: Size(0), ..order }, Removal::ReduceOnly);
        }
    }
}
