//! How a pledge ends: it is given back as its debtor recovers, or becomes final once that can no longer happen.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidewater_types::AccountId;

use super::Pledge;
use crate::Engine;
use crate::limits::QUICK_SETTLING_STEPS;
use crate::liquidation::part_of;

impl Engine {
    /// How up to `amount` is given back. It is the reverse of the order in which pledges are taken: other winners, the
    /// covers, and the owner's accounts. Equals share in proportion.
    fn shares_back(&self, debtor: AccountId, amount: i128) -> Vec<(Pledge, i128)> {
        if amount <= 0 {
            return Vec::new();
        }
        let is_own = |backer| self.ledger.owner(backer) == self.ledger.owner(debtor);
        let rank = |(it, _): &(Pledge, i128)| (it.backer.is_some_and(is_own), it.backer.is_none());
        let (mut shares, mut left) = (Vec::from_iter(self.pledges.to(debtor)), amount);
        shares.sort_by_key(rank);
        for equals in shares.chunk_by_mut(|a, b| rank(a) == rank(b)) {
            let mut all: i128 = equals.iter().map(|it| it.1).sum();
            for (_, share) in equals {
                let pledged = *share;
                *share = part_of(left, pledged, all).min(pledged);
                (left, all) = (left - *share, all - pledged);
            }
        }
        shares.retain(|it| it.1 > 0);
        shares
    }

    /// Debtors take turns to give back what they can spare.
    pub(crate) fn tend_pledges(&mut self) {
        let mut steps = 0;
        while self.is_matching() {
            let next =
                self.pledges.each.range(Pledge::first(self.pledges.next)..).next().map(|it| it.0.debtor);
            self.pledges.next = next.unwrap_or(AccountId(0));
            let Some(debtor) = next.filter(|_| steps < self.budget(QUICK_SETTLING_STEPS / 4)) else { break };
            let spare = self.settled_equity(debtor, |_| true).min(self.frozen_equity(debtor));
            let waits = |market| self.markets[market].is_frozen() || self.markets[market].is_unsettled;
            let is_over = !self.ledger.open_positions(debtor).any(|(_, it)| waits(it.market));
            steps += self.ledger.open_positions(debtor).count().max(1);
            if (spare > 0 || is_over) && self.pledges.is_backer(debtor) {
                steps += self.cancel_ring(debtor);
            }
            steps += self.give_back(&self.shares_back(debtor, spare));
            if is_over && !self.may_recover(debtor) {
                steps += self.finalise(debtor);
            }
            self.pledges.next = AccountId(debtor.0 + 1);
        }
    }

    /// Returns the steps taken, as do the next two.
    fn give_back(&mut self, shares: &[(Pledge, i128)]) -> usize {
        for &(pledge, amount) in shares {
            self.pledge(pledge, -amount);
            match pledge.backer {
                Some(backer) => self.pass_through_fund(pledge.debtor, backer, amount),
                None => self.refund_cover(pledge.debtor, pledge.market, amount),
            }
        }
        // One account may be party to thousands, so each is reviewed once.
        let parties =
            BTreeSet::from_iter(shares.iter().flat_map(|(it, _)| it.backer.into_iter().chain([it.debtor])));
        shares.len() + parties.into_iter().map(|it| self.ledger.review(&self.markets, it)).sum::<usize>()
    }

    /// In a ring of debtors, what one gives back would go round and round, and each would wait for the next for ever. So
    /// they all give back the same amount, which leaves a gap. This finds the shortest ring through `first`.
    fn cancel_ring(&mut self, first: AccountId) -> usize {
        let (mut reached, mut debtors, mut steps) = (BTreeMap::new(), VecDeque::from([first]), 0);
        while let Some(debtor) = debtors.pop_front().filter(|_| !reached.contains_key(&first)) {
            for (pledge, _) in self.pledges.to(debtor) {
                steps += 1;
                if let Some(backer) = pledge.backer.filter(|it| !reached.contains_key(it)) {
                    reached.insert(backer, pledge);
                    debtors.push_back(backer);
                }
            }
        }
        let before = |it: &Pledge| (it.debtor != first).then(|| reached[&it.debtor]);
        let ring = Vec::from_iter(std::iter::successors(reached.get(&first).copied(), before));
        let least = ring.iter().map(|it| self.pledges.each[it]).min().unwrap_or(0);
        steps + self.give_back(&Vec::from_iter(ring.into_iter().map(|it| (it, least))))
    }

    fn finalise(&mut self, debtor: AccountId) -> usize {
        let pledges = Vec::from_iter(self.pledges.to(debtor));
        pledges.iter().for_each(|&(pledge, amount)| self.pledge(pledge, -amount));
        pledges.len()
    }
}
