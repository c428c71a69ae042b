//! Which copies a worker turns away.

use tidewater_store::FakeDisk;
use tidewater_types::batch::{Batch, LaneId, LaneKind, Routed, Tip};
use tidewater_types::machine::{Command, Machine, Now, Outbox};
use tidewater_types::packed::PackedBatch;
use tidewater_types::peer::{
    Decline, KeyGroup, LaneProgress, Message, Progress, Refused, Submission, ToGateway, ToWorker,
};
use tidewater_types::stamp::Stamp;
use tidewater_types::venue::{Budgets, Layout, Policy};
use tidewater_types::*;
use tidewater_worker::Worker;

const NOW: Now = Now { mono_us: 1_000_000, wall_ms: 1_800_000_000_000 };
const ME: ReplicaId = ReplicaId(0);
const PEER: ReplicaId = ReplicaId(1);
const PEERS_WORKER: NodeId = NodeId::Worker(PEER, Shard(0));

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

fn progress(worker: &mut Worker, has_ended: bool) {
    give(worker, NodeId::Primary(ME), ToWorker::Progress(first_committed(has_ended).into()));
}

/// The first of the peer's batches is committed.
fn first_committed(has_ended: bool) -> Progress {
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
    Progress {
        shards: 1,
        base: 0,
        committed: 1,
        time: NOW.wall_ms,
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
        lanes,
    }
}

/// The peer's next batch, whose one entry has its number.
fn receive(worker: &mut Worker, parent: Tip) -> Tip {
    let mut body = Vec::new();
    Routed::write((GatewayId(0), Stamp(0), None), &cancel(parent.seq + 1), None, &mut body).unwrap();
    let batch = Batch::new(lane(PEER, LaneKind::Cancels), 0, parent, None, body.into());
    give(
        worker,
        NodeId::Worker(PEER, Shard(0)),
        ToWorker::Batch { batch: PackedBatch::of(&batch), list_price: 1 },
    );
    batch.tip
}

fn submit(worker: &mut Worker, entry: Entry) -> Option<Decline> {
    submit_at(NOW, worker, entry)
}

fn submit_at(now: Now, worker: &mut Worker, entry: Entry) -> Option<Decline> {
    let copy = Submission {
        ticket: 0,
        serial: 0,
        holder: HolderId(entry.sender.0),
        insist: false,
        is_repeat: false,
        is_trial: false,
        age_us: 0,
        unread_us: 0,
        entry,
        signatory: None,
    };
    let (sent_us, mut out) = (now.mono_us - NOW.mono_us, Outbox::default());
    let submit = ToWorker::Submit { copies: vec![copy], watermark: None, sent_us };
    worker.handle_message(now, NodeId::Gateway(GatewayId(0)), submit.into(), &mut out);
    match &out.0[..] {
        [] => None,
        [Command::Send(_, Message::Gateway(ToGateway::Declined(it)))] => Some(it[0].1),
        other => panic!("{other:?}"),
    }
}

fn is_duplicate(worker: &mut Worker, number: u64) -> bool {
    match submit(worker, cancel(number)) {
        None => false,
        Some(Decline::Duplicate) => true,
        other => panic!("{other:?}"),
    }
}

/// Its lanes are open, and it has heard from no executor.
fn restarted_worker() -> Worker {
    restarted_on(&FakeDisk::default())
}

fn restarted_on(disk: &FakeDisk) -> Worker {
    let layout = Layout { shards: 1, regions: [0; REPLICAS], round_trips_us: vec![vec![0]], pace_us: 2_000 };
    let mut worker = Worker::open(ME, Shard(0), layout, Incarnation(1), disk.handle()).unwrap();
    for replica in ReplicaId::all().skip(1) {
        worker.handle_link(NOW, NodeId::Worker(replica, Shard(0)), true, &mut Outbox::default());
    }
    progress(&mut worker, false);
    worker
}

/// A message of the class `take`.
fn take(number: u64) -> Entry {
    Entry { action: Action::AddAccount, ..cancel(number) }
}

fn settings(is_restricted: bool) -> [ToWorker; 2] {
    let restrictions = Vec::from_iter(is_restricted.then_some((HolderId(2), 0)));
    [ToWorker::Policy(Policy::default()), ToWorker::Restrictions(restrictions)]
}

