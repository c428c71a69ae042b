//! An account's equity over all of its pools, by which loss limits go.

use tidewater_types::{AccountId, MarketId};

use super::{Accounts, Position};
use crate::markets::Markets;

#[derive(Clone, Copy)]
pub struct Worth {
    pub equity: i128,
    /// What its positions are worth, long and short alike, and how many they are.
    pub held: i128,
    pub positions: usize,
}

impl Accounts {
    /// At the marks, and less the funding that it has yet to pay. It reads positions only once after a price has changed, unless
    /// some may be isolated.
    pub fn equity(&mut self, markets: &Markets, account: AccountId) -> i128 {
        if self.may_isolate(account) {
            return self.worth(markets, account).equity;
        }
        self.standing(markets, account.into()).equity - self.debtors().owed_by(account.into(), self, markets)
    }

    /// It reads every position.
    pub fn worth(&self, markets: &Markets, account: AccountId) -> Worth {
        let mut sum = Worth { equity: self.balance(account), held: 0, positions: 0 };
        for (_, position) in self.open_positions(account) {
            let market = &markets[position.market];
            let value = i128::from(position.lots) * market.worth();
            sum.equity += value - position.cost - position.unpaid_funding(market).unwrap_or(0);
            (sum.held, sum.positions) = (sum.held + value.abs(), sum.positions + 1);
        }
        sum
    }

    /// Its open positions in the markets that are wanted, in order.
    pub fn lots_in(&self, account: AccountId, is_wanted: impl Fn(MarketId) -> bool) -> Vec<(MarketId, i64)> {
        self.open_positions(account)
            .map(|(_, it)| (it.market, it.lots))
            .filter(|it| is_wanted(it.0))
            .collect()
    }

    /// With those that only have orders behind them, and some that are blank.
    pub fn all_positions(&self, account: AccountId) -> impl Iterator<Item = &Position> {
        self.holdings[account.0].positions.iter().map(|&(_, slot)| &self.positions[slot])
    }
}
