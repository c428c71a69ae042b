//! The machine that joins the parts.

mod doubtful;
mod machine;
mod upgrading;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use tidewater_archivist::{
    Archivist, Borrowed, Conditions, Event, Forks, HEAVY_PER_S, Loaded, Queue, Report, Request, Start,
};
use tidewater_engine::Shortcuts;
use tidewater_policy::timers::Timers;
use tidewater_runner::{Progress, Runner, Sealed};
use tidewater_types::block::{Block, BlockHeader};
use tidewater_types::disk::Disk;
use tidewater_types::machine::{Context, Halt, Links, Outbox};
use tidewater_types::peer::{Done, Position, Replay, ToExecutor, ToGateway};
use tidewater_types::query::QueryError;
use tidewater_types::seal::Rules;
use tidewater_types::seal::Seal;
use tidewater_types::venue::{Genesis, Layout};
use tidewater_types::{Epoch, Micros, NodeId, REPLICAS, ReplicaId};

use crate::Retention;
use crate::catch_up::{CatchUp, Step};
use crate::doubt::Doubt;
use crate::feed::Feed;
use crate::follower::FollowerFeed;
use crate::replica::ReplicaFeed;
use crate::reruns::Reruns;
use crate::schedule::Schedule;
use crate::serve::{Confirmations, Heartbeats, Notices, Reader, Recent, Refusals, Requests, Streams};
use crate::surge::Surge;
use crate::time_spent::TimeSpent;

/// The longest time between two polls, and so the grain of the feeds' timeouts.
const PACES_PER_TICK: u64 = 5;
/// A poll stops after this many entries, about a millisecond's work, so that what it has to say goes out.
const ENTRIES_PER_POLL: usize = 2_048;
/// The status shows the state hashes of a few round heights, so that those of different nodes overlap.
const SHOWN_HASHES: usize = 8;
const SHOWN_EVERY_BLOCKS: u64 = 16;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Role {
    Replica(ReplicaId),
    /// `upstreams` are executors or other followers, best first.
    Follower {
        upstreams: Vec<NodeId>,
    },
}

pub struct Executor {
    layout: Layout,
    links: Links,
    dialled: bool,
    is_draining: bool,
    feed: Box<dyn Feed>,
    runner: Runner,
    shortcuts: Shortcuts,
    /// To the archivist, with what it last said and what it was last told.
    queue: Queue,
    report: Report,
    conditions: Conditions,
    /// See [`ToExecutor::InputAwaited`].
    awaited_input: Option<u64>,
    reruns: Reruns,
    schedule: Schedule,
    /// From a replica's jump to a peer's snapshot until it has caught up.
    catch_up: Option<CatchUp>,
    /// `None` on a follower, whose blocks come with their headers and so leave no doubt.
    replica: Option<ReplicaId>,
    doubt: Option<Doubt>,
    restored_into: Epoch,
    /// As the links have been told.
    required_rules: Rules,
    surge: Surge,
    time_spent: TimeSpent,
    notices: Notices,
    refusals: Refusals,
    requests: Requests,
    confirmations: Confirmations,
    blocks: Recent<Block>,
    replays: Recent<Arc<Replay>>,
    block_streams: Streams<Block>,
    replay_streams: Streams<Arc<Replay>>,
    heartbeats: Heartbeats,
    shown: VecDeque<BlockHeader>,
    executed: u64,
    duplicates: u64,
}

