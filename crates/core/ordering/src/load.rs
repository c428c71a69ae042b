//! How far this replica's executor and workers are behind, and what the executor gets done.

use tidewater_types::peer::Done;
use tidewater_types::vertex::Pressure;
use tidewater_types::{Micros, Shard};

/// The time over which the executor's rate is averaged.
const RATE_US: f64 = 80_000.0;

#[derive(Clone, Copy, Default)]
struct Worker {
    backlog_ms: u16,
    is_throttling: bool,
}

/// The moving average of how fast a total rises.
#[derive(Default)]
struct Rate {
    total: Option<u64>,
    per_us: f64,
    at_us: Micros,
}

impl Rate {
    fn note(&mut self, now_us: Micros, total: u64) {
        let more = self.total.replace(total).map_or(0, |before| total.saturating_sub(before));
        (self.per_us, self.at_us) = (self.per_us(now_us) + more as f64 / RATE_US, now_us);
    }

    fn per_us(&self, now_us: Micros) -> f64 {
        self.per_us * (-((now_us - self.at_us) as f64) / RATE_US).exp()
    }
}

pub struct Load {
    /// How far the executor trails the commits.
    pub backlog_us: Micros,
    workers: Vec<Worker>,
    cost: Rate,
    bytes: Rate,
}

impl Load {
    pub fn new(shards: u8) -> Self {
        let workers = vec![Worker::default(); shards.into()];
        Self { backlog_us: 0, workers, cost: Rate::default(), bytes: Rate::default() }
    }

    pub fn note_worker(&mut self, shard: Shard, backlog_ms: u16, is_throttling: bool) {
        self.workers[usize::from(shard.0)] = Worker { backlog_ms, is_throttling };
    }

    pub fn note_done(&mut self, now_us: Micros, done: Done) {
        self.cost.note(now_us, done.cost);
        self.bytes.note(now_us, done.bytes);
    }

    /// Every worker knows this of the whole venue.
    pub fn is_throttling(&self) -> bool {
        self.workers.iter().any(|worker| worker.is_throttling)
    }

    pub fn pressure(&self, now_us: Micros) -> Pressure {
        Pressure {
            executor_us: self.backlog_us.try_into().unwrap_or(u32::MAX),
            workers_ms: self.workers.iter().map(|worker| worker.backlog_ms).max().unwrap_or(0),
            cost_per_ms: (self.cost.per_us(now_us) * 1e3).round() as u16,
            bytes_per_10_us: (self.bytes.per_us(now_us) * 10.0) as u16,
        }
    }
}
