//! How fast heavy batches may enter the links, so that no queue stands in the network.
//!
//! TCP fills the queue at a narrow link until packets are dropped, and light batches and votes then wait and are dropped with
//! the rest. So heavy batches give way, as in LEDBAT: while a quorum's round trips are longer than usual, they go slower than the
//! links deliver. The rate then rises again, ever faster. Loss without a queue does not lower it.

use std::collections::VecDeque;

use tidewater_types::{Micros, QUORUM, REPLICAS};

use super::Links;

/// A longer queue lowers the rate.
const TARGET_US: f64 = 6_000.0;
/// An executor needs every lane, so for this long after a quorum's links had a queue, the others' count too.
const ALL_LINKS_US: Micros = 1_000_000;
/// A delay that stays, as from a longer route, stops counting at this many microseconds for each that passes.
const FORGOTTEN_PART: f64 = 0.003;
/// The rate is then this part of what is delivered, less what works the rest of the queue off in `DRAIN_US`.
const MOST_PART: f64 = 0.8;
const LEAST_PART: f64 = 0.1;
const DRAIN_US: f64 = 30_000.0;
/// So long after the queue has gone, the rate has gained as much as was delivered.
const REGAIN_US: f64 = 300_000.0;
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

#[derive(Clone, Copy)]
struct Queue {
    began_us: Micros,
    seen_us: Micros,
    delivered_per_us: f64,
}

pub struct LinkRate {
    round_us: Micros,
    readings: VecDeque<Reading>,
    /// The delay that the links have with no heavy batches, and how far over the target they are now.
    usual_us: f64,
    excess_us: f64,
    /// Until then every link but the worst is judged.
    all_until_us: Micros,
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
            usual_us: 0.0,
            excess_us: 0.0,
            queue,
            left_bytes: 0,
            last: (0, 0),
        }
    }

    pub fn watch(&mut self, now_us: Micros, links: &Links) {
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
        self.usual_us = quorum_us.min(self.usual_us + FORGOTTEN_PART * span_us as f64);
        if quorum_us > self.usual_us + TARGET_US {
            self.all_until_us = now_us + ALL_LINKS_US;
        }
        let others_us =
            delays_us.iter().take(REPLICAS - 2).next_back().filter(|_| now_us < self.all_until_us);
        let delay_us = others_us.map_or(quorum_us, |&it| it as f64);
        self.excess_us = (delay_us - self.usual_us - TARGET_US).max(0.0);
        if self.excess_us > 0.0 {
            self.note_queue(reading);
        }
        self.readings.push_back(reading);
    }

    fn note_queue(&mut self, now: Reading) {
        let lasting = self.queue.filter(|it| now.at_us <= it.seen_us + self.round_us);
        let began_us = lasting.map_or(now.at_us, |it| it.began_us);
        let Some(then) = self.readings.iter().find(|it| it.at_us + self.round_us >= began_us) else { return };
        let left_bytes = now.left_bytes - then.left_bytes;
        if left_bytes == 0 && lasting.is_none() {
            return;
        }
        let totals = now.acked_bytes.into_iter().zip(then.acked_bytes);
        let mut delivered = Vec::from_iter(totals.filter_map(|(now, then)| now?.checked_sub(then?)));
        delivered.sort_unstable();
        // A stall delivers nothing, and says nothing of the rate.
        let bytes = delivered.get(delivered.len() / 2).map_or(0, |&it| it).max(left_bytes / 2);
        let delivered_per_us = bytes as f64 / (now.at_us - then.at_us) as f64;
        self.queue = Some(Queue { began_us, seen_us: now.at_us, delivered_per_us });
    }

    /// When the next batch may leave.
    fn due_us(&self, now_us: Micros) -> Micros {
        self.queue.map_or(0, |Queue { seen_us, delivered_per_us, .. }| {
            let part = (MOST_PART - self.excess_us / DRAIN_US).max(LEAST_PART)
                + ((now_us - seen_us) as f64 / REGAIN_US).powi(2);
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
