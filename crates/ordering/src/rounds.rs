//! An experiment for comparison only: a DAG in lock-step rounds, on its fault-free path.
//!
//! Each round has `TIDEWATER_ANCHORS` anchors, which rotate over the five best placed replicas, or all
//! seven. A replica waits for four vertices of a round and for its anchors. An anchor commits with four
//! vertices of the next round, and a commit's cut is the fourth-highest of the committed receipts.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::dag::{Anchor, WorkerTips};
use tidewater_types::disk::Disk;
use tidewater_types::machine::{Halt, Machine, Now, Outbox, Status};
use tidewater_types::peer::{Message, Progress, Receipt, ToPrimary, ToWorker};
use tidewater_types::venue::Layout;
use tidewater_types::{Incarnation, Micros, NodeId, QUORUM, REPLICAS, ReplicaId, Shard, UnixMillis, codec};

use crate::chain::Chain;
use crate::feed::Feed;
use crate::holdings::Holdings;
use crate::peers::Peers;
use crate::timing::Timing;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct RoundVertex {
    round: u64,
    seen: [u64; REPLICAS],
    clock: UnixMillis,
    workers: Vec<Incarnation>,
    receipts: Vec<Receipt>,
}

pub struct Primary {
    me: ReplicaId,
    layout: Layout,
    anchors: u64,
    chain: Chain,
    holdings: Holdings,
    peers: Peers,
    feed: Feed,
    dag: [BTreeMap<u64, RoundVertex>; REPLICAS],
    linked: usize,
    syncing: Option<RoundVertex>,
    made_us: Micros,
    committed_round: u64,
    frontier: [u64; REPLICAS],
    sealed_ms: UnixMillis,
    progress_due_us: Micros,
}

impl Primary {
    pub fn open(
        me: ReplicaId,
        layout: Layout,
        incarnation: Incarnation,
        disk: Box<dyn Disk>,
    ) -> io::Result<Self> {
        Ok(Self {
            me,
            anchors: std::env::var("TIDEWATER_ANCHORS")
                .ok()
                .and_then(|count| count.parse().ok())
                .unwrap_or(5),
            chain: Chain::open(disk, layout.shards)?.0,
            holdings: Holdings::new(layout.shards),
            peers: Peers::new(me, incarnation, Timing::new(&layout)),
            layout,
            feed: Feed::default(),
            dag: Default::default(),
            linked: 0,
            syncing: None,
            made_us: 0,
            committed_round: 0,
            frontier: [0; REPLICAS],
            sealed_ms: 0,
            progress_due_us: 0,
        })
    }

    pub fn force_start(&mut self) {}

    fn newest(&self) -> [u64; REPLICAS] {
        self.dag.each_ref().map(|vertices| vertices.keys().next_back().copied().unwrap_or(0))
    }

    fn anchors_of(&self, round: u64) -> impl Iterator<Item = usize> + use<> {
        let pool = self.anchors.max(5);
        (0..self.anchors).map(move |rank| ((round + rank) % pool) as usize)
    }

    fn holds_quorum(&self, round: u64) -> bool {
        self.newest().iter().filter(|&&newest| newest >= round).count() >= QUORUM
    }

    fn holds_anchors(&self, round: u64) -> bool {
        self.anchors_of(round).all(|author| self.newest()[author] >= round)
    }

    fn commit(&mut self) -> Result<(), Halt> {
        while let round = self.committed_round + 1
            && self.holds_quorum(round + 1)
            && self.holds_anchors(round)
        {
            let mut frontier = self.frontier;
            let mut anchor = Anchor::clone(self.chain.tip());
            for author in self.anchors_of(round) {
                let vertex = &self.dag[author][&round];
                frontier = std::array::from_fn(|replica| frontier[replica].max(vertex.seen[replica]));
                frontier[author] = round;
                anchor.time = anchor.time.max(vertex.clock);
            }
            if frontier.iter().zip(self.newest()).any(|(&wanted, held)| wanted > held) {
                break;
            }
            let latest: Vec<_> =
                (0..REPLICAS).map(|replica| self.dag[replica].get(&frontier[replica])).collect();
            let mut covered = true;
            for (lane, _) in anchor.cut.clone().lanes() {
                let worker = &mut anchor.cut.0[lane.worker_index()];
                if lane.incarnation.0 == 0 {
                    let announced =
                        latest[lane.replica.index()].map(|vertex| vertex.workers[usize::from(lane.shard.0)]);
                    *worker =
                        WorkerTips { incarnation: announced.unwrap_or_default(), tips: Default::default() };
                    continue;
                }
                let mut receipts: Vec<_> = latest
                    .iter()
                    .flatten()
                    .filter_map(|vertex| vertex.receipts.iter().find(|r| r.lane == lane))
                    .collect();
                receipts.sort_by_key(|receipt| std::cmp::Reverse(receipt.tip.seq));
                if let Some(receipt) = receipts.get(QUORUM - 1) {
                    worker.tips[lane.kind as usize] = receipt.tip;
                    covered &= receipt.mark.is_none_or(|mark| mark.0 + 2 > anchor.height.0);
                }
            }
            if anchor.time >= self.sealed_ms + if covered { 10 } else { 200 } {
                (anchor.height.0, self.sealed_ms) = (anchor.height.0 + 1, anchor.time);
            }
            anchor.id.index += 1;
            self.chain.offer(Arc::new(anchor))?;
            self.chain.commit(self.chain.matched());
            (self.committed_round, self.frontier) = (round, frontier);
            for (vertices, kept) in self.dag.iter_mut().zip(frontier) {
                *vertices = vertices.split_off(&kept);
            }
        }
        Ok(())
    }
}

