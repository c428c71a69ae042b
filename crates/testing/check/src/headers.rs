//! The headers that clients saw: whether they agree, and how far apart they came.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tidewater_types::block::BlockHeader;
use tidewater_types::{Height, Micros, NodeId};

use crate::chain::Chain;
use crate::findings::{Findings, Promise};
use crate::run::{LONGEST_GAP_US, Run};

#[derive(Default)]
pub(crate) struct Headers {
    by_height: BTreeMap<Height, Sighting>,
    pub sources: BTreeSet<NodeId>,
}

struct Sighting {
    /// At whichever gateway had it first.
    at_us: Micros,
    source: NodeId,
    header: BlockHeader,
}

impl Headers {
    pub fn add(&mut self, at_us: Micros, source: NodeId, header: BlockHeader, findings: &mut Findings) {
        self.sources.insert(source);
        match self.by_height.entry(header.height) {
            Entry::Vacant(place) => drop(place.insert(Sighting { at_us, source, header })),
            Entry::Occupied(mut place) => {
                let first = place.get_mut();
                first.at_us = first.at_us.min(at_us);
                compare((&first.source, &first.header), (&source, &header), findings);
            }
        }
    }

    pub fn merge(&mut self, other: Self, findings: &mut Findings) {
        self.sources.extend(other.sources);
        for Sighting { at_us, source, header } in other.by_height.into_values() {
            self.add(at_us, source, header, findings);
        }
    }

    pub fn compare(&self, chain: &Chain, findings: &mut Findings) {
        for (&height, sighting) in &self.by_height {
            if let Some(block) = chain.block(height) {
                compare(
                    (&"the recorded chain", &block.header),
                    (&sighting.source, &sighting.header),
                    findings,
                );
            }
        }
    }

    /// When clients first saw this block, or else the next that they saw.
    pub fn first_seen_from(&self, height: Height) -> Option<Micros> {
        self.by_height.range(height..).next().map(|(_, sighting)| sighting.at_us)
    }

    /// The blocks that first arrived in the measured time, and when.
    pub fn measured(&self, run: &Run) -> Vec<(Micros, Height)> {
        let all = self.by_height.iter().map(|(&height, sighting)| (sighting.at_us, height));
        let mut arrivals: Vec<_> = all.filter(|&(at_us, _)| run.is_measured(at_us)).collect();
        arrivals.sort_unstable();
        arrivals
    }

    /// Returns each time with a quorum and no block that was too long.
    pub fn check_gaps(&self, run: &Run, findings: &mut Findings) -> Vec<Range<Micros>> {
        let arrivals = self.measured(run).into_iter().map(|(at_us, _)| at_us);
        let times: Vec<Micros> =
            [run.facts.start_us].into_iter().chain(arrivals).chain([run.facts.end_us]).collect();
        let mut stalled_us = Vec::new();
        for gap in times.windows(2).filter(|gap| gap[1] - gap[0] > LONGEST_GAP_US) {
            let allowed_us = run.longest_gap_us(&(gap[0]..gap[1]));
            for Range { start, end } in run.faults.with_quorum(gap[0]..gap[1]) {
                if end - start > allowed_us {
                    findings.add(Promise::Stalled, || {
                        let (gap_ms, allowed_ms) = ((end - start) / 1000, allowed_us / 1000);
                        format!(
                            "no block for {gap_ms} ms from {:.3} s; {allowed_ms} ms is allowed",
                            run.clock_s(start)
                        )
                    });
                    stalled_us.push(start..end);
                }
            }
        }
        stalled_us
    }
}

type Named<'a> = (&'a dyn std::fmt::Display, &'a BlockHeader);

/// Two headers of one height must be equal.
pub(crate) fn compare((one, a): Named, (other, b): Named, findings: &mut Findings) {
    if a != b {
        findings.add(Promise::Diverged, || {
            let show = |h: &BlockHeader| {
                format!("parent {:.8}, body {:.8}, state {:.8}, time {}", h.parent, h.body, h.state, h.time)
            };
            format!("block {}: {one} has {}, and {other} has {}", a.height, show(a), show(b))
        });
    }
}
