//! The primary's state machine. Messages only update what it knows; each poll then votes, commits,
//! leads and speaks, in that order.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_admission::CapacityFinder;
use tidewater_dag::quorum::Ballot;
use tidewater_policy::followed_clock::FollowedClock;
use tidewater_policy::planted::Bug;
use tidewater_types::clock::Reading;
use tidewater_types::dag::{Anchor, Proof, Standing, Start, Term};
use tidewater_types::disk::Disk;
use tidewater_types::machine::{Drain, Halt, Machine, Now, Outbox, Status};
use tidewater_types::peer::{Message, Progress, ToExecutor, ToPrimary, ToWorker};
use tidewater_types::seal::Rules;
use tidewater_types::venue::Layout;
use tidewater_types::{Height, Incarnation, Micros, NodeId, ReplicaId, Shard};

use crate::backfill::Backfill;
use crate::catch_up::{self, CatchUp};
use crate::chain::Chain;
use crate::clock::Clock;
use crate::commits::Commits;
use crate::divergence::Divergence;
use crate::election::Election;
use crate::feed::Feed;
use crate::heavy_lanes::HeavyLanes;
use crate::leader::Leader;
use crate::pace::Pace;
use crate::peers::Heard;
use crate::pruning::Pruning;
use crate::read_index::{self, ReadIndex};
use crate::salvage::Salvage;
use crate::speaker::Speaker;
use crate::stand_in::StandIn;
use crate::timing::Timing;
use crate::view::View;
use crate::{forcing, load, losses, stranded, upgrading};

pub(crate) enum Role {
    /// A candidate follows too, until it has won.
    Following,
    Leading(Box<Leader>),
    HandingOver(ReplicaId),
}

pub struct Primary {
    pub(crate) view: View,
    pub(crate) role: Role,
    pub(crate) election: Election,
    pub(crate) feed: Feed,
    pub(crate) capacity: CapacityFinder,
    pub(crate) speaker: Speaker,
    pub(crate) clock: Clock,
    /// The leader's is the venue's clock, less a little. Every other follows the leader's.
    pub(crate) stamp_clock: FollowedClock,
    /// The leader's last reading of that, with no guess added for the time that it took to come.
    pub(crate) reached: Reading,
    pub(crate) divergence: Divergence,
    pub(crate) pruning: Pruning,
    pub(crate) catch_up: CatchUp,
    pub(crate) backfill: Option<Backfill>,
    pub(crate) salvage: Salvage,
    /// The first committed anchor known to name this incarnation.
    pub(crate) joined: Option<Arc<Anchor>>,
    /// When the seal of each block was written, from the newest committed one on. A new term can drop the rest.
    sealed_us: BTreeMap<Height, Micros>,
    stand_in: StandIn,
    timing: Timing,
    pace: Pace,
    heavy_lanes: HeavyLanes,
    read_index: ReadIndex,
    progress_due_us: Micros,
    /// As the workers were last told.
    is_cut_off: bool,
    dialled: bool,
    halt: Option<Halt>,
}

impl Primary {
    /// `incarnation` must be random, and not 0.
    pub fn open(
        me: ReplicaId,
        layout: Layout,
        incarnation: Incarnation,
        disk: Box<dyn Disk>,
    ) -> io::Result<Self> {
        let chain = Chain::open(disk, layout.shards)?;
        let whole = chain.is_trusted();
        let (incarnation, standing) = match whole {
            _ if Bug::VoteBeforeCatchUp.is_planted() => {
                (Incarnation(u64::from(me.0) + 1), if whole { Standing::Active } else { Standing::Blank })
            }
            true => (incarnation, Standing::Recovering),
            false => (incarnation, Standing::Blank),
        };
        let halt = upgrading::check(chain.tip()).err();
        Ok(Self {
            capacity: CapacityFinder::new(layout.pace_us),
            pace: Pace::new(me, &layout),
            view: View::new(me, incarnation, standing, layout, chain),
            role: Role::Following,
            election: Election::default(),
            feed: Feed::default(),
            speaker: Speaker::default(),
            clock: Clock::default(),
            stamp_clock: FollowedClock::default(),
            reached: Reading::default(),
            divergence: Divergence::new(me),
            pruning: Pruning::default(),
            catch_up: CatchUp::default(),
            backfill: None,
            salvage: Salvage::default(),
            joined: None,
            sealed_us: BTreeMap::new(),
            stand_in: StandIn::default(),
            timing: Timing::default(),
            heavy_lanes: HeavyLanes::default(),
            read_index: ReadIndex::default(),
            progress_due_us: 0,
            is_cut_off: false,
            dialled: false,
            halt,
        })
    }

