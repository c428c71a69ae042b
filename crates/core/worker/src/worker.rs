//! The worker's state machine.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use tidewater_admission::{Lateness, Transit};
use tidewater_policy::planted::Bug;
use tidewater_policy::timers::Timers;
use tidewater_types::batch::{Batch, LaneId, LaneKind};
use tidewater_types::disk::Disk;
use tidewater_types::machine::{Drain, Halt, Machine, Now, Outbox, Status};
use tidewater_types::packed::PackedBatch;
use tidewater_types::peer::{
    BYTES_PER_PART, Decline, LaneProgress, Message, Progress, Receipt, Refused, Submission, ToExecutor,
    ToGateway, ToPrimary, ToWorker,
};
use tidewater_types::seal::Rules;
use tidewater_types::venue::Layout;
use tidewater_types::{GatewayId, Height, Incarnation, Micros, NodeId, QUORUM, ReplicaId, Shard};

use crate::batch_store::BatchStore;
use crate::fetches::{Fetch, Fetches};
use crate::health::{Condition, Health, is_nearly_too_long};
use crate::heavy_queue::{HeavyQueue, Links};
use crate::intake::Intake;
use crate::missing_batches::MissingBatches;
use crate::narrow_links::NarrowLinks;
use crate::repair::Repair;
use crate::settings::Settings;

const HEARTBEAT_US: Micros = 10_000;
/// The longest that a peer pauses between two dials.
const LINKING_US: Micros = 200_000;
/// Narrow links drop packets, so a batch that is this late is most likely still on its way.
const NARROW_SLACK_US: Micros = 100_000;

pub struct Worker {
    replica: ReplicaId,
    shard: Shard,
    incarnation: Incarnation,
    timers: Timers,
    /// The longest round trip that the layout gives.
    given_round_trip_us: Micros,
    intake: Intake,
    heavy_queue: HeavyQueue,
    narrow_links: NarrowLinks,
    settings: Settings,
    batch_store: BatchStore,
    repair: Repair,
    missing_batches: MissingBatches,
    health: Health,
    lateness: Lateness,
    /// The backlog, and whether the venue is throttling, as the primary last heard.
    load_told: (u16, bool),
    /// A committed anchor that names this worker's lanes. It writes nothing before it knows one.
    since: Option<u64>,
    lanes: Vec<LaneProgress>,
    /// Tips that were committed by `since`, and are not stored yet. An earlier incarnation may have been
    /// one of their four holders, so until they are here no other disk should be given up.
    owed: Vec<(LaneId, u64)>,
    gateways: BTreeSet<GatewayId>,
    transits: BTreeMap<GatewayId, Transit>,
    /// The executors that want each batch as it arrives, and the batches that they are owed.
    streams: BTreeSet<NodeId>,
    arrived: Vec<PackedBatch>,
    /// While the primary leads: the batches that have arrived since it was last told.
    to_show: Option<Vec<Receipt>>,
    /// The watermark that the primary last heard.
    watermark_told: Option<Height>,
    /// The one that batches are cut with, as of the last poll.
    batches_watermark: Option<Height>,
    fetches: Fetches,
    /// Lanes are cut together, at most once a pace, so that their batches share a packet.
    cut_due_us: Micros,
    stream_due_us: Micros,
    usage_due_us: Micros,
    heartbeat_due_us: Micros,
    /// When the last poll asked for the next.
    poll_due_us: Micros,
    /// When a poll last came a whole heartbeat after that.
    woke_us: Micros,
    sync_us: Micros,
    /// Every gateway hears from three workers of each shard, so these are a large venue's commonest packets.
    /// Whether it takes messages, as every linked gateway has been told.
    health_told: Option<bool>,
    /// Whether its replica is cut off, as they have been told too.
    is_cut_off: bool,
    is_draining: bool,
    /// Every node knows these, and can read their messages.
    rules: Rules,
    /// The pace that narrow links allow, or 0.
    slow_pace_us: Micros,
    /// Whether its shard has had holders since it started. `None` until its primary has spoken.
    has_had_holders: Option<bool>,
    linked_peers: BTreeSet<ReplicaId>,
    dialled: bool,
    /// How long its first links may take, and when that ends.
    linking_us: Micros,
    linked_by_us: Micros,
    halt: Option<Halt>,
}

