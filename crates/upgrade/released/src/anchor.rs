//! An anchor as the release stored it, in its logs, snapshots and replays.

use borsh::BorshDeserialize;
use tidewater_types::dag::{Anchor, AnchorId, Cut, Start, Term};
use tidewater_types::{Height, Incarnation, REPLICAS, UnixMillis};

#[derive(BorshDeserialize)]
pub struct StoredAnchor {
    id: AnchorId,
    parent: Term,
    time: UnixMillis,
    height: Height,
    members: [Incarnation; REPLICAS],
    start: Start,
    cut: Cut,
}

/// Every replica makes the same anchor of it. What the release lacked is as in the genesis.
impl From<StoredAnchor> for Anchor {
    fn from(StoredAnchor { id, parent, time, height, members, start, cut }: StoredAnchor) -> Self {
        let genesis = Self::genesis((cut.0.len() / REPLICAS) as u8);
        if id.index == 0 {
            return genesis;
        }
        Self { id, parent, time, height, members, start, cut, rules: crate::RULES, ..genesis }
    }
}
