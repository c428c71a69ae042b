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
/// So many packets may be waiting only for that.
const DELAYED_PACKETS: u64 = 2;

/// A byte that has yet to be acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Timed {
    byte: u64,
    /// The first reading that showed it, and the last.
    since_us: Micros,
    seen_us: Micros,
    /// The connection's longest stall meanwhile.
    stalled_us: Micros,
}

impl Timed {
    fn moving_us(self) -> Micros {
        (self.seen_us - self.since_us).saturating_sub(self.stalled_us)
    }
}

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
    /// How long the last byte that was timed took, at least.
    took_us: Micros,
    timed: Option<Timed>,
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
            took_us: 0,
            timed: None,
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

    /// Call it after each reading, with the total that has been written. It times one byte after another.
    pub fn time(&mut self, written_bytes: u64) {
        let (acked_bytes, now_us) = self.acked;
        if let Some(timed) = self.timed.take_if(|it| it.byte <= acked_bytes) {
            self.took_us = timed.moving_us();
        }
        if written_bytes <= acked_bytes {
            self.took_us = 0;
            return;
        }
        let first = Timed { byte: written_bytes, since_us: now_us, seen_us: now_us, stalled_us: 0 };
        let timed = self.timed.get_or_insert(first);
        (timed.seen_us, timed.stalled_us) = (now_us, timed.stalled_us.max(self.stalled_us));
    }

    /// How long bytes take to be acknowledged, if it is given more than it carries, and otherwise 0. They then wait in the socket, or to
    /// be sent again, for longer than one lost packet explains. `route_us` is the round trip that the cluster file gives.
    ///
    /// A longer route or a busy host does not look so, since TCP's own round trip includes those. Nor does a cut or a pause.
    pub fn overrun_us(&self, route_us: Micros) -> Micros {
        let took_us = self.took_us.max(self.timed.map_or(0, Timed::moving_us));
        let is_overrun = took_us > 2 * (route_us + self.delay_us) + LONGEST_ACK_DELAY_US;
        if is_overrun && self.bytes > DELAYED_PACKETS * ETHERNET_PACKET_BYTES { took_us } else { 0 }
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

    /// 10 KB are written each 10 ms. Given the time, `acked` says how many such writes have been acknowledged.
    fn is_ever_overrun(readings_ms: impl Iterator<Item = u64>, acked: impl Fn(u64) -> u64) -> bool {
        let mut queue = SendQueue::default();
        readings_ms.map(|ms| (ms, 10_000 * (ms / 10 + 1), 10_000 * acked(ms))).any(|(ms, written, acked)| {
            queue.measure(1_000 * ms, written - acked, acked, 1 << 20);
            queue.time(written);
            queue.overrun_us(20_000) > 0
        })
    }

    #[test]
    fn a_link_that_falls_behind_is_overrun_and_one_that_is_cut_or_unread_is_not() {
        let (readings_ms, prompt) = (|| (0..2_000).step_by(10), |ms: u64| ms.saturating_sub(20) / 10);
        assert!(is_ever_overrun(readings_ms(), |ms| prompt(ms) * 4 / 5));
        assert!(!is_ever_overrun(readings_ms(), prompt));
        assert!(!is_ever_overrun(readings_ms(), |ms| prompt(if (500..1_500).contains(&ms) {
            500
        } else {
            ms
        })));
        assert!(!is_ever_overrun(readings_ms().filter(|ms| !(500..1_500).contains(ms)), prompt));
    }
}