fn tell(worker: &mut Worker, from: NodeId, is_restricted: bool) {
    settings(is_restricted).into_iter().for_each(|message| drop(give(worker, from, message)));
}

fn is_throttled(worker: &mut Worker, number: u64) -> bool {
    matches!(submit(worker, take(number)), Some(Decline::Throttled(..)))
}

fn asks(worker: &mut Worker, after_us: Micros) -> bool {
    let mut out = Outbox::default();
    worker.poll(Now { mono_us: NOW.mono_us + after_us, ..NOW }, &mut out).unwrap();
    out.0.iter().any(|command| {
        matches!(command, Command::Send(_, it) | Command::Multicast(_, it) if matches!(it, Message::Worker(ToWorker::AskSettings)))
    })
}

#[test]
fn a_restarted_worker_admits_nothing_until_it_knows_the_operators_limits() {
    let worker = &mut restarted_worker();
    assert_eq!(submit(worker, take(1)), Some(Decline::Unavailable));
    assert!(asks(worker, 0));
    tell(worker, PEERS_WORKER, true);
    assert!(is_throttled(worker, 2));
    assert_eq!(submit(worker, cancel(3)), None);
}

/// Three workers, with the links between them.
struct Shards(Vec<Worker>);

impl Shards {
    fn new(capacity: u32) -> Self {
        let open = |replica| {
            let layout =
                Layout { shards: 1, regions: [0; REPLICAS], round_trips_us: vec![vec![0]], pace_us: 2_000 };
            let mut worker =
                Worker::open(replica, Shard(0), layout, Incarnation(1), FakeDisk::default().handle())
                    .unwrap();
            for peer in ReplicaId::all().filter(|&peer| peer != replica) {
                worker.handle_link(NOW, NodeId::Worker(peer, Shard(0)), true, &mut Outbox::default());
            }
            give(
                &mut worker,
                NodeId::Executor(replica),
                ToWorker::Policy(Policy { capacity, budgets: Budgets([1, 63, 1, 35]), ..Policy::default() }),
            );
            give(&mut worker, NodeId::Executor(replica), ToWorker::Restrictions(Vec::new()));
            worker
        };
        Self(ReplicaId::all().take(3).map(open).collect())
    }

    fn poll(&mut self, now: Now) {
        for (place, replica) in ReplicaId::all().take(3).enumerate() {
            let (mut progress, mut out) = (first_committed(false), Outbox::default());
            progress.lanes.truncate(3);
            progress.lanes.iter_mut().for_each(|listed| listed.lane.replica = replica);
            self.0[place].handle_message(
                now,
                NodeId::Primary(replica),
                ToWorker::Progress(progress.into()).into(),
                &mut out,
            );
            self.0[place].poll(now, &mut out).unwrap();
            for command in out.0 {
                let Command::Multicast(_, message @ Message::Worker(_)) = command else { continue };
                for (_, peer) in self.0.iter_mut().enumerate().filter(|it| it.0 != place) {
                    peer.handle_message(
                        now,
                        NodeId::Worker(replica, Shard(0)),
                        message.clone(),
                        &mut Outbox::default(),
                    );
                }
            }
        }
    }
}

/// Its floors are 630 cancels and 350 takes a second.
#[test]
fn a_key_that_reaches_three_workers_at_once_uses_its_share_once() {
    let mut shards = Shards::new(2_000);
    for ms in 0..1_000 {
        let now = Now { mono_us: NOW.mono_us + 1_000 * ms, ..NOW };
        shards.poll(now);
        for number in 10 * ms..10 * ms + 10 {
            let flood = if number % 2 == 0 { cancel(number) } else { take(number) };
            submit_at(now, &mut shards.0[number as usize % 3], Entry { sender: SenderId(3), ..flood });
        }
        let burst = (0..9).map(|it| cancel(2 * ms + it)).chain((9..14).map(|it| take(2 * ms + it)));
        for entry in burst.filter(|_| ms % 15 == 14) {
            for worker in &mut shards.0 {
                assert_eq!(submit_at(now, worker, entry.clone()), None, "at {ms} ms");
            }
        }
    }
}

