//! The capacity that the venue is held to at each moment: what its blocks commit, but no less than the floor.

use std::ops::Range;

use tidewater_types::Micros;

use crate::chain::Chain;
use crate::headers::Headers;
use crate::run::Run;

/// Each figure with the time that it holds from, as [`Run::offset_us`] gives it. The first holds from 0.
pub(crate) struct Capacity(Vec<(Micros, u32)>);

impl Capacity {
    /// A figure holds from when clients first saw its block, or a later one.
    pub fn new(run: &Run, chain: &Chain, headers: &Headers, floor: Option<u32>) -> Self {
        let ceiling = run.facts.capacity;
        let floor = floor.map_or(ceiling, |floor| floor.min(ceiling));
        let mut steps = vec![(0, ceiling)];
        let (mut allowed, mut found) = (ceiling, None);
        for block in chain.blocks().filter(|block| block.ceiling.is_some() || block.found.is_some()) {
            (allowed, found) = (block.ceiling.unwrap_or(allowed), block.found.unwrap_or(found));
            let committed = allowed.min(found.unwrap_or(allowed));
            let Some(seen_us) = headers.first_seen_from(block.header.height) else { break };
            let before_the_run = (seen_us < run.facts.start_us).then_some(0);
            let Some(from_us) = run.offset_us(seen_us).or(before_the_run) else { break };
            steps.push((from_us.max(steps[steps.len() - 1].0), committed.clamp(floor, ceiling)));
        }
        Self(steps)
    }

    pub fn least_per_s(&self, span: Range<Micros>) -> u32 {
        self.during(span).map(|(_, per_s)| per_s).min().unwrap_or(0)
    }

    /// What may be admitted in `span`.
    pub fn total(&self, span: Range<Micros>) -> f64 {
        self.during(span).map(|(lasts_us, per_s)| lasts_us as f64 * f64::from(per_s)).sum::<f64>() / 1e6
    }

    /// Each figure that holds in `span`, and for how long.
    fn during(&self, span: Range<Micros>) -> impl Iterator<Item = (Micros, u32)> {
        let first = self.0.partition_point(|&(from_us, _)| from_us <= span.start) - 1;
        let ends = self.0[first + 1..].iter().map(|&(from_us, _)| from_us).chain([Micros::MAX]);
        let steps = self.0[first..].iter().zip(ends).take_while(move |((from_us, _), _)| *from_us < span.end);
        steps.map(move |(&(from_us, per_s), end_us)| (end_us.min(span.end) - from_us.max(span.start), per_s))
    }
}