    /// While this replica leads, every batch is certified before it is proposed. None can then be
    /// stranded, and a message takes a round trip longer (`journal/certified-dag.md`). Turn it on where
    /// workers often fail together, and a pause for a takeover costs more than that.
    pub fn certify_first(&mut self) {
        self.view.is_strict = true;
    }

    /// Strikes lost replicas out after this long, so that a simulation meets strikes among its other faults.
    pub fn strike_after(&mut self, patience_us: Micros) {
        self.view.losses.patience_us = patience_us;
    }

    /// Gathers only so many anchors without a snapshot, so that a test need not run for minutes.
    pub fn gather_at_most(&mut self, anchors: u64) {
        self.view.most_anchors = anchors;
    }

    /// While this replica leads, no shorter pause of a running venue is an outage.
    pub fn call_an_outage_after(&mut self, pause_us: Micros) {
        self.view.least_outage_us = pause_us;
    }

    /// The cluster file now asks for the leader to be in this region, or wherever it is best placed.
    pub fn want_leader_in(&mut self, region: Option<u8>) {
        self.view.leader_region = region;
    }

    /// The cluster file now asks for this many shards.
    pub fn want_shards(&mut self, shards: u8) {
        self.view.layout.shards = shards;
    }

    fn handle(
        &mut self,
        now_us: Micros,
        from: NodeId,
        message: ToPrimary,
        out: &mut Outbox,
    ) -> Result<(), Halt> {
        match (from, message) {
            (NodeId::Primary(replica), ToPrimary::Vertex { difference, history }) => {
                match self.view.peers.decode(replica, &difference) {
                    Some(heard) if !self.view.forcing.is_held => self.receive(now_us, heard, history)?,
                    _ => {}
                }
            }
            (NodeId::Primary(replica), ToPrimary::Pace(pace_us)) => self.pace.hear(replica, pace_us),
            (NodeId::Primary(_), _) if self.view.forcing.is_held => {}
            (NodeId::Primary(asker), ToPrimary::NeedAnchors { after }) => {
                let whole = !matches!(self.role, Role::Following) || asker == self.view.chain.term().leader;
                let trading = self.is_trading() && self.waited_us(now_us) < self.view.timers.silence_us;
                let last = self.view.last_held();
                // An answer with nothing new would only bring the same request back at once.
                // While the last answer is still queued, the asker has only lost patience. It will ask again.
                if after < last && !out.queues().both(from).iter().any(|queue| queue.is_backed_up()) {
                    out.send(from, catch_up::answer(&self.view.chain, whole, trading, after..=last));
                }
            }
            (NodeId::Primary(source), ToPrimary::Anchors { term, base, committed, mut anchors }) => {
                anchors.iter().try_for_each(|it| upgrading::check(it))?;
                self.keep_older_anchors(&anchors);
                let skippable = self.skippable(now_us);
                let chain = &mut self.view.chain;
                let is_own = term.leader == self.view.me;
                let rest = anchors.extract_if(.., |it| is_own && it.id.index > committed).collect();
                let adoption = self.election.adoption().filter(|_| term == chain.term());
                if adoption.is_some() {
                    chain.adopt(Vec::new())?;
                }
                self.catch_up.receive(chain, (source, term), base..=committed, skippable, anchors)?;
                adoption.map_or(Ok(()), |adoption| adoption.receive(chain, rest))?;
            }
            (
                NodeId::Worker(replica, shard),
                ToPrimary::Receipts { incarnation, opened, pruned, starved, sync_us, watermark, lanes },
            ) if replica == self.view.me => {
                self.timing.note_receipts(now_us, &lanes);
                let holdings = &mut self.view.holdings;
                holdings.record(now_us, shard, incarnation, opened, &lanes);
                holdings.note_pruned(pruned);
                holdings.note_starved(shard, starved);
                holdings.note_sync(shard, sync_us);
                self.speaker.has_receipts |= holdings.note_watermark(shard, watermark) || !lanes.is_empty();
                if let Role::Leading(leader) = &mut self.role {
                    leader.note_arrivals(now_us, &lanes, &self.view);
                }
            }
            (NodeId::Worker(replica, _), ToPrimary::Arrived(lanes)) if replica == self.view.me => {
                if let Role::Leading(leader) = &mut self.role {
                    leader.note_arrivals(now_us, &lanes, &self.view);
                }
            }
            (NodeId::Worker(replica, shard), ToPrimary::Demand(demand)) if replica == self.view.me => {
                self.view.load.note_demand(now_us, shard, &demand);
                out.multicast(
                    self.workers().filter(|&worker| worker != from),
                    ToWorker::Demand(shard, demand),
                );
            }
            (NodeId::Executor(_), ToPrimary::SetClock(order)) => self.order_clock(now_us, order),
            (NodeId::Worker(replica, shard), ToPrimary::Load { backlog_ms, is_throttling })
                if replica == self.view.me =>
            {
                self.view.load.note_worker(shard, backlog_ms, is_throttling);
            }
            (NodeId::Worker(replica, shard), ToPrimary::Stopping) if replica == self.view.me => {
                self.view.holdings.note_stopping(shard);
            }
            (NodeId::Worker(replica, shard), ToPrimary::CanRun(rules)) if replica == self.view.me => {
                self.view.rules.workers.insert(shard, rules);
            }
            (NodeId::Executor(_), ToPrimary::Prepared(rules)) => self.view.rules.prepared = rules,
            (NodeId::Executor(_), ToPrimary::Borrowed(batches)) => {
                self.stand_in.keep(batches, &mut self.view, out)
            }
            (NodeId::Executor(_), ToPrimary::Ahead(anchor)) => self.salvage.note_snapshot(anchor),
            (NodeId::Executor(_), ToPrimary::NeedReadIndex { round }) => {
                self.read_index.ask(round, &self.view, out)
            }
            (NodeId::Primary(_), ToPrimary::NeedBallot { asker, round }) => {
                out.send(from, read_index::answer(asker, round, &self.view))
            }
            (
                NodeId::Primary(replica),
                ToPrimary::Ballot { asker, round, incarnation, standing, term, vote },
            ) => {
                // Another run of this replica counted its own rounds.
                if asker == self.view.incarnation {
                    self.read_index.hear(replica, round, Ballot { incarnation, standing, term, vote });
                }
            }
            (NodeId::Executor(_), ToPrimary::Follow { after }) => self.feed.follow(after),
            (
                NodeId::Executor(_),
                ToPrimary::Executed { index, height, header, snapshot, disk_low, done },
            ) => {
                self.view.load.note_done(now_us, done);
                self.view.outage.executed = height;
                self.feed.record(index, snapshot, disk_low);
                self.divergence.record(self.view.me, height, header)?;
            }
            _ => tracing::warn!(%from, "ignored a message that this peer should not send"),
        }
        Ok(())
    }

