//! Changing the policy of a running venue, and what the operator and the throttled are told.

use tidewater_admission::Offer;
use tidewater_types::machine::Status;
use tidewater_types::venue::{Budgets, Policy};
use tidewater_types::{Class, HolderId, ReplicaId, SenderId, Shard};

use crate::cluster::{CONTINENTAL, Cluster, TOPOLOGIES};
use crate::load::*;

fn assert_near(found: f64, expected: f64) {
    assert!((found / expected - 1.0).abs() < 0.05, "found {found}, expected {expected}");
}

#[test]
fn weights_capacity_and_budgets_change_under_load() {
    let flood = Load::new(2..12, 400_000.0, [0.0, 1.0, 1.0, 0.0]).route(Route::Everywhere);
    for topology in TOPOLOGIES {
        let mut cluster = Cluster::new(topology, 30_000, std::slice::from_ref(&flood));
        cluster.run_until(1_000);
        let weights = vec![(HolderId(2), 3), (HolderId(5), 4)];
        let policy = Policy { capacity: 60_000, budgets: Budgets([10, 20, 60, 10]), weights };
        cluster.set_policy(policy);
        cluster.record.judged_from_ms = 1_900;
        cluster.run_until(4_500);
        cluster.record.assert_promises();
        // Cancels have a quarter of the capacity and quotes the rest, each over a weight of 15.
        for (holder, weight) in [(2, 3.0), (3, 1.0), (5, 4.0)] {
            let per_s = |class| cluster.record.admitted_per_s(holder..holder + 1, class, 2_500..4_500);
            assert_near(per_s(Class::Cancel), weight * 1_000.0);
            assert_near(per_s(Class::Make), weight * 3_000.0);
        }
    }
}

/// A share is 286 a second for the first holder, and about 0.6 for each of the crowd.
#[test]
fn a_holder_of_great_weight_keeps_its_share_among_tiny_ones() {
    for (offered_per_s, least_part) in [(230.0, 0.98), (860.0, 0.9)] {
        let crowd = Load::new(10..3_010, 8_000.0, CANCELS).during(500..u64::MAX);
        let mut cluster = Cluster::new(CONTINENTAL, 2_000, &[Load::new([2], offered_per_s, CANCELS), crowd]);
        cluster.set_policy(Policy {
            capacity: 2_000,
            weights: vec![(HolderId(2), 500)],
            ..Policy::default()
        });
        cluster.run_until(5_500);
        for span_ms in (2_500..=3_500).step_by(500).map(|from_ms| from_ms..from_ms + 2_000) {
            let got = 2.0 * cluster.record.admitted_per_s(2..3, Class::Cancel, span_ms.clone());
            let part = got / cluster.record.part(2, Class::Cancel, span_ms.clone());
            assert!((least_part..=1.1).contains(&part), "it got {part} of its part in {span_ms:?}");
            assert!((1_800.0..=2_200.0).contains(&cluster.record.venue_admitted_per_s(span_ms)));
        }
    }
}

#[test]
fn a_throttle_the_share_query_and_the_status_agree_on_the_rate() {
    let mut cluster = Cluster::new(CONTINENTAL, 20_000, &[Load::new(2..12, 200_000.0, CANCELS).skew(0.5)]);
    cluster.run_until(2_000);
    let home = (ReplicaId(2), Shard(0));
    let now_us = cluster.clock_us(home);
    let worker = cluster.workers.get_mut(&home).unwrap();

    let mut cancel_at = |at_us| worker.admit(at_us, Offer::new(HolderId(2), SenderId(2), Class::Cancel, 1));
    let throttle = (0..100).find_map(|_| cancel_at(now_us).err()).unwrap();
    assert_near(f64::from(throttle.rate_per_s), 2_000.0);
    assert!(cancel_at(now_us + 1_000 * u64::from(throttle.retry_after_ms)).is_ok());
    let usage = worker.usage(now_us, HolderId(2)).classes[Class::Cancel as usize];
    assert_eq!(usage.share_per_s, throttle.rate_per_s);
    assert_near(usage.offered_per_s.into(), 39_800.0);

    let mut status = Status::default();
    worker.report(now_us, &mut status);
    assert_eq!(status.holders.iter().map(|load| load.holder.0).collect::<Vec<_>>(), [2, 4, 6, 8, 10]);
    assert_near(status.holders[0].offered_per_s, 39_800.0);
    let cancels = |name| {
        let labels = [("class".to_owned(), "cancel".to_owned())];
        status.metrics.iter().find(|metric| metric.name == name && metric.labels == labels).unwrap().value
    };
    assert_near(cancels("admission_offered_per_s"), 200_000.0);
    assert_near(cancels("admission_admitted_per_s"), 20_000.0);
}

