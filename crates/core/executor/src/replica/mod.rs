//! A replica's feed: committed anchors from its primary, joined with the batches that they name.
//!
//! An executor answers nothing while it catches up. It serves from when it is within 50 anchors of the newest
//! until it is 1,500 behind.

mod lanes;
mod reserve;
mod source;
mod timing;

use std::collections::BTreeSet;
use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;

use tidewater_dag::{batches, moved};
use tidewater_engine::Engine;
use tidewater_runner::{Job, Runner};
use tidewater_types::batch::{Batch, LaneId, LaneKind, Tip};
use tidewater_types::dag::Anchor;
use tidewater_types::machine::{Context, Outbox, Status};
use tidewater_types::peer::{Bill, Done, SETTINGS_HOLD_US, Step, Stored, ToExecutor, ToPrimary, ToWorker};
use tidewater_types::seal::Rules;
use tidewater_types::venue::Layout;
use tidewater_types::{Micros, NodeId, ReplicaId, Shard};

use self::lanes::Lanes;
use self::reserve::Reserve;
use self::source::Source;
use self::timing::Timing;
use crate::feed::Feed;

/// Serving starts within the first of these many anchors of the newest, and stops beyond the second.
/// The distance between them keeps a busy executor from flapping.
const NEAR_ANCHORS: u64 = 50;
const FAR_ANCHORS: u64 = 1_500;
/// How often a blocked executor looks at its requests.
const RETRY_US: Micros = 2_000;
/// Batches of this size take about a tenth of a millisecond to run.
const WAIT_BYTES: usize = 8 << 10;

pub struct ReplicaFeed {
    replica: ReplicaId,
    layout: Layout,
    /// Committed anchors that have not run. The primary's window bounds them.
    anchors: VecDeque<Arc<Anchor>>,
    /// The anchor before those.
    taken: Arc<Anchor>,
    newest: u64,
    active: bool,
    caught_up: bool,
    lanes: Lanes,
    /// The lanes of which the primary awaits batches, each with the worker that has been asked.
    borrowing: BTreeSet<(LaneId, NodeId)>,
    /// By shard.
    sources: Vec<Source>,
    /// Since when the next anchor has lacked batches, with none of them arriving.
    blocked_us: Option<Micros>,
    /// A snapshot is the only way past this anchor.
    impassable: u64,
    /// The anchor and the snapshot that the primary last heard of.
    reported: Option<(u64, Stored)>,
    disk_low: bool,
    done: Done,
    /// A bit for each of its own workers whose disk was nearly full when it last spoke.
    low_workers: u64,
    reserve: Reserve,
    /// The version of the policy that the workers have been sent, and the limit on its capacity. Each engine counts afresh.
    policy_sent: Option<(Rules, u64, Option<u32>)>,
    /// When they are next told that it still holds.
    confirm_at_us: Micros,
    timing: Timing,
}

impl ReplicaFeed {
    pub fn new(replica: ReplicaId, layout: Layout, anchor: Arc<Anchor>, low_workers: u64) -> Self {
        Self {
            replica,
            anchors: VecDeque::new(),
            newest: 0,
            active: false,
            caught_up: false,
            lanes: Lanes::new(&anchor.cut),
            sources: (0..anchor.cut.shards())
                .map(|shard| Source::new(replica, Shard(shard), &layout))
                .collect(),
            taken: anchor,
            borrowing: BTreeSet::new(),
            blocked_us: None,
            impassable: 0,
            reported: None,
            disk_low: false,
            done: Done::default(),
            low_workers,
            reserve: Reserve::default(),
            policy_sent: None,
            confirm_at_us: 0,
            timing: Timing::default(),
            layout,
        }
    }

    fn primary(&self) -> NodeId {
        NodeId::Primary(self.replica)
    }

    fn received(&self) -> u64 {
        self.anchors.back().unwrap_or(&self.taken).id.index
    }

    fn lag(&self) -> u64 {
        self.newest.saturating_sub(self.taken.id.index)
    }

    fn follow(&mut self, out: &mut Outbox) {
        out.send(self.primary(), ToPrimary::Follow { after: self.received() });
        self.reported = None;
    }

