//! Traffic between two samples: by class, by holder, and how long it took.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tidewater_types::Class;
use tidewater_types::machine::HolderLoad;

use crate::Sample;
use crate::sample::label;

const LISTED_HOLDERS: usize = 12;
const LATENCY: &str = "gateway_latency_seconds_bucket";

#[derive(Clone, Debug, Serialize)]
pub struct ClassLoad {
    pub class: Class,
    pub admitted_per_s: Option<f64>,
    pub throttled_per_s: Option<f64>,
    pub is_limited: Option<bool>,
    /// The rate that a holder of weight 1 is held to, while the class is overloaded.
    pub level_per_s: Option<f64>,
}

/// From a copy's arrival at its gateway to its outcome, rounded up to a bucket. `None` with no traffic,
/// and [`f64::MAX`] past the last bucket.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Latency {
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
}

pub(crate) fn classes(before: &Sample, now: &Sample) -> [ClassLoad; 4] {
    Class::ALL.map(|class| {
        let filter = &[("class", class.name())];
        let limited: BTreeSet<_> = now
            .metrics("admission_limited", filter)
            .filter(|(_, it)| it.value > 0.0)
            .map(|(node, _)| node)
            .collect();
        let levels = now.metrics("admission_level_per_s", filter).filter(|(node, _)| limited.contains(node));
        ClassLoad {
            class,
            admitted_per_s: now.rate_per_s(before, "admission_admitted_total", filter),
            throttled_per_s: now.rate_per_s(before, "admission_throttled_total", filter),
            is_limited: now.metrics("admission_limited", filter).next().map(|_| !limited.is_empty()),
            level_per_s: levels.map(|(_, metric)| metric.value).reduce(f64::min),
        }
    })
}

pub(crate) fn highest(now: &Sample, name: &str) -> Option<f64> {
    now.metrics(name, &[]).map(|(_, it)| it.value).reduce(f64::max)
}

/// Those that are throttled come first. Every worker sees all that a holder offers, and only what it refused itself.
pub(crate) fn busiest(now: &Sample) -> Vec<HolderLoad> {
    let worst_first = |a: &HolderLoad, b: &HolderLoad| {
        b.throttled_per_s.total_cmp(&a.throttled_per_s).then(b.offered_per_s.total_cmp(&a.offered_per_s))
    };
    let mut loads = Vec::from_iter(now.reports.values().flat_map(|report| &report.status.holders));
    // Workers' windows end at different times. So the offers are those seen by the one that throttled the most.
    loads.sort_by(|a, b| worst_first(a, b));
    let mut merged = BTreeMap::<_, HolderLoad>::new();
    for load in loads {
        let all =
            merged.entry((load.holder, load.class)).or_insert(HolderLoad { throttled_per_s: 0.0, ..*load });
        all.throttled_per_s += load.throttled_per_s;
        all.offered_per_s = all.offered_per_s.max(all.throttled_per_s);
    }
    let mut holders: Vec<_> = merged.into_values().collect();
    holders.sort_by(worst_first);
    holders.truncate(LISTED_HOLDERS);
    holders
}

pub(crate) fn latency(before: &Sample, now: &Sample, class: &str) -> Latency {
    let filter = [("class", class)];
    let bounds: BTreeSet<&str> =
        now.metrics(LATENCY, &filter).filter_map(|(_, it)| label(it, "le")).collect();
    let bucket = |bound: &str| {
        let count = now.rate_per_s(before, LATENCY, &[("class", class), ("le", bound)])?;
        Some(((bound.parse::<f64>().ok()? * 1e3).min(f64::MAX), count))
    };
    let buckets: Vec<(f64, f64)> = bounds.into_iter().filter_map(bucket).collect();
    let total = buckets.iter().map(|&(_, count)| count).fold(0.0, f64::max);
    let quantile = |part: f64| {
        let enough = buckets.iter().filter(|&&(_, count)| count > 0.0 && count >= part * total);
        enough.map(|&(bound_ms, _)| bound_ms).reduce(f64::min)
    };
    Latency { p50_ms: quantile(0.5), p99_ms: quantile(0.99) }
}