#[test]
fn a_worker_follows_its_peers_limits_only_while_it_has_no_executor() {
    let worker = &mut restarted_worker();
    tell(worker, NodeId::Executor(ME), false);
    tell(worker, PEERS_WORKER, true);
    assert!(!asks(worker, 0));
    assert_eq!(submit(worker, take(1)), None);

    worker.handle_link(NOW, NodeId::Executor(ME), false, &mut Outbox::default());
    tell(worker, PEERS_WORKER, true);
    assert!(is_throttled(worker, 2));
    assert!(asks(worker, 100_000) && asks(worker, 200_000));
}

#[test]
fn a_worker_passes_on_only_what_its_own_executor_has_said() {
    let worker = &mut restarted_worker();
    tell(worker, PEERS_WORKER, false);
    assert!(give(worker, PEERS_WORKER, ToWorker::AskSettings).0.is_empty());
    tell(worker, NodeId::Executor(ME), true);
    let out = give(worker, PEERS_WORKER, ToWorker::AskSettings);
    let sent = out.0.into_iter().map(|command| match command {
        Command::Send(PEERS_WORKER, Message::Worker(message)) => message,
        other => panic!("{other:?}"),
    });
    assert_eq!(Vec::from_iter(sent), settings(true));
}

/// A frozen executor keeps its link, and tells of no change.
#[test]
fn a_worker_whose_executor_is_frozen_looks_for_newer_limits() {
    let worker = &mut restarted_worker();
    tell(worker, NodeId::Executor(ME), false);
    let has_asked = (0..100).any(|step| asks(worker, step * 100_000));
    assert!(has_asked, "a worker relies on a silent executor");
}

#[test]
fn a_worker_goes_by_its_peers_while_its_executor_is_behind_and_by_that_executor_again_afterwards() {
    let (worker, executor) = (&mut restarted_worker(), NodeId::Executor(ME));
    tell(worker, executor, false);
    let give_at = |worker: &mut Worker, after_ms: u64, from, message: ToWorker| {
        let (now, mut out) = (Now { mono_us: NOW.mono_us + after_ms * 1_000, ..NOW }, Outbox::default());
        worker.handle_message(now, from, message.into(), &mut out);
        out.0.len()
    };
    for after_ms in (0..1_000).step_by(100) {
        give_at(worker, after_ms, executor, ToWorker::SettingsHold(NOW.wall_ms));
        assert!(!asks(worker, after_ms * 1_000));
    }
    for after_ms in (1_000..1_500).step_by(100) {
        give_at(worker, after_ms, executor, ToWorker::SettingsHold(NOW.wall_ms - 1_000));
    }
    assert!(asks(worker, 1_500_000));
    assert_eq!(give_at(worker, 1_500, PEERS_WORKER, ToWorker::AskSettings), 0, "it passed old limits on");
    settings(true).into_iter().for_each(|message| _ = give_at(worker, 1_500, PEERS_WORKER, message));
    assert!(is_throttled(worker, 1));

    give_at(worker, 1_600, executor, ToWorker::SettingsHold(NOW.wall_ms));
    assert_eq!(submit(worker, take(2)), None);
    assert!(!asks(worker, 1_700_000));
}

#[test]
fn a_batch_that_its_lane_ended_without_turns_no_retry_away() {
    let worker = &mut restarted_worker();
    tell(worker, NodeId::Executor(ME), false);
    let committed = receive(worker, Tip::default());
    let stranded = receive(worker, committed);
    assert_eq!([1, 2].map(|number| is_duplicate(worker, number)), [true, true]);

    progress(worker, true);
    receive(worker, stranded);
    assert_eq!([1, 2, 3].map(|number| is_duplicate(worker, number)), [true, false, false]);
}

#[test]
fn a_worker_waits_for_a_trailing_gateway_nearly_as_long_as_the_leader_waits_for_workers() {
    for (lane_patience_us, given_up) in [(0, 1.0), (500_000, 0.0)] {
        let worker = &mut restarted_worker();
        let progress = Progress { lane_patience_us, ..first_committed(false) };
        give(worker, NodeId::Primary(ME), ToWorker::Progress(progress.into()));
        for gateway in [0, 1] {
            let watermark = Some(Height(gateway.into()));
            let nothing = ToWorker::Submit { copies: Vec::new(), watermark, sent_us: 0 };
            give(worker, NodeId::Gateway(GatewayId(gateway)), nothing);
        }
        for after_us in [0, 300_000] {
            worker.poll(Now { mono_us: NOW.mono_us + after_us, ..NOW }, &mut Outbox::default()).unwrap();
        }
        let status = worker.status(Now { mono_us: NOW.mono_us + 300_000, ..NOW });
        let late = status.metrics.iter().find(|it| it.name == "late_gateways").unwrap();
        assert_eq!(late.value, given_up);
    }
}

