//! Notices when an uncommitted anchor proposes a batch that cannot be had.
//!
//! The leader proposes batches before a quorum holds them. If the few workers that do then fail, nobody
//! else can vote, and only a new leader can drop the anchor. A primary sees that its receipts have
//! stopped, but only its worker can tell that from a slow disk or a slow link.

use std::collections::BTreeMap;

use tidewater_types::batch::LaneId;
use tidewater_types::peer::LaneProgress;
use tidewater_types::venue::Layout;
use tidewater_types::{Micros, QUORUM, REPLICAS, ReplicaId};

use crate::batch_store::BatchStore;

/// What a fetch may take beyond its round trip, with the wait before it is sent.
const FETCH_US: Micros = 30_000;

pub struct MissingBatches {
    /// The other replicas, nearest first, with the round trip to each.
    nearest: Vec<(ReplicaId, Micros)>,
    /// For each lane that lacks a proposed batch: where it stands, and by when it should have moved.
    awaited: BTreeMap<LaneId, (u64, Micros)>,
}

impl MissingBatches {
    pub fn new(me: ReplicaId, layout: &Layout) -> Self {
        let nearest =
            layout.nearest(me)[1..].iter().map(|&other| (other, layout.round_trip_us(me, other))).collect();
        Self { nearest, awaited: BTreeMap::new() }
    }

    pub fn note(&mut self, now_us: Micros, lanes: &[LaneProgress], batch_store: &BatchStore) {
        let awaited = lanes.iter().filter_map(|listed| {
            // Its primary can vote for a batch that four others hold, so this worker's own trouble is no cause.
            let mut held = listed.held;
            held.sort_unstable();
            let reach = batch_store.tip(listed.lane).max(held[REPLICAS - QUORUM]).max(listed.committed?);
            (reach < listed.proposed).then(|| {
                let holder = self.nearest.iter().find(|(other, _)| listed.held[other.index()] > reach);
                let due_us = now_us + FETCH_US + holder.map_or(0, |&(_, round_trip_us)| round_trip_us);
                let known = self.awaited.get(&listed.lane).filter(|&&(stood, _)| stood == reach);
                (listed.lane, known.copied().unwrap_or((reach, due_us)))
            })
        });
        self.awaited = awaited.collect();
    }

    pub fn is_starved(&self, now_us: Micros, batch_store: &BatchStore) -> bool {
        self.awaited
            .iter()
            .any(|(&lane, &(reach, due_us))| now_us >= due_us && batch_store.tip(lane) <= reach)
    }
}
