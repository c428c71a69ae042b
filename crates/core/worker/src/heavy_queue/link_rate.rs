//! How fast heavy batches may enter the links, so that no queue stands in the network.
//!
//! TCP fills the queue at a narrow link until packets are dropped, and light batches and votes then wait and are dropped with
//! the rest. So heavy batches give way, as in LEDBAT: once a quorum's round trips have grown, they go slower than the links were
//! delivering. The rate then rises again, ever faster. Loss without a queue does not lower it.

use tidewater_types::{Micros, QUORUM, REPLICAS};

use super::Links;

/// A longer queue lowers the rate.
const TARGET_US: f64 = 6_000.0;
/// A delay that stays, as from a longer route, stops counting at this many microseconds for each that passes.
const FORGOTTEN_PART: f64 = 0.003;
/// The rate falls to this part of what was delivered. It has gained as much as was delivered after `REGAIN_US`.
const LOWERED_PART: f64 = 0.8;
const REGAIN_US: f64 = 300_000.0;
/// After so long with no queue there is no limit.
const LIMITED_US: Micros = 2_000_000;
/// About 4,000 packed cancels a second.
const LEAST_BYTES_PER_US: f64 = 0.1;

pub struct LinkRate {
    /// The links are judged once in this time, which is what a change takes to show.
    round_us: Micros,
    judged_us: Micros,
    /// Each bulk connection's total as of then.
    acked_bytes: [Option<u64>; REPLICAS],
    /// The delay that the links have with no heavy batches.
    usual_us: f64,
    /// When a queue was last seen, and the bytes a microsecond that were delivered then.
    queue: Option<(Micros, f64)>,
    /// When the last batch left, and its size.
    left: (Micros, u64),
    /// All that have left since the links were judged.
    left_bytes: u64,
}

impl LinkRate {
    pub fn new(round_us: Micros) -> Self {
        Self {
            round_us,
            judged_us: 0,
            acked_bytes: [None; REPLICAS],
            usual_us: 0.0,
            queue: None,
            left: (0, 0),
            left_bytes: 0,
        }
    }

    pub fn watch(&mut self, now_us: Micros, links: &Links) {
        if now_us < self.judged_us + self.round_us {
            return;
        }
        let span_us = (now_us - std::mem::replace(&mut self.judged_us, now_us)) as f64;
        let left_bytes = std::mem::take(&mut self.left_bytes);
        let before = std::mem::replace(
            &mut self.acked_bytes,
            links.map(|link| link.map(|[_, bulk]| bulk.acked_bytes())),
        );
        // An acknowledgement that is put off lengthens one connection's round trip, and a queue both.
        let mut delays_us =
            Vec::from_iter(links.iter().flatten().map(|[urgent, bulk]| urgent.delay_us.min(bulk.delay_us)));
        delays_us.sort_unstable();
        let Some(delay_us) = delays_us.get(QUORUM - 2).map(|&it| it as f64) else { return };
        self.usual_us = delay_us.min(self.usual_us + FORGOTTEN_PART * span_us);
        self.queue.take_if(|(seen_us, _)| now_us > *seen_us + LIMITED_US);
        if delay_us > self.usual_us + TARGET_US && left_bytes > 0 {
            let mut delivered = Vec::from_iter(
                self.acked_bytes.into_iter().zip(before).filter_map(|(now, then)| now?.checked_sub(then?)),
            );
            delivered.sort_unstable();
            // A stall delivers nothing, and says nothing of the rate.
            let bytes = delivered.get(delivered.len() / 2).map_or(0, |&it| it).max(left_bytes / 2);
            self.queue = Some((now_us, (bytes as f64 / span_us).max(LEAST_BYTES_PER_US)));
        }
    }

    /// When the next batch may leave.
    fn due_us(&self, now_us: Micros) -> Micros {
        self.queue.map_or(0, |(seen_us, delivered_per_us)| {
            let part = LOWERED_PART + ((now_us - seen_us) as f64 / REGAIN_US).powi(2);
            self.left.0 + (self.left.1 as f64 / (part * delivered_per_us)) as Micros
        })
    }

    pub fn has_room(&self, now_us: Micros) -> bool {
        now_us >= self.due_us(now_us)
    }

    /// A batch that leaves up to `pace_us` after it was due counts as on time, since a worker looks no more often.
    pub fn note_left(&mut self, now_us: Micros, bytes: u64, pace_us: Micros) {
        self.left = (self.due_us(now_us).max(now_us.saturating_sub(pace_us)), bytes);
        self.left_bytes += bytes;
    }
}
