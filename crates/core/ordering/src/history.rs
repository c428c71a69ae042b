//! What keeps a venue to one history: the epoch that a primary seals in, and what it is told of the past
//! that its own disk cannot show.

use std::io;
use std::sync::Arc;

use tidewater_types::dag::{Anchor, Standing, Start};
use tidewater_types::disk::Disk;
use tidewater_types::epoch::EpochTag;
use tidewater_types::{Epoch, Micros, QUORUM, UnixMillis};

use crate::Primary;
use crate::chain::Chain;

#[derive(Clone, Copy, Default)]
pub(crate) struct History {
    /// The lowest epoch in which this replica may seal a block.
    epoch: Epoch,
    /// The venue has traded, so a chain that never has is not the venue's.
    born: bool,
    /// The epoch of the last restore, and what the operator's clock read when that was chosen, or 0.
    restored: (Epoch, UnixMillis),
}

impl History {
    /// The epoch of a term that was won under `start`. If it is a new one, the term's first anchor seals
    /// a block in it.
    pub(crate) fn epoch_of_term(self, start: Start, chain: &Chain) -> Epoch {
        let reached = chain.tip().height.epoch();
        self.epoch.max(if start == Start::Forced { reached.next() } else { reached })
    }

    /// Whether this chain has yet to reach the epoch that the replica is in, as after a restore.
    pub(crate) fn is_ahead_of(self, chain: &Chain) -> bool {
        self.epoch > chain.tip().height.epoch()
    }

    /// The latest time that blocks may have had which this start has undone. The clock must pass it, or a key that expired there
    /// could run. Only the plan of a restore sets a bound: a survivor cannot tell for how long the venue went on without it.
    pub(crate) fn undone_until(self, chain: &Chain) -> UnixMillis {
        let tip = chain.tip();
        // An epoch's first block is sealed in the cold start.
        let begins_epoch = self.is_ahead_of(chain) || !tip.seal.trading;
        match self.restored {
            _ if !begins_epoch => 0,
            (epoch, planned @ 1..) if epoch == self.epoch && tip.height.epoch() <= epoch => planned,
            _ => UnixMillis::MAX,
        }
    }

    /// Whether a replica with this chain may stand for leader.
    pub(crate) fn may_lead(self, chain: &Chain) -> bool {
        !(self.born && chain.is_unborn())
    }
}

impl Primary {
    /// Writes a chain that begins at `anchor` to an empty disk, and calls `wait` until it is synced.
    pub fn seed(disk: Box<dyn Disk>, shards: u8, anchor: Arc<Anchor>, wait: impl FnMut()) -> io::Result<()> {
        let mut chain = Chain::open(disk, shards)?;
        chain.promise(anchor.id.term);
        chain.restart_from(anchor);
        chain.finish_restoring(wait)
    }

    /// The venue has traded, and is in `epoch` or a later one.
    pub fn note_history(&mut self, epoch: Epoch) {
        self.view.history =
            History { epoch: epoch.max(self.view.history.epoch), born: true, ..self.view.history };
    }

    /// The operator planned the restore of `epoch` at `time`, by a clock that is none of the replicas'.
    pub fn note_restore(&mut self, epoch: Epoch, time: UnixMillis) {
        self.view.history.restored = (epoch, time);
    }

    /// This replica has once stored the commit at `index`. Returns whether its disk has lost that, and so
    /// counts as damaged.
    pub fn note_stored(&mut self, index: u64) -> bool {
        let is_old = self.stored() < index;
        if is_old {
            self.view.chain.distrust();
            self.view.standing = Standing::Blank;
        }
        is_old
    }

    /// The index of the newest commit that is on this replica's disk.
    pub fn stored(&self) -> u64 {
        self.view.chain.synced_committed()
    }

    /// Whether this replica is caught up, and commits with a quorum.
    pub fn is_live(&self, now_us: Micros) -> bool {
        self.view.standing == Standing::Active
            && self.has_quorum(now_us)
            && self.waited_us(now_us) < self.view.timers.silence_us
    }

    pub(crate) fn has_quorum(&self, now_us: Micros) -> bool {
        self.view.peers.live(now_us).count() + 1 >= QUORUM
    }

    /// The venue's time at the newest commit.
    pub fn committed_time(&self) -> UnixMillis {
        self.view.chain.committed().time
    }

    /// The date for an epoch that the newest commit has just begun. The venue's clock may not have followed the wall clocks
    /// yet, but those say nothing of a commit from before this process.
    pub fn date(&self, now_us: Micros) -> UnixMillis {
        let time = self.committed_time();
        self.clock.median_wall(now_us).filter(|_| self.joined.is_some()).map_or(time, |wall| wall.max(time))
    }

    pub fn voted_epoch(&self) -> EpochTag {
        self.view.chain.accepted().epoch_tag()
    }

    /// The epoch of the newest commit, once the venue has traded.
    pub fn epoch(&self) -> Option<EpochTag> {
        let anchor = self.view.chain.committed();
        (anchor.start == Start::Warm || anchor.height.epoch() > Epoch(0)).then(|| anchor.epoch_tag())
    }
}
