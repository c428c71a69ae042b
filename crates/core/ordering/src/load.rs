//! How far this replica's executor and workers are behind, and what the executor gets done.

use std::cmp::Reverse;

use tidewater_admission::Offers;
use tidewater_dag::quorum_reaches;
use tidewater_types::peer::Done;
use tidewater_types::vertex::Pressure;
use tidewater_types::{Micros, Shard};

use crate::pacer::TARGET_US;
use crate::view::View;

/// The time over which the executor's rate is averaged.
const RATE_US: f64 = 80_000.0;
/// Executors with time to spare are taken to run at least so many bytes a microsecond, and to be this many times faster
/// than they seem. Small commits find the caches cold, and each costs a wake-up.
const LEAST_IDLE_SPEED: f64 = 25.0;
const WARM_FACTOR: f64 = 1.5;
/// A worker that is offered anything says so more often than this.
const SILENT_US: Micros = 60_000;

#[derive(Clone, Copy, Default)]
struct Worker {
    backlog_ms: u16,
    is_throttling: bool,
    /// What it last said that its shard is offered on all replicas, and when.
    offers: Offers,
    offered_us: Micros,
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
        self.add(now_us, more as f64);
    }

    fn add(&mut self, now_us: Micros, more: f64) {
        (self.per_us, self.at_us) = (self.per_us(now_us) + more / RATE_US, now_us);
    }

    fn per_us(&self, now_us: Micros) -> f64 {
        self.per_us * (-((now_us - self.at_us) as f64) / RATE_US).exp()
    }
}

pub struct Load {
    /// How far the executor trails the commits, if it has any to run.
    backlog_us: Option<Micros>,
    workers: Vec<Worker>,
    cost: Rate,
    bytes: Rate,
    busy: Rate,
    sealing: Rate,
    lacking: Rate,
    archive_ms: u16,
    /// When the executor last reported, and for how long it had then been idle.
    reported_us: Option<(Micros, Micros)>,
}

impl Load {
    pub fn new(shards: u8) -> Self {
        let workers = vec![Worker::default(); shards.into()];
        Self {
            backlog_us: None,
            busy: Rate::default(),
            sealing: Rate::default(),
            lacking: Rate::default(),
            archive_ms: 0,
            workers,
            cost: Rate::default(),
            bytes: Rate::default(),
            reported_us: None,
        }
    }

    pub fn note_worker(&mut self, shard: Shard, backlog_ms: u16, is_throttling: bool) {
        if let Some(worker) = self.workers.get_mut(usize::from(shard.0)) {
            *worker = Worker { backlog_ms, is_throttling, ..*worker };
        }
    }

    pub fn note_demand(&mut self, now_us: Micros, shard: Shard, demand: &[u8]) {
        if let Some(worker) = self.workers.get_mut(usize::from(shard.0))
            && let Some(offers) = Offers::of_shard(demand)
        {
            *worker = Worker { offers, offered_us: now_us, ..*worker };
        }
    }

    /// `None` while a worker is silent that was not idle.
    fn offers(&self, now_us: Micros) -> Option<Offers> {
        let mut busy = self.workers.iter().filter(|it| it.offers.per_s > 0);
        busy.try_fold(Offers::default(), |sum, it| {
            (now_us < it.offered_us + SILENT_US).then(|| sum.and(it.offers))
        })
    }

    /// A worker with no holders may have batches that will never commit, which is no sign of load.
    pub fn note_dealt(&mut self, shards: u8) {
        self.workers.resize(shards.into(), Worker::default());
    }

    pub fn note_backlog(&mut self, backlog_us: Option<Micros>) {
        self.backlog_us = backlog_us;
    }

    pub fn note_done(&mut self, now_us: Micros, done: Done) {
        self.cost.note(now_us, done.cost);
        self.bytes.note(now_us, done.bytes);
        self.sealing.note(now_us, done.sealing_us);
        self.lacking.note(now_us, done.lacked_us);
        self.archive_ms = done.archive_ms;
        // A report that is held up makes one span too long and the next too short, so a span may count for less than nothing.
        if let Some((at_us, idle_us)) = self.reported_us.replace((now_us, done.idle_us)) {
            self.busy.add(now_us, (now_us - at_us) as f64 - done.idle_us.saturating_sub(idle_us) as f64);
        }
    }

