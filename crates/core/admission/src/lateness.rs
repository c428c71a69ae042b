//! How late the workers of this shard run, which is how a lack of CPU shows.
//!
//! A worker with too much to do takes ever longer turns, and its queue is in its sockets, where no lane
//! and no executor shows it. A few such turns make its gateways, executors and peers give up on it and
//! send their work to the others, which are as full. So load must be shed well before that.

use tidewater_types::{Micros, QUORUM, REPLICAS, ReplicaId};

use crate::gossip::Source;
use crate::strain::TARGET_S;

/// With a pace more, the lateness that full workers are held to. A message waits for several turns.
const TARGET_US: Micros = 8_000;
/// The time over which turns are averaged, and the most that one of them counts for.
const MEMORY_US: f64 = 50_000.0;
const MOST_WEIGHT: f64 = 0.25;
/// One worker's lateness alone counts for this much less. It may be all the load that it gets, but is more
/// likely its host, and then its gateways leave it.
const ALONE: Micros = 4;

pub struct Lateness {
    target_us: Micros,
    own_us: f64,
    turned_us: Micros,
    /// This replica's own place stays empty.
    peers: [Source<Micros>; REPLICAS],
}

impl Lateness {
    pub fn new(pace_us: Micros, step_us: Micros) -> Self {
        let peers = std::array::from_fn(|_| Source::new(step_us));
        Self { target_us: TARGET_US + pace_us, own_us: 0.0, turned_us: 0, peers }
    }

    /// One stall, however long, leaves a punctual worker under the target.
    pub fn note_turn(&mut self, now_us: Micros, late_us: Micros) {
        let span_us = now_us - std::mem::replace(&mut self.turned_us, now_us);
        let late_us = (late_us as f64).min(3.0 * (self.own_us + self.target_us as f64));
        self.own_us += (span_us as f64 / MEMORY_US).min(MOST_WEIGHT) * (late_us - self.own_us);
    }

    pub fn own_us(&self) -> Micros {
        self.own_us as Micros
    }

    /// Whether this worker is short of CPU.
    pub fn is_late(&self) -> bool {
        self.own_us() > self.target_us / 2
    }

    pub fn hear(&mut self, now_us: Micros, from: ReplicaId, late_us: Micros) {
        self.peers[from.index()].remember(now_us, late_us);
    }

    /// The backlog that is as bad.
    pub fn as_backlog_us(&self, now_us: Micros) -> Micros {
        let late_us = self.quorum_us(now_us).max(self.own_us() / ALONE);
        (late_us as f64 / self.target_us as f64 * TARGET_S * 1e6) as Micros
    }

    /// That of the four most punctual workers, since they are enough, and so that all seven shed alike.
    fn quorum_us(&self, now_us: Micros) -> Micros {
        let mut all_us = self.peers.each_ref().map(|peer| peer.recent(now_us).copied().unwrap_or(0));
        all_us.sort_unstable();
        all_us[0] = self.own_us();
        all_us.sort_unstable();
        all_us[QUORUM - 1]
    }
}
