//! Margin, insurance and liquidation.

use std::collections::BTreeSet;

use tidewater_types::action::SelfTrade;
use tidewater_types::balance::FillKind::{self, Deleveraging, Liquidation, Settlement};
use tidewater_types::balance::{BalanceChange, Cause};
use tidewater_types::block::{Fill, Party, Record, Removal};
use tidewater_types::*;

use super::trading::{Take, direction};
use super::{Account, Exchange, Market};

const BILLION: i128 = 1_000_000_000;

pub fn ceil(a: i128, b: i128) -> i128 {
    a / b + i128::from(a % b > 0)
}

fn floor(a: i128, b: i128) -> i128 {
    a / b - i128::from(a % b < 0)
}

impl Market {
    pub fn tick(&self) -> i128 {
        i128::from(self.spec.tick_micros) * i128::from(self.spec.lot_micros) / 1_000_000
    }

    pub fn lot(&self) -> i128 {
        self.mark * self.tick()
    }

    pub fn maintenance(&self) -> i128 {
        ceil(self.lot(), 2 * self.leverage)
    }

    pub fn initial(&self) -> i128 {
        let pending = self.far.last().map_or(0, |price| (price - self.mark).abs());
        ceil(self.lot(), self.spec.max_leverage.into())
            + pending * self.tick()
            + ceil(self.doubted_move().abs(), BILLION)
    }

    fn moved(&self) -> i128 {
        self.lot() * BILLION - self.settled
    }

    /// What a long lot has gained that is in doubt, or a short one if negative, in billionths.
    pub fn doubted_move(&self) -> i128 {
        if self.is_unsettled { self.moved() } else { 0 }
    }
}

impl Exchange {
    pub fn market(&self, market: MarketId) -> &Market {
        &self.markets[usize::from(market.0)]
    }

    pub fn account(&self, account: AccountId) -> &Account {
        &self.accounts[account.0 as usize]
    }

    pub fn market_ids(&self) -> Vec<MarketId> {
        (0..self.markets.len() as u16).map(MarketId).collect()
    }

    pub fn account_ids(&self) -> Vec<AccountId> {
        (0..self.accounts.len() as u32).map(AccountId).collect()
    }

    pub fn is_stale(&self, market: MarketId) -> bool {
        self.market(market).is_stale(self.now)
    }

    pub fn size(&self, account: AccountId, market: MarketId) -> i128 {
        self.account(account).positions.get(&market).map_or(0, |&(size, _)| size)
    }

    pub fn open_size(&self, account: AccountId, market: MarketId, side: Side) -> i128 {
        let orders = self.open.iter().map(|open| open.order);
        let its = orders.filter(|order| (order.account, order.market, order.side) == (account, market, side));
        its.map(|order| i128::from(order.size.0)).sum()
    }

    pub fn equity(&self, account: AccountId) -> i128 {
        let Account { balance, positions, .. } = self.account(account);
        balance
            + positions
                .iter()
                .map(|(&market, (size, cost))| size * self.market(market).lot() - cost)
                .sum::<i128>()
    }

    pub fn initial(&self, account: AccountId) -> i128 {
        let margin = |market| {
            let size = self.size(account, market);
            let long = size + self.open_size(account, market, Side::Buy);
            let short = size - self.open_size(account, market, Side::Sell);
            long.abs().max(short.abs()) * self.market(market).initial()
        };
        self.market_ids().into_iter().map(margin).sum()
    }

    pub fn maintenance(&self, account: AccountId) -> i128 {
        let positions = self.account(account).positions.iter();
        positions.map(|(&market, (size, _))| size.abs() * self.market(market).maintenance()).sum()
    }

    pub fn slack(&self, account: AccountId) -> i128 {
        self.equity(account) - self.maintenance(account)
    }

    pub fn open_interest(&self, market: MarketId) -> i128 {
        self.account_ids().into_iter().map(|account| self.size(account, market).max(0)).sum()
    }

    pub fn position_margin(&self, account: AccountId) -> i128 {
        let positions = self.account(account).positions.iter();
        positions.map(|(&market, (size, _))| size.abs() * self.market(market).initial()).sum()
    }

