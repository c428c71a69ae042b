//! What faults excuse, and when.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tidewater_types::{GatewayId, Micros, QUORUM, REPLICAS, ReplicaId, Shard};

use crate::history::Fault;
use crate::run::SECOND_US;

/// Replicas that must be running for a venue that has lost its quorum to start again.
const COLD_START: usize = 6;
/// Once only four replicas have run for this long, the others are struck out.
const STRUCK_US: Micros = 10 * SECOND_US;

pub(crate) struct Faults<'a> {
    faults: &'a [Fault],
    /// When four or more replicas were delayed, and by how much that lengthened a round trip.
    slow: Vec<(Range<Micros>, Micros)>,
    /// In order, and apart from each other.
    no_quorum: Vec<Range<Micros>>,
    /// When copies are excused at every gateway.
    excused: Vec<Range<Micros>>,
}

impl<'a> Faults<'a> {
    pub fn new(faults: &'a [Fault]) -> Self {
        let edges: BTreeSet<Micros> =
            faults.iter().flat_map(|fault| [Some(fault.start_us), fault.end_us]).flatten().collect();
        let ends = edges.iter().copied().skip(1).chain([Micros::MAX]);
        let spans = edges.iter().zip(ends).map(|(&start, end)| (start..end, added_to_most(faults, start)));
        let slow = spans.filter(|&(_, added_us)| added_us > 0).collect();
        let mut this = Self { faults, slow, no_quorum: Vec::new(), excused: Vec::new() };
        this.no_quorum = this.without_quorum(&edges);
        let around = |&edge: &Micros| edge.saturating_sub(SECOND_US)..edge.saturating_add(SECOND_US + 1);
        let disks_full = faults.iter().filter(|fault| fault.disks_full).map(lasts);
        this.excused = edges.iter().map(around).chain(this.no_quorum.clone()).chain(disks_full).collect();
        this
    }

    /// The most that delay on four or more replicas added to a round trip, at any moment of `span`.
    pub fn added_round_trip_us(&self, span: &Range<Micros>) -> Micros {
        self.slow
            .iter()
            .filter(|(slow, _)| overlap(slow, span))
            .map(|&(_, added_us)| added_us)
            .fold(0, Micros::max)
    }

    /// Whether a copy may be late, `unavailable` or left to expire.
    pub fn excuse(&self, sent_us: Micros, gateway: GatewayId) -> bool {
        self.excused.iter().any(|span| span.contains(&sent_us))
            || !self.is_live(gateway, sent_us..sent_us + 1)
    }

    /// Whether copies were excused at every gateway at some moment of `span`.
    pub fn excuse_part_of(&self, span: Range<Micros>) -> bool {
        self.excused.iter().any(|excused| overlap(excused, &span))
    }

    /// For how long the workload held up a copy on its way to this gateway.
    pub fn held_us(&self, sent_us: Micros, gateway: GatewayId) -> Micros {
        let holds = |fault: &&Fault| {
            fault.holds_clients && fault.gateways.contains(&gateway) && lasts(fault).contains(&sent_us)
        };
        self.faults.iter().filter(holds).map(|fault| lasts(fault).end - sent_us).fold(0, Micros::max)
    }

    pub fn is_live(&self, gateway: GatewayId, span: Range<Micros>) -> bool {
        !self.during(span).any(|fault| fault.gateways.contains(&gateway))
    }

    pub fn strike_workers(&self, span: &Range<Micros>) -> bool {
        self.faults.iter().any(|fault| !fault.workers.is_empty() && overlap(&lasts(fault), span))
    }

    pub fn no_quorum(&self) -> &[Range<Micros>] {
        &self.no_quorum
    }

    /// When four or more primaries may have been dead, and whether they surely were, so that the venue had to start cold.
    pub fn cold_starts(&self) -> Vec<(Range<Micros>, bool)> {
        let are_dead = |faults: &[&Fault]| {
            let killed = faults.iter().filter(|fault| fault.killed).flat_map(|fault| &fault.primaries);
            BTreeSet::from_iter(killed).len() > REPLICAS - QUORUM
        };
        let sure = self.spans_when(in_force, are_dead);
        let judged = |span: Range<Micros>| (span.clone(), sure.iter().any(|it| overlap(it, &span)));
        self.spans_when(lasts, are_dead).into_iter().map(judged).collect()
    }

    /// When four or more workers of one shard were surely dead, frozen or cut off.
    pub fn short_shards(&self) -> Vec<Range<Micros>> {
        self.spans_when(in_force, |faults| {
            let stopped = faults.iter().filter(|fault| fault.slowed.is_empty());
            let out = BTreeSet::from_iter(stopped.flat_map(|fault| &fault.workers));
            out.iter().any(|(_, shard)| out.iter().filter(|it| it.1 == *shard).count() > REPLICAS - QUORUM)
        })
    }