impl Executor {
    /// Starts from the newest whole snapshot on `disk`, which only the archivist uses from then on.
    pub fn open(
        role: Role,
        layout: Layout,
        genesis: &Genesis,
        retention: Retention,
        disk: Box<dyn Disk>,
    ) -> io::Result<(Self, Archivist)> {
        let every_ms = retention.snapshot_every_ms;
        let offset_ms = match &role {
            _ if !(1..=60_000).contains(&every_ms) => {
                return Err(io::Error::other("snapshot_every_ms must be from 1 to 60000"));
            }
            Role::Follower { upstreams } if upstreams.is_empty() => {
                return Err(io::Error::other("a follower needs at least one upstream"));
            }
            Role::Follower { .. } => every_ms / (2 * REPLICAS as u64),
            // Neighbours take turns far apart, so a restart without one region still finds a recent snapshot.
            Role::Replica(replica) => {
                every_ms * (3 * u64::from(replica.0) % REPLICAS as u64) / REPLICAS as u64
            }
        };
        let peers = match &role {
            Role::Replica(replica) => {
                layout.nearest(*replica).into_iter().skip(1).map(NodeId::Executor).collect()
            }
            Role::Follower { upstreams } => upstreams.clone(),
        };
        let (archivist, Start { runner, is_stored, low_disks, queue }) =
            Archivist::open(disk, &layout, genesis, retention, peers)?;
        let replica = match role {
            Role::Replica(replica) => Some(replica),
            Role::Follower { .. } => None,
        };
        let archivist =
            replica.into_iter().fold(archivist, |it, me| it.with_indexers(me, &layout, HEAVY_PER_S));
        let feed: Box<dyn Feed> = match role {
            Role::Replica(replica) => {
                Box::new(ReplicaFeed::new(replica, layout.clone(), runner.anchor.clone(), low_disks.workers))
            }
            Role::Follower { upstreams } => Box::new(FollowerFeed::new(upstreams, &layout, &runner)),
        };
        let mut blocks = Recent::default();
        blocks.expect_readers();
        let executor = Self {
            refusals: Refusals::default(),
            confirmations: Confirmations::new(Timers::of(&layout)),
            layout,
            queue,
            report: Report { is_disk_low: low_disks.archive, ..Report::default() },
            conditions: Conditions::default(),
            awaited_input: None,
            reruns: Reruns::default(),
            schedule: Schedule::new(every_ms, offset_ms, is_stored.then_some(&runner.anchor)),
            catch_up: None,
            replica,
            doubt: None,
            restored_into: Epoch(0),
            required_rules: Rules::UNPROVEN,
            links: Links::new(),
            dialled: false,
            is_draining: false,
            feed,
            runner,
            shortcuts: Shortcuts::default(),
            surge: Surge::default(),
            time_spent: TimeSpent::default(),
            notices: Notices::default(),
            requests: Requests::new(),
            blocks,
            replays: Recent::default(),
            block_streams: Streams::new(),
            replay_streams: Streams::new(),
            heartbeats: Heartbeats::default(),
            shown: VecDeque::new(),
            executed: 0,
            duplicates: 0,
        };
        Ok((executor, archivist))
    }

    /// The epoch of the operator's last restore. Only a block before it may be made without its header: see `doubt`.
    pub fn restored_into(mut self, epoch: Epoch) -> Self {
        self.restored_into = epoch;
        self
    }

    /// For tests, which compare engines that take different ones.
    pub fn with_shortcuts(self, shortcuts: Shortcuts) -> Self {
        Self { shortcuts, ..self }
    }

    /// Whether the archivist has been sent anything since the last call, and so must be polled.
    pub fn take_has_sent(&mut self) -> bool {
        self.queue.take_has_sent()
    }

    /// Tells it when a poll ended, so that the work of that poll is timed. Otherwise it seems to last until the next.
    pub fn note_time(&mut self, now_us: Micros) {
        self.feed.note_time(now_us, self.runner.steps_left());
        self.time_spent.end_poll(now_us);
    }

    /// The newest sealed block.
    pub fn header(&self) -> BlockHeader {
        self.runner.header()
    }

    /// Old rules only replay.
    fn is_serving(&self) -> bool {
        self.feed.is_caught_up() && self.runner.engine.live().is_some_and(|it| it.rules() >= Rules::CURRENT)
    }

