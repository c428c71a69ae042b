//! Whether this gateway's clients would be better off at another, as far as it can tell by itself.
//!
//! Its pongs say so, and each client compares them with its second gateway's: the trouble may be the whole venue's.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_types::{Micros, NodeId, REPLICAS, ReplicaId, UnixMillis};

/// A worker that is full takes copies again each time that its queue has shortened a little.
const FULL_US: Micros = 500_000;

#[derive(Default)]
pub struct HealthCheck {
    /// Since when each of these workers has said that its replica is out of touch with every quorum.
    cut_off_us: BTreeMap<NodeId, Micros>,
    /// The venue's time when the last of them began to say so.
    cut_off_time: Option<UnixMillis>,
    /// When each replica's executor last told of a new block, or of an anchor from after that time.
    progress_us: [Micros; REPLICAS],
    /// When it last answered a probe.
    answer_us: [Micros; REPLICAS],
    ask_at_us: Micros,
    /// The workers that have stopped waiting for this gateway.
    slow_at: BTreeSet<NodeId>,
    full_until_us: Micros,
    slow_pace_until_us: Micros,
}

impl HealthCheck {
    pub fn set_cut_off(
        &mut self,
        now_us: Micros,
        time: Option<UnixMillis>,
        worker: NodeId,
        is_cut_off: bool,
    ) {
        if is_cut_off {
            self.cut_off_us.entry(worker).or_insert(now_us);
            (self.ask_at_us, self.cut_off_time) = (now_us, time);
        } else {
            self.cut_off_us.remove(&worker);
        }
    }

    pub fn set_slow(&mut self, worker: NodeId, is_slow: bool) {
        _ = if is_slow { self.slow_at.insert(worker) } else { self.slow_at.remove(&worker) };
    }

    pub fn is_slow_at(&self, worker: NodeId) -> bool {
        self.slow_at.contains(&worker)
    }

    /// A worker has had no room for a copy that is within its share.
    pub fn note_full(&mut self, now_us: Micros) {
        self.full_until_us = now_us + FULL_US;
    }

    pub fn is_full(&self, now_us: Micros) -> bool {
        now_us < self.full_until_us
    }

    pub fn note_slow_pace(&mut self, now_us: Micros) {
        self.slow_pace_until_us = now_us + FULL_US;
    }

    /// Links are then narrow for the whole venue, so no other gateway would do better.
    pub fn is_pace_slow(&self, now_us: Micros) -> bool {
        now_us < self.slow_pace_until_us
    }

    pub fn link_down(&mut self, peer: NodeId) {
        self.cut_off_us.remove(&peer);
        self.slow_at.remove(&peer);
    }

    /// The next seal waits for the workers that are cut off, so anchors show progress sooner than blocks.
    pub fn hear_progress(&mut self, now_us: Micros, from: NodeId, has_new_block: bool, time: UnixMillis) {
        if let NodeId::Executor(replica) = from
            && (has_new_block || self.cut_off_time.is_some_and(|cut_off_time| time > cut_off_time))
        {
            self.progress_us[replica.index()] = now_us;
        }
    }

    pub fn hear_answer(&mut self, now_us: Micros, from: NodeId) {
        if let NodeId::Executor(replica) = from {
            self.answer_us[replica.index()] = now_us;
        }
    }

    /// Whether to ask the executors something now, to see which of them hear this gateway.
    pub fn must_ask(&mut self, now_us: Micros, patience_us: Micros) -> bool {
        let is_due = !self.cut_off_us.is_empty() && now_us >= self.ask_at_us;
        if is_due {
            self.ask_at_us = now_us + patience_us / 3;
        }
        is_due
    }

    /// Whether a replica is cut off, and this gateway has not shown that it is on the other side of the cut. That takes
    /// progress from a replica which is in touch, since one that is not may still be running old commits. It also takes
    /// an answer, since blocks go on coming where only what leaves is lost.
    pub fn is_cut_off(&self, now_us: Micros, patience_us: Micros) -> bool {
        let Some(&since_us) = self.cut_off_us.values().max() else { return false };
        let is_in_touch =
            |&replica: &ReplicaId| self.cut_off_us.keys().all(|it| it.replica() != Some(replica));
        !ReplicaId::all().filter(is_in_touch).map(ReplicaId::index).any(|replica| {
            self.progress_us[replica] > since_us
                && self.answer_us[replica] >= since_us.max(now_us.saturating_sub(patience_us))
        })
    }
}
