//! A small network with no delay. Executors and followers are real; every other node is a script.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use tidewater_archive::Store;
use tidewater_archive::spans::{InMemory, Scratch};
use tidewater_archivist::{Backlog, SetAside};
use tidewater_executor::{Executor, OnOneThread, Retention, Role};
use tidewater_store::FakeDisk;
use tidewater_types::batch::{Batch, LaneId, LaneKind, Routed};
use tidewater_types::block::BlockHeader;
use tidewater_types::dag::{Anchor, WorkerTips};
use tidewater_types::machine::{Command, Machine, Now, Outbox, Status};
use tidewater_types::peer::{Message, ToExecutor, ToGateway, ToPrimary, ToWorker};
use tidewater_types::venue::{Genesis, Layout};
use tidewater_types::*;

pub const START_MS: UnixMillis = 1_800_000_000_000;
pub const GATEWAY: NodeId = NodeId::Gateway(GatewayId(0));
pub const GENESIS: Genesis = Genesis { operator: PublicKey([1; 32]), oracle: PublicKey([2; 32]) };
const SHARDS: u8 = 2;

pub const fn executor(replica: u8) -> NodeId {
    NodeId::Executor(ReplicaId(replica))
}

pub const fn worker(replica: u8) -> NodeId {
    NodeId::Worker(ReplicaId(replica), Shard(0))
}

pub fn layout() -> Layout {
    let round_trips_us = vec![vec![0, 16_000], vec![16_000, 0]];
    Layout { shards: SHARDS, regions: [0, 0, 0, 1, 1, 1, 1], round_trips_us, pace_us: 1_000 }
}

pub struct Node {
    pub machine: OnOneThread,
    pub disk: FakeDisk,
    /// Its disk completes nothing while this is set.
    pub disk_stalled: bool,
    pub halted: Option<String>,
    /// From its last report.
    pub reported_index: u64,
    pub reported_snapshot: u64,
    pub reported_unarchived: u64,
    pub reported_disk_low: bool,
    pub reported_archive_ms: u16,
    /// The last anchor that its primary has sent, once it has been asked.
    pub followed: Option<u64>,
}

/// All bulk messages to one node share a link of this speed.
pub struct Narrow {
    to: NodeId,
    bytes_per_s: u64,
    /// Each with its time of arrival and its sender.
    on_the_way: VecDeque<(Micros, NodeId, Message)>,
    pub passed_bytes: u64,
}

impl Narrow {
    pub fn new(to: NodeId, bytes_per_s: u64) -> Self {
        Self { to, bytes_per_s, on_the_way: VecDeque::new(), passed_bytes: 0 }
    }
}

pub struct World {
    pub now_us: Micros,
    pub nodes: BTreeMap<NodeId, Node>,
    /// Committed anchors, from the genesis.
    pub chain: Vec<Arc<Anchor>>,
    /// Primaries keep no anchors up to this index.
    pub base: u64,
    pub active: bool,
    /// What every worker holds.
    pub batches: BTreeMap<(LaneId, u64), Batch>,
    /// Nodes that neither hear nor speak, though their links stay up.
    pub silent: BTreeSet<NodeId>,
    /// Which worker streams to which executor.
    pub streams: BTreeSet<(NodeId, NodeId)>,
    /// What gateways and workers were sent, with the sender.
    pub inbox: Vec<(NodeId, ToGateway)>,
    pub policies: Vec<(NodeId, u32)>,
    /// Of the last one.
    pub is_policy_strict: bool,
    pub settings_holds: usize,
    pub narrow: Option<Narrow>,
    /// Changes messages on their way.
    pub tamper: fn(NodeId, &mut Message),
    /// For nodes that start from now on.
    pub backlog: Backlog,
    pub heavy_per_s: Option<u64>,
    pub archive_from: Option<u64>,
    pub restored_into: Epoch,
    pub lineage: epoch::Lineage,
    pub store: Option<Arc<dyn Store>>,
    pub scratch: fn() -> Box<dyn Scratch>,
    pub index: Option<crate::lasting_index::Lasting>,
    /// For the next node to start.
    pub set_aside: Option<Box<dyn SetAside>>,
    set_back_ms: u64,
    pub next: Anchor,
    links: BTreeSet<(NodeId, NodeId)>,
    dials: BTreeSet<(NodeId, NodeId)>,
    wire: VecDeque<(NodeId, NodeId, Message)>,
}