#[test]
fn a_restricted_holder_is_held_to_its_rate_at_all_replicas_together_and_can_still_cancel() {
    let abusers = Load::new(2..4, 3_000.0, [0.0, 1.0, 1.0, 1.0]).route(Route::Everywhere);
    let mut cluster = Cluster::new(CONTINENTAL, 1_000_000, &[abusers]);
    let limits = [(HolderId(2), 100), (HolderId(3), 0)];
    cluster.workers.values_mut().for_each(|worker| worker.set_restrictions(&limits));
    cluster.run_until(11_000);
    let per_s = |holder, class| cluster.record.admitted_per_s(holder..holder + 1, class, 1_000..11_000);
    assert_near(per_s(2, Class::Make) + per_s(2, Class::Take), 100.0);
    assert_eq!(per_s(3, Class::Make) + per_s(3, Class::Take), 0.0);
    assert_near(per_s(3, Class::Cancel), 500.0);
}

#[test]
fn the_operators_cancels_and_exits_are_never_throttled() {
    let mut cluster = Cluster::new(CONTINENTAL, 2_000, &[Load::new(2..22, 8_000.0, [1.0, 1.0, 0.0, 0.0])]);
    cluster.run_until(2_000);
    for class in [Class::Exit, Class::Cancel] {
        let offer = Offer::new(HolderId(SenderId::OPERATOR.0), SenderId::OPERATOR, class, 1);
        assert!((0..500).all(|_| cluster.admit((ReplicaId(0), Shard(0)), offer)), "{class:?}");
    }
}

#[test]
fn a_copy_that_two_workers_refuse_is_shown_once() {
    let mut cluster = Cluster::new(CONTINENTAL, 1_000, &[]);
    let (holder, mut shown) = (HolderId(2), 0.0);
    for (worker, is_repeat) in cluster.workers.values_mut().zip([false, true]) {
        worker.set_restrictions(&[(holder, 0)]);
        worker.admit(0, Offer { is_repeat, ..Offer::new(holder, SenderId(2), Class::Take, 1) }).unwrap_err();
        let mut status = Status::default();
        worker.report(1_000_000, &mut status);
        shown += status.holders.iter().map(|load| load.throttled_per_s).sum::<f64>();
        assert_eq!(status.holders[0].refused_last_second, Some(u32::from(!is_repeat)));
    }
    assert_eq!(shown, 1.0);
}

#[test]
fn holders_that_are_throttled_at_a_low_rate_are_listed() {
    let mut cluster = Cluster::new(CONTINENTAL, 220, &[Load::new(2..14, 360.0, CANCELS)]);
    cluster.run_until(6_000);
    let mut listed = Vec::new();
    for (&id, worker) in &cluster.workers {
        let mut status = Status::default();
        worker.report(cluster.clock_us(id), &mut status);
        listed.extend(status.holders);
    }
    for holder in 2..14 {
        assert!(listed.iter().any(|load| load.holder.0 == holder && load.throttled_per_s > 0.0), "{holder}");
    }
}
