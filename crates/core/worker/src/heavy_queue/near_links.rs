//! Keeps a burst from overfilling this machine's own port, by the links to the other replicas of its region.
//!
//! A burst fills a narrow port's buffer in a few milliseconds, long before a far link can say so. A near link's packets wait in the
//! same buffer, and are otherwise acknowledged at once. So only a window of them may be unacknowledged. A queue at the port delays
//! every link, so the window grows while any shows none. A slow neighbour therefore holds batches up for a few round trips at most.
//!
//! A longer route, a busy host and somebody else's queue delay the links too, and holding batches back does not shorten those.
//! So a delay counts as a queue only if it falls when the batches pause. The window grows past one that outlasts a
//! [`pause`], and begins larger where the links have a *usual* delay with no batches.

mod pause;
#[cfg(test)]
mod tests;

use tidewater_types::send_queue::{LONGEST_ACK_DELAY_US, SendQueue, ack_delay_us};
use tidewater_types::venue::Layout;
use tidewater_types::{Micros, REPLICAS, ReplicaId};

use self::pause::{Finding, Pause};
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
/// The usual delay is the mean over about this time, while heavy batches cannot be its cause.
const USUAL_US: f64 = 500_000.0;
/// A pause disturbs a port that is full. So a shorter delay than this gets one only if the port has lately carried more.
const LONG_DELAY_US: f64 = 25_000.0;
/// That is, if its load with no queue would fill this part of the least window.
const CARRIED_PART: f64 = 0.6;
/// The rate of heavy batches is the mean over about this time.
const RATE_US: f64 = 100_000.0;
/// Slower ones fill no port on which a venue can run. Small batches may fill a window all the same, with a packet each.
const HARMLESS_BYTES_PER_US: f64 = 0.7;
/// The port counts as full for so many rounds after it was last seen to be. The window is not sized while other causes hold batches.
const FULL_ROUNDS: u64 = 8;
/// After a pause that has shown this worker's own queue, the next waits for so many times its length, or [`UNUSED_US`].
const PAUSES_APART: u64 = 12;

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
    /// When it began, or heavy batches last left at more than a harmless rate.
    loaded_us: Micros,
    /// When it last had room.
    open_us: Micros,
    pause: Option<Pause>,
    next_pause_us: Micros,
    /// The delay that outlasted the last pause.
    lasting_us: Micros,
    /// When it was last sized, if every link then showed a queue.
    queued_us: Option<Micros>,
}

/// What a link shows while this worker's heavy batches do not load it.
#[derive(Clone, Copy, Default)]
struct Usual {
    delay_us: f64,
    /// Of its urgent connection: the packets that it has lately sent, and their total.
    recent_packets: f64,
    sent_packets: u32,
}

impl Usual {
    fn follow(&mut self, now_us: Micros, part: f64, [urgent, bulk]: [SendQueue; 2]) {
        let sent =
            urgent.sent_packets.wrapping_sub(std::mem::replace(&mut self.sent_packets, urgent.sent_packets));
        self.recent_packets = (1.0 - part) * self.recent_packets + f64::from(sent);
        // An idle connection's figure is as old as its last packet, and a quiet one's includes the wait for its next. Where
        // both are idle that wait could explain away any delay, so one that both show counts.
        let shared_us = urgent.delay_us.min(bulk.delay_us);
        let wait_us = ack_delay_us(USUAL_US / self.recent_packets);
        let guessed_us = urgent.delay_us.saturating_sub(wait_us);
        let delay_us = match bulk.delivered_us() as f64 + USUAL_US > now_us as f64 {
            true => shared_us,
            false if wait_us < LONGEST_ACK_DELAY_US => guessed_us,
            false => guessed_us.max(shared_us.saturating_sub(ACK_DELAY_US as Micros)),
        };
        self.delay_us += part * (delay_us as f64 - self.delay_us);
    }
}

pub struct NearLinks {
    round_us: Micros,
    are_near: [bool; REPLICAS],
    usual: [Usual; REPLICAS],
    watched_us: Micros,
    /// The rate of heavy batches, and the same when the window was last far from its least, or not needed.
    bytes_per_us: f64,
    clear_bytes_per_us: f64,
    window: Option<Window>,
}

impl NearLinks {
    /// `round_us` is what an acknowledgement may take on any link.
    pub fn new(me: ReplicaId, layout: &Layout, round_us: Micros) -> Self {
        let are_near =
            std::array::from_fn(|other| layout.round_trip_us(me, ReplicaId(other as u8)) < NEAR_US);
        Self {
            round_us,
            are_near,
            usual: Default::default(),
            watched_us: 0,
            bytes_per_us: 0.0,
            clear_bytes_per_us: 0.0,
            window: None,
        }
    }

    pub fn watch(&mut self, now_us: Micros, links: &Links) {
        let span_us = now_us - std::mem::replace(&mut self.watched_us, now_us);
        self.bytes_per_us *= (-(span_us as f64) / RATE_US).exp();
        if self.window.is_none_or(|it| it.packets >= 4 * LEAST_PACKETS) {
            self.clear_bytes_per_us = self.bytes_per_us;
        }
        let is_needed = self.packets(links) >= LEAST_PACKETS;
        self.window.take_if(|it| !is_needed && now_us > it.needed_us + UNUSED_US);
        if let Some(window) = &mut self.window {
            window.needed_us = if is_needed { now_us } else { window.needed_us };
            window.loaded_us =
                if self.bytes_per_us > HARMLESS_BYTES_PER_US { now_us } else { window.loaded_us };
        }
        if self.window.is_none_or(|it| now_us > it.loaded_us + UNUSED_US) {
            for (usual, link) in self.usual.iter_mut().zip(links) {
                usual.follow(now_us, (span_us as f64 / USUAL_US).min(1.0), link.unwrap_or_default());
            }
        }
    }

