//! A primary's chain of anchors and its promised term, in memory and on disk.
//!
//! ```text
//! base ── committed ── accepted ── tip
//! ```
//!
//! Anchors up to `accepted` are in the log. Those after it wait for their batches.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_dag::quorum::Roll;
use tidewater_log::{Log, Position};
use tidewater_policy::planted::Bug;
use tidewater_types::Micros;
use tidewater_types::batch::{Batch, LaneId};
use tidewater_types::dag::{Anchor, AnchorId, Link, Replicas, Start, Term};
use tidewater_types::disk::{Disk, HUNG_US};
use tidewater_types::machine::Halt;

use crate::custody::Custody;

/// What a primary's log holds.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// An anchor replaces any at or after its index. One that follows no earlier record starts the chain anew.
    V1 { term: Term, committed: u64, anchor: Option<Arc<Anchor>>, on_trust: Vec<LaneId> },
    /// Batches that are held in a worker's place, and go back to it.
    BatchesV1(Vec<Batch>),
}

struct Accepted {
    anchor: Arc<Anchor>,
    position: Position,
    /// The lanes whose new batches this replica lacked when it voted, and four others held.
    on_trust: Vec<LaneId>,
    /// See [`Roll::heirs`].
    heirs: Replicas,
}

impl Accepted {
    fn new(anchor: Arc<Anchor>, position: Position, on_trust: Vec<LaneId>) -> Self {
        Self { anchor, position, on_trust, heirs: Replicas::NONE }
    }

    fn roll(&self) -> Roll<'_> {
        Roll { heirs: self.heirs, ..Roll::of(&self.anchor) }
    }
}

pub struct Chain {
    log: Log,
    custody: Custody,
    term: Term,
    /// Never empty. The first is the base, which is committed.
    accepted: VecDeque<Accepted>,
    /// A run from the current leader's chain. It may start inside `accepted`, where the two differ.
    offered: VecDeque<Arc<Anchor>>,
    /// Up to here the chain is known to match the current leader's.
    matched: u64,
    committed: u64,
    unsynced: VecDeque<(Position, Term, (AnchorId, Link), u64)>,
    synced: (Term, (AnchorId, Link)),
    synced_committed: u64,
    /// Any anchors before this one are only in memory.
    logged_from: u64,
}

impl Chain {
    pub fn open(disk: Box<dyn Disk>, shards: u8) -> io::Result<Self> {
        let (mut accepted, mut term, mut committed) = (genesis(shards), Term::default(), 0);
        let mut custody = Custody::default();
        let (mut log, _) = Log::open(disk, |position, record| match record {
            Record::V1 { term: promised, committed: known, anchor, on_trust } => {
                (term, committed) = (promised, known);
                if let Some(anchor) = anchor {
                    splice(&mut accepted, Accepted::new(anchor, position, on_trust));
                }
            }
            Record::BatchesV1(batches) => custody.add(position, batches),
        })?;
        // Only damage leaves a chain that lacks the newest anchor known to be committed.
        let rooted = accepted.iter().any(|it| it.anchor.id.index == committed);
        if !rooted {
            (accepted, committed) = (genesis(shards), 0);
            log.distrust();
        }
        let synced = (term, name(&accepted[accepted.len() - 1].anchor));
        let (offered, unsynced) = Default::default();
        Ok(Self {
            log,
            custody,
            term,
            accepted,
            offered,
            matched: committed,
            committed,
            unsynced,
            synced,
            synced_committed: committed,
            logged_from: 0,
        })
    }

    /// See [`Log::is_trusted`].
    pub fn is_trusted(&self) -> bool {
        self.log.is_trusted()
    }

    pub fn distrust(&mut self) {
        self.log.distrust();
    }

    pub fn note_caught_up(&mut self) {
        self.log.note_caught_up();
    }

    /// The highest term promised, which may not be on the disk yet.
    pub fn term(&self) -> Term {
        self.term
    }

