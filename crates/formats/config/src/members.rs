//! Which machines are a venue's nodes today.
//!
//! A certificate names a node and a **generation**. `init` gives a new generation to every node that it
//! adds, moves, replaces or removes, so the cluster file alone tells a retired machine from its successor.

use tidewater_types::NodeId;

use crate::{ClusterFile, NodeName};

/// Why a machine with a genuine certificate is no node of the venue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Outcast {
    #[error("another machine has replaced it")]
    Replaced,
    #[error("it is not in the cluster file")]
    Unlisted,
}

impl ClusterFile {
    pub fn generation(&self, node: NodeId) -> u32 {
        self.generations.get(&NodeName(node)).copied().unwrap_or(0)
    }

    /// The newest generation that this file knows of.
    pub fn revision(&self) -> u32 {
        self.generations.values().copied().max().unwrap_or(0)
    }

    /// A node that was added after this file was written is let in, so adding one needs no copying.
    pub fn admits(&self, node: NodeId, generation: u32) -> Result<(), Outcast> {
        if !self.contains(node) && generation <= self.revision() {
            return Err(Outcast::Unlisted);
        }
        if generation < self.generation(node) { Err(Outcast::Replaced) } else { Ok(()) }
    }
}
