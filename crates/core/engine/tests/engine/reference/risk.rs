//! Margin, insurance and liquidation.

use tidewater_types::action::SelfTrade;
use tidewater_types::balance::FillKind::{self, Deleveraging, Liquidation, Settlement};
use tidewater_types::balance::{BalanceChange, Cause};
use tidewater_types::block::{Fill, Party, Record, Removal};
use tidewater_types::*;

use super::trading::{Take, direction};
use super::{Account, Exchange, Market};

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
        let (low, high) = self.recent_marks();
        let pending = self.far.last().map_or(0, |price| (price - self.mark).abs());
        let held_back = pending + if self.has_bankrupt { high - low } else { 0 };
        ceil(self.lot(), self.spec.max_leverage.into()) + held_back * self.tick()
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

    /// Equity without the doubted profit in the markets that `counts`.
    fn firm_equity(&self, account: AccountId, counts: impl Fn(MarketId) -> bool) -> i128 {
        let doubted = |id| {
            let (size, market) = (self.size(account, id), self.market(id));
            let (low, high) = market.recent_marks();
            let gain = size * (market.mark - if size > 0 { low } else { high }) * market.tick();
            if market.doubted[usize::from(size < 0)] && counts(id) { gain } else { 0 }
        };
        self.equity(account) - self.market_ids().into_iter().map(doubted).sum::<i128>()
    }

    fn equity_to_liquidate(&self, account: AccountId) -> i128 {
        self.firm_equity(account, |market| !self.liquidates_in(market))
    }

    /// Whether its longs, and its shorts, include a bankrupt account.
    fn bankrupt_sides(&self, market: MarketId) -> [bool; 2] {
        let is_bankrupt = |id, sign| self.size(id, market) * sign > 0 && self.firm_equity(id, |_| true) < 0;
        [1, -1].map(|sign| self.account_ids().into_iter().any(|id| is_bankrupt(id, sign)))
    }

    fn spread_doubt(&mut self) {
        let all: Vec<_> = self.market_ids().into_iter().map(|id| (id, self.bankrupt_sides(id))).collect();
        let waits = all.iter().any(|&(id, sides)| sides != [false; 2] && !self.liquidates_in(id));
        for (id, [longs, shorts]) in all {
            self.market_mut(id).doubted = [waits && shorts, waits && longs];
        }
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
        self.market(market).cover.min(self.insurance / 4)
    }

    pub fn liquidate(&mut self) {
        (0..3).for_each(|_| self.spread_doubt());
        let (mut accounts, firm) = (self.account_ids(), |account| self.firm_equity(account, |_| true));
        accounts.retain(|&account| firm(account) < self.maintenance(account) && self.is_liquidating());
        accounts.sort_by_key(|&account| self.ratio(account, firm(account)));
        while !accounts.is_empty() {
            accounts = accounts.into_iter().flat_map(|account| self.liquidate_account(account)).collect();
            accounts.sort();
            accounts.dedup();
        }
        let all: Vec<_> = self.market_ids().into_iter().map(|id| (id, self.bankrupt_sides(id))).collect();
        for (id, sides) in all {
            self.market_mut(id).has_bankrupt = sides.contains(&true);
            if !self.market(id).has_bankrupt {
                self.market_mut(id).marks = vec![self.market(id).mark];
            }
        }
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
            && !self.market(market).has_bankrupt
            && let Some(long) = self.most_profitable(market, 1)
        {
            self.close_by_force(long, market, self.market(market).mark, [Settlement; 2]);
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
        let (first, last): (Vec<_>, Vec<_>) =
            self.market_ids().into_iter().map(|id| self.losses(account, id)).unzip();
        let waits =
            (-self.equity_to_liquidate(account) - first.iter().sum::<i128>()).clamp(0, last.iter().sum());
        let bankrupted =
            markets.into_iter().flat_map(|market| self.deleverage(account, market, waits)).collect();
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
        if self.slack(account) < 0 {
            let share = self.share_of(self.equity_to_liquidate(account), account, market, 1).unwrap();
            let (filled, gain) = self.offer(account, market, share);
            let penalty = (filled * self.market(market).maintenance() / 2).min(filled * share + gain);
            self.market_mut(market).cover += penalty;
            self.reserve += penalty / 4;
            self.pay_from_fund(account, -penalty);
        }
    }

    /// What the position is blamed for first, and last: the whole swing of one that waits with doubted profit.
    fn losses(&self, account: AccountId, id: MarketId) -> (i128, i128) {
        let (size, market) = (self.size(account, id), self.market(id));
        let (low, high) = market.recent_marks();
        if self.firm_equity(account, |other| other == id) < self.equity(account) && !self.liquidates_in(id) {
            return (0, size.abs() * (high - low) * market.tick());
        }
        (size * (if size > 0 { high } else { low } - market.mark) * market.tick(), 0)
    }

    /// The part of the account's deficit that falls to this market.
    fn blame(&self, account: AccountId, market: MarketId, left_to_wait: i128) -> i128 {
        let value = |id| self.size(account, id).abs() * self.market(id).lot();
        let loss = |id| self.losses(account, id).0;
        let (losses, values): (i128, i128) =
            (self.market_ids().into_iter().map(loss).sum(), self.market_ids().into_iter().map(value).sum());
        let part = |amount: i128, own: i128, all| ceil(amount * ceil(own * 1_000_000, all), 1_000_000);
        match -self.equity_to_liquidate(account) - left_to_wait {
            ..=0 => 0,
            deficit if deficit <= losses => part(deficit, loss(market), losses),
            deficit => loss(market) + part(deficit - losses, value(market), values),
        }
    }

    fn deleverage(&mut self, account: AccountId, market: MarketId, left_to_wait: i128) -> Vec<AccountId> {
        let (deficit, size) = (self.blame(account, market, left_to_wait), self.size(account, market));
        let (terms, before, mut bankrupted) = (self.market(market), self.equity(account), vec![]);
        let price =
            (terms.mark + size.signum() * ceil(deficit, size.abs() * terms.tick())).clamp(1, u32::MAX.into());
        for other in self.account_ids() {
            while self.owner(other) == self.owner(account)
                && self.size(other, market) * self.size(account, market) < 0
            {
                self.close_against(account, other, market, price, [Deleveraging, Liquidation]);
                bankrupted.extend((self.equity(other) < 0).then_some(other));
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
        let (left, terms) = (self.size(account, market).abs().max(1), self.market(market));
        let price = (terms.mark + size.signum() * ceil(deficit - paid, left * terms.tick()))
            .clamp(1, u32::MAX.into());
        while self.size(account, market) != 0 {
            let other = self.close_by_force(account, market, price, [Deleveraging, Liquidation]);
            bankrupted.extend((self.equity(other) < 0).then_some(other));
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

    fn close_by_force(
        &mut self,
        account: AccountId,
        market: MarketId,
        price: i128,
        kinds: [FillKind; 2],
    ) -> AccountId {
        let other = self.most_profitable(market, -self.size(account, market).signum()).unwrap();
        self.close_against(account, other, market, price, kinds);
        other
    }

    fn close_against(
        &mut self,
        account: AccountId,
        other: AccountId,
        market: MarketId,
        price: i128,
        kinds: [FillKind; 2],
    ) {
        let size = self.size(account, market);
        let fill = Fill {
            market,
            price: Price(price as u32),
            size: Size(size.abs().min(self.size(other, market).abs()).min(u32::MAX.into()) as u32),
            taker_side: if size > 0 { Side::Sell } else { Side::Buy },
            maker: Party { account: other, order: None, fee: Money(0) },
            taker: Party { account, order: None, fee: Money(0) },
        };
        self.fill(fill, kinds);
    }
}
