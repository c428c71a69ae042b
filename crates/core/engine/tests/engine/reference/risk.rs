//! Margin, funding and liquidation.

use tidewater_types::action::SelfTrade;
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

    fn lot(&self) -> i128 {
        self.mark * self.tick()
    }

    pub fn maintenance(&self) -> i128 {
        ceil(self.lot(), 2 * i128::from(self.spec.max_leverage))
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
        self.now > self.market(market).priced_at.saturating_add(30_000)
    }

    fn is_trading(&self, market: MarketId) -> bool {
        !self.is_stale(market) && !self.market(market).halted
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
            let market = self.market(market);
            long.abs().max(short.abs()) * ceil(market.lot(), market.spec.max_leverage.into())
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

    pub fn fund(&mut self, last_seal: u64) {
        for id in self.market_ids() {
            let mark = self.market(id).mark;
            let best =
                |taker| self.best_against(id, taker).map_or(mark, |at| self.open[at].order.price.0.into());
            let beyond = (best(Side::Sell) - mark).max(0) - (mark - best(Side::Buy)).max(0);
            let is_sampled = self.now / 5_000 != last_seal / 5_000 && self.is_trading(id);
            let market = &mut self.markets[usize::from(id.0)];
            if is_sampled {
                market.premiums.push(beyond * 1_000_000 / mark);
            }
            if self.now / 3_600_000 != last_seal / 3_600_000 && !market.premiums.is_empty() {
                let premium = market.premiums.iter().sum::<i128>() / market.premiums.len() as i128;
                market.premiums.clear();
                let rate = (premium + (100 - premium).clamp(-500, 500)).clamp(-40_000, 40_000);
                let per_lot = market.lot() * rate / 8_000_000;
                for account in &mut self.accounts {
                    account.balance -= account.positions.get(&id).map_or(0, |(size, _)| size * per_lot);
                }
                self.records.push(Record::Funding { market: id, per_lot: Money(per_lot) });
            }
        }
    }

    fn pay_from_fund(&mut self, account: AccountId, amount: i128) {
        self.accounts[account.0 as usize].balance += amount;
        self.insurance -= amount;
        self.records.extend((amount != 0).then_some(Record::Insurance { account, amount: Money(amount) }));
    }

    pub fn liquidate(&mut self) {
        let mut accounts = self.account_ids();
        accounts.retain(|&account| self.slack(account) < 0);
        for account in accounts {
            let positions = self.account(account).positions.clone();
            if self.slack(account) >= 0 || positions.keys().any(|&market| !self.is_trading(market)) {
                continue;
            }
            self.sweep(Removal::Liquidation, |open| open.order.account == account);
            for (market, (size, _)) in positions {
                if self.slack(account) >= 0 {
                    break;
                }
                let (side, size) = (if size > 0 { Side::Sell } else { Side::Buy }, size.abs());
                let terms = self.market(market).clone();
                let loss = floor(self.equity(account) + self.insurance, size).min(terms.maintenance());
                let limit =
                    (terms.mark + direction(side) * floor(loss, terms.tick())).clamp(1, u32::MAX.into());
                let self_trade = SelfTrade::CancelResting;
                let (filled, _) =
                    self.take(&Take { name: None, account, market, side, limit, size, self_trade });
                let penalty = (filled * terms.maintenance() / 2).min(self.equity(account)).max(0);
                self.pay_from_fund(account, -penalty);
            }
            if self.equity(account) < 0 {
                self.pay_from_fund(account, self.insurance.min(-self.equity(account)));
                self.deleverage(account);
            }
        }
    }

    fn deleverage(&mut self, account: AccountId) {
        let (deficit, positions) = (-self.equity(account), self.account(account).positions.clone());
        let value: i128 =
            positions.iter().map(|(&market, (size, _))| size.abs() * self.market(market).lot()).sum();
        for (market, (size, _)) in positions {
            let (mark, tick) = (self.market(market).mark, self.market(market).tick());
            let shift = ceil(mark * ceil(deficit * 1_000_000, value).min(1_000_000), 1_000_000);
            let price = Price((mark + size.signum() * shift).clamp(1, u32::MAX.into()) as u32);
            while self.size(account, market) != 0 {
                let opposite =
                    self.account_ids().into_iter().filter(|&other| self.size(other, market) * size < 0);
                let best = opposite.min_by_key(|&other| {
                    let (held, cost) = self.account(other).positions[&market];
                    held.signum() * (cost / held / tick)
                });
                let other = best.unwrap();
                let lots = self.size(account, market).abs().min(self.size(other, market).abs());
                self.fill(Fill {
                    market,
                    price,
                    size: Size(lots.min(u32::MAX.into()) as u32),
                    taker_side: if size > 0 { Side::Sell } else { Side::Buy },
                    maker: Party { account: other, order: None, fee: Money(0) },
                    taker: Party { account, order: None, fee: Money(0) },
                });
            }
        }
    }
}
