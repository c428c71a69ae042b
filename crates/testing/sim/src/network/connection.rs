//! One direction of one of a link's two TCP connections.
//!
//! It always counts its bytes. On a lossy or capped path it also cuts them into packets, keeps to a congestion window, and
//! sends lost packets again. A message arrives once all bytes up to its end have, so one loss holds up all that follow.

use std::collections::VecDeque;
use std::ops::Range;

use tidewater_net::{Repeats, TcpCounts};
use tidewater_types::Micros;
use tidewater_types::peer::Message;

use super::Session;

/// What a packet of 1,500 bytes has room for.
const SEGMENT_BYTES: u64 = 1_448;
/// As in `tidewater-net`: a link that is further behind is dropped. The largest message does not count.
const MAX_BACKLOG_BYTES: u64 = 64 << 20;
const FIRST_WINDOW: f64 = 10.0;
/// Linux's largest send buffer, 4 MiB, in packets.
const MAX_WINDOW: f64 = 2_896.0;
/// A packet is taken for lost at once when one that was sent so many later has arrived.
const REORDERING: u64 = 3;
/// A congestion control that tolerates loss slows down for a queue of this length.
const TOLERATED_QUEUE_US: Micros = 5_000;

/// How a sender finds its rate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Congestion {
    /// Any loss halves the window, as with Reno and, nearly, CUBIC.
    Reno,
    /// Only queues shrink the window, as with BBR.
    #[default]
    Tolerant,
}

/// Totals of bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Carried {
    /// What the node has given the connection.
    pub written_bytes: u64,
    /// What it knows to have arrived.
    pub acked_bytes: u64,
}

impl Carried {
    pub fn queued_bytes(self) -> u64 {
        self.written_bytes - self.acked_bytes
    }
}

/// One transmission of a segment.
#[derive(Clone, Copy, Debug)]
pub struct Flight {
    /// Counts the connection's transmissions.
    pub serial: u64,
    pub segment: u64,
    pub bytes: u64,
    /// How often the segment was sent before.
    pub repeats: u32,
    /// Its time in queues on the way.
    pub queued_us: Micros,
    /// What else made it slower than the quickest. Its sender cannot tell the two apart.
    pub delayed_us: Micros,
    pub met_a_full_queue: bool,
}

#[derive(Clone)]
struct Segment {
    end: u64,
    has_arrived: bool,
    is_acked: bool,
}

#[derive(Clone, Default)]
pub struct Connection {
    pub session: Session,
    /// The time that its packets have lately spent in queues, smoothed as TCP smooths its round trip.
    pub delay_us: Micros,
    /// As its sender has them, but for the packets that overtake, which its receiver counts.
    pub counts: TcpCounts,
    pub repeats: Repeats,
    carried: Carried,
    largest_bytes: u64,
    /// On a perfect path: where each message ends, and when the sender learns that it has arrived.
    acks: VecDeque<(u64, Micros)>,
    /// On any other: where each message ends.
    messages: VecDeque<(u64, Message)>,
    /// Where each write ends that may not leave yet, and when it may.
    early: VecDeque<(u64, Micros)>,
    ready_bytes: u64,
    sent_bytes: u64,
    /// From the oldest that is not acknowledged.
    segments: VecDeque<Segment>,
    first_segment: u64,
    /// The first that the receiver lacks.
    awaited_segment: u64,
    /// How far the receiver has the stream, by either way, and the copies that it holds beyond that.
    received_bytes: u64,
    held: Vec<Range<u64>>,
    /// When the receiver got its last message.
    delivered_us: Micros,
    /// Lost, and the sender has yet to notice.
    lost: Vec<Flight>,
    to_repeat: VecDeque<Flight>,
    serial: u64,
    /// In packets.
    flying: u32,
    window: f64,
    threshold: f64,
    /// Losses up to this transmission have shrunk the window already.
    shrunk_at: u64,
}

impl Connection {
    pub fn new(session: Session) -> Self {
        Self { session, window: FIRST_WINDOW, threshold: MAX_WINDOW, ..Self::default() }
    }

