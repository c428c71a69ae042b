//! Grants' budgets, and the positions that the venue closes. It keeps every figure of equity that it has seen.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_types::Rejection::*;
use tidewater_types::action::SelfTrade;
use tidewater_types::block::{Record, Removal};
use tidewater_types::grants::{
    Breach, Budget, Closed, Closure, Delegation, Dismissal, FullGrant, Lift, LossLimit, OnBreach,
};
use tidewater_types::later::Delimited;
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::*;

use super::actions::in_turns;
use super::trading::{Ending, Take, direction};
use super::{Exchange, ensure};

const HOUR_MS: u64 = 3_600_000;

type Pair = (AccountId, SenderId);
/// A position, and the agent that is the cause of its closing.
type Cause = (AccountId, MarketId, Option<SenderId>);

#[derive(Clone)]
struct Day {
    limit: LossLimit,
    /// Each hour with the account's best profit in it.
    profits: BTreeMap<u64, i128>,
    breach: Option<Breach>,
}

#[derive(Clone, Copy)]
struct Closing {
    is_request: bool,
    /// What is left, negative if short.
    size: i128,
    slippage_bps: u16,
    due: u64,
    misses: u32,
}

#[derive(Clone, Default)]
pub struct Budgets {
    /// These three count only while their grants are in force.
    totals: BTreeMap<Pair, Option<Money>>,
    days: BTreeMap<Pair, Day>,
    set_leverage: BTreeSet<Pair>,
    /// Deposits and transfers in, less all that went out.
    pub paid_in: BTreeMap<AccountId, i128>,
    closings: BTreeMap<Cause, Closing>,
}

impl Exchange {
    fn profit(&self, account: AccountId) -> i128 {
        let equity: i128 = self.pockets_of(account).chain([account]).map(|it| self.equity(it)).sum();
        equity - self.budgets.paid_in.get(&account).unwrap_or(&0)
    }

    fn day(&self, pair @ (account, agent): Pair) -> Option<&Day> {
        self.budgets.days.get(&pair).filter(|_| self.is_agent(account, agent))
    }

    fn lost(&self, account: AccountId, day: &Day) -> i128 {
        day.profits.values().max().unwrap() - self.profit(account)
    }

    fn new_day(&self, account: AccountId, limit: LossLimit) -> Day {
        Day { limit, profits: [(self.now / HOUR_MS, self.profit(account))].into(), breach: None }
    }

    pub fn check_unbreached(&self, pair: Pair) -> Result<(), Rejection> {
        ensure(self.day(pair).is_none_or(|it| it.breach.is_none()), Rejection::LossLimit)
    }

    pub fn check_may_set_leverage(&self, pair @ (account, agent): Pair) -> Result<(), Rejection> {
        ensure(
            !self.is_agent(account, agent) || self.budgets.set_leverage.contains(&pair),
            LeverageNotGranted,
        )?;
        self.check_unbreached(pair)
    }

    /// Call as a grant succeeds, while the one before it is still there.
    pub fn set_budget(&mut self, it: &Delegation) {
        let pair = (it.account, it.agent);
        let was_frozen =
            self.day(pair).is_some_and(|day| day.breach.is_some() && day.limit.on_breach != OnBreach::Close);
        let loss = it.budget.loss.filter(|_| self.check_not_removed(it.agent).is_ok());
        let day = loss.map(|limit| match self.day(pair) {
            Some(day) => Day { limit, ..day.clone() },
            None => self.new_day(it.account, limit),
        });
        if let Some(Day { limit, breach: Some(_), .. }) = day {
            self.budgets.closings.retain(|cause, closing| {
                let is_its = (cause.0, cause.2) == (it.account, Some(it.agent));
                closing.slippage_bps = if is_its { limit.max_slippage_bps } else { closing.slippage_bps };
                !is_its || limit.on_breach == OnBreach::Close
            });
        }
        if let Some(limit) = loss.filter(|limit| was_frozen && limit.on_breach == OnBreach::Close) {
            let markets = if it.markets.is_empty() { self.market_ids() } else { it.markets.clone() };
            self.begin_closing(it.account, Some(it.agent), &markets, (limit.max_slippage_bps, true));
        }
        self.budgets.days.remove(&pair);
        self.budgets.days.extend(day.map(|day| (pair, day)));
        let implied =
            |it: LossLimit| it.max_loss.0.saturating_mul(10_000) / i128::from(it.max_slippage_bps).max(100);
        self.budgets
            .totals
            .insert(pair, it.budget.max_total_value.or(it.budget.loss.map(implied).map(Money)));
        self.budgets.set_leverage.remove(&pair);
        self.budgets.set_leverage.extend(it.may_set_leverage.then_some(pair));
    }