fn refusal_of(number: u64) -> ToWorker {
    let (Entry { sender, key, .. }, gateway, holder) = (cancel(number), GatewayId(0), HolderId(2));
    let (class, [serial, cost, rate_per_s, retry_after_ms]) = (Class::Cancel, [1; 4]);
    ToWorker::Refused(vec![Refused {
        gateway,
        serial,
        sender,
        key,
        holder,
        class,
        cost,
        rate_per_s,
        retry_after_ms,
    }])
}

#[test]
fn a_refused_attempt_turns_no_retry_away_and_frees_those_that_it_did() {
    let worker = &mut restarted_worker();
    tell(worker, NodeId::Executor(ME), false);
    let first = receive(worker, Tip::default());
    receive(worker, first);
    assert_eq!([2, 3].map(|number| is_duplicate(worker, number)), [true, false]);
    let in_use = ToWorker::Submit { copies: Vec::new(), watermark: Some(Height(1)), sent_us: 0 };
    give(worker, NodeId::Gateway(GatewayId(0)), in_use);
    for number in [1, 2, 3] {
        let freed = match &give(worker, NodeId::Executor(ME), refusal_of(number)).0[..] {
            [Command::Multicast(_, Message::Gateway(ToGateway::Freed(keys)))] => keys.clone(),
            _ => Vec::new(),
        };
        assert_eq!(freed, Vec::from_iter((number == 2).then(|| (SenderId(2), cancel(2).key))));
        // Its retries are turned away again once they have used up their second attempts.
        assert!(!is_duplicate(worker, number));
        let second_attempts = (0..1_000).take_while(|_| !is_duplicate(worker, number)).count();
        assert_eq!(second_attempts, 7);
    }
}

#[test]
fn a_worker_passes_refusals_on_to_a_peer_that_has_no_executor() {
    let worker = &mut restarted_worker();
    assert!(give(worker, NodeId::Executor(ME), refusal_of(1)).0.is_empty());
    give(worker, PEERS_WORKER, ToWorker::AskSettings);
    let out = give(worker, NodeId::Executor(ME), refusal_of(1));
    assert!(matches!(&out.0[..], [Command::Send(PEERS_WORKER, Message::Worker(it))] if *it == refusal_of(1)));
    assert!(give(worker, PEERS_WORKER, refusal_of(1)).0.is_empty());
}

#[test]
fn a_disk_that_hangs_or_is_full_is_given_no_more_of_the_peers_batches() {
    for (hangs, size, most_bytes) in [(true, u64::MAX, 40 << 20), (false, 1 << 20, 1 << 20)] {
        let (disk, mut tip, mut random) = (FakeDisk::default(), Tip::default(), 1u64);
        let mut worker = restarted_on(&disk);
        // Its entries are then not read.
        progress(&mut worker, true);
        let noise = Vec::from_iter((0..16 << 10).map(|_| {
            random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (random >> 56) as u8
        }));
        for turn in 0..4_000 {
            let batch = Batch::new(lane(PEER, LaneKind::Cancels), 0, tip, None, noise.clone().into());
            tip = batch.tip;
            give(
                &mut worker,
                PEERS_WORKER,
                ToWorker::Batch { batch: PackedBatch::of(&batch), list_price: 1 },
            );
            disk.set_free_bytes(size.saturating_sub(disk.used_bytes() as u64));
            worker.poll(Now { mono_us: NOW.mono_us + 10_000 * turn, ..NOW }, &mut Outbox::default()).unwrap();
            if !hangs {
                disk.settle();
            }
        }
        disk.settle();
        assert!((most_bytes / 2..most_bytes).contains(&disk.used_bytes()), "{}", disk.used_bytes());
    }
}

