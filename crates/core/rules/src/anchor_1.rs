//! An anchor as release 0.1.0 stored it, in its logs, snapshots and replays.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::dag::{Anchor, AnchorId, Cut, Start, Term};
use tidewater_types::seal::Rules;
use tidewater_types::{Height, Incarnation, REPLICAS, UnixMillis};

#[derive(BorshSerialize, BorshDeserialize)]
pub struct AnchorOfRules1 {
    id: AnchorId,
    parent: Term,
    time: UnixMillis,
    height: Height,
    members: [Incarnation; REPLICAS],
    start: Start,
    cut: Cut,
}

/// Every replica makes the same anchor of it. What the release lacked is as in the genesis.
impl From<AnchorOfRules1> for Anchor {
    fn from(AnchorOfRules1 { id, parent, time, height, members, start, cut }: AnchorOfRules1) -> Self {
        let genesis = Self::genesis((cut.0.len() / REPLICAS) as u8);
        if id.index == 0 {
            return genesis;
        }
        Self { id, parent, time, height, members, start, cut, rules: Rules::V1, ..genesis }
    }
}

impl From<&Anchor> for AnchorOfRules1 {
    fn from(anchor: &Anchor) -> Self {
        let Anchor { id, parent, time, height, members, start, .. } = *anchor;
        Self { id, parent, time, height, members, start, cut: anchor.cut.clone() }
    }
}
