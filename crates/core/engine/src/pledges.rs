//! Cover that stands behind a loss which its account can pay only with profit in doubt.
//!
//! Such a loss would keep its market unsettled for as long as the doubt lasts, however small it is. A pledge lets the
//! market settle, and moves no money: it is paid only towards a deficit, and lapses once the account can pay.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{AccountId, MarketId};

use crate::Engine;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Pledges {
    each: BTreeMap<(AccountId, MarketId), i128>,
    by_market: BTreeMap<MarketId, i128>,
}

impl Pledges {
    /// Takes away if `amount` is negative.
    pub fn add(&mut self, account: AccountId, market: MarketId, amount: i128) {
        add(&mut self.each, (account, market), amount);
        add(&mut self.by_market, market, amount);
    }

    pub fn total(&self) -> i128 {
        self.by_market.values().sum()
    }

    pub fn by(&self, market: MarketId) -> i128 {
        self.by_market.get(&market).copied().unwrap_or(0)
    }

    pub fn to(&self, account: AccountId) -> impl Iterator<Item = (MarketId, i128)> {
        let its = self.each.range((account, MarketId(0))..=(account, MarketId(u16::MAX)));
        its.map(|(&(_, market), &amount)| (market, amount))
    }
}

fn add<K: Ord + Copy>(amounts: &mut BTreeMap<K, i128>, key: K, amount: i128) {
    let sum = amounts.remove(&key).unwrap_or(0) + amount;
    amounts.extend((sum != 0).then_some((key, sum)));
}

impl Engine {
    /// What the fund has set aside for the account's losses.
    pub fn pledged_to(&self, account: AccountId) -> i128 {
        self.pledges.to(account).map(|(_, amount)| amount).sum()
    }

    pub(crate) fn release_pledges(&mut self) {
        let mut accounts: Vec<AccountId> = self.pledges.each.keys().map(|&(account, _)| account).collect();
        accounts.dedup();
        for account in accounts {
            if self.settled_equity(account, |_| true) >= 0 {
                for (market, amount) in Vec::from_iter(self.pledges.to(account)) {
                    self.pledges.add(account, market, -amount);
                }
            }
        }
    }
}