/// Four peers' disks are enough to commit its own batches.
#[test]
fn a_worker_whose_disk_hangs_takes_only_so_much_from_gateways() {
    let (disk, mut progress, mut random) = (FakeDisk::default(), first_committed(false), 1u128);
    let mut worker = restarted_on(&disk);
    tell(&mut worker, NodeId::Executor(ME), false);
    let mut noise = || {
        random = random.wrapping_mul(0x2360_ed05_1fc6_5da4_4385_df64_9fcc_f645).wrapping_add(1);
        Key(random.to_be_bytes())
    };
    let mut takes_more = |turn: u64| {
        let (now, mut out) = (Now { mono_us: NOW.mono_us + 10_000 * turn, ..NOW }, Outbox::default());
        worker.handle_message(
            now,
            NodeId::Primary(ME),
            ToWorker::Progress(progress.clone().into()).into(),
            &mut out,
        );
        let prices = Action::Prices(
            (0..2_000)
                .map(|_| noise().as_u128() >> 64)
                .map(|it| (MarketId(it as u16), Price((it >> 32) as u32)))
                .collect(),
        );
        let decline =
            submit_at(now, &mut worker, Entry { sender: SenderId::ORACLE, action: prices, ..cancel(turn) });
        worker.poll(now, &mut out).unwrap();
        for command in out.0 {
            if let Command::Multicast(_, Message::Worker(ToWorker::Batch { batch: PackedBatch(batch), .. })) =
                command
            {
                progress.lanes[batch.lane.kind as usize].committed = Some(batch.tip.seq);
            }
        }
        assert!(matches!(decline, None | Some(Decline::Unavailable)), "{decline:?}");
        decline.is_none()
    };
    let turns = (0..8_000).find(|&turn| !takes_more(turn)).expect("it takes them without end");
    disk.settle();
    assert!((32 << 20..72 << 20).contains(&disk.used_bytes()), "{}", disk.used_bytes());
    takes_more(turns + 1);
    assert!(takes_more(turns + 2));
}

#[test]
fn a_batch_that_is_fetched_after_its_commit_makes_retries_duplicates_too() {
    let worker = &mut restarted_worker();
    tell(worker, NodeId::Executor(ME), false);
    let mut body = Vec::new();
    Routed::write((GatewayId(0), Stamp(0), None), &cancel(2), None, &mut body).unwrap();
    let (lane, first) = (lane(PEER, LaneKind::Cancels), receive(worker, Tip::default()));
    let mut progress = first_committed(false);
    (progress.lanes[3].committed, progress.lanes[3].proposed) = (Some(2), 2);
    give(worker, NodeId::Primary(ME), ToWorker::Progress(progress.into()));
    let batches = vec![Batch::new(lane, 0, first, None, body.into())];
    give(worker, PEERS_WORKER, ToWorker::Fetched { lane, batches });
    assert!(is_duplicate(worker, 2));
}

/// The first batch of a peer's heavy lane, after the list of its contents.
fn receive_listed(worker: &mut Worker, peer: ReplicaId, entries: &[Entry]) {
    let (lane, mut body) = (lane(peer, LaneKind::Heavy), Vec::new());
    for entry in entries {
        Routed::write((GatewayId(0), Stamp(0), None), entry, None, &mut body).unwrap();
    }
    let groups = entries.iter().map(|it| KeyGroup::of(it.sender, it.key)).collect();
    let batch = PackedBatch::of(&Batch::new(lane, 0, Tip::default(), None, body.into()));
    give(worker, NodeId::Worker(peer, Shard(0)), ToWorker::Contents { lane, seq: 1, groups });
    give(worker, NodeId::Worker(peer, Shard(0)), ToWorker::Batch { batch, list_price: 1 });
}

fn unindexed(worker: &Worker) -> f64 {
    worker.status(NOW).metrics.iter().find(|it| it.name == "unindexed_batches").unwrap().value
}

fn with_a_listed_batch() -> Worker {
    let mut worker = restarted_worker();
    tell(&mut worker, NodeId::Executor(ME), false);
    receive_listed(&mut worker, PEER, &[cancel(1), cancel(2)]);
    assert_eq!(unindexed(&worker), 1.0);
    worker
}