    /// Whether all links have lately waited at the port. One that falls behind then only gets too small a part of it.
    pub fn is_port_full(&self, now_us: Micros) -> bool {
        self.window
            .and_then(|it| it.queued_us)
            .is_some_and(|at_us| now_us < at_us + FULL_ROUNDS * self.round_us)
    }

    pub fn note_left(&mut self, bytes: u64) {
        self.bytes_per_us += bytes as f64 / RATE_US;
    }

    /// Whether no window would be small enough for this queue, and a narrow port is not the likely cause.
    fn is_doubtful(&self, links: &Links, window: &Window, queue_us: f64) -> bool {
        let packet_bytes = links.iter().flatten().map(|[_, bulk]| bulk.packet_bytes).max().unwrap_or(0);
        let has_carried_more =
            self.clear_bytes_per_us * queue_us >= CARRIED_PART * (LEAST_PACKETS * packet_bytes) as f64;
        window.packets as f64 * TARGET_US / queue_us < LEAST_PACKETS as f64
            && (has_carried_more || queue_us > LONG_DELAY_US)
    }

    /// The fewest that a near link holds, beyond what its usual delay explains.
    fn packets(&self, links: &Links) -> u64 {
        let near = (0..REPLICAS).filter(|&other| self.are_near[other]).filter_map(|other| {
            let [_, bulk] = links[other].filter(|[_, bulk]| bulk.is_moving(self.round_us))?;
            let usual_packets = PACKETS_PER_US * (self.usual[other].delay_us - ACK_DELAY_US);
            Some(bulk.packets().saturating_sub(usual_packets as u64))
        });
        near.min().unwrap_or(0)
    }

    /// The shortest queue that any of these links shows, beyond twice the delay that is not this worker's.
    fn queue_us(&self, links: &Links, window: &Window, counts: impl Fn(usize) -> bool) -> f64 {
        let queues_us = (0..REPLICAS).filter(|&other| counts(other)).filter_map(|other| {
            let [_, bulk] = links[other].filter(|[_, bulk]| bulk.stalled_us < self.round_us)?;
            Some(bulk.delay_us as f64 - 2.0 * self.usual[other].delay_us.max(window.lasting_us as f64))
        });
        queues_us.fold(f64::MAX, f64::min).max(1.0)
    }

    pub fn have_room(&mut self, now_us: Micros, links: &Links) -> bool {
        let packets = self.packets(links);
        if packets < LEAST_PACKETS && self.window.is_none() {
            return true;
        }
        let mut window = self.window.unwrap_or(Window::new(now_us));
        if self.is_pausing(now_us, links, &mut window) {
            self.window = Some(Window { needed_us: now_us, ..window });
            return false;
        }
        let has_room = packets < window.packets;
        if !has_room {
            if now_us > std::mem::replace(&mut window.full_us, now_us) + self.round_us {
                window.busy_since_us = now_us;
            }
            window.is_draining = true;
            // Far links tell of the port as it was a round ago, and TCP takes about another to believe them.
            if now_us >= window.busy_since_us + 2 * self.round_us {
                let queue_us = self.queue_us(links, &window, |_| true);
                if now_us >= window.next_pause_us && self.is_doubtful(links, &window, queue_us) {
                    window.pause.get_or_insert(Pause::new(window.open_us, links));
                }
                window.resize(now_us, TARGET_US / queue_us);
            }
        } else if std::mem::take(&mut window.is_draining) {
            // The last packets of a window meet the longest queue, and a burst's first meet none on any port.
            let times = TARGET_US / self.queue_us(links, &window, |other| self.are_near[other]);
            let is_clear = packets < LEAST_PACKETS && times > 2.0;
            if std::mem::replace(&mut window.was_clear, is_clear) && is_clear {
                window.resize(now_us, times);
            }
        }
        self.window = Some(Window { open_us: if has_room { now_us } else { window.open_us }, ..window });
        has_room
    }

    fn is_pausing(&self, now_us: Micros, links: &Links, window: &mut Window) -> bool {
        let Some(pause) = &mut window.pause else { return false };
        match pause.watch(now_us, links, self.round_us) {
            Finding::NotYet => return true,
            Finding::NotWithoutBatches => return false,
            Finding::Own => {
                window.next_pause_us = now_us + (PAUSES_APART * (now_us - pause.began_us)).min(UNUSED_US);
                window.lasting_us = 0;
            }
            Finding::Lasting(delay_us) => {
                // A short one may come from this worker's other traffic, so the window must find its own way past that.
                let packets = PACKETS_PER_US * (delay_us as f64 - 2.0 * TARGET_US);
                (window.packets, window.lasting_us) = (window.packets.max(packets as u64), delay_us);
            }
        }
        // The pause has emptied the port, so the next window would seem to meet no queue.
        (window.pause, window.is_draining, window.was_clear) = (None, false, false);
        window.busy_since_us = now_us;
        false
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
            loaded_us: now_us,
            open_us: now_us,
            pause: None,
            next_pause_us: 0,
            lasting_us: 0,
            queued_us: None,
        }
    }

    fn resize(&mut self, now_us: Micros, times: f64) {
        self.packets =
            ((self.packets as f64 * times.clamp(0.5, MOST_GROWTH)) as u64).clamp(LEAST_PACKETS, MOST_PACKETS);
        self.busy_since_us = now_us;
        self.queued_us = (times < 1.0).then_some(now_us);
    }
}
