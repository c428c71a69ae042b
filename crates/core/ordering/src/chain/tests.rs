use tidewater_store::FakeDisk;

use super::*;

#[test]
fn going_on_from_a_snapshot_keeps_the_votes_that_follow_it_and_no_others() {
    let anchor = |index: u64, number| {
        let term = Term { number, ..Term::default() };
        let parent = if index == 1 { Term::default() } else { term };
        Arc::new(Anchor { id: AnchorId { term, index }, parent, ..Anchor::genesis(1) })
    };
    for (snapshot, newest) in [(anchor(2, 1), anchor(3, 1)), (anchor(2, 2), anchor(2, 2))] {
        let mut chain = Chain::open(FakeDisk::default().handle(), 1).unwrap();
        chain.promise(snapshot.id.term);
        assert!((1..=3).all(|index| chain.offer(anchor(index, 1)).unwrap()));
        chain.accept_while(|_, _, _| Some(Vec::new()));
        chain.restart_from(snapshot.clone());
        assert_eq!((chain.committed().id, chain.accepted().id), (snapshot.id, newest.id));
    }
}
