//! Tells each linked gateway, follower and relay how far this node is. A block is the only beat: they judge by progress.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_types::clock::ClockState;
use tidewater_types::dag::Anchor;
use tidewater_types::machine::Outbox;
use tidewater_types::peer::{ToExecutor, ToGateway};
use tidewater_types::seal::Rules;
use tidewater_types::{GatewayId, Height, NodeId};

use super::Notices;

#[derive(Default)]
pub struct Heartbeats {
    /// Each gateway, and whether it has been told anything on this link.
    gateways: BTreeMap<GatewayId, bool>,
    /// With the relays.
    followers: BTreeSet<NodeId>,
    has_newcomers: bool,
    told: (bool, Height, ClockState, u8, Rules),
    told_disks_full: bool,
}

impl Heartbeats {
    pub fn link(&mut self, peer: NodeId, up: bool) {
        self.followers.remove(&peer);
        self.followers
            .extend(Some(peer).filter(|_| up && matches!(peer, NodeId::Follower(_) | NodeId::Relay(_))));
        let NodeId::Gateway(gateway) = peer else { return };
        self.gateways.remove(&gateway);
        self.gateways.extend(up.then_some((gateway, false)));
        self.has_newcomers |= up;
    }

    pub fn poll(&mut self, serving: bool, anchor: &Anchor, notices: &Notices, out: &mut Outbox) {
        let (height, time, clock, shards) = (anchor.height, anchor.time, anchor.seal.clock, anchor.dealt());
        // Gateways go by the rules in effect, since an engine of the rules before could not decode what the next allow.
        let rules = anchor.rules;
        let (was_serving, told_height, told_clock, told_shards, told_rules) =
            std::mem::replace(&mut self.told, (serving, height, clock, shards, rules));
        let changed = (serving, clock, shards, rules) != (was_serving, told_clock, told_shards, told_rules);
        let disks_full = anchor.seal.disks_full;
        let changed = changed | (std::mem::replace(&mut self.told_disks_full, disks_full) != disks_full);
        let advanced = serving && height != told_height;
        if !(std::mem::take(&mut self.has_newcomers) || changed || advanced) {
            return;
        }
        if advanced && !self.followers.is_empty() {
            out.multicast(
                self.followers.iter().copied(),
                ToExecutor::Reached(height, anchor.required_rules()),
            );
        }
        for (&gateway, greeted) in &mut self.gateways {
            let has_news = !std::mem::replace(greeted, true) || changed;
            if has_news {
                out.send(NodeId::Gateway(gateway), ToGateway::Required(rules));
                if serving {
                    out.send(NodeId::Gateway(gateway), ToGateway::DisksFull(height, disks_full));
                }
            }
            // One that is attached has had the block's header.
            if has_news || advanced && !notices.has_announced(gateway, height) {
                out.send(
                    NodeId::Gateway(gateway),
                    ToGateway::Heartbeat { serving, height, time, clock, shards },
                );
            }
        }
    }
}