    /// What the position has gained since its market was settled, if that is not yet.
    fn gain(&self, account: AccountId, market: MarketId) -> i128 {
        floor(self.size(account, market) * self.market(market).doubted_move(), BILLION)
    }

    fn is_winner(&self, account: AccountId, market: MarketId) -> bool {
        self.size(account, market) * self.market(market).doubted_move() > 0
    }

    /// Equity without the doubted profit in the markets that `counts`.
    pub fn firm_equity(&self, account: AccountId, counts: impl Fn(MarketId) -> bool) -> i128 {
        let counted = self.market_ids().into_iter().filter(|&id| counts(id));
        self.equity(account) - counted.map(|id| self.gain(account, id).max(0)).sum::<i128>()
    }

    fn equity_to_liquidate(&self, account: AccountId) -> i128 {
        self.firm_equity(account, |market| !self.liquidates_in(market))
    }

    /// The losing positions of the accounts that have negative equity, with the markets in `held` at their settled values.
    fn unpayable_losses(&self, held: &BTreeSet<MarketId>) -> Vec<(AccountId, MarketId)> {
        let gain = |account, id| floor(self.size(account, id) * self.market(id).moved(), BILLION);
        let mut accounts = self.account_ids();
        accounts.retain(|&it| self.equity(it) < held.iter().map(|&id| gain(it, id)).sum());
        let positions =
            accounts.into_iter().flat_map(|it| self.market_ids().into_iter().map(move |id| (it, id)));
        positions.filter(|&(account, id)| gain(account, id) < 0 && !held.contains(&id)).collect()
    }

    /// Returns the accounts that keep a market unsettled by waiting for one that can't liquidate.
    fn settle_markets(&mut self) -> BTreeSet<AccountId> {
        let with_bankrupt = self.unpayable_losses(&BTreeSet::new());
        let mut held: BTreeSet<MarketId> = with_bankrupt.into_iter().map(|(_, id)| id).collect();
        let (is_stuck, mut waiting) = (!held.iter().any(|&id| self.liquidates_in(id)), BTreeSet::new());
        while let losses @ [_, ..] = &self.unpayable_losses(&held)[..] {
            held.extend(losses.iter().map(|loss| loss.1));
            waiting.extend(losses.iter().map(|loss| loss.0).filter(|_| is_stuck));
        }
        for id in self.market_ids() {
            let market = self.market_mut(id);
            market.is_unsettled = held.contains(&id);
            market.settled = market.lot() * BILLION - market.doubted_move();
        }
        waiting
    }

    /// `equity` in millionths of maintenance margin.
    fn ratio(&self, account: AccountId, equity: i128) -> i128 {
        floor(equity * 1_000_000, self.maintenance(account).max(1)).max(i32::MIN.into())
    }

    /// The most that closing `size` lots may lose, if the account is short of initial margin.
    pub fn share(&self, account: AccountId, market: MarketId, size: i128) -> Option<i128> {
        self.share_of(self.firm_equity(account, |other| other != market), account, market, size)
    }

    fn share_of(&self, equity: i128, account: AccountId, market: MarketId, size: i128) -> Option<i128> {
        let ratio = Some(self.ratio(account, equity).min(2_000_000)).filter(|&ratio| ratio >= 0)?;
        Some(size * self.market(market).maintenance() * ratio / 1_000_000)
    }

    pub fn credit(&mut self, account: AccountId, amount: i128, cause: Cause) {
        self.accounts[account.0 as usize].balance += amount;
        if amount != 0 || matches!(cause, Cause::Fill { .. }) {
            let (amount, balance) = (Money(amount), Money(self.account(account).balance));
            self.records.push(Record::Balance(BalanceChange { account, amount, balance, cause }));
        }
    }

    fn pay_from_fund(&mut self, account: AccountId, amount: i128) {
        self.insurance -= amount;
        self.records.extend((amount != 0).then_some(Record::Insurance { account, amount: Money(amount) }));
        self.credit(account, amount, if amount < 0 { Cause::Penalty } else { Cause::Insurance });
    }

    pub fn cover(&self, market: MarketId) -> i128 {
        self.market(market).cover.min(self.insurance / 4).max(0)
    }

