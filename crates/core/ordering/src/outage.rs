//! Finds out for how long makers could not cancel. The leader says so in its seals, and the engine then reopens.
//!
//! Makers cannot cancel:
//!
//! - in a cold start;
//! - while no executor makes a block, for want of commits or because all are stalled;
//! - while a shard has fewer than four workers, or their cancels get no certificate.
//!
//! A replica that was cut off sees an outage where there was none. So each tells the others what it sees, and the leader
//! goes by the shortest.

use tidewater_dag::quorum_reaches;
use tidewater_policy::timers::Timers;
use tidewater_types::batch::{LaneId, LaneKind};
use tidewater_types::dag::{Standing, Term};
use tidewater_types::{Height, Micros, QUORUM, REPLICAS, Shard, UnixMillis};

use crate::chain::Chain;
use crate::peers::Peers;
use crate::primary::Primary;
use crate::view::View;

/// A gateway sends a cancel that is stuck to a second worker, so one worker's trouble is not its shard's.
const STUCK_WORKERS: usize = 2;

#[derive(Default)]
pub struct Outage {
    /// The newest block that this replica's executor has made.
    pub executed: Height,
    /// Some executor in reach has caught up.
    has_executor: bool,
    /// The newest committed block that any executor is known to have made, and since when.
    newest: Option<(Height, Micros)>,
    /// The newest seal that says an outage, and the newest that has committed too.
    said: Said,
    said_for_good: Said,
    /// The length of the last outage, and when it was last under way. Its end may bring a new leader, who must still say it.
    last: (Micros, Micros),
    shards: Vec<Cancels>,
    /// When every shard last had four workers, and some executor had caught up. Or else when this primary started.
    whole_us: Option<Micros>,
    has_been_whole: bool,
}

/// A seal that says an outage, and when it came. It has spoken for the time before that, unless a new term drops it.
#[derive(Clone, Copy, Default)]
struct Said {
    term: Term,
    height: Height,
    at_us: Micros,
}

/// The cancels of one shard, by the replica of each worker.
#[derive(Clone, Default)]
struct Cancels {
    lanes: [Lane; REPLICAS],
    /// When each worker first cut a batch of them since the shard's last certificate.
    waiting_us: [Option<Micros>; REPLICAS],
}

/// The numbers of a worker's newest batch of cancels, and of its newest with a certificate.
#[derive(Clone, Copy, Default)]
struct Lane {
    cut: u64,
    certified: u64,
}

impl Cancels {
    fn watch(&mut self, now_us: Micros, lanes: [Lane; REPLICAS]) {
        let before = std::mem::replace(&mut self.lanes, lanes);
        let has_moved = before.iter().zip(&lanes).any(|(before, lane)| lane.certified > before.certified);
        for ((waiting_us, before), lane) in self.waiting_us.iter_mut().zip(before).zip(lanes) {
            let since_us = waiting_us.filter(|_| !has_moved).or((lane.cut > before.cut).then_some(now_us));
            *waiting_us = since_us.filter(|_| lane.cut > lane.certified);
        }
    }

    fn stuck_since_us(&self) -> Option<Micros> {
        let waiting_us = self.waiting_us.iter().flatten();
        waiting_us.clone().min().copied().filter(|_| waiting_us.count() >= STUCK_WORKERS)
    }
}

impl Outage {
    /// Whether no executor is known to have made this block.
    pub fn awaits(&self, height: Height) -> bool {
        self.newest.is_some_and(|(made, _)| made < height)
    }

    /// For how long this replica has seen that makers cannot cancel, or could not just now if no seal has said so.
    fn seen_us(&self, now_us: Micros, timers: &Timers) -> Micros {
        let (length_us, at_us) = self.last;
        let is_unsaid =
            self.said.at_us < at_us && now_us < at_us + timers.silence_us + timers.longest_block_us;
        self.running_us(now_us).max(if is_unsaid { length_us } else { 0 })
    }

