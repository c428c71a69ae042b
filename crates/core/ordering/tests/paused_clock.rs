//! A round trip that spans a pause is as long as the pause, and must not be taken for the way from the leader.

use tidewater_ordering::Primary;
use tidewater_store::FakeDisk;
use tidewater_types::clock::Reading;
use tidewater_types::dag::{AnchorId, Term};
use tidewater_types::delta::Differ;
use tidewater_types::machine::{Command, Machine, Now, Outbox};
use tidewater_types::peer::{Message, ToPrimary, ToWorker};
use tidewater_types::venue::Layout;
use tidewater_types::vertex::{Echo, Gossip, Vertex};
use tidewater_types::{Incarnation, Micros, NodeId, REPLICAS, ReplicaId};

const START_US: Micros = 1_800_000_000_000_000;
const RUN: Incarnation = Incarnation(1);
/// This primary's last vertex before the pause, which the leader reads only after it.
const PAUSED_US: Micros = 1_100_000;
/// Just before the window in which round trips are compared moves on.
const WOKE_US: Micros = 1_999_000;

#[test]
fn stamps_do_not_run_ahead_after_every_primary_was_paused() {
    let layout = Layout { shards: 1, regions: [0; REPLICAS], round_trips_us: vec![vec![0]], pace_us: 1_000 };
    let (disk, term) = (FakeDisk::default(), Term { number: 1, leader: ReplicaId(0), incarnation: RUN });
    let mut primary = Primary::open(ReplicaId(1), layout, RUN, disk.handle()).unwrap();
    let (mut out, mut leads_us) = (Outbox::default(), Vec::new());
    for mono_us in (1_000_000..=PAUSED_US).chain(WOKE_US..2_100_000).filter(|it| it % 1_000 == 0) {
        let now = Now { mono_us, wall_ms: (START_US + mono_us) / 1_000 };
        let echo = match mono_us.checked_sub(WOKE_US) {
            Some(held_us @ ..20_000) => Echo { incarnation: RUN, round: PAUSED_US, held_us: held_us as u32 },
            _ => Echo { incarnation: RUN, round: mono_us, held_us: 0 },
        };
        let stamp_clock = Reading { time_us: START_US + mono_us, ..Reading::default() };
        let gossip = Gossip { echoes: [echo; REPLICAS], stamp_clock, ..Gossip::default() };
        let vote = AnchorId { term, index: 0 };
        let vertex = Vertex { round: mono_us, term, vote, ..Vertex::empty(term.leader, RUN, 1) };
        let mut difference = Vec::new();
        Differ::default().write(0, &(gossip, vertex), &mut difference);
        let message = ToPrimary::Vertex { difference: difference.into(), history: Default::default() };
        primary.handle_message(now, NodeId::Primary(term.leader), message.into(), &mut out);
        primary.poll(now, &mut out).unwrap();
        disk.settle();
        for command in out.0.drain(..) {
            if let Command::Send(_, Message::Worker(ToWorker::Progress(progress))) = command {
                leads_us.push(progress.stamp_clock.time_us.abs_diff(stamp_clock.time_us));
            }
        }
    }
    assert!(leads_us.len() > 20 && leads_us.iter().all(|&it| it < 1_000), "{leads_us:?}");
}
