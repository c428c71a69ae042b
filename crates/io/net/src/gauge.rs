//! Reads a connection's [`SendQueue`] from the kernel, as seldom as will do.

use tidewater_types::Micros;
use tidewater_types::send_queue::SendQueue;

use crate::socket::tcp_info;
use crate::{TcpCounts, TlsStream};

/// A queue of less than this part of a window has room whatever has been acknowledged.
const SHORT_PART: u64 = 4;
/// Nor may it have more packets. A worker keeps only a few more than that on a link within its region.
const SHORT_PACKETS: u64 = 8;
/// Such a queue is read only this often, to see whether it moves.
const SHORT_READ_EVERY_US: Micros = 10_000;

#[derive(Default)]
pub(crate) struct Gauge {
    /// As of the last reading.
    pub queue: SendQueue,
    pub counts: TcpCounts,
    /// Since the last reading.
    written_bytes: u64,
}

impl Gauge {
    pub(crate) fn note_written(&mut self, bytes: usize) {
        self.written_bytes += bytes as u64;
    }

    /// Between readings, all that is written counts as queued.
    pub(crate) fn read(&mut self, stream: &TlsStream, now_us: Micros) -> SendQueue {
        let most_bytes = self.queue.bytes + self.written_bytes;
        let is_due = self.queue.measured_us() == 0
            || most_bytes
                > (self.queue.window_bytes / SHORT_PART).min(SHORT_PACKETS * self.queue.packet_bytes)
            || most_bytes > 0 && now_us >= self.queue.measured_us() + SHORT_READ_EVERY_US;
        if is_due && let Ok(info) = tcp_info(stream) {
            // Packets on their way may be short, so this counts what they take of the window.
            let in_packets = |packets: u32| u64::from(packets) * u64::from(info.tcpi_snd_mss);
            let unsent_bytes = stream.backlog_bytes() as u64 + u64::from(info.tcpi_notsent_bytes);
            let bytes = unsent_bytes + in_packets(info.tcpi_unacked.min(info.tcpi_snd_cwnd));
            self.queue.measure(now_us, bytes, info.tcpi_bytes_acked, in_packets(info.tcpi_snd_cwnd));
            self.queue.time(info.tcpi_bytes_sent.saturating_sub(info.tcpi_bytes_retrans) + unsent_bytes);
            self.queue.delay_us = info.tcpi_rtt.saturating_sub(info.tcpi_min_rtt).into();
            self.queue.packet_bytes = in_packets(1).max(1);
            self.written_bytes = 0;
            self.counts = TcpCounts {
                sent_packets: info.tcpi_data_segs_out,
                lost_packets: info.tcpi_total_retrans.wrapping_sub(info.tcpi_dsack_dups),
                overtaking_packets: info.tcpi_rcv_ooopack,
                queue_us: self.queue.delay_us,
            };
            self.queue.sent_packets = self.counts.sent_packets;
        }
        let mut queue = self.queue;
        queue.bytes += self.written_bytes;
        queue
    }
}
