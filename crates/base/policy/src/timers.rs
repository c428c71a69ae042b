//! The venue's timers, in one table. None of them bears on safety.
//!
//! All follow from two inputs: the batch interval, and the longest round trip. Where the venue measures
//! itself to be slower than its cluster file says, it makes the table again from the measured round trip.

use tidewater_types::Micros;
use tidewater_types::seal::Seal;
use tidewater_types::venue::Layout;

/// A worker gives a gateway up this much sooner than a seal would give that worker up.
const GATEWAY_MARGIN_US: Micros = 20_000;

#[derive(Clone, Copy, Debug)]
pub struct Timers {
    /// The batch interval: the least time between two batches of a lane, or two anchors.
    pub pace_us: Micros,
    /// The longest round trip between replicas.
    pub round_trip_us: Micros,

    /// The most time between two vertices of the leader.
    pub heartbeat_us: Micros,
    /// The most time between two vertices of any other primary.
    pub idle_heartbeat_us: Micros,
    /// A silent leader is suspected after a time between these two, going by its recent stalls.
    pub least_suspicion_us: Micros,
    pub most_suspicion_us: Micros,
    /// The lanes of a replica or a worker that has been silent this long are absent: no seal waits for them.
    pub absence_us: Micros,
    /// A replica that is silent this long is taken for dead, and so is a leader whose anchors do not commit.
    pub silence_us: Micros,
    /// By then a worker has heard of a change in the chain, and answered.
    pub report_us: Micros,
    /// A leader that hears no quorum gives its term up after this long, if nobody has replaced it.
    pub deaf_leader_us: Micros,
    /// How long a cold start by six replicas waits for the seventh.
    pub seventh_us: Micros,
    /// How long batches are kept for a replica that lacks them: it may ask three failed workers first.
    pub pruning_grace_us: Micros,

    /// How long the seal waits for a worker whose watermark trails the others'.
    pub lane_patience_us: Micros,
    /// The same while the machines are full. Healthy workers then trail each other by more, and giving one up would
    /// make its messages late.
    pub full_patience_us: Micros,
    /// How long a worker's watermark waits for a gateway that trails the others.
    pub gateway_patience_us: Micros,
    /// A gateway trails once its watermark is this far behind the others'.
    pub trailing_us: Micros,
    /// A gateway that has sent nothing for this long is taken to have had nothing to send until then.
    pub quiet_gateway_us: Micros,
    /// A batch that has waited this long while others commit is lagging.
    pub lagging_us: Micros,
    /// A batch that takes longer to be certified is in a queue.
    pub certificate_us: Micros,

    /// The least time for which a gateway waits on a silent worker before it sends its cancels elsewhere.
    pub silent_worker_us: Micros,
    /// The least time by which an executor is late with a block that another has, before a gateway leaves it.
    pub executor_lag_us: Micros,
    /// How long two workers get a gateway's watermarks, at least, before and after it moves from one to the other.
    pub overlap_us: Micros,
    /// How long a gateway's new link gets to prove itself before one more is dialled.
    pub dial_us: Micros,
    /// A gateway with no block for this long dials the replicas that it has no link to.
    pub starved_us: Micros,
    /// How often a gateway checks on a copy that has no verdict.
    pub copy_check_us: Micros,
    /// The least time with no block after which a gateway says that it is unavailable.
    pub unavailable_us: Micros,
    /// How long a node that is stopping goes on working after it has passed its duties on.
    pub linger_us: Micros,

    /// No block is shorter, however soon its watermarks come.
    pub least_block_us: Micros,
    /// About half the time that a watermark takes to come round. A leader's blocks last this long until it has timed that.
    pub shortest_block_us: Micros,
    /// A block with nothing in it lasts this long.
    pub idle_block_us: Micros,
    /// A block is sealed after this long, whatever the watermarks say.
    pub longest_block_us: Micros,
}

impl Timers {
    pub fn of(layout: &Layout) -> Self {
        Self::new(layout.pace_us, layout.longest_round_trip_us())
    }

    pub fn new(pace_us: Micros, round_trip_us: Micros) -> Self {
        let heartbeat_us = (2 * pace_us).max(8_000);
        let least_block_us = (2 * pace_us).max(10_000);
        let shortest_block_us = round_trip_us.max(least_block_us);
        let longest_block_us = (3 * round_trip_us).max(4 * pace_us).max(200_000);
        let lane_patience_us = 90_000 + round_trip_us + 4 * pace_us;
        Self {
            pace_us,
            round_trip_us,
            heartbeat_us,
            idle_heartbeat_us: heartbeat_us + 16_000,
            least_suspicion_us: heartbeat_us + 17_000,
            most_suspicion_us: heartbeat_us + 29_000,
            absence_us: heartbeat_us + 72_000,
            silence_us: 100_000 + 2 * round_trip_us + 10 * pace_us,
            report_us: heartbeat_us + 20_000,
            deaf_leader_us: 2_000_000 + 2 * round_trip_us,
            seventh_us: 500_000 + 2 * round_trip_us,
            pruning_grace_us: 200_000 + 8 * round_trip_us,
            lane_patience_us,
            full_patience_us: lane_patience_us + 400_000,
            gateway_patience_us: lane_patience_us - GATEWAY_MARGIN_US,
            trailing_us: 4_000 + (2 * pace_us).max(4_000),
            quiet_gateway_us: 6_000 + 2 * pace_us,
            lagging_us: 60_000 + 2 * round_trip_us + 10 * pace_us,
            certificate_us: (2 * round_trip_us + 10 * pace_us).max(60_000),
            silent_worker_us: heartbeat_us + 32_000,
            executor_lag_us: 40_000 + round_trip_us / 2 + 20 * pace_us,
            overlap_us: (2 * round_trip_us + 20_000).min(500_000),
            dial_us: 100_000 + 4 * round_trip_us,
            starved_us: longest_block_us + round_trip_us + 50_000,
            copy_check_us: 40_000 + 2 * round_trip_us + 10 * pace_us,
            unavailable_us: 1_000_000 + 3 * round_trip_us,
            linger_us: 200_000 + 4 * round_trip_us + 10 * pace_us,
            least_block_us,
            shortest_block_us,
            idle_block_us: shortest_block_us.max(100_000),
            longest_block_us,
        }
    }

