//! The primary's state machine. Messages only update what it knows; each poll then votes, commits,
//! leads and speaks, in that order.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use tidewater_types::dag::{Anchor, Standing, Start, Term, Vertex};
use tidewater_types::disk::Disk;
use tidewater_types::machine::{Halt, Machine, Now, Outbox, Status};
use tidewater_types::peer::{Message, Progress, ToPrimary, ToWorker};
use tidewater_types::venue::Layout;
use tidewater_types::{Height, Incarnation, Micros, NodeId, QUORUM, ReplicaId, Shard};

use crate::catch_up::{self, CatchUp};
use crate::chain::Chain;
use crate::clock::Clock;
use crate::custody::Custody;
use crate::divergence::Divergence;
use crate::election::Election;
use crate::feed::Feed;
use crate::holdings::Holdings;
use crate::leader::Leader;
use crate::peers::Peers;
use crate::quorum::{Ballot, quorum_reaches};
use crate::reprieve::Reprieve;
use crate::stranded;
use crate::timing::Timing;
use crate::view::View;

pub(crate) enum Role {
    /// A candidate follows too, until it has won.
    Following,
    Leading(Box<Leader>),
    HandingOver(ReplicaId),
}

/// The part of a vertex that others act on at once.
#[derive(Clone, Copy, PartialEq, Eq)]
struct News {
    ballot: Ballot,
    leaderless: bool,
    successor: Option<ReplicaId>,
}

