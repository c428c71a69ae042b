//! Relays in the cluster file, and how `init` joins them into trees and deals the gateways to them.

use serde::{Deserialize, Serialize};
use tidewater_types::{Digest, NodeId, REPLICAS, RelayId, codec};

use crate::hosts::parents;
use crate::{Address, ClusterFile, GatewayHost, HostList, Mistake, NodeName};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Relay {
    pub number: RelayId,
    pub region: u8,
    pub address: Address,
    pub admin: Address,
    /// The executors, or else the relays, that can feed it, best first.
    pub upstreams: Vec<NodeName>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayHost {
    pub number: Option<RelayId>,
    pub region: u8,
    pub host: String,
}

impl Relay {
    fn is_root(&self) -> bool {
        self.upstreams
            .iter()
            .all(|it| matches!(it.0, NodeId::Executor(replica) if replica.index() < REPLICAS))
    }
}

impl ClusterFile {
    pub(crate) fn relay_index(&self, id: RelayId) -> Option<usize> {
        self.relays.binary_search_by_key(&id, |it| it.number).ok()
    }

    pub fn relay(&self, id: RelayId) -> &Relay {
        &self.relays[self.relay_index(id).expect("the file has this relay")]
    }

    /// Where a gateway or a relay can get its feeds, best first. It is empty for a gateway with no relay.
    pub fn feed_sources(&self, node: NodeId) -> Vec<NodeId> {
        match node {
            NodeId::Gateway(id) => self.gateway(id).relays.iter().copied().map(NodeId::Relay).collect(),
            NodeId::Relay(id) => self.relay(id).upstreams.iter().map(|name| name.0).collect(),
            _ => Vec::new(),
        }
    }

    /// The relays must be in order of number.
    pub(crate) fn check_feed_sources(&self) -> Result<(), Mistake> {
        for (index, relay) in self.relays.iter().enumerate() {
            // That rules out a ring which no executor feeds.
            let is_above = |other: usize| other < index || self.relays[other].is_root();
            let feeds = |it: &NodeName| matches!(it.0, NodeId::Relay(id) if self.relay_index(id).is_some_and(is_above));
            Mistake::unless(
                !relay.upstreams.is_empty() && (relay.is_root() || relay.upstreams.iter().all(feeds)),
                format!("relay[{index}].upstreams"),
                "must be executors, or else relays that come earlier or that executors feed",
            )?;
        }
        self.gateways.iter().enumerate().try_for_each(|(index, gateway)| {
            let exist = gateway.relays.iter().all(|&id| self.relay_index(id).is_some());
            Mistake::unless(exist, format!("gateway[{index}].relays"), "there is no such relay")
        })
    }
}

impl HostList {
    /// The relays of each region that has any, in order of number. The nearest region to `region` comes first.
    fn relays_around(&self, region: u8) -> Vec<Vec<RelayId>> {
        let distances_ms = &self.round_trips_ms[usize::from(region)];
        let mut regions = Vec::from_iter(0..distances_ms.len());
        regions.rotate_left(region.into());
        regions[1..].sort_by(|&a, &b| distances_ms[a].total_cmp(&distances_ms[b]));
        let relays_of = |region| {
            let there = self.relays.iter().filter(|it| usize::from(it.region) == region);
            let mut numbers: Vec<_> = there.filter_map(|it| it.number).collect();
            numbers.sort_unstable();
            numbers
        };
        regions.into_iter().map(relays_of).filter(|numbers| !numbers.is_empty()).collect()
    }

    /// A region's relays form two trees, as its followers do. Only their roots ever turn to an executor: the last resort
    /// of the others is a root of the next region.
    pub(crate) fn relay_upstreams(&self, relay: &RelayHost) -> Vec<NodeName> {
        let around = self.relays_around(relay.region);
        let place = around[0].partition_point(|&other| Some(other) < relay.number);
        let parents: Vec<_> = parents(place).map(|parent| around[0][parent]).collect();
        if parents.is_empty() {
            let mut executors: Vec<_> = self.executors_around(relay.region, 0).map(NodeName).collect();
            executors.swap(0, place);
            return executors;
        }
        let far_root = around.get(1).map(|far| far[place % far.len().min(2)]);
        parents.into_iter().chain(far_root).map(NodeId::Relay).map(NodeName).collect()
    }

    /// Three of the nearest, of which the last is in another region if there is one. Each gateway ranks a region's by a
    /// hash, so adding or removing a relay moves only its own share of them.
    pub(crate) fn relays_of(&self, gateway: &GatewayHost) -> Vec<RelayId> {
        let mut around = self.relays_around(self.replica(gateway.home).region);
        let from_each = if around.len() == 1 { 3 } else { 2 };
        for numbers in around.iter_mut().take(3) {
            numbers.sort_by_cached_key(|number| Digest::of(&codec::encode(&(gateway.number, number))));
        }
        around.into_iter().flat_map(|numbers| numbers.into_iter().take(from_each)).take(3).collect()
    }
}