    fn follow_seals(&mut self, now_us: Micros, chain: &Chain) {
        let term = chain.term();
        if self.said.term != term {
            self.said = self.said_for_good;
        }
        let newest = if chain.tip().id.term == term { chain.tip() } else { chain.committed() };
        if newest.seal.blocked_ms > 0 && newest.height != self.said.height {
            self.said = Said { term, height: newest.height, at_us: now_us };
        }
        if self.said.height <= chain.committed().height {
            self.said_for_good = self.said;
        }
    }

    fn running_us(&self, now_us: Micros) -> Micros {
        let made_us = self
            .newest
            .filter(|&(height, _)| height > Height(0))
            .map(|(_, at_us)| at_us.max(self.said.at_us));
        let stuck_us = self.shards.iter().filter_map(Cancels::stuck_since_us);
        now_us - stuck_us.chain(made_us).chain(self.whole_us).min().unwrap_or(now_us)
    }
}

impl Primary {
    /// Whether the executor has run all that was committed before this replica started.
    pub(crate) fn has_replayed(&self) -> bool {
        self.joined.as_ref().is_some_and(|joined| self.feed.reported() >= Some(joined.id.index))
    }

    /// The newest block of this replica's executor, once that has caught up.
    pub(crate) fn executed(&self) -> Option<Height> {
        (self.view.standing == Standing::Active && self.has_replayed()).then_some(self.view.outage.executed)
    }

    pub(crate) fn watch_blocks(&mut self, now_us: Micros) {
        let (own, limit_us) = (self.executed(), limit_us(&self.view));
        let View { outage, peers, chain, .. } = &mut self.view;
        // The one witness that knew better may be gone by the time that a new leader asks.
        let running_us = told_us(now_us, peers, chain.term()).fold(outage.running_us(now_us), Micros::min);
        if running_us > limit_us && outage.has_been_whole {
            outage.last = (running_us, now_us);
        }
        outage.has_executor = own.is_some() || peers.heard(now_us).any(|it| it.gossip.executed.is_some());
        let executed = peers.all().filter_map(|it| it.gossip.executed).fold(outage.executed, Height::max);
        let known = outage.newest.map_or(executed, |(newest, _)| newest.max(executed));
        let height = known.min(chain.committed().height);
        outage.newest = outage.newest.filter(|&(newest, _)| newest == height).or(Some((height, now_us)));
        outage.follow_seals(now_us, chain);
    }

    pub(crate) fn watch_shards(&mut self, now_us: Micros) {
        // Three that are caught up commit anchors after a strike, but certify no batch.
        let lacks_a_fourth = self.view.chain.committed().is_few && self.view.caught_up(now_us) < QUORUM;
        let View { outage, stuck, peers, chain, holdings, me, timers, .. } = &mut self.view;
        let own = holdings.incarnations(*me, &chain.tip().cut, now_us.saturating_sub(timers.absence_us));
        let (watermarks, cut) = (holdings.watermarks(&chain.tip().cut), &chain.committed().cut);
        let mut is_whole = outage.has_executor && !lacks_a_fourth;
        let mut running = vec![None; cut.0.len()];
        outage.shards.resize(chain.tip().dealt().into(), Cancels::default());
        for (shard, cancels) in outage.shards.iter_mut().enumerate() {
            let others = peers
                .heard(now_us)
                .filter_map(|it| Some((it.author, *it.workers.get(shard)?, *it.watermarks.get(shard)?)));
            let workers =
                others.chain([(*me, own[shard], watermarks[shard])]).filter(|(_, run, _)| run.0 != 0);
            is_whole &= workers.clone().count() >= QUORUM;
            let mut lanes = [Lane::default(); REPLICAS];
            for (replica, incarnation, watermark) in workers {
                let lane =
                    LaneId { shard: Shard(shard as u8), replica, kind: LaneKind::Cancels, incarnation };
                let Some(committed) = cut.tip(lane) else { continue };
                running[lane.worker_index()] = Some((watermark, cut.0[lane.worker_index()]));
                let receipts = peers.all().filter_map(|it| it.receipts.tip(lane)).chain([holdings.tip(lane)]);
                let certified = quorum_reaches(receipts.map(|tip| tip.seq)).unwrap_or(0).max(committed.seq);
                lanes[replica.index()] = Lane { cut: watermark.seqs[LaneKind::Cancels as usize], certified };
            }
            cancels.watch(now_us, lanes);
        }
        stuck.watch(now_us, &running);
        outage.whole_us = outage.whole_us.filter(|_| !is_whole).or(Some(now_us));
        outage.has_been_whole |= is_whole;
    }
}

