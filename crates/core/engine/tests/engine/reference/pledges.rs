//! Markets in which nobody can trade, and the deficits that they may yet pay.

use std::collections::BTreeMap;

use tidewater_types::balance::Cause;
use tidewater_types::block::Record;
use tidewater_types::*;

use super::Exchange;
use super::risk::{BILLION, ceil, split};

/// The debtor, the market, and the backer unless that is the cover.
pub type Pledge = (AccountId, MarketId, Option<AccountId>);
pub type Pledges = BTreeMap<Pledge, i128>;

impl Exchange {
    pub fn freeze_markets(&mut self) {
        for id in self.market_ids() {
            let is_open = self.check_open().is_ok()
                && self.now >= self.controls.reopens
                && (self.market(id).delisted || self.check_trading(id).is_ok());
            let is_frozen = !is_open && self.open_interest(id) > 0;
            let market = self.market_mut(id);
            if std::mem::replace(&mut market.is_frozen, is_frozen) || is_frozen {
                market.is_unsettled = market.moved() != 0;
            }
        }
    }

    pub fn frozen_gain(&self, account: AccountId, id: MarketId) -> i128 {
        let (size, market) = (self.size(account, id), self.market(id));
        if market.is_frozen { size.abs() * ceil(size.signum() * market.moved(), BILLION) } else { 0 }
    }

    /// For each of the account's positions in a frozen market.
    fn frozen_gains(&self, account: AccountId) -> Vec<i128> {
        let markets = self.account(account).positions.keys().filter(|&&id| self.market(id).is_frozen);
        markets.map(|&id| self.frozen_gain(account, id)).collect()
    }

    pub fn frozen_profit(&self, account: AccountId) -> i128 {
        self.frozen_gains(account).into_iter().filter(|&gain| gain > 0).sum()
    }

    pub fn frozen_equity(&self, account: AccountId) -> i128 {
        self.equity(account) - self.frozen_gains(account).iter().sum::<i128>()
    }

    pub fn worst_equity(&self, account: AccountId) -> i128 {
        self.frozen_equity(account).min(self.equity(account))
    }

    /// One that can pay its losses in the open markets is only closed there.
    pub fn is_bankrupt(&self, account: AccountId) -> bool {
        let is_all_frozen = self.frozen_gains(account).len() == self.account(account).positions.len();
        self.frozen_equity(account) < 0 || is_all_frozen && self.equity(account) < 0
    }

    pub fn owed(&self, account: AccountId) -> i128 {
        self.pledges.iter().filter(|(it, _)| it.0 == account).map(|(_, amount)| amount).sum()
    }

    fn add(&mut self, pledge: Pledge, amount: i128) {
        *self.pledges.entry(pledge).or_default() += amount;
        self.pledges.retain(|_, amount| *amount != 0);
    }

    fn is_backer(&self, account: AccountId) -> bool {
        self.pledges.keys().any(|it| it.2 == Some(account))
    }

    pub fn note_paid(&mut self, debtor: AccountId, market: MarketId, backer: Option<AccountId>, paid: i128) {
        if self.is_backer(debtor) || !self.frozen_gains(debtor).is_empty() {
            self.add((debtor, market, backer), paid.max(0));
        }
    }

    fn shares_back(&self, debtor: AccountId, mut amount: i128) -> Vec<(Pledge, i128)> {
        let mut pledges = Vec::from_iter(self.pledges.clone());
        pledges.retain(|(it, _)| it.0 == debtor);
        let rank = |it: Pledge| it.2.map_or(1, |by| if self.owner(by) == self.owner(debtor) { 2 } else { 0 });
        pledges.sort_by_key(|it| rank(it.0));
        for at in 0..pledges.len() {
            let all =
                pledges[at..].iter().filter(|it| rank(it.0) == rank(pledges[at].0)).map(|it| it.1).sum();
            pledges[at].1 = split(amount, pledges[at].1, all);
            amount -= pledges[at].1;
        }
        pledges.retain(|it| it.1 > 0);
        pledges
    }

    fn book(&mut self, account: AccountId, amount: i128) {
        self.insurance -= amount;
        self.records.push(Record::Insurance { account, amount: Money(amount) });
        self.credit(account, amount, Cause::Insurance);
    }

    fn give_back(&mut self, pledge @ (debtor, market, backer): Pledge, amount: i128) {
        self.add(pledge, -amount);
        self.book(debtor, -amount);
        match backer {
            Some(backer) => self.book(backer, amount),
            None => self.market_mut(market).cover += amount,
        }
    }

    pub fn tend_pledges(&mut self) {
        if self.check_open().is_err() || self.now < self.controls.reopens {
            return;
        }
        for debtor in self.account_ids() {
            if self.owed(debtor) == 0 {
                continue;
            }
            let spare = self.settled_equity(debtor).min(self.frozen_equity(debtor));
            let mut markets = self.account(debtor).positions.keys().map(|&id| self.market(id));
            let waits = markets.any(|it| it.is_frozen || it.is_unsettled);
            if spare > 0 || !waits {
                self.cancel_ring(debtor);
            }
            for (pledge, share) in self.shares_back(debtor, spare) {
                self.give_back(pledge, share);
            }
            if !waits && !self.is_backer(debtor) {
                self.pledges.retain(|it, _| it.0 != debtor);
            }
        }
    }

    /// Each path runs from a backer down to a pledge to `first`.
    fn cancel_ring(&mut self, first: AccountId) {
        let (mut paths, mut at): (Vec<Vec<Pledge>>, _) = (vec![vec![]], 0);
        while let Some(path) = paths.get(at).cloned() {
            let debtor = path.first().map_or(Some(first), |it| it.2);
            for pledge in self.pledges.clone().into_keys().filter(|it| Some(it.0) == debtor) {
                let longer = [&[pledge], &path[..]].concat();
                if pledge.2 == Some(first) {
                    let least = longer.iter().map(|it| self.pledges[it]).min().unwrap();
                    return longer.into_iter().for_each(|it| self.give_back(it, least));
                }
                if paths[1..].iter().all(|it| it[0].2 != pledge.2) {
                    paths.push(longer);
                }
            }
            at += 1;
        }
    }
}
