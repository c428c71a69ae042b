//! Watches what no client can: every anchor that any primary commits, and every block that any
//! executor seals, the moment that it happens. A fork shows here even if its side dies unheard.

mod time;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewater_check::history::{BlockRecorder, Event, Recorder, Stream};
use tidewater_types::block::{BlockHeader, Record};
use tidewater_types::dag::{Anchor, Standing, Start, Term};
use tidewater_types::delta::Differ;
use tidewater_types::peer::{Message, StateOffer, ToExecutor, ToGateway, ToWorker};
use tidewater_types::query::past::Cursor;
use tidewater_types::vertex::{Gossip, Vertex};
use tidewater_types::{
    Epoch, GatewayId, Height, Incarnation, Key, Micros, NodeId, QUORUM, ReplicaId, SenderId,
};

use self::time::Time;
use crate::MS;
use crate::clients::budgets::Breaches;
use crate::clients::operators::Approvals;
use crate::clients::switches::Switch;
use crate::node::EPOCH_MS;
use crate::outcome::Coverage;
use crate::proofs::Proofs;
use crate::world::Failure;

/// Executors take the witness for a gateway, and stream their blocks to it with no delay.
pub const ID: NodeId = NodeId::Gateway(GatewayId(u16::MAX));
/// Clocks are read in whole milliseconds.
const ROUNDING_MS: u64 = 2;

pub struct Witness {
    /// By index, with the primary that first committed each.
    anchors: BTreeMap<u64, (NodeId, Arc<Anchor>)>,
    /// The run and term of each primary whose last vertex said that it had not caught up.
    recovering: BTreeMap<ReplicaId, (Incarnation, Term)>,
    differs: BTreeMap<ReplicaId, Differ>,
    pub proofs: Proofs,
    /// A client that has been told that its copy is in doubt does not hear of this.
    pub refused_at_random: BTreeSet<(SenderId, Key)>,
    headers: BTreeMap<Height, BlockHeader>,
    /// Each executor's and follower's newest block.
    pub heights: BTreeMap<NodeId, Height>,
    /// The highest term whose leader has sent an anchor.
    pub proposing: Term,
    /// Each primary's newest vertex, heard or not.
    pub vertices: BTreeMap<ReplicaId, Vertex>,
    /// The newest anchor that any leader has written.
    pub proposal: Option<Arc<Anchor>>,
    /// The newest whole block recorded.
    pub newest: BlockHeader,
    /// Where each fill in those blocks is.
    pub fills: Vec<Cursor>,
    pub stops_fired: u64,
    pub approvals: Approvals,
    pub switch: Switch,
    pub breaches: Breaches,
    /// Isolated positions that have been closed, also by force.
    pub isolated_closed: u64,
    /// Most replicas' clocks have been ahead, so the venue's may be.
    pub clock_may_lead: bool,
    pub time: Time,
    /// The furthest that any primary has had its workers' clocks.
    pub latest_stamp_us: Micros,
    /// The epoch of the block that it has last gone back to.
    pub gone_back: Option<Epoch>,
    /// Some leader has struck replicas out.
    pub has_struck: bool,
    /// They hold a history that was given up, so what they say is not judged.
    pub strays: Vec<ReplicaId>,
    events: Recorder,
    blocks: BlockRecorder,
    failure: Option<Failure>,
}

impl Witness {
    pub fn new(shards: u8) -> Self {
        Self {
            refused_at_random: BTreeSet::new(),
            anchors: BTreeMap::new(),
            recovering: BTreeMap::new(),
            differs: BTreeMap::new(),
            proofs: Proofs::new(Anchor::genesis(shards)),
            headers: BTreeMap::new(),
            heights: BTreeMap::new(),
            proposing: Term::default(),
            vertices: BTreeMap::new(),
            proposal: None,
            newest: BlockHeader::default(),
            fills: Vec::new(),
            stops_fired: 0,
            approvals: Approvals::default(),
            switch: Switch::default(),
            breaches: Breaches::default(),
            isolated_closed: 0,
            clock_may_lead: false,
            time: Time::default(),
            latest_stamp_us: 0,
            gone_back: None,
            has_struck: false,
            strays: Vec::new(),
            events: Recorder::in_memory(),
            blocks: BlockRecorder::in_memory(),
            failure: None,
        }
    }

    pub fn header_at(&self, height: Height) -> BlockHeader {
        self.headers[&height]
    }

    /// The height of the block with this number, on the chain of the newest.
    pub fn height_of(&self, number: u64) -> Height {
        let mut heights = (0..=self.newest.height.epoch().0)
            .rev()
            .map(|it| Height(number).in_epoch(tidewater_types::Epoch(it)));
        heights.find(|height| self.headers.contains_key(height)).expect("every block has been seen")
    }