impl Worker {
    /// `incarnation` must be random, and not 0.
    pub fn open(
        replica: ReplicaId,
        shard: Shard,
        layout: Layout,
        incarnation: Incarnation,
        disk: Box<dyn Disk>,
    ) -> io::Result<Self> {
        Ok(Self {
            replica,
            shard,
            incarnation,
            timers: Timers::of(&layout),
            given_round_trip_us: layout.longest_round_trip_us(),
            intake: Intake::new(replica, shard, &layout, incarnation),
            heavy_queue: HeavyQueue::new(replica, &layout),
            narrow_links: NarrowLinks::default(),
            settings: Settings::default(),
            batch_store: BatchStore::open(disk)?,
            repair: Repair::new(replica, &layout),
            missing_batches: MissingBatches::new(replica, &layout),
            health: Health::new(&Timers::of(&layout)),
            lateness: Lateness::new(layout.pace_us),
            load_told: (0, false),
            since: None,
            lanes: Vec::new(),
            owed: Vec::new(),
            gateways: BTreeSet::new(),
            transits: BTreeMap::new(),
            streams: BTreeSet::new(),
            arrived: Vec::new(),
            to_show: None,
            watermark_told: None,
            batches_watermark: None,
            fetches: Fetches::default(),
            cut_due_us: 0,
            stream_due_us: 0,
            usage_due_us: 0,
            heartbeat_due_us: 0,
            poll_due_us: Micros::MAX,
            woke_us: 0,
            sync_us: 0,
            health_told: None,
            is_cut_off: false,
            is_draining: false,
            rules: Rules::CURRENT,
            slow_pace_us: 0,
            has_had_holders: None,
            linked_peers: BTreeSet::new(),
            dialled: false,
            linking_us: LINKING_US + 4 * layout.longest_round_trip_us(),
            linked_by_us: Micros::MAX,
            halt: None,
        })
    }

    /// The same worker on the other replicas.
    fn peers(&self) -> impl Iterator<Item = NodeId> + use<> {
        let (me, shard) = (self.replica, self.shard);
        ReplicaId::all()
            .filter(move |&replica| replica != me)
            .map(move |replica| NodeId::Worker(replica, shard))
    }

    /// Holders are dealt to a new shard once its workers' primaries hear them. So one that could get nothing certified is silent.
    fn awaits_peers(&self) -> bool {
        self.has_had_holders != Some(true) && self.linked_peers.len() + 1 < QUORUM
    }

    fn condition(&self, now_us: Micros) -> Condition {
        match self.health.condition(now_us, self.since.is_some(), &self.intake.authors) {
            _ if self.has_had_holders.is_some() && self.awaits_peers() => {
                Condition::Unavailable("links to three other workers of its shard")
            }
            _ if self.batch_store.is_backed_up() => {
                Condition::Unavailable("its log's disk, which does not keep up")
            }
            Condition::Healthy | Condition::Slow(_) if !self.settings.are_known() => {
                Condition::Unavailable("an executor that is caught up")
            }
            condition => condition,
        }
    }

