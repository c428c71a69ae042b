//! Matching by price, then time. A match is planned first and carried out afterwards, so that a
//! fill-or-kill order that falls short has changed nothing.

use std::mem;

use foldhash::HashMap;
use tidewater_types::action::SelfTrade;
use tidewater_types::balance::FillKind;
use tidewater_types::block::{Fill, OrderRef, Party, Removal};
use tidewater_types::fees::FeeRates;
use tidewater_types::{AccountId, MarketId, Money, Price, Side, Size};

use super::Trading;
use super::allowances::{Allowances, Trader};
use super::order::Resting;
use crate::accounts::{Ledger, Maker};
use crate::limits::sized;
use crate::scope::Scope;
use crate::store::{Keyed, Slot};

/// A plan loads what the first so many of its steps will change. A longer one may never be carried out, so it loads no more until it is.
const LOADED_AHEAD: usize = sized(32, 2);

/// A taker that must meet more orders than this loads their rows ahead.
const LONG_WALK: u64 = 4;

pub struct Taker {
    pub account: AccountId,
    pub position: Slot,
    /// `None` if the venue trades for the account.
    pub order: Option<OrderRef>,
    /// That pays no trading fee.
    pub is_liquidation: bool,
    pub market: MarketId,
    pub side: Side,
    pub limit: Price,
    pub lots: u64,
    pub self_trade: SelfTrade,
    /// The orders of those who hold this side are not filled. All but their exits are removed.
    pub staying: Option<Side>,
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
    /// It stopped because no more orders were paid for.
    pub is_cut: bool,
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
    /// The last order that it met is one with which it may not trade.
    pub is_barred: bool,
    allowances: Allowances,
    rooms: super::total_value::Rooms,
    /// It ends where the taker's loss limit does.
    pub is_over_budget: bool,
}

