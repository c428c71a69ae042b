use tidewater_ordering::Primary;
use tidewater_store::FakeDisk;
use tidewater_types::dag::{Anchor, AnchorId, Standing, Start, Term};
use tidewater_types::delta::Differ;
use tidewater_types::machine::{Machine, Now, Outbox};
use tidewater_types::peer::ToPrimary;
use tidewater_types::seal::Rules;
use tidewater_types::venue::Layout;
use tidewater_types::vertex::{Gossip, Vertex};
use tidewater_types::{Incarnation, NodeId, ReplicaId};

const RUN: Incarnation = Incarnation(1);

/// Whether a primary has caught up once the others have committed it in an anchor with these rules.
fn catches_up_on(rules: Rules) -> bool {
    let layout = Layout { shards: 1, regions: [0; 7], round_trips_us: vec![vec![0]], pace_us: 1_000 };
    let (disk, out) = (FakeDisk::default(), &mut Outbox::default());
    let mut primary = Primary::open(ReplicaId(0), layout, RUN, disk.handle()).unwrap();
    let id = AnchorId { term: Term { number: 1, leader: ReplicaId(1), incarnation: RUN }, index: 1 };
    let anchor = Anchor { id, start: Start::Warm, members: [RUN; 7], rules, ..Anchor::genesis(1) };
    let at = |ms: u64| Now { mono_us: ms * 1_000, wall_ms: ms };
    for now in (1..20).map(at) {
        for author in ReplicaId::all().skip(1) {
            let mut vertex = Vertex { round: now.mono_us, vote: id, ..Vertex::empty(author, RUN, 1) };
            (vertex.standing, vertex.term, vertex.anchor) =
                (Standing::Active, id.term, Some(anchor.clone().into()));
            let mut difference = Vec::new();
            Differ::default().write(
                0,
                &(Gossip { committed: 1, ..Gossip::default() }, vertex),
                &mut difference,
            );
            let message = ToPrimary::Vertex { difference: difference.into(), history: Default::default() };
            primary.handle_link(now, NodeId::Primary(author), true, out);
            primary.handle_message(now, NodeId::Primary(author), message.into(), out);
        }
        primary.poll(now, out).unwrap();
        disk.settle();
    }
    primary.status(at(20)).metrics.iter().any(|metric| metric.name == "caught_up" && metric.value == 1.0)
}

/// The anchor that ends the old rules has the time of the stop. A primary that caught up on it would run the
/// venue's clock on from there.
#[test]
fn a_primary_catches_up_only_under_todays_rules() {
    assert_eq!([Rules::V1, Rules::V2, Rules::CURRENT].map(catches_up_on), [false, false, true]);
}