    /// Counts the acknowledgements of a perfect path that have come by then.
    pub fn carried(&mut self, heard_until_us: Micros) -> Carried {
        while let Some((end, _)) = self.acks.pop_front_if(|(_, at_us)| *at_us <= heard_until_us) {
            self.carried.acked_bytes = self.carried.acked_bytes.max(end);
        }
        self.carried
    }

    pub fn acked_bytes(&self) -> u64 {
        self.carried.acked_bytes
    }

    /// What a write that begins there waits behind, as `tidewater-net` counts it. Bytes on their way fill one window at most.
    pub fn bytes_ahead_of(&self, start: u64) -> u64 {
        let sent_bytes = self.sent_bytes.min(start);
        start - sent_bytes + sent_bytes.saturating_sub(self.carried.acked_bytes).min(self.window_bytes())
    }

    pub fn window_bytes(&self) -> u64 {
        self.window as u64 * SEGMENT_BYTES
    }

    /// About 400 KB, as real connections were seen to have.
    #[cfg(test)]
    pub fn open_window(&mut self) {
        self.window = self.window.max(280.0);
    }

    /// Counts a message, unless the queue is full.
    pub fn admit(&mut self, bytes: u64) -> bool {
        let queued_bytes = self.carried.queued_bytes();
        if queued_bytes > MAX_BACKLOG_BYTES + self.largest_bytes {
            return false;
        }
        self.largest_bytes = bytes.max(if queued_bytes > 0 { self.largest_bytes } else { 0 });
        self.carried.written_bytes += bytes;
        true
    }

    /// Whether packets are still to be sent or acknowledged. Nothing may then go round them.
    pub fn is_busy(&self) -> bool {
        !self.segments.is_empty() || !self.messages.is_empty()
    }

    /// The message that was just admitted goes in one piece. Returns its bytes.
    pub fn skip(&mut self, arrival_us: Micros, acked_us: Micros) -> Range<u64> {
        let written = self.sent_bytes..self.carried.written_bytes;
        self.counts.sent_packets += (written.end - written.start).div_ceil(SEGMENT_BYTES) as u32;
        (self.received_bytes, self.delivered_us) =
            (self.carried.written_bytes, self.delivered_us.max(arrival_us));
        (self.ready_bytes, self.sent_bytes) = (self.carried.written_bytes, self.carried.written_bytes);
        self.acks.push_back((self.sent_bytes, acked_us));
        written
    }

    /// The message that was just admitted goes in packets. Says whether it is the first to leave at that time.
    pub fn queue(&mut self, leaves_us: Micros, message: Message) -> bool {
        let end = self.carried.written_bytes;
        self.messages.push_back((end, message));
        let is_first = self.early.pop_back_if(|(_, at_us)| *at_us == leaves_us).is_none();
        self.early.push_back((end, leaves_us));
        is_first
    }

    /// Its sender has closed it, so what has not left never will.
    pub fn abandon(&mut self) {
        self.early.clear();
        self.ready_bytes = self.sent_bytes;
        while self.messages.pop_back_if(|(end, _)| *end > self.sent_bytes).is_some() {}
    }

    /// The bytes that the node gives its kernel by then.
    pub fn write(&mut self, now_us: Micros) -> Range<u64> {
        let start = self.ready_bytes;
        while let Some((end, _)) = self.early.pop_front_if(|(_, at_us)| *at_us <= now_us) {
            self.ready_bytes = end;
        }
        start..self.ready_bytes
    }

    /// The next packet, if the window has room.
    pub fn transmit(&mut self) -> Option<Flight> {
        if f64::from(self.flying + 1) > self.window {
            return None;
        }
        let (segment, bytes, repeats) = match self.to_repeat.pop_front() {
            Some(lost) => (lost.segment, lost.bytes, lost.repeats + 1),
            None if self.sent_bytes == self.ready_bytes => return None,
            None => {
                let bytes = SEGMENT_BYTES.min(self.ready_bytes - self.sent_bytes);
                self.sent_bytes += bytes;
                self.segments.push_back(Segment {
                    end: self.sent_bytes,
                    has_arrived: false,
                    is_acked: false,
                });
                (self.first_segment + self.segments.len() as u64 - 1, bytes, 0)
            }
        };
        self.counts.sent_packets += 1;
        self.counts.lost_packets += u32::from(repeats > 0);
        (self.flying, self.serial) = (self.flying + 1, self.serial + 1);
        Some(Flight {
            serial: self.serial,
            segment,
            bytes,
            repeats,
            queued_us: 0,
            delayed_us: 0,
            met_a_full_queue: false,
        })
    }

