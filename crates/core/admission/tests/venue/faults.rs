//! Stalls, paused workers and a cluster that is slower than its capacity.

use tidewater_types::{Class, ReplicaId, Shard};

use crate::cluster::{CONTINENTAL, Cluster, METRO, TOPOLOGIES};
use crate::load::*;

#[test]
fn copies_that_a_stall_bunches_are_not_throttled() {
    for (capacity, loads, stall_ms) in
        [(110_000, calm(), 1_000..1_150), (2_000_000, signal(true), 1_050..1_100)]
    {
        let mut cluster = Cluster::new(CONTINENTAL, capacity, &loads);
        cluster.stall_ms = stall_ms;
        cluster.run_until(1_500);
        assert_eq!(cluster.record.throttled(), 0);
    }
}

#[test]
fn a_worker_that_slept_through_a_signal_throttles_nobody_when_it_wakes() {
    let mut cluster = Cluster::new(CONTINENTAL, 2_000_000, &signal(true));
    cluster.pause = Some(((ReplicaId(3), Shard(1)), 1_050..2_500));
    cluster.run_until(3_000);
    assert_eq!(cluster.record.throttled(), 0);
}

#[test]
fn shares_stay_fair_while_a_sibling_is_down() {
    for topology in TOPOLOGIES {
        let mut cluster =
            Cluster::new(topology, 60_000, &with_bystanders([Load::new(MAKERS, 300_000.0, MAKING)]));
        cluster.pause = Some(((ReplicaId(3), Shard(1)), 500..10_000));
        cluster.run_until(5_000);
        assert!(!cluster.record.steady_overload(Class::Cancel).is_empty());
        cluster.record.assert_promises();
    }
}

#[test]
fn what_a_stall_in_an_overload_left_unused_is_made_up_only_once() {
    assert_stalls_are_made_up(&[100, 150, 200, 300], 900.0);
}

/// The venue cannot tell it from a silence and then a burst, of which it may admit only 200 ms more than its capacity. With
/// nothing made up, it would admit 750 a second.
#[test]
fn a_longer_stall_is_made_up_in_part() {
    assert_stalls_are_made_up(&[500], 810.0);
}

#[test]
#[should_panic(expected = "around a stall of 500 ms")]
fn known_issue_a_stall_of_half_a_second_before_the_gateways_is_made_up() {
    assert_stalls_are_made_up(&[500], 900.0);
}

fn assert_stalls_are_made_up(lengths_ms: &[u64], least_per_s: f64) {
    let flood = |holders, route| Load::new(holders, 800.0, CANCELS).route(route);
    let loads = [flood(2..3, Route::Everywhere), flood(3..4, Route::Home), flood(4..5, Route::Home)];
    for &length_ms in lengths_ms {
        let mut cluster = Cluster::new(CONTINENTAL, 1_000, &loads);
        cluster.stall_ms = 3_000..3_000 + length_ms;
        cluster.run_until(6_000);
        let admitted_per_s = |from_ms| cluster.record.venue_admitted_per_s(from_ms..from_ms + 2_000);
        for rate_per_s in (1_000..4_000).step_by(10).map(admitted_per_s) {
            assert!(
                (least_per_s..=1_100.0).contains(&rate_per_s),
                "{rate_per_s} around a stall of {length_ms} ms"
            );
        }
        assert!(admitted_per_s(3_000) < 1_050.0);
    }
}

#[test]
fn a_stall_buys_nothing_for_a_holder_with_many_keys_at_every_replica() {
    // Its owner's key is the first of six, and offers about half of its share.
    let spread = Load::new(2..3, 800.0, CANCELS).keys(2..8).route(Route::Everywhere);
    let loads = [spread, Load::new(10..13, 2_400.0, CANCELS)];
    let mut most = Vec::new();
    for topology in [METRO, CONTINENTAL] {
        for (length_ms, every_ms) in [(65, 8_000), (150, 8_000), (65, 400), (100, 700)] {
            let mut cluster = Cluster::new(topology, 1_000, &loads);
            for start_ms in (4_000..7_500).step_by(every_ms) {
                cluster.stall_ms = start_ms..start_ms + length_ms;
                cluster.run_until(start_ms + length_ms + 1);
            }
            cluster.run_until(8_000);
            let part = |from_ms: u32| {
                let admitted_per_s =
                    |holders| cluster.record.admitted_per_s(holders, Class::Cancel, from_ms..from_ms + 2_000);
                admitted_per_s(2..3) / (cluster.record.venue_admitted_per_s(from_ms..from_ms + 2_000) / 4.0)
            };
            let parts = (2_000..6_000).step_by(100).map(part);
            most.push(parts.map(|part| (part - 1.0).abs()).fold(0.0, f64::max));
        }
    }
    assert!(most.iter().all(|&error| error <= 0.1), "{most:.2?}");
}

/// A holder sends this much beside `other`, at a capacity of 2,000.
fn assert_a_stall_inside_the_venue_spares(per_s: f64, other: Load) {
    let loads = [other, Load::new(20..21, per_s, CANCELS).served()];
    for stall_ms in [3_000..3_300, 3_050..3_750, 3_100..5_100] {
        let mut cluster = Cluster::new(CONTINENTAL, 2_000, &loads);
        (cluster.stall_ms, cluster.is_stall_seen) = (stall_ms, true);
        cluster.run_until(7_000);
        cluster.record.assert_none_wrongly_throttled(Class::Cancel);
    }
}

#[test]
fn a_stall_inside_the_venue_throttles_nobody_who_is_under_the_floor() {
    assert_a_stall_inside_the_venue_spares(350.0, Load::new(2..3, 2_600.0, CANCELS));
}

#[test]
fn nor_anybody_in_a_venue_that_is_half_idle() {
    assert_a_stall_inside_the_venue_spares(800.0, Load::new(100..200, 100.0, CANCELS).served());
}

#[test]
fn a_stall_inside_an_overloaded_venue_throttles_nobody_who_is_under_the_level() {
    assert_a_stall_inside_the_venue_spares(700.0, Load::new(2..3, 2_600.0, CANCELS));
}
