//! Giving up on a peer, and coming back to it.

use tidewater_policy::failover::{Executors, Peers};
use tidewater_policy::timers::Timers;
use tidewater_policy::watermarks::WatermarkTracker;
use tidewater_types::machine::Outbox;
use tidewater_types::seal::Rules;
use tidewater_types::{Height, Micros, NodeId, ReplicaId};

const MS: Micros = 1_000;

/// How long after it has caught up with the others a member is waited for again.
fn probation_ms(patience_ms: u64, rules: Rules) -> u64 {
    let mut tracker = WatermarkTracker::default();
    let mut is_waited_for = |ms: u64, height| {
        [(0, 2), (1, 2), (2, height)]
            .into_iter()
            .for_each(|(it, height)| tracker.set(it, Some(Height(height))));
        tracker.lowest(ms * MS, patience_ms * MS, rules);
        tracker.waits_for(&2)
    };
    assert!(is_waited_for(0, 1) && !is_waited_for(1_000, 1));
    (1..).find(|ms| is_waited_for(1_000 + ms, 2)).unwrap()
}

#[test]
fn on_slow_links_one_that_keeps_up_is_waited_for_again_well_within_a_second() {
    assert_eq!([120, 760].map(|patience_ms| probation_ms(patience_ms, Rules::V3)), [240, 300]);
    assert_eq!(probation_ms(760, Rules::V2), 1_520, "stored anchors must be worked out as they were");
}

/// The near one is cut off from the venue, and answers probes much sooner than the far one.
#[test]
fn of_executors_that_were_all_found_wanting_that_with_the_newest_block_is_kept() {
    let [near, far] = [0, 1].map(|replica| NodeId::Executor(ReplicaId(replica)));
    let peers = Peers::new([(near, true), (far, true)], &Timers::new(2 * MS, 220 * MS));
    let (mut executors, out) = (Executors::new(peers, 100 * MS), &mut Outbox::default());
    executors.review(0, Height(0), false, out);
    for (node, height) in [(near, 7), (far, 10)] {
        executors.peers.set_fit(node, true);
        executors.heard(0, node, Some(Height(height)), 0);
    }
    executors.leave_behind(0);
    executors.review(500 * MS, Height(10), false, out);
    executors.review(1_000 * MS, Height(10), false, out);
    assert_eq!(executors.current(), Some(far));
    executors.probe(1_000 * MS, Default::default(), Default::default(), out);
    executors.answered_probe(1_001 * MS, near);
    executors.review(1_200 * MS, Height(10), false, out);
    assert!(executors.is_behind(1));
    assert_eq!(executors.current(), Some(far));
}
