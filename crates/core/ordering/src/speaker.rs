//! This primary's own chain of vertices: when to write the next, and what it says.
//!
//! Each vertex links by digest to its author's last, and to the newest of each replica that it hears. It
//! travels as a difference from the one before, and its size is bounded by the number of workers. The leader
//! sends what is new of an anchor's history with the anchor, and each voter stores the two together.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_policy::planted::Bug;
use tidewater_types::dag::{Link, Standing, Term};
use tidewater_types::delta::Differ;
use tidewater_types::machine::{Now, Outbox};
use tidewater_types::peer::ToPrimary;
use tidewater_types::vertex::{Gossip, Vertex};
use tidewater_types::{Micros, NodeId, REPLICAS, ReplicaId};

use crate::chain::Chain;
use crate::primary::{Primary, Role};
use crate::{forcing, outage};
use tidewater_dag::quorum::Ballot;

/// Sizes are counted in steps of this many bytes.
const SIZE_STEP: usize = 16;

/// The part of a vertex that others act on at once.
#[derive(Clone, Copy, PartialEq, Eq)]
struct News {
    ballot: Ballot,
    suspects: bool,
    promising: Term,
    successor: Option<ReplicaId>,
}

#[derive(Default)]
pub(crate) struct Speaker {
    differ: Differ,
    last: Link,
    told: Option<News>,
    /// The last ballot to be sent, on whichever links.
    ballot: Option<Ballot>,
    /// The newest commit that has been told, under the term that was shown with it.
    committed: u64,
    /// A receipt or a watermark has not been told.
    pub has_receipts: bool,
    /// How many messages of each size have been sent.
    pub sizes: BTreeMap<usize, u64>,
}

impl Speaker {
    /// A new link has missed the differences so far.
    pub fn start_afresh(&mut self) {
        (self.differ, self.told) = Default::default();
    }

    /// Others count a ballot however long ago it was sent, so no later one may take anything back.
    fn note_ballot(&mut self, ballot: Ballot, chain: &Chain) {
        let is_synced = (ballot.term, ballot.vote) == chain.synced();
        assert!(is_synced || Bug::VoteBeforeSync.is_planted(), "a promise or a vote follows its sync");
        let Some(last) = self.ballot.replace(ballot).filter(|it| it.incarnation == ballot.incarnation) else {
            return;
        };
        assert!(ballot.term >= last.term, "a promise never goes back");
        if last.standing == Standing::Active {
            assert_eq!(ballot.standing, Standing::Active, "only a new incarnation forgets");
            let is_one_term = ballot.term == last.term && last.vote.term == last.term;
            assert!(!is_one_term || ballot.vote >= last.vote, "a vote is never taken back in its term");
        }
    }
}

impl Primary {
    /// Writes a vertex if there is news or an anchor is due, and returns when to look again.
    pub(crate) fn speak(&mut self, now: Now, out: &mut Outbox) -> Micros {
        let (now_us, timers) = (now.mono_us, self.view.timers);
        let news = self.news(now_us);
        let is_leader = self.view.chain.term().leader == self.view.me;
        let heartbeat_us = if is_leader { timers.heartbeat_us } else { timers.idle_heartbeat_us };
        let heartbeat_us = heartbeat_us.max(self.view.narrowness.pace_us);
        let wait_us = match self.speaker.told {
            Some(told) if told == news && !self.speaker.has_receipts => heartbeat_us,
            // Receipts ride with the next vote or anchor, if one comes in time. So does a leader's own vote.
            Some(told) if told == news || matches!(self.role, Role::Leading(_)) => {
                (timers.pace_us.max(self.view.narrowness.pace_us) * 3 / 2).min(heartbeat_us)
            }
            _ => 0,
        };
        let due_us = self.speaker.last.round + wait_us;
        let may_anchor = matches!(&self.role, Role::Leading(leader) if leader.is_due(now_us, &self.view));
        if now_us < due_us && !may_anchor {
            return due_us;
        }

        self.speaker.note_ballot(news.ballot, &self.view.chain);
        let mut vertex = self.vertex(now_us, news.ballot);
        let anchor = match &mut self.role {
            Role::Leading(leader) if may_anchor => {
                let view = &self.view;
                let (time, clock) = self.clock.read_in(now, view);
                leader.propose(&mut vertex, time, clock, &mut self.capacity, view)
            }
            _ => None,
        };
        if now_us < due_us && anchor.is_none() {
            return due_us;
        }
        let (link, history) = match &anchor {
            Some(anchor) => (anchor.proof.vertex, anchor.proof.history.clone()),
            None => (vertex.link(), Bytes::new()),
        };
        let (gossip, mut difference) = (self.gossip(now, link, news), Vec::new());
        self.speaker.differ.write(0, &(gossip, &vertex), &mut difference);
        *self
            .speaker
            .sizes
            .entry((difference.len() + history.len()).next_multiple_of(SIZE_STEP))
            .or_default() += 1;
        let others = ReplicaId::all().filter(|&replica| replica != self.view.me).map(NodeId::Primary);
        out.multicast(others, ToPrimary::Vertex { difference: difference.into(), history });
        (self.speaker.told, self.speaker.last, self.speaker.has_receipts) = (Some(news), link, false);

        if let Some(anchor) = anchor {
            assert!(matches!(self.view.chain.offer(anchor), Ok(true)), "a leader extends its own chain");
            self.vote_and_commit(now_us);
        } else {
            let vertex = Arc::new(vertex);
            self.view.trail.note(&vertex, &timers);
            if let Role::Leading(leader) = &mut self.role {
                leader.note_vertex(vertex);
            }
        }
        now_us + heartbeat_us
    }