    fn receive(&mut self, now_us: Micros, heard: Heard, history: Bytes) -> Result<(), Halt> {
        heard.anchor.as_deref().map_or(Ok(()), upgrading::check)?;
        let (replica, reading) = (heard.author, heard.gossip.stamp_clock);
        let promising = heard.term.max(heard.gossip.promising);
        if promising > self.view.chain.term() {
            self.promise(now_us, promising);
        }
        let term = self.view.chain.term();
        let takes_anchors = self.takes_anchors(now_us);
        if let Some(anchor) = heard.anchor.as_deref().filter(|anchor| takes_anchors && anchor.id.term == term)
        {
            let proof = Proof { vertex: heard.link(), history };
            self.catch_up.offer(&mut self.view.chain, Arc::new(Anchor { proof, ..anchor.clone() }))?;
        }
        self.divergence.record(replica, heard.gossip.checkpoint.0, heard.gossip.checkpoint.1)?;
        if let Role::Leading(leader) = &mut self.role {
            leader.note_vertex(heard.vertex.clone());
        }
        self.view.trail.note(&heard.vertex, &self.view.timers);
        let is_leading = heard.vote.term == term && replica == term.leader;
        self.view.peers.record(now_us, heard);
        if is_leading {
            self.hear_time(now_us, reading);
        }
        Ok(())
    }