    pub fn liquidate(&mut self) {
        self.settle_markets();
        let mut accounts = self.account_ids();
        accounts.retain(|&account| self.slack(account) < 0 && self.is_liquidating());
        accounts.sort_by_key(|&account| {
            let equity = self.equity(account);
            (
                equity >= 0,
                equity < 0 && self.market_ids().into_iter().any(|id| self.is_winner(account, id)),
                self.ratio(account, equity),
            )
        });
        while !accounts.is_empty() {
            accounts = accounts.into_iter().flat_map(|account| self.liquidate_account(account)).collect();
            accounts.sort();
            accounts.dedup();
        }
        for account in self.settle_markets() {
            let (mut losing, lacking) = (self.market_ids(), -self.firm_equity(account, |_| true));
            losing.retain(|&id| self.gain(account, id) < 0 && self.liquidates_in(id));
            if lacking > 0 && losing.iter().all(|&id| self.cover(id) >= lacking) {
                losing.into_iter().for_each(|id| _ = self.deleverage(account, id));
            }
        }
        self.settle_markets();
        for id in self.market_ids() {
            if self.market(id).delisted && !self.controls.disks_full {
                self.settle(id);
            }
        }
    }

    fn settle(&mut self, market: MarketId) {
        for taker in [Side::Sell, Side::Buy] {
            while let Some(at) = self.best_against(market, taker) {
                self.drop_order(at, Removal::Delisted);
            }
        }
        while self.liquidates_in(market)
            && !self.market(market).is_unsettled
            && let Some(long) = self.most_profitable(market, 1)
        {
            let short = self.most_profitable(market, -1).unwrap();
            self.close_against(long, short, market, Some(self.market(market).mark), [Settlement; 2]);
        }
    }

    /// Returns the accounts that were deleveraged against and have negative equity.
    fn liquidate_account(&mut self, account: AccountId) -> Vec<AccountId> {
        let mut markets: Vec<MarketId> = self.account(account).positions.keys().copied().collect();
        let is_flat = markets.is_empty();
        markets.retain(|&market| self.liquidates_in(market));
        if self.slack(account) >= 0 || markets.is_empty() && !is_flat {
            return vec![];
        }
        self.sweep(Removal::Liquidation, |open| open.order.account == account);
        if self.equity_to_liquidate(account) >= 0 {
            markets.into_iter().for_each(|market| self.reduce(account, market));
            return vec![];
        }
        let (winning, rest): (Vec<_>, Vec<_>) =
            markets.into_iter().partition(|&id| self.is_winner(account, id));
        let mut bankrupted = vec![];
        for market in winning {
            while self.size(account, market) != 0 {
                let loser = self.most_profitable(market, -self.size(account, market).signum()).unwrap();
                let price = self.price_to_gain(loser, market, self.blame(loser, market));
                bankrupted.extend(self.force(account, loser, market, price));
            }
        }
        bankrupted.extend(rest.into_iter().flat_map(|market| self.deleverage(account, market)));
        if self.account(account).positions.is_empty() {
            let paid = (-self.equity(account)).clamp(0, self.reserve.min(self.insurance));
            self.reserve -= paid;
            self.pay_from_fund(account, paid);
        }
        bankrupted
    }

    /// Returns the size filled, and what the account gained by it.
    fn offer(&mut self, account: AccountId, market: MarketId, loss_per_lot: i128) -> (i128, i128) {
        let (size, before, terms) = (self.size(account, market), self.equity(account), self.market(market));
        if terms.delisted {
            return (0, 0);
        }
        let (side, size) = (if size > 0 { Side::Sell } else { Side::Buy }, size.abs());
        let limit =
            (terms.mark + direction(side) * floor(loss_per_lot, terms.tick())).clamp(1, u32::MAX.into());
        let self_trade = SelfTrade::CancelResting;
        let (filled, _) = self.take(&Take { name: None, account, market, side, limit, size, self_trade });
        self.follow_trades();
        (filled, self.equity(account) - before)
    }

    fn reduce(&mut self, account: AccountId, market: MarketId) {
        if self.slack(account) < 0
            && !self.is_winner(account, market)
            && let Some(share) = self.share_of(self.firm_equity(account, |_| true), account, market, 1)
        {
            let (filled, gain) = self.offer(account, market, share);
            let penalty = (filled * self.market(market).maintenance() / 2).min(filled * share + gain);
            self.market_mut(market).cover += penalty;
            self.reserve += penalty / 4;
            self.pay_from_fund(account, -penalty);
        }
    }

