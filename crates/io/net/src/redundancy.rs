//! Decides how many [copies](crate::copies) a node sends of what it writes to each of its long links.
//!
//! Copies hide packets that are lost at random. Where packets are lost because a link is full, they would only add to the
//! loss. So a link gets none while it has a queue, or loses more than chance explains. `journal/redundant-packets.md` has the
//! measurements behind each figure.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use tidewater_types::Micros;
use tidewater_types::send_queue::{SendQueue, ack_delay_us};

/// On a shorter link, TCP repairs a loss about as soon as a copy would.
pub const LONG_ROUND_TRIP_US: Micros = 2_000;
/// A larger write is part of a transfer, which nobody awaits by the millisecond.
const MOST_COPIED_BYTES: usize = 64 << 10;

/// A connection needs a few round trips to open its window for a burst. It is behind only once so much more waits.
const OPENING_BYTES: u64 = 128 << 10;
/// Counts of packets fade over about this time, in steps of the second.
const FADE_US: f64 = 2_000_000.0;
const REVIEW_EVERY_US: Micros = 10_000;
/// What is left of one lost packet after five seconds. Until then all of the node's long links get copies, since they share
/// most of their way, and each would otherwise have to stall once to find out.
const REMEMBERED_PACKETS: f64 = 0.08;
/// So few packets say little, and a link's share of losses counts as many more that arrived.
const FEW_PACKETS: f64 = 100.0;
/// Above this share, a packet and its copy are too often both lost, and a second copy follows.
const HEAVY_LOSS: f64 = 0.02;
/// Larger writes come in bursts. They get one copy more if TCP will bring them late: because its window is full, or because
/// it loses this share, and so is nearly always repairing some packet of the burst.
const BURST_BYTES: usize = 2_400;
const BURST_LOSS: f64 = 0.004;
/// A limit on a rate may drop packets and queue none. A link that loses this share is taken to have met one, and so is the
/// node's own port if every link loses the second.
const FULL_LINK_LOSS: f64 = 0.1;
const FULL_PORT_LOSS: f64 = 0.025;
/// Once its port or half of its links are that full, its copies may be why. So it sends none until they have not been for this long, and
/// then forgets the packets that were lost.
const AFTER_FULL_US: Micros = 5_000_000;
/// A round trip that is so much longer than the link's recent shortest shows a queue.
const QUEUE_US: Micros = 8_000;
/// A delay that has not once fallen in two such spans is a longer route.
const ROUTE_SPAN_US: Micros = 1_500_000;
/// By then the losses that the queue caused have come to light.
const AFTER_QUEUE_US: Micros = 200_000;
/// A queue that fills at once drops packets before smoothed round trips show it. So a loss counts only if none has shown so soon after.
const BEFORE_QUEUE_US: Micros = 60_000;

/// What TCP knows of one connection.
#[derive(Clone, Copy, Debug, Default)]
pub struct TcpCounts {
    /// Totals, which wrap. The second falls again when a packet proves to have been only late.
    pub sent_packets: u32,
    pub lost_packets: u32,
    /// Those that have come to it beyond a gap, which shows a loss the other way.
    pub overtaking_packets: u32,
    /// By how much its round trips have lately exceeded its shortest of the last five minutes.
    pub queue_us: Micros,
}

#[derive(Clone, Default)]
struct Link {
    last: [TcpCounts; 2],
    /// Packets, and those lost while no link had a queue.
    sent: f64,
    lost: f64,
    /// 1 when a packet was lost on its way here. It fades like the counts.
    lost_inward: f64,
    /// Its least delay in the last span and in this one, and when this one ends.
    least_us: ([Micros; 2], Micros),
    queued_until_us: Micros,
    doubtful: Option<Doubtful>,
}

/// Losses that a queue may yet explain.
#[derive(Clone, Copy)]
struct Doubtful {
    since_us: Micros,
    lost: i32,
    is_inward: bool,
}

impl Link {
    fn loss(&self) -> f64 {
        self.lost / (self.sent + FEW_PACKETS)
    }

    fn forget_losses(&mut self) {
        (self.lost, self.lost_inward) = (0.0, 0.0);
    }

    /// The part of a delay that its route does not explain.
    fn queue_us(&mut self, now_us: Micros, delay_us: Micros) -> Micros {
        let ([last_us, least_us], end_us) = &mut self.least_us;
        if now_us >= *end_us {
            (*last_us, *least_us, *end_us) = (*least_us, delay_us, now_us + ROUTE_SPAN_US);
        }
        *least_us = delay_us.min(*least_us);
        delay_us - *last_us.min(least_us)
    }
}

/// Spreads a write's copies over time, since packets are often lost together. The first goes at once, and each of the others
/// with a later write.
#[derive(Clone, Copy, Default)]
pub struct Repeats {
    /// Where the last two writes begin in the stream, the newer first, if they were copied.
    starts: [Option<u64>; 2],
}