    /// Keeps a source for each shard of the next anchor.
    fn follow_shards(&mut self, out: &mut Outbox) {
        let shards = self.anchors.front().unwrap_or(&self.taken).cut.shards();
        self.low_workers &= !u64::MAX.unbounded_shl(shards.into());
        while let Some(dropped) = self.sources.pop_if(|last| last.shard.0 >= shards) {
            self.lanes.forget_requests(dropped.shard);
            dropped.workers.into_iter().for_each(|worker| out.hang_up(worker));
        }
        for shard in self.sources.len() as u8..shards {
            let source = Source::new(self.replica, Shard(shard), &self.layout);
            source.workers.iter().for_each(|&worker| out.dial(worker));
            self.sources.push(source);
        }
    }

    /// Fetches ahead as far as the anchors reach, and leaves sources that hold up the next one.
    fn fetch(&mut self, context: &mut Context) {
        let Some(next) = self.anchors.front() else { return };
        let mut blocking = vec![false; self.sources.len()];
        for (lane, tip) in moved(&self.taken, next) {
            blocking[usize::from(lane.shard.0)] |= !self.lanes.holds(lane, tip);
        }
        for (source, &blocking) in self.sources.iter_mut().zip(&blocking) {
            if source.watch(blocking, self.caught_up, context) {
                self.lanes.forget_requests(source.shard);
            }
        }
        // Batches are streamed to an executor that keeps up, so it asks only once an anchor lacks one.
        let asks = !self.caught_up || blocking.contains(&true);
        for (lane, tip) in next.cut.lanes().take_while(|_| asks) {
            let until = furthest(&self.anchors, lane).unwrap_or(tip).seq;
            if let Some((from, to)) = self.lanes.request(lane, until, context.now_us) {
                let worker = self.sources[usize::from(lane.shard.0)].worker();
                context.out.send(worker, ToWorker::Fetch { lane, from, to });
            }
        }
        if blocking.contains(&true) {
            // Long enough to have tried every replica's worker.
            let patience_us = 500_000 + 12 * self.layout.longest_round_trip_us();
            if context.now_us >= *self.blocked_us.get_or_insert(context.now_us) + patience_us {
                self.impassable = self.impassable.max(next.id.index);
            }
        }
    }

    fn inform_workers(&mut self, engine: &Engine, anchor: &Anchor, context: &mut Context) {
        let workers = self.sources.iter().map(|source| NodeId::Worker(self.replica, source.shard));
        let limit = self.reserve.capacity(engine.resting_orders());
        let version = Some((engine.rules(), engine.policy_version(), limit));
        if mem::replace(&mut self.policy_sent, version) != version {
            context.out.multicast(workers.clone(), reserve::limited(engine.policy(), limit, engine.rules()));
            context.out.multicast(workers.clone(), ToWorker::Restrictions(engine.restrictions()));
        }
        if context.now_us >= self.confirm_at_us {
            self.confirm_at_us = context.now_us + SETTINGS_HOLD_US;
            context.out.multicast(workers, ToWorker::SettingsHold(anchor.time));
        }
    }

    fn send_bills(&self, bills: &[Bill], cut_level_per_s: Option<u32>, out: &mut Outbox) {
        for shard in (0..self.taken.dealt()).map(Shard) {
            let is_its = |bill: &&Bill| bill.holder.shard(self.taken.dealt()) == shard;
            let its: Vec<Bill> = bills.iter().filter(is_its).copied().collect();
            if !its.is_empty() {
                out.send(NodeId::Worker(self.replica, shard), ToWorker::Bills(its));
            }
            if let Some(level_per_s) = cut_level_per_s {
                out.send(NodeId::Worker(self.replica, shard), ToWorker::TakesCut { level_per_s });
            }
        }
    }

    fn report(&mut self, runner: &Runner, snapshot: Stored, out: &mut Outbox) {
        let (index, height) = (runner.anchor.id.index, runner.anchor.height);
        // The leader paces the heavy lanes by how long anchors wait here, so each one is reported.
        if self.reported.replace((index, snapshot)) != Some((index, snapshot)) {
            let header = runner.header().digest();
            out.send(
                self.primary(),
                ToPrimary::Executed {
                    index,
                    height,
                    header,
                    snapshot,
                    disk_low: self.disk_low,
                    done: Done { lacked_us: self.timing.lacked_us(), ..self.done },
                },
            );
        }
    }
}

/// How far `anchors` take a lane that the first of them names. A lane ends when its worker restarts, and
/// the rest of it must still be read ahead, or each anchor would cost a round trip.
fn furthest(anchors: &VecDeque<Arc<Anchor>>, lane: LaneId) -> Option<Tip> {
    let tip = |anchor: &Arc<Anchor>| anchor.cut.tip(lane);
    anchors.back().and_then(tip).or_else(|| {
        let naming = anchors.partition_point(|anchor| tip(anchor).is_some());
        tip(&anchors[naming.checked_sub(1)?])
    })
}