    /// Runs committed work for a short while, and says whether more may be ready.
    fn execute(&mut self, now_us: Micros, out: &mut Outbox) -> Result<bool, Halt> {
        // A snapshot, or a change of rules, brings another engine.
        self.runner.engine.live_mut().into_iter().for_each(|engine| engine.set_shortcuts(self.shortcuts));
        let (mut work, mut sealed) = (0, None);
        let more = loop {
            let mut notify = |gateway, notice, quiet| self.notices.push(gateway, notice, quiet);
            let steps_done = self.runner.steps_between_jobs().unwrap_or(0);
            let next_job = || match self.catch_up.as_mut().filter(|it| it.is_running()) {
                Some(catch_up) => catch_up.next_job(steps_done),
                None => self.feed.next_job(),
            };
            let progress = self.runner.step(next_job, &mut notify);
            if let Some(engine) = self.runner.engine.live_mut() {
                self.refusals.extend(self.runner.anchor.time, engine.take_refusals());
            }
            self.note_duplicates();
            match progress.map_err(|error| Halt::Unsafe(format!("the next block cannot be run: {error}")))? {
                Progress::Idle => break false,
                Progress::Ran { urgent: true, .. } if self.notices.is_waiting() => break true,
                Progress::Ran { entries, .. } => work += entries + 1,
                // A seal takes a while, and the cancels before it are final already.
                Progress::SealDue if self.notices.is_waiting() => break true,
                Progress::SealDue => {
                    let (number, rules) =
                        (self.runner.anchor.height.number() + 1, self.runner.engine.rules());
                    if !self.reruns.is_ready_for(number, rules, &mut self.queue) {
                        break false;
                    }
                    sealed = self.seal_unless_in_doubt(now_us, out)?;
                    break sealed.is_some();
                }
            }
            if work >= ENTRIES_PER_POLL {
                break true;
            }
        };
        if let Some(engine) = self.runner.engine.live_mut() {
            self.notices.explain(self.runner.anchor.time, engine.take_details(), out);
        }
        self.note_duplicates();
        let replica = self.replica.filter(|_| self.feed.is_caught_up());
        self.refusals.flush(replica, self.runner.anchor.dealt(), out);
        self.notices.flush(self.runner.anchor.time, sealed, out);
        if let Some(engine) = self.runner.engine.live_mut() {
            crate::logouts::announce(engine, self.feed.is_caught_up(), &self.links, out);
        }
        self.require_rules(out)?;
        if sealed.is_some() {
            self.time_spent.note_seal();
            self.prepare_next_rules(out);
        }
        Ok(more)
    }

    fn note_duplicates(&mut self) {
        if let Some(engine) = self.runner.engine.live_mut() {
            self.notices.note_duplicates(engine.take_duplicates());
        }
    }

    fn seal(&mut self, now_us: Micros) -> Result<BlockHeader, Halt> {
        let (parent, retired_until) = (self.runner.anchor.height, self.runner.retired_until());
        let parent_time = self.runner.header().time;
        let (mut block, mut replay) =
            self.runner.seal(&mut |gateway, notice| self.notices.push(gateway, notice, false))?;
        self.reruns.check(&mut self.runner.engine, &mut block)?;
        let header = block.header;
        replay.header = header;
        let (seal, gap_ms) = (self.runner.anchor.seal, header.time.saturating_sub(parent_time));
        if parent.0 > 0 && (seal.blocked_ms > 0 || gap_ms > Seal::LEAST_OUTAGE_MS) {
            let (blocked_ms, outage_after_ms) = (seal.blocked_ms, seal.outage_after_ms());
            tracing::info!(
                height = header.height.0,
                gap_ms,
                blocked_ms,
                outage_after_ms,
                "makers were held up"
            );
        }
        if header.height.epoch() > parent.epoch() {
            let forks = Forks::of(&self.runner.engine);
            self.queue.send(Request::Epoch { first: header.height, retired_until, forks });
        }
        self.executed += u64::from(header.executed);
        self.duplicates += u64::from(header.duplicates);
        if header.height.0.is_multiple_of(SHOWN_EVERY_BLOCKS) {
            self.shown.push_front(header);
            self.shown.truncate(SHOWN_HASHES);
        }
        let pinned = self.replay_streams.pinned().into_iter().chain(self.report.pinned).min();
        let retired = self.runner.engine.take_retired().into_iter().map(Arc::new).collect();
        let sealed = Sealed { replay: Arc::new(replay), block, retired };
        debug_assert!(sealed.tells_the_fates_of(&self.runner.engine));
        self.replays.push(sealed.replay.clone(), pinned);
        self.blocks.push(sealed.block.clone(), self.block_streams.pinned());
        self.queue.hand_over(sealed)?;
        let entries = u64::from(header.executed) + u64::from(header.duplicates);
        self.surge.note_block(entries);
        if self.schedule.is_due_after(entries, &self.runner.anchor, self.feed.is_caught_up(), now_us)
            && !self.surge.is_surging()
        {
            self.take_snapshot(now_us);
        }
        Ok(header)
    }