pub struct Primary {
    pub(crate) view: View,
    pub(crate) role: Role,
    pub(crate) election: Election,
    pub(crate) feed: Feed,
    catch_up: CatchUp,
    pub(crate) clock: Clock,
    divergence: Divergence,
    reprieve: Reprieve,
    /// The first committed anchor known to name this incarnation.
    pub(crate) joined: Option<Arc<Anchor>>,
    /// The newest commit that has been acted on, and when.
    pub(crate) committed: (u64, Micros),
    /// When the seal of each block came, from the newest committed one on. A new term can drop the rest.
    sealed_us: BTreeMap<Height, Micros>,
    told: Option<News>,
    spoke_us: Micros,
    fresh_receipts: bool,
    progress_due_us: Micros,
    /// How many vertices of each size have been sent.
    pub(crate) vertex_sizes: BTreeMap<usize, u64>,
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
        let mut custody = Custody::default();
        let (chain, whole) = Chain::open(disk, layout.shards, |batch| custody.recall(batch))?;
        let timing = Timing::new(&layout);
        Ok(Self {
            committed: (chain.committed().id.index, 0),
            view: View {
                me,
                incarnation,
                standing: if whole { Standing::Recovering } else { Standing::Blank },
                peers: Peers::new(me, incarnation, timing),
                holdings: Holdings::new(layout.shards, custody),
                backlog_us: 0,
                history: Default::default(),
                layout,
                timing,
                chain,
            },
            role: Role::Following,
            election: Election::default(),
            feed: Feed::default(),
            catch_up: CatchUp::default(),
            clock: Clock::default(),
            divergence: Divergence::new(me),
            reprieve: Reprieve::default(),
            joined: None,
            sealed_us: BTreeMap::new(),
            told: None,
            spoke_us: 0,
            fresh_receipts: false,
            progress_due_us: 0,
            vertex_sizes: BTreeMap::new(),
            halt: None,
        })
    }

    /// Lets any four replicas start the venue in a new epoch, if one of them has traded. Whatever only the
    /// missing ones hold is lost.
    pub fn force_start(&mut self) {
        self.note_history(Default::default());
        self.election.force();
    }

    fn handle(
        &mut self,
        now_us: Micros,
        from: NodeId,
        message: ToPrimary,
        out: &mut Outbox,
    ) -> Result<(), Halt> {
        match (from, message) {
            (NodeId::Primary(replica), ToPrimary::Vertex(mut vertex)) => {
                if vertex.workers.len() != usize::from(self.view.layout.shards) {
                    return Err(Halt::Unsafe(format!(
                        "replica {replica} is configured with another number of workers"
                    )));
                }
                if vertex.term > self.view.chain.term() {
                    self.promise(now_us, vertex.term);
                }
                if let Some(anchor) =
                    vertex.anchor.take().filter(|anchor| anchor.id.term == self.view.chain.term())
                {
                    self.catch_up.offer(&mut self.view.chain, anchor)?;
                }
                self.divergence.record(replica, vertex.checkpoint.0, vertex.checkpoint.1)?;
                self.view.peers.record(now_us, replica, vertex);
            }
            (NodeId::Primary(_), ToPrimary::NeedAnchors { after }) => {
                let leading = !matches!(self.role, Role::Following);
                let trading = self.is_trading() && now_us < self.committed.1 + self.view.timing.silence_us;
                out.send(from, catch_up::answer(&self.view.chain, leading, trading, after));
            }
            (NodeId::Primary(_), ToPrimary::Anchors { term, base, committed, anchors }) => {
                self.catch_up.receive(&mut self.view.chain, term, base..=committed, anchors)?;
            }
            (
                NodeId::Worker(replica, shard),
                ToPrimary::Receipts { incarnation, opened, pruned, starved, lanes },
            ) if replica == self.view.me => {
                for batch in self.view.holdings.record(now_us, shard, incarnation, opened, &lanes) {
                    out.send(from, ToWorker::Returned(batch));
                }
                self.view.holdings.note_pruned(pruned);
                self.view.holdings.note_starved(shard, starved);
                self.fresh_receipts |= !lanes.is_empty();
                if let Role::Leading(leader) = &mut self.role {
                    leader.note_receipts(now_us, &lanes);
                }
            }
            (NodeId::Worker(replica, _), ToPrimary::Arrived(batches)) if replica == self.view.me => {
                for receipt in batches.into_iter().filter_map(|batch| self.view.holdings.note_arrival(batch))
                {
                    if let Role::Leading(leader) = &mut self.role {
                        leader.note_receipts(now_us, &[receipt]);
                    }
                }
            }
            (NodeId::Worker(replica, shard), ToPrimary::Demand(demand)) if replica == self.view.me => {
                out.multicast(
                    self.workers().filter(|&worker| worker != from),
                    ToWorker::Demand(shard, demand),
                );
            }
            (NodeId::Executor(_), ToPrimary::SetClock) => self.clock.correct(now_us),
            (NodeId::Executor(_), ToPrimary::Follow { after }) => self.feed.follow(after),
            (NodeId::Executor(_), ToPrimary::Executed { index, height, header, snapshot, .. }) => {
                self.feed.record(index, snapshot);
                self.divergence.record(self.view.me, height, header)?;
            }
            _ => tracing::warn!(%from, "ignored a message that this peer should not send"),
        }
        Ok(())
    }

    fn workers(&self) -> impl Iterator<Item = NodeId> + use<> {
        let me = self.view.me;
        (0..self.view.layout.shards).map(move |shard| NodeId::Worker(me, Shard(shard)))
    }

    /// The blocks of a cold start hold nothing, and must not tell gateways that the venue trades.
    fn is_trading(&self) -> bool {
        self.view.standing == Standing::Active && self.view.chain.committed().start == Start::Warm
    }

    fn promise(&mut self, now_us: Micros, term: Term) {
        self.view.chain.promise(term);
        self.role = Role::Following;
        self.election.note_term(now_us);
        self.catch_up.note_term();
    }

    fn vote_and_commit(&mut self, now_us: Micros) {
        let View { chain, peers, holdings, .. } = &mut self.view;
        let term = chain.term();
        chain.accept_while(|before, anchor| holdings.grounds_to_vote(peers, term, before, anchor));
        let committed = self.view.newest_committed();
        self.view.chain.commit(committed);
        self.view.holdings.follow(&self.view.chain);
        let heights = self.view.chain.committed().height..=self.view.chain.tip().height;
        self.sealed_us.retain(|height, _| heights.contains(height));
        self.sealed_us.entry(*heights.end()).or_insert(now_us);
        if committed > self.committed.0 {
            self.committed = (committed, now_us);
            self.election.note_commit(now_us);
        }
    }

    /// A replica counts again once the others have committed its new incarnation, and its disks hold
    /// all that was committed up to there: whatever an earlier incarnation vouched for is in that. Its
    /// executor need not have run it yet, so a cold start waits for the first to finish, not the fourth.
    fn rejoin(&mut self) -> Result<(), Halt> {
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
        if view.standing != Standing::Active
            && view.chain.synced().1 >= target.id
            && view.holdings.missing(target) == 0
            && self.feed.snapshot() >= view.holdings.replay_floor(&view.chain)
        {
            view.standing = Standing::Active;
            self.clock.note_caught_up();
            tracing::info!(height = committed.height.0, "caught up");
        }
        Ok(())
    }

    /// Carries on as if restarted on a damaged disk that ends before the anchor at `index`.
    fn retract(&mut self, index: u64) {
        tracing::warn!(
            index,
            "a worker has lost batches that no other holds; taking back the votes for them"
        );
        let view = &mut self.view;
        view.chain.retract(index);
        // The first was drawn at random, so no other run has had the next one either.
        view.incarnation = Incarnation(view.incarnation.0.wrapping_add(1).max(1));
        view.peers.reincarnate(view.incarnation);
        (view.standing, self.joined) = (Standing::Blank, None);
    }

    /// Stands, leads or steps down. Returns a new anchor, if this replica has written one.
    fn lead(&mut self, now: Now) -> Result<Option<Arc<Anchor>>, Halt> {
        let now_us = now.mono_us;
        if !matches!(self.role, Role::Following) && self.election.is_leaderless(now_us, &self.view) {
            tracing::warn!(term = self.view.chain.term().number, "stepping down: no anchor is committing");
            self.election.disgrace(now_us, &self.view);
            self.role = Role::Following;
            if let Some(index) = stranded::first(now_us, &self.view) {
                self.retract(index);
            }
        }
        if matches!(self.role, Role::Following) {
            if let Some(start) = self.election.count(now_us, &self.view) {
                tracing::info!(term = self.view.chain.term().number, ?start, "leading");
                self.election.note_win(now_us);
                let sealed_us = self.sealed_us.get(&self.view.chain.tip().height).copied().unwrap_or(now_us);
                self.role = Role::Leading(Box::new(Leader::new(now_us, sealed_us, start, &self.view)));
            } else if let Some(term) = self.election.stand(now_us, &self.view) {
                tracing::info!(term = term.number, "standing");
                self.promise(now_us, term);
            }
        }
        let Role::Leading(leader) = &mut self.role else { return Ok(None) };
        let successor = self.election.successor(now_us, &self.view);
        if let Some(successor) = successor.filter(|_| leader.can_leave(now_us, &self.view)) {
            tracing::info!(%successor, "handing over to a replica that is better placed");
            self.role = Role::HandingOver(successor);
            return Ok(None);
        }
        let Some(anchor) = leader.propose(now, &self.view, &mut self.clock) else { return Ok(None) };
        assert!(self.view.chain.offer(anchor.clone())?, "a leader extends its own chain");
        self.vote_and_commit(now_us);
        Ok(Some(anchor))
    }

    /// Sends a vertex if there is news, and returns when the next is due.
    fn speak(&mut self, now: Now, anchor: Option<Arc<Anchor>>, out: &mut Outbox) -> Micros {
        let (now_us, view) = (now.mono_us, &self.view);
        let ballot = view.ballot();
        // Until a promise is on the disk, say nothing: `committed` would run ahead of the term shown.
        if ballot.term != view.chain.term() {
            return now_us + view.timing.heartbeat_us;
        }
        let successor = match self.role {
            Role::HandingOver(successor) if ballot.vote == view.chain.tip().id => Some(successor),
            _ => None,
        };
        let news = News { ballot, leaderless: self.election.is_leaderless(now_us, view), successor };
        let wait_us = match self.told {
            Some(told) if told == news && !self.fresh_receipts => view.timing.heartbeat_us,
            Some(told) if told == news => 2 * view.timing.pace_us,
            // A leader's vote can ride with its next anchor.
            _ if matches!(self.role, Role::Leading(_)) => view.timing.pace_us,
            _ => 0,
        };
        if anchor.is_none() && now_us < self.spoke_us + wait_us {
            return self.spoke_us + wait_us;
        }
        let vertex = Vertex {
            incarnation: ballot.incarnation,
            round: now_us,
            edges: view.peers.edges(now_us),
            standing: ballot.standing,
            term: ballot.term,
            vote: ballot.vote,
            committed: view.chain.committed().id.index,
            leaderless: news.leaderless,
            cost: self.election.cost_us(now_us, view),
            successor,
            clock: now.wall_ms,
            workers: view.holdings.incarnations(
                view.me,
                &view.chain.tip().cut,
                now_us.saturating_sub(view.timing.patience_us),
            ),
            receipts: view.holdings.receipts(&view.chain.tip().cut),
            snapshot: self.feed.snapshot(),
            base: view.chain.base().id.index,
            backlog_us: u32::try_from(view.backlog_us).unwrap_or(u32::MAX),
            checkpoint: self.divergence.checkpoint(),
            anchor,
        };
        *self
            .vertex_sizes
            .entry(borsh::object_length(&vertex).expect("a vertex fits in memory"))
            .or_default() += 1;
        let others = ReplicaId::all().filter(|&replica| replica != view.me).map(NodeId::Primary);
        out.multicast(others, ToPrimary::Vertex(Box::new(vertex)));
        (self.told, self.spoke_us, self.fresh_receipts) = (Some(news), now_us, false);
        now_us + view.timing.heartbeat_us
    }

    /// Anchors and batches go only once four replicas hold snapshots that cover them. This one waits
    /// for its own as well, unless its workers lack batches that others have already let go.
    fn prune(&mut self, now_us: Micros) {
        let own = self.feed.snapshot();
        let View { chain, peers, holdings, timing, .. } = &mut self.view;
        // Replicas that are catching up count too: in a cold start they are all there is.
        let others = peers.heard(now_us).map(|(_, vertex)| vertex);
        let covered = quorum_reaches(others.clone().map(|vertex| vertex.snapshot).chain([own])).unwrap_or(0);
        let running = peers.active(now_us).map(|(_, vertex)| vertex.snapshot);
        let covered = self.reprieve.limit(now_us, covered, running, timing);
        let gone = others.map(|vertex| vertex.base).max().unwrap_or(0).min(chain.committed().id.index);
        let lacking = chain.get(gone).is_some_and(|anchor| holdings.missing(anchor) > 0);
        chain.prune(if lacking { gone } else { covered.min(own) });
        holdings.follow(chain);
        holdings.prune(chain.base());
        if lacking {
            self.election.note_skip(now_us, &self.view);
        }
    }

    fn inform_workers(&self, now_us: Micros, out: &mut Outbox) {
        let view = &self.view;
        let others = view.peers.active(now_us).map(|(_, vertex)| u64::from(vertex.backlog_us));
        let mut backlogs_us: Vec<Micros> = others.chain([view.backlog_us]).collect();
        backlogs_us.sort_unstable();
        let lanes = view.holdings.lanes(&view.chain, &view.peers);
        for shard in (0..view.layout.shards).map(Shard) {
            let progress = Progress {
                base: view.chain.base().id.index,
                committed: view.chain.committed().id.index,
                time: view.chain.committed().time,
                idle_us: now_us - self.committed.1,
                backlog_us: backlogs_us.get(QUORUM - 1).copied().unwrap_or(0),
                active: view.standing == Standing::Active,
                lanes: lanes.values().filter(|lane| lane.lane.shard == shard).copied().collect(),
            };
            out.send(NodeId::Worker(view.me, shard), ToWorker::Progress(Box::new(progress)));
        }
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

    fn handle_link(&mut self, _now: Now, peer: NodeId, up: bool, _out: &mut Outbox) {
        match peer {
            NodeId::Primary(replica) => {
                self.view.peers.set_link(replica, up);
                self.catch_up.note_link(replica);
            }
            NodeId::Worker(replica, shard) if replica == self.view.me => self.view.holdings.forget(shard),
            NodeId::Executor(_) => self.feed.stop(),
            _ => {}
        }
    }

    fn poll(&mut self, now: Now, out: &mut Outbox) -> Result<Micros, Halt> {
        let now_us = now.mono_us;
        if let Some(halt) = self.halt.take() {
            return Err(halt);
        }
        if self.progress_due_us == 0 {
            self.committed.1 = now_us;
            (0..self.view.me.0).for_each(|replica| out.dial(NodeId::Primary(ReplicaId(replica))));
        }
        self.view.chain.collect_syncs()?;
        self.vote_and_commit(now_us);
        self.rejoin()?;
        let floor = self.view.holdings.replay_floor(&self.view.chain);
        let trading = self.is_trading();
        while let Some(message) = self.feed.next(now_us, &self.view.chain, floor, trading) {
            out.send(NodeId::Executor(self.view.me), message);
        }
        // A replay after a restart is no sign of load, and no gateway waits for it.
        let replayed = self.joined.as_ref().is_some_and(|joined| self.feed.executed() >= joined.id.index);
        self.view.backlog_us = if replayed { self.feed.backlog_us(now_us) } else { 0 };
        let anchor = self.lead(now)?;
        let mut wake_us = self.speak(now, anchor, out);
        match &self.role {
            Role::Following => self.catch_up.ask(now_us, &self.view, out),
            Role::Leading(leader) => {
                let due_us = leader.due_us(&self.view);
                wake_us =
                    wake_us.min(if due_us > now_us { due_us } else { now_us + self.view.timing.pace_us });
            }
            Role::HandingOver(_) => {}
        }
        if now_us >= self.progress_due_us {
            self.progress_due_us = now_us + self.view.timing.heartbeat_us;
            self.prune(now_us);
            self.election.note_holdings(now_us, &self.view);
            // A follower keeps its clock too, against the day that it leads.
            let view = &self.view;
            self.clock.read(now_us, view.peers.clocks(now, &view.layout), view.chain.tip().time);
            self.inform_workers(now_us, out);
        }
        self.view.chain.sync();
        Ok(wake_us.min(self.progress_due_us))
    }

    fn status(&self, now: Now) -> Status {
        self.report(now.mono_us)
    }
}
