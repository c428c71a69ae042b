//! What this replica holds of each lane, and what its workers need to hear in return.

use std::collections::{BTreeMap, VecDeque};

use tidewater_dag::{quorum_reaches, receipt};
use tidewater_policy::planted::Bug;
use tidewater_policy::timers::Timers;
use tidewater_types::batch::{LaneId, LaneKind, Tip};
use tidewater_types::dag::{Anchor, Cut, Term};
use tidewater_types::peer::{LaneProgress, Receipt};
use tidewater_types::seal::Rules;
use tidewater_types::vertex::Watermark;
use tidewater_types::{Incarnation, Micros, ReplicaId, Shard};

use crate::chain::Chain;
use crate::custody::Custody;
use crate::peers::Peers;

const REMEMBERED_RUNS: usize = 16;
/// Receipts remembered for a lane that is held back or cannot be proposed. Later batches are proposed all together.
pub const MAX_WAITING_RECEIPTS: usize = 8192;

#[derive(Default)]
struct Worker {
    /// 0 while its link is down.
    incarnation: Incarnation,
    opened: bool,
    starved: bool,
    is_stopping: bool,
    sync_us: Micros,
    heard_us: Micros,
    watermark: Watermark,
    receipts: BTreeMap<LaneId, Receipt>,
    /// Every receipt for heavy batches that are not committed, and when it came. A new leader paces by them.
    heavy: BTreeMap<LaneId, VecDeque<(Micros, Receipt)>>,
}

pub struct Holdings {
    /// One for every shard that there could be. A worker may speak before the chain has its shard.
    workers: Vec<Worker>,
    /// How many shards the newest commit deals holders to.
    pub dealt: u8,
    /// How many have lanes anywhere in the chain. The batches of the others are covered by snapshots.
    pub needed: u8,
    /// The last run of each worker to be heard from, and the runs that it has displaced.
    runs: Vec<Vec<Incarnation>>,
    /// Lanes that have ended since the base: the last anchor that lists each, and its tip there.
    ended: Vec<(u64, LaneId, Tip)>,
    /// The anchors up to here have been searched for such lanes.
    searched: u64,
    /// The newest anchor whose batches one of the workers has dropped.
    pruned: u64,
}

impl Holdings {
    pub fn new(shards: u8) -> Self {
        Self {
            workers: (0..=u8::MAX).map(|_| Worker::default()).collect(),
            dealt: shards,
            needed: shards,
            runs: (0..=u8::MAX).map(|_| Vec::new()).collect(),
            ended: Vec::new(),
            searched: 0,
            pruned: 0,
        }
    }

    fn first(&self, shards: u8) -> impl Iterator<Item = &Worker> {
        self.workers.iter().take(shards.into())
    }

    /// A worker whose link has changed may come back with another disk, so its receipts are void.
    pub fn forget(&mut self, shard: Shard) {
        self.workers[usize::from(shard.0)] = Worker::default();
    }

    pub fn record(
        &mut self,
        now_us: Micros,
        shard: Shard,
        incarnation: Incarnation,
        opened: bool,
        receipts: &[Receipt],
    ) {
        let runs = &mut self.runs[usize::from(shard.0)];
        if !runs.contains(&incarnation) {
            runs.drain(..runs.len().saturating_sub(REMEMBERED_RUNS));
            runs.push(incarnation);
        }
        let worker = &mut self.workers[usize::from(shard.0)];
        (worker.incarnation, worker.opened, worker.heard_us) = (incarnation, opened, now_us);
        for receipt in receipts {
            match receipt.tip.seq {
                0 => _ = worker.receipts.remove(&receipt.lane),
                _ => _ = worker.receipts.insert(receipt.lane, *receipt),
            }
            if receipt.lane.kind == LaneKind::Heavy {
                let trail = worker.heavy.entry(receipt.lane).or_default();
                while trail.pop_back_if(|(_, last)| last.tip.seq >= receipt.tip.seq).is_some() {}
                trail.truncate(MAX_WAITING_RECEIPTS - 1);
                trail.push_back((now_us, *receipt));
            }
        }
    }

    /// Returns whether its watermark has moved.
    pub fn note_watermark(&mut self, shard: Shard, watermark: Watermark) -> bool {
        std::mem::replace(&mut self.workers[usize::from(shard.0)].watermark, watermark).height
            != watermark.height
    }

    pub fn watermarks(&self, cut: &Cut) -> Vec<Watermark> {
        self.first(cut.shards()).map(|worker| worker.watermark).collect()
    }

    pub fn note_starved(&mut self, shard: Shard, starved: bool) {
        self.workers[usize::from(shard.0)].starved = starved;
    }

    /// Whether a worker has failed to get a batch that an uncommitted anchor proposes.
    pub fn is_starved(&self) -> bool {
        self.first(self.needed).any(|worker| worker.starved)
    }

