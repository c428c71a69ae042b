//! Notes when new terms begin, by asking the primaries.

use std::time::Duration;
use std::{iter, thread};

use tidewater_cluster::LocalCluster;
use tidewater_types::Micros;
use tidewater_workload::Workload;

use crate::clock;

const ASKING: Duration = Duration::from_millis(500);

/// When each takeover of the measured time was first seen. A run without faults is left undisturbed, and
/// asked only at its end.
pub(super) fn watch(cluster: &LocalCluster, workload: &Workload, start_us: Micros) -> Vec<Micros> {
    let end_us = start_us + workload.duration_us;
    let period = if workload.faults().next().is_some() { ASKING } else { Duration::MAX };
    let (mut term, mut seen_us) = (cluster.term(), Vec::new());
    while clock::now_us() < end_us {
        thread::sleep(period.min(clock::until(end_us)));
        let (at_us, newest) = (clock::now_us(), cluster.term().max(term));
        seen_us.extend(iter::repeat_n(at_us, (newest - term) as usize));
        term = newest;
    }
    seen_us
}
