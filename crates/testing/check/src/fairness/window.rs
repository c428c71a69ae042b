//! What the venue, and each holder that is over its share, was due in 2 s of overload.

use std::ops::Range;

use tidewater_types::{Class, HolderId};

use super::WINDOW_TENTHS;
use super::due::Due;
use super::usage::{Traffic, Usage};
use crate::capacity::Capacity;

pub(super) struct Window<'a> {
    capacity: &'a Capacity,
    traffic: &'a Traffic,
    tenths: Range<usize>,
    slices: Range<usize>,
    /// Offers stayed at or below capacity for over 200 ms.
    has_lull: bool,
}

impl<'a> Window<'a> {
    /// It begins at this tenth of `traffic`.
    pub fn new(capacity: &'a Capacity, traffic: &'a Traffic, first: usize) -> Self {
        let tenths = first..first + WINDOW_TENTHS;
        let of_tenth =
            |tenth: usize| capacity.total(traffic.slices.span_us(traffic.slices.of(tenth..tenth + 1)));
        let has_lull = traffic.stays_within(&traffic.venue, tenths.clone(), of_tenth);
        Self { capacity, traffic, slices: traffic.slices.of(tenths.clone()), tenths, has_lull }
    }

    pub fn venue(&self) -> Due {
        let venue = &self.traffic.venue;
        let capacity = |slices| self.capacity.total(self.traffic.slices.span_us(slices));
        let due = |slices: Range<usize>| venue.sum(slices.clone(), |it| it.offered).min(capacity(slices));
        let least = if self.has_lull { self.each_slice().map(due).sum() } else { due(self.slices.clone()) };
        let most = capacity(self.slices.clone()).max(venue.sum(self.slices.clone(), |it| it.within_share));
        Due::of_venue(&venue.slices[self.slices.clone()], least..=most)
    }

    /// Those that were over their share throughout.
    pub fn holders(&self, class: Class) -> Vec<(HolderId, Due)> {
        let holders = self.traffic.holders[class as usize].iter();
        let holders = holders.map(|(holder, weight, usage)| (*holder, *weight, usage));
        let level = |slices: Range<usize>| {
            let (mut demands, mut supply) = (Vec::new(), 0.0);
            for (_, weight, usage) in holders.clone() {
                let offered = usage.sum(slices.clone(), |it| it.offered);
                demands.extend((offered > 0.0).then_some((offered, weight)));
                supply += usage.sum(slices.clone(), |it| it.admitted);
            }
            max_min_level(demands, supply)
        };
        let window_level = level(self.slices.clone());
        let rate_per_tenth = |weight: f64| window_level * weight / WINDOW_TENTHS as f64;
        let eases_off = |(_, weight, usage): (HolderId, f64, &Usage)| {
            usage.slices[self.slices.clone()].iter().any(|it| it.throttled)
                && self.traffic.stays_within(usage, self.tenths.clone(), |_| rate_per_tenth(weight))
        };
        let is_sliced = self.has_lull
            || self.traffic.slices.have_edge(self.slices.clone())
            || holders.clone().any(eases_off);
        let all_levels = || (0..self.traffic.venue.slices.len()).map(|it| level(it..it + 1)).collect();
        let slice_levels = is_sliced
            .then(|| &self.traffic.levels[class as usize].get_or_init(all_levels)[self.slices.clone()]);
        let stays_over = |&(_, weight, usage): &(HolderId, f64, &Usage)| {
            self.traffic.stays_over(usage, self.tenths.clone(), rate_per_tenth(weight))
        };
        let due = |(holder, weight, usage): (HolderId, f64, &Usage)| {
            let costs = &usage.slices[self.slices.clone()];
            let sliced = slice_levels.map(|levels| {
                costs.iter().zip(levels).map(|(it, level)| f64::from(it.offered).min(level * weight)).sum()
            });
            (holder, Due::of_holder(costs, window_level * weight, sliced))
        };
        holders.clone().filter(stays_over).map(due).collect()
    }

    fn each_slice(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        self.slices.clone().map(|slice| slice..slice + 1)
    }
}

/// The part for each unit of weight at which `(demand, weight)` pairs use up `supply`.
fn max_min_level(mut demands: Vec<(f64, f64)>, mut supply: f64) -> f64 {
    demands.sort_by(|a, b| (a.0 / a.1).total_cmp(&(b.0 / b.1)));
    let mut weights: f64 = demands.iter().map(|&(_, weight)| weight).sum();
    for (demand, weight) in demands {
        if demand / weight > supply / weights {
            return supply / weights;
        }
        supply -= demand;
        weights -= weight;
    }
    f64::INFINITY
}
