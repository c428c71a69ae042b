//! When anchors and batches may go.
//!
//! Primaries tell each other their newest stored snapshot. A replica drops anchors and batches only when its
//! own snapshot covers them, and four replicas have both such a snapshot and those blocks' input in their
//! archives. An archive with a hole does not count. One that has jumped by a peer's snapshot votes at once,
//! and counts toward the four once it has fetched that input. While a replica that is caught up and in reach
//! has no such snapshot, it keeps them for another 200 ms and eight of the longest round trips at least, and
//! twice that at most, since that replica may be fetching them. A replica that lacks what others have dropped
//! skips to a peer's oldest anchor, and fetches or takes a snapshot that covers it.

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
