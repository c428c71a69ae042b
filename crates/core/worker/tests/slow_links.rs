//! What a worker asks for and sends while links are behind.

use tidewater_store::FakeDisk;
use tidewater_types::batch::{Batch, LaneId, LaneKind, Tip};
use tidewater_types::machine::{Command, Machine, Now, Outbox};
use tidewater_types::packed::PackedBatch;
use tidewater_types::peer::{LaneProgress, Message, Progress, ToExecutor, ToGateway, ToWorker};
use tidewater_types::venue::Layout;
use tidewater_types::*;
use tidewater_worker::Worker;

const ME: ReplicaId = ReplicaId(0);
const GATEWAY: NodeId = NodeId::Gateway(GatewayId(0));
const BATCH_BYTES: usize = 10_000;
const WINDOW_BYTES: u64 = 14_000;
const LANE: LaneId =
    LaneId { shard: Shard(0), replica: ReplicaId(6), kind: LaneKind::Heavy, incarnation: Incarnation(1) };

fn peer(replica: u8) -> NodeId {
    NodeId::Worker(ReplicaId(replica), Shard(0))
}

struct Rig {
    worker: Worker,
    now: Now,
    out: Outbox,
    listed: LaneProgress,
    /// All of the lane, from number 1. The bodies do not pack.
    batches: Vec<Batch>,
}

impl Rig {
    fn new() -> Self {
        let layout =
            Layout { shards: 1, regions: [0; REPLICAS], round_trips_us: vec![vec![0]], pace_us: 2_000 };
        let mut worker =
            Worker::open(ME, Shard(0), layout, Incarnation(1), FakeDisk::default().handle()).unwrap();
        let (now, mut out) = (Now { mono_us: 1_000_000, wall_ms: 0 }, Outbox::default());
        (1..7).map(peer).chain([GATEWAY]).for_each(|peer| worker.handle_link(now, peer, true, &mut out));
        let (mut batches, mut parent) = (Vec::new(), Tip::default());
        for _ in 0..400 {
            let byte = |at: usize| (at.pow(3) % 65_521) as u8;
            batches.push(Batch::new(LANE, 0, parent, None, (0..BATCH_BYTES).map(byte).collect()));
            parent = batches[batches.len() - 1].tip;
        }
        // A lane that has ended spares the filter these bodies, which are not entries.
        let listed = LaneProgress {
            lane: LANE,
            floor: Tip::default(),
            committed: Some(0),
            has_ended: true,
            proposed: 0,
            held: [0; _],
        };
        let mut rig = Self { worker, now, out, listed, batches };
        rig.run_ms(1);
        rig
    }

    fn give(&mut self, from: NodeId, message: ToWorker) {
        self.worker.handle_message(self.now, from, message.into(), &mut self.out);
    }

    fn stream(&mut self, seq: u64) {
        let batch = PackedBatch::of(&self.batches[seq as usize - 1]);
        self.give(peer(6), ToWorker::Batch { batch, list_price: 1 });
    }

    /// Returns what it sent.
    fn run_ms(&mut self, span_ms: u64) -> Vec<(NodeId, Message)> {
        for _ in 0..span_ms {
            self.now.mono_us += 1_000;
            let progress = Progress {
                shards: 1,
                base: 0,
                committed: 1,
                time: 0,
                stamp_clock: Default::default(),
                reached: Default::default(),
                idle_us: 0,
                round_trip_us: 0,
                lane_patience_us: 0,
                leading: false,
                capacity: None,
                active: true,
                cut_off: false,
                front: Default::default(),
                lanes: vec![self.listed],
            };
            self.give(NodeId::Primary(ME), ToWorker::Progress(progress.into()));
            self.worker.poll(self.now, &mut self.out).unwrap();
        }
        let sent = self.out.0.drain(..).flat_map(|command| match command {
            Command::Send(to, message) => vec![(to, message)],
            Command::Multicast(all, message) => all.into_iter().map(|to| (to, message.clone())).collect(),
            _ => Vec::new(),
        });
        sent.collect()
    }

    /// Gives both connections to `peer` a new reading.
    fn measure(&mut self, peer: NodeId, bytes: u64, acked_bytes: u64) {
        for queue in self.out.queues_mut().0.entry(peer).or_default() {
            queue.measure(self.now.mono_us, bytes, acked_bytes, WINDOW_BYTES);
        }
    }

    /// Lets a millisecond pass, in which every source answers with up to four batches. Returns how many they sent.
    fn answer_fetches(&mut self) -> usize {
        let mut count = 0;
        for (source, message) in self.run_ms(1) {
            if let Message::Worker(ToWorker::Fetch { lane, from, to }) = message {
                let batches = self.batches[from as usize - 1..to.min(from + 3) as usize].to_vec();
                count += batches.len();
                self.give(source, ToWorker::Fetched { lane, batches });
            }
        }
        count
    }
}

fn answers(sent: Vec<(NodeId, Message)>) -> Vec<(NodeId, Vec<u64>)> {
    let answer = |(to, message)| match message {
        Message::Worker(ToWorker::Fetched { batches, .. }) => {
            Some((to, batches.iter().map(|it| it.tip.seq).collect()))
        }
        _ => None,
    };
    sent.into_iter().filter_map(answer).collect()
}

