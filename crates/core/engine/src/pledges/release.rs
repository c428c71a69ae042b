//! How a pledge ends: it is given back as its debtor recovers, or paid once the position is closed.

use std::collections::BTreeSet;

use tidewater_types::{AccountId, MarketId};

use super::Pledge;
use crate::Engine;
use crate::limits::QUICK_SETTLING_STEPS;
use crate::liquidation::part_of;

impl Engine {
    /// What a debtor has regained in a market goes back to its backers there, provisionally, before it can pay for a
    /// loss elsewhere. Returns the markets in which the budget did not allow that.
    pub(crate) fn follow_rebounds(&mut self) -> BTreeSet<MarketId> {
        let mut behind = BTreeSet::new();
        self.with_settling_steps(|engine, steps| {
            for market in engine.markets.ids() {
                if engine.markets[market].winners().is_none() {
                    continue;
                }
                let mut debtors = Vec::new();
                let is_listed = engine.pledges.each.starting_at(market, AccountId(0)).all(|(pledge, _)| {
                    debtors.push(pledge.debtor);
                    steps.take(1).is_some()
                });
                if !is_listed {
                    behind.insert(market);
                    continue;
                }
                debtors.dedup();
                for debtor in debtors {
                    engine.follow_rebound(market, debtor);
                }
            }
        });
        self.guard_accounts();
        behind
    }

    /// The owner's other accounts pledged all that they won on the way down, so they first get back what they now lose.
    fn follow_rebound(&mut self, market: MarketId, debtor: AccountId) {
        let give_back = |engine: &mut Self, pledge: Pledge, amount: i128| {
            let lost = pledge.backer.map_or(amount, |it| -engine.net_gain(it, market));
            engine.pledge_provisionally(pledge, -lost.clamp(0, amount));
        };
        for (pledge, amount) in Vec::from_iter(self.pledges.each.to(market, debtor)) {
            if self.is_own(pledge) {
                give_back(self, pledge, self.net_gain(debtor, market).clamp(0, amount));
            }
        }
        for (pledge, amount) in self.shares_back(market, debtor, self.net_gain(debtor, market)) {
            if !self.is_own(pledge) {
                give_back(self, pledge, amount);
            }
        }
    }

    fn is_own(&self, pledge: Pledge) -> bool {
        pledge.backer.is_some_and(|it| self.ledger.owner(it) == self.ledger.owner(pledge.debtor))
    }

    /// How up to `amount` is given back, in the reverse of the order in which it was taken: to other winners, to the
    /// cover, and to the owner's accounts. Accounts share in proportion.
    fn shares_back(&self, market: MarketId, debtor: AccountId, amount: i128) -> Vec<(Pledge, i128)> {
        let rank = |it: &(Pledge, i128)| (self.is_own(it.0), it.0.backer.is_none());
        let (mut shares, mut left) = (Vec::from_iter(self.pledges.each.to(market, debtor)), amount.max(0));
        shares.sort_by_key(rank);
        for equals in shares.chunk_by_mut(|a, b| rank(a) == rank(b)) {
            let mut all: i128 = equals.iter().map(|it| it.1).sum();
            for (_, share) in equals.iter_mut().rev() {
                let pledged = *share;
                *share = part_of(left, pledged, all).min(pledged);
                (left, all) = (left - *share, all - pledged);
            }
        }
        shares
    }

    /// Debtors take turns to give back what they can spare, and to be paid for the positions that have been closed.
    pub(crate) fn tend_pledges(&mut self) {
        let mut steps = 0;
        loop {
            let next = self.pledges.debts.0.range((self.pledges.next, MarketId(0))..).next().map(|it| it.0.0);
            self.pledges.next = next.unwrap_or(AccountId(0));
            let Some(debtor) = next.filter(|_| steps < self.budget(QUICK_SETTLING_STEPS / 4)) else { break };
            steps += self.ledger.open_positions(debtor).count();
            let mut spare = self.spare(debtor);
            for (market, _) in Vec::from_iter(self.pledges.debts.by_market(debtor)) {
                for (pledge, amount) in self.shares_back(market, debtor, spare) {
                    self.pledge(pledge, -amount);
                    (spare, steps) = (spare - amount, steps + 1);
                }
                let is_closed = self.ledger.positions.by_id((debtor, market)).is_none_or(|it| it.lots == 0);
                if is_closed && self.is_liquidating() && !self.markets[market].is_unsettled {
                    self.pay_pledges(market, debtor);
                }
            }
            self.pledges.next = AccountId(debtor.0 + 1);
        }
        self.guard_accounts();
    }

    fn pay_pledges(&mut self, market: MarketId, debtor: AccountId) {
        for (pledge, amount) in Vec::from_iter(self.pledges.each.to(market, debtor)) {
            match pledge.backer {
                Some(backer) => self.pass_through_fund(backer, debtor, amount),
                None => self.pay_from_cover(debtor, market, amount),
            }
            self.pledge(pledge, -amount);
        }
    }
}
