//! Where messages have spent their time in the last few seconds.

use serde::Serialize;
use tidewater_policy::stages::{CLASSES, Stage};
use tidewater_types::NodeId;

use crate::Sample;
use crate::sample::Filter;

/// A stage's mean time for each class, over the whole venue. `None` where no message has passed.
#[derive(Clone, Debug, Serialize)]
pub struct StageTime {
    pub stage: &'static str,
    pub cancel_ms: Option<f64>,
    pub make_ms: Option<f64>,
    pub take_ms: Option<f64>,
}

pub(crate) fn all(now: &Sample) -> Vec<StageTime> {
    let time = |(_, stage)| {
        let [cancel_ms, make_ms, take_ms] =
            CLASSES.map(|class| mean_ms(now, |_| true, &[("stage", stage), ("class", class.name())]));
        StageTime { stage, cancel_ms, make_ms, take_ms }
    };
    Stage::ALL.map(time).into()
}

pub(crate) fn mean_ms(now: &Sample, is_wanted: impl Fn(NodeId) -> bool, filter: Filter<'_>) -> Option<f64> {
    let nodes = || now.reports.keys().copied().filter(|&node| is_wanted(node));
    let [sum_s, count] = ["stage_seconds_sum", "stage_seconds_bucket"]
        .map(|name| nodes().map(|node| now.rise(node, name, filter)).fold(0.0, |sum, it| sum + it));
    (count > 0.0).then(|| 1e3 * sum_s / count)
}
