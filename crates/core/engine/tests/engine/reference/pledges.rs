//! Money that is set aside for deficits that wait.

use std::collections::{BTreeMap, VecDeque};

use tidewater_types::balance::Cause;
use tidewater_types::block::Record;
use tidewater_types::*;

use super::Exchange;
use super::risk::split;

/// The market, the debtor, and the backer unless that is the cover.
pub type Pledge = (MarketId, AccountId, Option<AccountId>);
pub type Pledges = BTreeMap<Pledge, i128>;

/// What the pledges in the markets that `counts` add to the account's equity.
pub fn net(pledges: &Pledges, account: AccountId, counts: impl Fn(MarketId) -> bool) -> i128 {
    let sign = |debtor, backer| i128::from(debtor == account) - i128::from(backer == Some(account));
    let counted = pledges.iter().filter(|(pledge, _)| counts(pledge.0));
    counted.map(|(&(_, debtor, backer), amount)| sign(debtor, backer) * amount).sum()
}

pub fn add(pledges: &mut Pledges, pledge: Pledge, amount: i128) {
    *pledges.entry(pledge).or_default() += amount;
    pledges.retain(|_, amount| *amount != 0);
}

/// The sum of the positive amounts that `counts`.
fn sum(pledges: &Pledges, counts: impl Fn(Pledge) -> bool) -> i128 {
    pledges.iter().filter(|(pledge, _)| counts(**pledge)).map(|(_, &amount)| amount.max(0)).sum()
}

impl Exchange {
    pub fn pledged(&self, counts: impl Fn(Pledge) -> bool) -> i128 {
        sum(&self.pledges, &counts) + sum(&self.provisional, &counts)
    }

    pub fn net_pledged(&self, account: AccountId) -> i128 {
        net(&self.pledges, account, |_| true) + net(&self.provisional, account, |_| true)
    }

    fn provisional_cover(&self, market: MarketId) -> i128 {
        self.provisional
            .iter()
            .filter(|(it, _)| (it.0, it.2) == (market, None))
            .map(|(_, amount)| amount)
            .sum()
    }

    pub fn pledged_by_cover(&self, market: MarketId) -> i128 {
        sum(&self.pledges, |it| (it.0, it.2) == (market, None)) + self.provisional_cover(market).max(0)
    }

    /// The position's loss, after what it gets back of its own pledges, unless its share has just been pledged.
    pub fn net_loss(&self, account: AccountId, market: MarketId) -> i128 {
        let is_backed = sum(&self.provisional, |it| (it.0, it.1) == (market, account)) > 0;
        if is_backed { 0 } else { (-self.net_gain(account, market)).max(0) }
    }

    fn is_provisional(&self, market: MarketId) -> bool {
        self.provisional.keys().any(|it| it.0 == market)
    }

    fn net_gain(&self, account: AccountId, market: MarketId) -> i128 {
        net(&self.provisional, account, |id| id == market) - self.unheld_loss(account, market)
    }

    fn waits(&self, market: MarketId) -> bool {
        self.market(market).is_unsettled && (!self.liquidates_in(market) || self.is_provisional(market))
    }

    pub fn does_doubt_spread(&self) -> bool {
        let (markets, is_open) = (self.market_ids(), |id| self.liquidates_in(id));
        let leans = |account| {
            (self.equity(account) >= 0 && self.firm_equity(account, |_| true) < self.maintenance(account))
                && markets.iter().any(|&id| self.waits(id) && self.is_winner(account, id))
                && self.account(account).positions.keys().any(|&id| is_open(id))
        };
        let is_held = markets.iter().any(|&id| is_open(id) && self.market(id).is_unsettled);
        let spreads = is_held || self.account_ids().into_iter().any(leans);
        markets.iter().any(|&id| self.waits(id) && (spreads || self.is_provisional(id)))
    }

