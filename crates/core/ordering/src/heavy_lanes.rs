//! Finds a backlog that only a few replicas can show, since only they are sent heavy messages.
//!
//! A replica with no heavy load says nothing of what its links would carry. So where heavy batches wait at every replica that has
//! any, the venue cannot deliver them. One replica alone may just be slow, and its gateways can leave it.

use tidewater_types::batch::{LaneId, LaneKind};
use tidewater_types::vertex::Watermark;
use tidewater_types::{Micros, REPLICAS, ReplicaId};

use crate::view::View;

/// A replica counts as loaded for this long after a heavy batch of its own was committed.
const LOADED_US: Micros = 1_000_000;
/// So many batches may be waiting only for their author's sync.
const UNSYNCED_BATCHES: u64 = 3;

/// Of heavy batches that wait at their authors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HeavyBacklog {
    /// At any replica.
    pub exists: bool,
    /// The shortest of the loaded replicas', if there are several.
    pub shortest_ms: u16,
}

impl HeavyBacklog {
    fn of_loaded(backlogs_ms: &[u16]) -> Self {
        let shortest_ms = backlogs_ms.iter().copied().min().filter(|_| backlogs_ms.len() > 1).unwrap_or(0);
        Self { exists: backlogs_ms.iter().any(|&ms| ms > 0), shortest_ms }
    }
}

#[derive(Default)]
pub struct HeavyLanes {
    /// By replica: the sum of its heavy lanes' committed places, and until when it counts as loaded.
    committed: [(u64, Micros); REPLICAS],
}

impl HeavyLanes {
    pub fn follow(&mut self, now_us: Micros, view: &View) -> HeavyBacklog {
        let (cut, mut backlogs_ms) = (&view.chain.committed().cut, Vec::new());
        let own_watermarks = view.holdings.watermarks(cut);
        for (replica, (seqs, until_us)) in ReplicaId::all().zip(&mut self.committed) {
            let lanes = || cut.lanes().filter(|(id, _)| id.replica == replica && id.kind == LaneKind::Heavy);
            let sum = lanes().map(|(_, tip)| tip.seq).sum();
            if std::mem::replace(seqs, sum) < sum {
                *until_us = now_us + LOADED_US;
            }
            let waits = |watermarks: &[Watermark], stored: &dyn Fn(LaneId) -> Option<u64>| {
                lanes().any(|(id, _)| {
                    let newest = watermarks.get(usize::from(id.shard.0)).map(|it| it.seqs[id.kind as usize]);
                    newest.zip(stored(id)).is_some_and(|(newest, stored)| newest > stored + UNSYNCED_BATCHES)
                })
            };
            let (waits, pressure) = match view.peers.active(now_us).find(|it| it.author == replica) {
                _ if now_us >= *until_us => continue,
                Some(it) => (waits(&it.watermarks, &|id| Some(it.receipts.tip(id)?.seq)), it.gossip.pressure),
                None if replica == view.me => (
                    waits(&own_watermarks, &|id| Some(view.holdings.tip(id).seq)),
                    view.load.pressure(now_us),
                ),
                None => continue,
            };
            backlogs_ms.push(if waits { pressure.workers_ms } else { 0 });
        }
        HeavyBacklog::of_loaded(&backlogs_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_the_venues_only_if_several_replicas_are_loaded_and_none_of_them_keeps_up() {
        for (backlogs_ms, exists, shortest_ms) in
            [(&[][..], false, 0), (&[900], true, 0), (&[900, 300], true, 300), (&[900, 300, 0], true, 0)]
        {
            assert_eq!(HeavyBacklog::of_loaded(backlogs_ms), HeavyBacklog { exists, shortest_ms });
        }
    }
}
