//! An anchor as the release stored it, in its logs, snapshots and replays.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::dag::{Anchor, AnchorId, Cut, Start, Term};
use tidewater_types::{Height, Incarnation, REPLICAS, UnixMillis};

#[derive(BorshSerialize, BorshDeserialize)]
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

impl From<&Anchor> for StoredAnchor {
    fn from(anchor: &Anchor) -> Self {
        let Anchor { id, parent, time, height, members, start, .. } = *anchor;
        Self { id, parent, time, height, members, start, cut: anchor.cut.clone() }
    }
}
