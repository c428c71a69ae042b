//! Turns the tally into a report.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hdrhistogram::Histogram;
use tidewater_types::Micros;

use super::{
    BurstReport, Cancels, Exits, FaultReport, GroupReport, Latency, MessageBytes, Orders, ProfileReport,
    Report, Spread, Step,
};
use crate::capacity::Capacity;
use crate::chain::Chain;
use crate::findings::{Findings, Promise};
use crate::headers::Headers;
use crate::history::{Expect, Fault, Host};
use crate::run::{Run, SECOND_US};
use crate::stale::StaleFills;
use crate::tally::{self, Count, Scope, Senders, Tally, Wait};

const HEAD_STARTS_MS: [u64; 5] = [0, 2, 5, 10, 25];

impl Report {
    pub(crate) fn new(
        run: &Run,
        chain: &Chain,
        headers: &Headers,
        tally: &Tally,
        stale: &StaleFills,
        mut findings: Findings,
    ) -> Self {
        let (facts, figures) =
            (run.facts, Figures { run, tally, committed: Capacity::new(run, chain, headers, Some(0)) });
        let groups = figures.by_group(|group| figures.group(group));
        for group in facts.groups.iter().filter(|group| group.expect == Expect::Throttled) {
            if groups[&group.name].throttled == 0 {
                findings.unmet.push(format!("group {} should have been throttled, and was not", group.name));
            }
        }
        let arrivals = headers.measured(run);
        let blocks = arrivals.iter().filter_map(|&(_, height)| chain.block(height));
        let gaps: Vec<Range<Micros>> = arrivals.windows(2).map(|pair| pair[0].0..pair[1].0).collect();
        let mut gap_lengths = tally::histogram(3);
        gaps.iter().for_each(|gap| tally::record(&mut gap_lengths, gap.end - gap.start));
        let per_second = figures.series(SECOND_US);
        let executed = per_second.iter().map(|second| second.executed).sum();
        let seconds = run.clock_s(facts.end_us);
        let [late, held] =
            [Count::LateFromClient, Count::HeldToBlocks].map(|count| tally.total(Scope::Venue, count));
        let burst = |(span, number): (&Range<Micros>, u32)| BurstReport {
            start_s: run.clock_s(span.start),
            cancels: figures.cancels(Scope::Burst(number)),
        };
        let [profile, burst_profile] =
            run.profiles().map(|it| Some(ProfileReport::new(it?, &facts.hosts, tally)));
        let mut report = Self {
            ok: false,
            cause: None,
            burst_cancels: figures.cancels(Scope::InShareInBursts),
            cancels: figures.cancels(Scope::InShare),
            bursts: run.bursts.iter().zip(0..).map(burst).collect(),
            stolen_percent: facts.hosts.iter().filter_map(|host| host.stolen_percent).reduce(f64::max),
            name: facts.name.clone(),
            seed: facts.seed,
            topology: facts.topology.clone(),
            capacity: facts.capacity,
            seconds,
            violations: Promise::ALL.map(|promise| (promise, 0)).into_iter().chain(findings.counts).collect(),
            examples: findings.examples,
            unmet: Vec::new(),
            copies_sent: per_second.iter().map(|second| second.offered).sum(),
            executed,
            executed_per_s: executed as f64 / seconds,
            entries_in_blocks: blocks.clone().map(|block| block.entries).sum(),
            duplicates_in_blocks: blocks.map(|block| block.duplicates).sum(),
            blocks: arrivals.len() as u64,
            block_gap_ms: (!gaps.is_empty()).then(|| Spread::of(&gap_lengths)),
            stalled_us: Vec::new(),
            book_age_ms: None,
            burst_book_age_ms: None,
            header_sources: headers.sources.iter().map(ToString::to_string).collect(),
            takeovers: facts.takeovers_us.as_ref().map(|times| times.len() as u64),
            late_at_gateway: per_second.iter().map(|second| second.late).sum(),
            late_at_client: late,
            late_from_client_percent: 100.0 * late as f64 / held.max(1) as f64,
            stale_fills: HEAD_STARTS_MS.map(|ms| (ms, stale.count(run, ms * 1000))).into(),
            stale_fills_by_arrival: Some(HEAD_STARTS_MS.map(|ms| (ms, stale.count_by_arrival(ms))).into()),
            consensus_message_bytes: MessageBytes {
                p50: facts.resources.consensus_message_p50_bytes,
                max: facts.resources.consensus_message_max_bytes,
            },
            replica_peak_rss_mb: facts.resources.replica_peak_rss_mb,
            replica_cpu_cores: facts.resources.replica_cpu_cores,
            generator_lag_ms: figures.spread([Scope::Venue], Wait::Generator),
            hosts: facts.hosts.iter().map(|it| Host { cpu_s: Vec::new(), ..it.clone() }).collect(),
            profile,
            burst_profile,
            revocations: figures.exits(Scope::Revocations),
            groups,
            faults: facts
                .faults
                .iter()
                .zip(0..)
                .map(|(fault, number)| figures.fault(fault, number, &gaps))
                .collect(),
            per_second,
            timeline: figures.series(Scope::step_us(run)),
        };
        findings.unmet.extend(super::steadiness::unmet(run, &report, &figures.cancel_p99s_ms()));
        findings.unmet.extend(super::steadiness::unmet_returns(run, &figures.cancel_p99s_ms()));
        report.add_unmet(findings.unmet);
        report
    }
}

