//! The datagrams in which `tidewater-net` repeats what it writes to a lossy link.
//!
//! The decision is the real one. Unlike TCP's packets, datagrams are lost in a cut, and may overtake each other.

use std::ops::Range;

use rand::Rng;
use tidewater_net::{COPY_HEADER_BYTES, COPY_PAYLOAD_BYTES, LONG_ROUND_TRIP_US};
use tidewater_types::Micros;
use tidewater_types::send_queue::SendQueue;

use super::{Congestion, Due, Flow, Network, Step};

/// With Ethernet, IP and UDP.
const HEADER_BYTES: u64 = COPY_HEADER_BYTES as u64 + 42;

impl Network {
    /// Shuts out the datagrams of about one node in four, as a firewall or the last release does.
    pub fn draw_firewalls(&mut self) {
        self.firewalled.fill_with(|| self.random.random_ratio(1, 4));
    }

    fn count_copies(&mut self, now_us: Micros, flow: Flow, written: &Range<u64>) -> u8 {
        let Flow { from, to, .. } = flow;
        // An acknowledgement stands for the answer to a probe.
        let has_datagrams = !self.firewalled[from]
            && !self.firewalled[to]
            && self.round_trip_us(from, to) >= LONG_ROUND_TRIP_US
            && self.path(from, to).connections[0].acked_bytes() > 0;
        if !has_datagrams || self.congestion == Congestion::Reno {
            return 0;
        }
        let mut counts = self.path(from, to).connections.each_ref().map(|it| it.counts);
        for (counts, inward) in counts.iter_mut().zip(&self.path(to, from).connections) {
            counts.overtaking_packets = inward.counts.overtaking_packets;
        }
        counts[0].queue_us = [(from, to), (to, from)]
            .map(|(a, b)| self.path(a, b).connections[0].delay_us + self.path(a, b).lag_us(now_us))
            .iter()
            .sum();
        let (connection, mut queue) = (self.connection(flow), SendQueue::default());
        (queue.bytes, queue.window_bytes) =
            (connection.bytes_ahead_of(written.start), connection.window_bytes());
        self.redundancy[from].copies(now_us, to, counts, queue, (written.end - written.start) as usize)
    }

    /// The bytes to send in datagrams with this write. They count as traffic.
    pub(super) fn choose_copies(&mut self, now_us: Micros, flow: Flow, written: Range<u64>) -> Range<u64> {
        let count = self.count_copies(now_us, flow, &written);
        let start = self.connection(flow).repeats.first_byte(written.start, count).unwrap_or(written.end);
        let datagrams = (written.end - start).div_ceil(COPY_PAYLOAD_BYTES as u64);
        let bytes = written.end - start + datagrams * COPY_HEADER_BYTES as u64;
        self.copied_bytes += bytes;
        self.written_between_sites_bytes += bytes;
        start..written.end
    }

    /// Sends the copies of a write.
    pub(super) fn copy(
        &mut self,
        now_us: Micros,
        flow: Flow,
        written: Range<u64>,
        due: &mut Vec<(Micros, Due)>,
    ) {
        let (Flow { from, to, .. }, copied) = (flow, self.choose_copies(now_us, flow, written));
        for start in copied.clone().step_by(COPY_PAYLOAD_BYTES) {
            let bytes = start..copied.end.min(start + COPY_PAYLOAD_BYTES as u64);
            let share = self.loss(now_us, from, to);
            if let Some(queued_us) = self.ports[from][0].pass(now_us, bytes.end - bytes.start + HEADER_BYTES)
                && !self.random.random_bool(share)
                && now_us >= self.path(from, to).cut_until_us
            {
                let jitter_us = super::jitter_us(self.jitter_us, &mut self.random);
                let at_us = self.path(from, to).soonest_us(now_us + queued_us) + jitter_us;
                due.push((at_us, Due::Step(Step::Copy(bytes))));
            }
        }
    }

    pub(super) fn take_copy(
        &mut self,
        now_us: Micros,
        flow: Flow,
        bytes: Range<u64>,
        due: &mut Vec<(Micros, Due)>,
    ) {
        if let Some(queued_us) = self.ports[flow.to][1].pass(now_us, bytes.end - bytes.start + HEADER_BYTES) {
            let (at_us, messages) = self.connection(flow).receive(now_us + queued_us, bytes);
            self.messages_by_copies += messages.len() as u64;
            due.extend(messages.into_iter().map(|message| (at_us, Due::Message(message))));
        }
    }
}
