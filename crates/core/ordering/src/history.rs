//! What keeps a venue to one history: the epoch that a primary seals in, and what it is told of the past
//! that its own disk cannot show.

use std::io;
use std::sync::Arc;

use tidewater_types::dag::{Anchor, Standing, Start};
use tidewater_types::disk::Disk;
use tidewater_types::epoch::{EpochTag, Lineage, Plan};
use tidewater_types::{Epoch, Micros, QUORUM, UnixMillis};

use crate::Primary;
use crate::chain::Chain;

#[derive(Clone, Copy, Default)]
pub(crate) struct History {
    /// Where this replica stands. It seals no block in a lower epoch.
    pub lineage: Lineage,
    /// What its cluster file says, if that is of the same history.
    pub plan: Plan,
}

impl History {
    /// The epoch of a term that follows this chain. If it is a new one, the term's first anchor seals a block in it.
    pub(crate) fn epoch_of_term(self, chain: &Chain) -> Epoch {
        self.lineage.epoch.max(chain.tip().height.epoch())
    }

    /// Whether this chain has yet to reach the epoch that the replica is in, as after a restore.
    pub(crate) fn is_ahead_of(self, chain: &Chain) -> bool {
        self.lineage.epoch > chain.tip().height.epoch()
    }

    /// The latest time that blocks may have had which this start has undone. The clock must pass it, or a key that expired there
    /// could run. Only the plan sets a bound: a survivor cannot tell for how long the venue went on without it.
    pub(crate) fn undone_until(self, chain: &Chain) -> UnixMillis {
        let tip = chain.tip();
        // An epoch's first block is sealed in the cold start. So is the last one of old rules, which undoes nothing.
        let last_traded = chain.newest_first().find(|it| it.seal.trading);
        let begins_epoch = self.is_ahead_of(chain)
            || last_traded.map_or(tip.height.epoch() > Epoch(0), |it| it.height.epoch() < tip.height.epoch());
        match self.plan.planned_ms {
            _ if !begins_epoch => 0,
            planned @ 1.. if tip.height.epoch() <= self.plan.epoch => planned,
            _ => UnixMillis::MAX,
        }
    }

    /// Whether a replica with this chain may stand for leader. Once the venue has traded, a chain that never has is not its own.
    pub(crate) fn may_lead(self, chain: &Chain) -> bool {
        !(self.lineage.is_born() && chain.is_unborn())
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

    /// Says where this replica stands, and what its cluster file names. Call it before the first poll, and when either changes.
    pub fn note_history(&mut self, lineage: Lineage, plan: Plan) {
        let plan = if plan.lineage().is_with(lineage) { plan } else { Plan::default() };
        self.view.forcing.is_held |= lineage.is_forcing() && !self.view.history.lineage.is_forcing();
        self.view.history = History { lineage, plan };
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
            && self.view.peers.live(now_us).count() + 1 >= QUORUM
            && self.waited_us(now_us) < self.view.timers.silence_us
    }

    /// The epoch of the newest commit, once the venue has traded.
    pub fn epoch(&self) -> Option<EpochTag> {
        let anchor = self.view.chain.committed();
        (anchor.start == Start::Warm || anchor.height.epoch() > Epoch(0)).then(|| anchor.epoch_tag())
    }
}