impl Feed for ReplicaFeed {
    fn dials(&self) -> Vec<NodeId> {
        // Idle links cost next to nothing, and make a change of source one message instead of a handshake.
        let workers = self.sources.iter().flat_map(|source| source.workers.iter().copied());
        let executors = ReplicaId::all().take(self.replica.index()).map(NodeId::Executor);
        workers.chain(executors).chain([self.primary()]).collect()
    }

    fn handle_message(&mut self, from: NodeId, message: ToExecutor, context: &mut Context) {
        let now_us = context.now_us;
        match (from, message) {
            (NodeId::Worker(replica, shard), ToExecutor::DiskLow(is_low)) if replica == self.replica => {
                self.low_workers = self.low_workers & !(1 << shard.0) | u64::from(is_low) << shard.0;
            }
            (NodeId::Primary(_), ToExecutor::Committed { anchors, newest, active, waits }) => {
                if self.caught_up {
                    self.timing.commit(now_us, waits);
                }
                (self.newest, self.active) = (newest, active);
                if newest < self.taken.id.index {
                    context.out.send(from, ToPrimary::Ahead(self.taken.clone()));
                }
                // A forced start may take back anchors whose batches nobody has.
                while self.anchors.pop_back_if(|last| last.id.index > newest).is_some() {
                    (self.impassable, self.blocked_us) = (0, None);
                }
                for anchor in anchors {
                    // Anchors that answer an earlier `Follow` may still be on their way.
                    if anchor.id.index == self.received() + 1 {
                        self.anchors.push_back(anchor);
                    }
                }
            }
            (NodeId::Primary(_), ToExecutor::NeedSnapshot { base }) if base > self.received() => {
                self.impassable = self.impassable.max(base);
                (self.newest, self.active) = (self.newest.max(base), false);
            }
            // Anchors that crossed with `Follow` have filled the gap, but the primary has stopped sending.
            (NodeId::Primary(_), ToExecutor::NeedSnapshot { .. }) => self.follow(context.out),
            (NodeId::Worker(sender, shard), ToExecutor::Batches(batches)) => {
                let committed = &self.anchors.back().unwrap_or(&self.taken).cut;
                let is_news = |it: &Batch| committed.tip(it.lane).is_none_or(|tip| tip.seq < it.tip.seq);
                // Until this executor has caught up, its own worker probably has not either.
                let is_current =
                    self.caught_up && batches.iter().any(|it| it.lane.replica != sender && is_news(it));
                let mut helped = false;
                batches.into_iter().for_each(|batch| helped |= self.lanes.offer(batch, now_us));
                // A snapshot is no way round a link that is only slow.
                self.blocked_us.take_if(|_| helped);
                let Some(source) = self.sources.get_mut(usize::from(shard.0)) else { return };
                if is_current && source.note_current(from, context) {
                    self.lanes.forget_requests(shard);
                }
            }
            (NodeId::Primary(_), ToExecutor::Borrow { holder, lane, from, to }) => {
                let worker = NodeId::Worker(holder, lane.shard);
                // One that has been asked will answer once its link has room.
                if self.borrowing.insert((lane, worker)) {
                    context.out.send(worker, ToWorker::Fetch { lane, from, to });
                }
            }
            (NodeId::Worker(_, shard), ToExecutor::Fetched { lane, batches }) => {
                if self.borrowing.remove(&(lane, from)) {
                    context.out.send(self.primary(), ToPrimary::Borrowed(batches.clone()));
                }
                let Some(source) = self.sources.get_mut(usize::from(shard.0)) else { return };
                let awaited = self.lanes.is_awaited(lane);
                if self.lanes.fetched(lane, batches, now_us) {
                    source.made_progress();
                    // Reading ahead in other lanes can go on for ever while one batch is gone for good.
                    self.blocked_us.take_if(|_| awaited);
                } else {
                    source.note_lack(from);
                }
            }
            _ => {}
        }
    }

    fn handle_link(&mut self, peer: NodeId, up: bool, context: &mut Context) {
        match peer {
            NodeId::Primary(_) if up => self.follow(context.out),
            NodeId::Primary(_) => {
                self.active = false;
                self.timing.lose_primary();
            }
            NodeId::Worker(replica, shard) => {
                self.borrowing.retain(|&(_, worker)| worker != peer);
                if let Some(source) = self.sources.get_mut(usize::from(shard.0))
                    && source.handle_link(peer, up, context)
                {
                    self.lanes.forget_requests(shard);
                }
                if up && replica == self.replica {
                    self.policy_sent = None;
                }
            }
            _ => {}
        }
    }