impl Spread {
    pub(crate) fn of(samples_us: &Histogram<u64>) -> Self {
        let [p50, p99, p999, max] =
            [0.5, 0.99, 0.999, 1.0].map(|part| samples_us.value_at_quantile(part) as f64 / 1e3);
        Self { p50, p99, p999, max }
    }
}

struct Figures<'a> {
    run: &'a Run<'a>,
    tally: &'a Tally,
    committed: Capacity,
}

impl Figures<'_> {
    fn by_group<T>(&self, figure: impl Fn(u16) -> T) -> BTreeMap<String, T> {
        self.run
            .facts
            .groups
            .iter()
            .zip(0..)
            .map(|(group, number)| (group.name.clone(), figure(number)))
            .collect()
    }

    fn spread(&self, scopes: impl IntoIterator<Item = Scope>, wait: Wait) -> Option<Spread> {
        self.tally.waits(scopes, wait).as_ref().map(Spread::of)
    }

    fn latency(&self, scopes: impl IntoIterator<Item = Scope> + Clone) -> Latency {
        let spread = |wait| self.spread(scopes.clone(), wait);
        Latency {
            cancel_ms: spread(Wait::Cancel),
            order_ms: spread(Wait::Order),
            quote_ms: spread(Wait::Quote),
            take_ms: spread(Wait::Take),
            burst_cancel_ms: spread(Wait::BurstCancel),
        }
    }

    fn cancels(&self, scope: Scope) -> Cancels {
        let [sent, executed, removed, pulls] = [Count::Keys, Count::Executed, Count::Removed, Count::Pulls]
            .map(|count| self.tally.total(scope, count));
        Cancels {
            cancel_ms: self.spread([scope], Wait::Cancel),
            sent,
            missed: sent - executed,
            removed_percent: (sent > pulls).then(|| 100.0 * removed as f64 / (sent - pulls) as f64),
        }
    }

    fn orders(&self, scope: Scope) -> Orders {
        let [sent, executed] = [Count::Keys, Count::Executed].map(|count| self.tally.total(scope, count));
        Orders { order_ms: self.spread([scope], Wait::Order), sent, missed: sent - executed }
    }

    fn max_blocks(&self, scope: Scope) -> u64 {
        self.tally.waits([scope], Wait::Blocks).map_or(0, |waits| waits.max())
    }

    fn exits(&self, scope: Scope) -> Exits {
        let [sent, throttled] = [Count::Keys, Count::Throttled].map(|count| self.tally.total(scope, count));
        Exits { sent, throttled, max_blocks: self.max_blocks(scope) }
    }

    fn group(&self, group: u16) -> GroupReport {
        let scope = Scope::Group(group);
        let total = |count| self.tally.total(scope, count);
        let regions: BTreeSet<u8> = self.run.facts.gateways.iter().map(|gateway| gateway.region).collect();
        let in_region = |region| (region, self.latency([Scope::GroupInRegion(group, region)]));
        GroupReport {
            sent: total(Count::Keys),
            executed: total(Count::Executed),
            throttled: total(Count::Throttled),
            missed: total(Count::Keys) - total(Count::Executed),
            copies_unavailable: total(Count::Unavailable),
            copies_invalid: total(Count::Invalid),
            copies_in_doubt: total(Count::InDoubt),
            max_blocks: self.max_blocks(scope),
            cancel_alls: self.exits(Scope::CancelAlls(group)),
            ack_ms: self.spread([scope], Wait::Ack),
            refusal_ms: self.spread([scope], Wait::Refusal),
            latency: self.latency([scope]),
            regions: regions.into_iter().map(in_region).collect(),
        }
    }

    fn fault(&self, fault: &Fault, number: u32, gaps: &[Range<Micros>]) -> FaultReport {
        let near =
            gaps.iter().filter(|gap| gap.end > fault.start_us && gap.start < fault.start_us + SECOND_US);
        let groups = 0..self.run.facts.groups.len() as u16;
        let lasted_us = fault.start_us..fault.end_us.unwrap_or(Micros::MAX);
        let takeovers_us =
            self.run.facts.takeovers_us.iter().flatten().filter(|at_us| lasted_us.contains(at_us));
        FaultReport {
            label: fault.label.clone(),
            start_s: self.run.clock_s(fault.start_us),
            end_s: fault.end_us.map(|end_us| self.run.clock_s(end_us)),
            ready_s: fault.ready_us.map(|ready_us| self.run.clock_s(ready_us)),
            block_gap_ms: near.map(|gap| gap.end - gap.start).max().map(|gap_us| gap_us as f64 / 1e3),
            latency: self.latency(groups.map(|group| Scope::GroupAfterFault(group, number))),
            gateway_lived: self.cancels(Scope::AfterFault(number, Senders::GatewayLived)),
            gateway_failed: self.cancels(Scope::AfterFault(number, Senders::GatewayFailed)),
            gateway_lived_orders: self.orders(Scope::OrdersAfterFault(number, Senders::GatewayLived)),
            gateway_failed_orders: self.orders(Scope::OrdersAfterFault(number, Senders::GatewayFailed)),
            affected: self.cancels(Scope::AfterFault(number, Senders::Affected)),
            settled: self.cancels(Scope::Settled { fault: number, affected: false }),
            settled_affected: self.cancels(Scope::Settled { fault: number, affected: true }),
            last_takeover_s: takeovers_us.max().map(|at_us| (at_us - fault.start_us) as f64 / 1e6),
            groups: self.by_group(|group| self.latency([Scope::GroupAfterFault(group, number)])),
        }
    }

    /// One for each second, over all groups.
    fn cancel_p99s_ms(&self) -> Vec<Option<f64>> {
        let (steps, groups) =
            ((SECOND_US / Scope::step_us(self.run)) as u32, self.run.facts.groups.len() as u16);
        let second = |second: u32| {
            let steps = second * steps..(second + 1) * steps;
            let scopes = steps.flat_map(|step| (0..groups).map(move |group| Scope::GroupInStep(group, step)));
            self.spread(scopes, Wait::Cancel).map(|spread| spread.p99)
        };
        (0..self.run.measured_us().div_ceil(SECOND_US) as u32).map(second).collect()
    }

    fn series(&self, length_us: Micros) -> Vec<Step> {
        let (measured_us, step_us) = (self.run.measured_us(), Scope::step_us(self.run));
        let step = |start_us: Micros| {
            let steps = (start_us / step_us) as u32..((start_us + length_us) / step_us) as u32;
            let total = |count| steps.clone().map(|step| self.tally.total(Scope::Step(step), count)).sum();
            let from_us = self.run.offset_us(self.run.facts.start_us + start_us).unwrap_or(0);
            Step {
                start_s: start_us as f64 / 1e6,
                seconds: length_us.min(measured_us - start_us) as f64 / 1e6,
                capacity: (self.committed.total(from_us..from_us + length_us) * 1e6 / length_us as f64)
                    as u32,
                offered: total(Count::Offered),
                admitted: total(Count::Admitted),
                refused: total(Count::Refused),
                duplicates: total(Count::Duplicate),
                wrongly_throttled: total(Count::WronglyThrottled),
                executed: total(Count::Executed),
                late: total(Count::Late),
                late_from_client: total(Count::LateFromClient),
                groups: self.by_group(|group| {
                    self.latency(steps.clone().map(|step| Scope::GroupInStep(group, step)))
                }),
            }
        };
        (0..measured_us).step_by(length_us as usize).map(step).collect()
    }
}
