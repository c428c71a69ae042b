//! Spares a hedged account from deleveraging while its profit in a frozen market looks good.
//!
//! Those who would have been deleveraged pledge the same amount and keep their positions, so the open market settles.
//! This only puts off a closing. If anything stands in its way, all of it is undone, and positions are closed after all.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_types::{AccountId, MarketId};

use super::{Pledge, parties};
use crate::Engine;
use crate::account::{Position, Standing};
use crate::distress::BANKRUPT;
use crate::limits::{MAX_OWN_ACCOUNTS, MAX_PLEDGES, QUICK_SETTLING_STEPS};
use crate::liquidation::part_of;
use crate::market::{MILLION, div_up};
use crate::settling_budget::Steps;

/// Shares that differ by no more than this differ only by rounding.
const SHARE_ROUNDING_PPM: i128 = 10;

#[derive(Default)]
struct Attempt {
    changes: Vec<(Pledge, i128)>,
    /// How many of each winner's lots have taken their part.
    matched: BTreeMap<(AccountId, MarketId), i64>,
    /// The first of a market's winners, best entry price first, and how many of them have no more to give.
    winners: BTreeMap<MarketId, (Vec<AccountId>, usize)>,
}

/// The lots of a debtor that no winner has matched yet, and what they still need.
struct Share {
    position: Position,
    wanted: i128,
    layer: u32,
}

impl Engine {
    /// The most that anyone would lose of its frozen profit if all markets reopened at their marks. It is all of that
    /// profit if there are too many deficits to add up.
    pub(crate) fn frozen_deficits(&self) -> i128 {
        let (mut steps, mut sum) = (Steps::new(self.budget(QUICK_SETTLING_STEPS)), 0);
        for &(_, account) in self.ledger.distressed.range(BANKRUPT) {
            if steps.take(self.ledger.open_positions(account).count().max(1)).is_none() {
                return i128::MAX;
            }
            sum -= if self.holds_frozen(account) { self.sure_standing(account, 0).equity.min(0) } else { 0 };
        }
        sum
    }

    /// At the marks, without unpaid pledges to it, and without the frozen profit that `deficits` could take.
    fn sure_standing(&self, account: AccountId, deficits: i128) -> Standing {
        let standing = self.ledger.appraise(&self.markets, account);
        let unsure =
            self.ledger.swing(&self.markets, account).gains.min(deficits) + self.unbooked_funding(account);
        Standing { equity: standing.equity - self.ledger.promises(account).pledged_to - unsure, ..standing }
    }

    /// Whether its turn should follow [`Self::carry`]: it may be spared, or be due something back.
    pub(crate) fn awaits_pledges(&self, account: AccountId, deficits: i128) -> bool {
        self.ledger.promises(account).pledged_by > 0 || self.may_be_spared(account, deficits)
    }

    fn may_be_spared(&self, account: AccountId, deficits: i128) -> bool {
        self.holds_frozen(account)
            && self.frozen_equity(account) < self.ledger.promises(account).pledged_to
            && self.sure_standing(account, deficits).equity >= 0
    }

    /// Whether it needs no turn.
    pub(crate) fn is_carried(&self, account: AccountId, deficits: i128) -> bool {
        self.may_be_spared(account, deficits)
            && self.frozen_equity(account) >= 0
            && self.sure_standing(account, deficits).slack() >= 0
    }

