//! Finding anchors that can never commit, because their batches went with a worker's disk.
//!
//! Nobody else can vote for such an anchor, and yet its chain is the newest, and wins every cold start.
//! A primary whose worker has lost a batch that it vouched for knows that its replica's disks are bad.
//! It may then forget its votes as well: that adds no bad replica, and the protocol already outlives
//! one that has forgotten everything. If the anchor was committed after all, a good replica has it.

use tidewater_types::Micros;
use tidewater_types::batch::{LaneId, Tip};
use tidewater_types::dag::Anchor;

use crate::holdings::Holdings;
use crate::view::View;

/// The lanes to which `anchor` adds batches that this replica's workers lack.
pub fn lacking<'a>(
    holdings: &'a Holdings,
    before: &'a Anchor,
    anchor: &'a Anchor,
) -> impl Iterator<Item = (LaneId, Tip)> + 'a {
    anchor.cut.lanes().filter(|&(lane, tip)| {
        tip.seq > before.cut.tip(lane).unwrap_or_default().seq && tip.seq > holdings.tip(lane).seq
    })
}

/// The index of the first uncommitted anchor that names batches which this replica once held, and
/// which nobody in reach holds now.
pub fn first(now_us: Micros, view: &View) -> Option<u64> {
    // A worker that is down has lost nothing, for all that is known.
    let running: Vec<_> = view.holdings.heard_since(0).collect();
    let held_elsewhere = |lane, tip: Tip| {
        let mut receipts = view.peers.heard(now_us).filter_map(|(_, vertex)| vertex.receipts.tip(lane));
        receipts.any(|held| held.seq >= tip.seq)
    };
    view.chain.uncommitted_votes().find_map(|(before, anchor, on_trust)| {
        let mut lost = lacking(&view.holdings, before, anchor)
            .filter(|(lane, _)| running.contains(&lane.shard) && !on_trust.contains(lane));
        lost.any(|(lane, tip)| !held_elsewhere(lane, tip)).then_some(anchor.id.index)
    })
}
