//! Large cancel-alls go where the leader paces them, and their receipts say what they cost.

use tidewater_store::FakeDisk;
use tidewater_types::batch::{LaneId, LaneKind};
use tidewater_types::machine::{Command, Machine, Now, Outbox};
use tidewater_types::peer::{Hoard, LaneProgress, Message, Progress, Submission, ToPrimary, ToWorker};
use tidewater_types::venue::Layout;
use tidewater_types::*;
use tidewater_worker::Worker;

const START_MS: UnixMillis = 1_800_000_000_000;
const MAKER: SenderId = SenderId(5);
const OWNER: SenderId = SenderId(6);
const ACCOUNT: Option<AccountId> = Some(AccountId(3));

struct Rig {
    replica: ReplicaId,
    worker: Worker,
    disk: FakeDisk,
    now: Now,
    out: Outbox,
}

impl Rig {
    fn new(replica: ReplicaId) -> Self {
        let layout = Layout { shards: 1, regions: [0; 7], round_trips_us: vec![vec![0]], pace_us: 1_000 };
        let (disk, shard, incarnation) = (FakeDisk::default(), Shard(0), Incarnation(1));
        let worker = Worker::open(replica, shard, layout, incarnation, disk.handle()).unwrap();
        let now = Now { mono_us: 0, wall_ms: START_MS };
        let mut rig = Self { replica, worker, disk, now, out: Outbox::default() };
        // Long enough for it to stop waiting for its peers.
        rig.turn(1_000_000);
        let lanes = LaneKind::ALL.map(|kind| LaneProgress {
            lane: LaneId { shard, replica, kind, incarnation },
            floor: Default::default(),
            committed: Some(0),
            named: 0,
            held: [0; 7],
        });
        let lanes = lanes.into();
        let progress = Progress {
            base: 0,
            committed: 1,
            time: START_MS,
            stamp_clock_us: START_MS * 1_000,
            round_trip_us: 0,
            leading: false,
            idle_us: 0,
            backlog_us: 0,
            active: true,
            lanes,
        };
        rig.tell(NodeId::Primary(replica), ToWorker::Progress(progress.into()));
        let hoards = [(MAKER, None, 8_000), (OWNER, ACCOUNT, 2_000)];
        let hoards = hoards.map(|(sender, account, orders)| Hoard { sender, account, orders });
        rig.tell(NodeId::Executor(replica), ToWorker::Hoards(hoards.into()));
        rig
    }

    fn tell(&mut self, from: NodeId, message: ToWorker) {
        self.worker.handle_message(self.now, from, message.into(), &mut self.out);
    }

    fn turn(&mut self, span_us: Micros) {
        self.worker.poll(self.now, &mut self.out).unwrap();
        self.disk.settle();
        self.now.mono_us += span_us;
    }

    /// Syncs what it has, passes its batches to `peer`, and returns the bytes of its receipts by kind of lane.
    fn receipts(&mut self, mut peer: Option<&mut Self>) -> [u32; 3] {
        (0..4).for_each(|_| self.turn(2_000));
        let mut bytes = [0; 3];
        for command in self.out.0.drain(..) {
            match (command, &mut peer) {
                (Command::Send(_, Message::Primary(ToPrimary::Receipts { lanes, .. })), _) => {
                    lanes.iter().for_each(|receipt| bytes[receipt.lane.kind as usize] += receipt.bytes);
                }
                (Command::Multicast(_, Message::Worker(batch @ ToWorker::Batch { .. })), Some(peer)) => {
                    peer.tell(NodeId::Worker(self.replica, Shard(0)), batch);
                }
                _ => {}
            }
        }
        bytes
    }
}

/// The thousands of bytes that the cancel lane and the heavy lane are charged, if they are used at all.
fn cost(sender: SenderId, actions: &[Action]) -> [Option<u32>; 2] {
    let [mut author, mut leader] = [1, 0].map(ReplicaId).map(Rig::new);
    let copies = (0..).zip(actions).map(|(ticket, action)| {
        let entry = Entry { sender, key: Key::new(START_MS, ticket.into()), action: action.clone() };
        Submission { ticket, holder: HolderId(sender.0), insist: false, age_us: 0, entry }
    });
    author.tell(NodeId::Gateway(GatewayId(0)), ToWorker::Submit { copies: copies.collect(), mark: None });
    let bytes = author.receipts(Some(&mut leader));
    assert_eq!(leader.receipts(None), bytes, "any replica may be leading");
    [bytes[0], bytes[1]].map(|bytes| (bytes > 0).then_some(bytes / 1_000))
}

fn cancel_all(account: Option<AccountId>, market: Option<u16>) -> Action {
    Action::CancelAll { account, market: market.map(MarketId), agent: None }
}

#[test]
fn a_large_cancel_all_is_heavy_and_costs_what_it_removes() {
    assert_eq!(cost(MAKER, &[cancel_all(None, None)]), [None, Some(192)]);
    assert_eq!(cost(MAKER, &[cancel_all(None, Some(1))]), [None, Some(12)]);
    assert_eq!(cost(OWNER, &[cancel_all(ACCOUNT, None)]), [None, Some(48)]);
}

#[test]
fn no_order_is_charged_for_twice() {
    let sweeps: Vec<_> = (0..20).map(|market| cancel_all(None, Some(market))).collect();
    assert_eq!(cost(MAKER, &sweeps), [None, Some(192)]);
}

#[test]
fn small_cancel_alls_and_all_revocations_pass_the_heavy_lane() {
    assert_eq!(cost(SenderId(7), &[cancel_all(None, None), cancel_all(ACCOUNT, None)]), [Some(0), None]);
    assert_eq!(cost(OWNER, &[Action::Revoke { account: AccountId(3), agent: MAKER }]), [Some(0), None]);
}