    pub fn lose(&mut self, flight: Flight) {
        self.lost.push(flight);
    }

    /// Returns the messages that this packet completes, and when the receiver has them.
    pub fn arrive(&mut self, at_us: Micros, flight: Flight) -> (Micros, Vec<Message>) {
        self.segments[(flight.segment - self.first_segment) as usize].has_arrived = true;
        self.counts.overtaking_packets += u32::from(flight.segment > self.awaited_segment);
        let mut end = 0;
        while let Some(segment) = self.segments.get((self.awaited_segment - self.first_segment) as usize)
            && segment.has_arrived
        {
            self.awaited_segment += 1;
            end = segment.end;
        }
        // The kernel shows a program nothing that lies beyond a gap.
        self.receive(at_us, 0..end)
    }

    /// The same for any part of the stream.
    pub fn receive(&mut self, at_us: Micros, bytes: Range<u64>) -> (Micros, Vec<Message>) {
        self.held.push(bytes);
        while let Some(place) = self.held.iter().position(|it| it.start <= self.received_bytes) {
            self.received_bytes = self.received_bytes.max(self.held.swap_remove(place).end);
        }
        let mut messages = Vec::new();
        while let Some((_, message)) = self.messages.pop_front_if(|(end, _)| *end <= self.received_bytes) {
            messages.push(message);
        }
        self.delivered_us = self.delivered_us.max(at_us);
        (self.delivered_us, messages)
    }

    /// Returns the earlier transmissions that the sender now begins to doubt.
    pub fn acknowledge(&mut self, flight: Flight, congestion: Congestion) -> Vec<u64> {
        self.segments[(flight.segment - self.first_segment) as usize].is_acked = true;
        while let Some(segment) = self.segments.pop_front_if(|it| it.is_acked) {
            self.first_segment += 1;
            self.carried.acked_bytes = self.carried.acked_bytes.max(segment.end);
        }
        let is_used = 2.0 * f64::from(self.flying) >= self.window;
        self.flying -= 1;
        self.delay_us = (7 * self.delay_us + flight.queued_us + flight.delayed_us) / 8;
        let growth = match congestion {
            Congestion::Tolerant if flight.queued_us > TOLERATED_QUEUE_US => -0.25,
            _ if !is_used => 0.0,
            Congestion::Reno if self.window >= self.threshold => 1.0 / self.window,
            Congestion::Reno | Congestion::Tolerant => 1.0,
        };
        self.resize(self.window + growth, congestion);
        let earlier = self.lost.iter().map(|it| it.serial).filter(|&serial| serial < flight.serial);
        let (sure, doubted): (Vec<_>, _) = earlier.partition(|serial| serial + REORDERING <= flight.serial);
        sure.into_iter().for_each(|serial| self.give_up(serial, congestion));
        doubted
    }

    /// The sender takes this transmission for lost, unless it has already.
    pub fn give_up(&mut self, serial: u64, congestion: Congestion) {
        let Some(place) = self.lost.iter().position(|it| it.serial == serial) else { return };
        let flight = self.lost.remove(place);
        self.flying -= 1;
        self.to_repeat.push_back(flight);
        if serial > self.shrunk_at && (congestion == Congestion::Reno || flight.met_a_full_queue) {
            self.resize(self.window / 2.0, congestion);
            (self.threshold, self.shrunk_at) = (self.window, self.serial);
        }
    }

    fn resize(&mut self, window: f64, congestion: Congestion) {
        self.window = window.clamp(if congestion == Congestion::Reno { 2.0 } else { 4.0 }, MAX_WINDOW);
    }
}
