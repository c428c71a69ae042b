//! What the nodes' own metrics say of a part of the run. It passes into the report unchecked.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewater_types::{Class, Micros};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    /// The times that it covers, in order.
    pub spans_us: Vec<Range<Micros>>,
    /// Seconds by role and by the name of the thread, over all nodes of that role.
    pub cpu_s: BTreeMap<String, BTreeMap<String, f64>>,
    pub paths: BTreeMap<Class, ClassPath>,
}

/// The way of one class's messages through the venue.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClassPath {
    /// From a gateway's socket until that gateway has the outcome.
    pub at_gateway_ms: f64,
    /// In the order that a message meets them.
    pub stages: Vec<StageTime>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StageTime {
    pub stage: String,
    pub mean_ms: f64,
    /// Rounded up to a bucket, and `None` beyond the last.
    pub p99_ms: Option<f64>,
}

impl Profile {
    pub fn covers(&self, at_us: Micros) -> bool {
        let place = self.spans_us.partition_point(|span| span.end <= at_us);
        self.spans_us.get(place).is_some_and(|span| span.contains(&at_us))
    }
}