    /// A restore has discarded what came after `kept`. No height may get another header even so.
    pub fn go_back_to(&mut self, kept: BlockHeader, shards: u8) {
        let (headers, disks) = (std::mem::take(&mut self.headers), self.proofs.disks.clone());
        let fills = self.fills.iter().copied().filter(|it| it.height <= kept.height).collect();
        let differs = std::mem::take(&mut self.differs);
        *self = Self {
            headers,
            fills,
            differs,
            newest: kept,
            gone_back: Some(kept.height.epoch()),
            ..Self::new(shards)
        };
        self.proofs.disks = disks;
    }

    /// Another history is to have the heights of the epochs after the one that it has gone back to.
    pub fn forget_later_epochs(&mut self) {
        self.headers.retain(|height, _| Some(height.epoch()) <= self.gone_back);
    }

    /// The first block that anybody has sealed in this epoch or a later one.
    pub fn first_in(&self, epoch: Epoch) -> Option<Height> {
        self.headers.range(Height(0).in_epoch(epoch)..).next().map(|(&height, _)| height)
    }

    pub fn ignores(&self, node: NodeId) -> bool {
        node.replica().is_some_and(|replica| self.strays.contains(&replica))
    }

    /// The replica whose anchor committed last.
    pub fn leader(&self) -> ReplicaId {
        self.anchors.values().next_back().map_or(ReplicaId(0), |(_, anchor)| anchor.id.term.leader)
    }

    pub fn subscription(&self) -> Message {
        ToExecutor::StreamBlocks(Some(Height(self.newest.height.0 + 1))).into()
    }

    /// Takes a message from an executor, and says what to answer.
    pub fn receive(&mut self, message: Message) -> Option<Message> {
        match message {
            Message::Gateway(ToGateway::Block(block)) => {
                let height = block.header.height;
                if height.follows(self.newest.height) {
                    self.newest = block.header;
                    self.blocks.record(&block);
                    self.stops_fired +=
                        block.records().filter(|it| matches!(it, Ok(Record::Fired(_)))).count() as u64;
                    let fills =
                        (0..).zip(block.records()).filter(|(_, it)| matches!(it, Ok(Record::Fill(_))));
                    self.fills.extend(fills.map(|(place, _)| Cursor { height, place }));
                    let closed = block
                        .records()
                        .filter(|it| matches!(it, Ok(Record::IsolatedMargin(it)) if it.0.margin.0 == 0));
                    self.isolated_closed += closed.count() as u64;
                    // A later epoch may have undone blocks that were read here.
                    if height.epoch() == Epoch(0) && self.failure.is_none() {
                        self.failure = self
                            .approvals
                            .read(&block)
                            .and(self.switch.read(&block))
                            .and(self.breaches.read(&block))
                            .err();
                    }
                }
                let is_due = height.0.is_multiple_of(16) || block.body.len() > 1 << 18;
                is_due.then(|| ToExecutor::BlocksTaken(height).into())
            }
            Message::Gateway(ToGateway::BlocksEnded { .. }) => Some(self.subscription()),
            _ => None,
        }
    }

    pub fn header(&mut self, at_us: Micros, source: NodeId, header: BlockHeader) -> Result<(), Failure> {
        if self.ignores(source)
            || self.heights.insert(source, header.height) == Some(header.height)
            || header.height.0 == 0
        {
            return Ok(());
        }
        self.events.record(&Event::Header { at_us, gateway: None, source, header });
        if !self.headers.contains_key(&header.height) {
            self.time.block_made();
        }
        if *self.headers.entry(header.height).or_insert(header) != header {
            return Err(format!("diverged: {source} sealed another block {}", header.height));
        }
        let lead_ms = header.time.saturating_sub(EPOCH_MS + at_us / MS);
        if lead_ms > ROUNDING_MS && !self.clock_may_lead {
            return Err(format!(
                "the venue's clock is {lead_ms} ms ahead, though most replicas' clocks are not"
            ));
        }
        Ok(())
    }

