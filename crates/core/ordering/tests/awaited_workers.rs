use tidewater_ordering::Primary;
use tidewater_store::FakeDisk;
use tidewater_types::dag::{AnchorId, Standing};
use tidewater_types::delta::Differ;
use tidewater_types::machine::{Machine, Now, Outbox};
use tidewater_types::peer::ToPrimary;
use tidewater_types::venue::Layout;
use tidewater_types::vertex::{Gossip, Vertex};
use tidewater_types::{Incarnation, NodeId, ReplicaId};

/// Replicas 1 and 2 have a vote that the others lack, and the workers of 2 and 3 are down.
#[test]
fn a_cold_start_that_needs_a_stopped_worker_names_it() {
    let (now, mut out) = (Now { mono_us: 1, wall_ms: 1 }, Outbox::default());
    let layout = Layout { shards: 1, regions: [0; 7], round_trips_us: vec![vec![0]], pace_us: 1_000 };
    let mut primary =
        Primary::open(ReplicaId(0), layout, Incarnation(1), FakeDisk::default().handle()).unwrap();
    for replica in ReplicaId::all().skip(1) {
        let vertex = Vertex {
            standing: Standing::Recovering,
            vote: AnchorId { index: (replica.0 <= 2).into(), ..AnchorId::default() },
            workers: vec![Incarnation((!matches!(replica.0, 2 | 3)).into())],
            ..Vertex::empty(replica, Incarnation(1), 1)
        };
        let mut difference = Vec::new();
        Differ::default().write(0, &(Gossip::default(), vertex), &mut difference);
        let vertex = ToPrimary::Vertex { difference: difference.into(), history: Default::default() };
        primary.handle_link(now, NodeId::Primary(replica), true, &mut out);
        primary.handle_message(now, NodeId::Primary(replica), vertex.into(), &mut out);
    }
    let waiting_for = primary.status(now).waiting_for.unwrap();
    assert!(waiting_for.starts_with("worker-2-0 to start."), "{waiting_for}");
}
