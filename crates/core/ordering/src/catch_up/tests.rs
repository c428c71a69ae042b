use tidewater_store::FakeDisk;
use tidewater_types::dag::AnchorId;

use super::*;

/// The base of an empty chain, once it has been sent anchors 5 and 6 by a replica that keeps `committed`.
fn base_after(committed: RangeInclusive<u64>) -> u64 {
    let (mut chain, _) = Chain::open(FakeDisk::default().handle(), 1, drop).unwrap();
    let term = chain.term();
    let anchor = |index| Arc::new(Anchor { id: AnchorId { term, index }, ..Anchor::genesis(1) });
    CatchUp::default().receive(&mut chain, term, committed, vec![anchor(5), anchor(6)]).unwrap();
    chain.base().id.index
}

#[test]
fn anchors_are_skipped_only_if_the_sender_has_dropped_them() {
    assert_eq!(base_after(5..=6), 5);
    assert_eq!(base_after(2..=6), 0);
}