impl World {
    /// Starts the executors of the first `replicas`.
    pub fn new(replicas: u8, retention: Retention) -> Self {
        let mut next = Anchor { rules: seal::Rules::CURRENT, ..Anchor::genesis(SHARDS) };
        let chain = vec![Arc::new(next.clone())];
        next.cut.0.iter_mut().for_each(|worker| worker.incarnation = Incarnation(1));
        let mut world = Self {
            now_us: 0,
            nodes: BTreeMap::new(),
            chain,
            base: 0,
            active: true,
            batches: BTreeMap::new(),
            silent: BTreeSet::new(),
            streams: BTreeSet::new(),
            inbox: Vec::new(),
            policies: Vec::new(),
            is_policy_strict: false,
            settings_holds: 0,
            narrow: None,
            tamper: |_, _| {},
            restored_into: Epoch(0),
            lineage: Default::default(),
            backlog: Backlog::default(),
            heavy_per_s: None,
            archive_from: None,
            store: None,
            scratch: || Box::new(InMemory),
            index: None,
            set_aside: None,
            set_back_ms: 0,
            next,
            links: BTreeSet::new(),
            dials: BTreeSet::new(),
            wire: VecDeque::new(),
        };
        (0..replicas).for_each(|replica| world.start_replica(replica, retention, FakeDisk::default()));
        world
    }

    pub fn time(&self) -> UnixMillis {
        START_MS + self.now_us / 1_000 - self.set_back_ms
    }

    pub fn start_replica(&mut self, replica: u8, retention: Retention, disk: FakeDisk) {
        self.start(executor(replica), Role::Replica(ReplicaId(replica)), retention, disk);
    }

    pub fn start(&mut self, id: NodeId, role: Role, retention: Retention, disk: FakeDisk) {
        let (executor, mut archivist) =
            Executor::open(role, layout(), &GENESIS, retention, disk.handle()).unwrap();
        archivist = archivist.with_backlog(self.backlog).with_an_archive_from(self.archive_from);
        if let Some(store) = self.store.clone() {
            archivist = archivist.with_lineage(self.lineage).with_store(
                store,
                (self.scratch)(),
                id.replica().map_or(0, |replica| replica.0.into()),
            );
        }
        if let Some((replica, heavy_per_s)) = id.replica().zip(self.heavy_per_s) {
            archivist = archivist.with_indexers(replica, &layout(), heavy_per_s);
        }
        if let Some(index) = self.index.clone() {
            archivist = archivist.with_index(Box::new(index), 0);
        }
        if let Some(folder) = self.set_aside.take() {
            archivist = archivist.with_set_aside(folder);
        }
        let node = Node {
            machine: (executor.restored_into(self.restored_into), archivist).into(),
            disk,
            disk_stalled: false,
            halted: None,
            reported_index: 0,
            reported_snapshot: 0,
            reported_unarchived: 0,
            reported_disk_low: false,
            reported_archive_ms: 0,
            followed: None,
        };
        self.nodes.insert(id, node);
        self.dials.insert((id, GATEWAY));
        self.settle();
    }

    /// Cuts a node's power, and returns its disk.
    pub fn kill(&mut self, id: NodeId) -> FakeDisk {
        let disk = self.nodes.remove(&id).unwrap().disk;
        disk.crash(self.now_us);
        self.dials.retain(|&(from, _)| from != id);
        for (a, b) in self.links.clone().into_iter().filter(|&(a, b)| a == id || b == id) {
            self.cut(a, b);
        }
        disk
    }

    /// Breaks the link that `a` dialled to `b`, for good unless it is still wanted.
    pub fn cut(&mut self, a: NodeId, b: NodeId) {
        if let Some(Narrow { to, on_the_way, .. }) = &mut self.narrow {
            on_the_way.retain(|&(_, from, _)| ![(a, b), (b, a)].contains(&(from, *to)));
        }
        self.links.remove(&(a, b));
        self.streams.remove(&(b, a));
        self.tell_link(a, b, false);
    }