    pub fn back_deficits(&mut self) {
        let (markets, mut visits, mut passed) = (self.market_ids(), BTreeMap::new(), BTreeMap::new());
        let waiting = Vec::from_iter(markets.iter().copied().filter(|&id| self.waits(id)));
        let mut turns = VecDeque::from(self.account_ids());
        turns.retain(|&it| self.equity(it) < 0);
        turns.retain(|&it| waiting.iter().any(|&id| self.unheld_loss(it, id) > 0));
        while let Some(debtor) = turns.pop_front() {
            if *visits.entry(debtor).and_modify(|count| *count += 1).or_insert(1) > 8 {
                continue;
            }
            let losses = Vec::from_iter(markets.iter().map(|&id| (-self.net_gain(debtor, id)).max(0)));
            let mut deficit = -self.equity(debtor);
            for (at, &market) in markets.iter().enumerate() {
                let share = split(deficit, losses[at], losses[at..].iter().sum());
                deficit -= share;
                if share > 0 && waiting.contains(&market) {
                    let backers = self.back(market, debtor, share, passed.entry(market).or_insert([0; 2]));
                    turns.extend(backers.into_iter().filter(|&it| self.equity(it) < 0));
                }
            }
        }
    }

    fn back(
        &mut self,
        market: MarketId,
        debtor: AccountId,
        share: i128,
        passed: &mut [usize; 2],
    ) -> Vec<AccountId> {
        let (mut backers, goal) = (vec![], self.equity(debtor) + share);
        let mut take = |it: &mut Self, backer: Option<AccountId>, most: i128| {
            let amount = most.clamp(0, goal - it.equity(debtor));
            add(&mut it.provisional, (market, debtor, backer), amount);
            backers.extend(backer.filter(|_| amount > 0));
            amount >= most
        };
        let winners = self.by_entry(market, -self.size(debtor, market).signum());
        for other in self.account_ids() {
            if winners.contains(&other) && self.owner(other) == self.owner(debtor) {
                take(self, Some(other), self.net_gain(other, market));
            }
        }
        take(self, None, self.cover(market) - self.provisional_cover(market).min(0));
        for pass in 0..2 {
            while let Some(&other) = winners.get(passed[pass]).filter(|_| self.equity(debtor) < goal) {
                let most = self.net_gain(other, market).min([self.equity(other), i128::MAX][pass]);
                passed[pass] += usize::from(take(self, Some(other), most));
            }
        }
        let rounding = goal - self.equity(debtor);
        if let Some(other) =
            winners.into_iter().find(|&it| rounding > 0 && self.settled_equity(it) >= rounding)
        {
            add(&mut self.pledges, (market, debtor, Some(other)), rounding);
            backers.push(other);
        }
        backers
    }

    /// Each market with a debtor there.
    fn debts(&self) -> Vec<(MarketId, AccountId)> {
        let mut debts = Vec::from_iter(self.pledges.keys().map(|it| (it.0, it.1)));
        debts.dedup();
        debts
    }

    fn shares_back(&self, debt: (MarketId, AccountId), mut amount: i128) -> Vec<(Pledge, i128)> {
        let mut pledges =
            Vec::from_iter(self.pledges.clone().into_iter().filter(|(it, _)| (it.0, it.1) == debt));
        for at in (0..pledges.len()).rev() {
            let all = pledges[..=at].iter().filter(|it| at == 0 || it.0.2.is_some()).map(|it| it.1).sum();
            pledges[at].1 = split(amount, pledges[at].1, all);
            amount -= pledges[at].1;
        }
        pledges
    }

    pub fn follow_rebounds(&mut self) {
        for debt @ (market, debtor) in self.debts() {
            for (pledge, share) in self.shares_back(debt, self.net_gain(debtor, market)) {
                let lost = pledge.2.map_or(share, |backer| -self.net_gain(backer, market));
                add(&mut self.provisional, pledge, -lost.clamp(0, share));
            }
        }
    }

    pub fn tend_pledges(&mut self) {
        let mut debts = self.debts();
        debts.sort_by_key(|&(_, debtor)| debtor);
        for debt @ (market, debtor) in debts {
            for (pledge, share) in
                self.shares_back(debt, self.equity(debtor).min(self.settled_equity(debtor)))
            {
                add(&mut self.pledges, pledge, -share);
            }
            if self.size(debtor, market) == 0 && self.is_liquidating() && !self.market(market).is_unsettled {
                for (pledge, amount) in self.shares_back(debt, 1 << 90) {
                    match pledge.2 {
                        Some(backer) => {
                            self.insurance += amount;
                            self.records.push(Record::Insurance { account: backer, amount: Money(-amount) });
                            self.credit(backer, -amount, Cause::Insurance);
                        }
                        None => self.cut_cover(market, amount),
                    }
                    self.pay_from_fund(debtor, amount);
                    self.pledges.remove(&pledge);
                }
            }
        }
    }
}
