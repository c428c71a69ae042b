use tidewater_types::epoch::{Greetings, Lineage, Stake};
use tidewater_types::{Epoch, Height, NodeId, ReplicaId};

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

/// Its greetings have no date, so nothing tells its strays from a restore that this replica missed.
#[test]
#[should_panic(expected = "known issue: it follows them")]
fn known_issue_a_stopped_venue_follows_no_strays_that_trade_on_the_last_release() {
    let [me, peer] = [0, 1].map(|it| NodeId::Primary(ReplicaId(it)));
    let mine = Lineage { epoch: Epoch(1), begun: true, began: 2_000, ..Lineage::default() };
    let follows = |mine: Lineage, began, is_live| {
        let theirs = Lineage { epoch: Epoch(2), began, is_live, ..mine };
        let weighed = Greetings::default().weigh(me, peer, theirs, Stake::new(mine, 3_000, 4_000));
        mine.after_hearing(me, peer, weighed).epoch == theirs.epoch
    };
    assert!(!follows(mine, 1_000, true) && !follows(mine, 0, false));
    assert!(!follows(Lineage { is_live: true, ..mine }, 0, true));
    assert!(!follows(mine, 0, true), "known issue: it follows them");
}