impl Machine for Primary {
    fn handle_message(&mut self, now: Now, from: NodeId, message: Message, out: &mut Outbox) {
        let Message::Primary(message) = message else { return };
        match (from, message) {
            (NodeId::Primary(author), ToPrimary::Demand(bytes)) => {
                let vertex: RoundVertex = borsh::from_slice(&bytes).expect("a primary sends only vertices");
                self.dag[author.index()].insert(vertex.round, vertex);
            }
            (NodeId::Worker(_, shard), ToPrimary::Receipts { incarnation, opened, lanes }) => {
                self.holdings.record(now.mono_us, shard, incarnation, opened, &lanes);
            }
            (NodeId::Worker(_, shard), ToPrimary::Demand(demand)) => {
                let others = (0..self.layout.shards).map(Shard).filter(|&other| other != shard);
                out.multicast(
                    others.map(|other| NodeId::Worker(self.me, other)),
                    ToWorker::Demand(shard, demand),
                );
            }
            (_, ToPrimary::Follow { after }) => self.feed.follow(after),
            (_, ToPrimary::Executed { index, height, snapshot, .. }) => {
                self.feed.record(index, height, snapshot)
            }
            _ => {}
        }
    }

    fn handle_link(&mut self, _now: Now, peer: NodeId, up: bool, _out: &mut Outbox) {
        self.linked += usize::from(up && matches!(peer, NodeId::Primary(_)));
    }

    fn poll(&mut self, now: Now, out: &mut Outbox) -> Result<Micros, Halt> {
        let (now_us, me) = (now.mono_us, self.me);
        if self.progress_due_us == 0 {
            (0..me.0).for_each(|replica| out.dial(NodeId::Primary(ReplicaId(replica))));
        }
        self.chain.collect_syncs()?;
        if let Some(vertex) = self.syncing.take_if(|_| self.chain.synced().0 == self.chain.term()) {
            let others = ReplicaId::all().filter(|&replica| replica != me).map(NodeId::Primary);
            out.multicast(others, ToPrimary::Demand(codec::encode(&vertex).into()));
            self.dag[me.index()].insert(vertex.round, vertex);
        }
        self.commit()?;
        if let Some(message) = self.feed.next(now_us, &self.chain, true) {
            out.send(NodeId::Executor(me), message);
        }
        let round = self.newest()[me.index()];
        let ready = self.linked >= REPLICAS - 1 && self.holds_quorum(round) && self.holds_anchors(round);
        let due_us = self.made_us + self.layout.pace_us;
        if self.syncing.is_none() && ready && now_us >= due_us {
            let cut = &self.chain.tip().cut;
            self.syncing = Some(RoundVertex {
                round: round + 1,
                seen: self.newest(),
                clock: now.wall_ms,
                workers: self.holdings.incarnations(me, cut),
                receipts: cut.lanes().filter_map(|(lane, _)| self.holdings.receipt(lane).copied()).collect(),
            });
            // One synced record stands for the vertex and its history.
            let mut term = self.chain.term();
            term.number += 1;
            self.chain.promise(term);
            self.chain.sync();
            self.made_us = now_us;
        }
        if now_us >= self.progress_due_us {
            self.progress_due_us = now_us + 8_000;
            let lanes = self.holdings.lanes(&self.chain, &self.peers);
            for shard in (0..self.layout.shards).map(Shard) {
                let progress = Progress {
                    base: 0,
                    committed: self.chain.committed().id.index,
                    time: self.chain.committed().time,
                    idle_us: 0,
                    backlog_us: self.feed.backlog_us(now_us),
                    active: true,
                    lanes: lanes.values().filter(|lane| lane.lane.shard == shard).copied().collect(),
                };
                out.send(NodeId::Worker(me, shard), ToWorker::Progress(Box::new(progress)));
            }
        }
        Ok(self.progress_due_us.min(if due_us > now_us { due_us } else { Micros::MAX }))
    }

    fn status(&self, _now: Now) -> Status {
        Status {
            waiting_for: (self.committed_round == 0).then(|| "a first commit".into()),
            ..Status::default()
        }
    }
}