    pub fn stop_worker(&mut self, worker: NodeId) {
        self.dials.retain(|&(_, to)| to != worker);
        for (a, b) in self.links.clone().into_iter().filter(|&(_, b)| b == worker) {
            self.cut(a, b);
        }
    }

    /// Adds a batch to a lane of shard 0, for the next anchor to name. Streaming workers pass it on.
    pub fn batch(&mut self, author: u8, kind: LaneKind, entries: Vec<Entry>) -> Batch {
        let route = |entry| Routed::new(GatewayId(0), Default::default(), entry);
        self.routed_batch(author, kind, entries.into_iter().map(route).collect())
    }

    pub fn routed_batch(&mut self, author: u8, kind: LaneKind, entries: Vec<Routed>) -> Batch {
        let tips = &mut self.next.cut.0[usize::from(author)];
        let lane =
            LaneId { shard: Shard(0), replica: ReplicaId(author), kind, incarnation: tips.incarnation };
        let mut body = Vec::new();
        entries.iter().for_each(|routed| codec::append(&mut body, routed));
        let batch = Batch::new(lane, 0, tips.tips[kind as usize], None, body.into());
        tips.tips[kind as usize] = batch.tip;
        self.batches.insert((lane, batch.tip.seq), batch.clone());
        for &(worker, to) in &self.streams {
            if matches!(worker, NodeId::Worker(_, Shard(0))) {
                self.wire.push_back((worker, to, ToExecutor::Batches(vec![batch.clone()]).into()));
            }
        }
        batch
    }

    /// The next anchor ends this worker's lanes where they were committed, and opens new ones.
    pub fn restart_worker(&mut self, author: u8) {
        let tips = &mut self.next.cut.0[usize::from(author)];
        *tips = WorkerTips { incarnation: Incarnation(tips.incarnation.0 + 1), ..WorkerTips::default() };
    }

    /// What a primary does when a stale `Follow` asks for anchors before `base`.
    pub fn stop_feeding(&mut self, replica: u8, base: u64) {
        self.node(executor(replica)).followed = None;
        let primary = NodeId::Primary(ReplicaId(replica));
        self.wire.push_back((primary, executor(replica), ToExecutor::NeedSnapshot { base }.into()));
    }

    /// Commits an anchor, and lets every node do what it can without time passing.
    pub fn commit(&mut self, seal: bool) {
        self.next.id.index += 1;
        self.next.time = self.time();
        self.next.height.0 += u64::from(seal);
        self.chain.push(Arc::new(self.next.clone()));
        self.settle();
    }

    /// The chain goes on from the anchor at `index`, and its next block is of a new epoch.
    pub fn begin_epoch(&mut self, index: u64, epoch: u16) {
        self.chain.truncate(index as usize + 1);
        self.next = Anchor::clone(&self.chain[index as usize]);
        self.next.height = self.next.height.in_epoch(Epoch(epoch));
        self.next.seal.tag = if self.next.rules < seal::Rules::V4 { 0 } else { self.time() as u32 | 1 };
        (0..7).for_each(|author| self.restart_worker(author));
        self.commit(true);
    }

    /// Sets the venue's clock back, in the next epoch.
    pub fn set_clock_back(&mut self, by_ms: u64) {
        self.set_back_ms += by_ms;
        self.begin_epoch(self.next.id.index, self.next.height.epoch().0 + 1);
    }

    /// Seals a block every 10 ms for this long.
    pub fn run_ms(&mut self, span_ms: u64) {
        for _ in 0..span_ms / 10 {
            self.wait_ms(10);
            self.commit(true);
        }
    }

    /// Lets time pass with no commit.
    pub fn wait_ms(&mut self, span_ms: u64) {
        for _ in 0..span_ms.div_ceil(2) {
            self.now_us += 2_000;
            self.settle();
        }
    }

    /// Sends a message from the gateway, and returns all that it got before time had to pass.
    pub fn ask(&mut self, to: NodeId, message: ToExecutor) -> Vec<ToGateway> {
        self.inbox.clear();
        self.send(to, message);
        self.settle();
        self.take_inbox()
    }