    fn handle(&mut self, now: Now, from: NodeId, message: ToWorker, out: &mut Outbox) -> Result<(), Halt> {
        let now_us = now.mono_us;
        match (from, message) {
            (NodeId::Gateway(gateway), ToWorker::Submit { mut copies, watermark, sent_us }) => {
                let held_us = self.transits.entry(gateway).or_default().note(now_us, sent_us);
                copies.iter_mut().for_each(|copy| copy.unread_us = copy.unread_us.saturating_add(held_us));
                self.intake.timing.held_us = held_us;
                self.submit(now, gateway, &copies, out)?;
                self.intake.arrivals.gateways.note(now_us, gateway, watermark);
            }
            (NodeId::Gateway(_), ToWorker::Shed(shed)) => {
                let rations = shed.into_iter().map(|shed| self.intake.admission.count_shed(now_us, shed));
                out.send(from, ToGateway::Rations(rations.collect()));
            }
            (NodeId::Gateway(_), ToWorker::Throttled(all)) => {
                all.into_iter().for_each(|it| self.intake.admission.note_throttled(now_us, it))
            }
            (NodeId::Gateway(gateway), ToWorker::StallReport(stall_report)) => {
                self.intake.arrivals.gateways.note_stall_report(now_us, gateway, stall_report)
            }
            (NodeId::Gateway(_), ToWorker::AskUsage { id, holder }) => {
                out.send(from, ToGateway::Usage { id, usage: self.intake.admission.usage(now_us, holder) });
            }
            (NodeId::Worker(..), ToWorker::Batch { batch, list_price }) => {
                if self.batch_store.has_room() {
                    self.receive(now_us, &batch, list_price, true)?;
                }
                self.repair.note_batch(now_us, &batch.0, &self.batch_store);
            }
            (NodeId::Worker(..), ToWorker::Contents { lane, seq, groups }) => {
                if !self.batch_store.has(lane, seq) {
                    self.intake.unindexed.note_contents(lane, seq, groups);
                }
            }
            (NodeId::Worker(source, _), ToWorker::Fetched { lane, batches }) => {
                self.repair.note_answer(now_us, source, lane, &batches);
                let committed =
                    self.lanes.iter().find(|listed| listed.lane == lane).and_then(|listed| listed.committed);
                // These have been through a disk. A batch from its author has only been through TLS.
                for batch in batches.into_iter().take_while(Batch::is_intact) {
                    let current = Some(batch.tip.seq) > committed;
                    // Gateways allow for what a worker missed before it was ready, and for nothing later.
                    let is_owed = self.owed.iter().any(|&(it, seq)| it == lane && batch.tip.seq <= seq);
                    if !current
                        && self.since.is_some()
                        && !is_owed
                        && self.batch_store.tip(lane) < batch.tip.seq
                    {
                        self.intake.learn(&batch);
                    }
                    self.receive(
                        now_us,
                        &PackedBatch::of(&batch),
                        batch.body.len() as u32 / BYTES_PER_PART,
                        current,
                    )?;
                }
                self.repair.ask(now_us, &self.lanes, &self.batch_store, out);
            }
            (NodeId::Worker(replica, _), ToWorker::Usage(usage)) => {
                self.intake.admission.apply_usage(now_us, replica, &usage)
            }
            (NodeId::Worker(..) | NodeId::Executor(_), ToWorker::Fetch { lane, from: first, to }) => {
                self.fetches.add(Fetch { asker: from, lane, from: first, to }, &self.lanes, out)
            }
            (NodeId::Executor(_), ToWorker::Stream(true)) => _ = self.streams.insert(from),
            (NodeId::Executor(_), ToWorker::Stream(false)) => _ = self.streams.remove(&from),
            (NodeId::Worker(..) | NodeId::Executor(_), ToWorker::Policy(policy)) => {
                self.settings.set_policy(now_us, from, policy, false, &mut self.intake.admission)
            }
            (NodeId::Worker(..) | NodeId::Executor(_), ToWorker::StrictPolicy(policy)) => {
                self.settings.set_policy(now_us, from, policy, true, &mut self.intake.admission)
            }
            (NodeId::Worker(..) | NodeId::Executor(_), ToWorker::Refused(refusals)) => {
                self.free_keys(now_us, from, refusals, out)
            }
            (NodeId::Worker(..), ToWorker::AskSettings) => self.settings.answer(now_us, from, out),
            (NodeId::Executor(_), ToWorker::SettingsHold(time)) => {
                self.settings.confirm(now_us, time, &mut self.intake.admission)
            }
            (NodeId::Executor(_), ToWorker::TakesCut { level_per_s }) => {
                self.intake.admission.note_cut(now_us, level_per_s)
            }
            (NodeId::Executor(_), ToWorker::Bills(bills)) => {
                bills.into_iter().for_each(|bill| self.intake.admission.note_cost(bill))
            }
            (NodeId::Worker(..) | NodeId::Executor(_), ToWorker::Restrictions(limits)) => {
                self.settings.set_restrictions(now_us, from, limits, &mut self.intake.admission)
            }
            (NodeId::Primary(_), ToWorker::Progress(progress)) => {
                if std::mem::replace(&mut self.is_cut_off, progress.cut_off) != progress.cut_off {
                    let gateways = self.gateways.iter().copied().map(NodeId::Gateway);
                    out.multicast(gateways, ToGateway::CutOff(progress.cut_off));
                }
                let (reached, committed_time) = (progress.reached, progress.time);
                let knows_the_time = progress.active && !progress.cut_off;
                let are_links_narrow = std::mem::take(&mut self.slow_pace_us) > 0;
                self.follow(now_us, *progress)?;
                if !self.is_cut_off
                    && self.intake.arrivals.is_new_start(reached, committed_time, &self.timers)
                {
                    out.multicast(
                        self.gateways.iter().copied().map(NodeId::Gateway),
                        ToGateway::Clock(reached),
                    );
                }
                if knows_the_time {
                    self.intake.arrivals.tell_clock(now_us, reached, committed_time, &self.timers, out);
                }
                let slow_us = self.timers.round_trip_us.saturating_sub(self.given_round_trip_us);
                let slow_us = slow_us.max(if are_links_narrow { NARROW_SLACK_US } else { 0 });
                self.repair.set_lateness(self.lateness.late_us(), slow_us);
                self.repair.ask(now_us, &self.lanes, &self.batch_store, out);
            }
            (NodeId::Primary(_), ToWorker::Require(rules)) => {
                self.rules = self.rules.max(rules);
                out.require(rules)
            }
            (NodeId::Primary(_), ToWorker::Pace(pace_us)) => self.slow_pace_us = pace_us,
            (NodeId::Primary(_), ToWorker::Returned(batch)) => {
                self.receive(now_us, &PackedBatch::of(&batch), 0, false)?
            }
            (NodeId::Primary(_), ToWorker::Demand(shard, demand)) => {
                self.intake.admission.apply_demand(now_us, shard, &demand)
            }
            _ => tracing::warn!(%from, "ignored a message that this peer should not send"),
        }
        Ok(())
    }