    /// Every worker knows this of the whole venue.
    pub fn is_throttling(&self) -> bool {
        self.workers.iter().any(|worker| worker.is_throttling)
    }

    /// The speed to plan by, in bytes a microsecond. While nothing waits it is that between seals, since a seal is soon made up
    /// for. It nears the mean as the wait nears its target.
    fn speed(&self, now_us: Micros) -> f64 {
        let busy_part = self.busy.per_us(now_us);
        let [mean, top] = [busy_part, busy_part - self.sealing.per_us(now_us)]
            .map(|part| self.bytes.per_us(now_us) / part.max(0.01));
        let waited_part = (self.backlog_us.unwrap_or(0) as f64 / TARGET_US).min(1.0);
        if busy_part < 0.5 && waited_part < 0.25 {
            (WARM_FACTOR * top).max(LEAST_IDLE_SPEED)
        } else {
            mean + (top - mean) * (1.0 - waited_part)
        }
    }

    pub fn pressure(&self, now_us: Micros) -> Pressure {
        // Commits that wait for their batches show a queue on the links to this replica, which its workers cannot see.
        let lacking_ms =
            (self.lacking.per_us(now_us).min(1.0) * self.backlog_us.unwrap_or(0) as f64 / 1e3) as u16;
        Pressure {
            executor_us: self.backlog_us.unwrap_or(0).try_into().unwrap_or(u32::MAX),
            workers_ms: self
                .workers
                .iter()
                .map(|worker| worker.backlog_ms)
                .fold(lacking_ms.max(self.archive_ms), u16::max),
            cost_per_ms: (self.cost.per_us(now_us) * 1e3).round() as u16,
            bytes_per_10_us: (self.speed(now_us) * 10.0) as u16,
            busy_percent: (self.busy.per_us(now_us) * 100.0).round() as u8,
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

/// Just after a stall the executors seem several times slower than they are, and what waits for them as much longer. So a backlog
/// is judged by what they have `carried_per_s`, if that is more.
pub fn without_stalls(pressure: Pressure, carried_per_s: Option<f64>) -> Pressure {
    Pressure {
        cost_per_ms: pressure.cost_per_ms.max((carried_per_s.unwrap_or(0.0) / 1e3) as u16),
        ..pressure
    }
}

/// What the finder of the capacity is told. The leader adds what it holds back from the executors.
pub fn of_venue(
    now_us: Micros,
    pressure: Pressure,
    held_us: Micros,
    view: &View,
) -> tidewater_admission::Load {
    tidewater_admission::Load {
        backlog_us: Micros::from(pressure.executor_us) + held_us,
        workers_us: 1_000 * Micros::from(pressure.workers_ms.max(view.heavy_backlog.shortest_ms)),
        is_queued: view.heavy_backlog.exists || view.narrowness.venues_us > 0,
        is_stalled: view.commits.waited_us(now_us, 0, &view.timers) > view.timers.lagging_us,
        offers: view.load.offers(now_us),
        done_per_s: 1_000 * u32::from(pressure.cost_per_ms),
        busy_part: f64::from(pressure.busy_percent) / 100.0,
        committed_per_s: view.chain.committed().seal.capacity,
        is_throttling: view.load.is_throttling(),
    }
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
    fn an_archive_that_is_behind_is_a_backlog_of_replication() {
        let mut load = Load::new(1);
        for archive_ms in [300, 0] {
            load.note_done(0, Done { archive_ms, ..Done::default() });
            assert_eq!((load.pressure(0).workers_ms, load.pressure(0).executor_us), (archive_ms, 0));
        }
    }

    #[test]
    fn an_executor_that_waits_for_batches_half_of_the_time_could_run_twice_as_much() {
        let mut load = Load::new(1);
        load.note_backlog(Some(30_000));
        for ms in 0..1_000 {
            load.note_done(
                ms * 1_000,
                Done {
                    cost: 300 * ms,
                    bytes: 14_400 * ms,
                    idle_us: 500 * ms,
                    lacked_us: 500 * ms,
                    ..Done::default()
                },
            );
        }
        let Pressure { cost_per_ms, busy_percent, bytes_per_10_us, workers_ms, .. } = load.pressure(999_000);
        assert_eq!((cost_per_ms / 10, busy_percent, bytes_per_10_us / 10, workers_ms), (30, 50, 28, 15));
    }
}
