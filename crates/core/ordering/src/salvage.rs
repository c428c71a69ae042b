//! Making a chain agree with the batches and snapshots that survive, when the operator has accepted a loss.
//!
//! A primary commits anchors that four other replicas hold the batches of, so a lone survivor's chain can reach further
//! than its workers do, and so can a backup's. Nobody could ever run that end of it.
//!
//! In a forced start, while no replica in reach has caught up, each primary looks for the first anchor with a batch that
//! no snapshot covers and no worker in reach holds. While there is one, it does not stand, and gives that anchor to
//! neither its executor nor its peers. Once four replicas are in reach, all their nodes have said what they hold, and
//! its workers have fetched nothing more for two seconds, it cuts its chain there, and counts as a damaged disk.
//!
//! An executor runs commits that its primary has yet to sync, so a snapshot can also reach further than any chain that
//! survives. A primary then takes its own snapshot's anchor as committed, and none stands whose chain lacks one.

use std::io;
use std::sync::Arc;

use tidewater_types::batch::{LaneId, Tip};
use tidewater_types::dag::{Anchor, Standing};
use tidewater_types::disk::Disk;
use tidewater_types::{Micros, QUORUM};

use crate::chain::Chain;
use crate::forcing;
use crate::primary::{Primary, Role};

#[derive(Default)]
pub(crate) struct Salvage {
    /// The anchors up to here have been found to have their batches.
    held: u64,
    /// The first that has not, the batches that the workers lack and the replicas in reach, and since when.
    standstill: Option<((u64, u64, usize), Micros)>,
    /// The anchor of a snapshot of the executor's that was beyond the chain.
    snapshot: Option<Arc<Anchor>>,
}

impl Salvage {
    pub(crate) fn note_snapshot(&mut self, anchor: Arc<Anchor>) {
        self.snapshot = Some(anchor);
    }
}

impl Primary {
    pub(crate) fn has_workers(&self, now_us: Micros) -> bool {
        let running = self.view.holdings.heard_since(now_us.saturating_sub(self.view.timers.silence_us));
        running.count() == usize::from(self.view.holdings.needed)
    }

    pub(crate) fn salvage(&mut self, now_us: Micros) {
        let others = || self.view.peers.heard(now_us);
        let is_cold = self.joined.is_none()
            && matches!(self.role, Role::Following)
            && others().all(|it| it.standing != Standing::Active);
        let is_forced =
            is_cold && (forcing::is_first_try(&self.view) || others().any(|it| it.gossip.is_forced));
        let begins_epoch = is_forced || is_cold && self.view.history.is_ahead_of(&self.view.chain);
        self.view.may_trail_a_snapshot = begins_epoch && !self.reach_snapshots(now_us);
        self.view.unheld = is_forced.then(|| self.find_unheld(now_us)).flatten();
        self.give_up_unheld(now_us);
    }

    /// Takes the chain as far as this replica's snapshot. Returns whether it is known to reach all that are in reach.
    fn reach_snapshots(&mut self, now_us: Micros) -> bool {
        let own = self.feed.snapshot();
        if let Some(anchor) = self.salvage.snapshot.take_if(|anchor| anchor.id.index == own)
            && own > self.view.chain.committed().id.index
        {
            tracing::warn!(index = own, "the log ends before the snapshot, and goes on from there");
            if anchor.id.term > self.view.chain.term() {
                self.promise(now_us, anchor.id.term);
            }
            self.view.chain.restart_from(anchor);
            self.view.holdings.follow(&self.view.chain);
        }
        let others = self.view.peers.heard(now_us).map(|it| (it.gossip.has_executor, it.gossip.snapshot));
        let mut snapshots = others.chain([(self.feed.reported().is_some(), own)]);
        snapshots.all(|(is_known, index)| is_known && index <= self.view.chain.committed().id.index)
    }

    fn give_up_unheld(&mut self, now_us: Micros) {
        let (view, others) = (&self.view, self.view.peers.heard(now_us));
        let is_settled = |_: &u64| {
            others.clone().count() + 1 >= QUORUM
                && others.clone().all(|it| it.gossip.has_workers)
                && self.has_workers(now_us)
                && !view.may_trail_a_snapshot
                && forcing::has_heard_all(now_us, view)
                && self.feed.snapshot() >= self.snapshot_needed()
        };
        let Some(index) = view.unheld.filter(is_settled) else {
            self.salvage.standstill = None;
            return;
        };
        let state = (index, view.holdings.missing(view.chain.tip()), others.count());
        self.salvage.standstill.take_if(|(before, _)| *before != state);
        let since_us = self.salvage.standstill.get_or_insert((state, now_us)).1;
        if now_us >= since_us + 4 * view.timers.seventh_us {
            let (height, anchors) = (view.chain.committed().height.0, view.chain.tip().id.index + 1 - index);
            tracing::warn!(
                index,
                anchors,
                height,
                "giving up anchors whose batches no replica in reach holds"
            );
            self.retract(index.min(view.chain.accepted().id.index + 1));
            self.view.unheld = None;
        }
    }

    fn find_unheld(&mut self, now_us: Micros) -> Option<u64> {
        let (view, others) = (&self.view, self.view.peers.heard(now_us));
        let covered = others.clone().map(|it| it.gossip.snapshot.max(it.gossip.base));
        let covered =
            covered.fold(self.feed.snapshot().max(view.holdings.replay_floor(&view.chain)), u64::max);
        let after =
            self.salvage.held.min(view.chain.committed().id.index).max(covered).max(self.feed.executed());
        let is_held = |lane, tip: Tip| {
            let receipts = others.clone().filter_map(|it| it.receipts.tip(lane));
            receipts.chain([view.holdings.tip(lane)]).any(|held| held.seq >= tip.seq)
        };
        let unheld = first_unheld(view.chain.from(after).map(|it| &**it), is_held);
        self.salvage.held = unheld.map_or(view.chain.tip().id.index, |index| index - 1);
        unheld
    }

    /// Takes the anchors from `index` on out of the log on `disk`, and calls `wait` until that is synced.
    pub fn cut_back(disk: Box<dyn Disk>, shards: u8, index: u64, wait: impl FnMut()) -> io::Result<()> {
        let mut chain = Chain::open(disk, shards)?;
        if !(chain.base().id.index + 1..=chain.accepted().id.index).contains(&index) {
            return Err(io::Error::other(format!("the primary's log cannot be cut back to anchor {index}")));
        }
        chain.retract(index);
        chain.finish_restoring(wait)
    }
}

/// The index of the first of `anchors` that adds a batch to the one before it, which is not held.
fn first_unheld<'a>(
    mut anchors: impl Iterator<Item = &'a Anchor>,
    is_held: impl Fn(LaneId, Tip) -> bool,
) -> Option<u64> {
    let mut before = anchors.next()?;
    anchors.find_map(|anchor| {
        let mut added = tidewater_dag::moved(std::mem::replace(&mut before, anchor), anchor);
        added.any(|(lane, tip)| !is_held(lane, tip)).then_some(anchor.id.index)
    })
}
