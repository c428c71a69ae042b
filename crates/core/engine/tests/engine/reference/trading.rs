//! Orders and fills.

use tidewater_types::Rejection::*;
use tidewater_types::TimeInForce::*;
use tidewater_types::action::SelfTrade;
use tidewater_types::balance::{Cause, FillKind};
use tidewater_types::block::{Fill, OrderRef, Party, Record, Removal};
use tidewater_types::*;

use super::risk::{BILLION, ceil};
use super::{CancelAll, Exchange, Open, ensure};

pub fn direction(side: Side) -> i128 {
    match side {
        Side::Buy => 1,
        Side::Sell => -1,
    }
}

/// Whose turn it is to take, and how far it will go.
pub struct Take {
    pub name: Option<OrderRef>,
    pub account: AccountId,
    pub market: MarketId,
    pub side: Side,
    pub limit: i128,
    pub size: i128,
    pub self_trade: SelfTrade,
    pub is_liquidation: bool,
    pub removes_winners: bool,
    pub only_closes: bool,
}

#[derive(PartialEq)]
pub enum Ending {
    MetItself,
    Cut,
    /// By a fill that would change a winner's position, after so many other orders.
    Barred(u32),
    /// By its sender's loss limit.
    OverBudget,
}

impl Open {
    pub fn is_under(&self, (sender, account, market, key): &CancelAll) -> bool {
        [None, Some(self.name.sender)].contains(sender)
            && [None, Some(self.order.account)].contains(account)
            && [None, Some(self.order.market)].contains(market)
            && self.name.key < *key
    }
}

impl Exchange {
    pub fn check_trader(&self, sender: SenderId, order: &Order) -> Result<(), Rejection> {
        let grant = self
            .grants
            .get(&(order.account, sender))
            .filter(|_| self.is_agent(order.account, sender) && !self.supervises(order.account, sender));
        let is_granted =
            grant.is_some_and(|(markets, _)| markets.is_empty() || markets.contains(&order.market));
        ensure(self.owner(order.account)? == sender || is_granted, NotAuthorised)?;
        self.check_not_removed(sender)?;
        self.check_market(order.market)
    }

    pub fn fee(&self, market: MarketId, price: i128, size: i128, ppm: i32) -> i128 {
        ceil(price * size * self.market(market).tick() * i128::from(ppm), 1_000_000)
    }

    /// The index of the first order that a taker on `side` would meet.
    pub fn best_against(&self, market: MarketId, side: Side) -> Option<usize> {
        self.best_among(market, side, |_| true)
    }

    fn best_among(&self, market: MarketId, side: Side, counts: impl Fn(&Open) -> bool) -> Option<usize> {
        (0..self.open.len())
            .filter(|&at| counts(&self.open[at]))
            .filter(|&at| self.open[at].order.market == market && self.open[at].order.side != side)
            .min_by_key(|&at| {
                let Open { name, order } = self.open[at];
                (direction(side) * i128::from(order.price.0), self.arrivals.of(name).place_in_queue())
            })
    }

    fn next_match(&self, take: &Take) -> Option<usize> {
        let is_within =
            |&at: &usize| direction(take.side) * (take.limit - i128::from(self.open[at].order.price.0)) >= 0;
        let is_passed_over = |it: &Open| {
            take.removes_winners
                && self.exits.contains(&it.name)
                && self.is_winner(self.holder(it.order.account, take.market), take.market)
        };
        self.best_among(take.market, take.side, |it| !is_passed_over(it)).filter(is_within)
    }

    pub fn limit_price(&self, order: &Order) -> Result<i128, Rejection> {
        let Order { market, side, time_in_force, .. } = *order;
        self.check_trading(market)?;

        let (spec, mark, sign) =
            (self.market(market).spec.clone(), self.market(market).mark, direction(side));
        let mut limit = i128::from(order.price.0);
        if time_in_force == Market {
            limit =
                (mark + sign * (mark * limit.min(spec.band_bps.into()) / 10_000)).clamp(1, u32::MAX.into());
        }
        ensure(limit != 0, OutOfRange)?;
        ensure(sign * (limit - mark) * 10_000 <= mark * i128::from(spec.band_bps), PriceBand)?;
        Ok(limit)
    }

    /// The position on the order's side, if it filled with all others there.
    pub fn reached(&self, order @ &Order { account, market, side, .. }: &Order) -> i128 {
        let against = -direction(side) * self.size(self.holder(account, market), market);
        let reached = self.open_size(account, market, side) + i128::from(order.size.0) - against;
        let is_opening = |it: &&Open| {
            (it.order.account, it.order.market, it.order.side) == (account, market, side)
                && !it.order.reduce_only
        };
        let opening: i128 =
            self.open.iter().filter(is_opening).map(|open| i128::from(open.order.size.0)).sum();
        if order.reduce_only { reached.min(opening - against.min(0)) } else { reached }
    }

