//! Finds the four receipts that prove a batch, in stored histories.
//!
//! They may come a round trip after the anchor that orders it, which can be in the next block.
//! If workers fail in that time, they come only once those are back. The anchor that ends
//! a lane always has them.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use tidewater_types::batch::{LaneId, Tip};
use tidewater_types::dag::{Anchor, AnchorId};
use tidewater_types::{QUORUM, ReplicaId};

use crate::cut::batches;
use crate::history::History;

/// Proves a run of a lane's batches, which one anchor ordered. It names no block: only the seal that
/// follows says in which epoch that is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certificate {
    pub lane: LaneId,
    /// The first of them. They end with `tip`, whose digest covers them all.
    pub first: u64,
    pub tip: Tip,
    pub anchor: AnchorId,
    /// The replicas that have given receipts so far.
    pub replicas: Vec<ReplicaId>,
}

impl Certificate {
    pub fn is_complete(&self) -> bool {
        self.replicas.len() == QUORUM
    }

    fn add_receipts(&mut self, history: &History) {
        for vertex in history.linked.iter().flatten() {
            let holds = vertex.receipts.tip(self.lane).is_some_and(|held| held.seq >= self.tip.seq);
            if holds && !self.is_complete() && !self.replicas.contains(&vertex.author) {
                self.replicas.push(vertex.author);
            }
        }
    }
}

/// Receipts that are not in this many blocks have been held up by a failure, for any length of time.
const NEAR_BLOCKS: u64 = 8;

/// Takes the histories of consecutive anchors, and gives certificates in the order that the batches ran.
#[derive(Default)]
pub struct Certificates {
    waiting: VecDeque<Certificate>,
}

impl Certificates {
    /// Takes the history of the anchor that follows `parent`.
    pub fn push(&mut self, parent: &Anchor, history: &History) {
        self.waiting.extend(batches(parent, &history.anchor).into_iter().map(|(lane, tip)| Certificate {
            lane,
            first: parent.cut.tip(lane).unwrap_or_default().seq + 1,
            tip,
            anchor: history.anchor.id,
            replicas: Vec::new(),
        }));
        self.waiting.iter_mut().for_each(|it| it.add_receipts(history));
    }

    /// The next certificate, once it has four replicas.
    pub fn pop(&mut self) -> Option<Certificate> {
        self.waiting.pop_front_if(|first| first.is_complete())
    }

    /// The oldest that is still short of them.
    pub fn waiting(&self) -> Option<&Certificate> {
        self.waiting.front()
    }
}

/// The certificates of the first of `blocks`, which follows `parent`, in the order that its batches ran. Those whose
/// receipts are in none of `blocks` yet are not complete. `read` gives the histories of a block's anchors.
pub fn certificates_of_block<E>(
    parent: &Anchor,
    blocks: RangeInclusive<u64>,
    read: impl Fn(u64) -> Result<Vec<History>, E>,
) -> Result<Vec<Certificate>, E> {
    let ((first, newest), mut found) = (blocks.into_inner(), Certificates::default());
    read(first)?.iter().fold(parent, |parent, history| {
        found.push(parent, history);
        &history.anchor
    });
    let mut found = Vec::from(found.waiting);
    let search = |found: &mut [Certificate], blocks: RangeInclusive<u64>| {
        for block in blocks {
            if found.iter().all(Certificate::is_complete) {
                break;
            }
            for history in read(block)? {
                found.iter_mut().for_each(|it| it.add_receipts(&history));
            }
        }
        Ok(())
    };
    let near = newest.min(first + NEAR_BLOCKS);
    search(&mut found, first + 1..=near)?;
    for place in 0..found.len() {
        if found[place].is_complete() {
            continue;
        }
        // Bisects for the block in which its lane ends, or else the newest. Lanes never open twice.
        let (mut open, mut end) = (near, newest);
        while open + 1 < end {
            let middle = open.midpoint(end);
            let is_open =
                read(middle)?.last().is_some_and(|it| it.anchor.cut.tip(found[place].lane).is_some());
            *(if is_open { &mut open } else { &mut end }) = middle;
        }
        search(&mut found, end..=end)?;
    }
    Ok(found)
}
