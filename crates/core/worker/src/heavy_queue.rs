//! Where this worker's heavy batches wait while links or disks carry less than is offered.
//!
//! Once a batch is in a socket or a log, nothing can pass it, and votes and executors wait for it. So a heavy batch leaves its
//! author only while the links have room, and while no more is on its way than gets certified in a *round*, which is
//! [`Timers::certificate_us`]. Light batches never wait here. What does wait is a backlog from which the leader finds the
//! capacity (`journal/one-rule-for-capacity.md`).

#[cfg(test)]
mod tests;
mod window;

use std::collections::VecDeque;

use tidewater_policy::timers::Timers;
use tidewater_types::packed::PackedBatch;
use tidewater_types::peer::LaneProgress;
use tidewater_types::send_queue::SendQueue;
use tidewater_types::venue::Layout;
use tidewater_types::{Micros, QUORUM, REPLICAS, ReplicaId};

use self::window::Window;

/// An executor needs every lane, and a different quorum may be quickest for each. So the other links are waited for too, but
/// only for so many round trips after a quorum's were full. A few slow replicas then cannot set the venue's rate.
const STRAGGLERS_ROUND_TRIPS: u64 = 8;
/// A link with so many of its windows queued has been left behind.
const LEFT_BEHIND_WINDOWS: u64 = 8;
/// The rate at which the queue drains is averaged over about this time.
const RATE_US: f64 = 200_000.0;
/// A queue counts for no more than this multiple of its age. It would seem long while cold connections open their windows.
const MOST_AGES: u64 = 2;

struct Held {
    batch: PackedBatch,
    list_price: u32,
    cut_us: Micros,
}

pub struct HeavyQueue {
    round_trip_us: Micros,
    stragglers_us: Micros,
    stragglers_until_us: Micros,
    held: VecDeque<Held>,
    held_bytes: u64,
    window: Window,
    /// The bytes that have left since batches began to wait, and the time since. Both fade.
    drained_bytes: f64,
    drained_us: f64,
    faded_us: Micros,
}

impl HeavyQueue {
    pub fn new(me: ReplicaId, layout: &Layout) -> Self {
        let quorum_us = layout.round_trip_us(me, layout.nearest(me)[QUORUM - 1]) + layout.pace_us;
        Self {
            round_trip_us: layout.longest_round_trip_us(),
            stragglers_us: STRAGGLERS_ROUND_TRIPS * quorum_us,
            stragglers_until_us: 0,
            held: VecDeque::new(),
            held_bytes: 0,
            window: Window::new(&Timers::of(layout)),
            drained_bytes: 0.0,
            drained_us: 0.0,
            faded_us: 0,
        }
    }

    pub fn held_bytes(&self) -> u64 {
        self.held_bytes
    }

    pub fn push(&mut self, now_us: Micros, batch: PackedBatch, list_price: u32) {
        if self.held.is_empty() {
            (self.drained_bytes, self.drained_us, self.faded_us) = (0.0, 0.0, now_us);
        }
        self.held_bytes += batch.0.body.len() as u64;
        self.held.push_back(Held { batch, list_price, cut_us: now_us });
    }

    /// The next batch and its list price, if it may leave. `links` are the bulk connections to the peers that are up.
    pub fn pop(
        &mut self,
        now_us: Micros,
        links: impl Iterator<Item = SendQueue> + Clone,
    ) -> Option<(PackedBatch, u32)> {
        if self.held.is_empty() || !self.window.has_room() || !self.have_room(now_us, links) {
            return None;
        }
        let Held { batch, list_price, .. } = self.held.pop_front()?;
        let bytes = batch.0.body.len() as u64;
        self.held_bytes -= bytes;
        self.drained_bytes += bytes as f64;
        self.window.note_left(now_us, batch.0.tip.seq, bytes);
        Some((batch, list_price))
    }

    fn have_room(&mut self, now_us: Micros, mut links: impl Iterator<Item = SendQueue> + Clone) -> bool {
        // With too few links, peers fetch the lane through others, and the window alone paces it.
        let needed = links.clone().count().min(QUORUM - 1);
        if links.clone().filter(|link| !link.is_backed_up()).count() < needed {
            self.stragglers_until_us = now_us + self.stragglers_us;
            return false;
        }
        let straggles = |link: SendQueue| {
            link.is_backed_up()
                && link.is_moving(self.round_trip_us)
                && link.bytes < LEFT_BEHIND_WINDOWS * link.window_bytes
        };
        now_us >= self.stragglers_until_us || !links.any(straggles)
    }

    /// Takes the primary's word on this worker's heavy lane, and how far this worker's own disk has it.
    pub fn follow(&mut self, now_us: Micros, listed: &LaneProgress, synced: u64, timers: &Timers) {
        let mut held = listed.held;
        held[listed.lane.replica.index()] = synced;
        held.sort_unstable();
        let certified = held[REPLICAS - QUORUM].max(listed.committed.unwrap_or(0));
        self.window.follow(now_us, certified, synced, timers);
    }

    /// How long a batch that is cut now would wait. A queue that has had no certificate for as long as a lane may lag lacks a
    /// quorum, which admitting less would not bring.
    pub fn backlog_us(&mut self, now_us: Micros, timers: &Timers) -> Micros {
        let span_us = (now_us - std::mem::replace(&mut self.faded_us, now_us)) as f64;
        let kept = (-span_us / RATE_US).exp();
        (self.drained_bytes, self.drained_us) =
            (kept * self.drained_bytes, kept * (self.drained_us + span_us));
        let is_moving = now_us <= self.window.certified_us() + timers.lagging_us;
        let Some(oldest) = self.held.front().filter(|_| is_moving) else { return 0 };
        // A queue that has only just begun says little of its rate, so the last round counts too.
        let (round_bytes, round_us) = self.window.last_round();
        let bytes_per_us = (self.drained_bytes + round_bytes as f64) / (self.drained_us + round_us as f64);
        ((self.held_bytes as f64 / bytes_per_us) as Micros).min(MOST_AGES * (now_us - oldest.cut_us))
    }
}
