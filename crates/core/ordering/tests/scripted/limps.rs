//! A primary that is paused many times a second blames nobody for those pauses, but must still notice a failure.

use tidewater_types::machine::Machine;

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

/// These executors store no snapshot, as when an archive hangs.
#[test]
#[should_panic(expected = "it gathers anchors")]
fn known_issue_a_primary_whose_archive_hangs_stops_gathering_anchors() {
    let mut venue = Venue::running();
    let at = venue.cast()[3];
    let [before, after] = [10_500, 3_000].map(|span_ms| {
        venue.run(span_ms);
        let metrics = venue.replicas[at].primary.status(venue.now()).metrics;
        let gauge = |name| metrics.iter().find(|it| it.name == name).unwrap().value;
        gauge("committed_index") - gauge("oldest_anchor")
    });
    assert!(after <= before, "it gathers anchors: {before} and then {after}");
}
