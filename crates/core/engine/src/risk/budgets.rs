//! Holds accounts to their agents' loss limits, once in each seal. `journal/budgets.md` has the designs that were not chosen.
//!
//! A seal checks three kinds of account, the last two for [`LOSS_CHECK_STEPS`] each:
//!
//! | those that | to find |
//! |---|---|
//! | Have traded in it | Losses by fills |
//! | The marks may have moved far enough to breach, as if all had moved as far as any, and against them | Losses by prices |
//! | Have their turn | New highs of equity, and losses by funding |

use std::collections::BTreeSet;
use std::mem;

use tidewater_types::block::{Record, Removal};
use tidewater_types::grants::{Breach, MAX_LOSS_LIMITS, OnBreach};
use tidewater_types::later::Delimited;
use tidewater_types::{AccountId, SenderId};

use super::RiskPass;
use crate::accounts::Worth;
use crate::books::Slippage;
use crate::limits::{CLOSING_STEPS_PER_SEAL, LOSS_CHECK_STEPS, READS_PER_STEP, STEPS_PER_BREACH};
use crate::markets::BILLION;
use crate::pipeline::{Prefetch, pipeline};
use crate::scope::Scope;
use crate::store::Slot;

/// A loss limit's account and agent, and where it is.
type Row = ((AccountId, SenderId), Slot);

/// One account's limits.
struct Check<'a>(&'a [Row]);

impl Check<'_> {
    fn account(&self) -> AccountId {
        self.0[0].0.0
    }
}

impl Prefetch<RiskPass<'_>> for Check<'_> {
    type Notes = ();

    fn prefetch(&self, pass: &RiskPass, stage: usize, (): &mut ()) {
        self.account().prefetch(&*pass.accounts, stage, &mut ());
        if stage >= 2 {
            self.0.iter().for_each(|&(_, slot)| pass.access.grants().losses().prefetch(slot, stage - 2));
        }
    }
}

impl RiskPass<'_> {
    /// Call after the takes.
    pub fn enforce_budgets(&mut self) {
        self.follow_marks();
        let breaches = [self.check_traded(), self.check_at_risk(), self.check_in_turn()].concat();
        self.begin_breaches(breaches);
        self.trading().close_positions(CLOSING_STEPS_PER_SEAL);
        // Those who have traded with the closings have their own positions closed in the next block.
        let breaches = self.check_traded();
        self.begin_breaches(breaches);
    }

    /// A market that has just been listed had no positions, so its first move costs nobody anything.
    fn follow_marks(&mut self) {
        let mut largest = 0;
        for market in self.markets.ids() {
            let mark = self.markets.terms(market).mark;
            match self.risk.marks.get_mut(usize::from(market.0)) {
                Some(last) if *last == mark => {}
                Some(last) => {
                    let moved = u64::from(last.0.abs_diff(mark.0)) * BILLION as u64;
                    largest = largest.max(moved.div_ceil(mem::replace(last, mark).0.into()));
                }
                None => self.risk.marks.push(mark),
            }
        }
        if self.access.grants().losses().any() {
            self.access.losses_mut().add_drift(largest);
        }
    }

    fn is_in_force(&self, (account, agent): (AccountId, SenderId)) -> bool {
        !self.access.grants().is_overdue(account, agent)
    }

    fn check_traded(&mut self) -> Vec<Breach> {
        let traded = self.access.losses_mut().take_traded().into_iter();
        let rows = traded.flat_map(|account| self.access.grants().losses().slots_on(account));
        let (rows, mut breaches) = (Vec::from_iter(rows.filter(|row| self.is_in_force(row.0))), Vec::new());
        pipeline(self, &checks(&rows), |pass, _, check, ()| _ = pass.check(check, &mut breaches));
        breaches
    }

    fn check_at_risk(&mut self) -> Vec<Breach> {
        let (losses, mut seen) = (self.access.grants().losses(), BTreeSet::new());
        let accounts = losses.at_risk().filter(|&id| self.is_in_force(id) && seen.insert(id.0));
        let rows = accounts.flat_map(|(account, _)| losses.slots_on(account));
        self.check_some(self.first_in_force(rows)).0
    }

    fn check_in_turn(&mut self) -> Vec<Breach> {
        let (breaches, next) = self.check_some(self.first_in_force(self.access.grants().losses().in_turn()));
        self.access.losses_mut().pass_turn(next.unwrap_or_default());
        breaches
    }

    /// Each takes a step at least. So these are all that the last account to be checked can have, and one of the next.
    fn first_in_force(&self, rows: impl Iterator<Item = Row>) -> Vec<Row> {
        rows.filter(|row| self.is_in_force(row.0)).take(LOSS_CHECK_STEPS + MAX_LOSS_LIMITS).collect()
    }

    /// Also returns the first account that it had no time for.
    fn check_some(&mut self, rows: Vec<Row>) -> (Vec<Breach>, Option<AccountId>) {
        let (mut breaches, mut steps, mut next) = (Vec::new(), 0, None);
        pipeline(self, &checks(&rows), |pass, _, check, ()| match steps < LOSS_CHECK_STEPS {
            true => steps += pass.check(check, &mut breaches),
            false => next = next.or(Some(check.account())),
        });
        (breaches, next)
    }

    /// Returns its steps, with those that its breaches may take.
    fn check(&mut self, check: &Check, breaches: &mut Vec<Breach>) -> usize {
        let worth @ Worth { positions, .. } = self.accounts.worth(self.markets, check.account());
        let (losses, before) = (self.access.losses_mut(), breaches.len());
        breaches.extend(check.0.iter().filter_map(|&(_, slot)| losses.judge(slot, worth, self.now)));
        check.0.len()
            + positions / READS_PER_STEP
            + (breaches.len() - before) * (STEPS_PER_BREACH + positions)
    }

    /// An account may have been checked more than once.
    fn begin_breaches(&mut self, mut breaches: Vec<Breach>) {
        breaches.sort_unstable_by_key(|it| (it.account, it.agent));
        breaches.dedup();
        breaches.into_iter().for_each(|breach| self.begin_breach(breach));
    }

    fn begin_breach(&mut self, breach @ Breach { account, agent, limit, .. }: Breach) {
        self.access.begin_breach(breach);
        self.block.record(&Record::Breach(Delimited(breach.into())));
        if limit.on_breach == OnBreach::Close {
            let terms = self.access.grants().terms(account, agent).expect("it is in force");
            let positions = self.accounts.lots_in(account, |market| terms.covers(market));
            self.trading().begin_closing(
                (account, Some(agent)),
                &positions,
                Slippage::AtLeast(limit.max_slippage_bps),
            );
        }
        self.trading().sweep_all(Scope::of_agent(account, agent), Removal::BREACH);
        self.block.meter.waive();
    }
}

fn checks(rows: &[Row]) -> Vec<Check<'_>> {
    rows.chunk_by(|one, next| one.0.0 == next.0.0).map(Check).collect()
}