    fn submit(
        &mut self,
        now: Now,
        gateway: GatewayId,
        copies: &[Submission],
        out: &mut Outbox,
    ) -> Result<(), Halt> {
        let unavailable = matches!(self.condition(now.mono_us), Condition::Unavailable(_));
        // A gateway takes that refusal as word of ill health, so it must hear of the recovery.
        self.health_told.take_if(|healthy| *healthy && unavailable);
        let mut declined = Vec::new();
        for copy in copies {
            let decline = if unavailable {
                (!copy.is_trial).then_some(Decline::Unavailable)
            } else {
                self.intake.take(now, gateway, copy, false).err()
            };
            declined.extend(decline.map(|it| (copy.ticket, it)));
            // A gateway that has lost its worker sends megabytes at once, and nothing can pass a batch that has left.
            if self.intake.authors.iter().any(|author| author.is_full()) {
                self.cut_batches(now.mono_us, out)?;
            }
        }
        if !declined.is_empty() {
            out.send(NodeId::Gateway(gateway), ToGateway::Declined(declined));
        }
        Ok(())
    }

    fn free_keys(&mut self, now_us: Micros, from: NodeId, refusals: Vec<Refused>, out: &mut Outbox) {
        let freed: Vec<_> =
            refusals.iter().filter_map(|refused| self.intake.note_refused(now_us, refused)).collect();
        if !freed.is_empty() {
            out.multicast(self.intake.arrivals.gateways.ids(), ToGateway::Freed(freed));
        }
        for asker in self.settings.askers(now_us).filter(|_| matches!(from, NodeId::Executor(_))) {
            out.send(NodeId::Worker(asker, self.shard), ToWorker::Refused(refusals.clone()));
        }
    }

    fn take_delayed_retries(&mut self, now: Now, out: &mut Outbox) {
        let mut declined = BTreeMap::<GatewayId, Vec<_>>::new();
        while let Some((gateway, copy)) = self.intake.delayed_retries.next_ready(now.mono_us) {
            if let Err(decline) = self.intake.take(now, gateway, &copy, true) {
                declined.entry(gateway).or_default().push((copy.ticket, decline));
            }
        }
        for (gateway, declined) in declined {
            out.send(NodeId::Gateway(gateway), ToGateway::Declined(declined));
        }
    }

    /// Stores another replica's batch. Only a `current` one matters to the filter and the executors.
    fn receive(
        &mut self,
        now_us: Micros,
        packed: &PackedBatch,
        list_price: u32,
        current: bool,
    ) -> Result<(), Halt> {
        let Batch { lane, tip, .. } = packed.0;
        if lane.shard != self.shard {
            tracing::warn!(?lane, seq = tip.seq, "dropped a batch of another shard");
        } else if self.batch_store.store(packed)? && current {
            if !self.has_ended(lane) {
                self.intake.observe(now_us, packed)?;
            }
            self.pass_on(packed, list_price);
        }
        Ok(())
    }

    fn has_ended(&self, lane: LaneId) -> bool {
        self.lanes.iter().any(|listed| listed.has_ended && listed.lane == lane)
    }

    /// A lane may end before its last batches are certified. Their retries must not wait for them.
    fn forget_stranded(&mut self, now_us: Micros, lanes: &[LaneProgress]) -> io::Result<()> {
        for listed in lanes.iter().filter(|listed| listed.has_ended) {
            let stranded = listed.proposed + 1..=self.batch_store.tip(listed.lane);
            if !stranded.is_empty() && !self.has_ended(listed.lane) {
                for seq in stranded {
                    self.batch_store
                        .read(listed.lane, seq..=seq, 0)?
                        .iter()
                        .for_each(|it| self.intake.forget(now_us, it));
                }
            }
        }
        Ok(())
    }