    /// The term and the vote that are on the disk, and so may be told to others.
    pub fn synced(&self) -> (Term, AnchorId) {
        (self.synced.0, self.synced.1.0)
    }

    /// The vertex of that vote's anchor.
    pub fn voted_vertex(&self) -> Link {
        if Bug::VoteBeforeSync.is_planted() { self.accepted().proof.vertex } else { self.synced.1.1 }
    }

    pub fn synced_committed(&self) -> u64 {
        self.synced_committed
    }

    pub fn base(&self) -> &Arc<Anchor> {
        &self.accepted[0].anchor
    }

    pub fn committed(&self) -> &Arc<Anchor> {
        &self.accepted[(self.committed - self.base().id.index) as usize].anchor
    }

    pub fn accepted(&self) -> &Arc<Anchor> {
        &self.accepted[self.accepted.len() - 1].anchor
    }

    pub fn tip(&self) -> &Arc<Anchor> {
        self.offered.back().unwrap_or_else(|| self.accepted())
    }

    /// The parent of the first anchor that waits for a vote, if one does.
    pub fn before_the_offered(&self) -> Option<&Arc<Anchor>> {
        self.get(self.offered.front()?.id.index - 1)
    }

    pub fn custody(&self) -> &Custody {
        &self.custody
    }

    pub fn take_into_custody(&mut self, batches: Vec<Batch>) {
        let position = self.log.append(&Record::BatchesV1(batches.clone()));
        self.custody.add(position, batches);
    }

    pub fn matched(&self) -> u64 {
        self.matched
    }

    pub fn get(&self, index: u64) -> Option<&Arc<Anchor>> {
        match self.offered.front() {
            Some(first) if index >= first.id.index => self.offered.get((index - first.id.index) as usize),
            _ => self.accepted.get(index.checked_sub(self.base().id.index)? as usize).map(|it| &it.anchor),
        }
    }

    pub fn newest_first(&self) -> impl Iterator<Item = &Arc<Anchor>> {
        (0..=self.tip().id.index).rev().map_while(|index| self.get(index))
    }

    /// That of one of its anchors. The heirs are known only once that is accepted.
    pub fn roll<'a>(&'a self, anchor: &'a Anchor) -> Roll<'a> {
        let place = anchor.id.index.checked_sub(self.base().id.index);
        let accepted = place.and_then(|place| self.accepted.get(place as usize));
        accepted.filter(|it| it.anchor.id == anchor.id).map_or(Roll::of(anchor), Accepted::roll)
    }

    /// The anchors from `index` to the tip.
    pub fn from(&self, index: u64) -> impl Iterator<Item = &Arc<Anchor>> {
        (index..).map_while(|index| self.get(index))
    }

    /// Each anchor voted for and not known to be committed, after the one before it, with the lanes
    /// that the vote took on trust.
    pub fn uncommitted_votes(&self) -> impl Iterator<Item = (&Anchor, &Anchor, &[LaneId])> {
        let votes = self.accepted.iter().skip((self.committed - self.base().id.index) as usize);
        votes.clone().zip(votes.skip(1)).map(|(before, it)| (&*before.anchor, &*it.anchor, &it.on_trust[..]))
    }

    pub fn is_unborn(&self) -> bool {
        self.base().id.index == 0 && self.accepted.iter().all(|it| it.anchor.start != Start::Warm)
    }

    /// Promises to vote in no term below `term`.
    pub fn promise(&mut self, term: Term) {
        assert!(term > self.term, "a promise never goes back");
        self.term = term;
        self.offered.clear();
        self.matched = self.committed;
        self.write(None, Vec::new());
    }

