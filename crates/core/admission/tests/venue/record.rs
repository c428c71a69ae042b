//! Every copy and its verdict, and the promises as they can be checked from those alone.

use std::ops::Range;

use tidewater_types::venue::Policy;
use tidewater_types::{Class, HolderId};

const SLICE_MS: u32 = 100;
const SPAN_MS: u32 = 2_000;

#[derive(Clone, Copy)]
pub struct Copy {
    pub sent_ms: u32,
    pub sender: u32,
    pub cost: u32,
    pub admitted: bool,
    pub served: bool,
}

#[derive(Default)]
pub struct Record {
    pub policy: Policy,
    /// Throttled copies that never reached a worker.
    pub shed: usize,
    /// Earlier copies are not held to the policy.
    pub judged_from_ms: u32,
    /// By class and holder, in order of time.
    copies: [Vec<Vec<Copy>>; 4],
    end_ms: u32,
}

fn during<'a>(copies: &'a [Copy], span_ms: &Range<u32>) -> &'a [Copy] {
    let index = |at_ms| copies.partition_point(|copy| copy.sent_ms < at_ms);
    &copies[index(span_ms.start)..index(span_ms.end)]
}

fn count_admitted(copies: &[Copy]) -> f64 {
    copies.iter().filter(|copy| copy.admitted).count() as f64
}

impl Record {
    /// Returns its place.
    pub fn add(&mut self, holder: u32, class: Class, copy: Copy) -> usize {
        let holders = &mut self.copies[class as usize];
        if holders.len() <= holder as usize {
            holders.resize_with(holder as usize + 1, Vec::new);
        }
        holders[holder as usize].push(copy);
        self.end_ms = copy.sent_ms + 1;
        holders[holder as usize].len() - 1
    }

    pub fn refuse(&mut self, holder: u32, class: Class, place: usize) {
        self.copies[class as usize][holder as usize][place].admitted = false;
    }

    /// The copies of `holders` in `class` that were sent during `span_ms`.
    pub fn copies(
        &self,
        holders: Range<u32>,
        class: Class,
        span_ms: Range<u32>,
    ) -> impl Iterator<Item = &Copy> {
        let chosen = self.holders(class).filter(move |(holder, _)| holders.contains(holder));
        chosen.flat_map(move |(_, copies)| during(copies, &span_ms))
    }

    pub fn admitted_per_s(&self, holders: Range<u32>, class: Class, span_ms: Range<u32>) -> f64 {
        let span_s = span_ms.len() as f64 / 1e3;
        self.copies(holders, class, span_ms)
            .filter(|copy| copy.admitted)
            .map(|copy| f64::from(copy.cost))
            .sum::<f64>()
            / span_s
    }

    pub fn venue_admitted_per_s(&self, span_ms: Range<u32>) -> f64 {
        Class::ALL.into_iter().map(|class| self.admitted_per_s(0..u32::MAX, class, span_ms.clone())).sum()
    }

    /// The holder's max-min part of what the class admitted in that time.
    pub fn part(&self, holder: u32, class: Class, span_ms: Range<u32>) -> f64 {
        let offered = |holder| self.copies(holder..holder + 1, class, span_ms.clone()).count() as f64;
        let demands =
            self.holders(class).map(|(it, all)| (self.weight(it), during(all, &span_ms).len() as f64));
        let admitted = self.holders(class).map(|(_, all)| count_admitted(during(all, &span_ms))).sum();
        offered(holder).min(self.weight(holder) * level(admitted, demands))
    }

    pub fn throttled(&self) -> usize {
        self.copies.iter().flatten().flatten().filter(|copy| !copy.admitted).count()
    }

    pub fn assert_promises(&self) {
        for class in Class::ALL {
            self.assert_none_wrongly_throttled(class);
            let steady_ms = self.steady_overload(class);
            steady_ms.iter().step_by(3).for_each(|span_ms| self.assert_fair(class, span_ms));
        }
    }

    /// Each two seconds that follow two seconds with a throttle in every slice, while the load lasts.
    pub fn steady_overload(&self, class: Class) -> Vec<Range<u32>> {
        let mut throttled = vec![false; (self.end_ms / SLICE_MS + 1) as usize];
        for copy in self.copies[class as usize].iter().flatten().filter(|copy| !copy.admitted) {
            throttled[(copy.sent_ms / SLICE_MS) as usize] = true;
        }
        let runs = throttled.windows((SPAN_MS / SLICE_MS) as usize).zip(0..);
        runs.filter(|(run, _)| run.iter().all(|&throttled| throttled))
            .map(|(_, first)| first * SLICE_MS + SPAN_MS..first * SLICE_MS + 2 * SPAN_MS)
            .filter(|span_ms| span_ms.start >= self.judged_from_ms)
            .filter(|span_ms| span_ms.end <= self.end_ms.next_multiple_of(SLICE_MS))
            .collect()
    }

    fn holders(&self, class: Class) -> impl Iterator<Item = (u32, &[Copy])> {
        (0..).zip(self.copies[class as usize].iter().map(Vec::as_slice)).filter(|(_, all)| !all.is_empty())
    }

