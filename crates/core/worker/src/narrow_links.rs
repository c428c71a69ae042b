//! Notices links that are too narrow even for the light batches.
//!
//! Nothing holds a light batch back, so the quiet holders would then wait behind the busy ones. Meanwhile every holder that is
//! over its floor counts as heavy. Its messages then take the other connection, and wait at this worker if they must.

use tidewater_types::{Micros, QUORUM, REPLICAS};

use crate::heavy_queue::Links;

/// A link counts as narrow for this long after it was last seen to be.
const NARROW_US: Micros = 2_000_000;

#[derive(Default)]
pub struct NarrowLinks {
    until_us: [Micros; REPLICAS],
}

impl NarrowLinks {
    /// Whether more are narrow than a quorum can do without.
    pub fn watch(&mut self, now_us: Micros, links: &Links, round_trip_us: Micros) -> bool {
        let were_narrow = self.are_narrow(now_us);
        for (until_us, link) in self.until_us.iter_mut().zip(links) {
            let Some([urgent, bulk]) = link.filter(|[urgent, _]| urgent.is_moving(round_trip_us)) else {
                continue;
            };
            // Once the load is split, what counts is whether the urgent connection could take it all again.
            if urgent.is_backed_up() || were_narrow && urgent.bytes + bulk.bytes >= urgent.window_bytes {
                *until_us = now_us + NARROW_US;
            }
        }
        self.are_narrow(now_us)
    }

    fn are_narrow(&self, now_us: Micros) -> bool {
        self.until_us.iter().filter(|&&until_us| now_us < until_us).count() > REPLICAS - QUORUM
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::send_queue::SendQueue;

    use super::*;

    /// So many links hold these bytes on their two connections, whose windows are 10,000.
    fn links(count: usize, bytes: [u64; 2]) -> Links {
        let queue = |bytes| {
            let mut queue = SendQueue::default();
            queue.measure(0, bytes, 0, 10_000);
            queue
        };
        std::array::from_fn(|replica| {
            (replica < 6).then(|| if replica < count { bytes } else { [0; 2] }.map(queue))
        })
    }

    #[test]
    fn four_full_urgent_connections_are_narrow_until_one_would_carry_the_load_again() {
        let mut narrow = NarrowLinks::default();
        for (at_s, count, bytes, expected) in [
            (0, 6, [15_000, 90_000], false),
            (1, 3, [20_000, 0], false),
            (2, 4, [20_000, 0], true),
            (3, 4, [4_000, 7_000], true),
            (4, 4, [4_000, 5_000], true),
            (5, 4, [4_000, 5_000], false),
        ] {
            assert_eq!(narrow.watch(at_s * 1_000_000, &links(count, bytes), 20_000), expected, "at {at_s} s");
        }
    }
}
