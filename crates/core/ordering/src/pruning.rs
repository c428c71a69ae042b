//! When anchors and batches may go.
//!
//! Primaries tell each other their newest stored snapshot. A replica drops anchors and batches only when its
//! own snapshot covers them, and four replicas have both such a snapshot and those blocks' input in their
//! archives. An archive with a hole does not count. One that has jumped by a peer's snapshot votes at once,
//! and counts toward the four once it has fetched that input. While a replica that is caught up and in reach
//! has no such snapshot, it keeps them for another 200 ms and eight of the longest round trips at least, and
//! twice that at most, since that replica may be fetching them.
//!
//! A replica that lacks what another has dropped must skip it. That something is gone from one disk proves nothing,
//! so it skips only as far as its own snapshot reaches, or those of three others. Short of that it keeps all that it
//! has, and its executor takes or fetches a snapshot first. Its own log gets no more trust than a peer's: the workers
//! are told where the chain begins only once snapshots are known to reach there.
//!
//! A replica whose archive hangs stores no snapshot, and so can drop nothing. Once it has gathered [`MOST_ANCHORS`] while four
//! others have stored theirs, it is *left behind*. It takes no more anchors until it has a snapshot, like one that is cut off.

use tidewater_dag::quorum_reaches;
use tidewater_policy::planted::Bug;
use tidewater_policy::timers::Timers;
use tidewater_types::Micros;

use crate::primary::Primary;
use crate::view::View;

/// About four minutes' worth at the quickest pace. Snapshots are never over 90 s apart.
pub const MOST_ANCHORS: u64 = 250_000;

#[derive(Default)]
pub struct Pruning {
    grace: PruningGrace,
    /// Snapshots have allowed batches to go up to this anchor.
    allowed: u64,
    /// The workers lack batches that a peer has dropped up to this anchor, and too few snapshots cover it. Else 0.
    awaited: u64,
}

impl Primary {
    pub(crate) fn prune(&mut self, now_us: Micros) {
        let (own, skippable) = (self.feed.snapshot(), self.skippable(now_us));
        let own_archived = (!self.feed.has_archive_gap(&self.view.chain)).then_some(own);
        // To go further costs a sync of its own, and the next seal would wait for it.
        let free = if self.view.spares_the_disks() { self.view.chain.synced_committed() } else { u64::MAX };
        let View { chain, peers, holdings, timers, .. } = &mut self.view;
        let Pruning { grace, allowed, awaited } = &mut self.pruning;
        // Replicas that are catching up count too: in a cold start they are all there is.
        let others = peers.heard(now_us).map(|it| &it.gossip);
        let archived = others.clone().filter(|it| !it.has_archive_gap).map(|it| it.snapshot);
        let covered = quorum_reaches(archived.chain(own_archived)).unwrap_or(0);
        let running = peers.active(now_us).map(|it| it.gossip.snapshot);
        // A log that has just been opened reaches further back than its workers do.
        let covered = grace.limit(now_us, covered, running, timers).max(holdings.pruned()).min(own);
        let covered = if Bug::PruneWithoutSnapshots.is_planted() { self.feed.executed() } else { covered };
        chain.prune(covered.min(free));
        holdings.follow(chain);
        *allowed = covered.max(holdings.pruned()).max(*allowed);

        let gone = others.map(|it| it.base).fold(holdings.replay_floor(chain), u64::max);
        let gone = gone.min(chain.committed().id.index);
        let lacks = |index| chain.get(index).is_some_and(|anchor| holdings.missing(anchor) > 0);
        let (is_lacking, skip) = (lacks(gone), gone.min(skippable));
        *awaited = if is_lacking && skip < gone { gone } else { 0 };
        if is_lacking && lacks(skip) {
            chain.prune(skip);
            holdings.follow(chain);
            *allowed = skip.max(*allowed);
        }
        if is_lacking {
            self.election.note_skip(now_us);
        }
        self.view.is_left_behind = self.is_left_behind(now_us);
    }

    /// Four others can trade without it, so this alone never stops the venue.
    fn is_left_behind(&self, now_us: Micros) -> bool {
        let View { chain, peers, most_anchors, .. } = &self.view;
        let kept_from = self.feed.snapshot().max(chain.base().id.index);
        let others = peers.heard(now_us).map(|it| it.gossip.snapshot);
        chain.committed().id.index > kept_from + most_anchors
            && quorum_reaches(others).is_some_and(|theirs| theirs > kept_from + most_anchors / 2)
    }

    /// How far this replica may skip what another has dropped. Three peers and it will make four with a snapshot.
    pub(crate) fn skippable(&self, now_us: Micros) -> u64 {
        let others = self.view.peers.heard(now_us).map(|it| it.gossip.snapshot);
        quorum_reaches(others.chain([u64::MAX])).unwrap_or(0).max(self.feed.snapshot())
    }

    /// Whether the workers may drop all that comes before the chain's oldest anchor.
    pub(crate) fn is_base_covered(&self) -> bool {
        self.view.chain.base().id.index <= self.pruning.allowed
    }

    /// The anchor up to which this replica's workers have dropped batches, or are being told to.
    pub(crate) fn dropped(&self) -> u64 {
        self.view.holdings.replay_floor(&self.view.chain).min(self.pruning.allowed)
    }

    /// The anchor that the executor's snapshot must cover, for this replica to restart or to skip.
    pub(crate) fn snapshot_needed(&self) -> u64 {
        let chain = &self.view.chain;
        // No seal comes to one that is left behind, so its executor may have to fetch a snapshot.
        let gathered = if self.view.is_left_behind { chain.committed().id.index } else { 0 };
        let awaited = self.pruning.awaited.max(self.catch_up.awaited(chain)).max(gathered);
        self.view.holdings.replay_floor(chain).max(awaited)
    }
}

/// Keeps what snapshots cover for a little longer, while a running replica may still be fetching it.
///
/// Four snapshots can cover a batch before a far replica has noticed that it never came. Dropping it then
/// would cost that replica seconds and a whole snapshot, where a fetch takes a few round trips.
#[derive(Default)]
struct PruningGrace {
    /// Up to this anchor, nobody is waited for any longer.
    expired: u64,
    /// The anchor for which that is next so, and since when it has been covered.
    next: Option<(u64, Micros)>,
}

impl PruningGrace {
    /// How far to prune, if snapshots allow it up to `covered`. `snapshots` are those of the other replicas
    /// that are caught up and in reach.
    fn limit(
        &mut self,
        now_us: Micros,
        covered: u64,
        snapshots: impl Iterator<Item = u64>,
        timers: &Timers,
    ) -> u64 {
        if let Some((index, _)) =
            self.next.take_if(|(_, since_us)| now_us >= *since_us + timers.pruning_grace_us)
        {
            self.expired = index;
        }
        if covered > self.expired {
            self.next.get_or_insert((covered, now_us));
        }
        covered.min(snapshots.min().unwrap_or(covered).max(self.expired))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_grace_that_began_on_stretched_timers_ends_by_the_present_ones() {
        let (stretched, usual) = (Timers::new(2_000, 30_000_000), Timers::new(2_000, 24_000));
        assert!(stretched.pruning_grace_us > usual.pruning_grace_us);
        let mut grace = PruningGrace::default();
        let mut limit = |now_us, timers| grace.limit(now_us, 9, [4].into_iter(), timers);
        assert_eq!(limit(0, &stretched), 4);
        assert_eq!(limit(usual.pruning_grace_us - 1, &usual), 4);
        assert_eq!(limit(usual.pruning_grace_us, &usual), 9);
    }
}
