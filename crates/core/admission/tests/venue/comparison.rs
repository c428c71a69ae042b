//! Prints the figures of `docs/admission.md`. With the `first-come` feature it prints the baseline's,
//! and then fails.

use std::ops::Range;

use tidewater_types::Class;

use crate::cluster::{CONTINENTAL, Cluster};
use crate::load::*;

/// Returns the quiet holders' cancels that were throttled during `span_ms`.
fn describe(name: &str, capacity: u32, loads: &[Load], span_ms: Range<u32>) -> usize {
    let mut cluster = Cluster::new(CONTINENTAL, capacity, loads);
    cluster.run_until(span_ms.end.into());
    let record = &cluster.record;
    let quiet = || record.copies(QUIET, Class::Cancel, span_ms.clone());
    let (sent, throttled) = (quiet().count(), quiet().filter(|copy| !copy.admitted).count());
    let makers_per_s =
        MAKERS.map(|maker| record.admitted_per_s(maker..maker + 1, Class::Cancel, span_ms.clone()));
    let (least, most) = (makers_per_s.clone().fold(f64::MAX, f64::min), makers_per_s.fold(0.0, f64::max));
    println!(
        "{name}: {throttled} of {sent} quiet cancels throttled; makers got {least:.0} to {most:.0} cancels a \
         second; {:.0} admitted a second",
        record.venue_admitted_per_s(span_ms.clone())
    );
    throttled
}

#[test]
fn overload_costs_quiet_holders_no_cancel() {
    let flood = with_bystanders([Load::new(MAKERS, 1_476_000.0, MAKING).skew(0.6).route(Route::Everywhere)]);
    let in_signal = describe("signal", 400_000, &signal(false), 1_000..1_200);
    let in_flood = describe("flood", 150_000, &flood, 1_000..3_000);
    assert_eq!((in_signal, in_flood), (0, 0));
}