#[test]
fn a_listed_batch_is_indexed_only_for_a_copy_that_it_may_hold() {
    let worker = &mut with_a_listed_batch();
    let older = Key::new(NOW.wall_ms - KeyGroup::SPAN_MS, 1);
    assert_eq!(submit(worker, Entry { sender: SenderId(3), ..cancel(1) }), None);
    assert_eq!(submit(worker, Entry { key: older, ..cancel(1) }), None);
    assert_eq!(unindexed(worker), 1.0);
    assert_eq!([1, 2, 3].map(|number| is_duplicate(worker, number)), [true, true, false]);
    assert_eq!(unindexed(worker), 0.0);
}

#[test]
fn listed_batches_of_two_replicas_are_indexed_if_they_may_hold_the_same_key() {
    let worker = &mut with_a_listed_batch();
    receive_listed(worker, ReplicaId(2), &[Entry { sender: SenderId(3), ..cancel(1) }]);
    assert_eq!(unindexed(worker), 2.0);
    receive_listed(worker, ReplicaId(3), &[cancel(3)]);
    assert_eq!(unindexed(worker), 1.0);
}

#[test]
fn a_refusal_frees_a_key_of_a_batch_that_was_not_indexed() {
    let worker = &mut with_a_listed_batch();
    let ToWorker::Refused(mut refusals) = refusal_of(1) else { unreachable!() };
    // Its own holder's retries would pass as second attempts.
    refusals[0].holder = HolderId(9);
    give(worker, NodeId::Executor(ME), ToWorker::Refused(refusals));
    assert_eq!([1, 2].map(|number| is_duplicate(worker, number)), [false, true]);
}

#[test]
fn a_listed_batch_that_its_lane_ended_without_turns_no_retry_away() {
    let (worker, mut progress) = (&mut with_a_listed_batch(), first_committed(true));
    let ended = &mut progress.lanes[3];
    (ended.lane.kind, ended.committed, ended.proposed) = (LaneKind::Heavy, Some(0), 0);
    give(worker, NodeId::Primary(ME), ToWorker::Progress(progress.into()));
    assert!(!is_duplicate(worker, 1));
}

#[test]
fn a_listed_batch_is_kept_until_its_keys_deadlines() {
    let worker = &mut with_a_listed_batch();
    for (after_ms, kept) in [(key::KEY_LIFETIME_MS, 1.0), (key::KEY_LIFETIME_MS + 200, 0.0)] {
        let progress = Progress { time: NOW.wall_ms + after_ms, ..first_committed(false) };
        give(worker, NodeId::Primary(ME), ToWorker::Progress(progress.into()));
        assert_eq!(unindexed(worker), kept);
    }
}

#[test]
fn a_heavy_batch_is_listed_only_once_every_peer_can_read_that() {
    for (rules, is_listed) in [(seal::Rules::V5, false), (seal::Rules::V6, true)] {
        let (worker, mut out) = (&mut restarted_worker(), Outbox::default());
        tell(worker, NodeId::Executor(ME), false);
        // A holder is light while it keeps to its floor, which is a part of this.
        give(
            worker,
            NodeId::Executor(ME),
            ToWorker::Policy(Policy { capacity: 20_000, ..Policy::default() }),
        );
        give(worker, NodeId::Primary(ME), ToWorker::Require(rules));
        worker.poll(NOW, &mut Outbox::default()).unwrap();
        (0..2_000).for_each(|number| assert_eq!(submit(worker, cancel(number)), None));
        worker.poll(NOW, &mut out).unwrap();
        let lists = out.0.into_iter().filter_map(|command| match command {
            Command::Multicast(_, Message::Worker(ToWorker::Contents { lane, seq, groups })) => {
                Some((lane.kind, seq, groups))
            }
            _ => None,
        });
        let list = (LaneKind::Heavy, 1, vec![KeyGroup::of(SenderId(2), cancel(0).key)]);
        assert_eq!(Vec::from_iter(lists), Vec::from_iter(is_listed.then_some(list)));
    }
}

/// A worker has only the gateway's word that an oracle sent them.
#[test]
#[should_panic(expected = "the prices entered a batch")]
fn known_issue_prices_that_no_oracle_signed_are_declined() {
    let worker = &mut restarted_worker();
    tell(worker, PEERS_WORKER, false);
    let action = Action::Prices(vec![(MarketId(0), Price(1))]);
    let prices = Entry { sender: SenderId::ORACLE, action, ..cancel(1) };
    assert!(submit(worker, prices).is_some(), "the prices entered a batch");
}
