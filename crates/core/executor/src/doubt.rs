//! Finds the header of a block that its input does not decide.
//!
//! Under rules 2 a grant's cost could depend on tombstones, and release 0.2.0 stored a block's header only with its next
//! snapshot. So after an upgrade some nodes hold such a block, and the others must run it again. A replica that lacks
//! the header stops at the block, and asks the rest. It makes the block that any of them has, or else takes a snapshot
//! from one that is past it.
//!
//! If all lack it, only clients know its hash, and the venue waits for the operator to restore it into a new epoch.

use std::collections::BTreeMap;

use tidewater_types::block::BlockHeader;
use tidewater_types::machine::Context;
use tidewater_types::peer::{HeaderOffer, ToExecutor};
use tidewater_types::{Height, Micros, NodeId, ReplicaId};

const ASK_EVERY_US: Micros = 50_000;

pub struct Doubt {
    me: ReplicaId,
    pub height: Height,
    /// Each peer's last answer.
    answers: BTreeMap<NodeId, HeaderOffer>,
    ask_us: Micros,
    /// A header has been tried, and no cost gave it.
    has_missed: bool,
}

impl Doubt {
    pub fn new(me: ReplicaId, height: Height) -> Self {
        tracing::info!(height = height.0, "asking the other nodes what a block billed for a grant");
        Self { me, height, answers: BTreeMap::new(), ask_us: 0, has_missed: false }
    }

    pub fn hear(&mut self, from: NodeId, offer: HeaderOffer) {
        // Snapshots come from replicas alone.
        if matches!(from, NodeId::Executor(_)) || matches!(offer, HeaderOffer::Sealed(_)) {
            self.answers.insert(from, offer);
        }
    }

    /// Whether a replica is past the block, and no header has been of use.
    pub fn needs_snapshot(&self) -> bool {
        self.has_missed || self.answers.values().any(|it| *it == HeaderOffer::Passed)
    }

    /// The replicas that may yet turn out to have the block.
    fn awaited(&self) -> impl Iterator<Item = ReplicaId> {
        let lacks = |replica| self.answers.get(&NodeId::Executor(replica)) == Some(&HeaderOffer::Lacking);
        ReplicaId::all().filter(move |&replica| replica != self.me && !lacks(replica))
    }

    pub fn all_lack_it(&self) -> bool {
        self.awaited().next().is_none()
    }

    pub fn describe(&self) -> String {
        let (height, awaited) = (self.height, self.awaited().map(|replica| format!("replica {replica}")));
        match Vec::from_iter(awaited).join(", ") {
            awaited if awaited.is_empty() => format!(
                "the operator: no replica stored what block {height} billed for a grant under release 0.2.0, so it may \
                 not get the hash that clients read. Start any follower or archive, which may have it. Or stop every \
                 node, back up one replica and restore that: every outcome is kept, and readers are told by the new \
                 epoch"
            ),
            awaited => format!(
                "{awaited} to say what block {height} billed for a grant, before the upgrade. If one is lost for good, \
                 start it with an empty data folder"
            ),
        }
    }

    /// Asks again if that is due. Returns the first header that it has heard of, once.
    pub fn poll(&mut self, context: &mut Context) -> Option<BlockHeader> {
        if context.now_us >= self.ask_us {
            self.ask_us = context.now_us + ASK_EVERY_US;
            let may_hold = |peer: &NodeId| matches!(peer, NodeId::Executor(_) | NodeId::Follower(_));
            let peers = context.links.iter().copied().filter(may_hold);
            context.out.multicast(peers, ToExecutor::NeedHeader(self.height));
        }
        let sealed = |offer: &HeaderOffer| if let HeaderOffer::Sealed(it) = offer { Some(*it) } else { None };
        self.answers.values().find_map(sealed).filter(|_| !std::mem::replace(&mut self.has_missed, true))
    }
}
