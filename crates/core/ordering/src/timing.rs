//! Every delay that a primary uses. None of them bears on safety.

use tidewater_types::Micros;
use tidewater_types::venue::Layout;

#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// The least time between two anchors.
    pub pace_us: Micros,
    /// The most time between two vertices.
    pub heartbeat_us: Micros,
    /// The longest round trip between regions.
    pub round_trip_us: Micros,
    /// A replica that is silent this long is taken for dead, and so is a leader that commits nothing.
    pub silence_us: Micros,
    /// A primary's own worker is taken for stuck after this long.
    pub worker_silence_us: Micros,
    /// By then a worker has heard of a change in the chain, and answered.
    pub report_us: Micros,
    /// How long the seal waits for a lane that trails the others.
    pub patience_us: Micros,
    /// About half the time that a mark takes to come round. Each block waits on the one two before it,
    /// so anything shorter makes short and long blocks alternate, and orders wait for the long ones.
    pub shortest_block_us: Micros,
    /// The same while gateways may be moving. It is the longer only where round trips are so long that
    /// a move outlasts the second which a fault excuses.
    pub cautious_block_us: Micros,
    /// A block is sealed after this long, whatever the marks say.
    pub longest_block_us: Micros,
    /// How long a cold start by six replicas waits for the seventh.
    pub seventh_us: Micros,
    /// How long batches are kept for a replica that lacks them: it may ask three failed workers first.
    pub reprieve_us: Micros,
    /// Orders are named this much later than the slowest region's cancels would arrive.
    pub order_margin_us: Micros,
}

impl Timing {
    pub fn new(layout: &Layout) -> Self {
        let (pace_us, round_trip_us) = (layout.pace_us, layout.longest_round_trip_us());
        let heartbeat_us = (2 * pace_us).max(8_000);
        Self {
            pace_us,
            heartbeat_us,
            round_trip_us,
            silence_us: 100_000 + 2 * round_trip_us + 10 * pace_us,
            worker_silence_us: 50_000 + 10 * pace_us,
            report_us: heartbeat_us + 20_000,
            patience_us: 90_000 + round_trip_us + 4 * pace_us,
            shortest_block_us: (round_trip_us / 2 + 3 * pace_us + 4_000).max(10_000),
            cautious_block_us: (3 * round_trip_us).saturating_sub(200_000),
            longest_block_us: (3 * round_trip_us).max(200_000),
            seventh_us: 500_000 + 2 * round_trip_us,
            reprieve_us: 200_000 + 8 * round_trip_us,
            order_margin_us: 2_000 + pace_us,
        }
    }

    /// Whether round trips are so long that they, and no timer, decide what a fault costs.
    pub fn spans_continents(&self) -> bool {
        self.cautious_block_us > self.shortest_block_us
    }

    /// For this long after a seal, a leader may hand over. At a long pace no successor would be in time
    /// for the next, but it must still be able to.
    pub fn leaving_us(&self) -> Micros {
        let handover_us = self.round_trip_us + 2 * self.heartbeat_us;
        self.longest_block_us.saturating_sub(handover_us).max(2 * self.pace_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn at_every_pace_a_leader_has_a_turn_in_which_it_may_leave() {
        for pace_us in (100..=50_000).step_by(100) {
            for round_trip_us in [0, 24_000, 66_000, 220_000] {
                let round_trips_us = vec![vec![round_trip_us]];
                let timing = Timing::new(&Layout { shards: 2, regions: [0; 7], round_trips_us, pace_us });
                assert!(timing.leaving_us() > pace_us, "{timing:?}");
            }
        }
    }
}