    pub fn send_from(&mut self, from: NodeId, to: NodeId, message: Message) {
        self.wire.push_back((from, to, message));
    }

    pub fn send(&mut self, to: NodeId, message: ToExecutor) {
        self.wire.push_back((GATEWAY, to, message.into()));
    }

    /// All but heartbeats.
    pub fn take_inbox(&mut self) -> Vec<ToGateway> {
        let messages = self.inbox.drain(..).map(|(_, message)| message);
        messages
            .filter(|message| {
                !matches!(
                    message,
                    ToGateway::Heartbeat { .. } | ToGateway::Required(_) | ToGateway::DisksFull(..)
                )
            })
            .collect()
    }

    pub fn node(&mut self, id: NodeId) -> &mut Node {
        self.nodes.get_mut(&id).unwrap()
    }

    pub fn header(&self, id: NodeId) -> BlockHeader {
        self.nodes[&id].machine.executor.header()
    }

    pub fn status(&self, id: NodeId) -> Status {
        self.nodes[&id].machine.status(self.now())
    }

    pub fn metric(&self, id: NodeId, name: &str) -> f64 {
        let metrics = self.status(id).metrics;
        assert!(metrics.iter().any(|metric| metric.name == name), "no metric {name}");
        metrics.iter().filter(|metric| metric.name == name).map(|metric| metric.value).sum()
    }

    pub fn files(&self, id: NodeId, prefix: &str) -> Vec<String> {
        let names = self.nodes[&id].disk.handle().list().unwrap().into_iter().map(|(name, _)| name);
        names.filter(|name| name.starts_with(prefix)).collect()
    }

    /// Every node is at the newest block, with the same hashes, and serves.
    #[track_caller]
    pub fn assert_agreed(&self) {
        let first = self.nodes.values().next().unwrap().machine.executor.header();
        assert_eq!(first.height, self.next.height);
        for (&id, node) in &self.nodes {
            assert_eq!((&node.halted, self.status(id).waiting_for), (&None, None), "{id}");
            assert_eq!(self.header(id), first, "{id}");
        }
    }

    fn now(&self) -> Now {
        Now { mono_us: self.now_us, wall_ms: self.time() }
    }

    fn settle(&mut self) {
        let now = self.now();
        for _ in 0..100_000 {
            for (a, b) in &self.dials - &self.links {
                if !matches!(b, NodeId::Executor(_) | NodeId::Follower(_)) || self.nodes.contains_key(&b) {
                    self.links.insert((a, b));
                    self.tell_link(a, b, true);
                }
            }
            self.run_primaries();
            while let Some((from, to, message)) = self.wire.pop_front() {
                match &mut self.narrow {
                    Some(link)
                        if link.to == to && message.is_bulk() && !matches!(from, NodeId::Worker(..)) =>
                    {
                        let bytes = borsh::object_length(&message).unwrap() as u64;
                        let free_us = link.on_the_way.back().map_or(0, |last| last.0).max(now.mono_us);
                        link.on_the_way.push_back((
                            free_us + bytes * 1_000_000 / link.bytes_per_s,
                            from,
                            message,
                        ));
                        link.passed_bytes += bytes;
                    }
                    _ => self.deliver(from, to, message),
                }
            }
            while let Some(link) = &mut self.narrow
                && let Some((_, from, message)) = link.on_the_way.pop_front_if(|next| next.0 <= now.mono_us)
            {
                let to = link.to;
                self.deliver(from, to, message);
            }
            let mut busy = false;
            for id in self.nodes.keys().copied().collect::<Vec<_>>() {
                let (node, mut out) = (self.node(id), Outbox::default());
                if !node.disk_stalled {
                    node.disk.settle();
                }
                if node.halted.is_none() {
                    match node.machine.poll(now, &mut out) {
                        Ok(again_us) => busy |= again_us <= now.mono_us || !out.0.is_empty(),
                        Err(halt) => node.halted = Some(halt.to_string()),
                    }
                }
                busy |= !node.disk_stalled && node.halted.is_none() && node.disk.is_busy();
                self.route(id, out);
            }
            if !busy {
                return;
            }
        }
        panic!("a machine spins while no time passes");
    }

