//! What keeps a venue to one history: the epoch that a primary seals in, and what it is told of the past
//! that its own disk cannot show.

use std::io;
use std::sync::Arc;

use tidewater_types::Epoch;
use tidewater_types::dag::{Anchor, Standing, Start};
use tidewater_types::disk::Disk;
use tidewater_types::epoch::EpochTag;

use crate::Primary;
use crate::chain::Chain;

#[derive(Clone, Copy, Default)]
pub(crate) struct History {
    /// The lowest epoch in which this replica may seal a block.
    epoch: Epoch,
    /// The venue has traded, so a chain that never has is not the venue's.
    born: bool,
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
        self.view.history = History { epoch: epoch.max(self.view.history.epoch), born: true };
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

    /// Whether this replica is caught up, and in touch with a quorum.
    pub fn is_live(&self) -> bool {
        self.view.standing == Standing::Active && self.view.losses.has_quorum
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