    /// The part of the account's deficit that falls to this market.
    fn blame(&self, account: AccountId, market: MarketId) -> i128 {
        let loss = |id| (-self.gain(account, id)).max(0);
        let losses: i128 = self.market_ids().into_iter().map(loss).sum();
        let deficit = (-self.firm_equity(account, |_| true)).max(0);
        ceil(deficit * ceil(loss(market) * 1_000_000, losses.max(1)), 1_000_000).min(loss(market))
    }

    /// The price at which the whole position gains `amount` over the mark. `None` if that is past the settled value.
    fn price_to_gain(&self, account: AccountId, market: MarketId, amount: i128) -> Option<i128> {
        let (size, terms) = (self.size(account, market), self.market(market));
        let ticks = ceil(amount, size.abs().max(1) * terms.tick());
        (ticks * terms.tick() * BILLION <= terms.doubted_move().abs())
            .then(|| terms.mark + size.signum() * ticks)
    }

    /// Returns `other` if this bankrupts it.
    fn force(
        &mut self,
        account: AccountId,
        other: AccountId,
        market: MarketId,
        price: Option<i128>,
    ) -> Option<AccountId> {
        self.close_against(account, other, market, price, [Deleveraging, Liquidation]);
        (self.equity(other) < 0).then_some(other)
    }

    fn deleverage(&mut self, account: AccountId, market: MarketId) -> Vec<AccountId> {
        let (deficit, before, mut bankrupted) = (self.blame(account, market), self.equity(account), vec![]);
        let price = self.price_to_gain(account, market, deficit);
        for other in self.account_ids() {
            while self.owner(other) == self.owner(account)
                && self.size(other, market) * self.size(account, market) < 0
            {
                bankrupted.extend(self.force(account, other, market, price));
            }
        }
        let (deficit, size) = ((deficit + before - self.equity(account)).max(0), self.size(account, market));
        if size == 0 {
            return bankrupted;
        }
        let (_, gain) = self.offer(account, market, -ceil((deficit - self.cover(market)).max(0), size.abs()));
        let (deficit, cover) = ((deficit - gain).max(0), self.cover(market));
        let paid = deficit.min(cover);
        if paid > 0 {
            self.market_mut(market).cover = cover - paid;
            self.pay_from_fund(account, paid);
        }
        let price = self.price_to_gain(account, market, deficit - paid);
        while self.size(account, market) != 0 {
            let other = self.most_profitable(market, -size.signum()).unwrap();
            bankrupted.extend(self.force(account, other, market, price));
        }
        bankrupted
    }

    fn most_profitable(&self, market: MarketId, sign: i128) -> Option<AccountId> {
        let holders = self.account_ids().into_iter().filter(|&other| self.size(other, market) * sign > 0);
        holders.min_by_key(|&other| {
            let (held, cost) = self.account(other).positions[&market];
            sign * (cost / held / self.market(market).tick())
        })
    }

    /// With no price, each side gives back its unsettled gain, and what a tick cannot express is its fee.
    fn close_against(
        &mut self,
        account: AccountId,
        other: AccountId,
        market: MarketId,
        price: Option<i128>,
        kinds: [FillKind; 2],
    ) {
        let (size, terms) = (self.size(account, market), self.market(market));
        let lots = size.abs().min(self.size(other, market).abs()).min(u32::MAX.into());
        let paid_at = price.unwrap_or(terms.mark - terms.doubted_move() / BILLION / terms.tick());
        let fee = |party| {
            let held = self.size(party, market);
            let left = floor((held - held.signum() * lots) * terms.doubted_move(), BILLION);
            let rest = self.gain(party, market) - left
                + held.signum() * lots * (paid_at - terms.mark) * terms.tick();
            Money(if price.is_none() { rest } else { 0 })
        };
        let fill = Fill {
            market,
            price: Price(paid_at as u32),
            size: Size(lots as u32),
            taker_side: if size > 0 { Side::Sell } else { Side::Buy },
            maker: Party { account: other, order: None, fee: fee(other) },
            taker: Party { account, order: None, fee: fee(account) },
        };
        self.fill(fill, kinds);
    }
}
