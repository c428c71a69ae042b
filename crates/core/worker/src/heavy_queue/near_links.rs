//! Keeps a burst from overfilling this machine's own port, by the links to the other replicas of its region.
//!
//! A burst fills a narrow port's buffer in a few milliseconds, long before a far link can say so. A near link's packets wait in the
//! same buffer, and are otherwise acknowledged at once. So only a window of them may be unacknowledged. A queue at the port delays
//! every link, so the window grows while any shows none. A slow neighbour therefore holds batches up for a few round trips at most.

#[cfg(test)]
mod tests;

use tidewater_types::venue::Layout;
use tidewater_types::{Micros, REPLICAS, ReplicaId};

use super::Links;

/// A link is near if its round trip is shorter.
const NEAR_US: Micros = 2_000;
/// Six times as many then wait at the port, which take 10 ms at 100 Mbit/s.
const LEAST_PACKETS: u64 = 14;
const MOST_PACKETS: u64 = 1 << 20;
/// The window is sized for a queue of this length, and grows at most so many times in a step.
const TARGET_US: f64 = 4_000.0;
const MOST_GROWTH: f64 = 8.0;
/// A window that has not been needed for so long may be from quicker times.
const UNUSED_US: Micros = 500_000;
/// An acknowledgement may wait so long for a packet to ride in.
const ACK_DELAY_US: f64 = 2_000.0;
/// On hosts that others share, a link is slow with no queue. Each microsecond of its usual delay allows so many packets more,
/// which carry 16 MB/s.
const PACKETS_PER_US: f64 = 0.011;
/// The usual delay is the mean over about this time, while no window is needed.
const USUAL_US: f64 = 500_000.0;

#[derive(Clone, Copy)]
struct Window {
    packets: u64,
    /// When it was last full, and since when it has been so in every round at this size.
    full_us: Micros,
    busy_since_us: Micros,
    /// It was full at the last look.
    is_draining: bool,
    /// Its packets met no queue the last time that it was full.
    was_clear: bool,
    /// When the near links last held more than the least window.
    needed_us: Micros,
}

pub struct NearLinks {
    round_us: Micros,
    are_near: [bool; REPLICAS],
    usual_delays_us: [f64; REPLICAS],
    watched_us: Micros,
    window: Option<Window>,
}

impl NearLinks {
    /// `round_us` is what an acknowledgement may take on any link.
    pub fn new(me: ReplicaId, layout: &Layout, round_us: Micros) -> Self {
        let are_near =
            std::array::from_fn(|other| layout.round_trip_us(me, ReplicaId(other as u8)) < NEAR_US);
        Self { round_us, are_near, usual_delays_us: [0.0; REPLICAS], watched_us: 0, window: None }
    }

    pub fn watch(&mut self, now_us: Micros, links: &Links) {
        let span_us = now_us - std::mem::replace(&mut self.watched_us, now_us);
        let is_needed = self.packets(links) >= LEAST_PACKETS;
        self.window.take_if(|it| !is_needed && now_us > it.needed_us + UNUSED_US);
        match &mut self.window {
            Some(window) if is_needed => window.needed_us = now_us,
            Some(_) => {}
            None => {
                for (usual_us, link) in self.usual_delays_us.iter_mut().zip(links) {
                    let delay_us = link.map_or(0, |[urgent, bulk]| urgent.delay_us.min(bulk.delay_us));
                    *usual_us += (span_us as f64 / USUAL_US).min(1.0) * (delay_us as f64 - *usual_us);
                }
            }
        }
    }

    /// The fewest that a near link holds, beyond what its usual delay explains.
    fn packets(&self, links: &Links) -> u64 {
        let near = (0..REPLICAS).filter(|&other| self.are_near[other]).filter_map(|other| {
            let [_, bulk] = links[other].filter(|[_, bulk]| bulk.is_moving(self.round_us))?;
            let usual_packets = PACKETS_PER_US * (self.usual_delays_us[other] - ACK_DELAY_US);
            Some(bulk.packets().saturating_sub(usual_packets as u64))
        });
        near.min().unwrap_or(0)
    }

    /// The shortest queue that any of these links shows, beyond twice its usual delay.
    fn queue_us(&self, links: &Links, counts: impl Fn(usize) -> bool) -> f64 {
        let queues_us = (0..REPLICAS).filter(|&other| counts(other)).filter_map(|other| {
            let [_, bulk] = links[other].filter(|[_, bulk]| bulk.stalled_us < self.round_us)?;
            Some(bulk.delay_us as f64 - 2.0 * self.usual_delays_us[other])
        });
        queues_us.fold(f64::MAX, f64::min).max(1.0)
    }

    pub fn have_room(&mut self, now_us: Micros, links: &Links) -> bool {
        let packets = self.packets(links);
        if packets < LEAST_PACKETS && self.window.is_none() {
            return true;
        }
        let mut window = self.window.unwrap_or(Window::new(now_us));
        let has_room = packets < window.packets;
        if !has_room {
            if now_us > std::mem::replace(&mut window.full_us, now_us) + self.round_us {
                window.busy_since_us = now_us;
            }
            window.is_draining = true;
            // Far links tell of the port as it was a round ago, and TCP takes about another to believe them.
            if now_us >= window.busy_since_us + 2 * self.round_us {
                window.resize(now_us, (TARGET_US / self.queue_us(links, |_| true)).clamp(0.5, MOST_GROWTH));
            }
        } else if std::mem::take(&mut window.is_draining) {
            // The last packets of a window meet the longest queue, and a burst's first meet none on any port.
            let times = TARGET_US / self.queue_us(links, |other| self.are_near[other]);
            let is_clear = packets < LEAST_PACKETS && times > 2.0;
            if std::mem::replace(&mut window.was_clear, is_clear) && is_clear {
                window.resize(now_us, times.min(MOST_GROWTH));
            }
        }
        self.window = Some(window);
        has_room
    }
}

impl Window {
    fn new(now_us: Micros) -> Self {
        Self {
            packets: LEAST_PACKETS,
            full_us: now_us,
            busy_since_us: now_us,
            is_draining: false,
            was_clear: false,
            needed_us: now_us,
        }
    }

    fn resize(&mut self, now_us: Micros, times: f64) {
        self.packets = ((self.packets as f64 * times) as u64).clamp(LEAST_PACKETS, MOST_PACKETS);
        self.busy_since_us = now_us;
    }
}