    /// They would gather in memory for as long as the log or the archive hangs. It fetches them afterwards, like one that was cut off.
    fn takes_anchors(&self, now_us: Micros) -> bool {
        !self.view.chain.is_disk_hung(now_us) && !self.view.is_left_behind
    }

    pub(crate) fn waited_us(&self, now_us: Micros) -> Micros {
        self.view.commits.waited_us(now_us, 0, &self.view.timers)
    }

    /// Workers that are neither needed nor wanted are told nothing, and idle until they are removed.
    fn shards(&self) -> impl Iterator<Item = Shard> + use<> {
        (0..self.view.holdings.needed.max(self.view.layout.shards)).map(Shard)
    }

    fn workers(&self) -> impl Iterator<Item = NodeId> + use<> {
        let me = self.view.me;
        self.shards().map(move |shard| NodeId::Worker(me, shard))
    }

    /// The blocks of a cold start hold nothing, and must not tell gateways that the venue trades.
    fn is_trading(&self) -> bool {
        self.view.standing == Standing::Active && self.view.chain.committed().start == Start::Warm
    }

    pub(crate) fn promise(&mut self, now_us: Micros, term: Term) {
        self.view.chain.promise(term);
        self.role = Role::Following;
        self.election.note_term(now_us, term);
        self.catch_up.note_term();
        self.view.commits.note_term();
    }

    pub(crate) fn vote_and_commit(&mut self, now_us: Micros) {
        self.timing.note_tip(now_us, &self.view);
        let is_led = !self.view.has_lost_its_leader(now_us);
        let View { chain, peers, holdings, .. } = &mut self.view;
        let term = chain.term();
        chain.accept_while(|custody, before, anchor| {
            holdings.grounds_to_vote(peers, term, custody, before, anchor).filter(|_| is_led)
        });
        if let Some(index) = self.view.late_commit() {
            self.view.chain.commit_late(index);
        }
        let committed = self.view.newest_committed();
        self.view.chain.commit(committed);
        self.view.holdings.follow(&self.view.chain);
        self.view.load.note_dealt(self.view.holdings.dealt);
        let heights = self.view.chain.committed().height..=self.view.chain.tip().height;
        self.sealed_us.retain(|height, _| heights.contains(height));
        let on_its_way_us = self.view.layout.round_trip_us(self.view.me, term.leader) / 2;
        self.sealed_us.entry(*heights.end()).or_insert_with(|| {
            self.capacity.note_seal(now_us);
            now_us.saturating_sub(on_its_way_us)
        });
        if self.view.commits.follow(now_us, &self.view.chain) {
            self.election.note_commit();
        }
        self.view.measure(now_us);
    }

