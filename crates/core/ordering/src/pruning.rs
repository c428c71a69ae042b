//! When anchors and batches may go.

use tidewater_dag::quorum_reaches;
use tidewater_types::Micros;
use tidewater_types::planted::Bug;
use tidewater_types::timers::Timers;

use crate::primary::Primary;
use crate::view::View;

impl Primary {
    /// Anchors and batches go only once four replicas have archived them, and hold snapshots that cover
    /// them. This one waits for its own snapshot as well, unless its workers lack batches that others have already let go.
    pub(crate) fn prune(&mut self, now_us: Micros) {
        let own = self.feed.snapshot();
        let own_archived = (!self.feed.has_archive_gap(&self.view.chain)).then_some(own);
        let View { chain, peers, holdings, timers, .. } = &mut self.view;
        // Replicas that are catching up count too: in a cold start they are all there is.
        let others = peers.heard(now_us).map(|it| &it.gossip);
        let archived = others.clone().filter(|it| !it.has_archive_gap).map(|it| it.snapshot);
        let covered = quorum_reaches(archived.chain(own_archived)).unwrap_or(0);
        let running = peers.active(now_us).map(|it| it.gossip.snapshot);
        let covered = self.pruning_grace.limit(now_us, covered, running, timers).min(own);
        let covered = if Bug::PruneWithoutSnapshots.is_planted() { self.feed.executed() } else { covered };
        let gone = others.map(|it| it.base).max().unwrap_or(0).min(chain.committed().id.index);
        let lacking = chain.get(gone).is_some_and(|anchor| holdings.missing(anchor) > 0);
        chain.prune(if lacking { gone } else { covered });
        holdings.follow(chain);
        if lacking {
            self.election.note_skip(now_us, &self.view);
        }
    }
}

/// Keeps what snapshots cover for a little longer, while a running replica may still be fetching it.
///
/// Four snapshots can cover a batch before a far replica has noticed that it never came. Dropping it then
/// would cost that replica seconds and a whole snapshot, where a fetch takes a few round trips.
#[derive(Default)]
pub struct PruningGrace {
    /// Up to this anchor, nobody is waited for any longer.
    expired: u64,
    /// The anchor for which that is next so, and when.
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
        if let Some((index, _)) = self.next.take_if(|(_, due_us)| now_us >= *due_us) {
            self.expired = index;
        }
        if covered > self.expired {
            self.next.get_or_insert((covered, now_us + timers.pruning_grace_us));
        }
        covered.min(snapshots.min().unwrap_or(covered).max(self.expired))
    }
}
