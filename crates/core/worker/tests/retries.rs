//! Which retries a worker turns away as duplicates.

use tidewater_store::FakeDisk;
use tidewater_types::batch::{Batch, LaneId, LaneKind, Routed, Tip};
use tidewater_types::machine::{Command, Machine, Now, Outbox};
use tidewater_types::peer::{Decline, LaneProgress, Message, Progress, Submission, ToGateway, ToWorker};
use tidewater_types::stamp::Stamp;
use tidewater_types::venue::Layout;
use tidewater_types::*;
use tidewater_worker::Worker;

const NOW: Now = Now { mono_us: 1_000_000, wall_ms: 1_800_000_000_000 };
const ME: ReplicaId = ReplicaId(0);
const PEER: ReplicaId = ReplicaId(1);

fn lane(replica: ReplicaId, kind: LaneKind) -> LaneId {
    LaneId { shard: Shard(0), replica, kind, incarnation: Incarnation(1) }
}

fn cancel(number: u64) -> Entry {
    let action = Action::Cancel { order: Key::default() };
    Entry { sender: SenderId(2), key: Key::new(NOW.wall_ms, number.into()), action }
}

fn give(worker: &mut Worker, from: NodeId, message: ToWorker) -> Outbox {
    let mut out = Outbox::default();
    worker.handle_message(NOW, from, message.into(), &mut out);
    out
}

/// The first of the peer's batches is committed.
fn progress(worker: &mut Worker, has_ended: bool) {
    let listed = |lane, seq, has_ended| LaneProgress {
        lane,
        floor: Tip::default(),
        committed: Some(seq),
        has_ended,
        proposed: seq,
        held: [0; REPLICAS],
    };
    let mut lanes = Vec::from(LaneKind::ALL.map(|kind| listed(lane(ME, kind), 0, false)));
    lanes.push(listed(lane(PEER, LaneKind::Cancels), 1, has_ended));
    let progress = Progress {
        base: 0,
        committed: 1,
        time: NOW.wall_ms,
        stamp_clock: Default::default(),
        reached: Default::default(),
        idle_us: 0,
        round_trip_us: 0,
        leading: false,
        capacity: None,
        active: true,
        cut_off: false,
        lanes,
    };
    give(worker, NodeId::Primary(ME), ToWorker::Progress(progress.into()));
}

/// The peer's next batch, whose one entry has its number.
fn receive(worker: &mut Worker, parent: Tip) -> Tip {
    let mut body = Vec::new();
    Routed::write((GatewayId(0), Stamp(0)), &cancel(parent.seq + 1), None, &mut body).unwrap();
    let batch = Batch::new(lane(PEER, LaneKind::Cancels), 0, parent, None, body.into());
    give(worker, NodeId::Worker(PEER, Shard(0)), ToWorker::Batch { batch: batch.clone() });
    batch.tip
}

fn is_duplicate(worker: &mut Worker, number: u64) -> bool {
    let (holder, entry) = (HolderId(2), cancel(number));
    let copy = Submission {
        ticket: 0,
        holder,
        insist: false,
        is_repeat: false,
        age_us: 0,
        unread_us: 0,
        entry,
        signatory: None,
    };
    let out = give(
        worker,
        NodeId::Gateway(GatewayId(0)),
        ToWorker::Submit { copies: vec![copy], watermark: None, sent_us: 0 },
    );
    match &out.0[..] {
        [] => false,
        [Command::Send(_, Message::Gateway(ToGateway::Declined(it)))] if it[0].1 == Decline::Duplicate => {
            true
        }
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_batch_that_its_lane_ended_without_turns_no_retry_away() {
    let layout = Layout { shards: 1, regions: [0; REPLICAS], round_trips_us: vec![vec![0]], pace_us: 2_000 };
    let worker =
        &mut Worker::open(ME, Shard(0), layout, Incarnation(1), FakeDisk::default().handle()).unwrap();
    for replica in ReplicaId::all().skip(1) {
        worker.handle_link(NOW, NodeId::Worker(replica, Shard(0)), true, &mut Outbox::default());
    }
    progress(worker, false);
    let committed = receive(worker, Tip::default());
    let stranded = receive(worker, committed);
    assert_eq!([1, 2].map(|number| is_duplicate(worker, number)), [true, true]);

    progress(worker, true);
    receive(worker, stranded);
    assert_eq!([1, 2, 3].map(|number| is_duplicate(worker, number)), [true, false, false]);
}
