//! The `unfair` promise, for every 2 s that follow 2 s of steady overload, in steps of 100 ms.

mod usage;

use std::io;
use std::ops::Range;

use rayon::prelude::*;
use tidewater_types::{Class, HolderId, Micros};

use self::usage::{Traffic, Usage};
use crate::capacity::Capacity;
use crate::findings::{Findings, Promise};
use crate::records::Offers;
use crate::run::{CONTEXT_SECONDS, Run, SECOND_US};
use crate::share::{Shares, TENTH_US};

const WINDOW_SLICES: usize = 20;

struct Window<'a> {
    run: &'a Run<'a>,
    /// Its place in a [`Usage`].
    slices: Range<usize>,
    start_s: f64,
    overloaded: Vec<Class>,
}

pub(crate) fn check(
    run: &Run,
    capacity: &Capacity,
    shares: &Shares,
    offers: &Offers,
) -> io::Result<Findings> {
    let check_second = |second: usize| -> io::Result<Findings> {
        let mut findings = Findings::default();
        let windows: Vec<Window> =
            (0..10).filter_map(|slice| Window::new(run, shares, second, slice)).collect();
        if windows.is_empty() {
            return Ok(findings);
        }
        let traffic = Traffic::read(shares, offers, second)?;
        let slice_capacity = |slice: usize| {
            let start_us = second as Micros * SECOND_US + slice as Micros * TENTH_US;
            capacity.total(start_us..start_us + TENTH_US)
        };
        for window in &windows {
            let has_lull = window.check_total(&traffic.venue, slice_capacity, &mut findings);
            for &class in &window.overloaded {
                window.check_parts(class, &traffic, has_lull, &mut findings);
            }
        }
        Ok(findings)
    };
    let parts: Vec<_> = (CONTEXT_SECONDS..run.seconds()).into_par_iter().map(check_second).collect();
    parts.into_iter().collect()
}

impl<'a> Window<'a> {
    /// The window that starts here, if it is one to judge.
    fn new(run: &'a Run, shares: &Shares, second: usize, slice: usize) -> Option<Self> {
        let first = second * 10 + slice;
        let start_us = run.facts.start_us + (first - CONTEXT_SECONDS * 10) as u64 * TENTH_US;
        let end_us = start_us + WINDOW_SLICES as u64 * TENTH_US;
        let before = &shares.throttled[first - WINDOW_SLICES..first];
        let steady = |&class: &Class| before.iter().all(|throttled| throttled[class as usize]);
        let overloaded: Vec<Class> = Class::ALL.into_iter().filter(steady).collect();
        let judged = !overloaded.is_empty()
            && end_us <= run.facts.end_us
            && !run.faults.excuse_part_of(start_us..end_us);
        judged.then(|| Self {
            run,
            slices: slice..slice + WINDOW_SLICES,
            start_s: run.clock_s(start_us),
            overloaded,
        })
    }

    fn sum(&self, costs: &[u32]) -> f64 {
        costs[self.slices.clone()].iter().copied().map(f64::from).sum()
    }

    /// Says whether offers stayed at or below capacity for over 200 ms.
    fn check_total(&self, venue: &Usage, capacity: impl Fn(usize) -> f64, findings: &mut Findings) -> bool {
        let (offered, admitted) = (self.sum(&venue.offered), self.sum(&venue.admitted));
        let whole: f64 = self.slices.clone().map(&capacity).sum();
        let dues = self.slices.clone().map(|slice| capacity(slice).min(venue.offered[slice].into()));
        let has_lull = venue.stays_within(self.slices.clone(), &capacity);
        let least = 0.9 * if has_lull { dues.sum() } else { whole.min(offered) };
        let most = 1.1 * whole.max(self.sum(&venue.within_share));
        if !(least..=most).contains(&admitted) {
            findings.add(Promise::Unfair, || {
                format!(
                    "in 2 s from {:.1} s the venue admitted {admitted} of {offered}; it must admit {least:.0} to {most:.0}",
                    self.start_s
                )
            });
        }
        has_lull
    }

    fn check_parts(&self, class: Class, traffic: &Traffic, has_lull: bool, findings: &mut Findings) {
        let holders = traffic.holders.range((class, HolderId(0))..=(class, HolderId(u32::MAX)));
        let holders =
            holders.map(|(&(_, holder), usage)| (holder, f64::from(self.run.weight(holder)), usage));
        let level = |amount: &dyn Fn(&[u32]) -> f64| {
            let demands = holders.clone().map(|(_, weight, usage)| (amount(&usage.offered), weight));
            max_min_level(
                demands.collect(),
                holders.clone().map(|(_, _, usage)| amount(&usage.admitted)).sum(),
            )
        };
        let window_level = level(&|costs| self.sum(costs));
        let rate_per_slice = |weight: f64| window_level * weight / WINDOW_SLICES as f64;
        let eases_off = |(_, weight, usage): (HolderId, f64, &Usage)| {
            self.sum(&usage.throttled) > 0.0
                && usage.stays_within(self.slices.clone(), |_| rate_per_slice(weight))
        };
        let slice_levels: Option<Vec<f64>> = (has_lull || holders.clone().any(eases_off))
            .then(|| self.slices.clone().map(|slice| level(&|costs| costs[slice].into())).collect());
        for (holder, weight, usage) in holders.clone() {
            let offered = usage.offered[self.slices.clone()].iter().copied().map(f64::from);
            if !offered.clone().all(|offered| offered > rate_per_slice(weight)) {
                continue;
            }
            let part = window_level * weight;
            let lawful = match &slice_levels {
                None => part - f64::max(0.1 * part, 5.0)..=part + f64::max(0.1 * part, 5.0),
                Some(levels) => {
                    let sliced: f64 =
                        offered.zip(levels).map(|(offered, level)| offered.min(level * weight)).sum();
                    0.9 * part.min(sliced) - 5.0..=1.1 * part.max(sliced) + 5.0
                }
            };
            let got = self.sum(&usage.admitted);
            if !lawful.contains(&got) {
                findings.add(Promise::Unfair, || {
                    format!(
                        "in 2 s from {:.1} s holder {holder} got {got} of its {} {} messages; it must get {lawful:.0?}",
                        self.start_s,
                        self.sum(&usage.offered),
                        class.name()
                    )
                });
            }
        }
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
