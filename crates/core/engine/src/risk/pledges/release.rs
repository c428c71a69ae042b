//! How a pledge ends: it is given back as its debtor recovers, or becomes final once that can no longer happen.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_types::AccountId;

use super::Pledge;
use crate::limits::{QUICK_SETTLING_STEPS, RING_DUST};
use crate::risk::RiskPass;
use crate::risk::liquidation::part_of;

/// How much of each pledge goes back.
pub(super) type Shares = BTreeMap<Pledge, i128>;

impl RiskPass<'_> {
    /// How up to `amount` is given back, after what is `planned`. It is the reverse of the order in which pledges are
    /// taken: other winners, the covers, and the owner's accounts. Equals share in proportion.
    pub(super) fn shares_back(&self, debtor: AccountId, amount: i128, planned: &Shares) -> Shares {
        if amount <= 0 {
            return Shares::new();
        }
        let is_own = |backer| self.accounts.owner(backer) == self.accounts.owner(debtor);
        let rank = |(it, _): &(Pledge, i128)| (it.backer.is_some_and(is_own), it.backer.is_none());
        let owed = self.risk.pledges.to(debtor).map(|(it, all)| (it, all - planned.get(&it).unwrap_or(&0)));
        let (mut shares, mut left) = (Vec::from_iter(owed.filter(|it| it.1 > 0)), amount);
        shares.sort_by_key(rank);
        for equals in shares.chunk_by_mut(|a, b| rank(a) == rank(b)) {
            let mut all: i128 = equals.iter().map(|it| it.1).sum();
            for (_, share) in equals {
                let pledged = *share;
                *share = part_of(left, pledged, all).min(pledged);
                (left, all) = (left - *share, all - pledged);
            }
        }
        shares.into_iter().filter(|it| it.1 > 0).collect()
    }

    fn spare(&self, debtor: AccountId) -> i128 {
        self.settled_equity(debtor.into(), |_| true).min(self.frozen_equity(debtor.into()))
    }

    /// Debtors take turns to give back what they can spare.
    pub(in crate::risk) fn tend_pledges(&mut self) {
        let (mut steps, mut ring_steps) = (0, 0);
        while self.is_matching() {
            let next = self
                .risk
                .pledges
                .each
                .range(Pledge::first(self.risk.pledges.next)..)
                .next()
                .map(|it| it.0.debtor);
            self.risk.pledges.next = next.unwrap_or(AccountId(0));
            let Some(debtor) = next.filter(|_| steps < self.budget(QUICK_SETTLING_STEPS / 4)) else { break };
            let round = self.plan_round(debtor, self.spare(debtor), &mut ring_steps);
            steps += self.give_back(&round);
            steps += self.give_back(&self.shares_back(debtor, self.spare(debtor), &Shares::new()));
            for debtor in self.past_recovery(debtor, &mut steps).unwrap_or_default() {
                steps += self.finalise(debtor);
            }
            self.risk.pledges.next = AccountId(debtor.0 + 1);
        }
    }

    /// Returns the steps taken, as does `finalise`.
    fn give_back(&mut self, shares: &Shares) -> usize {
        for (&pledge, &amount) in shares {
            self.pledge(pledge, -amount);
            match pledge.backer {
                Some(backer) => self.ledger().pass_through_fund(pledge.debtor, backer, amount),
                None => self.ledger().refund_cover(pledge.debtor, pledge.market, amount),
            }
        }
        // One account may be party to thousands, so each is reviewed once.
        let parties =
            BTreeSet::from_iter(shares.keys().flat_map(|it| it.backer.into_iter().chain([it.debtor])));
        shares.len()
            + parties.into_iter().map(|it| self.accounts.review(self.markets, it.into())).sum::<usize>()
    }

    /// `first` and all from whom money could reach it, if none of them has any or waits for a market.
    fn past_recovery(&self, first: AccountId, steps: &mut usize) -> Option<BTreeSet<AccountId>> {
        let waits = |id| {
            let market = &self.markets[id];
            let may_jump = market.prices.pending().is_some() || !self.liquidates_in(id);
            market.is_frozen() || market.is_unsettled || may_jump
        };
        let (mut reached, mut debtors) = (BTreeSet::from([first]), vec![first]);
        let (mut spare, mut is_ring) = (0, false);
        while let Some(debtor) = debtors.pop() {
            *steps += self.accounts.positions_in(debtor.into()).count().max(1);
            let own = self.spare(debtor).max(0);
            // Nothing returns to one that backs nobody, so it keeps no dust.
            let can_pay = own > 0 && !self.risk.pledges.is_backer(debtor);
            if can_pay || self.accounts.positions_in(debtor.into()).any(|(_, it)| waits(it.market)) {
                return None;
            }
            spare += own;
            for pledge in self.risk.pledges.by(debtor) {
                *steps += 1;
                is_ring |= pledge.debtor == first;
                debtors.extend(reached.insert(pledge.debtor).then_some(pledge.debtor));
            }
        }
        (spare <= if is_ring { RING_DUST } else { 0 }).then_some(reached)
    }

    fn finalise(&mut self, debtor: AccountId) -> usize {
        let pledges = Vec::from_iter(self.risk.pledges.to(debtor));
        pledges.iter().for_each(|&(pledge, amount)| self.pledge(pledge, -amount));
        pledges.len()
    }
}
