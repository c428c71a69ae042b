//! `slow_failover`: when a region is lost, senders that have a gateway elsewhere soon get outcomes again.
//!
//! It judges the keys within their share that were due in the next second. Each must have an outcome within the limit of
//! `stalled`. Cancels and orders are reported apart, and so are the region's senders and the rest.

use tidewater_types::Micros;

use super::Case;
use crate::findings::{Findings, Promise};
use crate::history::Fault;
use crate::records::{Kind, Transmission};
use crate::run::{Run, SECOND_US};
use crate::tally::{Count, Scope, Senders, Tally};

impl Case<'_> {
    pub(super) fn count_failover(
        &self,
        first: &Transmission,
        group: u16,
        wait_us: Option<Micros>,
        tally: &mut Tally,
    ) {
        let keeps_a_second = self.run.facts.groups[usize::from(group)].failover;
        for (fault, senders) in
            self.faults_before(first).filter(|_| keeps_a_second && self.is_within_share(first))
        {
            let scope = Scope::Failover { fault, senders, are_orders: first.kind != Kind::Cancel };
            tally.count(scope, Count::Keys);
            if wait_us
                .is_none_or(|wait_us| wait_us > self.run.longest_gap_us(&(first.due_us..first.due_us + 1)))
            {
                tally.count(scope, Count::SlowToFailOver);
            }
        }
    }
}

pub(super) fn check(run: &Run, tally: &Tally, findings: &mut Findings) {
    for (loss, fault) in run.facts.faults.iter().zip(0..).filter(|(it, _)| loses_a_region(run, it)) {
        for (senders, whose) in [(Senders::GatewayFailed, "the region's"), (Senders::GatewayLived, "other")] {
            for (are_orders, kind) in [(false, "cancels"), (true, "orders")] {
                let scope = Scope::Failover { fault, senders, are_orders };
                let [slow, all] = [Count::SlowToFailOver, Count::Keys].map(|count| tally.total(scope, count));
                if slow > 0 {
                    findings.add_many(Promise::SlowFailover, slow, || {
                        format!(
                            "{}: {slow} of {whose} senders' {all} {kind} had no outcome in time",
                            loss.label
                        )
                    });
                }
            }
        }
    }
}

/// Whether it took out one region's gateways and replicas, and left a quorum.
fn loses_a_region(run: &Run, fault: &Fault) -> bool {
    let region = fault.gateways.first().and_then(|&gateway| run.region(gateway));
    let second = fault.start_us..fault.start_us + SECOND_US;
    !fault.primaries.is_empty()
        && fault.slowed.is_empty()
        && region.is_some()
        && run.facts.gateways.iter().all(|it| fault.gateways.contains(&it.id) == (Some(it.region) == region))
        && run.faults.with_quorum(second.clone()) == [second]
}