    /// For a batch that has just been stored, and is not committed.
    fn pass_on(&mut self, packed: &PackedBatch, list_price: u32) {
        let Batch { lane, tip, watermark, .. } = packed.0;
        let bytes = list_price.saturating_mul(BYTES_PER_PART);
        self.batch_store.add_to_next_receipt(lane, bytes);
        if let Some(to_show) = &mut self.to_show
            && self.batch_store.tip(lane) >= tip.seq
        {
            to_show.push(Receipt { lane, tip, watermark, bytes });
        }
        self.arrived.push(packed.clone());
    }

    fn follow(&mut self, now_us: Micros, progress: Progress) -> Result<(), Halt> {
        self.timers = Timers::new(self.timers.pace_us, progress.round_trip_us)
            .with_lane_patience(progress.lane_patience_us);
        // While links are slow, a gateway that has lost its own replica is as good as far, even in this region.
        self.timers.trailing_us += self.timers.round_trip_us.saturating_sub(self.given_round_trip_us) * 3 / 2;
        self.has_had_holders = self.has_had_holders.max(Some(self.shard.0 < progress.shards));
        self.health.record(now_us, &progress, &self.timers);
        self.intake.arrivals.note_front(now_us, progress.front, &self.timers);
        self.intake.arrivals.clock.sample(now_us, progress.stamp_clock);
        self.to_show = progress.leading.then(|| self.to_show.take().unwrap_or_default());
        self.intake.advance(progress.time);
        self.settings.committed_time = progress.time;
        self.forget_stranded(now_us, &progress.lanes)?;
        self.batch_store.prune(&progress)?;
        // Lanes never open twice.
        let is_listed = |own| progress.lanes.iter().any(|listed| listed.lane == own);
        if self.since.is_some_and(|since| progress.committed >= since)
            && !is_listed(self.intake.authors[0].lane)
        {
            return Err(Halt::Superseded(
                "its lanes have ended, since its shard was dropped or another process has run as this worker",
            ));
        }
        if self.since.is_none() {
            self.owed = progress.lanes.iter().filter_map(|it| Some((it.lane, it.committed?))).collect();
        }
        self.owed.retain(|&(lane, seq)| {
            self.batch_store.tip(lane) < seq && progress.lanes.iter().any(|listed| listed.lane == lane)
        });
        // A peer that must fetch a lane's first batches holds its executor up for a round trip or two.
        let ready = self.since.is_some() || self.repair.is_linked_to_all() || now_us >= self.linked_by_us;
        for author in self.intake.authors.iter_mut().filter(|_| ready) {
            let listed = progress.lanes.iter().find(|listed| listed.lane == author.lane);
            if let Some(seq) = listed.and_then(|listed| listed.committed) {
                self.since.get_or_insert(progress.committed);
                author.commit(seq);
            }
            if let Some(listed) = listed.filter(|it| it.lane.kind == LaneKind::Heavy) {
                self.heavy_queue.follow(now_us, listed, self.batch_store.synced(listed.lane), &self.timers);
            }
        }
        if self.since.is_some() && self.owed.is_empty() {
            self.batch_store.note_caught_up();
        }
        self.intake.admission.set_working_capacity(progress.capacity);
        self.missing_batches.note(now_us, &progress.lanes, &self.batch_store);
        self.lanes = progress.lanes;
        Ok(())
    }

    /// Cuts the batches that are due, and returns when the next is.
    fn cut_batches(&mut self, now_us: Micros, out: &mut Outbox) -> Result<Micros, Halt> {
        let Some(since) = self.since else { return Ok(Micros::MAX) };
        let round = now_us >= self.cut_due_us;
        self.send_heavy_batches(now_us, out)?;
        for kind in 0..self.intake.authors.len() {
            let author = &mut self.intake.authors[kind];
            if author.is_full() || round && !author.is_empty() {
                let (packed, list_price) = author.cut(now_us, since, self.batches_watermark);
                self.intake.timing.cut(now_us, packed.0.lane.kind, packed.0.tip.seq);
                if kind == LaneKind::Heavy as usize {
                    if let Some(groups) = self.intake.contents.take().filter(|_| self.rules >= Rules::V6) {
                        let (lane, seq) = (packed.0.lane, packed.0.tip.seq);
                        out.multicast(self.peers(), ToWorker::Contents { lane, seq, groups });
                    }
                    self.heavy_queue.push(now_us, packed, list_price);
                    self.send_heavy_batches(now_us, out)?;
                } else {
                    self.send_batch(packed, list_price, out)?;
                }
                if round {
                    self.cut_due_us = now_us + out.pace_us(self.timers.pace_us).max(self.slow_pace_us);
                }
                // Usage rides in the same packets.
                if now_us >= self.usage_due_us {
                    self.share_usage(now_us, out);
                }
            }
        }
        let is_filling = self.intake.authors.iter().any(|author| !author.is_empty());
        let held_due_us =
            if self.heavy_queue.held_bytes() == 0 { Micros::MAX } else { now_us + self.timers.pace_us };
        Ok(held_due_us.min(if is_filling { self.cut_due_us } else { Micros::MAX }))
    }