    /// Adds an anchor of the current leader's chain. Returns false if the one before it is missing.
    pub fn offer(&mut self, anchor: Arc<Anchor>) -> Result<bool, Halt> {
        let index = anchor.id.index;
        let held = self.get(index).map(|held| held.id);
        if index <= self.committed && held.is_some_and(|held| held != anchor.id) {
            return Err(Halt::Unsafe(format!(
                "anchor {index} on this disk is not the one that the venue committed, which only a forced \
                 start can cause; move this replica's data away and start it again"
            )));
        }
        if index > self.committed && held != Some(anchor.id) {
            if self.get(index - 1).is_none_or(|before| before.id.term != anchor.parent) {
                return Ok(false);
            }
            let follows = self.offered.back().is_none_or(|last| last.id.index + 1 == index);
            assert!(follows, "a term has one chain");
            self.offered.push_back(anchor);
        }
        self.matched = self.matched.max(index);
        Ok(true)
    }

    /// For a candidate: offers the end of another's chain, in place of whatever was offered. No leader has written
    /// it in this term, so none of it is known to match.
    pub fn adopt(&mut self, anchors: Vec<Arc<Anchor>>) -> Result<(), Halt> {
        let (matched, committed) = (self.matched, self.committed);
        self.offered.clear();
        for anchor in anchors.into_iter().filter(|anchor| anchor.id.index > committed) {
            if !self.offer(anchor)? {
                break;
            }
        }
        self.matched = matched;
        Ok(())
    }

    /// Starts again from a committed anchor, because nobody in reach keeps those before it. A chain that has it stays as it is,
    /// since its later votes may have committed.
    pub fn restart_from(&mut self, base: Arc<Anchor>) {
        assert!(base.id.index > self.committed, "committed anchors are never given up");
        if self.get(base.id.index).is_some_and(|held| held.id == base.id) {
            return self.commit_late(base.id.index);
        }
        self.offered.clear();
        (self.committed, self.matched) = (base.id.index, base.id.index);
        self.write(Some(base), Vec::new());
    }

    /// Puts committed anchors before the base. They do not go into the log.
    pub fn prepend(&mut self, anchors: Vec<Arc<Anchor>>) {
        let position = self.accepted[0].position;
        self.logged_from = self.first_logged();
        for anchor in anchors.into_iter().rev() {
            self.accepted.push_front(Accepted::new(anchor, position, Vec::new()));
        }
    }

    /// The oldest anchor that a restart is sure to find.
    pub fn first_logged(&self) -> u64 {
        self.logged_from.max(self.base().id.index)
    }

    /// Votes for the offered anchors, in order, while `vote(custody, before, anchor)` gives the lanes to take on trust.
    pub fn accept_while(&mut self, mut vote: impl FnMut(&Custody, &Anchor, &Anchor) -> Option<Vec<LaneId>>) {
        while let Some(next) = self.offered.front()
            && let Some(on_trust) = vote(
                &self.custody,
                self.get(next.id.index - 1).expect("an offered anchor has its parent"),
                next,
            )
        {
            assert!(next.id.index > self.committed, "a committed anchor is never replaced");
            let anchor = self.offered.pop_front();
            self.write(anchor, on_trust);
        }
    }

    /// Records that the leader's chain is committed up to `index`. A committed anchor is certified,
    /// so it is accepted without its batches.
    pub fn commit(&mut self, index: u64) {
        assert!(index <= self.matched, "only anchors of the leader's chain commit");
        while let Some(anchor) = self.offered.pop_front_if(|anchor| anchor.id.index <= index) {
            assert!(anchor.id.index > self.committed, "a committed anchor is never replaced");
            // The record says so itself, lest a restart take it for a vote that vouched for batches.
            self.committed = anchor.id.index;
            self.write(Some(anchor), Vec::new());
        }
        assert!(index <= self.accepted().id.index, "what is committed is in the log");
        self.committed = self.committed.max(index);
    }

    /// The same for an anchor of an earlier term. It is in the current leader's chain, like all that is committed.
    pub fn commit_late(&mut self, index: u64) {
        self.matched = self.matched.max(index);
        self.commit(index);
    }

