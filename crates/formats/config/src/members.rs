//! Which machines are a venue's nodes today.
//!
//! A certificate names a node and a **generation**. `init` gives a new generation to every node that it
//! adds, moves, replaces or removes, so the cluster file alone tells a retired machine from its successor.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{Digest, NodeId, codec};

use crate::{ClusterFile, NodeName};

/// Why a machine with a genuine certificate is no node of the venue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Outcast {
    #[error("another machine has replaced it")]
    Replaced,
    #[error("it is not in the cluster file")]
    Unlisted,
}

/// The part of a cluster file that says which machines are nodes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Members {
    listed: BTreeSet<NodeId>,
    generations: BTreeMap<NodeId, u32>,
}

impl Members {
    /// The newest generation that they include.
    pub fn revision(&self) -> u32 {
        self.generations.values().copied().max().unwrap_or(0)
    }

    /// A node that was added after the file was written is let in, so adding one needs no copying.
    pub fn admit(&self, node: NodeId, generation: u32) -> Result<(), Outcast> {
        if !self.listed.contains(&node) && generation <= self.revision() {
            return Err(Outcast::Unlisted);
        }
        if generation < self.generations.get(&node).copied().unwrap_or(0) {
            Err(Outcast::Replaced)
        } else {
            Ok(())
        }
    }
}

impl ClusterFile {
    pub fn members(&self) -> Members {
        let generations = self.generations.iter().map(|(name, &generation)| (name.0, generation)).collect();
        Members { listed: self.nodes().collect(), generations }
    }

    /// The same in all files that have the same members and private gateways. It fits a metric.
    pub fn members_digest(&self) -> u32 {
        let private: Vec<_> = self.gateway_ids().filter(|&id| self.is_private(id)).collect();
        u32::from_le_bytes(
            *Digest::of(&codec::encode(&(self.members(), private))).0.first_chunk().expect("32 bytes"),
        )
    }

    pub fn generation(&self, node: NodeId) -> u32 {
        self.generations.get(&NodeName(node)).copied().unwrap_or(0)
    }

    /// The newest generation that this file knows of.
    pub fn revision(&self) -> u32 {
        self.generations.values().copied().max().unwrap_or(0)
    }

    /// A node that `other` has added, moved, replaced or removed, and this file has not. The revision cannot tell, since an edit
    /// of an old copy raises that too.
    pub fn older_member_than(&self, other: &Self) -> Option<NodeId> {
        other.generations.iter().find(|(name, its)| self.generation(name.0) < **its).map(|(name, _)| name.0)
    }

    /// Whether both files have `node`, with the same key.
    pub fn shares(&self, node: NodeId, other: &Self) -> bool {
        self.contains(node) && other.contains(node) && self.generation(node) == other.generation(node)
    }

    /// Lists a gateway, follower or relay as `other` does, which must have it.
    pub fn list_as(&mut self, node: NodeId, other: &Self) {
        fn put<T: Clone, K: Ord>(all: &mut Vec<T>, entry: &T, number: fn(&T) -> K) {
            all.retain(|it| number(it) != number(entry));
            all.insert(all.partition_point(|it| number(it) < number(entry)), entry.clone());
        }
        match node {
            NodeId::Gateway(id) => put(&mut self.gateways, other.gateway(id), |it| it.number),
            NodeId::Follower(id) => put(&mut self.followers, other.follower(id), |it| it.number),
            NodeId::Relay(id) => put(&mut self.relays, other.relay(id), |it| it.number),
            _ => return,
        }
        self.generations.insert(NodeName(node), other.generation(node));
    }

    /// Workers that were removed count too.
    pub fn most_shards_ever(&self) -> u8 {
        let counts = self
            .generations
            .keys()
            .map(|name| if let NodeId::Worker(_, it) = name.0 { it.0.saturating_add(1) } else { 0 });
        counts.fold(self.shards, u8::max)
    }

    pub fn admits(&self, node: NodeId, generation: u32) -> Result<(), Outcast> {
        self.members().admit(node, generation)
    }

    /// Whether no replica is on the machine that it began on. Seven empty disks are then no new venue.
    pub fn has_replaced_every_replica(&self) -> bool {
        self.nodes().filter(|node| matches!(node, NodeId::Primary(_))).all(|node| self.generation(node) > 0)
    }

    /// The public gateways of `before` whose keys this file shuts out. Clients that have no such file still trust those keys.
    pub fn public_gateways_shut_out_since(&self, before: &Self) -> Vec<NodeId> {
        let public = before.gateway_ids().filter(|&id| !before.is_private(id)).map(NodeId::Gateway);
        public.filter(|&node| self.admits(node, before.generation(node)).is_err()).collect()
    }

    /// A node whose address this file gives to another node's certificate, as when a table with no `number` is deleted.
    pub fn renumbered_since(&self, before: &Self) -> Option<NodeId> {
        let address = |file: &Self, node| file.listeners(node).first().map(ToString::to_string);
        let edge = |file: &Self| file.nodes().filter(|node| node.replica().is_none());
        let owners: BTreeMap<_, _> = edge(before).map(|node| (address(before, node), node)).collect();
        let stayed = edge(self)
            .filter(|&node| before.contains(node) && self.generation(node) == before.generation(node));
        stayed
            .filter_map(|node| owners.get(&address(self, node)).filter(|&&owner| owner != node))
            .next()
            .copied()
    }
}