    fn send_batch(&mut self, batch: PackedBatch, list_price: u32, out: &mut Outbox) -> Result<(), Halt> {
        assert!(self.batch_store.store(&batch)?, "a lane has one batch at each place");
        self.pass_on(&batch, list_price);
        out.multicast(self.peers(), ToWorker::Batch { batch, list_price });
        Ok(())
    }

    fn links(&self, out: &Outbox) -> Links {
        std::array::from_fn(|replica| {
            let peer = self.linked_peers.get(&ReplicaId(replica as u8))?;
            Some(out.queues().both(NodeId::Worker(*peer, self.shard)))
        })
    }

    fn send_heavy_batches(&mut self, now_us: Micros, out: &mut Outbox) -> Result<(), Halt> {
        loop {
            let links = self.links(out);
            let Some((batch, list_price)) = self.heavy_queue.pop(now_us, &links) else { return Ok(()) };
            self.peers().for_each(|peer| out.queues_mut().add_bulk(peer, batch.0.body.len() as u64));
            self.send_batch(batch, list_price, out)?;
        }
    }

    /// Tells the primary what has been synced and what has arrived, if anything has.
    fn report(
        &mut self,
        now_us: Micros,
        watermark: Option<Height>,
        is_due: bool,
        out: &mut Outbox,
    ) -> io::Result<()> {
        let (primary, lanes) = (NodeId::Primary(self.replica), self.batch_store.take_receipts()?);
        if let Some(to_show) = self.to_show.as_mut().filter(|to_show| !to_show.is_empty()) {
            out.send(primary, ToPrimary::Arrived(std::mem::take(to_show)));
        }
        let authors = &self.intake.authors;
        for own in lanes.iter().filter(|it| it.lane == authors[it.lane.kind as usize].lane) {
            self.intake.timing.synced(now_us, own.lane.kind, own.tip.seq);
        }
        let seqs =
            authors.iter().all(|it| it.is_empty()).then(|| authors.each_ref().map(|it| it.newest_seq()));
        self.intake.arrivals.advance(now_us, watermark, seqs, &self.timers);
        let watermark = self.intake.arrivals.watermark();
        if !lanes.is_empty() || !self.awaits_peers() && (is_due || watermark.height != self.watermark_told) {
            self.watermark_told = watermark.height;
            let receipts = ToPrimary::Receipts {
                incarnation: self.incarnation,
                opened: self.since.is_some(),
                pruned: self.batch_store.pruned(),
                starved: self.missing_batches.is_starved(now_us, &self.batch_store),
                sync_us: self.sync_us,
                watermark,
                lanes,
            };
            out.send(primary, receipts);
        }
        Ok(())
    }

    /// Peers must have the batches first, to know which of the copies that are reported they have counted already.
    fn share_usage(&mut self, now_us: Micros, out: &mut Outbox) {
        if !self.intake.authors.iter().all(|author| author.is_empty()) {
            return;
        }
        self.usage_due_us = now_us + self.timers.pace_us.max(self.slow_pace_us);
        if let Some(usage) = self.intake.admission.take_usage(now_us) {
            out.multicast(self.peers(), ToWorker::Usage(usage));
        }
    }

    fn tell_load(&mut self, now_us: Micros, out: &mut Outbox) {
        if self.is_draining {
            out.send(NodeId::Primary(self.replica), ToPrimary::Stopping);
        }
        let heavy_us = self.intake.authors[LaneKind::Heavy as usize].waiting_since_us();
        self.intake.admission.set_heavy_wait(heavy_us.map_or(0, |cut_us| now_us - cut_us));
        self.intake.admission.set_holding(self.heavy_queue.has_lately_held(now_us));
        let are_narrow = self.narrow_links.watch(now_us, &self.links(out), self.timers.round_trip_us);
        let are_narrow = are_narrow || self.slow_pace_us > 0;
        self.intake.admission.set_links_narrow(are_narrow);
        self.intake.admission.set_pace_slow(self.slow_pace_us > 0);
        let oldest_us = self.intake.authors[LaneKind::Cancels as usize].waiting_since_us();
        // On a busy host the light lane is late at any load, so its wait counts only where the links or the disk show a queue.
        let is_queued = are_narrow || self.sync_us > self.timers.lagging_us / 2;
        let light_us = self.health.backlog_us(now_us, oldest_us) * Micros::from(is_queued);
        let heavy = self.heavy_queue.backlog(now_us, &self.timers);
        let is_full = heavy.is_full || is_nearly_too_long(&self.intake.authors[LaneKind::Heavy as usize]);
        self.intake.is_full = is_full && self.rules >= Rules::V7;
        let backlog_us = self.lateness.backlog_us().max(light_us).max(heavy.wait_us);
        let load @ (backlog_ms, is_throttling) =
            ((backlog_us / 1_000).try_into().unwrap_or(u16::MAX), self.intake.admission.is_limiting());
        if std::mem::replace(&mut self.load_told, load) != load {
            out.send(NodeId::Primary(self.replica), ToPrimary::Load { backlog_ms, is_throttling });
        }
    }