    fn news(&self, now_us: Micros) -> News {
        let (view, ballot) = (&self.view, self.view.ballot());
        let (chain, tip) = (&view.chain, view.chain.tip().id);
        // Its own disk may hang, and then four others' votes must do.
        let is_stored = ballot.vote == tip || chain.committed().id == tip;
        let successor = match self.role {
            Role::HandingOver(successor) if is_stored => Some(successor),
            _ => None,
        };
        // Until a promise is on the disk, vertices show the term that it leaves.
        let suspects = ballot.term != view.chain.term() || self.election.suspects(now_us, view);
        News { ballot, suspects, promising: view.chain.term(), successor }
    }

    fn vertex(&self, now_us: Micros, ballot: Ballot) -> Vertex {
        let (view, tip) = (&self.view, self.view.chain.tip());
        let mut links = [Link::default(); REPLICAS];
        let is_first = matches!(&self.role, Role::Leading(leader) if !leader.has_proposed());
        let promises = view.peers.all().filter(|it| is_first && it.term == ballot.term);
        view.peers.present(now_us).chain(promises).for_each(|it| links[it.author.index()] = it.link());
        // A link to an anchor of this term is a vote, so none goes further than the vote on the disk.
        links[ballot.term.leader.index()] =
            if ballot.vote.term == ballot.term { view.chain.voted_vertex() } else { Link::default() };
        links[view.me.index()] =
            Some(self.speaker.last).filter(|last| last.incarnation == view.incarnation).unwrap_or_default();
        Vertex {
            author: view.me,
            incarnation: ballot.incarnation,
            round: now_us.max(self.speaker.last.round + 1),
            links,
            standing: ballot.standing,
            term: ballot.term,
            vote: ballot.vote,
            // An executor may take long to load, and a restart must not end or begin a time of full disks.
            disk_low: self.feed.is_disk_low().unwrap_or(tip.seal.disks_full),
            workers: view.holdings.incarnations(
                view.me,
                &tip.cut,
                now_us.saturating_sub(view.timers.absence_us),
            ),
            receipts: view.receipts(),
            watermarks: view.holdings.watermarks(&tip.cut),
            anchor: None,
        }
    }

    fn gossip(&mut self, now: Now, link: Link, news: News) -> Gossip {
        let (now_us, view) = (now.mono_us, &self.view);
        // Others take a commit to be of the chain of the term that is shown with it.
        if news.ballot.term == view.chain.term() {
            self.speaker.committed = view.chain.committed().id.index;
        }
        Gossip {
            digest: link.digest,
            echoes: view.peers.echoes(now_us),
            committed: self.speaker.committed,
            suspects: news.suspects,
            promising: news.promising,
            voting: view.chain.accepted().id,
            cost: self.election.cost_us(now_us, view),
            stall_us: view.stalls.recent_us(now_us) as u32,
            sync_us: u32::try_from(view.sync_us).unwrap_or(u32::MAX),
            clock: now.wall_ms,
            stamp_clock: self.stamp_clock.read(now_us),
            snapshot: self.feed.snapshot(),
            has_archive_gap: self.feed.has_archive_gap(&view.chain),
            base: self.dropped(),
            is_forced: forcing::is_first_try(view),
            has_executor: self.feed.reported().is_some(),
            blocked_ms: outage::seen_ms(now_us, view),
            executed: self.executed(),
            shards: view.layout.shards,
            has_workers: self.has_workers(now_us),
            newest_rules: view.rules.newest(),
            prepared_rules: view.rules.prepared,
            pressure: view.load.pressure(now_us),
            checkpoint: self.divergence.checkpoint(),
            successor: news.successor,
        }
    }
}