    pub fn check_grant(&self, sender: SenderId, order: &Order, limit: i128) -> Result<(), Rejection> {
        let (&Order { account, market, side, .. }, size) = (order, i128::from(order.size.0));
        let (mark, sign) = (self.market(market).mark, direction(side));
        if !order.reduce_only {
            self.check_unbreached((account, sender))?;
        }
        let limits = self.limits.get(&(account, sender)).copied().unwrap_or_default();
        let fits = |lots: i128, most: Option<Money>| {
            lots * self.market(market).lot() <= most.map_or(i128::MAX, |most| most.0)
        };
        ensure(fits(size, limits.max_order_value), GrantLimit)?;
        ensure(fits(self.reached(order), limits.max_position_value), GrantLimit)?;
        ensure(
            sign * (limit - mark) * 10_000 <= mark * i128::from(limits.max_distance_bps.unwrap_or(u16::MAX)),
            GrantLimit,
        )
    }

    pub fn place(&mut self, name: OrderRef, mut order: Order) -> Result<Effect, Rejection> {
        let Order { account, market, side, time_in_force, self_trade, .. } = order;
        let inherited = self.filled(name);
        if inherited > 0 && inherited >= order.size.0 {
            return Ok(Effect::Placed { market, filled: Size(0), resting: Size(0) });
        }
        let limit = self.afforded(&order, self.limit_price(&order)?);
        let (spec, sign) = (self.market(market).spec.clone(), direction(side));

        ensure(order.size.0 != 0 && (order.reduce_only || order.size >= spec.min_size), TooSmall)?;
        let against = -sign * self.size(self.holder(account, market), market);
        let mut size = i128::from(order.size.0 - inherited);
        if order.reduce_only {
            ensure(against > 0, WouldNotReduce)?;
            size = size.min(against);
        } else if self.leverages.reduce_only.contains(&market) {
            ensure(self.open_size(account, market, side) + size <= against, WouldNotReduce)?;
        }
        order.size = Size(size as u32);

        self.check_grant(name.sender, &order, limit)?;
        self.check_total(name.sender, &order)?;

        self.check_margin(order, limit)?;

        let only_closes = order.reduce_only && time_in_force != FillOrKill;
        let take = Take {
            name: Some(name),
            account,
            market,
            side,
            limit,
            size,
            self_trade,
            is_liquidation: false,
            removes_winners: false,
            only_closes,
        };
        let paid_for = self.cut_at.get(&name).and_then(|cost| match time_in_force {
            FillOrKill => Some((cost + 31) / 4),
            _ => (!order.reduce_only).then_some((cost + 31) / 8),
        });
        ensure(time_in_force != PostOnly || self.next_match(&take).is_none(), WouldTake)?;
        ensure(self.now >= self.controls.reopens || self.next_match(&take).is_none(), Reopening)?;
        let asked = self.limit_price(&order)?;
        let is_beyond = |it: &Open| {
            let price = sign * i128::from(it.order.price.0);
            it.order.market == market
                && it.order.side != side
                && !self.is_own(&take, it.order.account)
                && sign * limit < price
                && price <= sign * asked
        };
        let is_held_by_stale =
            time_in_force == ImmediateOrCancel && self.stale_value(self.holder(account, market)) > 0;
        if self.open.iter().any(is_beyond)
            && (time_in_force != Market && !is_held_by_stale || size > against)
            && matches!(self.clone().take_within(&take, paid_for), (filled, None) if filled < size)
        {
            self.check_grant(name.sender, &order, asked)?;
            self.check_margin(order, asked)?;
        }
        if self.next_match(&take).is_some() || time_in_force == FillOrKill {
            let mut trial = self.clone();
            let (filled, ending) = trial.take_within(&take, paid_for);
            ensure(
                ending != Some(Ending::OverBudget) || filled > 0 && time_in_force != FillOrKill,
                LossLimit,
            )?;
            let shortfall = if ending == Some(Ending::Cut) { Overloaded } else { CannotFill };
            ensure(filled == size || time_in_force != FillOrKill, shortfall)?;
            let (open, terms) = (trial.open_interest(market), self.market(market));
            ensure(
                !trial.has_other_winners_than(self, market) && ending != Some(Ending::Barred(0)),
                OpenInterest,
            )?;
            ensure(
                open <= self.open_interest(market) || open * terms.lot() <= terms.max_open_interest,
                OpenInterest,
            )?;
        }
        let (filled, ending) = self.take_within(&take, paid_for);
        assert_eq!(ending == Some(Ending::Cut), self.cut_at.contains_key(&name), "{name:?}");
        self.was_barred = matches!(ending, Some(Ending::Barred(_) | Ending::OverBudget));
        self.follow_trades();
        let rests = matches!(time_in_force, GoodTillCancelled | PostOnly) && ending.is_none();
        order.size = Size(if rests { (size - filled) as u32 } else { 0 });
        if order.size.0 > 0 && order.reduce_only {
            let mut trial = self.clone();
            trial.open.push(Open { name, order });
            trial.trim_closers();
            order.size =
                trial.open.iter().find(|open| open.name == name).map_or(Size(0), |open| open.order.size);
            ensure(order.size.0 > 0 || filled > 0, WouldNotReduce)?;
        }
        if order.size.0 > 0 {
            self.open.push(Open { name, order });
            self.add_filled(name, filled as u32);
            self.trim_closers();
        }
        Ok(Effect::Placed { market: order.market, filled: Size(filled as u32), resting: order.size })
    }