    /// Gives these accounts back what their debtors have regained, and finds backers for those that may be spared. That
    /// rests on unsettled moves, so it stands only if they can be settled with it. Says whether it does.
    pub(crate) fn carry(&mut self, accounts: &[AccountId], deficits: i128) -> bool {
        let mut attempt = Attempt::default();
        let is_backed = self.with_settling_steps(|engine, steps| {
            engine.follow_rebounds(accounts, &mut attempt, steps)?;
            let spared = Vec::from_iter(accounts.iter().filter(|&&it| engine.may_be_spared(it, deficits)));
            spared.into_iter().try_for_each(|&debtor| engine.back(debtor, &mut attempt, steps))
        });
        let changes = attempt.changes;
        self.guard_parties(&changes);
        if is_backed.is_some() && !changes.is_empty() {
            let held = self.markets_to_hold();
            let can_pay = |account| self.settled_equity(account, |it| held.contains(&it)) >= 0;
            if changes.iter().all(|(it, amount)| *amount < 0 || !held.contains(&it.market))
                && parties(&changes).into_iter().all(can_pay)
            {
                self.settle_all_but(&held);
                return true;
            }
        }
        self.undo(&changes);
        self.guard_parties(&changes);
        false
    }

    fn undo(&mut self, changes: &[(Pledge, i128)]) {
        changes.iter().rev().for_each(|&(pledge, amount)| self.pledge(pledge, -amount));
    }

    /// Those of these backers that are due something back, and would be solvent with it.
    pub(crate) fn saved_by_rebounds(&mut self, backers: &[AccountId]) -> BTreeSet<AccountId> {
        let mut attempt = Attempt::default();
        self.with_settling_steps(|engine, steps| engine.follow_rebounds(backers, &mut attempt, steps));
        let due = BTreeSet::from_iter(attempt.changes.iter().filter_map(|(it, _)| it.backer));
        let saved =
            backers.iter().copied().filter(|&it| due.contains(&it) && self.frozen_equity(it) >= 0).collect();
        self.undo(&attempt.changes);
        saved
    }

    /// The backer's loss in each frozen market, up to what it has pledged there for debtors that gain by it.
    pub(crate) fn frozen_rebounds(&self, backer: AccountId) -> i128 {
        let gain = |account, market| {
            let held = self.ledger.positions.by_id((account, market));
            held.and_then(|it| Some(i128::from(it.lots.abs()) * self.markets[market].frozen_gain(it.side()?)))
                .unwrap_or(0)
        };
        let mut pledged = BTreeMap::<MarketId, i128>::new();
        for pledge in self.pledges.by(backer).filter(|it| !it.is_paid && gain(it.debtor, it.market) > 0) {
            *pledged.entry(pledge.market).or_default() += self.pledges.each[&pledge];
        }
        pledged.into_iter().map(|(market, amount)| (-gain(backer, market)).clamp(0, amount)).sum()
    }

    fn follow_rebounds(
        &mut self,
        backers: &[AccountId],
        attempt: &mut Attempt,
        steps: &mut Steps,
    ) -> Option<()> {
        let mut debtors = BTreeSet::new();
        for pledge in backers.iter().flat_map(|&it| self.pledges.by(it)) {
            steps.take(1)?;
            debtors.extend((!pledge.is_paid).then_some(pledge.debtor));
        }
        for debtor in debtors {
            let shares = self.shares_back(debtor, self.frozen_equity(debtor), |it| !it.is_paid);
            steps.take(shares.len() + self.ledger.open_positions(debtor).count())?;
            shares.into_iter().for_each(|(pledge, amount)| self.attempt(pledge, -amount, attempt));
        }
        Some(())
    }

    fn attempt(&mut self, pledge: Pledge, amount: i128, attempt: &mut Attempt) {
        if amount != 0 {
            self.pledge(pledge, amount);
            attempt.changes.push((pledge, amount));
        }
    }

