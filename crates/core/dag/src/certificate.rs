//! Finds the four receipts that prove a batch, in stored histories.
//!
//! An order's are in the history of the anchor that orders it. A cancel's may come a round trip later, which
//! can be in the next block.

use std::collections::VecDeque;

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
        for Certificate { lane, tip, replicas, .. } in &mut self.waiting {
            for vertex in history.linked.iter().flatten() {
                let holds = vertex.receipts.tip(*lane).is_some_and(|held| held.seq >= tip.seq);
                if holds && replicas.len() < QUORUM && !replicas.contains(&vertex.author) {
                    replicas.push(vertex.author);
                }
            }
        }
    }

    /// The next certificate, once it has four replicas.
    pub fn pop(&mut self) -> Option<Certificate> {
        self.waiting.pop_front_if(|first| first.replicas.len() == QUORUM)
    }

    /// The oldest that is still short of them.
    pub fn waiting(&self) -> Option<&Certificate> {
        self.waiting.front()
    }
}