    /// A replica counts again once the others have committed its new incarnation, and its disks hold
    /// all that was committed up to there: whatever an earlier incarnation vouched for is in that. Its
    /// executor need not have run it yet, so a cold start waits for the first to finish, not the fourth.
    fn rejoin(&mut self) -> Result<(), Halt> {
        if losses::is_struck_out(&self.view) {
            tracing::warn!("struck out while it was out of reach; rejoining");
            self.role = Role::Following;
            self.reincarnate(self.view.standing.after_a_strike());
        }
        let view = &mut self.view;
        let committed = view.chain.committed();
        if committed.members[view.me.index()] != view.incarnation {
            return match self.joined {
                Some(_) => {
                    Err(Halt::Unsafe(format!("another process has taken over as replica {}", view.me)))
                }
                None => Ok(()),
            };
        }
        let joined = self.joined.get_or_insert_with(|| committed.clone());
        // Batches below the base have gone into snapshots.
        let target = if joined.id.index < view.chain.base().id.index { view.chain.base() } else { joined };
        // The anchor that ends the old rules has the time of the stop, which the clock must not run on from.
        if view.standing != Standing::Active
            && (committed.rules >= Rules::CURRENT || committed.id.index == 0)
            && view.chain.synced().1 >= target.id
            && (view.holdings.missing(target) == 0
                && self.feed.snapshot() >= view.holdings.replay_floor(&view.chain)
                || Bug::RejoinWithoutBatches.is_planted())
        {
            // If four could trade while their disks still said otherwise, a power cut would leave no cold start.
            view.chain.note_caught_up();
            if view.chain.is_trusted() {
                view.standing = Standing::Active;
                tracing::info!(height = view.chain.committed().height.0, "caught up");
            }
        }
        Ok(())
    }

    /// Carries on as if restarted on a damaged disk that ends before the anchor at `index`.
    pub(crate) fn retract(&mut self, index: u64) {
        let view = &mut self.view;
        if index <= view.chain.committed().id.index {
            view.commits = Commits::default();
        }
        view.chain.distrust();
        view.chain.retract(index);
        view.holdings.follow(&view.chain);
        self.reincarnate(Standing::Blank);
    }

    pub(crate) fn reincarnate(&mut self, standing: Standing) {
        let view = &mut self.view;
        // The first was drawn at random, so no other run has had the next one either.
        view.incarnation = Incarnation(view.incarnation.0.wrapping_add(1).max(1));
        view.peers.reincarnate(view.incarnation);
        (view.standing, self.joined) = (standing, None);
    }

    /// Steps down, promises, takes office or hands over.
    fn elect(&mut self, now_us: Micros, out: &mut Outbox) {
        if self.election.resign(now_us, &self.view) && !matches!(self.role, Role::Following) {
            tracing::warn!(term = self.view.chain.term().number, "stepping down: no anchor is committing");
            self.role = Role::Following;
            if let Some(index) =
                stranded::first(now_us, &self.view).filter(|_| !Bug::KeepStrandedVotes.is_planted())
            {
                tracing::warn!(
                    index,
                    "a worker has lost batches that no other holds; taking back the votes for them"
                );
                self.retract(index);
            }
        }
        if let Some(start) = self.election.count(now_us, &self.view) {
            tracing::info!(term = self.view.chain.term().number, ?start, "leading");
            self.election.note_win(now_us);
            if start != Start::Warm {
                let (epoch, start) = (self.view.chain.tip().height.epoch(), self.view.chain.term().number);
                self.stamp_clock.set(now_us, Reading { epoch, start, ..Reading::default() });
            }
            let sealed_us = self.sealed_us.get(&self.view.chain.tip().height).copied().unwrap_or(now_us);
            self.capacity.take_over(self.view.chain.tip().seal.capacity);
            self.role = Role::Leading(Box::new(Leader::new(now_us, sealed_us, start, &self.view)));
            self.progress_due_us = now_us;
            catch_up::offer_the_tail(now_us, &self.view, out);
        } else if let Some(term) = self.election.next_term(now_us, &self.view) {
            tracing::info!(term = term.number, leader = %term.leader, "promising");
            self.promise(now_us, term);
        }
        // A successor would have to force the start again.
        if let Role::Leading(leader) = &self.role
            && self.view.chain.tip().start != Start::Forced
            && let Some(successor) = self.election.better_placed(now_us, &self.view)
            && leader.can_leave(now_us, &self.view)
        {
            tracing::info!(%successor, "handing over to a replica that is better placed");
            self.election.note_handover(successor);
            self.role = Role::HandingOver(successor);
        }
    }

