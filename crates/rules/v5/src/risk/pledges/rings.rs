//! Debtors that back each other.
//!
//! What one of them gives back may return to it, and go round for ever if it is little. Setting their pledges off would end
//! that, but would repay them ahead of their other backers. So a debtor gives back at once the most that it can afford when
//! what returns is counted, and the others pass on what they get. Every one of them pays in its usual order and proportions.

use std::collections::BTreeMap;

use tidewater_types::AccountId;

use super::release::Shares;
use crate::limits::{RING_PASSES, RING_STEPS};
use crate::risk::RiskPass;

impl RiskPass<'_> {
    /// Costs `first` at most `spare`, and nobody else anything. It is empty unless it gives back more than that.
    pub(super) fn plan_round(&self, first: AccountId, spare: i128, steps: &mut usize) -> Shares {
        let mut best = Shares::new();
        if spare > 0 && self.risk.pledges.is_backer(first) {
            let (mut affordable, mut most) = (spare, self.risk.pledges.to(first).map(|it| it.1).sum());
            let mut amount = most;
            while affordable < most && *steps < RING_STEPS {
                let (shares, returned) = self.pass_on(first, amount, steps);
                if amount <= spare + returned {
                    (affordable, best) = (amount, shares);
                } else {
                    most = spare + returned;
                }
                amount = (affordable + most + 1) / 2;
            }
        }
        best
    }

    /// Who gives back what if `first` gives back `amount`, and how much returns to it. Wherever this stops, nobody else has
    /// paid more than it got.
    fn pass_on(&self, first: AccountId, amount: i128, steps: &mut usize) -> (Shares, i128) {
        let (mut shares, mut passes, mut returned) = (Shares::new(), BTreeMap::new(), 0);
        let mut received = BTreeMap::from([(first, amount)]);
        while !received.is_empty() && *steps < RING_STEPS {
            for (debtor, amount) in std::mem::take(&mut received) {
                if *passes.entry(debtor).and_modify(|it| *it += 1).or_insert(1) > RING_PASSES {
                    continue;
                }
                *steps += self.risk.pledges.to(debtor).count();
                for (pledge, share) in self.shares_back(debtor, amount, &shares) {
                    *shares.entry(pledge).or_default() += share;
                    match pledge.backer {
                        Some(backer) if backer == first => returned += share,
                        Some(backer) => *received.entry(backer).or_default() += share,
                        None => {}
                    }
                }
            }
        }
        (shares, returned)
    }
}
