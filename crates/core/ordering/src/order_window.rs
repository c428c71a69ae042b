//! How much of an order lane the leader may propose ahead of its certificates.
//!
//! Votes go in order, so every later cancel waits until such a batch has reached the voters. Orders have no queue at their author, as
//! heavy batches do, and a flood of them can fill a narrow link for seconds. So the leader runs ahead by little more than was certified
//! in the last round trip, and not at all while a busy lane's certificates are late. The rest waits for its certificate, and cancels pass it.

use std::collections::VecDeque;

use tidewater_types::Micros;
use tidewater_types::peer::Receipt;

use crate::holdings::MAX_WAITING_RECEIPTS;

/// What a lane may always have in flight. Six copies of it take a link of 100 Mbit/s 8 ms.
const LEAST_BYTES: u64 = 16 << 10;

#[derive(Default)]
pub struct OrderWindow {
    /// The number and size of each batch that has arrived and is not certified.
    uncertified: VecDeque<(u64, u64)>,
    /// When each recent one was certified, and its size.
    certified: VecDeque<(Micros, u64)>,
}

impl OrderWindow {
    pub fn note_arrival(&mut self, receipt: &Receipt) {
        if self.uncertified.len() < MAX_WAITING_RECEIPTS {
            self.uncertified.push_back((receipt.tip.seq, receipt.bytes.into()));
        }
    }

    /// The last batch that may be proposed, now that the lane is certified up to `certified`. Its author cut the next `waited_us` ago.
    pub fn limit(&mut self, now_us: Micros, certified: u64, waited_us: Micros, round_trip_us: Micros) -> u64 {
        while let Some((_, bytes)) = self.uncertified.pop_front_if(|(seq, _)| *seq <= certified) {
            self.certified.push_back((now_us, bytes));
        }
        while self.certified.pop_front_if(|(at_us, _)| *at_us + round_trip_us < now_us).is_some() {}
        let mut left = LEAST_BYTES + self.certified.iter().map(|&(_, bytes)| bytes).sum::<u64>();
        // A queue at the author delays the leader's copy too, so the batches that have come here do not show it.
        if waited_us > round_trip_us
            && left + self.uncertified.iter().map(|&(_, bytes)| bytes).sum::<u64>() > 2 * LEAST_BYTES
        {
            return certified;
        }
        let fitting = self.uncertified.iter().map_while(|&(seq, bytes)| {
            left = left.checked_sub(bytes)?;
            Some(seq)
        });
        fitting.last().unwrap_or(certified)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::batch::{LaneId, LaneKind, Tip};
    use tidewater_types::{Incarnation, ReplicaId, Shard};

    use super::*;

    /// A batch of 8 KiB arrives every 2 ms for a second. Returns how many are proposed ahead of their certificates at the end.
    fn ahead(waited_us: Micros, certified_at_ms: impl Fn(u64) -> u64) -> u64 {
        let lane = LaneId {
            shard: Shard(0),
            replica: ReplicaId(1),
            kind: LaneKind::Orders,
            incarnation: Incarnation(1),
        };
        let (mut window, mut ahead) = (OrderWindow::default(), 0);
        for seq in 1..=500 {
            window.note_arrival(&Receipt {
                lane,
                tip: Tip { seq, digest: 0 },
                watermark: None,
                bytes: 8 << 10,
            });
            let certified = certified_at_ms(2 * seq);
            ahead = window.limit(2_000 * seq, certified, waited_us, 24_000) - certified;
        }
        ahead
    }

    #[test]
    fn a_lane_that_its_links_carry_is_proposed_whole() {
        assert_eq!(ahead(20_000, |ms| ms.saturating_sub(20) / 2), 10);
    }

    #[test]
    fn a_busy_lane_whose_certificates_are_late_waits_for_them() {
        assert_eq!(ahead(30_000, |ms| ms.saturating_sub(20) / 2), 0);
    }

    #[test]
    fn a_lane_that_is_queued_runs_ahead_only_by_what_its_links_carry_in_a_round_trip() {
        assert_eq!([ahead(20_000, |ms| ms / 10), ahead(20_000, |_| 0)], [5, 2]);
    }
}