    fn markets_of(&self, pair @ (account, agent): Pair) -> Vec<MarketId> {
        let (listed, all) = (&self.grants[&pair].0, self.market_ids().into_iter());
        all.filter(|it| !self.supervises(account, agent) && (listed.is_empty() || listed.contains(it)))
            .collect()
    }

    fn largest(&self, account: AccountId, market: MarketId) -> i128 {
        let size = self.size(self.holder(account, market), market);
        let [bids, asks] = [Side::Buy, Side::Sell].map(|side| self.open_size(account, market, side));
        (size + bids).abs().max((size - asks).abs())
    }

    fn total_value(&self, pair: Pair) -> i128 {
        self.markets_of(pair).into_iter().map(|it| self.largest(pair.0, it) * self.market(it).lot()).sum()
    }

    pub fn check_total(&self, sender: SenderId, order: &Order) -> Result<(), Rejection> {
        let (&Order { account, market, .. }, pair) = (order, (order.account, sender));
        let Some(Some(most)) = self.budgets.totals.get(&pair).filter(|_| self.is_agent(account, sender))
        else {
            return Ok(());
        };
        let (reached, size) = (self.reached(order), self.size(self.holder(account, market), market));
        let added = (reached - self.largest(account, market)).max(0) * self.market(market).lot();
        ensure(reached <= size.abs() || self.total_value(pair) + added <= most.0, TotalValue)
    }

    /// The most lots that this sender may trade for the account at this price.
    pub fn allowance(
        &self,
        pair: Pair,
        (market, side): (MarketId, Side),
        price: Price,
        fee_ppm: i32,
    ) -> i128 {
        let Some(day) = self.day(pair) else { return i128::MAX };
        let (terms, price) = (self.market(market), i128::from(price.0));
        let through_mark = direction(side) * (price - terms.mark);
        let each = through_mark * terms.tick() + self.fee(market, price, 1, fee_ppm);
        let left = day.limit.max_loss.0.saturating_sub(self.lost(pair.0, day));
        let bps = day.limit.max_slippage_bps.min(terms.spec.band_bps);
        let is_near = through_mark * 10_000 <= terms.mark * i128::from(bps);
        let closable =
            if is_near { -direction(side) * self.size(self.holder(pair.0, market), market) } else { 0 };
        closable.max(match () {
            () if left <= 0 => 0,
            () if each <= 0 => i128::MAX,
            () => (left - 1) / each + 1,
        })
    }

    /// The most lots of a resting order that may fill within its sender's total value.
    pub fn room_in_total(&self, pair @ (account, agent): Pair, (market, side): (MarketId, Side)) -> i128 {
        let Some(Some(most)) = self.budgets.totals.get(&pair).filter(|_| self.is_agent(account, agent))
        else {
            return i128::MAX;
        };
        let size = |it| self.size(self.holder(account, it), it);
        let others = self.markets_of(pair).into_iter().filter(|&it| it != market);
        let left = most.0 - others.map(|it| size(it).abs() * self.market(it).lot()).sum::<i128>();
        let ahead = direction(side) * size(market);
        (left.max(0) / self.market(market).lot()).saturating_sub(ahead).max(0)
    }

    pub fn forget_closed_positions(&mut self) {
        for (cause @ (account, market, _), closing) in self.budgets.closings.clone() {
            if closing.size.signum() * self.size(self.holder(account, market), market) <= 0 {
                self.budgets.closings.insert(cause, Closing { size: 0, ..closing });
            }
        }
    }

    fn begin_closing(
        &mut self,
        account: AccountId,
        agent: Option<SenderId>,
        markets: &[MarketId],
        (slippage_bps, may_narrow): (u16, bool),
    ) {
        for &market in markets {
            let size = self.size(self.holder(account, market), market);
            if size != 0 {
                let cause = (account, market, agent);
                let earlier = self.budgets.closings.get(&cause).filter(|it| it.size != 0 && !may_narrow);
                let slippage_bps = slippage_bps.max(earlier.map_or(0, |it| it.slippage_bps));
                self.budgets.closings.insert(
                    cause,
                    Closing {
                        is_request: agent.is_some_and(|it| self.supervises(account, it)),
                        size,
                        slippage_bps,
                        due: 0,
                        misses: 0,
                    },
                );
            }
        }
    }