    fn tell_health(&mut self, now_us: Micros, out: &mut Outbox) {
        // Whether it is slow is for gateways to judge, who can compare it with the others.
        let healthy = !self.is_draining && !matches!(self.condition(now_us), Condition::Unavailable(_));
        if self.health_told.replace(healthy) != Some(healthy) {
            out.multicast(self.gateways.iter().copied().map(NodeId::Gateway), ToGateway::Health { healthy });
        }
    }

    /// Gateways would take a queue for a failure, and send its copies again. So they are told while one moves.
    fn tell_of_queues(&self, out: &mut Outbox) {
        if self.slow_pace_us > 0 {
            out.multicast(self.gateways.iter().copied().map(NodeId::Gateway), ToGateway::PaceIsSlow);
        }
        let (queues, round_trip_us) = (out.queues(), self.timers.round_trip_us);
        let peers = self.linked_peers.iter().map(|&replica| NodeId::Worker(replica, self.shard));
        let moving =
            peers.clone().filter(|&peer| queues.both(peer).iter().all(|it| it.is_moving(round_trip_us)));
        if !self.is_cut_off
            && moving.count() + 1 >= QUORUM
            && (self.heavy_queue.waits_for_the_network()
                || self.slow_pace_us > 0
                || peers.clone().any(|peer| queues.is_slow(peer, round_trip_us)))
        {
            out.multicast(self.gateways.iter().copied().map(NodeId::Gateway), ToGateway::CutOff(false));
        }
    }
}

impl Drain for Worker {
    /// It still takes the copies that are on their way. A primary needs its workers for as long as it leads, so it
    /// is told, and hands over.
    fn drain(&mut self, now_us: Micros) -> bool {
        self.is_draining = true;
        matches!(self.condition(now_us), Condition::Unavailable(_))
            || self.to_show.is_none() && self.intake.authors.iter().all(|author| author.waiting_bytes() == 0)
    }
}

impl Machine for Worker {
    fn handle_message(&mut self, now: Now, from: NodeId, message: Message, out: &mut Outbox) {
        if let Message::Worker(message) = message
            && let Err(halt) = self.handle(now, from, message, out)
        {
            self.halt = Some(halt);
        }
    }

    fn handle_link(&mut self, now: Now, peer: NodeId, up: bool, out: &mut Outbox) {
        self.fetches.forget(peer);
        match peer {
            NodeId::Primary(_) => {
                self.health.lose_primary();
                self.load_told = (0, false);
                self.batch_store.repeat_receipts();
                self.heartbeat_due_us = 0;
                out.send(peer, ToPrimary::CanRun(tidewater_types::release::newest_rules()));
            }
            NodeId::Worker(replica, _) => {
                _ = if up { self.linked_peers.insert(replica) } else { self.linked_peers.remove(&replica) };
                self.repair.set_link(replica, up);
            }
            NodeId::Gateway(gateway) if up => {
                self.gateways.insert(gateway);
                // It may have restarted, on another clock.
                self.transits.remove(&gateway);
                out.send(peer, ToGateway::Health { healthy: self.health_told == Some(true) });
                out.send(peer, ToGateway::CutOff(self.is_cut_off));
            }
            NodeId::Gateway(gateway) => {
                self.gateways.remove(&gateway);
                self.intake.arrivals.gateways.note(now.mono_us, gateway, None);
            }
            NodeId::Executor(_) | NodeId::Follower(_) | NodeId::Relay(_) => {
                self.streams.remove(&peer);
                if peer == NodeId::Executor(self.replica) {
                    self.settings.lose_executor();
                }
            }
        }
    }

