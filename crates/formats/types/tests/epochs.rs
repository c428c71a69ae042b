use tidewater_types::epoch::{Greetings, Lineage, Stake};
use tidewater_types::{Epoch, GatewayId, Height, NodeId, ReplicaId};

#[test]
fn numbers_run_on_through_an_epoch_and_heights_are_never_used_again() {
    let first = Height(501).in_epoch(Epoch(10));
    assert_eq!((first.0, first.epoch(), first.number()), (10_000_000_000_501, Epoch(10), 501));
    assert!(first.follows(Height(500)) && !first.follows(Height(501)));
    assert!(!Height(502).follows(first));
    assert!(Height(999_999_999_999).in_epoch(Epoch::LAST).0 < 1 << 53);
}

#[test]
fn a_restore_passes_the_forced_starts_that_it_has_not_heard_of() {
    let forced = (0..9).fold(Epoch(10), |epoch, _| epoch.next());
    assert!(Epoch(10).after_restore() > forced);
    assert!(forced.next().after_restore() > forced.next());
}

#[test]
fn a_distance_spans_epochs() {
    let earlier = Height(7_000).in_epoch(Epoch(1));
    for later in [earlier, Height(earlier.0 + 90_000), Height(7_003).in_epoch(Epoch(30))] {
        assert_eq!(earlier.plus(later.since(earlier)), later);
    }
}

/// Whether `me`, whose last commit was at 3,000, follows a higher epoch from which so many replicas greet it.
fn follows(me: NodeId, mine: Lineage, replicas: u8, (began, is_live): (u64, bool)) -> bool {
    let (theirs, mut greetings) = (Lineage { epoch: Epoch(2), began, is_live, ..mine }, Greetings::default());
    (7 - replicas..7).map(|it| NodeId::Primary(ReplicaId(it))).any(|peer| {
        let weighed = greetings.weigh(me, peer, theirs, Stake::new(mine, 3_000, 4_000));
        mine.after_hearing(me, peer, weighed).epoch == theirs.epoch
    })
}

const ME: NodeId = NodeId::Primary(ReplicaId(0));

fn stopped() -> Lineage {
    Lineage { epoch: Epoch(1), begun: true, began: 2_000, ..Lineage::default() }
}

#[test]
fn a_history_that_has_no_date_takes_a_stopped_primary_only_with_six_replicas_that_trade() {
    for replicas in 1..=6 {
        assert!(
            !follows(ME, stopped(), replicas, (1_000, true)) && !follows(ME, stopped(), replicas, (0, false))
        );
        assert!(!follows(ME, Lineage { is_live: true, ..stopped() }, replicas, (0, true)));
        assert!(follows(ME, stopped(), replicas, (3_500, true)));
        assert_eq!(follows(ME, stopped(), replicas, (0, true)), replicas == 6, "with {replicas}");
    }
}

/// Its greetings have no date, so nothing tells six of its strays from a restore that this replica missed.
#[test]
#[should_panic(expected = "known issue: it follows them")]
fn known_issue_a_stopped_venue_follows_no_six_strays_that_trade_on_the_last_release() {
    assert!(!follows(ME, stopped(), 6, (0, true)), "known issue: it follows them");
}

#[test]
fn a_gateway_leaves_a_later_date_only_for_a_history_that_trades_and_has_every_replica() {
    let gateway = NodeId::Gateway(GatewayId(0));
    for replicas in 1..=7 {
        assert_eq!(follows(gateway, stopped(), replicas, (1_000, true)), replicas == 7, "with {replicas}");
        assert!(!follows(gateway, stopped(), replicas, (1_000, false)));
    }
}

/// Nothing tells them from five strays (`journal/bugs/ordering/four-undated-strays-took-over.md`).
#[test]
#[should_panic(expected = "known issue: it waits")]
fn known_issue_a_replica_follows_a_start_that_five_forced_on_the_last_release() {
    assert!(follows(ME, stopped(), 5, (0, true)), "known issue: it waits");
}