fn asked(sent: Vec<(NodeId, Message)>) -> Vec<NodeId> {
    let is_fetch = |message: &Message| matches!(message, Message::Worker(ToWorker::Fetch { .. }));
    sent.into_iter().filter(|(_, message)| is_fetch(message)).map(|(to, _)| to).collect()
}

#[test]
fn an_answer_waits_for_room_fills_no_more_and_leaves_out_what_has_arrived_meanwhile() {
    let mut rig = Rig::new();
    (1..=20).for_each(|seq| rig.stream(seq));
    rig.measure(peer(1), 2 * WINDOW_BYTES, 0);
    for asker in [1, 1, 2] {
        rig.give(peer(asker), ToWorker::Fetch { lane: LANE, from: 1, to: 20 });
    }
    assert_eq!(answers(rig.run_ms(100)), [(peer(2), Vec::from_iter(1..=20))]);
    rig.listed.held[1] = 5;
    rig.measure(peer(1), 0, 2 * WINDOW_BYTES);
    assert_eq!(answers(rig.run_ms(100)), [(peer(1), vec![6, 7, 8])]);
}

#[test]
fn a_longer_route_shortens_no_answer() {
    let mut rig = Rig::new();
    (1..=20).for_each(|seq| rig.stream(seq));
    rig.measure(peer(1), 0, 0);
    rig.out.queues_mut().0.values_mut().flatten().for_each(|queue| queue.delay_us = 300_000);
    rig.give(peer(1), ToWorker::Fetch { lane: LANE, from: 1, to: 20 });
    assert_eq!(answers(rig.run_ms(1)), [(peer(1), vec![1, 2, 3])]);
}

#[test]
fn a_receipt_from_before_the_request_leaves_nothing_out() {
    let mut rig = Rig::new();
    (1..=3).for_each(|seq| rig.stream(seq));
    rig.listed.held[1] = 3;
    rig.run_ms(1);
    rig.give(peer(1), ToWorker::Fetch { lane: LANE, from: 1, to: 3 });
    assert_eq!(answers(rig.run_ms(1)), [(peer(1), vec![1, 2, 3])]);
}

#[test]
fn another_replicas_executor_is_streamed_to_only_while_its_link_has_room() {
    let mut rig = Rig::new();
    let executors = [0, 1, 2].map(|replica| NodeId::Executor(ReplicaId(replica)));
    for (executor, bytes) in executors.into_iter().zip([1 << 20, 1 << 20, 0]) {
        rig.give(executor, ToWorker::Stream(true));
        rig.measure(executor, bytes, 0);
    }
    rig.stream(1);
    let streamed = rig
        .run_ms(5)
        .into_iter()
        .filter(|(_, it)| matches!(it, Message::Executor(ToExecutor::PackedBatches(_))));
    assert_eq!(Vec::from_iter(streamed.map(|(to, _)| to)), [executors[0], executors[2]]);
}

#[test]
fn few_batches_are_fetched_while_their_author_delivers_and_all_once_it_is_silent() {
    let mut rig = Rig::new();
    rig.stream(1);
    (rig.listed.proposed, rig.listed.held[1]) = (400, 400);
    let mut fetched = 0;
    for seq in 2..=200 {
        rig.stream(seq);
        fetched += (0..10).map(|_| rig.answer_fetches()).sum::<usize>();
    }
    assert!((10..50).contains(&fetched), "{fetched} of the first 200 came twice");
    assert!((0..100).map(|_| rig.answer_fetches()).sum::<usize>() > 190);
}

#[test]
fn a_batch_that_overtakes_others_is_no_sign_of_loss_unless_the_link_is_new() {
    for is_new in [false, true] {
        let mut rig = Rig::new();
        rig.stream(1);
        if is_new {
            [false, true]
                .into_iter()
                .for_each(|up| rig.worker.handle_link(rig.now, peer(6), up, &mut rig.out));
        }
        rig.stream(3);
        assert_eq!(asked(rig.run_ms(2)).len(), usize::from(is_new));
    }
}

#[test]
fn a_source_that_owes_an_answer_is_asked_again_only_on_a_new_link() {
    let mut rig = Rig::new();
    rig.listed.proposed = 1;
    assert_eq!(asked(rig.run_ms(2_000)), [1, 2, 3, 4, 5, 6].map(peer));
    [false, true].into_iter().for_each(|up| rig.worker.handle_link(rig.now, peer(3), up, &mut rig.out));
    assert_eq!(asked(rig.run_ms(2_000)), [peer(3)]);
}

#[test]
fn gateways_hear_of_a_queue_only_while_a_quorum_of_links_delivers() {
    for (bytes, delivering, is_told) in [(1 << 20, 3, true), (1 << 20, 2, false), (1_000, 6, false)] {
        let (mut rig, mut sent) = (Rig::new(), Vec::new());
        for turn in 0..10 {
            (1..7).for_each(|it| rig.measure(peer(it), bytes, if it <= delivering { turn } else { 0 }));
            sent = rig.run_ms(10);
        }
        assert_eq!(sent.contains(&(GATEWAY, ToGateway::CutOff(false).into())), is_told);
    }
}