    /// Takes back the votes for the anchors from `index` on. The incarnation that cast them must end. Only a forced
    /// start or a restore may do this to committed ones.
    pub fn retract(&mut self, index: u64) {
        self.offered.clear();
        self.committed = self.committed.min(index - 1);
        self.synced_committed = self.synced_committed.min(self.committed);
        self.matched = self.committed;
        let kept = &self.accepted[(index - 1 - self.base().id.index) as usize];
        self.write(Some(kept.anchor.clone()), kept.on_trust.clone());
    }

    /// Forgets the anchors before `index`.
    pub fn prune(&mut self, index: u64) {
        // A restart must find a base that the log itself says is committed.
        if index.min(self.committed) > self.synced_committed && self.unsynced.is_empty() {
            self.write(None, Vec::new());
        }
        let excess = index.min(self.synced_committed).saturating_sub(self.base().id.index);
        self.accepted.drain(..excess as usize);
        let Accepted { anchor: base, position, .. } = &self.accepted[0];
        self.log.trim(self.custody.prune(base).map_or(*position, |oldest| oldest.min(*position)));
    }

    pub fn sync(&mut self) {
        self.log.sync();
    }

    /// For a restore, which makes this chain all that there is. Calls `wait` until that is on the disk.
    pub fn finish_restoring(mut self, mut wait: impl FnMut()) -> io::Result<()> {
        self.note_caught_up();
        while !self.unsynced.is_empty() || !self.is_trusted() {
            self.sync();
            wait();
            self.collect_syncs()?;
        }
        Ok(())
    }

    pub fn time_syncs(&mut self, now_us: Micros, woke_us: Micros) -> Micros {
        self.log.time_syncs(now_us, woke_us)
    }

    pub fn is_disk_hung(&self, now_us: Micros) -> bool {
        self.log.syncing_since_us().is_some_and(|since_us| now_us >= since_us + HUNG_US)
    }

    pub fn collect_syncs(&mut self) -> io::Result<()> {
        let durable = self.log.poll()?;
        self.custody.durable = durable;
        while let Some((_, term, vote, committed)) =
            self.unsynced.pop_front_if(|(position, ..)| *position <= durable)
        {
            assert!(term >= self.synced.0, "the promise on the disk never goes back");
            (self.synced, self.synced_committed) = ((term, vote), committed);
        }
        Ok(())
    }

    pub fn disk_bytes(&self) -> u64 {
        self.log.disk_bytes()
    }

    fn write(&mut self, anchor: Option<Arc<Anchor>>, on_trust: Vec<LaneId>) {
        assert!(anchor.as_ref().is_none_or(|it| it.id.term <= self.term), "a vote follows its promise");
        let record = Record::V1 { term: self.term, committed: self.committed, anchor, on_trust };
        let position = self.log.append(&record);
        if let Record::V1 { anchor: Some(anchor), on_trust, .. } = record {
            splice(&mut self.accepted, Accepted::new(anchor, position, on_trust));
        }
        self.unsynced.push_back((position, self.term, name(self.accepted()), self.committed));
    }
}

fn genesis(shards: u8) -> VecDeque<Accepted> {
    let anchor = Arc::new(Anchor::genesis(shards));
    VecDeque::from([Accepted::new(anchor, Position::default(), Vec::new())])
}

fn name(anchor: &Anchor) -> (AnchorId, Link) {
    (anchor.id, anchor.proof.vertex)
}

fn splice(chain: &mut VecDeque<Accepted>, mut next: Accepted) {
    let Anchor { id, parent, .. } = *next.anchor;
    while chain.pop_back_if(|last| last.anchor.id.index >= id.index).is_some() {}
    if chain.back().is_some_and(|last| last.anchor.id != AnchorId { term: parent, index: id.index - 1 }) {
        chain.clear();
    }
    next.heirs = chain.back().map_or(Replicas::NONE, |last| last.roll().heirs_among(&next.anchor.members));
    chain.push_back(next);
}

#[cfg(test)]
mod tests;
