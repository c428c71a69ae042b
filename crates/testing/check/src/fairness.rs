//! The `unfair` promise, for every 2 s that follow 2 s of steady overload, in steps of 100 ms.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use foldhash::HashMap;
use rayon::prelude::*;
use tidewater_types::{Class, HolderId};

use crate::findings::{Findings, Promise};
use crate::records::Offer;
use crate::run::{CONTEXT_SECONDS, Run};
use crate::share::{Shares, TENTH_US};
use crate::spill::Spill;

const WINDOW_TENTHS: usize = 20;
/// The windows that start in one second lie within three.
const SPAN_TENTHS: usize = 30;

/// Copies in each 100 ms.
#[derive(Default)]
struct Usage {
    offered: [u32; SPAN_TENTHS],
    admitted: [u32; SPAN_TENTHS],
    within_share: [u32; SPAN_TENTHS],
}

struct Window {
    /// Its place in a [`Usage`].
    tenths: Range<usize>,
    start_s: f64,
    overloaded: Vec<Class>,
}

impl Window {
    fn sum(&self, counts: &[u32]) -> f64 {
        counts[self.tenths.clone()].iter().copied().map(f64::from).sum()
    }
}

pub(crate) fn check(run: &Run, shares: &Shares, by_second: &Spill<Offer>) -> io::Result<Findings> {
    let seconds = (CONTEXT_SECONDS..run.seconds()).into_par_iter();
    let parts: Vec<_> = seconds.map(|second| check_second(run, shares, by_second, second)).collect();
    parts.into_iter().collect()
}

fn check_second(run: &Run, shares: &Shares, by_second: &Spill<Offer>, second: usize) -> io::Result<Findings> {
    let mut findings = Findings::default();
    let windows: Vec<Window> = (0..10).filter_map(|tenth| window(run, shares, second, tenth)).collect();
    if windows.is_empty() {
        return Ok(findings);
    }
    let mut usage = HashMap::<(Class, HolderId), Usage>::default();
    for bucket in second..second + SPAN_TENTHS / 10 {
        by_second.read(bucket, |offer| {
            if !offer.unjudged {
                let tenth = (offer.sent_us / TENTH_US) as usize - second * 10;
                let usage = usage.entry((offer.class, offer.holder)).or_default();
                usage.offered[tenth] += 1;
                usage.admitted[tenth] += u32::from(offer.admitted);
                usage.within_share[tenth] += u32::from(shares.is_within(offer.copy));
            }
        })?;
    }
    let usage: BTreeMap<_, _> = usage.into_iter().collect();
    for window in &windows {
        check_total(run, window, &usage, &mut findings);
        for &class in &window.overloaded {
            check_parts(run, window, class, &usage, &mut findings);
        }
    }
    Ok(findings)
}

/// The window that starts here, if it is one to judge.
fn window(run: &Run, shares: &Shares, second: usize, tenth: usize) -> Option<Window> {
    let first = second * 10 + tenth;
    let start_us = run.facts.start_us + (first - CONTEXT_SECONDS * 10) as u64 * TENTH_US;
    let end_us = start_us + WINDOW_TENTHS as u64 * TENTH_US;
    let before = &shares.throttled[first - WINDOW_TENTHS..first];
    let steady = |&class: &Class| before.iter().all(|throttled| throttled[class as usize]);
    let overloaded: Vec<Class> = Class::ALL.into_iter().filter(steady).collect();
    let judged =
        !overloaded.is_empty() && end_us <= run.facts.end_us && !run.faults.excuse_part_of(start_us..end_us);
    judged.then(|| Window {
        tenths: tenth..tenth + WINDOW_TENTHS,
        start_s: run.clock_s(start_us),
        overloaded,
    })
}

fn check_total(
    run: &Run,
    window: &Window,
    usage: &BTreeMap<(Class, HolderId), Usage>,
    findings: &mut Findings,
) {
    let total =
        |counts: fn(&Usage) -> &[u32]| usage.values().map(|usage| window.sum(counts(usage))).sum::<f64>();
    let (offered, admitted) = (total(|usage| &usage.offered), total(|usage| &usage.admitted));
    let capacity = f64::from(run.facts.capacity) * WINDOW_TENTHS as f64 / 10.0;
    let (least, most) = (0.9 * capacity.min(offered), 1.1 * capacity.max(total(|usage| &usage.within_share)));
    if !(least..=most).contains(&admitted) {
        findings.add(Promise::Unfair, || {
            format!(
                "in 2 s from {:.1} s the venue admitted {admitted} of {offered}; it must admit {least:.0} to {most:.0}",
                window.start_s
            )
        });
    }
}

fn check_parts(
    run: &Run,
    window: &Window,
    class: Class,
    usage: &BTreeMap<(Class, HolderId), Usage>,
    findings: &mut Findings,
) {
    let holders = usage.range((class, HolderId(0))..=(class, HolderId(u32::MAX)));
    let holders = holders.map(|(&(_, holder), usage)| (holder, f64::from(run.weight(holder)), usage));
    let admitted = holders.clone().map(|(_, _, usage)| window.sum(&usage.admitted)).sum();
    let demands = holders.clone().map(|(_, weight, usage)| (window.sum(&usage.offered), weight)).collect();
    let level = max_min_level(demands, admitted);
    for (holder, weight, usage) in holders {
        let part = level * weight;
        let over = |&offered: &u32| f64::from(offered) > part / WINDOW_TENTHS as f64;
        let got = window.sum(&usage.admitted);
        if usage.offered[window.tenths.clone()].iter().all(over)
            && (got - part).abs() > f64::max(0.1 * part, 5.0)
        {
            findings.add(Promise::Unfair, || {
                format!(
                    "in 2 s from {:.1} s holder {holder} got {got} of its {} {} messages; its part is {part:.0}",
                    window.start_s,
                    window.sum(&usage.offered),
                    class.name()
                )
            });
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