impl Trading<'_> {
    /// Works out what `taker` would do to at most `most` resting orders, and passes those that have ended. Of those
    /// that cost something it meets at most `paid_for`. A taker that only closes may be given the side of the
    /// `winners`, and then ends before a fill that would change a position on it.
    pub fn plan(&mut self, taker: &Taker, most: usize, paid_for: usize, winners: Option<Side>) -> Reach {
        let mut plan = mem::take(&mut self.books.plan);
        let Plan { steps, makers, is_barred, allowances, rooms, is_over_budget } = &mut plan;
        (*is_barred, *is_over_budget) = (false, false);
        let losses = self.access.grants().losses();
        if losses.any() {
            allowances.clear();
        }
        steps.clear();
        makers.clear();
        rooms.clear();
        self.accounts.prefetch_account(taker.account);
        let (mut reach, mut ended) = (Reach::default(), Vec::new());
        let (book, mut price) = ((taker.market, taker.side.opposite()), None);
        let barred = self.barred_owner(taker);
        let is_long = taker.lots > LONG_WALK * u64::from(self.books.levels.largest(book.0, book.1).0);
        'levels: while let Some((next, level)) =
            self.books.levels.next_level(&mut self.books.orders, book, price, taker.limit)
        {
            price = Some(next);
            for slot in self.books.levels.in_turn(&self.books.orders, level, is_long || self.any_passable()) {
                if self.is_passable(&self.books.orders[slot]) {
                    ended.push(slot);
                    continue;
                }
                if reach.orders_met == most {
                    reach.stopped = true;
                    break 'levels;
                }
                let order = &self.books.orders[slot];
                let overdue = self.books.why_due(self.access, order).or_else(|| {
                    (order.is_noted() && self.books.expiries.has_passed(order.name(), self.now))
                        .then_some(Removal::EXPIRED)
                });
                if overdue.is_none() && reach.orders_met - reach.orders_overdue == paid_for {
                    (reach.stopped, reach.is_cut) = (true, true);
                    break 'levels;
                }
                reach.orders_met += 1;
                if steps.len() < LOADED_AHEAD {
                    self.prefetch_step(order);
                }
                if let Some(cause) = overdue {
                    reach.orders_overdue += 1;
                    steps.push(Step::Remove(slot, cause));
                } else if self.is_self_trade(taker, barred, order) {
                    if taker.self_trade != SelfTrade::CancelIncoming {
                        steps.push(Step::Remove(slot, Removal::SelfTrade));
                    }
                    reach.stopped = taker.self_trade != SelfTrade::CancelResting;
                } else if taker.staying.is_some_and(|it| {
                    self.accounts.position_in(order.account, order.market).side() == Some(it)
                }) {
                    // A stop that has fired still protects what deleveraging leaves.
                    if !self.books.is_exit(order) {
                        steps.push(Step::Remove(slot, Removal::Margin));
                    }
                } else {
                    let maker = makers.entry(order.account).or_insert_with(|| {
                        let open =
                            || self.books.eviction.open_position(self.accounts, order.account, order.market);
                        let position = order.position().unwrap_or_else(open);
                        let gross =
                            self.books.order_groups.basket_of_mut(order.account).map_or(Some(0), |basket| {
                                basket
                                    .gross(self.markets)
                                    .or_else(|| basket.recount((self.accounts, self.markets)))
                            });
                        Maker::new(self.accounts, self.markets, position, gross)
                    });
                    let has_winner =
                        winners.is_some_and(|side| side != taker.side || side.sign() * maker.lots > 0);
                    let (rates, wanted) = (self.fee_rates(taker, order.account), taker.lots - reach.lots);
                    let at = (&self.markets[taker.market], order.price);
                    let traders = (losses.is_watched(taker.account) || losses.is_watched(order.account))
                        .then(|| self.traders(taker, reach.lots, (order, maker.lots), rates));
                    let [for_taker, for_maker] = traders.map_or([u64::MAX; 2], |traders| {
                        traders.map(|it| allowances.most_lots((losses, self.accounts, self.markets), at, it))
                    });
                    let for_maker = match self.access.grants().totals().has_limit(order.account) {
                        true => for_maker.min(self.most_lots_within_total(order, maker.lots, rooms)),
                        false => for_maker,
                    };
                    let filled = match wanted.min(for_taker).min(for_maker) {
                        0 => Err(Removal::BREACH),
                        allowed => maker.fill(
                            (self.accounts, self.markets),
                            rates.maker_fee_ppm,
                            &order.offer(),
                            allowed,
                            &|| self.books.unnetted_margin((self.accounts, self.markets), order.account),
                        ),
                    };
                    match filled {
                        Err(_) if for_taker == 0 => (reach.stopped, *is_over_budget) = (true, true),
                        Err(cause) => steps.push(Step::Remove(slot, cause)),
                        Ok(_) if has_winner => (reach.stopped, *is_barred) = (true, true),
                        Ok(size) => {
                            let lots = u64::from(size.0);
                            reach.lots += lots;
                            steps.push(Step::Fill(slot, size));
                            traders
                                .into_iter()
                                .flatten()
                                .for_each(|it| allowances.note_fill(losses, at, it, lots));
                            if size == order.remaining {
                            } else if order.reduce_only && maker.lots == 0 {
                                steps.push(Step::Remove(slot, Removal::ReduceOnly));
                            } else if lots < wanted && lots == for_taker {
                                (reach.stopped, *is_over_budget) = (true, true);
                            } else if lots < wanted {
                                steps.push(Step::Remove(slot, Removal::BREACH));
                            }
                        }
                    }
                }
                if reach.stopped || reach.lots == taker.lots {
                    break 'levels;
                }
            }
        }
        self.books.plan = plan;
        if !ended.is_empty() {
            self.pass(ended);
        }
        reach
    }

    /// The taker, which has `filled` so much by the plan so far, and the maker of an order, which then `holds` so much.
    #[inline(never)]
    fn traders(
        &self,
        taker: &Taker,
        filled: u64,
        (order, holds): (&Resting, i64),
        rates: FeeRates,
    ) -> [Trader; 2] {
        let (&Taker { account, side, .. }, sender) = (taker, taker.order.map(|it| it.sender));
        let lots = self.accounts.positions()[taker.position].lots + side.sign() * filled as i64;
        let (maker, fee_ppm) = (Some(order.sender), rates.maker_fee_ppm);
        [
            Trader { account, sender, side, lots, fee_ppm: rates.taker_fee_ppm },
            Trader { account: order.account, sender: maker, side: order.side, lots: holds, fee_ppm },
        ]
    }

    #[inline(always)]
    fn prefetch_step(&self, order: &Resting) {
        self.accounts.prefetch_account(order.account);
        self.books.orders.prefetch_index(self.books.orders.hash(order.id()));
        self.books.prefetch_removal(self.accounts, order, 0);
    }

    /// Carries out the plan just made for `taker`.
    pub fn carry_out(&mut self, taker: &Taker) {
        let mut steps = mem::take(&mut self.books.plan.steps);
        *self.block.traded() = Default::default();
        for (at, step) in steps.iter().enumerate() {
            if let Some(&(Step::Remove(later, _) | Step::Fill(later, _))) = steps.get(at + LOADED_AHEAD) {
                self.books.orders.get(later).inspect(|order| self.prefetch_step(order));
            }
            match *step {
                Step::Remove(slot, cause) => _ = self.remove(self.books.orders[slot].id(), cause),
                Step::Fill(slot, size) => self.fill(taker, slot, size),
            }
        }
        steps.clear();
        self.books.plan.steps = steps;
    }

    /// Books a fill between two positions. `kind` is the taker's, and so is the fee that it returns.
    #[inline]
    pub fn settle(&mut self, fill: Fill, maker: Slot, taker: Slot, kind: FillKind) -> Money {
        let fee = Ledger { accounts: self.accounts, markets: self.markets, block: self.block }
            .settle(fill, maker, taker, kind);
        self.books.reduce_only.note_trade(fill.maker.account, fill.market, fill.taker_side.opposite());
        self.books.reduce_only.note_trade(fill.taker.account, fill.market, fill.taker_side);
        self.access.losses_mut().note_trade(fill.maker.account);
        self.access.losses_mut().note_trade(fill.taker.account);
        self.follow_closings([fill.maker.account, fill.taker.account], fill.market);
        if self.books.stops.any() {
            self.books.stops.note_fill(fill.maker, fill.market, fill.taker_side.opposite(), fill.size);
            self.books.stops.note_fill(fill.taker, fill.market, fill.taker_side, fill.size);
        }
        fee
    }

    /// Call when an incoming order, or the liquidation of a position, has done all its trades.
    pub fn follow_trades(&mut self) {
        self.follow_fills();
        for sender in self.access.take_tripped() {
            self.sweep_all(Scope::of_sender(sender), Removal::Protection);
        }
        self.trim_reduce_only();
    }

    /// A liquidation has no fees, and no rebate is more than its taker pays.
    #[inline]
    fn fee_rates(&self, taker: &Taker, maker: AccountId) -> FeeRates {
        if taker.is_liquidation {
            return FeeRates { maker_fee_ppm: 0, taker_fee_ppm: 0 };
        }
        let of = |account| {
            FeeRates::in_market(&self.markets[taker.market].spec, self.access.fees_of(self.accounts, account))
        };
        let taker_fee_ppm = of(taker.account).taker_fee_ppm;
        FeeRates { maker_fee_ppm: of(maker).maker_fee_ppm.max(-taker_fee_ppm), taker_fee_ppm }
    }

    fn fill(&mut self, taker: &Taker, slot: Slot, size: Size) {
        let order = self.books.orders[slot];
        let ends_early = order.reduce_only
            && size == order.remaining
            && self.books.notes.by_id(order.name()).is_some_and(|note| note.is_cut);
        if self.books.labels.any() {
            for name in taker.order.into_iter().chain([order.name()]) {
                self.books.labels.of(name).inspect(|&label| self.access.hold_label(name, label, self.now));
            }
        }
        self.reduce(slot, size);
        let market = &self.markets[taker.market];
        self.access.note_fill(order.sender, market.lot_value(order.price) * i128::from(size.0), self.now);
        let (rates, kind) = (
            self.fee_rates(taker, order.account),
            if taker.is_liquidation { FillKind::Liquidation } else { FillKind::Trade },
        );
        let [maker_fee, taker_fee] = [rates.maker_fee_ppm, rates.taker_fee_ppm]
            .map(|ppm| Money(market.fee(order.price, size.0.into(), ppm)));
        let fill = Fill {
            market: taker.market,
            price: order.price,
            size,
            taker_side: taker.side,
            maker: Party { account: order.account, order: Some(order.name()), fee: maker_fee },
            taker: Party { account: taker.account, order: taker.order, fee: taker_fee },
        };
        let position = order.position().unwrap_or_else(|| self.position(order.account, order.market));
        let paid = self.settle(fill, position, taker.position, kind);
        self.block.traded().add(taker.market, order.price, size, paid);
        // A client that does not follow `Reduced` records would take the order to rest on.
        if ends_early {
            Resting { remaining: Size(0), ..order }.record_removal(self.block, Removal::ReduceOnly);
        }
    }
}