    /// Where the leader waits this long for workers, a worker waits nearly as long for its gateways.
    pub fn with_lane_patience(self, patience_us: Micros) -> Self {
        let lane_patience_us = self.lane_patience_us.max(patience_us);
        let trailing_us = self.trailing_us + (lane_patience_us - self.lane_patience_us) / 4;
        Self {
            lane_patience_us,
            gateway_patience_us: lane_patience_us - GATEWAY_MARGIN_US,
            trailing_us,
            ..self
        }
    }

    /// Where links take `slow_us` longer than they should. TCP then delivers in lumps, as seldom as once a round
    /// trip, so a silence of that length says nothing of a peer.
    pub fn with_slow_links(self, slow_us: Micros) -> Self {
        Self {
            least_suspicion_us: self.least_suspicion_us + slow_us,
            most_suspicion_us: self.most_suspicion_us + slow_us,
            absence_us: self.absence_us + slow_us,
            ..self
        }
    }

    /// Where `sync_us` of the round trip is a disk's. A watermark comes round in three syncs: a seal's, and two of a
    /// worker's. A takeover adds one to a block, and the gap must stay under four.
    pub fn with_syncs(self, sync_us: Micros) -> Self {
        let least = Self::new(self.pace_us, 0);
        let longest_block_us = (self.longest_block_us - sync_us / 2).max(least.longest_block_us);
        let shortest_block_us = self.shortest_block_us.max(sync_us * 7 / 4).min(longest_block_us);
        let idle_block_us = self.idle_block_us.max(shortest_block_us);
        let silence_us = self.silence_us + 2 * sync_us;
        let least_block_us = shortest_block_us;
        Self { least_block_us, shortest_block_us, idle_block_us, longest_block_us, silence_us, ..self }
    }

    /// For this long after a seal, a leader may hand over. At a long pace no successor would be in time
    /// for the next, but it must still be able to.
    pub fn leaving_us(&self) -> Micros {
        let handover_us = self.round_trip_us + 2 * self.heartbeat_us;
        self.longest_block_us.saturating_sub(handover_us).max(2 * self.pace_us)
    }

    /// The longest block that leaves time for a takeover. It is never too short for sound workers' watermarks.
    pub fn stuck_block_us(&self) -> Micros {
        let takeover_us = self.most_suspicion_us + 2 * self.round_trip_us + self.heartbeat_us + self.pace_us;
        let least_us = self.idle_block_us.max(2 * self.round_trip_us + 4 * self.pace_us);
        self.stall_us().saturating_sub(takeover_us).max(least_us).min(self.longest_block_us)
    }

    /// With a quorum, no gap between two blocks is longer.
    pub fn stall_us(&self) -> Micros {
        (4 * self.round_trip_us).max(250_000)
    }

    /// A longer gap between two blocks is an outage, after which the venue reopens for makers first.
    pub fn outage_us(&self) -> Micros {
        self.stall_us().max(1_000 * Seal::LEAST_OUTAGE_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_timers_keep_their_order_at_every_pace_and_distance() {
        for pace_us in (100..=50_000).step_by(100) {
            for round_trip_us in [0, 2_000, 24_000, 66_000, 220_000, 3_000_000] {
                let t = Timers::new(pace_us, round_trip_us);
                for (rising, why) in [
                    (
                        &[t.heartbeat_us, t.least_suspicion_us, t.most_suspicion_us, t.absence_us][..],
                        "a new leader takes over before the old one's lanes are given up",
                    ),
                    (&[t.idle_heartbeat_us, t.absence_us, t.silence_us], "an idle replica is never absent"),
                    (
                        &[t.quiet_gateway_us, t.gateway_patience_us, t.lane_patience_us],
                        "one slow gateway does not cost its worker's other gateways their place",
                    ),
                    (&[t.shortest_block_us - 1, t.idle_block_us, t.longest_block_us], "blocks"),
                    (&[t.longest_block_us, t.outage_us()], "a long block is no outage"),
                    (
                        &[t.silent_worker_us, t.absence_us],
                        "resent cancels land before their lane is given up",
                    ),
                    (&[t.longest_block_us, t.starved_us], "a gateway with a quorum keeps to its warm links"),
                    (&[t.longest_block_us, t.unavailable_us], "and serves"),
                    (&[t.overlap_us, t.linger_us], "gateways have left a node before it stops"),
                    (&[t.pace_us, t.leaving_us()], "a leader has a turn in which it may leave"),
                ] {
                    assert!(rising.is_sorted_by(|a, b| a < b), "{why}: {t:?}");
                }
            }
        }
    }
}