    /// The spans in which `holds` is true of the faults under way.
    fn spans_when(
        &self,
        lasts: fn(&Fault) -> Range<Micros>,
        holds: impl Fn(&[&Fault]) -> bool,
    ) -> Vec<Range<Micros>> {
        let edges = self.faults.iter().map(lasts).flat_map(|span| [span.start, span.end]);
        let (mut spans, mut since) = (Vec::new(), None);
        for now in BTreeSet::from_iter(edges) {
            if holds(&Vec::from_iter(self.faults.iter().filter(|fault| lasts(fault).contains(&now)))) {
                since.get_or_insert(now);
            } else {
                spans.extend(since.take().map(|start| start..now));
            }
        }
        spans
    }

    /// The parts of `span` in which the venue had a quorum.
    pub fn with_quorum(&self, span: Range<Micros>) -> Vec<Range<Micros>> {
        let mut parts = Vec::new();
        let mut start = span.start;
        for outage in self.no_quorum.iter().filter(|outage| overlap(outage, &span)) {
            parts.push(start..outage.start);
            start = outage.end;
        }
        parts.push(start..span.end);
        parts.retain(|part| !part.is_empty());
        parts
    }

    /// A delay cuts nobody off while most replicas share it: the venue is then only slow.
    fn during(&self, span: Range<Micros>) -> impl Iterator<Item = &Fault> {
        let all_slow = self.added_round_trip_us(&span) > 0;
        self.faults
            .iter()
            .filter(move |fault| overlap(&lasts(fault), &span) && (fault.slowed.is_empty() || !all_slow))
    }

    /// When fewer than four replicas were both reachable and caught up. A killed primary can catch up
    /// only from four that are, or in a cold start. After a strike it takes three of those that were not struck, and
    /// a struck primary must catch up too.
    fn without_quorum(&self, edges: &BTreeSet<Micros>) -> Vec<Range<Micros>> {
        let mut spans = Vec::new();
        let mut since = None;
        let mut behind = BTreeSet::<ReplicaId>::new();
        let mut struck = BTreeSet::<ReplicaId>::new();
        // Who has been out since when.
        let mut lost = (BTreeSet::<ReplicaId>::new(), 0);
        for &now in edges {
            if lost.0.len() == REPLICAS - QUORUM && now - lost.1 >= STRUCK_US && struck.len() < 2 {
                struck.extend(&lost.0);
                behind.extend(&lost.0);
            }
            let mut out = BTreeSet::<ReplicaId>::new();
            let mut workers_out = BTreeMap::<Shard, BTreeSet<ReplicaId>>::new();
            for fault in self.during(now..now + 1) {
                out.extend(&fault.primaries);
                behind.extend(fault.primaries.iter().filter(|_| fault.killed));
                for &(replica, shard) in &fault.workers {
                    workers_out.entry(shard).or_default().insert(replica);
                }
            }
            let (in_reach, caught_up) = (REPLICAS - out.len(), REPLICAS - out.union(&behind).count());
            let three_will_do = struck.len() >= 2 && in_reach >= QUORUM;
            if caught_up + usize::from(three_will_do) >= QUORUM || in_reach >= COLD_START {
                behind.retain(|replica| out.contains(replica));
                struck.retain(|replica| out.contains(replica));
            }
            out.extend(&behind);
            if out != lost.0 {
                lost = (out.clone(), now);
            }
            let most_out =
                workers_out.values().map(|shard| shard.union(&out).count()).max().unwrap_or(out.len());
            if most_out > REPLICAS - QUORUM {
                since.get_or_insert(now);
            } else if let Some(start) = since.take() {
                spans.push(start..now);
            }
        }
        spans.extend(since.map(|start| start..Micros::MAX));
        spans
    }
}

fn lasts(fault: &Fault) -> Range<Micros> {
    fault.start_us..fault.end_us.unwrap_or(Micros::MAX)
}

fn in_force(fault: &Fault) -> Range<Micros> {
    fault.in_force_us.clone().unwrap_or_else(|| lasts(fault))
}

fn overlap(a: &Range<Micros>, b: &Range<Micros>) -> bool {
    a.start < b.end && b.start < a.end
}

/// The delay that at least four replicas had at this moment.
fn added_to_most(faults: &[Fault], at_us: Micros) -> Micros {
    let mut added_us = [0; REPLICAS];
    for fault in faults.iter().filter(|fault| lasts(fault).contains(&at_us)) {
        for (replica, added_us) in ReplicaId::all().zip(&mut added_us) {
            *added_us += if fault.slowed.contains(&replica) { fault.added_round_trip_us } else { 0 };
        }
    }
    added_us.sort_unstable();
    added_us[REPLICAS - QUORUM]
}
