//! What each of a node's connections has yet to deliver, beside what it carries in a round trip.
//!
//! Every machine keeps one rule by these figures: **a link that is behind gets nothing extra.** First copies always go.
//! Answers to fetches, and whatever else another way may bring too, go only where there is [room](SendQueue::room_bytes).
//! What waits in a queue that [moves](SendQueue::is_moving) is not sent again.
//!
//! The window is that of TCP's congestion control, so the venue keeps no estimate of its own.

use std::collections::BTreeMap;

use crate::{Micros, NodeId};

/// One window is on its way, and one more must be ready for its acknowledgements, or the window would never grow.
const WINDOWS: u64 = 2;

const ETHERNET_PACKET_BYTES: u64 = 1_448;

/// The longest that one lost packet holds a connection up, beyond a round trip. Links ask the kernel for this.
pub const RETRANSMISSION_US: Micros = 30_000;
/// The same for an acknowledgement that is put off.
pub const LONGEST_ACK_DELAY_US: Micros = 20_000;

/// One direction of one connection, as its sender last saw it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SendQueue {
    /// Written and not acknowledged.
    pub bytes: u64,
    pub window_bytes: u64,
    /// What a full packet holds.
    pub packet_bytes: u64,
    /// For how long it has held bytes and had none acknowledged.
    pub stalled_us: Micros,
    /// By how much its round trip exceeds its shortest of the last five minutes. That may be anybody's queue, or a longer route.
    pub delay_us: Micros,
    /// The total, which wraps.
    pub sent_packets: u32,
    /// When it was last seen to have delivered something.
    delivered_us: Micros,
    /// The total that had been acknowledged, and when that was read.
    acked: (u64, Micros),
}

/// Until a connection has been measured, nothing is held back.
impl Default for SendQueue {
    fn default() -> Self {
        Self {
            bytes: 0,
            window_bytes: u32::MAX.into(),
            packet_bytes: ETHERNET_PACKET_BYTES,
            stalled_us: 0,
            delay_us: 0,
            sent_packets: 0,
            delivered_us: 0,
            acked: (0, 0),
        }
    }
}

impl SendQueue {
    /// Takes a new reading. `acked_bytes` is the connection's total.
    pub fn measure(&mut self, now_us: Micros, bytes: u64, acked_bytes: u64, window_bytes: u64) {
        let stands = self.bytes > 0 && bytes > 0 && acked_bytes == self.acked.0;
        let stalled_us = if stands { self.stalled_us + (now_us - self.acked.1) } else { 0 };
        let delivered_us = if acked_bytes == self.acked.0 { self.delivered_us } else { now_us };
        *self = Self { bytes, window_bytes, stalled_us, delivered_us, acked: (acked_bytes, now_us), ..*self };
    }

    /// How many full packets it holds.
    pub fn packets(&self) -> u64 {
        self.bytes / self.packet_bytes
    }

    pub fn delivered_us(&self) -> Micros {
        self.delivered_us
    }

    pub fn measured_us(&self) -> Micros {
        self.acked.1
    }

    /// How much more it can take without delaying what follows by over a round trip.
    pub fn room_bytes(&self) -> u64 {
        (WINDOWS * self.window_bytes).saturating_sub(self.bytes)
    }

    pub fn is_backed_up(&self) -> bool {
        self.room_bytes() == 0
    }

    /// Whether it has delivered as lately as a link does that is only slow or lossy.
    pub fn is_moving(&self, round_trip_us: Micros) -> bool {
        self.stalled_us <= longest_gap_us(round_trip_us)
    }
}

/// A link that delivers nothing for longer is not just slow or lossy. Its peer is dead, frozen or cut off.
pub fn longest_gap_us(round_trip_us: Micros) -> Micros {
    2 * round_trip_us + RETRANSMISSION_US
}

/// An acknowledgement may wait for the next packet. This is what that adds to a round trip, where packets are `gap_us` apart.
pub fn ack_delay_us(gap_us: f64) -> Micros {
    (gap_us as Micros).min(LONGEST_ACK_DELAY_US)
}

/// The urgent and the [bulk](crate::peer::Message::is_bulk) connection of each link to a replica's node.
#[derive(Clone, Debug, Default)]
pub struct SendQueues(pub BTreeMap<NodeId, [SendQueue; 2]>);

impl SendQueues {
    pub fn both(&self, peer: NodeId) -> [SendQueue; 2] {
        self.0.get(&peer).copied().unwrap_or_default()
    }

    pub fn urgent(&self, peer: NodeId) -> SendQueue {
        self.both(peer)[0]
    }

    pub fn bulk(&self, peer: NodeId) -> SendQueue {
        self.both(peer)[1]
    }

    /// Counts what is sent on the bulk connection before its next reading.
    pub fn add_bulk(&mut self, peer: NodeId, bytes: u64) {
        self.0.entry(peer).and_modify(|[_, bulk]| bulk.bytes += bytes);
    }

    /// Whether either connection has a queue that is too long, and delivers all the same.
    pub fn is_slow(&self, peer: NodeId, round_trip_us: Micros) -> bool {
        self.both(peer).iter().any(|queue| queue.is_backed_up() && queue.is_moving(round_trip_us))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_stalls_only_while_it_holds_bytes_and_none_is_acknowledged() {
        let mut queue = SendQueue::default();
        let readings =
            [(0, 0), (0, 0), (900, 0), (900, 0), (1_800, 0), (1_700, 100), (1_700, 100), (0, 1_800)];
        let stalls_us = (0..).step_by(10).zip(readings).map(|(now_us, (bytes, acked_bytes))| {
            queue.measure(now_us, bytes, acked_bytes, 500);
            queue.stalled_us
        });
        assert_eq!(Vec::from_iter(stalls_us), [0, 0, 0, 10, 20, 0, 10, 0]);
    }
}
