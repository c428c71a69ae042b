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

use tidewater_dag::quorum_reaches;
use tidewater_types::batch::Tip;
use tidewater_types::dag::Standing;
use tidewater_types::{Micros, NodeId, QUORUM, REPLICAS, Shard};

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
            .lacking(view.chain.custody(), before, anchor)
            .filter(|(lane, _)| running.contains(&lane.shard) && !on_trust.contains(lane));
        lost.any(|(lane, tip)| !held_elsewhere(lane, tip)).then_some(anchor.id.index)
    })
}

/// The workers that are down, and whose replicas have votes that hold a cold start up. Those anchors may have been
/// committed with two replicas that now have old disks, so nobody may drop them.
pub fn awaited_workers(now_us: Micros, view: &View) -> Option<String> {
    let own = view.holdings.incarnations(view.me, &view.chain.tip().cut, 0);
    let others = view.peers.heard(now_us).map(|it| (it.author, it.vote, &it.workers));
    let replicas = others.chain([(view.me, view.ballot().vote, &own)]);
    let is_cold = view.standing != Standing::Active
        && view.peers.active(now_us).count() < QUORUM
        && replicas.clone().count() >= REPLICAS - 1;
    let shared = quorum_reaches(replicas.clone().map(|(_, vote, _)| vote)).filter(|_| is_cold)?;
    let down = replicas.filter(|&(_, vote, _)| vote > shared).flat_map(|(replica, _, workers)| {
        let shards = (0..).zip(workers).filter(|(_, run)| run.0 == 0);
        shards.map(move |(shard, _)| NodeId::Worker(replica, Shard(shard)).to_string())
    });
    Some(Vec::from_iter(down).join(" or ")).filter(|names| !names.is_empty())
}
