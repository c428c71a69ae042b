//! Finding anchors that can never commit, because their batches went with a worker's disk.
//!
//! Nobody else can vote for such an anchor, and yet its chain is the newest, and wins every cold start.
//! A primary whose worker has lost a batch that it vouched for knows that its replica's disks are bad.
//! It may then forget its votes as well: that adds no bad replica, and the protocol already outlives
//! one that has forgotten everything. If the anchor was committed after all, a good replica has it.
//!
//! A primary's log records which lanes each vote took on trust from four others; for the rest, the vote
//! vouches that its own replica holds the batches. A leader that gets nothing committed checks its
//! uncommitted votes. If its replica lacks a batch that it vouched for, and no replica in reach holds it, it
//! takes back that vote and all later ones. It then takes a new incarnation, and counts as a replica with a
//! damaged disk.

use tidewater_types::Micros;
use tidewater_types::batch::Tip;

use crate::view::View;

/// The index of the first uncommitted anchor that names batches which this replica once held, and
/// which nobody in reach holds now.
pub fn first(now_us: Micros, view: &View) -> Option<u64> {
    // A worker that is down has lost nothing, for all that is known.
    let running: Vec<_> = view.holdings.heard_since(0).collect();
    let held_elsewhere = |lane, tip: Tip| {
        let mut receipts = view.peers.heard(now_us).filter_map(|vertex| vertex.receipts.tip(lane));
        receipts.any(|held| held.seq >= tip.seq)
    };
    view.chain.uncommitted_votes().find_map(|(before, anchor, on_trust)| {
        let mut lost = view
            .holdings
            .lacking(before, anchor)
            .filter(|(lane, _)| running.contains(&lane.shard) && !on_trust.contains(lane));
        lost.any(|(lane, tip)| !held_elsewhere(lane, tip)).then_some(anchor.id.index)
    })
}
