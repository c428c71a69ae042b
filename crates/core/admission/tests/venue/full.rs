//! Workers that are short of CPU.

use tidewater_types::Class;

use crate::cluster::{CONTINENTAL, Cluster};
use crate::load::*;

/// Tells the workers of the first `replicas` that a turn was this late.
fn turn(cluster: &mut Cluster, replicas: u8, late_us: u64) {
    for worker in cluster.workers.keys().copied().filter(|worker| worker.0.0 < replicas).collect::<Vec<_>>() {
        let now_us = cluster.clock_us(worker);
        cluster.workers.get_mut(&worker).unwrap().note_turn(now_us, late_us);
    }
}

/// Runs until `end_ms` on workers that can replicate this much, where a copy that they refuse costs half as
/// much as one that they admit. Returns their longest lateness in seconds.
fn run_full(cluster: &mut Cluster, queued: &mut f64, per_s: f64, end_ms: u64) -> f64 {
    let work = |cluster: &Cluster| (cluster.record.admitted + cluster.judged) as f64 / 2.0;
    let mut longest_s = 0.0_f64;
    while cluster.now_ms < end_ms {
        let before = work(cluster);
        cluster.run_until(cluster.now_ms + 5);
        *queued = (*queued + work(cluster) - before - per_s * 0.005).max(0.0);
        // A turn takes in what came during the last, so its length is a part of the whole wait.
        let late_s = *queued / per_s / 8.0;
        turn(cluster, 7, (late_s * 1e6) as u64);
        cluster.throttle_age_us = (8.0 * late_s * 1e6) as u64;
        longest_s = longest_s.max(late_s);
    }
    longest_s
}

#[test]
fn full_workers_shed_heavy_holders_at_the_gateways_and_then_recover() {
    let makers = Load::new(MAKERS, 900_000.0, MAKING);
    let (mut cluster, mut queued) = (Cluster::new(CONTINENTAL, 2_000_000, &with_bystanders([makers])), 0.0);
    run_full(&mut cluster, &mut queued, 400_000.0, 4_000);
    let longest_s = run_full(&mut cluster, &mut queued, 400_000.0, 6_000);
    assert!(longest_s < 0.025, "turns were {longest_s} s late");
    let admitted_per_s = cluster.record.venue_admitted_per_s(4_000..6_000);
    assert!(admitted_per_s > 300_000.0, "{admitted_per_s} a second were admitted");
    assert!(cluster.record.copies(QUIET, Class::Cancel, 0..6_000).all(|copy| copy.admitted));

    run_full(&mut cluster, &mut queued, 4_000_000.0, 10_500);
    assert!(cluster.record.copies(MAKERS, Class::Make, 10_000..10_500).all(|copy| copy.admitted));
}

#[test]
fn neither_a_stall_of_all_workers_nor_three_slow_replicas_throttle_a_signal() {
    let mut cluster = Cluster::new(CONTINENTAL, 2_000_000, &signal(true));
    while cluster.now_ms < 1_500 {
        cluster.run_until(cluster.now_ms + 5);
        match cluster.now_ms {
            900 => turn(&mut cluster, 7, 2_000_000),
            _ => turn(&mut cluster, 3, 30_000),
        }
        turn(&mut cluster, 7, 0);
    }
    assert_eq!(cluster.record.throttled(), 0);
}