    fn poll(&mut self, now: Now, out: &mut Outbox) -> Result<Micros, Halt> {
        let (now_us, primary) = (now.mono_us, NodeId::Primary(self.replica));
        if let Some(halt) = self.halt.take() {
            return Err(halt);
        }
        if !std::mem::replace(&mut self.dialled, true) {
            self.linked_by_us = now_us + self.linking_us;
            out.dial(primary);
            self.peers().take(self.replica.index()).for_each(|peer| out.dial(peer));
        }
        self.lateness.note_turn(now_us, now_us.saturating_sub(self.poll_due_us), out.turn_us());
        let heartbeat = now_us >= self.heartbeat_due_us;
        self.take_delayed_retries(now, out);
        let watermark = self.intake.delayed_retries.hold_back(self.intake.arrivals.gateways.lowest(
            now_us,
            &self.timers,
            out,
        ));
        self.batches_watermark = watermark;
        let batch_due_us = self.cut_batches(now_us, out)?;
        self.report(now_us, watermark, heartbeat, out)?;
        let sync_due_us = self.batch_store.sync(now_us, out.pace_us(self.timers.pace_us));
        if now_us.saturating_sub(self.poll_due_us) > HEARTBEAT_US {
            self.woke_us = now_us;
        }
        self.sync_us = self.batch_store.time_syncs(now_us, self.woke_us);
        if !self.arrived.is_empty() && now_us >= self.stream_due_us {
            self.stream_due_us = now_us + self.timers.pace_us;
            // An executor fetches what it has not been sent.
            let has_room = |&executor: &NodeId| {
                executor == NodeId::Executor(self.replica) || !out.queues().urgent(executor).is_backed_up()
            };
            out.multicast(
                Vec::from_iter(self.streams.iter().copied().filter(has_room)),
                ToExecutor::PackedBatches(std::mem::take(&mut self.arrived)),
            );
        }
        if now_us >= self.usage_due_us + self.timers.pace_us {
            self.share_usage(now_us, out);
        }
        if let Some(demand) = self.intake.admission.tick(now_us) {
            out.send(primary, ToPrimary::Demand(demand));
        }
        if heartbeat {
            self.heartbeat_due_us = now_us + HEARTBEAT_US;
            self.tell_health(now_us, out);
            self.tell_of_queues(out);
            self.tell_load(now_us, out);
            if self.since.is_some() {
                self.settings.ask(now_us, self.peers(), out);
            }
            self.repair.ask(now_us, &self.lanes, &self.batch_store, out);
        }
        let fetch_due_us = self.fetches.serve(now_us, &self.lanes, &self.batch_store, out)?;
        let stream_due_us = if self.arrived.is_empty() { Micros::MAX } else { self.stream_due_us };
        let dues_us = [batch_due_us, sync_due_us, stream_due_us, fetch_due_us, self.heartbeat_due_us];
        self.poll_due_us = dues_us.into_iter().fold(self.intake.admission.due_us(), Micros::min).max(now_us);
        Ok(self.poll_due_us)
    }

    fn status(&self, now: Now) -> Status {
        let mut status = Status::default();
        let missing: u64 = self
            .lanes
            .iter()
            .map(|listed| listed.committed.unwrap_or(0).saturating_sub(self.batch_store.tip(listed.lane)))
            .sum();
        let condition = self.condition(now.mono_us);
        if let Condition::Slow(cause) | Condition::Unavailable(cause) = condition {
            status.waiting_for = Some(format!("{cause}; {missing} committed batches to fetch"));
        } else if (!self.owed.is_empty() || !self.batch_store.is_trusted())
            && !Bug::RejoinWithoutBatches.is_planted()
        {
            status.waiting_for = Some(format!("{missing} committed batches to fetch"));
        }
        status.add("lanes_healthy", &[], f64::from(u8::from(condition == Condition::Healthy)));
        status.add(
            "lane_lag_seconds",
            &[],
            self.health.lag_us(now.mono_us, &self.intake.authors) as f64 / 1e6,
        );
        status.add("turn_lateness_seconds", &[], self.lateness.late_us() as f64 / 1e6);
        self.heavy_queue.report(&mut status);
        status.add("missing_batches", &[], missing as f64);
        self.intake.arrivals.gateways.report(&mut status);
        status.add("duplicates_filtered_total", &[], self.intake.duplicates as f64);
        status.add("unindexed_batches", &[], self.intake.unindexed.len() as f64);
        status.add("refused_by_engine_total", &[], self.intake.refused as f64);
        status.add("log_whole", &[], self.batch_store.is_trusted().into());
        status.add("log_bytes", &[], self.batch_store.disk_bytes() as f64);
        self.intake.timing.report(&mut status);
        self.intake.admission.report(now.mono_us, &mut status);
        status
    }
}