    fn check_losses(&mut self) {
        let (hour, mut breaches) = (self.now / HOUR_MS, Vec::new());
        for pair @ (account, agent) in Vec::from_iter(self.budgets.days.keys().copied()) {
            let Some(day @ &Day { limit, breach, .. }) = self.day(pair) else { continue };
            let (loss, profit) = (Money(self.lost(account, day)), self.profit(account));
            if breach.is_none() && loss >= limit.max_loss {
                breaches.push(Breach { account, agent, time: self.now, loss, limit });
            }
            let profits = &mut self.budgets.days.get_mut(&pair).unwrap().profits;
            profits.entry(hour).and_modify(|best| *best = profit.max(*best)).or_insert(profit);
            profits.retain(|&then, _| hour - then <= 24);
        }
        for breach @ Breach { account, agent, limit, .. } in breaches {
            self.budgets.days.get_mut(&(account, agent)).unwrap().breach = Some(breach);
            self.records.push(Record::Breach(Delimited(breach.into())));
            if limit.on_breach == OnBreach::Close {
                self.begin_closing(
                    account,
                    Some(agent),
                    &self.markets_of((account, agent)),
                    (limit.max_slippage_bps, false),
                );
            }
            self.sweep(Removal::BREACH, |it| (it.order.account, it.name.sender) == (account, agent));
        }
    }

    pub fn enforce_budgets(&mut self) {
        self.check_losses();
        let due =
            self.budgets.closings.iter().map(|(&cause, it)| (it.due, cause)).filter(|it| it.0 <= self.now);
        let holder = |cause: Cause| self.senders[self.account(cause.0).owner.0 as usize].1;
        in_turns(due.collect(), holder).into_iter().for_each(|(_, cause)| self.try_closing(cause));
        self.check_losses();
    }

    fn try_closing(&mut self, position @ (account, market, agent): Cause) {
        let closing = self.budgets.closings.remove(&position).unwrap();
        let side = if closing.size > 0 { Side::Sell } else { Side::Buy };
        let held = -direction(side) * self.size(self.holder(account, market), market);
        let size = held.clamp(0, closing.size.abs());
        let order = Order {
            account,
            market,
            side,
            time_in_force: TimeInForce::Market,
            reduce_only: true,
            self_trade: SelfTrade::CancelResting,
            price: Price(closing.slippage_bps.into()),
            size: Size(size.min(u32::MAX.into()) as u32),
        };
        let filled = if size > 0 && self.may_fire(&order) { self.close(order).unwrap_or(0) } else { 0 };
        for (_, it) in self.budgets.closings.iter_mut().filter(|it| (it.0.0, it.0.1) == (account, market)) {
            it.size = it.size.signum() * (it.size.abs() - filled).max(0);
        }
        if filled < size {
            let misses = if filled > 0 { 0 } else { closing.misses };
            let (size, due) =
                ((size - filled) * closing.size.signum(), self.now.saturating_add(100 << misses.min(4)));
            self.budgets.closings.insert(position, Closing { size, due, misses: misses + 1, ..closing });
        }
        if filled > 0 || size == 0 {
            let agent = agent.filter(|_| !closing.is_request);
            let closed =
                Closed { account, market, agent, filled: filled as u64, left: (size - filled) as u64 };
            self.records.push(Record::Closed(Delimited(closed)));
        }
    }

    fn close(
        &mut self,
        order @ Order { account, market, side, self_trade, .. }: Order,
    ) -> Result<i128, Rejection> {
        let limit = self.afforded(&order, self.limit_price(&order)?);
        self.check_margin(order, limit)?;
        let (mut trial, size) = (self.clone(), order.size.0.into());
        let (filled, ending) = trial.take(&Take {
            name: None,
            account,
            market,
            side,
            limit,
            size,
            self_trade,
            is_liquidation: false,
            removes_winners: false,
            only_closes: true,
        });
        ensure(ending != Some(Ending::Barred(0)), OpenInterest)?;
        *self = trial;
        self.follow_trades();
        Ok(filled)
    }

