use tidewater_store::FakeDisk;
use tidewater_types::dag::AnchorId;

use super::*;

/// The base of a chain that begins at `held`, once it has been sent anchors 5 and 6 by a replica that keeps `committed`.
fn base_after(held: u64, committed: RangeInclusive<u64>, skippable: u64) -> u64 {
    let mut chain = Chain::open(FakeDisk::default().handle(), 1).unwrap();
    let term = chain.term();
    let anchor = |index| Arc::new(Anchor { id: AnchorId { term, index }, ..Anchor::genesis(1) });
    if held > 0 {
        chain.restart_from(anchor(held));
    }
    let anchors = vec![anchor(5), anchor(6)];
    CatchUp::default().receive(&mut chain, (ReplicaId(1), term), committed, skippable, anchors).unwrap();
    chain.base().id.index
}

#[test]
fn anchors_are_skipped_only_if_the_sender_has_dropped_them() {
    assert_eq!(base_after(0, 5..=6, 0), 5);
    assert_eq!(base_after(0, 2..=6, 9), 0);
}

#[test]
fn anchors_are_given_up_only_if_snapshots_cover_them() {
    assert_eq!(base_after(2, 5..=6, 5), 5);
    assert_eq!(base_after(2, 5..=6, 4), 2);
}