    /// Whether a worker is down or silent, or has waited far longer for its disk than a quorum does.
    pub fn has_failed(&self, now_us: Micros, shard: Shard, timers: &Timers) -> bool {
        let worker = &self.workers[usize::from(shard.0)];
        self.heard_since(now_us.saturating_sub(timers.report_us)).all(|heard| heard != shard)
            || worker.sync_us > timers.round_trip_us + timers.report_us
    }

    pub fn note_stopping(&mut self, shard: Shard) {
        self.workers[usize::from(shard.0)].is_stopping = true;
    }

    pub fn has_a_stopping_worker(&self) -> bool {
        self.first(self.dealt).any(|worker| worker.is_stopping)
    }

    pub fn note_sync(&mut self, shard: Shard, sync_us: Micros) {
        self.workers[usize::from(shard.0)].sync_us = sync_us;
    }

    /// How long the quickest worker takes to sync. One slow worker holds up no vote that four others certify.
    pub fn sync_us(&self) -> Micros {
        self.first(self.dealt).map(|worker| worker.sync_us).min().unwrap_or(0)
    }

    pub fn note_pruned(&mut self, index: u64) {
        self.pruned = self.pruned.max(index);
    }

    pub fn pruned(&self) -> u64 {
        self.pruned
    }

    /// The anchor that a stored snapshot must cover, for this replica's disks to replay all that follows.
    /// After a start from an old disk, a worker may have dropped more than the chain has.
    pub fn replay_floor(&self, chain: &Chain) -> u64 {
        self.pruned.max(chain.first_logged())
    }

    /// The running workers, for the leader to open lanes for. One that has been replaced and is still
    /// alive shows as down, since its lanes must never open twice. So does one that has been silent
    /// since `since_us`, so that no seal waits for it.
    pub fn incarnations(&self, replica: ReplicaId, cut: &Cut, since_us: Micros) -> Vec<Incarnation> {
        let current = |(shard, (worker, runs)): (u8, (&Worker, &Vec<Incarnation>))| {
            let lane = LaneId {
                shard: Shard(shard),
                replica,
                kind: LaneKind::Cancels,
                incarnation: worker.incarnation,
            };
            let has_opened = || worker.opened || self.ended.iter().any(|&(_, ended, _)| ended == lane);
            let replaced =
                runs.last() != Some(&worker.incarnation) || (cut.tip(lane).is_none() && has_opened());
            if replaced || worker.heard_us < since_us { Incarnation(0) } else { worker.incarnation }
        };
        (0..).zip(self.first(cut.shards()).zip(&self.runs)).map(current).collect()
    }

    /// The needed shards whose worker has been heard from since `since_us`.
    pub fn heard_since(&self, since_us: Micros) -> impl Iterator<Item = Shard> {
        let heard = move |worker: &Worker| worker.incarnation.0 != 0 && worker.heard_us >= since_us;
        (0..)
            .zip(self.first(self.needed))
            .filter(move |(_, worker)| heard(worker))
            .map(|(shard, _)| Shard(shard))
    }

    pub fn receipt(&self, lane: LaneId) -> Option<&Receipt> {
        self.workers[usize::from(lane.shard.0)].receipts.get(&lane)
    }

    /// The receipts of a heavy lane beyond the committed cut, oldest first, and when each came.
    pub fn heavy_receipts(&self, lane: LaneId) -> impl Iterator<Item = (Micros, Receipt)> {
        self.workers[usize::from(lane.shard.0)].heavy.get(&lane).into_iter().flatten().copied()
    }

    pub fn tip(&self, lane: LaneId) -> Tip {
        self.receipt(lane).map_or_else(Tip::default, |receipt| receipt.tip)
    }

    /// This replica's receipts for the lanes of `cut`.
    pub fn receipts(&self, cut: &Cut) -> Cut {
        let mut receipts = cut.clone();
        for (lane, _) in cut.lanes() {
            receipts.0[lane.worker_index()].tips[lane.kind as usize] = self.tip(lane);
        }
        receipts
    }

    /// How far four replicas have given receipts for `lane`.
    fn certified(&self, peers: &Peers, lane: LaneId, cut: &Cut) -> u64 {
        let others = peers.all().filter_map(|it| receipt(it, lane, cut));
        quorum_reaches(others.chain([self.tip(lane)]).map(|tip| tip.seq)).unwrap_or(0)
    }