    fn inform_workers(&self, now_us: Micros, out: &mut Outbox) {
        let view = &self.view;
        let base = self.is_base_covered().then(|| &**view.chain.base());
        let lanes = view.holdings.lanes(&view.chain, base, &view.peers);
        for shard in self.shards() {
            let progress = Progress {
                shards: view.holdings.dealt,
                base: base.map_or(0, |base| base.id.index),
                committed: view.chain.committed().id.index,
                time: view.chain.committed().time,
                stamp_clock: self.stamp_clock.read(now_us),
                reached: self.reached,
                idle_us: self.waited_us(now_us),
                round_trip_us: view.timers.round_trip_us,
                lane_patience_us: view.chain.tip().constants.lane_patience_us,
                leading: matches!(self.role, Role::Leading(_)),
                capacity: view.chain.committed().seal.capacity,
                active: view.standing == Standing::Active,
                cut_off: self.is_cut_off,
                front: view.peers.front(now_us, shard),
                lanes: lanes.values().filter(|lane| lane.lane.shard == shard).copied().collect(),
            };
            out.send(NodeId::Worker(view.me, shard), ToWorker::Progress(Box::new(progress)));
        }
        if view.rules.required > Rules::UNPROVEN {
            out.multicast(self.workers(), ToWorker::Require(view.rules.required));
        }
        if view.narrowness.venues_us > 0 {
            out.multicast(self.workers(), ToWorker::Pace(view.narrowness.venues_us));
        }
    }
}

impl Drain for Primary {
    fn drain(&mut self, now_us: Micros) -> bool {
        self.election.note_stopping();
        self.view.chain.term().leader != self.view.me || self.election.suspects(now_us, &self.view)
    }
}

impl Machine for Primary {
    fn handle_message(&mut self, now: Now, from: NodeId, message: Message, out: &mut Outbox) {
        if let Message::Primary(message) = message
            && let Err(halt) = self.handle(now.mono_us, from, message, out)
        {
            self.halt = Some(halt);
        }
    }

    fn handle_link(&mut self, now: Now, peer: NodeId, up: bool, out: &mut Outbox) {
        match peer {
            NodeId::Primary(replica) => {
                if replica == self.view.chain.term().leader {
                    self.view.last_votes_until_us =
                        (!up).then_some(now.mono_us + self.view.timers.heartbeat_us);
                }
                self.view.peers.set_link(replica, up);
                self.catch_up.note_link(replica);
                self.speaker.start_afresh();
                self.pace.note_link(replica, out);
            }
            NodeId::Worker(replica, shard) if replica == self.view.me => {
                self.view.holdings.forget(shard);
                self.view.rules.workers.remove(&shard);
                self.view.load.note_worker(shard, 0, false);
                let held =
                    self.view.chain.custody().batches().filter(|batch| up && batch.lane.shard == shard);
                held.for_each(|batch| out.send(peer, ToWorker::Returned(batch.clone())));
            }
            NodeId::Executor(_) => self.feed.stop(),
            _ => {}
        }
    }

