//! What the operator has set for admission. A worker's own executor tells it, once it has caught up, and then keeps
//! saying that this still holds. While that executor is down, silent or behind, the worker asks the same shard on the
//! other replicas.

use tidewater_admission::Admission;
use tidewater_types::machine::Outbox;
use tidewater_types::peer::{SETTINGS_HOLD_US, ToWorker};
use tidewater_types::venue::Policy;
use tidewater_types::{HolderId, Micros, NodeId, REPLICAS, ReplicaId, UnixMillis};

const ASK_US: Micros = 100_000;
/// An executor is not relied on once it has been silent for this long, or is this far behind.
const STALE_US: Micros = 4 * SETTINGS_HOLD_US;

#[derive(Default)]
pub struct Settings {
    /// As the worker's own executor last told them. Restrictions come after the policy.
    policy: Policy,
    is_strict: bool,
    restrictions: Option<Vec<(HolderId, u32)>>,
    /// Until then, that executor is relied on.
    first_hand_until_us: Micros,
    /// A peer's have been put in their place.
    is_overridden: bool,
    are_known: bool,
    /// The time of the newest committed anchor.
    pub committed_time: UnixMillis,
    ask_due_us: Micros,
    asks: usize,
    /// By replica: until when its worker counts as having no executor, since it has asked.
    askers_until_us: [Micros; REPLICAS],
}

impl Settings {
    /// Nothing may be admitted before.
    pub fn are_known(&self) -> bool {
        self.are_known
    }

    fn is_first_hand(&self, now_us: Micros) -> bool {
        now_us < self.first_hand_until_us
    }

    pub fn set_policy(
        &mut self,
        now_us: Micros,
        from: NodeId,
        policy: Policy,
        is_strict: bool,
        admission: &mut Admission,
    ) {
        if matches!(from, NodeId::Executor(_)) {
            admission.set_policy(&policy);
            admission.set_strict(is_strict);
            (self.policy, self.is_strict) = (policy, is_strict);
        } else if !self.is_first_hand(now_us) {
            admission.set_policy(&policy);
            admission.set_strict(is_strict);
            self.is_overridden = true;
        }
    }

    pub fn set_restrictions(
        &mut self,
        now_us: Micros,
        from: NodeId,
        limits: Vec<(HolderId, u32)>,
        admission: &mut Admission,
    ) {
        if matches!(from, NodeId::Executor(_)) {
            admission.set_restrictions(&limits);
            // It has just caught up, or it would not have begun to tell.
            if self.restrictions.replace(limits).is_none() {
                self.first_hand_until_us = now_us + STALE_US;
            }
        } else if !self.is_first_hand(now_us) {
            admission.set_restrictions(&limits);
            self.is_overridden = true;
        }
        self.are_known = true;
    }

    /// The worker's executor has run the anchor of `time`, and has told of every change so far.
    pub fn confirm(&mut self, now_us: Micros, time: UnixMillis, admission: &mut Admission) {
        let is_current = time + STALE_US / 1_000 >= self.committed_time;
        let Some(limits) = self.restrictions.as_ref().filter(|_| is_current) else { return };
        self.first_hand_until_us = now_us + STALE_US;
        if std::mem::take(&mut self.is_overridden) {
            admission.set_policy(&self.policy);
            admission.set_strict(self.is_strict);
            admission.set_restrictions(limits);
        }
    }

    pub fn lose_executor(&mut self) {
        (self.restrictions, self.first_hand_until_us) = (None, 0);
    }

    /// What a worker has at second hand may be old, so it does not pass that on.
    pub fn answer(&mut self, now_us: Micros, asker: NodeId, out: &mut Outbox) {
        if let NodeId::Worker(replica, _) = asker {
            // It asks each peer in turn, and three of those may be down.
            self.askers_until_us[replica.index()] = now_us + 5 * ASK_US;
        }
        if let Some(limits) = self.restrictions.as_ref().filter(|_| self.is_first_hand(now_us)) {
            out.send(asker, ToWorker::policy(self.policy.clone(), self.is_strict));
            out.send(asker, ToWorker::Restrictions(limits.clone()));
        }
    }

    /// The replicas whose workers hear of the engine's refusals only from their peers.
    pub fn askers(&self, now_us: Micros) -> impl Iterator<Item = ReplicaId> {
        ReplicaId::all().filter(move |replica| now_us < self.askers_until_us[replica.index()])
    }

    /// Asks every peer until one has answered, and then one at a time, since a policy may be large.
    pub fn ask(&mut self, now_us: Micros, peers: impl Iterator<Item = NodeId>, out: &mut Outbox) {
        if self.is_first_hand(now_us) || now_us < self.ask_due_us {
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