    pub fn overhear(&mut self, from: NodeId, message: &Message, coverage: &mut Coverage) {
        match message {
            _ if self.ignores(from) => {}
            Message::Executor(ToExecutor::Committed { anchors, .. }) => {
                anchors.iter().for_each(|anchor| self.committed(from, anchor, coverage));
                while let Some((_, anchor)) = self.anchors.get(&self.proofs.next_index())
                    && self.failure.is_none()
                {
                    self.failure = self.proofs.check(anchor, coverage).err();
                    if let Some((_, parent)) = self.anchors.get(&(anchor.id.index - 1)) {
                        self.failure =
                            self.failure.take().or(self.time.committed(parent, anchor, coverage).err());
                    }
                }
            }
            Message::Executor(ToExecutor::StateOffer(StateOffer::Ready { .. })) => {
                coverage.count("snapshots lent")
            }
            Message::Gateway(ToGateway::Refused(refusals)) => {
                let at_random = refusals.iter().filter(|it| it.rate_per_s == 0 && !it.is_trial());
                self.refused_at_random.extend(at_random.map(|it| (it.sender, it.key)));
            }
            Message::Worker(ToWorker::Fetched { batches, .. }) => {
                coverage.add("batches repaired", batches.len() as u64)
            }
            _ => {}
        }
    }

    /// Takes every vertex, heard or not.
    pub fn vertex(&mut self, replica: ReplicaId, mut difference: &[u8]) {
        let read = self.differs.entry(replica).or_default().read(&mut difference);
        let (gossip, vertex): (Gossip, Vertex) = read.expect("a primary writes whole differences");
        if self.strays.contains(&replica) {
            return;
        }
        self.latest_stamp_us = self.latest_stamp_us.max(gossip.stamp_clock.time_us);
        self.check_standing(replica, &vertex);
        if let Some(anchor) = &vertex.anchor {
            self.time.proposed(anchor);
            self.has_struck |= anchor.struck.count() > 0;
            (self.proposing, self.proposal) = (self.proposing.max(vertex.term), Some(anchor.clone().into()));
        }
        self.vertices.insert(replica, vertex);
        self.time.lacks_a_fourth = self.proposal.as_ref().filter(|it| it.is_few).is_some_and(|anchor| {
            let left = self.vertices.values().filter(|it| !anchor.struck.contains(it.author.index()));
            left.filter(|it| it.standing == Standing::Active).count() < QUORUM
        });
    }

    /// A replica that says that it has caught up must hold the batches that were committed before it
    /// joined. Lacking them seldom does harm, since snapshots stand in.
    fn check_standing(&mut self, replica: ReplicaId, vertex: &Vertex) {
        let run = (vertex.incarnation, vertex.term);
        if vertex.standing != Standing::Active {
            self.recovering.insert(replica, run);
            return;
        }
        // A leader, or a primary with a new promise, may speak later, when a worker has lost its disk again.
        if self.recovering.remove(&replica) != Some(run) || vertex.term.leader == replica {
            return;
        }
        let names_it = |anchor: &Anchor| anchor.members[replica.index()] == vertex.incarnation;
        let mut pairs = self.anchors.values().zip(self.anchors.values().skip(1));
        let found = pairs.find(|((_, before), (_, anchor))| !names_it(before) && names_it(anchor));
        let Some(((_, before), _)) = found else { return };
        for (lane, tip) in before.cut.lanes() {
            let running = vertex.workers.get(usize::from(lane.shard.0)).is_some_and(|it| it.0 != 0);
            if running && vertex.receipts.tip(lane).is_some_and(|held| held.seq < tip.seq) {
                self.failure.get_or_insert(format!(
                    "replica {replica} says that it has caught up, and lacks batches of anchor {}",
                    before.id.index
                ));
            }
        }
    }

    fn committed(&mut self, from: NodeId, anchor: &Arc<Anchor>, coverage: &mut Coverage) {
        match self.anchors.entry(anchor.id.index) {
            Entry::Vacant(place) => {
                place.insert((from, anchor.clone()));
                if anchor.parent != anchor.id.term && anchor.id.index > 1 {
                    coverage.count(if anchor.start == Start::Warm {
                        "changes of leader"
                    } else {
                        "cold starts"
                    });
                }
            }
            Entry::Occupied(place) => {
                let (first, other) = place.get();
                if !Arc::ptr_eq(anchor, other) && anchor != other {
                    let (index, ours, theirs) = (anchor.id.index, anchor.id.term, other.id.term);
                    self.failure.get_or_insert(format!(
                        "forked: {from} committed anchor {index} of term {} by {}, and {first} that of term {} by {}",
                        ours.number, ours.leader, theirs.number, theirs.leader
                    ));
                }
            }
        }
    }

    pub fn verdict(&mut self) -> Result<(), Failure> {
        self.failure.take().map_or(Ok(()), Err)
    }

    /// The headers, and the blocks.
    pub fn finish(self) -> std::io::Result<(Stream, Stream)> {
        Ok((self.events.finish()?, self.blocks.finish()?))
    }
}
