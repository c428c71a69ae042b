//! How fast heavy batches may enter the links, so that no queue stands in the network.
//!
//! TCP fills the queue at a narrow link until packets are dropped, and light batches and votes then wait and are dropped with
//! the rest. So heavy batches give way, as in LEDBAT: while a quorum's round trips are longer than usual, they go slower than the
//! links deliver. The rate then rises again, ever faster. Loss without a queue does not lower it.
//!
//! Round trips also wander for other reasons, as on a host that others share. Giving way to that mends nothing, and makes a
//! burst's cancels late. So a short delay counts only once the links have proved to be full: they drop packets with it, or batches
//! have waited for longer than a burst may. Even then, a delay that they show while they carry few heavy batches is tolerated.

use std::collections::VecDeque;

use tidewater_types::{Micros, QUORUM, REPLICAS};

use super::Links;
use super::drops::Drops;

/// How readily heavy batches give way.
#[derive(Clone, Copy)]
struct Care {
    /// A longer queue lowers the rate.
    target_us: f64,
    /// So long after the queue has gone, the rate has gained as much as was delivered.
    regain_us: f64,
}

const ON_FULL_LINKS: Care = Care { target_us: 6_000.0, regain_us: 300_000.0 };
/// A quarter of the longest block.
const OTHERWISE: Care = Care { target_us: 50_000.0, regain_us: 40_000.0 };
/// Three of the longest blocks. Batches that wait for so long without a break are a flood, and their senders are throttled.
const FLOOD_US: Micros = 600_000;
/// An executor needs every lane, so for this long after a quorum's links had a queue, the others' count too.
const ALL_LINKS_US: Micros = 1_000_000;
/// A delay that stays, as from a longer route, stops counting at this many microseconds for each that passes.
const FORGOTTEN_PART: f64 = 0.003;
/// A delay that heavy batches did not cause fades over about this time.
const UNLOADED_US: f64 = 2_000_000.0;
/// Heavy batches cause no queue while the links deliver under this part of what they did since the rate has been limited.
const HARMLESS_PART: f64 = 0.33;
/// While there is a queue, the rate is this part of what is delivered, less what works the rest of the queue off in `DRAIN_US`.
const MOST_PART: f64 = 0.8;
const LEAST_PART: f64 = 0.1;
const DRAIN_US: f64 = 30_000.0;
/// After so long there is no limit.
const LIMITED_US: Micros = 2_000_000;
/// About 4,000 packed cancels a second.
const LEAST_BYTES_PER_US: f64 = 0.1;
const READ_EVERY_US: Micros = 4_000;
/// What is delivered is measured over a round trip at first, and over up to so many while a queue lasts. Lost packets make
/// acknowledgements come in lumps.
const MOST_ROUNDS: u64 = 6;

/// Totals at one time: what each bulk connection has delivered, and the heavy batches that have left.
#[derive(Clone, Copy)]
struct Reading {
    at_us: Micros,
    acked_bytes: [Option<u64>; REPLICAS],
    left_bytes: u64,
}

impl Reading {
    /// The rate of the median link since an earlier reading.
    fn delivered_per_us(&self, then: &Self) -> f64 {
        let totals = self.acked_bytes.into_iter().zip(then.acked_bytes);
        let mut delivered = Vec::from_iter(totals.filter_map(|(now, then)| now?.checked_sub(then?)));
        delivered.sort_unstable();
        // A stall delivers nothing, and says nothing of the rate.
        let bytes = delivered.get(delivered.len() / 2).map_or(0, |&it| it);
        bytes.max((self.left_bytes - then.left_bytes) / 2) as f64 / (self.at_us - then.at_us) as f64
    }
}

#[derive(Clone, Copy)]
struct Queue {
    began_us: Micros,
    seen_us: Micros,
    delivered_per_us: f64,
    /// The most since the rate has been limited.
    best_per_us: f64,
}

pub struct LinkRate {
    round_us: Micros,
    readings: VecDeque<Reading>,
    /// The links' least recent delay, and the longest that they lately had with few heavy batches.
    least_us: f64,
    unloaded_us: f64,
    /// How far over the target they are now.
    excess_us: f64,
    /// Until then every link but the worst is judged.
    all_until_us: Micros,
    drops: Drops,
    /// Until then the links count as full.
    full_until_us: Micros,
    /// The last one.
    queue: Option<Queue>,
    left_bytes: u64,
    /// When the last batch left, and its size.
    last: (Micros, u64),
}

impl LinkRate {
    pub fn new(round_us: Micros) -> Self {
        let (readings, queue) = Default::default();
        Self {
            round_us,
            readings,
            all_until_us: 0,
            drops: Drops::new(round_us),
            full_until_us: 0,
            least_us: 0.0,
            unloaded_us: 0.0,
            excess_us: 0.0,
            queue,
            left_bytes: 0,
            last: (0, 0),
        }
    }

