//! How far this replica's executor and workers are behind, and what the executor gets done.

mod top_speed;

use std::cmp::Reverse;

use tidewater_dag::quorum_reaches;
use tidewater_types::peer::Done;
use tidewater_types::vertex::Pressure;
use tidewater_types::{Micros, Shard};

use self::top_speed::TopSpeed;
use crate::pacer::TARGET_US;

/// The time over which the executor's rate is averaged.
const RATE_US: f64 = 80_000.0;
/// An executor that is less busy says little of its speed.
const LEAST_BUSY_PERCENT: u8 = 25;
/// Executors with time to spare are taken to run at least so many bytes a microsecond, and to be this many times faster
/// than they seem. Small commits find the caches cold, and each costs a wake-up.
const LEAST_IDLE_SPEED: f64 = 50.0;
const WARM_FACTOR: f64 = 2.0;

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
        self.add(now_us, more);
    }

    fn add(&mut self, now_us: Micros, more: u64) {
        (self.per_us, self.at_us) = (self.per_us(now_us) + more as f64 / RATE_US, now_us);
    }

    fn per_us(&self, now_us: Micros) -> f64 {
        faded(self.per_us, now_us - self.at_us)
    }
}

fn faded(value: f64, age_us: Micros) -> f64 {
    value * (-(age_us as f64) / RATE_US).exp()
}

pub struct Load {
    /// How far the executor trails the commits, if it has any to run.
    backlog_us: Option<Micros>,
    workers: Vec<Worker>,
    cost: Rate,
    bytes: Rate,
    busy: Rate,
    top_speed: TopSpeed,
}

impl Load {
    pub fn new(shards: u8) -> Self {
        let workers = vec![Worker::default(); shards.into()];
        Self {
            backlog_us: None,
            busy: Rate::default(),
            workers,
            cost: Rate::default(),
            bytes: Rate::default(),
            top_speed: TopSpeed::default(),
        }
    }

    pub fn note_worker(&mut self, shard: Shard, backlog_ms: u16, is_throttling: bool) {
        if let Some(worker) = self.workers.get_mut(usize::from(shard.0)) {
            *worker = Worker { backlog_ms, is_throttling };
        }
    }

    /// A worker with no holders may have batches that will never commit, which is no sign of load.
    pub fn note_dealt(&mut self, shards: u8) {
        self.workers.resize(shards.into(), Worker::default());
    }

    pub fn note_backlog(&mut self, now_us: Micros, backlog_us: Option<Micros>) {
        let was_busy = std::mem::replace(&mut self.backlog_us, backlog_us).is_some();
        self.busy.add(now_us, if was_busy { now_us - self.busy.at_us } else { 0 });
        if let Some(total_bytes) = self.bytes.total {
            self.top_speed.note(now_us, total_bytes, backlog_us.is_some());
        }
    }

    pub fn note_done(&mut self, now_us: Micros, done: Done) {
        self.cost.note(now_us, done.cost);
        self.bytes.note(now_us, done.bytes);
    }

    /// Every worker knows this of the whole venue.
    pub fn is_throttling(&self) -> bool {
        self.workers.iter().any(|worker| worker.is_throttling)
    }

    /// The speed to plan by, in bytes a microsecond. Too low a guess fulfils itself, since the executor then gets too
    /// little to show more. So it is the top speed while nothing waits, and nears the mean as the wait nears its target.
    fn speed(&self, now_us: Micros) -> f64 {
        let (busy_part, top) = (self.busy.per_us(now_us), self.top_speed.bytes_per_us(now_us));
        let mean = self.bytes.per_us(now_us) / busy_part.max(0.01);
        let waited_part = (self.backlog_us.unwrap_or(0) as f64 / TARGET_US).min(1.0);
        if busy_part < 0.5 && waited_part < 0.25 {
            (WARM_FACTOR * top.max(mean)).max(LEAST_IDLE_SPEED)
        } else {
            mean + (top - mean).max(0.0) * (1.0 - waited_part)
        }
    }

    pub fn pressure(&self, now_us: Micros) -> Pressure {
        Pressure {
            executor_us: self.backlog_us.unwrap_or(0).try_into().unwrap_or(u32::MAX),
            workers_ms: self.workers.iter().map(|worker| worker.backlog_ms).max().unwrap_or(0),
            cost_per_ms: (self.cost.per_us(now_us) * 1e3).round() as u16,
            bytes_per_10_us: (self.speed(now_us) * 10.0) as u16,
            busy_percent: (self.busy.per_us(now_us) * 100.0) as u8,
        }
    }
}

/// That of the fourth best replica, in each respect. Gateways leave an executor or a worker that is far behind,
/// so a few slow ones need not slow the venue.
pub fn of_quorum(all: impl Iterator<Item = Pressure> + Clone) -> Pressure {
    let lowest =
        |of: fn(Pressure) -> u32| quorum_reaches(all.clone().map(of).map(Reverse)).map_or(0, |it| it.0);
    let highest = |of: fn(Pressure) -> u16| quorum_reaches(all.clone().map(of)).unwrap_or(0);
    Pressure {
        executor_us: lowest(|it| it.executor_us),
        workers_ms: lowest(|it| it.workers_ms.into()) as u16,
        cost_per_ms: highest(|it| it.cost_per_ms),
        bytes_per_10_us: highest(|it| it.bytes_per_10_us),
        busy_percent: lowest(|it| it.busy_percent.into()) as u8,
    }
}

/// How much more than they have lately run the executors could, if they never waited for work.
pub fn spare_factor(pressure: Pressure) -> f64 {
    100.0 / f64::from(pressure.busy_percent.clamp(LEAST_BUSY_PERCENT, 100))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn three_slow_replicas_are_no_load_and_four_are() {
        let well =
            Pressure { cost_per_ms: 900, bytes_per_10_us: 400, busy_percent: 50, ..Pressure::default() };
        let slow = Pressure {
            executor_us: 300_000,
            workers_ms: 200,
            cost_per_ms: 9,
            bytes_per_10_us: 4,
            busy_percent: 100,
        };
        let with_slow =
            |count| of_quorum((0..7).map(move |replica| if replica < count { slow } else { well }));
        assert_eq!([with_slow(3), with_slow(4)], [well, slow]);
    }

    #[test]
    fn an_executor_that_is_idle_half_of_the_time_could_run_twice_as_much() {
        let mut load = Load::new(1);
        for ms in 0..1_000 {
            load.note_backlog(ms * 1_000, (ms % 2 == 0).then_some(0));
            load.note_done(ms * 1_000, Done { cost: 300 * ms, bytes: 0 });
        }
        let pressure = load.pressure(999_000);
        assert!(
            (590.0..615.0).contains(&(f64::from(pressure.cost_per_ms) * spare_factor(pressure))),
            "{pressure:?}"
        );
    }
}