    fn weight(&self, holder: u32) -> f64 {
        let listed = self.policy.weights.iter().find(|(id, _)| *id == HolderId(holder));
        listed.map_or(1.0, |&(_, weight)| f64::from(weight))
    }

    pub fn assert_none_wrongly_throttled(&self, class: Class) {
        // The floor in each slice. It counts slightly too few holders, which makes the test stricter.
        let guarantee_per_s =
            f64::from(self.policy.capacity) * f64::from(self.policy.budgets.0[class as usize]) / 100.0;
        let floors_per_ms: Vec<f64> = (0..=self.end_ms / SLICE_MS)
            .map(|slice| {
                let span_ms = ((slice + 1) * SLICE_MS).saturating_sub(SPAN_MS)..slice * SLICE_MS + SPAN_MS;
                let active = self.holders(class).filter(|(_, copies)| !during(copies, &span_ms).is_empty());
                guarantee_per_s / 1e3 / active.map(|(holder, _)| self.weight(holder)).sum::<f64>()
            })
            .collect();
        for (holder, copies) in self.holders(class) {
            let is_over_floor = |index: usize| {
                let sent_ms = copies[index].sent_ms;
                let per_ms = floors_per_ms[(sent_ms / SLICE_MS) as usize] * self.weight(holder);
                let breaks = |earlier: usize| {
                    (index - earlier) as f64 > per_ms * f64::from(sent_ms - copies[earlier].sent_ms + 100)
                };
                let oldest = copies.partition_point(|other| other.sent_ms + 1_000 < sent_ms);
                // The short intervals that could show it come first, as they nearly always do.
                let quick = index.saturating_sub((per_ms * 250.0) as usize + 1).max(oldest);
                breaks(quick) || (oldest..index).any(breaks)
            };
            // A copy over the floor that was admitted excuses one throttle within 100 ms of it.
            let mut next_excuse = 0;
            for (index, copy) in copies.iter().enumerate() {
                if copy.admitted || copy.sent_ms < self.judged_from_ms {
                    continue;
                }
                let mut is_excused = || {
                    let first =
                        next_excuse.max(copies.partition_point(|other| other.sent_ms + 100 < copy.sent_ms));
                    let mut near = first..copies.partition_point(|other| other.sent_ms <= copy.sent_ms + 100);
                    near.find(|&other| copies[other].admitted && is_over_floor(other))
                        .inspect(|excuse| next_excuse = excuse + 1)
                        .is_some()
                };
                assert!(
                    !copy.served && (is_over_floor(index) || is_excused()),
                    "holder {holder} was wrongly throttled in {class:?} at {} ms",
                    copy.sent_ms
                );
            }
        }
    }

    fn assert_fair(&self, class: Class, span_ms: &Range<u32>) {
        let span_s = f64::from(SPAN_MS) / 1e3;
        let all = self.copies.iter().flatten().map(|copies| during(copies, span_ms));
        let (offered, admitted) =
            all.fold((0.0, 0.0), |sum, copies| (sum.0 + copies.len() as f64, sum.1 + count_admitted(copies)));
        let capacity = f64::from(self.policy.capacity) * span_s;
        assert!(
            (0.9 * capacity.min(offered)..=1.1 * capacity).contains(&admitted),
            "admitted {admitted} of {offered} at a capacity of {capacity} in {span_ms:?}"
        );

        let holders =
            self.holders(class).map(|(holder, all)| (holder, self.weight(holder), during(all, span_ms)));
        let holders: Vec<_> = holders.collect();
        let admitted = holders.iter().map(|holder| count_admitted(holder.2)).sum();
        let level = level(admitted, holders.iter().map(|holder| (holder.1, holder.2.len() as f64)));
        let stayed_over = |weight: f64, copies: &[Copy]| {
            let share = level * weight * f64::from(SLICE_MS) / f64::from(SPAN_MS);
            let mut starts_ms = span_ms.clone().step_by(SLICE_MS as usize);
            starts_ms.all(|from_ms| during(copies, &(from_ms..from_ms + SLICE_MS)).len() as f64 > share)
        };
        for &(holder, weight, copies) in holders.iter().filter(|holder| stayed_over(holder.1, holder.2)) {
            let (got, part) = (count_admitted(copies), level * weight);
            assert!(
                (got - part).abs() <= (0.1 * part).max(5.0),
                "holder {holder} got {got} in {class:?} where its part was {part:.1} in {span_ms:?}"
            );
        }
    }
}

/// The max-min level at which these weights and demands add up to `total`.
fn level(mut total: f64, demands: impl Iterator<Item = (f64, f64)>) -> f64 {
    let mut demands: Vec<_> = demands.collect();
    demands.sort_by(|a, b| (a.1 / a.0).total_cmp(&(b.1 / b.0)));
    let mut weight_left: f64 = demands.iter().map(|&(weight, _)| weight).sum();
    for (weight, demand) in demands {
        if demand / weight >= total / weight_left {
            return total / weight_left;
        }
        (total, weight_left) = (total - demand, weight_left - weight);
    }
    f64::INFINITY
}
