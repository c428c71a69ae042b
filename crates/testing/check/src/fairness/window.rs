//! What the venue, and each holder that is over its share, was due in 2 s of overload.

use std::ops::Range;

use tidewater_types::{Class, HolderId};

use super::WINDOW_TENTHS;
use super::due::Due;
use super::usage::{Traffic, Usage};
use crate::capacity::Capacity;
use crate::run::Run;

pub(super) struct Window<'a> {
    run: &'a Run<'a>,
    capacity: &'a Capacity,
    traffic: &'a Traffic,
    tenths: Range<usize>,
    slices: Range<usize>,
    /// Offers stayed at or below capacity for over 200 ms.
    has_lull: bool,
}

impl<'a> Window<'a> {
    /// It begins at this tenth of `traffic`.
    pub fn new(run: &'a Run, capacity: &'a Capacity, traffic: &'a Traffic, first: usize) -> Self {
        let tenths = first..first + WINDOW_TENTHS;
        let of_tenth =
            |tenth: usize| capacity.total(traffic.slices.span_us(traffic.slices.of(tenth..tenth + 1)));
        let has_lull = traffic.stays_within(&traffic.venue, tenths.clone(), of_tenth);
        Self { run, capacity, traffic, slices: traffic.slices.of(tenths.clone()), tenths, has_lull }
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
        let holders = self.traffic.holders.range((class, HolderId(0))..=(class, HolderId(u32::MAX)));
        let holders =
            holders.map(|(&(_, holder), usage)| (holder, f64::from(self.run.weight(holder)), usage));
        let level = |slices: Range<usize>| {
            let demands = holders
                .clone()
                .map(|(_, weight, usage)| (usage.sum(slices.clone(), |it| it.offered), weight));
            let supply = holders.clone().map(|(_, _, usage)| usage.sum(slices.clone(), |it| it.admitted));
            max_min_level(demands.collect(), supply.sum())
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
        let slice_levels: Option<Vec<f64>> = is_sliced.then(|| self.each_slice().map(level).collect());
        let stays_over = |&(_, weight, usage): &(HolderId, f64, &Usage)| {
            self.traffic.stays_over(usage, self.tenths.clone(), rate_per_tenth(weight))
        };
        let due = |(holder, weight, usage): (HolderId, f64, &Usage)| {
            let costs = &usage.slices[self.slices.clone()];
            let sliced = slice_levels.as_ref().map(|levels| {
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
