//! What the operator has set for admission. A worker's own executor tells it, once it has caught up. Until then, and
//! whenever their link is down, the worker asks the same shard on the other replicas.

use tidewater_admission::Admission;
use tidewater_types::machine::Outbox;
use tidewater_types::peer::ToWorker;
use tidewater_types::venue::Policy;
use tidewater_types::{HolderId, Micros, NodeId};

const ASK_US: Micros = 100_000;

#[derive(Default)]
pub struct Settings {
    policy: Policy,
    /// They come after the policy.
    restrictions: Option<Vec<(HolderId, u32)>>,
    /// The worker's own executor has told it, and will tell it of each change.
    is_first_hand: bool,
    ask_due_us: Micros,
    asks: usize,
}

impl Settings {
    /// Nothing may be admitted before.
    pub fn are_known(&self) -> bool {
        self.restrictions.is_some()
    }

    fn believes(&self, from: NodeId) -> bool {
        matches!(from, NodeId::Executor(_)) || !self.is_first_hand
    }

    pub fn set_policy(&mut self, from: NodeId, policy: Policy, admission: &mut Admission) {
        if self.believes(from) {
            admission.set_policy(&policy);
            self.policy = policy;
        }
    }

    pub fn set_restrictions(
        &mut self,
        from: NodeId,
        limits: Vec<(HolderId, u32)>,
        admission: &mut Admission,
    ) {
        if self.believes(from) {
            admission.set_restrictions(&limits);
            (self.restrictions, self.is_first_hand) = (Some(limits), matches!(from, NodeId::Executor(_)));
        }
    }

    pub fn lose_executor(&mut self) {
        self.is_first_hand = false;
    }

    /// What a worker has at second hand may be old, so it does not pass that on.
    pub fn answer(&self, asker: NodeId, out: &mut Outbox) {
        if let Some(limits) = self.restrictions.as_ref().filter(|_| self.is_first_hand) {
            out.send(asker, ToWorker::Policy(self.policy.clone()));
            out.send(asker, ToWorker::Restrictions(limits.clone()));
        }
    }

    /// Asks every peer until one has answered, and then one at a time, since a policy may be large.
    pub fn ask(&mut self, now_us: Micros, peers: impl Iterator<Item = NodeId>, out: &mut Outbox) {
        if self.is_first_hand || now_us < self.ask_due_us {
            return;
        }
        let peers = Vec::from_iter(peers);
        (self.ask_due_us, self.asks) = (now_us + ASK_US, self.asks + 1);
        if self.are_known() {
            out.send(peers[self.asks % peers.len()], ToWorker::AskSettings);
        } else {
            out.multicast(peers, ToWorker::AskSettings);
        }
    }
}