impl Repeats {
    /// Where the datagrams begin that go with a write at `start`, if it has any.
    pub fn first_byte(&mut self, start: u64, copies: u8) -> Option<u64> {
        let starts = [Some(start), self.starts[0], self.starts[1]];
        let mut repeated = starts.into_iter().take(copies.into()).flatten();
        self.starts = [repeated.next(), repeated.next()];
        repeated.next().or(self.starts[1]).or(self.starts[0])
    }
}

/// One node's record of its long links.
#[derive(Clone)]
pub struct Redundancy<Peer> {
    links: BTreeMap<Peer, Link>,
    reviewed_us: Micros,
    /// The latest of the links' own. A queue at a port drops the packets of links that send too seldom to measure it.
    queued_until_us: Micros,
    /// Some link has lately lost a packet, and the node's port is not the cause.
    is_wanted: bool,
    full_until_us: Option<Micros>,
}

impl<Peer> Default for Redundancy<Peer> {
    fn default() -> Self {
        Self {
            links: BTreeMap::new(),
            reviewed_us: 0,
            queued_until_us: 0,
            is_wanted: false,
            full_until_us: None,
        }
    }
}

impl<Peer: Ord> Redundancy<Peer> {
    /// How many copies a write of `bytes` gets that now joins `queue`. `readings` are of the urgent and the bulk connection.
    pub fn copies(
        &mut self,
        now_us: Micros,
        peer: Peer,
        readings: [TcpCounts; 2],
        queue: SendQueue,
        bytes: usize,
    ) -> u8 {
        if now_us >= self.reviewed_us + REVIEW_EVERY_US {
            self.review(now_us);
        }
        let link = self.links.entry(peer).or_insert(Link { last: readings, ..Link::default() });
        // The bulk connection is often idle, and so says little.
        if link.queue_us(now_us, readings[0].queue_us) > QUEUE_US + ack_delay_us(FADE_US / link.sent) {
            link.queued_until_us = now_us + AFTER_QUEUE_US;
            self.queued_until_us = link.queued_until_us;
        }
        let has_queue = now_us < link.queued_until_us;
        for (last, reading) in std::mem::replace(&mut link.last, readings).into_iter().zip(readings) {
            link.sent += f64::from(reading.sent_packets.wrapping_sub(last.sent_packets));
            let lost = reading.lost_packets.wrapping_sub(last.lost_packets).cast_signed();
            let is_inward = reading.overtaking_packets != last.overtaking_packets;
            if lost != 0 || is_inward {
                let it = link.doubtful.get_or_insert(Doubtful { since_us: now_us, lost: 0, is_inward });
                (it.lost, it.is_inward) = (it.lost.saturating_add(lost), it.is_inward || is_inward);
            }
        }
        let is_behind = queue.bytes > queue.window_bytes + OPENING_BYTES;
        let loss = link.loss();
        if !self.is_wanted || has_queue || is_behind || loss > FULL_LINK_LOSS || bytes > MOST_COPIED_BYTES {
            return 0;
        }
        let is_tcp_late = loss > BURST_LOSS || queue.bytes + bytes as u64 > queue.window_bytes;
        1 + u8::from(loss > HEAVY_LOSS) + u8::from(bytes > BURST_BYTES && is_tcp_late)
    }

    /// The node's port, or an uplink that it shares, has been found to be full.
    pub fn note_full(&mut self, now_us: Micros) {
        (self.full_until_us, self.is_wanted) = (Some(now_us + AFTER_FULL_US), false);
    }

    pub fn forget(&mut self, peer: &Peer) {
        self.links.remove(peer);
    }

    fn review(&mut self, now_us: Micros) {
        let kept = (-((now_us - std::mem::replace(&mut self.reviewed_us, now_us)) as f64) / FADE_US).exp();
        for link in self.links.values_mut() {
            [link.sent, link.lost, link.lost_inward] =
                [link.sent, link.lost, link.lost_inward].map(|it| kept * it);
            link.doubtful.take_if(|it| it.since_us < self.queued_until_us);
            if let Some(it) = link.doubtful.take_if(|it| now_us >= it.since_us + BEFORE_QUEUE_US) {
                link.lost = (link.lost + f64::from(it.lost)).max(0.0);
                link.lost_inward = if it.is_inward { 1.0 } else { link.lost_inward };
            }
        }
        let losses = self.links.values().filter(|link| link.sent > FEW_PACKETS).map(Link::loss);
        let is_port_full = losses.reduce(f64::min).is_some_and(|least| least > FULL_PORT_LOSS);
        let full_links = self.links.values().filter(|link| link.loss() > FULL_LINK_LOSS).count();
        if is_port_full || 2 * full_links >= self.links.len().max(1) {
            self.note_full(now_us);
        }
        if self.full_until_us.take_if(|until_us| now_us >= *until_us).is_some() {
            self.links.values_mut().for_each(Link::forget_losses);
        }
        self.is_wanted = self.full_until_us.is_none()
            && self.links.values().any(|link| link.lost.max(link.lost_inward) > REMEMBERED_PACKETS);
    }
}