    fn next_job(&mut self) -> Option<Job> {
        let next = self.anchors.front()?;
        if !moved(&self.taken, next).all(|(lane, tip)| self.lanes.holds(lane, tip)) {
            self.timing.lack_batches();
            return None;
        }
        let anchor = self.anchors.pop_front()?;
        let (mut steps, mut quiet) = (VecDeque::from([Step::Advance(anchor.time)]), 0);
        for (lane, tip) in batches(&self.taken, &anchor) {
            let first = steps.len();
            steps.extend(self.lanes.take(lane, tip).filter(|body| !body.is_empty()).map(Step::Apply));
            if lane.replica == self.replica {
                self.timing.start_lane(anchor.id.index, lane, &steps, first);
            }
            if lane.kind == LaneKind::Cancels {
                quiet = steps.len();
            }
        }
        self.timing.start(anchor.id.index, steps.len());
        // An extra turn of the loop is worth its cost only if it spares quiet cancels a wait.
        let urgent = steps.range(quiet..).map(Step::bytes).sum::<usize>() > WAIT_BYTES;
        self.reserve.note(&anchor, || steps.iter().map(Step::bytes).sum());
        self.taken = anchor.clone();
        self.blocked_us = None;
        self.sources.iter_mut().for_each(Source::made_progress);
        Some(Job { steps, quiet, urgent, anchor, expected: None, dag: None })
    }

    fn poll(&mut self, runner: &mut Runner, snapshot: Stored, context: &mut Context) -> Micros {
        self.caught_up = self.active
            && runner.draft.is_none()
            && self.lag() <= if self.caught_up { FAR_ANCHORS } else { NEAR_ANCHORS };
        self.lanes.drop_ended(&self.taken.cut, context.now_us);
        self.follow_shards(context.out);
        self.fetch(context);
        self.report(runner, snapshot, context.out);
        if let Some(engine) = runner.engine.live_mut() {
            if let Some(order) = engine.take_clock_order().filter(|_| self.caught_up) {
                context.out.send(self.primary(), ToPrimary::SetClock(order));
            }
            // News from the past would be worse than what the workers have.
            let (bills, cut_level_per_s) = (engine.take_bills(), engine.take_cut_level_per_s());
            if self.caught_up {
                self.inform_workers(engine, &runner.anchor, context);
                self.send_bills(&bills, cut_level_per_s, context.out);
            }
        }
        if self.anchors.is_empty() { Micros::MAX } else { context.now_us + RETRY_US }
    }

    fn note_time(&mut self, now_us: Micros, steps_left: usize) {
        self.timing.note_time(now_us, steps_left);
    }

    fn set_disk_low(&mut self, is_low: bool) {
        let is_low = is_low || self.low_workers != 0;
        if mem::replace(&mut self.disk_low, is_low) != is_low {
            self.reported = None;
        }
    }

    fn set_done(&mut self, done: Done) {
        self.done = done;
    }

    fn low_workers(&self) -> u64 {
        self.low_workers
    }

    fn needs_snapshot(&self) -> Option<u64> {
        (self.impassable > self.taken.id.index).then_some(self.impassable)
    }

    fn restart(&mut self, runner: &Runner, context: &mut Context) {
        self.taken = runner.anchor.clone();
        self.anchors.retain(|anchor| anchor.id.index > runner.anchor.id.index);
        self.lanes = Lanes::new(&self.taken.cut);
        self.blocked_us = None;
        self.policy_sent = None;
        self.follow(context.out);
    }

    fn is_caught_up(&self) -> bool {
        self.caught_up
    }

    fn describe(&self, status: &mut Status) {
        self.timing.report(status);
        status.add("lag_anchors", &[], self.lag() as f64);
        status.add("cached_batch_bytes", &[], self.lanes.bytes() as f64);
        for source in &self.sources {
            let shard = source.shard.to_string();
            status.add("source_changes_total", &[("shard", &shard)], source.changes as f64);
        }
        status.waiting_for = (!self.caught_up).then(|| match self.lag() {
            0..=NEAR_ANCHORS => "its primary to catch up".to_owned(),
            lag if self.blocked_us.is_some() => format!("batches, with {lag} anchors to run"),
            lag => format!("{lag} anchors to run"),
        });
    }
}
