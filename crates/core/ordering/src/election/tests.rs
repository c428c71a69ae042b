use tidewater_store::FakeDisk;
use tidewater_types::dag::Anchor;
use tidewater_types::venue::Layout;
use tidewater_types::vertex::{Echo, Gossip, Vertex};

use super::*;
use crate::chain::Chain;

/// A replica that stands in term 1, and hears nobody.
fn candidate() -> View {
    let (me, incarnation, disk) = (ReplicaId(0), Incarnation(1), FakeDisk::default());
    let layout = Layout { shards: 1, regions: [0; 7], round_trips_us: vec![vec![0]], pace_us: 1_000 };
    let mut chain = Chain::open(disk.handle(), 1).unwrap();
    chain.promise(Term { number: 1, leader: me, incarnation });
    let members = [1, 2, 2, 2, 2, 2, 2].map(Incarnation);
    let id = AnchorId { index: 1, ..AnchorId::default() };
    chain.restart_from(Anchor { id, members, ..Anchor::genesis(1) }.into());
    chain.sync();
    disk.settle();
    chain.collect_syncs().unwrap();
    View::new(me, incarnation, Standing::Active, layout, chain)
}

#[test]
fn a_candidate_without_support_gives_up_but_leads_if_it_wins_after_all() {
    let (view, mut election) = (candidate(), Election::default());
    assert!(!election.suspects(1, &view));
    assert_eq!(election.count(1, &view), None);
    assert!(election.suspects(1, &view));
    election.note_win(2);
    assert!(!election.suspects(2, &view));
}

/// Whether a candidate gives up, if three replicas could support it and one last heard it this long ago.
fn gives_up(held_us: u32) -> bool {
    let (mut view, mut election) = (candidate(), Election::default());
    for (replica, held_us) in [(1, 0), (2, 0), (3, held_us)] {
        let vertex =
            Vertex { standing: Standing::Active, ..Vertex::empty(ReplicaId(replica), Incarnation(2), 1) };
        let echoes = [Echo { incarnation: view.incarnation, round: 0, held_us }; REPLICAS];
        let gossip = Gossip { echoes, suspects: true, ..Gossip::default() };
        view.peers.set_link(ReplicaId(replica), true);
        view.peers.record(1, Heard { vertex: vertex.into(), gossip });
    }
    assert_eq!(election.count(1, &view), None);
    election.suspects(1, &view)
}

#[test]
fn an_echo_that_was_held_for_longer_than_it_can_say_is_no_round_trip() {
    let (mut view, peer) = (candidate(), ReplicaId(1));
    view.peers.set_link(peer, true);
    for (now_us, held_us) in [(3_000, 1_000), (2 * 3_600_000_000, u32::MAX)] {
        let echoes = [Echo { incarnation: view.incarnation, round: 0, held_us }; REPLICAS];
        let (vertex, gossip) =
            (Vertex::empty(peer, Incarnation(2), 1), Gossip { echoes, ..Gossip::default() });
        view.peers.record(now_us, Heard { vertex: vertex.into(), gossip });
        assert_eq!(view.peers.age_us(now_us, peer), Some(2_000));
    }
}

#[test]
fn a_candidate_does_not_wait_for_a_replica_that_cannot_hear_it() {
    assert!(!gives_up(10_000));
    assert!(gives_up(1_000_000));
}
