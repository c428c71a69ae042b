//! A cold start takes the venue's time from four wall clocks, and so waits until it has them.

use tidewater_ordering::Primary;
use tidewater_store::FakeDisk;
use tidewater_types::dag::Term;
use tidewater_types::delta::Differ;
use tidewater_types::machine::{Command, Machine, Now, Outbox};
use tidewater_types::peer::{Message, ToPrimary};
use tidewater_types::venue::Layout;
use tidewater_types::vertex::{Echo, Gossip, Vertex};
use tidewater_types::{Incarnation, NodeId, REPLICAS, ReplicaId, UnixMillis};

const WALL_MS: UnixMillis = 1_800_000_000_000;
const RUN: Incarnation = Incarnation(1);

#[test]
fn promises_from_before_the_links_were_reset_begin_no_clock() {
    let layout = Layout { shards: 1, regions: [0; REPLICAS], round_trips_us: vec![vec![0]], pace_us: 1_000 };
    let (disk, term) = (FakeDisk::default(), Term { number: 1, leader: ReplicaId(0), incarnation: RUN });
    let mut primary = Primary::open(term.leader, layout, RUN, disk.handle()).unwrap();
    let (mut differ, mut out, mut times) = (Differ::default(), Outbox::default(), Vec::new());
    for turn in 0..20 {
        let now = Now { mono_us: 1_000_000 + turn * 1_000, wall_ms: WALL_MS + turn };
        for other in ReplicaId::all().skip(1) {
            let echoes = [Echo { incarnation: RUN, round: now.mono_us, held_us: 0 }; REPLICAS];
            let gossip = Gossip { echoes, clock: now.wall_ms, ..Gossip::default() };
            let vertex = Vertex { round: now.mono_us, term, ..Vertex::empty(other, RUN, 1) };
            let mut difference = Vec::new();
            Differ::default().write(0, &(gossip, vertex), &mut difference);
            let message = ToPrimary::Vertex { difference: difference.into(), history: Default::default() };
            primary.handle_message(now, NodeId::Primary(other), message.into(), &mut out);
            // A link that is made anew has carried no answer yet.
            if turn < 10 {
                primary.handle_link(now, NodeId::Primary(other), true, &mut out);
            }
        }
        primary.poll(now, &mut out).unwrap();
        disk.settle();
        for command in out.0.drain(..) {
            if let Command::Multicast(_, Message::Primary(ToPrimary::Vertex { difference, .. })) = command {
                let (_, vertex): (Gossip, Vertex) = differ.read(&mut &difference[..]).unwrap();
                times.extend(vertex.anchor.map(|anchor| anchor.time));
            }
        }
    }
    assert_eq!(times.first(), Some(&(WALL_MS + 10)));
}