    fn has_other_winners_than(&self, before: &Self, market: MarketId) -> bool {
        let side = before.market(market).doubted_move().signum();
        let winning = |exchange: &Self, it| (exchange.size(it, market) * side).max(0);
        self.account_ids().into_iter().any(|it| winning(self, it) != winning(before, it))
    }

    pub fn rates_of(&self, account: AccountId) -> Option<fees::FeeRates> {
        self.own_fees.get(&self.senders[self.account(account).owner.0 as usize].1).copied().flatten()
    }

    fn is_own(&self, take: &Take, account: AccountId) -> bool {
        let owner = self.account(account).owner;
        let is_as_one = !take.is_liquidation && self.as_one.get(&owner).is_some_and(|it| it.1);
        account == take.account || is_as_one && self.owner(take.account) == Ok(owner)
    }

    /// The size filled, and what ended the taker early.
    pub fn take(&mut self, take: &Take) -> (i128, Option<Ending>) {
        self.take_within(take, None)
    }

    /// It meets no more orders than are `paid_for`.
    fn take_within(&mut self, take: &Take, paid_for: Option<u32>) -> (i128, Option<Ending>) {
        let (mut filled, mut met) = (0, 0);
        while filled < take.size
            && let Some(at) = self.next_match(take)
        {
            if paid_for == Some(met) {
                return (filled, Some(Ending::Cut));
            }
            met += 1;
            let Open { name, order } = self.open[at].clone();
            if self.is_own(take, order.account) {
                match take.self_trade {
                    SelfTrade::CancelIncoming => return (filled, Some(Ending::MetItself)),
                    SelfTrade::CancelResting => self.drop_order(at, Removal::SelfTrade),
                    SelfTrade::CancelBoth => {
                        self.drop_order(at, Removal::SelfTrade);
                        return (filled, Some(Ending::MetItself));
                    }
                }
                continue;
            }
            if take.removes_winners && self.is_winner(self.holder(order.account, take.market), take.market) {
                self.drop_order(at, Removal::Margin);
                continue;
            }
            let spec = &self.market(take.market).spec;
            let own = |it| self.rates_of(it);
            let mut rates =
                if take.is_liquidation { [0; 2] } else { [spec.maker_fee_ppm, spec.taker_fee_ppm] };
            own(order.account).inspect(|it| rates[0] = rates[0].min(it.maker_fee_ppm));
            own(take.account).inspect(|it| rates[1] = rates[1].min(it.taker_fee_ppm));
            rates[0] = rates[0].max(-rates[1]);
            let allowance = |account, sender, side, ppm| {
                self.allowance((account, sender), (take.market, side), order.price, ppm)
            };
            let for_taker =
                take.name.map_or(i128::MAX, |it| allowance(take.account, it.sender, take.side, rates[1]));
            let for_maker = allowance(order.account, name.sender, order.side, rates[0])
                .min(self.room_in_total((order.account, name.sender), (take.market, order.side)));
            if for_taker == 0 {
                return (filled, Some(Ending::OverBudget));
            }
            if for_maker == 0 {
                self.drop_order(at, Removal::BREACH);
                continue;
            }
            let mut size = (take.size - filled).min(order.size.0.into()).min(for_taker).min(for_maker);
            if order.reduce_only {
                size = size.min(
                    -direction(order.side) * self.size(self.holder(order.account, take.market), take.market),
                );
            }
            if size <= 0 {
                self.drop_order(at, Removal::ReduceOnly);
                continue;
            }
            let fee = |ppm| Money(self.fee(take.market, order.price.0.into(), size, ppm));
            let fill = Fill {
                market: take.market,
                price: order.price,
                size: Size(size as u32),
                taker_side: take.side,
                maker: Party { account: order.account, order: Some(name), fee: fee(rates[0]) },
                taker: Party { account: take.account, order: take.name, fee: fee(rates[1]) },
            };
            let before = self.clone();
            self.fill(
                fill,
                [FillKind::Trade, if take.is_liquidation { FillKind::Liquidation } else { FillKind::Trade }],
            );
            if !self.was_safe(&before, &fill) {
                *self = before;
                self.drop_order(at, Removal::Margin);
                continue;
            }
            if take.only_closes && self.has_other_winners_than(&before, take.market) {
                *self = before;
                return (filled, Some(Ending::Barred(met - 1)));
            }
            filled += size;
            self.open[at].order.size.0 -= fill.size.0;
            self.add_filled(name, fill.size.0);
            self.count_fill(name.sender, size * i128::from(order.price.0) * self.market(take.market).tick());
            if self.open[at].order.size.0 == 0 && self.cut.contains(&name) {
                self.drop_order(at, Removal::ReduceOnly);
            } else if self.open[at].order.size.0 == 0 {
                self.open.remove(at);
            } else if order.reduce_only
                && self.size(self.holder(order.account, take.market), take.market) == 0
            {
                self.drop_order(at, Removal::ReduceOnly);
            } else if filled < take.size && size == for_taker {
                return (filled, Some(Ending::OverBudget));
            } else if filled < take.size {
                self.drop_order(at, Removal::BREACH);
            }
        }
        (filled, None)
    }