    /// Splits the deficit as deleveraging would. That would also have closed the positions, so a cover helps only at first.
    fn back(&mut self, debtor: AccountId, attempt: &mut Attempt, steps: &mut Steps) -> Option<()> {
        let is_first = self.ledger.promises(debtor).pledged_to == 0;
        let layer = self.pledges.to(debtor).map(|(it, _)| it.layer + 1).max().unwrap_or(0);
        let positions = self.ledger.open_positions(debtor);
        let losses =
            Vec::from_iter(positions.map(|(_, it)| (*it, it.unsettled_loss(&self.markets[it.market]))));
        steps.take(losses.len())?;
        let (mut deficit, mut all) = (-self.frozen_equity(debtor), losses.iter().map(|it| it.1).sum());
        for (position, loss) in losses.into_iter().filter(|it| it.1 > 0) {
            let (market, wanted) = (position.market, part_of(deficit, loss, all).clamp(0, loss));
            (deficit, all) = (deficit - wanted, all - loss);
            let mut share = Share { position, wanted, layer };
            let owner = self.ledger.owner(debtor).expect("it has a position");
            for own in Vec::from_iter(self.registry.accounts(owner).take(MAX_OWN_ACCOUNTS)) {
                self.ask(own, &mut share, attempt, steps)?;
            }
            let covered = if is_first { self.cover(market).min(share.wanted) } else { 0 };
            self.attempt(Pledge { debtor, market, backer: None, is_paid: false, layer }, covered, attempt);
            share.wanted -= covered;
            while share.wanted > 0 {
                let (listed, passed) = attempt.winners.entry(market).or_default();
                if *passed == listed.len() {
                    *listed =
                        self.ledger.risk_index.by_entry(market, position.closing_side(), 2 * *passed + 1);
                }
                self.ask(*listed.get(*passed)?, &mut share, attempt, steps)?;
                attempt.winners.get_mut(&market)?.1 += usize::from(share.wanted > 0);
            }
        }
        self.join_layer(debtor, layer, attempt);
        (self.pledges.each.len() <= self.budget(MAX_PLEDGES)).then_some(())
    }

    /// A layer joins the one below if the same backers have the same shares in both, so that a slow fall needs only one.
    fn join_layer(&mut self, debtor: AccountId, layer: u32, attempt: &mut Attempt) {
        let Some(below) = layer.checked_sub(1) else { return };
        let [old, new] =
            [below, layer].map(|at| Vec::from_iter(self.pledges.to(debtor).filter(|it| it.0.layer == at)));
        let [all_old, all_new] = [&old, &new].map(|pledges| pledges.iter().map(|it| it.1).sum::<i128>());
        let is_alike = |(old, new): (&(Pledge, i128), &(Pledge, i128))| {
            Pledge { layer, ..old.0 } == new.0
                && (old.1 * MILLION / all_old - new.1 * MILLION / all_new).abs() <= SHARE_ROUNDING_PPM
        };
        if old.len() == new.len() && old.iter().zip(&new).all(is_alike) {
            for (pledge, amount) in new {
                self.attempt(pledge, -amount, attempt);
                self.attempt(Pledge { layer: below, ..pledge }, amount, attempt);
            }
        }
    }

    /// An opposite position takes its part, lot for lot. Its account must stay sound.
    fn ask(
        &mut self,
        backer: AccountId,
        share: &mut Share,
        attempt: &mut Attempt,
        steps: &mut Steps,
    ) -> Option<()> {
        let Position { account: debtor, market, lots, .. } = share.position;
        let held = self.ledger.positions.by_id((backer, market)).map_or(0, |it| -lots.signum() * it.lots);
        let matched = attempt.matched.entry((backer, market)).or_default();
        let taken = (held - *matched).min(lots.abs());
        if taken <= 0 || share.wanted == 0 {
            return steps.take(1);
        }
        let amount = div_up(share.wanted * i128::from(taken), lots.abs().into());
        (*matched, share.position.lots, share.wanted) =
            (*matched + taken, lots - lots.signum() * taken, share.wanted - amount);
        steps.take(self.ledger.open_positions(backer).count())?;
        self.attempt(
            Pledge { debtor, market, backer: Some(backer), is_paid: false, layer: share.layer },
            amount,
            attempt,
        );
        (self.worst_standing(backer).slack() >= self.unbooked_funding(backer)).then_some(())
    }

    fn unbooked_funding(&self, account: AccountId) -> i128 {
        self.debtors().owed_by(account, &self.ledger, &self.markets)
    }
}
