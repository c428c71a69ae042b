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
                    let regained = engine.net_gain(debtor, market);
                    for (pledge, amount) in engine.shares_back(market, debtor, regained) {
                        let lost = pledge.backer.map_or(amount, |it| -engine.net_gain(it, market));
                        engine.pledge_provisionally(pledge, -lost.clamp(0, amount));
                    }
                }
            }
        });
        self.guard_accounts();
        behind
    }

    /// How up to `amount` is given back: to the winners in proportion, and then to the cover.
    fn shares_back(&self, market: MarketId, debtor: AccountId, amount: i128) -> Vec<(Pledge, i128)> {
        let mut shares = Vec::from_iter(self.pledges.each.to(market, debtor));
        let mut all: i128 = shares.iter().filter(|it| it.0.backer.is_some()).map(|it| it.1).sum();
        let mut left = amount.max(0);
        for (pledge, share) in shares.iter_mut().rev() {
            let pledged = *share;
            *share = pledge.backer.map_or(left, |_| part_of(left, pledged, all)).min(pledged);
            (left, all) = (left - *share, all - pledged);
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
            let mut spare = self.settled_equity(debtor, |_| true).min(self.settled_equity(debtor, |_| false));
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