    fn run_primaries(&mut self) {
        let newest = self.chain.len() as u64 - 1;
        for (&id, node) in &mut self.nodes {
            let (NodeId::Executor(replica), Some(after)) = (id, node.followed) else { continue };
            let message = if after < self.base {
                node.followed = None;
                ToExecutor::NeedSnapshot { base: self.base }
            } else {
                node.followed = Some(newest.max(after));
                let anchors = self.chain.iter().skip(after as usize + 1).cloned().collect();
                ToExecutor::Committed { anchors, newest, active: self.active, waits: Vec::new() }
            };
            self.wire.push_back((NodeId::Primary(replica), id, message.into()));
        }
    }

    fn tell_link(&mut self, a: NodeId, b: NodeId, up: bool) {
        let now = self.now();
        for (id, peer) in [(a, b), (b, a)] {
            let mut out = Outbox::default();
            if let Some(node) = self.nodes.get_mut(&id) {
                node.machine.handle_link(now, peer, up, &mut out);
            }
            self.route(id, out);
        }
    }

    fn route(&mut self, from: NodeId, out: Outbox) {
        for command in out.0 {
            match command {
                Command::Send(to, message) => self.wire.push_back((from, to, message)),
                Command::Multicast(to, message) => {
                    self.wire.extend(to.into_iter().map(|to| (from, to, message.clone())));
                }
                Command::Dial(to) => drop(self.dials.insert((from, to))),
                Command::HangUp(to) => panic!("{from} hung up on {to}"),
                Command::Require(rules) => assert_eq!(rules, self.next.rules, "{from} requires them"),
            }
        }
    }

    fn deliver(&mut self, from: NodeId, to: NodeId, mut message: Message) {
        let linked = self.links.contains(&(from, to)) || self.links.contains(&(to, from));
        if !linked || self.silent.contains(&from) || self.silent.contains(&to) {
            return;
        }
        (self.tamper)(from, &mut message);
        match message {
            Message::Executor(_) => {
                let (now, mut out) = (self.now(), Outbox::default());
                self.node(to).machine.handle_message(now, from, message, &mut out);
                self.route(to, out);
            }
            // The simulator's readers check the position.
            Message::Gateway(ToGateway::View { id, answer, .. }) => {
                self.inbox.push((from, ToGateway::Answer { id, answer }))
            }
            Message::Gateway(message) => self.inbox.push((from, message)),
            Message::Primary(ToPrimary::Follow { after }) => self.node(from).followed = Some(after),
            Message::Primary(ToPrimary::Executed { index, snapshot, disk_low, done, .. }) => {
                let node = self.node(from);
                (node.reported_index, node.reported_snapshot) = (index, snapshot.index);
                node.reported_unarchived = snapshot.unarchived;
                (node.reported_disk_low, node.reported_archive_ms) = (disk_low, done.archive_ms);
            }
            Message::Worker(ToWorker::Stream(true)) => drop(self.streams.insert((to, from))),
            Message::Worker(ToWorker::Stream(false)) => drop(self.streams.remove(&(to, from))),
            Message::Worker(
                ref told @ (ToWorker::Policy(ref policy) | ToWorker::StrictPolicy(ref policy)),
            ) => {
                self.policies.push((to, policy.capacity));
                self.is_policy_strict = matches!(told, ToWorker::StrictPolicy(_));
            }
            Message::Worker(ToWorker::Fetch { lane, from: first, to: last }) => {
                // Answers are partial, as a real worker's may be.
                let batches = (first..=last).take(3).map_while(|seq| self.batches.get(&(lane, seq)).cloned());
                self.wire.push_back((
                    to,
                    from,
                    ToExecutor::Fetched { lane, batches: batches.collect() }.into(),
                ));
            }
            Message::Worker(ToWorker::Restrictions(_)) => {}
            Message::Worker(ToWorker::SettingsHold(_)) => self.settings_holds += 1,
            other => panic!("{from} sent {other:?}"),
        }
    }
}
