//! Which keys a worker may not know. It takes a retry of one for a new message, and may throttle it though it has run.

use std::collections::BTreeMap;

use tidewater_types::key::KEY_FUTURE_MS;
use tidewater_types::{Micros, NodeId};

use super::Context;
use crate::pending::Copy;

#[derive(Default)]
pub struct UnknownKeys {
    /// When each worker last said that it is ready. It may have just started.
    ready_us: BTreeMap<NodeId, Micros>,
    /// When holders last moved between shards.
    dealt_us: Micros,
}

impl UnknownKeys {
    pub fn note_ready(&mut self, now_us: Micros, worker: NodeId) {
        self.ready_us.insert(worker, now_us);
    }

    pub fn note_dealt(&mut self, now_us: Micros) {
        self.dealt_us = now_us;
    }

    /// Whether the copy's key was already valid at either of those times, or may be past its deadline by the worker's clock.
    pub fn include(&self, worker: NodeId, copy: &Copy, cx: &Context) -> bool {
        let since_us = self.ready_us.get(&worker).map_or(self.dealt_us, |&us| us.max(self.dealt_us));
        let valid_ms = (copy.arrived_time + KEY_FUTURE_MS).saturating_sub(copy.entry.key.created());
        copy.arrived_us <= since_us + 1_000 * valid_ms
            || cx.venue.clock(cx.now).is_none_or(|clock| copy.entry.key.deadline() < clock + KEY_FUTURE_MS)
    }
}
