//! Fair admission beside first-come admission. It prints the figures of both.

use std::ops::Range;

use tidewater_types::Class;

use crate::cluster::{CONTINENTAL, Cluster};
use crate::load::*;

/// The baseline: one queue, served at the capacity, which drops what does not fit whoever sent it.
#[derive(Default)]
pub struct FirstCome {
    queued: f64,
    offered: f64,
    /// The part of this millisecond's copies that there is room for, going by the last.
    fitting: f64,
}

impl FirstCome {
    /// As much as fair admission absorbs.
    const QUEUE_MS: f64 = 60.0;

    pub fn next_ms(&mut self, capacity: u32) {
        let each_ms = f64::from(capacity) / 1e3;
        self.queued = (self.queued - each_ms).max(0.0);
        self.fitting = (Self::QUEUE_MS * each_ms - self.queued) / std::mem::take(&mut self.offered);
    }

    /// `draw` is random, from 0 to 1.
    pub fn admit(&mut self, draw: f64) -> bool {
        let fits = draw < self.fitting;
        (self.offered, self.queued) = (self.offered + 1.0, self.queued + f64::from(fits));
        fits
    }
}

/// Returns the quiet holders' cancels that were throttled during `span_ms`.
fn describe(name: &str, is_fair: bool, capacity: u32, loads: &[Load], span_ms: Range<u32>) -> usize {
    let mut cluster = Cluster::new(CONTINENTAL, capacity, loads);
    cluster.first_come = (!is_fair).then(FirstCome::default);
    cluster.run_until(span_ms.end.into());
    let record = &cluster.record;
    let quiet = || record.copies(QUIET, Class::Cancel, span_ms.clone());
    let (sent, throttled) = (quiet().count(), quiet().filter(|copy| !copy.admitted).count());
    let makers_per_s =
        MAKERS.map(|maker| record.admitted_per_s(maker..maker + 1, Class::Cancel, span_ms.clone()));
    let (least, most) = (makers_per_s.clone().fold(f64::MAX, f64::min), makers_per_s.fold(0.0, f64::max));
    println!(
        "{name}, fair {is_fair}: {throttled} of {sent} quiet cancels throttled; makers got {least:.0} to {most:.0} cancels a \
         second; {:.0} admitted a second",
        record.venue_admitted_per_s(span_ms.clone())
    );
    throttled
}

#[test]
fn overload_costs_quiet_holders_no_cancel() {
    let flood = with_bystanders([Load::new(MAKERS, 1_476_000.0, MAKING).skew(0.6).route(Route::Everywhere)]);
    for is_fair in [true, false] {
        let in_signal = describe("signal", is_fair, 400_000, &signal(false), 1_000..1_200);
        let in_flood = describe("flood", is_fair, 150_000, &flood, 1_000..3_000);
        assert_eq!([in_signal == 0, in_flood == 0], [is_fair; 2]);
    }
}