    /// Captures the state, which must be that at a seal. Rules 1 have no snapshots.
    fn take_snapshot(&mut self, now_us: Micros) {
        assert_eq!(self.runner.steps_between_jobs(), Some(0), "a snapshot holds no part of a block");
        if let Some(state) = self.runner.engine.snapshot() {
            self.schedule.note_snapshot(&self.runner.anchor, now_us);
            self.queue.send(Request::Snapshot(self.runner.anchor.clone(), Box::new(state)));
        }
    }

    /// Jumps to a snapshot from a peer. The primary hears of it as a snapshot only once it is on disk, and
    /// of the gap that it leaves in the archive. One that this node has already run past is only stored.
    fn install(
        &mut self,
        Borrowed { runner, file, lender, taken_us }: Borrowed,
        now_us: Micros,
        out: &mut Outbox,
    ) {
        let anchor = runner.anchor.clone();
        if anchor.height > self.runner.anchor.height {
            tracing::info!(%lender, height = anchor.height.0, "loaded a snapshot");
            let (header, retired_until, forks) =
                (runner.header(), runner.retired_until(), Forks::of(&runner.engine));
            self.queue.send(Request::Jumped { header, retired_until, forks });
            (self.runner, self.doubt) = (runner, None);
            (self.reruns.archived, self.conditions.needs_snapshot) = (None, None);
            self.catch_up = self.replica.map(|_| CatchUp::new(lender, taken_us));
            self.feed.restart(&self.runner, &mut Context { now_us, links: &self.links, out });
        } else if self.schedule.would_be_newest(anchor.id.index) {
            tracing::info!(%lender, height = anchor.height.0, "storing a peer's snapshot");
        } else {
            return;
        }
        self.schedule.note_snapshot(&anchor, now_us);
        self.queue.send(Request::PeersSnapshot(anchor, file));
    }

    /// Takes what the archivist has handed back.
    fn hear_archivist(&mut self, now_us: Micros, out: &mut Outbox) -> Result<(), Halt> {
        while let Some(event) = self.queue.next_event() {
            match event {
                Event::Report(report) => {
                    (self.report, self.schedule.stored) = (report, report.snapshots_stored)
                }
                Event::Send(commands) => out.0.extend(commands.0),
                Event::Served(served) => self.reruns.served = served,
                Event::Holds(numbers) => self.reruns.archived = Some(numbers),
                Event::Recalled(recalled) => self.reruns.recall(recalled),
                Event::Loaded(Loaded::Block(height, block)) => self.block_streams.loaded(height, block),
                Event::Loaded(Loaded::Replay(height, replay)) => self.replay_streams.loaded(height, replay),
                Event::Downloaded(borrowed) => self.install(*borrowed, now_us, out),
                Event::SnapshotWanted => self.schedule.want(),
                Event::Halted(halt) => return Err(halt),
            }
        }
        self.queue.watch(now_us, out);
        if self.queue.watchdog.is_stuck() {
            self.block_streams.give_up_loading();
        }
        Ok(())
    }