    fn check_closer(&self, sender: SenderId, account: AccountId, slippage_bps: u16) -> Result<(), Rejection> {
        let is_owner = self.owner(account)? == sender;
        ensure(is_owner || self.supervises(account, sender), NotAuthorised)?;
        ensure(is_owner || slippage_bps <= 100, GrantLimit)
    }

    fn check_trades(&self, (account, agent): Pair) -> Result<(), Rejection> {
        ensure(self.is_agent(account, agent) && !self.supervises(account, agent), NoGrant)
    }

    pub fn lift(&mut self, sender: SenderId, Lift { account, agent }: Lift) -> Result<(), Rejection> {
        ensure(self.owner(account)? == sender, NotAuthorised)?;
        self.check_trades((account, agent))?;
        if let Some(day) = self.day((account, agent)).filter(|it| it.breach.is_some()) {
            self.budgets.days.insert((account, agent), self.new_day(account, day.limit));
        }
        self.budgets.closings.retain(|cause, _| (cause.0, cause.2) != (account, Some(agent)));
        Ok(())
    }

    pub fn close_positions(&mut self, sender: SenderId, it: &Closure) -> Result<(), Rejection> {
        self.check_closer(sender, it.account, it.max_slippage_bps)?;
        it.markets.iter().try_for_each(|&market| self.check_market(market))?;
        let markets = if it.markets.is_empty() { self.market_ids() } else { it.markets.clone() };
        self.begin_closing(
            it.account,
            self.supervises(it.account, sender).then_some(sender),
            &markets,
            (it.max_slippage_bps, self.owner(it.account)? == sender),
        );
        Ok(())
    }

    pub fn dismiss(
        &mut self,
        entry: &Entry,
        it @ Dismissal { account, agent, .. }: Dismissal,
    ) -> Result<Effect, Rejection> {
        self.check_closer(entry.sender, account, it.max_slippage_bps)?;
        self.check_trades((account, agent))?;
        self.begin_closing(
            account,
            Some(agent),
            &self.markets_of((account, agent)),
            (it.max_slippage_bps, self.owner(account)? == entry.sender),
        );
        self.act(&Entry { action: Action::Revoke { account, agent }, ..*entry }, &mut None)
    }

    fn full_grant(&self, pair @ (account, agent): Pair) -> FullGrant {
        let ((markets, expires), day) = (self.grants[&pair].clone(), self.day(pair));
        let closings = self.budgets.closings.iter();
        FullGrant {
            account,
            agent,
            markets,
            expires,
            is_supervisor: self.supervises(account, agent),
            limits: self.limits.get(&pair).copied().unwrap_or_default(),
            budget: Budget { max_total_value: self.budgets.totals[&pair], loss: day.map(|it| it.limit) },
            may_set_leverage: self.budgets.set_leverage.contains(&pair),
            total_value: Money(self.total_value(pair)),
            loss: day.map(|it| Money(self.lost(account, it).max(0))),
            breach: day.and_then(|it| it.breach),
            closing: closings
                .filter(|(at, _)| (at.0, at.2) == (account, Some(agent)))
                .map(|it| it.0.1)
                .collect(),
        }
    }

    pub fn answers_on_grants(&self, asker: SenderId, height: Height) -> Vec<(Query, Answer)> {
        let answer = |is_wanted: &dyn Fn(Pair) -> bool| {
            let pairs = self.grants.keys().copied().filter(|&it| self.is_agent(it.0, it.1) && is_wanted(it));
            Answer::Grants { height, grants: pairs.map(|it| self.full_grant(it)).collect(), more: false }
        };
        let mut answers = Vec::new();
        for after in [None, Some(AccountId(2))] {
            answers.push((Query::OwnGrants { after }, answer(&|it| it.1 == asker && Some(it.0) > after)));
        }
        for account in (0..self.accounts.len() as u32).map(AccountId) {
            let sees_all =
                asker.0 == 0 || self.owner(account) == Ok(asker) || self.supervises(account, asker);
            let after = account.0.is_multiple_of(3).then_some(SenderId(6));
            let answer = match self.may_read(asker, account) {
                true => answer(&|it| it.0 == account && (sees_all || it.1 == asker) && Some(it.1) > after),
                false => Answer::Error(QueryError::Forbidden),
            };
            answers.push((Query::Grants { account, after }, answer));
        }
        answers
    }
}
