//! The traffic of the standard workloads.

use tidewater_types::Class;

use crate::cluster::{CONTINENTAL, Cluster, check_everywhere};
use crate::load::*;

#[test]
fn the_default_capacity_absorbs_a_signal() {
    check_everywhere(2_000_000, &signal(true), 2_500, |record| assert_eq!(record.throttled(), 0));
}

#[test]
fn an_overloading_signal_throttles_only_the_makers() {
    check_everywhere(400_000, &signal(false), 2_500, |record| {
        assert!(record.throttled() > 50_000);
        let after = record.copies(MAKERS, Class::Make, 1_500..2_500);
        assert_eq!(after.filter(|copy| !copy.admitted).count(), 0, "limits outlasted the signal");
    });
}

#[test]
fn a_signal_is_held_to_capacity_within_50_ms() {
    let mut cluster = Cluster::new(CONTINENTAL, 400_000, &signal(false));
    cluster.run_until(1_200);
    let admitted_per_s = cluster.record.venue_admitted_per_s(1_050..1_200);
    assert!(admitted_per_s < 440_000.0, "{admitted_per_s}");
    // The makers first pay back some of what they had before that.
    let admitted_per_s =
        [1_000..1_200, 1_150..1_190].map(|span_ms| cluster.record.venue_admitted_per_s(span_ms));
    assert!(admitted_per_s.iter().all(|&per_s| per_s >= 360_000.0), "{admitted_per_s:?}");
}

#[test]
fn a_signal_leaves_no_capacity_unused() {
    let mut cluster = Cluster::new(CONTINENTAL, 400_000, &signal(false));
    cluster.run_until(1_200);
    let admitted_per_s = cluster.record.venue_admitted_per_s(1_050..1_200);
    assert!(admitted_per_s >= 360_000.0, "it admitted {admitted_per_s}");
}

#[test]
fn a_flood_is_shared_equally() {
    let makers = Load::new(MAKERS, 1_476_000.0, MAKING).skew(0.6).route(Route::Everywhere);
    check_everywhere(150_000, &with_bystanders([makers]), 4_500, |record| {
        assert!(!record.steady_overload(Class::Cancel).is_empty());
        assert!(!record.steady_overload(Class::Make).is_empty());
        assert!(record.shed * 10 > record.throttled() * 6, "{} of {}", record.shed, record.throttled());
    });
}

#[test]
fn skewed_traffic_that_fits_is_never_throttled() {
    check_everywhere(110_000, &calm(), 4_000, |record| assert_eq!(record.throttled(), 0));
}

#[test]
fn a_slight_overload_is_shared_fairly() {
    let makers = Load::new(MAKERS, 56_000.0, MAKING).skew(0.8);
    check_everywhere(64_000, &with_bystanders([makers]), 6_000, |record| {
        assert!(!record.steady_overload(Class::Make).is_empty());
    });
}

#[test]
fn a_lone_burst_into_an_idle_venue_is_not_throttled() {
    // Half of what the capacity allows in 100 ms, in one millisecond, in the class with the least budget.
    let burst = Load::new([7], 99e6, EXITS).during(500..501).served();
    check_everywhere(2_000_000, &[burst], 800, |record| assert_eq!(record.throttled(), 0));
}

/// Most of them have no row at any worker.
#[test]
fn a_flood_beside_a_vast_crowd_is_thinned_to_little_over_the_capacity() {
    let loads = [Load::new(100..600_000, 150_000.0, CANCELS).served(), Load::new(MAKERS, 600_000.0, CANCELS)];
    let mut cluster = Cluster::new(CONTINENTAL, 300_000, &loads);
    cluster.workers.values_mut().for_each(|worker| worker.set_working_capacity(Some(300_000)));
    cluster.run_until(500);
    let (ordered, ran) = (cluster.ordered, cluster.ran);
    cluster.run_until(1_500);
    let (ordered, ran) = (cluster.ordered - ordered, cluster.ran - ran);
    assert!(ordered < 315_000 && ran > 294_000, "{ordered} were ordered, and {ran} ran");
    assert!(cluster.record.copies(100..600_000, Class::Cancel, 0..1_500).all(|copy| copy.admitted));
}