    /// Keeps the feed supplied, and the archivist told how this node fares. Returns when to call again.
    fn keep_up(&mut self, now_us: Micros, out: &mut Outbox) -> Micros {
        let context = &mut Context { now_us, links: &self.links, out };
        let step =
            self.catch_up.as_mut().map(|it| it.poll(self.feed.needs_snapshot(), &self.runner, context));
        if matches!(step, Some(Step::Reached | Step::Failed)) {
            self.feed.restart(&self.runner, context);
        }
        self.feed.set_disk_low(self.report.is_disk_low);
        self.feed.set_done(Done {
            archive_ms: self.report.behind_ms,
            ..self.time_spent.add_to(self.runner.done())
        });
        let again_us = match step {
            Some(Step::Running) => Micros::MAX,
            _ => self.feed.poll(&mut self.runner, self.report.snapshot, context),
        };
        self.catch_up.take_if(|_| step == Some(Step::Failed) || self.feed.is_caught_up());
        let uncovered = self.schedule.needed_from_a_peer(now_us);
        let impassable = self.feed.needs_snapshot().filter(|_| self.catch_up.is_none());
        let conditions = Conditions {
            is_caught_up: self.feed.is_caught_up(),
            is_serving: self.is_serving(),
            is_surging: self.surge.is_surging(),
            needs_snapshot: impassable.or(uncovered).max(self.doubtful_anchor()),
            awaited_input: self.awaited_input,
            low_workers: self.feed.low_workers(),
        };
        if std::mem::replace(&mut self.conditions, conditions) != conditions {
            self.queue.send(Request::Conditions(conditions));
        }
        again_us
    }

    /// `None` until every node is known to have the messages that go with it.
    fn position(&self) -> Option<Position> {
        let is_in_next_block = self.runner.steps_between_jobs() != Some(0);
        (self.required_rules >= Rules::V6)
            .then_some(Position { sealed: self.runner.anchor.height, is_in_next_block })
    }

    /// Moves on the reads that wait for a quorum. Returns when to call again.
    fn confirm_reads(&mut self, now_us: Micros, out: &mut Outbox) -> Micros {
        let Some((me, position)) = self.replica.zip(self.position()).filter(|_| self.is_serving()) else {
            self.confirmations.refuse_all(out);
            return Micros::MAX;
        };
        let answer = |question, out: &mut Outbox| self.requests.queries.push(now_us, question, out);
        self.confirmations.release(self.runner.anchor.id.index, position, answer, out);
        self.confirmations.ask(now_us, me, position.sealed, out)
    }

    /// Does a little of what others have asked for. Returns when to call again.
    fn serve(&mut self, now_us: Micros, out: &mut Outbox) -> Micros {
        let (serving, height) = (self.is_serving(), self.runner.anchor.height);
        self.heartbeats.poll(serving && !self.is_draining, &self.runner.anchor, &self.notices, out);
        let (reads_us, position) = (self.confirm_reads(now_us, out), self.position());
        let (blocks, queue) = (&self.blocks, &mut self.queue);
        let requests_us = if let Some(engine) = self.runner.engine.live().filter(|_| serving) {
            self.requests.poll(&Reader { engine, blocks, now_us, position }, queue, out)
        } else {
            self.requests.refuse_queries(out);
            Micros::MAX
        };
        let context = &mut Context { now_us, links: &self.links, out };
        let to_gateway = |next, block: Result<Block, QueryError>| {
            block.map_or_else(|reason| ToGateway::BlocksEnded { next, reason }, ToGateway::Block).into()
        };
        let blocks_us = self.block_streams.poll(
            blocks,
            height,
            context,
            |at| queue.send(Request::LoadBlock(at)),
            to_gateway,
        );
        let to_follower = |_, replay: Result<Arc<Replay>, QueryError>| {
            let newest = self.feed.is_caught_up().then_some(height);
            replay.map_or(ToExecutor::ReplaysEnded, |replay| ToExecutor::Replay { replay, newest }).into()
        };
        let replays_us = self.replay_streams.poll(
            &self.replays,
            height,
            context,
            |at| queue.send(Request::LoadReplay(at)),
            to_follower,
        );
        let tick_us = now_us + PACES_PER_TICK * self.layout.pace_us;
        tick_us.min(reads_us).min(requests_us).min(blocks_us).min(replays_us)
    }
}
