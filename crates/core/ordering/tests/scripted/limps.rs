//! A primary that is paused many times a second blames nobody for those pauses, but must still notice a failure.

use tidewater_types::machine::{Machine, Now, Outbox};
use tidewater_types::peer::{Stored, ToPrimary};
use tidewater_types::{NodeId, ReplicaId};

use crate::venue::{ALL, Venue};

/// How long it takes for a new leader to get an anchor committed, while `limping` run for 5 ms in every 35.
fn takeover_ms(venue: &mut Venue, limping: &[usize]) -> u64 {
    let (began_ms, term) = (venue.now_ms, venue.proposed.id.term);
    let mut last = venue.proposed.id;
    while !venue.has_committed_since(last) || venue.proposed.id.term == term {
        assert!(venue.now_ms < began_ms + 10_000, "the leader was not replaced");
        venue.pause(limping, (venue.now_ms - began_ms) % 35 >= 5);
        venue.run(1);
        last = if venue.proposed.id.term == term { venue.proposed.id } else { last };
    }
    venue.now_ms - began_ms
}

#[test]
fn a_deaf_leader_that_limps_is_replaced() {
    let mut venue = Venue::running();
    let cast = venue.cast();
    venue.hold(ALL, &cast[..1]);
    venue.pause(&cast[6..], true);
    let took_ms = takeover_ms(&mut venue, &cast[..1]);
    assert!(took_ms <= 250, "{took_ms} ms");
}

#[test]
fn a_frozen_leader_is_replaced_though_its_successors_limp() {
    for (frozen, limping) in [(3, 1), (1, 6)] {
        let mut venue = Venue::running();
        let cast = venue.cast();
        venue.pause(&cast[..frozen], true);
        let took_ms = takeover_ms(&mut venue, &cast[frozen..][..limping]);
        assert!(took_ms <= 2_000, "{took_ms} ms, with {limping} that limp");
    }
}

#[test]
fn a_leader_keeps_its_term_while_all_limp() {
    let mut venue = Venue::running();
    let term = venue.proposed.id.term;
    for _ in 0..200 {
        venue.pause(ALL, true);
        venue.run(30);
        venue.pause(ALL, false);
        venue.run(5);
    }
    assert_eq!(venue.proposed.id.term, term);
}

#[test]
fn a_primary_whose_writes_hang_is_not_ready() {
    let mut venue = Venue::running();
    let at = venue.cast()[3];
    for (hangs, span_ms) in [(true, 10_500), (false, 500)] {
        venue.replicas[at].disk_hangs = hangs;
        venue.run(span_ms);
        let waiting_for = venue.replicas[at].primary.status(venue.now()).waiting_for;
        assert_eq!(waiting_for.is_some_and(|it| it.contains("its log's disk")), hangs);
    }
}

#[test]
fn a_primary_whose_writes_hang_stops_gathering_anchors_and_catches_up_afterwards() {
    let mut venue = Venue::running();
    let at = venue.cast()[3];
    let committed = |venue: &Venue| {
        let metrics = venue.replicas[at].primary.status(venue.now()).metrics;
        metrics.iter().find(|it| it.name == "committed_index").unwrap().value
    };
    venue.replicas[at].disk_hangs = true;
    venue.run(10_500);
    let (held, proposed) = (committed(&venue), venue.proposed.id);
    venue.run(3_000);
    assert!(venue.has_committed_since(proposed));
    assert_eq!(committed(&venue), held);

    let proposed = venue.proposed.id;
    venue.replicas[at].disk_hangs = false;
    venue.run_until(|venue| venue.replicas[at].primary.stored() >= proposed.index);
}

fn gauge(venue: &Venue, at: usize, name: &str) -> u64 {
    venue.replicas[at].primary.status(venue.now()).metrics.iter().find(|it| it.name == name).unwrap().value
        as u64
}

/// The executors of `storing` store a snapshot every 100 ms, which may be a peer's. The others' archives hang.
fn run_with_snapshots(venue: &mut Venue, storing: &[usize], span_ms: u64) {
    for _ in 0..span_ms / 100 {
        let (now, index) =
            (venue.now(), ALL.iter().map(|&at| gauge(venue, at, "committed_index")).max().unwrap());
        venue.run(100);
        for &at in storing {
            let (height, header, done) = Default::default();
            let snapshot = Stored { index, unarchived: 0 };
            let executed = ToPrimary::Executed { index, height, header, snapshot, disk_low: false, done };
            let (from, out) = (NodeId::Executor(ReplicaId(at as u8)), &mut Outbox::default());
            venue.replicas[at].primary.handle_message(
                Now { mono_us: now.mono_us + 100_000, ..now },
                from,
                executed.into(),
                out,
            );
        }
    }
}

fn gathering_few() -> Venue {
    let mut venue = Venue::running();
    venue.replicas.iter_mut().for_each(|it| it.primary.gather_at_most(40));
    run_with_snapshots(&mut venue, ALL, 1_000);
    venue
}

#[test]
fn a_primary_whose_archive_hangs_stops_gathering_anchors_and_catches_up_afterwards() {
    for hung in [3..4, 1..4] {
        let venue = &mut gathering_few();
        let mut storing = venue.cast();
        let hung = Vec::from_iter(storing.drain(hung));
        let [before, after] = [10_500, 3_000].map(|span_ms| {
            let proposed = venue.proposed.id;
            run_with_snapshots(venue, &storing, span_ms);
            assert!(venue.has_committed_since(proposed));
            gauge(venue, hung[0], "committed_index") - gauge(venue, hung[0], "oldest_anchor")
        });
        assert!(after <= before, "it gathers anchors: {before} and then {after}");
        let waiting_for = venue.replicas[hung[0]].primary.status(venue.now()).waiting_for;
        assert!(waiting_for.unwrap().contains("to store a snapshot"));

        let proposed = venue.proposed.id;
        run_with_snapshots(venue, ALL, 2_000);
        assert!(hung.iter().all(|&at| gauge(venue, at, "committed_index") > proposed.index));
        assert!(venue.are_caught_up(ALL));
    }
}

#[test]
fn primaries_whose_archives_hang_go_on_while_the_venue_needs_their_votes() {
    let venue = &mut gathering_few();
    run_with_snapshots(venue, &ALL[..3], 10_500);
    venue.await_a_commit();
}

#[test]
#[should_panic(expected = "it gathers anchors")]
fn known_issue_primaries_whose_archives_all_hang_stop_gathering_anchors() {
    let venue = &mut gathering_few();
    let [before, after] = [10_500, 3_000].map(|span_ms| {
        run_with_snapshots(venue, &[], span_ms);
        gauge(venue, 0, "committed_index") - gauge(venue, 0, "oldest_anchor")
    });
    assert!(after <= before, "it gathers anchors: {before} and then {after}");
}