    /// `waiting_us` is for how long there have always been batches waiting.
    pub fn watch(&mut self, now_us: Micros, links: &Links, waiting_us: Micros) {
        let span_us = now_us - self.readings.back().map_or(0, |it| it.at_us);
        if span_us < READ_EVERY_US {
            return;
        }
        let acked_bytes = links.map(|link| link.map(|[_, bulk]| bulk.acked_bytes()));
        let reading = Reading { at_us: now_us, acked_bytes, left_bytes: self.left_bytes };
        while self.readings.pop_front_if(|it| it.at_us + MOST_ROUNDS * self.round_us < now_us).is_some() {}
        self.queue.take_if(|it| now_us > it.seen_us + LIMITED_US);

        // An acknowledgement that is put off lengthens one connection's round trip, and a queue both.
        let mut delays_us =
            Vec::from_iter(links.iter().flatten().map(|[urgent, bulk]| urgent.delay_us.min(bulk.delay_us)));
        delays_us.sort_unstable();
        let quorum_us = delays_us.get(QUORUM - 2).map_or(0.0, |&it| it as f64);
        self.least_us = quorum_us.min(self.least_us + FORGOTTEN_PART * span_us as f64);
        self.unloaded_us *= (-(span_us as f64) / UNLOADED_US).exp();
        let is_dropping = self.drops.watch(now_us, links);
        if waiting_us > FLOOD_US || is_dropping && quorum_us > self.least_us + ON_FULL_LINKS.target_us {
            self.full_until_us = now_us + LIMITED_US;
        }
        if quorum_us > self.tolerated_us(now_us) {
            self.all_until_us = now_us + ALL_LINKS_US;
        }
        let others_us =
            delays_us.iter().take(REPLICAS - 2).next_back().filter(|_| now_us < self.all_until_us);
        let delay_us = others_us.map_or(quorum_us, |&it| it as f64);
        if delay_us > self.tolerated_us(now_us) && !is_dropping && self.are_harmless(&reading) {
            (self.unloaded_us, self.queue, self.all_until_us, self.full_until_us) = (delay_us, None, 0, 0);
        }
        self.excess_us = (delay_us - self.tolerated_us(now_us)).max(0.0);
        if self.excess_us > 0.0 {
            self.note_queue(reading);
        }
        self.readings.push_back(reading);
    }

    fn care(&self, now_us: Micros) -> Care {
        if now_us < self.full_until_us { ON_FULL_LINKS } else { OTHERWISE }
    }

    fn tolerated_us(&self, now_us: Micros) -> f64 {
        self.least_us.max(self.unloaded_us) + self.care(now_us).target_us
    }

    /// Whether heavy batches have been too few, in all the rounds that are kept, to cause a queue.
    fn are_harmless(&self, now: &Reading) -> bool {
        let most_per_us = self.queue.map_or(0.0, |it| HARMLESS_PART * it.best_per_us).max(LEAST_BYTES_PER_US);
        self.readings.front().is_some_and(|then| now.delivered_per_us(then) <= most_per_us)
    }

    fn note_queue(&mut self, now: Reading) {
        let lasting = self.queue.filter(|it| now.at_us <= it.seen_us + self.round_us);
        let began_us = lasting.map_or(now.at_us, |it| it.began_us);
        let Some(then) = self.readings.iter().find(|it| it.at_us + self.round_us >= began_us) else { return };
        if now.left_bytes == then.left_bytes && lasting.is_none() {
            return;
        }
        let delivered_per_us = now.delivered_per_us(then);
        let best_per_us = self.queue.map_or(0.0, |it| it.best_per_us).max(delivered_per_us);
        self.queue = Some(Queue { began_us, seen_us: now.at_us, delivered_per_us, best_per_us });
    }

    /// When the next batch may leave.
    fn due_us(&self, now_us: Micros) -> Micros {
        self.queue.map_or(0, |Queue { seen_us, delivered_per_us, .. }| {
            let part = (MOST_PART - self.excess_us / DRAIN_US).max(LEAST_PART)
                + ((now_us - seen_us) as f64 / self.care(now_us).regain_us).powi(2);
            self.last.0 + (self.last.1 as f64 / (part * delivered_per_us).max(LEAST_BYTES_PER_US)) as Micros
        })
    }

    pub fn has_room(&self, now_us: Micros) -> bool {
        now_us >= self.due_us(now_us)
    }

    /// A batch that leaves up to `pace_us` after it was due counts as on time, since a worker looks no more often.
    pub fn note_left(&mut self, now_us: Micros, bytes: u64, pace_us: Micros) {
        self.last = (self.due_us(now_us).max(now_us.saturating_sub(pace_us)), bytes);
        self.left_bytes += bytes;
    }
}
