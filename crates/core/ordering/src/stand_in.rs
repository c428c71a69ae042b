//! A primary stands in for a worker that has failed, when the venue is waiting for its vote.
//!
//! The leader proposes batches before four workers hold them. If their shard is then left with fewer than four, the anchor
//! can get no more votes. Nor can it be dropped, unless four replicas in reach have not voted for it, since it may have
//! committed with those that are out of reach. Every shard would wait behind it.
//!
//! So the primary has its executor fetch those batches from another replica's worker, takes them into
//! [custody](crate::custody), and votes. Four votes still imply four replicas' disks. The leader proposes no more of a lane that
//! fewer than four workers take in, so for a worker that is down this is only what was in flight.

use tidewater_types::batch::{Batch, LaneId};
use tidewater_types::machine::Outbox;
use tidewater_types::peer::{ToExecutor, ToWorker};
use tidewater_types::{Micros, NodeId, QUORUM};

use crate::peers::Heard;
use crate::view::View;

#[derive(Default)]
pub struct StandIn {
    /// The newest commit, and since when a vote has been due after it. A new term does not end that wait.
    blocked: Option<(u64, Micros)>,
    /// The newest anchor whose batches were asked for, and when.
    asked: Option<(u64, Micros)>,
    ask_at_us: Micros,
    /// Since one last brought a batch. Each goes to the next nearest holder.
    attempts: usize,
}

impl StandIn {
    /// Call it after voting.
    pub fn ask(&mut self, now_us: Micros, view: &View, out: &mut Outbox) {
        let View { chain, holdings, timers, .. } = view;
        let committed = chain.committed();
        self.blocked.take_if(|(index, _)| *index != committed.id.index);
        let Some(before) = chain.before_the_offered() else { return };
        // A commit of no more than was asked for does not show that the others can do without this vote.
        let asked = self.asked.filter(|&(index, _)| committed.id.index <= index);
        let since_us = self.blocked.get_or_insert((committed.id.index, asked.map_or(now_us, |it| it.1))).1;
        // Usually four others commit the anchor within a round trip.
        let waited_us = now_us.saturating_sub(since_us.max(view.stalls.woke_us()));
        let others_may = view.peers.recent(now_us).count() >= QUORUM;
        if others_may && waited_us < timers.round_trip_us + timers.heartbeat_us || now_us < self.ask_at_us {
            return;
        }
        // A worker that cannot get a batch brings a takeover about, which drops the anchor if four have not voted for it.
        let behind = view.peers.recent(now_us).filter(|it| it.coming_ballot().vote <= before.id);
        let is_stuck = waited_us > timers.silence_us || holdings.is_starved() && behind.count() + 1 < QUORUM;
        let has_failed = |lane: LaneId| is_stuck || holdings.has_failed(now_us, lane.shard, timers);
        for (lane, tip) in
            holdings.lacking(chain.custody(), before, chain.tip()).filter(|&(lane, _)| has_failed(lane))
        {
            let from = chain.custody().first_lacking(lane, committed);
            let holds = |it: &&Heard| {
                it.workers.get(usize::from(lane.shard.0)).is_some_and(|run| run.0 != 0)
                    && it.receipts.tip(lane).is_some_and(|held| held.seq >= from)
            };
            let mut holders = Vec::from_iter(view.peers.heard(now_us).filter(holds).map(|it| it.author));
            holders.sort_by_key(|&holder| view.layout.round_trip_us(view.me, holder));
            if !holders.is_empty() && lane.kind.may_overlap(chain.tip().rules) {
                let holder = holders[self.attempts % holders.len()];
                out.send(NodeId::Executor(view.me), ToExecutor::Borrow { holder, lane, from, to: tip.seq });
                self.asked = Some((chain.tip().id.index, now_us));
                self.ask_at_us = now_us + timers.round_trip_us + timers.report_us;
            }
        }
        self.attempts += usize::from(self.ask_at_us > now_us);
    }

    /// Takes what the executor has fetched.
    pub fn keep(&mut self, mut batches: Vec<Batch>, view: &mut View, out: &mut Outbox) {
        let chain = &mut view.chain;
        let Some(lane) = batches.first().map(|it| it.lane) else { return };
        // A receipt speaks for all the batches before it, so there must be no gap.
        let mut wanted = (chain.custody().first_lacking(lane, chain.committed())..).peekable();
        batches.retain(|it| it.is_intact() && wanted.next_if_eq(&it.tip.seq).is_some());
        // The worker may only be cut off from its peers.
        batches
            .iter()
            .for_each(|it| out.send(NodeId::Worker(view.me, it.lane.shard), ToWorker::Returned(it.clone())));
        if !batches.is_empty() {
            tracing::warn!(?lane, batches = batches.len(), "storing batches for a worker that has failed");
            chain.take_into_custody(batches);
            (self.ask_at_us, self.attempts) = (0, 0);
        }
    }
}