/// What this replica tells the others. One that has never seen makers able to cancel cannot say since when they are not.
pub fn seen_ms(now_us: Micros, view: &View) -> Option<u32> {
    let is_witness = view.standing == Standing::Active && view.outage.has_been_whole;
    is_witness.then(|| u32::try_from(view.outage.seen_us(now_us, &view.timers) / 1_000).unwrap_or(u32::MAX))
}

/// What each witness in reach sees. One that has yet to enter `term` may be going by a seal that this has dropped.
fn told_us(now_us: Micros, peers: &Peers, term: Term) -> impl Iterator<Item = Micros> {
    let heard = peers.heard(now_us).filter(move |it| it.term >= term);
    heard.filter_map(move |it| {
        Some(1_000 * Micros::from(it.gossip.blocked_ms?) + now_us - peers.received_us(it.author))
    })
}

/// For how long makers have been unable to cancel, if that is an outage.
pub fn length_us(now_us: Micros, view: &View) -> Option<Micros> {
    let own_us = view.outage.seen_us(now_us, &view.timers);
    match told_us(now_us, &view.peers, view.chain.term())
        .chain(view.outage.has_been_whole.then_some(own_us))
        .min()
    {
        Some(seen_us) => (seen_us > limit_us(view)).then_some(seen_us),
        None => Some(own_us),
    }
}

/// What a seal at `time` says, if the replicas have timed an outage at `length_us`.
pub fn blocked_ms(length_us: Option<Micros>, time: UnixMillis, view: &View) -> u32 {
    let limit_us = limit_us(view);
    let sealed = view.open_block().last().map_or(time, |it| it.time);
    let gap_us = Some(time.saturating_sub(sealed).saturating_mul(1_000)).filter(|&it| it > limit_us);
    // Where the gap between two blocks shows the same outage, clients can work the reopening out from that.
    let said_us = gap_us.filter(|it| length_us.unwrap_or(0).saturating_sub(limit_us) <= *it).or(length_us);
    // A new venue has no quotes to protect.
    let said_us = said_us.filter(|_| view.chain.tip().height > Height(0));
    said_us.map_or(0, |it| u32::try_from(it / 1_000).unwrap_or(u32::MAX).max(1))
}

/// A longer time is an outage. A pause itself makes links seem slow, so this goes by the last seal.
fn limit_us(view: &View) -> Micros {
    1_000 * view.chain.committed().seal.outage_after_ms()
}

/// Whether nobody could be served yet: no executor in reach has caught up, or a new venue lacks workers.
pub fn is_starting(view: &View) -> bool {
    !view.outage.has_executor || view.chain.tip().height == Height(0) && !view.outage.has_been_whole
}

/// Whether the last seal is stuck on its way to a block. Those behind it would trade unseen by the makers, who would not
/// know what to cancel.
pub fn is_seal_stuck(now_us: Micros, view: &View) -> bool {
    let (chain, timers) = (&view.chain, &view.timers);
    let awaits_executors = view.outage.newest.is_some_and(|(made, at_us)| {
        made != chain.committed().height && now_us > at_us + timers.longest_block_us
    });
    let awaits_votes = chain.tip().height != chain.committed().height
        && view.commits.waited_us(now_us, 0, timers) > timers.absence_us + 2 * timers.round_trip_us
        && view.open_block().last().is_some_and(|seal| seal.id.term == chain.term());
    awaits_executors || awaits_votes
}