    pub fn drop_order(&mut self, at: usize, cause: Removal) {
        let open = self.open.remove(at);
        self.note_removal(&open, cause);
    }

    /// What the maker and the taker would gain by a fill at the settled value, before their fees. Each position is rounded up.
    fn settled_gains(&self, fill: &Fill) -> [i128; 2] {
        let terms = self.market(fill.market);
        let worth = |size: i128| ceil(size * (terms.lot() * BILLION - terms.doubted_move()), BILLION);
        let taken = direction(fill.taker_side) * i128::from(fill.size.0);
        [(fill.maker, -taken), (fill.taker, taken)].map(|(party, bought)| {
            let size = self.size(self.holder(party.account, fill.market), fill.market);
            worth(size + bought) - worth(size) - bought * i128::from(fill.price.0) * terms.tick()
        })
    }

    /// `kinds` are the maker's and the taker's.
    pub fn fill(&mut self, mut fill: Fill, kinds: [FillKind; 2]) {
        let (planned, [made, taken]) = (fill, self.settled_gains(&fill));
        let fees = fill.maker.fee.0 + fill.taker.fee.0;
        if made + taken > fees {
            if made > fill.maker.fee.0 { &mut fill.maker } else { &mut fill.taker }.fee.0 += 1;
        }
        if fill.maker.order.is_some() {
            self.market_mut(fill.market).cover += (fees - (made + taken).max(0)).max(0);
        }
        if kinds[1] == FillKind::Liquidation {
            let mark =
                block::Mark { market: fill.market, price: Price(self.market(fill.market).mark as u32) };
            self.records.push(Record::Mark(later::Delimited(mark)));
        }
        self.records.push(Record::Fill(fill));
        self.unfollowed.push(fill);
        let value = i128::from(fill.price.0) * self.market(fill.market).tick();
        let bought = direction(fill.taker_side) * i128::from(fill.size.0);
        let mut followed = Vec::new();
        for (party, mut bought, kind) in [(fill.maker, -bought, kinds[0]), (fill.taker, bought, kinds[1])] {
            let (mut profit, holder) = (0, self.holder(party.account, fill.market));
            followed.push((party, self.earlier(holder, fill.market), kind == FillKind::Liquidation));
            let account = self.account_mut(holder);
            let (mut size, mut cost) = account.positions.remove(&fill.market).unwrap_or((0, 0));
            if size * bought < 0 {
                let closed = size.signum() * size.abs().min(bought.abs());
                let its_cost = cost * closed / size;
                profit = closed * value - its_cost;
                (size, cost, bought) = (size - closed, cost - its_cost, bought + closed);
            }
            if size + bought != 0 {
                account.positions.insert(fill.market, (size + bought, cost + bought * value));
            }
            let cause = Cause::Fill { market: fill.market, kind, profit: Money(profit) };
            self.credit(holder, profit - party.fee.0, cause);
            self.fees += party.fee.0;
        }
        for ((party, was, is_liquidated), planned) in followed.into_iter().zip([planned.maker, planned.taker])
        {
            self.follow_fill(&fill, (party, planned.fee), was, is_liquidated);
        }
        self.forget_closed_positions();
    }
}
