//! A few of each replica's earlier vertices, for the day that this one leads.
//!
//! A term knows only the watermarks in its own anchors' histories. The newest speak of batches that are not
//! certified yet, so without these a new leader could not seal on the watermarks that the last one had.

use std::collections::VecDeque;
use std::sync::Arc;

use tidewater_policy::timers::Timers;
use tidewater_types::vertex::Vertex;
use tidewater_types::{REPLICAS, ReplicaId};

/// They span three of the shortest blocks.
const KEPT: usize = 6;

#[derive(Default)]
pub struct Trail([VecDeque<Arc<Vertex>>; REPLICAS]);

impl Trail {
    pub fn note(&mut self, vertex: &Arc<Vertex>, timers: &Timers) {
        let kept = &mut self.0[vertex.author.index()];
        kept.retain(|it| it.incarnation == vertex.incarnation);
        let is_due = kept.back().is_none_or(|last| vertex.round >= last.round + timers.shortest_block_us / 2);
        if is_due && vertex.anchor.is_none() {
            kept.drain(..kept.len().saturating_sub(KEPT - 1));
            kept.push_back(vertex.clone());
        }
    }

    /// Oldest first, and ending with `newest`.
    pub fn of(&self, replica: ReplicaId, newest: Option<&Arc<Vertex>>) -> VecDeque<Arc<Vertex>> {
        let earlier = self.0[replica.index()].iter().filter(|&it| newest.is_none_or(|last| it != last));
        earlier.chain(newest).cloned().collect()
    }
}
