//! How the leader takes the venue to the number of shards that its cluster files ask for.
//!
//! To grow, it opens the new shards' lanes, and deals holders to them once their workers run. To shrink, it deals the
//! holders away, and then drops the lanes. Each step is an anchor, so any leader carries on from where the last one was.

use tidewater_dag::Shards;
use tidewater_types::batch::{LaneId, LaneKind};
use tidewater_types::{Micros, QUORUM, Shard};

use crate::view::View;

#[derive(Default)]
pub struct Resharding {
    /// Since when the shards that are to go have had no holders.
    vacated_us: Option<Micros>,
}

impl Resharding {
    /// What the next anchor should have.
    pub fn next(&mut self, now_us: Micros, view: &View) -> Shards {
        let (now, wanted) = (Shards::of(view.chain.tip()), view.layout.shards);
        let vacated_us = self.vacated_us.take().unwrap_or(now_us);
        // An executor needs the new workers' addresses. And while files differ, each leader would undo the last one's steps.
        let others = view.peers.heard(now_us);
        let is_agreed =
            || others.clone().all(|it| it.gossip.shards == wanted) && others.clone().count() + 1 >= QUORUM;
        if [now.open, now.dealt] == [wanted; 2] || Shards::of(view.chain.committed()) != now || !is_agreed() {
            now
        } else if now.open < wanted {
            Shards { open: wanted, ..now }
        } else if now.dealt != wanted {
            // A new shard waits for every replica in reach, so that it outlives as many faults as the others.
            let needed = |shard| if shard < now.dealt { QUORUM } else { others.clone().count() + 1 };
            let are_ready = (0..wanted).all(|shard| running(now_us, Shard(shard), view) >= needed(shard));
            if are_ready { Shards { dealt: wanted, ..now } } else { now }
        } else if now_us < *self.vacated_us.insert(vacated_us) + view.timers.linger_us {
            // Gateways send their copies again, but the first ones are those that keep the promise of three blocks.
            now
        } else {
            Shards { open: wanted, ..now }
        }
    }
}

/// How many of a shard's workers run, with lanes that are committed.
fn running(now_us: Micros, shard: Shard, view: &View) -> usize {
    let cut = &view.chain.committed().cut;
    let own = view.holdings.incarnations(view.me, cut, now_us.saturating_sub(view.timers.absence_us));
    let replicas = view.peers.heard(now_us).map(|it| (it.author, &it.workers)).chain([(view.me, &own)]);
    let lanes = replicas.filter_map(|(replica, workers)| {
        Some(LaneId {
            shard,
            replica,
            kind: LaneKind::Cancels,
            incarnation: *workers.get(usize::from(shard.0))?,
        })
    });
    lanes.filter(|&lane| lane.incarnation.0 != 0 && cut.tip(lane).is_some()).count()
}
