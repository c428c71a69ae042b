//! Adds one key to the counts and latencies of the report.

use tidewater_types::{Class, Effect, Micros, Size};

use super::Case;
use crate::history::Fault;
use crate::records::{End, Kind, Transmission};
use crate::run::SECOND_US;
use crate::tally::{Count, Scope, Senders, Tally, Wait};

/// How long a venue and its clients get to work round a fault that lasts.
const SETTLING_US: Micros = 2 * SECOND_US;

impl Case<'_> {
    pub(super) fn measure(&self, tally: &mut Tally) {
        let Some(first) = self.copies.iter().min_by_key(|copy| copy.due_us) else { return };
        let Some(sender) = self.run.sender(self.name.sender) else { return };
        if !self.run.is_measured(first.due_us) {
            return;
        }
        for copy in self.copies.iter().filter(|copy| self.run.is_measured(copy.due_us)) {
            self.measure_copy(copy, sender.group, tally);
        }
        if !self.executions.is_empty() {
            tally.count(Scope::step(self.run, first.due_us), Count::Executed);
        }
        if first.kind == Kind::Revocation {
            self.count_key(Scope::Revocations, tally);
        }
        if let Some(group) = sender.group {
            self.measure_in_group(first, group, tally);
        }
        self.measure_for_profiles(first, tally);
    }

    /// What clients saw of the times for which the venue gave its stages.
    fn measure_for_profiles(&self, first: &Transmission, tally: &mut Tally) {
        let class = first.class.map(|it| if it == Class::Exit { Class::Cancel } else { it });
        let answer = class.zip(self.outcomes().map(|(at_us, _, _)| at_us).min());
        for (_, scope) in self.run.profiles().into_iter().flatten().filter(|(it, _)| it.covers(first.due_us))
        {
            tally.add(scope, Count::Offered, self.copies.len() as u64);
            if let Some((class, outcome_us)) = answer {
                tally.count(scope, Count::Answered(class));
                tally.add(scope, Count::UnsentUs(class), first.sent_us.saturating_sub(first.due_us));
                tally.add(scope, Count::AnsweredUs(class), outcome_us.saturating_sub(first.due_us));
            }
        }
    }

    fn measure_copy(&self, copy: &Transmission, group: Option<u16>, tally: &mut Tally) {
        let step = Scope::step(self.run, copy.due_us);
        tally.count(step, Count::Offered);
        tally.wait(Scope::Venue, Wait::Generator, copy.sent_us.saturating_sub(copy.due_us));
        if copy.is_admitted() {
            tally.count(step, Count::Admitted);
        } else if copy.end.is_duplicate() {
            tally.count(step, Count::Duplicate);
        } else if copy.end.is_refusal() {
            tally.count(step, Count::Refused);
        }
        let Some(group) = group.map(Scope::Group) else { return };
        match copy.end {
            End::Unavailable => tally.count(group, Count::Unavailable),
            End::Invalid => tally.count(group, Count::Invalid),
            End::InDoubt => tally.count(group, Count::InDoubt),
            _ => {}
        }
        if copy.end.is_refusal() {
            tally.wait(group, Wait::Refusal, copy.ended_us.saturating_sub(copy.due_us));
        }
    }

    fn count_key(&self, scope: Scope, tally: &mut Tally) {
        tally.count(scope, Count::Keys);
        if self.copies.iter().any(|copy| copy.end.is_throttled()) || self.is_cut() {
            tally.count(scope, Count::Throttled);
        }
        if let Some(ran) = self.executions.first() {
            tally.count(scope, Count::Executed);
            if let Some(arrived) =
                self.copies.iter().filter(|copy| copy.end.may_have_run()).find_map(|copy| copy.arrived)
            {
                tally.wait(scope, Wait::Blocks, ran.outcome.height.0.saturating_sub(arrived.0));
            }
        }
    }

    fn measure_in_group(&self, first: &Transmission, group: u16, tally: &mut Tally) {
        let scope = Scope::Group(group);
        self.count_key(scope, tally);
        if first.kind == Kind::CancelAll {
            self.count_key(Scope::CancelAlls(group), tally);
        }
        let outcome_us = self.outcomes().map(|(at_us, _, _)| at_us).min();
        if let Some(acked_us) = self.copies.iter().filter_map(|copy| copy.acked_us).chain(outcome_us).min() {
            tally.wait(scope, Wait::Ack, acked_us.saturating_sub(first.due_us));
        }
        let wait_us = outcome_us.map(|outcome_us| outcome_us.saturating_sub(first.due_us));
        if let Some(wait_us) = wait_us {
            self.measure_outcome(first, group, wait_us, tally);
        }
        match first.kind {
            Kind::Cancel => self.measure_cancel(first, wait_us, tally),
            Kind::Quote | Kind::Take => self.measure_order(first, wait_us, tally),
            Kind::CancelAll | Kind::Revocation | Kind::Other => return,
        }
        self.count_failover(first, group, wait_us, tally);
    }

    fn measure_order(&self, first: &Transmission, wait_us: Option<Micros>, tally: &mut Tally) {
        for scope in self.faults_before(first).map(|(number, who)| Scope::OrdersAfterFault(number, who)) {
            tally.count(scope, Count::Keys);
            if !self.executions.is_empty() {
                tally.count(scope, Count::Executed);
            }
            if let Some(wait_us) = wait_us {
                tally.wait(scope, Wait::Order, wait_us);
            }
        }
    }

    fn measure_outcome(&self, first: &Transmission, group: u16, wait_us: Micros, tally: &mut Tally) {
        let in_burst = self.run.burst_at(first.due_us).is_some();
        let (wait, narrower) = match first.kind {
            Kind::Cancel => (Wait::Cancel, in_burst.then_some(Wait::BurstCancel)),
            Kind::Quote => (Wait::Order, Some(Wait::Quote)),
            Kind::Take => (Wait::Order, Some(Wait::Take)),
            Kind::CancelAll | Kind::Revocation | Kind::Other => return,
        };
        let region = self.run.region(first.gateway).map(|region| Scope::GroupInRegion(group, region));
        let after_faults = self.faults_before(first).map(|(number, _)| Scope::GroupAfterFault(group, number));
        for scope in [Scope::Group(group)].into_iter().chain(region).chain(after_faults) {
            [wait].into_iter().chain(narrower).for_each(|wait| tally.wait(scope, wait, wait_us));
        }
        tally.wait(Scope::GroupInStep(group, Scope::step_number(self.run, first.due_us)), wait, wait_us);
    }

    /// The figures over all groups, which also count the cancels that got no outcome.
    fn measure_cancel(&self, first: &Transmission, wait_us: Option<Micros>, tally: &mut Tally) {
        let (burst, in_share) = (self.run.burst_at(first.due_us), self.is_within_share(first));
        let scopes = [
            burst.map(Scope::Burst),
            in_share.then_some(Scope::InShare),
            burst.filter(|_| in_share).map(|_| Scope::InShareInBursts),
        ];
        let after_faults = self.faults_before(first).map(|(number, who)| Scope::AfterFault(number, who));
        let during_faults = self.run.facts.faults.iter().zip(0..).flat_map(|it| fault_scopes(first, it));
        let effect = self.executions.first().map(|ran| ran.outcome.effect);
        for scope in scopes.into_iter().flatten().chain(after_faults).chain(during_faults) {
            tally.count(scope, Count::Keys);
            if effect.is_some() {
                tally.count(scope, Count::Executed);
            }
            if let Some(Effect::Cancelled { size: Size(1..), .. } | Effect::Swept { orders: 1.. }) = effect {
                tally.count(scope, Count::Removed);
            } else if let Some(Effect::Quoted { .. }) = effect {
                tally.count(scope, Count::Pulls);
            }
            if let Some(wait_us) = wait_us {
                tally.wait(scope, Wait::Cancel, wait_us);
            }
        }
    }

    /// The faults that began in the second before this key was due, and how its gateway fared then.
    pub(super) fn faults_before(&self, first: &Transmission) -> impl Iterator<Item = (u32, Senders)> {
        self.run.facts.faults.iter().zip(0..).filter_map(|(fault, number)| {
            let second_after = fault.start_us..fault.start_us + SECOND_US;
            second_after.contains(&first.due_us).then(|| {
                let lived = self.run.faults.is_live(first.meant_for, second_after);
                (number, if lived { Senders::GatewayLived } else { Senders::GatewayFailed })
            })
        })
    }
}

/// The figures of one fault that depend on whom it affects, and on how long it has lasted.
fn fault_scopes(first: &Transmission, (fault, number): (&Fault, u32)) -> impl Iterator<Item = Scope> {
    let age_us = first.due_us.checked_sub(fault.start_us);
    let fresh = age_us.is_some_and(|age_us| age_us < SECOND_US);
    let settled = age_us >= Some(SETTLING_US) && fault.end_us.is_none_or(|end_us| first.due_us < end_us);
    let affected = (fresh || settled) && fault.affected.contains(&first.meant_for);
    let scopes = [
        (fresh && affected).then_some(Scope::AfterFault(number, Senders::Affected)),
        settled.then_some(Scope::Settled { fault: number, affected: false }),
        (settled && affected).then_some(Scope::Settled { fault: number, affected: true }),
    ];
    scopes.into_iter().flatten()
}
