//! How long a disk's synced writes take, as a histogram for the operator. The disk's own thread counts them.

use std::sync::Mutex;
use std::time::Duration;

use tidewater_types::machine::Status;

/// Each bucket's bound is twice the last, from this to 2 s.
const LEAST_BOUND: Duration = Duration::from_micros(125);
const BOUNDS: usize = 15;

/// The writes within each bound, all writes, and their whole time.
#[derive(Default)]
pub struct SyncTimes(Mutex<([u64; BOUNDS], u64, Duration)>);

fn bounds() -> impl Iterator<Item = Duration> {
    (0..BOUNDS).map(|doublings| LEAST_BOUND * (1 << doublings))
}

impl SyncTimes {
    pub(crate) fn add(&self, took: Duration) {
        let (within, all, sum) = &mut *self.0.lock().expect("counting does not panic");
        within.iter_mut().zip(bounds()).for_each(|(count, bound)| *count += u64::from(took <= bound));
        (*all, *sum) = (*all + 1, *sum + took);
    }

    pub fn report(&self, status: &mut Status) {
        let (within, all, sum) = *self.0.lock().expect("counting does not panic");
        status.add("disk_sync_seconds_sum", &[], sum.as_secs_f64());
        for (bound_s, count) in bounds().map(|it| it.as_secs_f64()).zip(within).chain([(f64::INFINITY, all)])
        {
            status.add("disk_sync_seconds_bucket", &[("le", &bound_s.to_string())], count as f64);
        }
    }
}