    fn poll(&mut self, now: Now, out: &mut Outbox) -> Result<Micros, Halt> {
        let now_us = now.mono_us;
        if let Some(halt) = self.halt.take() {
            return Err(halt);
        }
        self.view.pace_us = out.pace_us(self.view.timers.pace_us).max(self.view.narrowness.pace_us);
        self.view.stalls.note_poll(now_us, self.view.timers.heartbeat_us);
        if !std::mem::replace(&mut self.dialled, true) {
            self.view.commits = Commits::new(now_us, &self.view.chain);
            (0..self.view.me.0).for_each(|replica| out.dial(NodeId::Primary(ReplicaId(replica))));
        }
        self.view.forcing.is_held = forcing::hindrance(&self.view).is_some();
        if self.view.forcing.is_held {
            return Ok(now_us + self.view.timers.heartbeat_us);
        }
        self.view.chain.collect_syncs()?;
        self.vote_and_commit(now_us);
        self.require_rules(out);
        self.rejoin()?;
        self.salvage(now_us);
        let floor = self.snapshot_needed();
        self.watch_blocks(now_us);
        // However few anchors an executor has left to run, it may have given their outcomes before it restarted.
        let replayed = self.has_replayed();
        let trading = self.is_trading() && replayed;
        while let Some(mut message) = self.feed.next(now_us, &self.view, floor, trading) {
            if let ToExecutor::Committed { anchors, waits, .. } = &mut message {
                *waits = self.timing.waits(now_us, self.view.me, anchors);
            }
            out.send(NodeId::Executor(self.view.me), message);
        }
        if let Some(message) = self.read_index.poll(&self.view) {
            out.send(NodeId::Executor(self.view.me), message);
        }
        // A replay after a restart is no sign of load, and no gateway waits for it.
        self.view.load.note_backlog(self.feed.backlog_us(now_us).filter(|_| replayed));
        self.elect(now_us, out);
        if let Role::Leading(leader) = &mut self.role {
            leader.note_outage(now_us, &self.view);
        }
        let mut wake_us = self.speak(now, out);
        if let Some(adoption) = self.election.adoption() {
            adoption.ask(now_us, &self.view, out);
        }
        match &self.role {
            Role::Following if self.takes_anchors(now_us) => {
                self.catch_up.ask(now_us, &self.view, self.skippable(now_us), out)
            }
            Role::Leading(leader) => wake_us = wake_us.min(leader.wake_us(now_us, &self.view)),
            Role::Following | Role::HandingOver(_) => {}
        }
        self.stand_in.ask(now_us, &self.view, out);
        let is_cut_off = self.view.peers.is_cut_off(now_us, self.view.stalls.woke_us());
        if std::mem::replace(&mut self.is_cut_off, is_cut_off) != is_cut_off || now_us >= self.progress_due_us
        {
            self.progress_due_us = now_us + self.view.timers.heartbeat_us;
            let View { chain, rules, .. } = &self.view;
            self.view.narrowness = self.pace.watch(now_us, chain.term().leader, rules.required, out);
            self.view.heavy_backlog = self.heavy_lanes.follow(now_us, &self.view);
            self.prune(now_us);
            self.ask_for_older_anchors(now_us, out);
            self.election.note_holdings(now_us, &self.view);
            self.watch_shards(now_us);
            losses::watch(now_us, &mut self.view);
            self.keep_time(now);
            if !matches!(self.role, Role::Leading(_)) {
                self.capacity
                    .step(now_us, load::of_venue(now_us, self.view.quorum_pressure(now_us), 0, &self.view));
            }
            self.inform_workers(now_us, out);
        }
        if !self.view.awaits_a_seal() {
            self.view.chain.sync();
        }
        let sync_us = self.view.chain.time_syncs(now_us, self.view.stalls.woke_us());
        self.view.sync_us = sync_us.max(self.view.holdings.sync_us());
        let wake_us = wake_us.min(self.progress_due_us).min(self.election.wake_us(now_us, &self.view));
        self.view.stalls.expect_poll(wake_us);
        Ok(wake_us)
    }

    fn status(&self, now: Now) -> Status {
        self.report(now.mono_us)
    }
}