    /// The lanes to which `anchor` adds batches that this replica does not hold.
    pub fn lacking<'a>(
        &'a self,
        custody: &'a Custody,
        before: &'a Anchor,
        anchor: &'a Anchor,
    ) -> impl Iterator<Item = (LaneId, Tip)> + 'a {
        tidewater_dag::moved(before, anchor)
            .filter(|&(lane, tip)| tip.seq > self.tip(lane).seq && !custody.holds(before, lane, tip))
    }

    /// Allows a vote if each batch that `anchor` adds is on this replica's disks, or is certified without this replica,
    /// and gives the lanes of the second kind. If four replicas vote on these terms, four hold every batch.
    ///
    /// Four votes of the current `term` certify as well as four receipts. A cold start has no receipts that
    /// count, and would otherwise wait for a wiped replica to fetch every lane from its beginning.
    pub fn grounds_to_vote(
        &self,
        peers: &Peers,
        term: Term,
        custody: &Custody,
        before: &Anchor,
        anchor: &Anchor,
    ) -> Option<Vec<LaneId>> {
        let trust = |(lane, tip): (LaneId, Tip)| {
            // The anchor's own history has the certificate of all that does not overlap the vote.
            let may_overlap = anchor.rules == Rules::V1 || anchor.overlaps(lane.kind);
            let is_certified = !may_overlap || tip.seq <= self.certified(peers, lane, &anchor.cut);
            (is_certified || anchor.id.index <= peers.seconded(term) || Bug::VoteWithoutBatches.is_planted())
                .then_some(lane)
        };
        self.lacking(custody, before, anchor).map(trust).collect()
    }

    /// How many batches up to `anchor` the running workers have yet to sync.
    pub fn missing(&self, anchor: &Anchor) -> u64 {
        self.missing_of(&LaneKind::ALL, anchor)
    }

    pub fn missing_of(&self, kinds: &[LaneKind], anchor: &Anchor) -> u64 {
        let ended = self.ended.iter().filter(|(index, ..)| *index < anchor.id.index);
        ended
            .map(|&(_, lane, tip)| (lane, tip))
            .chain(anchor.cut.lanes())
            .filter(|(lane, _)| {
                kinds.contains(&lane.kind) && self.workers[usize::from(lane.shard.0)].incarnation.0 != 0
            })
            .map(|(lane, tip)| tip.seq.saturating_sub(self.tip(lane).seq))
            .sum()
    }

    /// For a chain that now begins earlier.
    pub fn search_again(&mut self, chain: &Chain) {
        (self.ended, self.searched) = Default::default();
        self.follow(chain);
    }

    /// Keeps the numbers of shards, the ended lanes and the heavy receipts in step with the chain.
    pub fn follow(&mut self, chain: &Chain) {
        let (base, committed) = (chain.base().id.index, chain.committed().id.index);
        self.ended.retain(|(index, ..)| (base..committed).contains(index));
        let from = self.searched.clamp(base, committed);
        for (before, anchor) in chain.from(from).zip(chain.from(from + 1)).take((committed - from) as usize) {
            let ended = before.cut.lanes().filter(|&(lane, _)| anchor.cut.tip(lane).is_none());
            self.ended.extend(ended.map(|(lane, tip)| (before.id.index, lane, tip)));
        }
        self.searched = committed;
        let cuts = [chain.base(), chain.committed(), chain.tip()].map(|anchor| anchor.cut.shards());
        self.needed = self.ended.iter().map(|(_, lane, _)| lane.shard.0 + 1).chain(cuts).fold(0, u8::max);
        self.dealt = chain.committed().dealt();
        for worker in &mut self.workers[..self.needed.into()] {
            worker.heavy.retain(|&lane, trail| {
                let Some(tip) = chain.committed().cut.tip(lane) else { return false };
                while trail.pop_front_if(|(_, first)| first.tip.seq <= tip.seq).is_some() {}
                true
            });
        }
    }

    /// Every lane that an anchor of the chain lists. Workers drop the batches up to `floor`.
    pub fn lanes(
        &self,
        chain: &Chain,
        floor: Option<&Anchor>,
        peers: &Peers,
    ) -> BTreeMap<LaneId, LaneProgress> {
        let mut lanes = BTreeMap::new();
        let mut note = |lane: LaneId, tip: Tip, committed: bool| {
            let progress = lanes.entry(lane).or_insert_with(|| LaneProgress {
                lane,
                floor: floor.and_then(|anchor| anchor.cut.tip(lane)).unwrap_or_default(),
                committed: committed.then_some(tip.seq),
                has_ended: committed && chain.committed().cut.tip(lane).is_none(),
                proposed: 0,
                held: std::array::from_fn(|replica| {
                    let vertex = peers.newest(ReplicaId(replica as u8));
                    vertex.and_then(|vertex| vertex.receipts.tip(lane)).map_or(0, |tip| tip.seq)
                }),
            });
            progress.proposed = tip.seq;
        };
        self.ended.iter().for_each(|&(_, lane, tip)| note(lane, tip, true));
        let committed = chain.committed();
        committed.cut.lanes().for_each(|(lane, tip)| note(lane, tip, true));
        // Tips only rise, so only the last anchor to name each lane matters.
        for anchor in chain.from(committed.id.index) {
            let next = chain.get(anchor.id.index + 1);
            let last = |lane: LaneId| next.is_none_or(|next| next.cut.tip(lane).is_none());
            anchor.cut.lanes().filter(|&(lane, _)| last(lane)).for_each(|(lane, tip)| note(lane, tip, false));
        }
        lanes.retain(|lane, _| lane.incarnation.0 != 0);
        lanes
    }
}
