use std::time::Instant;

use tidewater_cluster::Report;
use tidewater_types::machine::Status;

use super::*;

type Figure<'a> = (&'a str, &'a str, &'a [(&'a str, &'a str)], f64);

const TO_1: &[(&str, &str)] = &[("peer", "primary-1")];
const WORKER: &[(&str, &str)] = &[("worker", "worker-2-0")];
const QUEUE: &[(&str, &str)] = &[("stage", "queue")];

/// Five seconds of a busy venue whose regions are 24 ms apart, with the blemishes that sound machines have.
const HEALTHY: &[Figure<'_>] = &[
    ("worker-2-0", "recent/disk_sync_seconds_bucket", &[("le", "inf")], 2_500.0),
    ("worker-2-0", "recent/disk_sync_seconds_sum", &[], 4.5),
    ("primary-1", "recent/disk_sync_seconds_bucket", &[("le", "inf")], 1.0),
    ("primary-1", "recent/disk_sync_seconds_sum", &[], 0.04),
    ("primary-0", "recent/link_packets_total", TO_1, 2_500.0),
    ("primary-0", "recent/link_resent_packets_total", TO_1, 32.0),
    ("primary-0", "recent/link_duplicate_packets_total", TO_1, 30.0),
    ("primary-0", "link_round_trip_seconds", TO_1, 0.06),
    ("primary-0", "link_queue_bytes", TO_1, 200_000.0),
    ("gateway-4", "recent/loop_stalled_seconds_total", &[], 0.05),
    ("executor-3", "recent/loop_busy_seconds_total", &[], 3.0),
    ("executor-3", "recent/loop_cpu_seconds_total", &[], 2.9),
    ("executor-3", "recent/stage_seconds_bucket", QUEUE, 1_000.0),
    ("executor-3", "recent/stage_seconds_sum", QUEUE, 3.0),
    ("primary-0", "recent/seal_waits_total", &[("worker", "worker-5-1")], 5.0),
    ("primary-0", "recent/seal_wait_seconds_total", &[("worker", "worker-5-1")], 0.5),
    ("primary-0", "recent/seal_waits_total", WORKER, 100.0),
    ("primary-0", "recent/seal_wait_seconds_total", WORKER, 3.0),
];

/// What is said once these are added to a healthy venue's figures.
fn said(added: &[Figure<'_>]) -> Vec<String> {
    let mut now = Sample {
        taken: Instant::now(),
        unix_s: 0.0,
        reports: Default::default(),
        silent: Default::default(),
    };
    for &(node, name, labels, value) in HEALTHY.iter().chain(added) {
        let node: NodeName = node.parse().unwrap();
        let report = now.reports.entry(node.0).or_insert_with(|| {
            let mut status = Status::default();
            status.add(RECENT_SECONDS, &[], 5.0);
            Report { node, venue: String::new(), responsive: true, status, usage: Default::default() }
        });
        let has_labels =
            |all: &[(String, String)]| all.iter().map(|(a, b)| (&**a, &**b)).eq(labels.iter().copied());
        match report.status.metrics.iter_mut().find(|it| it.name == name && has_labels(&it.labels)) {
            Some(metric) => metric.value += value,
            None => report.status.add(name, labels, value),
        }
    }
    find(&now, |_, _| 24.0).into_iter().map(|it| it.text).collect()
}

#[test]
fn nothing_is_named_in_a_healthy_venue() {
    assert_eq!(said(&[]), [""; 0]);
}

#[test]
fn each_fault_is_named_alone() {
    let cases: [(&[Figure<'_>], &str); 9] = [
        (
            &[("worker-2-0", "recent/disk_sync_seconds_sum", &[], 37.5)],
            "Slow disk: worker-2-0 takes 17 ms to sync.",
        ),
        (
            &[("primary-0", "recent/link_resent_packets_total", TO_1, 23.0)],
            "Lossy link: primary-0 to primary-1 loses 1.0% of its packets.",
        ),
        (
            &[("primary-0", "link_round_trip_seconds", TO_1, 0.04)],
            "Slow link: primary-0 to primary-1 has a round trip of 100 ms, not 24.",
        ),
        (
            &[("primary-0", "link_queue_bytes", TO_1, 8e6)],
            "Slow link: primary-0 has 8 MB waiting to go to primary-1.",
        ),
        (
            &[("gateway-4", "recent/loop_stalled_seconds_total", &[], 0.45)],
            "Stalled node: gateway-4 stood still for 0.5 s of the last 5.",
        ),
        (
            &[("executor-3", "recent/loop_busy_seconds_total", &[], 1.9)],
            "Full node: executor-3 is busy for 98% of the time.",
        ),
        (
            &[
                ("gateway-4", "recent/loop_busy_seconds_total", &[], 5.0),
                ("gateway-4", "recent/loop_cpu_seconds_total", &[], 0.5),
            ],
            "Full node: gateway-4 is busy for 100% of the time, and gets only 10% of a core.",
        ),
        (
            &[("executor-3", "recent/stage_seconds_sum", QUEUE, 77.0)],
            "Backlog: messages wait 80 ms for executor-3.",
        ),
        (
            &[
                ("primary-0", "recent/seal_wait_seconds_total", WORKER, 8.0),
                ("worker-2-0", "recent/gateway_wait_seconds_total", &[("gateway", "gateway-4")], 4.0),
            ],
            "Late seals: 100 blocks waited 110 ms each for worker-2-0, which waited for gateway-4.",
        ),
    ];
    for (added, text) in cases {
        assert_eq!(said(added), [text]);
    }
}

#[test]
fn a_link_is_not_blamed_for_a_peer_that_does_not_answer() {
    assert_eq!(
        said(&[("primary-0", "recent/link_resent_packets_total", &[("peer", "primary-6")], 500.0)]),
        [""; 0]
    );
}

#[test]
fn many_lossy_links_are_traced_to_the_end_that_they_share() {
    let senders = ["primary-2", "primary-3", "primary-4", "primary-5", "primary-6"];
    let figures = [("recent/link_packets_total", 1_000.0), ("recent/link_resent_packets_total", 20.0)];
    let added = senders.map(|node| figures.map(|(name, value)| (node, name, TO_1, value)));
    let text = said(added.as_flattened()).remove(0);
    assert!(text.ends_with("; and 1 more. All of them end at primary-1."), "{text}");
}
