//! One peer's two connections, once both are up.

use std::io;

use borsh::BorshDeserialize;
use tidewater_types::client::split_frame;
use tidewater_types::peer::Message;
use tidewater_types::send_queue::SendQueue;
use tidewater_types::{Micros, NodeId};

use crate::admission::{Credentials, Incumbent};
use crate::delay_line::DelayLine;
use crate::emulation::Path;
use crate::gauge::Gauge;
use crate::socket::SILENCE_LIMIT;
use crate::{Event, Readiness, TlsStream};

pub(crate) const URGENT: usize = 0;
pub(crate) const BULK: usize = 1;

const MAX_FRAME_BYTES: usize = 256 << 20;
/// A peer that falls this far behind loses its link, and catches up as after any other break. The largest message
/// does not count, or one that is larger than this could never be sent.
const MAX_BACKLOG_BYTES: usize = 64 << 20;
/// A busy worker's turns take 4 ms. With one read in each, a gateway's link to it would carry under a million messages
/// a second.
const READS_PER_TURN: usize = 4;

struct Channel {
    stream: TlsStream,
    /// Only if the peer emulates its network.
    delay_line: Option<DelayLine>,
    /// When the queued messages must leave. 0 is at once.
    flush_us: Micros,
    /// Of the messages that have been queued since there was no backlog.
    largest_bytes: usize,
    gauge: Gauge,
}

pub(crate) struct Link {
    pub peer: NodeId,
    /// This end dialled it.
    pub dialled: bool,
    pub holder: Incumbent,
    pub is_slowed_by_loss: bool,
    path: Path,
    deaf_since_us: Micros,
    /// When the link goes down, and why.
    end: Option<(Micros, io::Error)>,
    channels: [Channel; 2],
}

impl Link {
    pub(crate) fn new(
        credentials: Credentials,
        dialled: bool,
        path: Path,
        streams: [TlsStream; 2],
        now_us: Micros,
    ) -> Self {
        let is_slowed_by_loss = streams.iter().any(TlsStream::is_slowed_by_loss);
        let channels = streams.map(|stream| Channel {
            stream,
            delay_line: credentials.emulates.then(DelayLine::default),
            flush_us: 0,
            largest_bytes: 0,
            gauge: Gauge::default(),
        });
        let holder = Incumbent { credentials, greeted_us: now_us, heard_us: now_us };
        Self {
            peer: credentials.node,
            dialled,
            holder,
            is_slowed_by_loss,
            path,
            deaf_since_us: 0,
            end: None,
            channels,
        }
    }

    /// The process at the other end, unless it is known to have hung up.
    pub(crate) fn incumbent(&self) -> Option<Incumbent> {
        self.end.is_none().then_some(self.holder)
    }

    pub(crate) fn set_path(&mut self, path: Path, now_us: Micros) {
        if !self.path.deaf {
            self.deaf_since_us = now_us;
        }
        self.path = path;
    }

    pub(crate) fn notice(&mut self, channel: usize, readiness: Readiness, now_us: Micros) {
        if readiness.readable && !readiness.closed {
            self.holder.heard_us = now_us;
        }
        self.channels[channel].stream.notice(readiness);
    }

    /// Queues the message that `append` encodes. It may wait up to `wait_us` for another to share its packet.
    /// Returns its length. After an error the link must be dropped unflushed.
    pub(crate) fn send(
        &mut self,
        channel: usize,
        append: impl FnOnce(&mut Vec<u8>),
        now_us: Micros,
        wait_us: Micros,
    ) -> io::Result<usize> {
        let Channel { stream, flush_us, largest_bytes, gauge, .. } = &mut self.channels[channel];
        let (backlog_bytes, outbound) = (stream.backlog_bytes(), stream.outbound());
        outbound.extend_from_slice(&[0; 4]);
        let frame_at = outbound.len();
        self.path.due_us(now_us).inspect(|due_us| outbound.extend_from_slice(&due_us.to_le_bytes()));
        let message_at = outbound.len();
        append(outbound);
        let length = outbound.len() - frame_at;
        if length > MAX_FRAME_BYTES || backlog_bytes > MAX_BACKLOG_BYTES + *largest_bytes {
            return Err(io::Error::other("more is waiting to be sent than a link may hold"));
        }
        outbound[frame_at - 4..frame_at].copy_from_slice(&(length as u32).to_le_bytes());
        *largest_bytes = length.max(if backlog_bytes > 0 { *largest_bytes } else { 0 });
        gauge.note_written(length);
        let others_us = if backlog_bytes > 0 { *flush_us } else { Micros::MAX };
        *flush_us = others_us.min(if wait_us == 0 { 0 } else { now_us + wait_us });
        Ok(outbound.len() - message_at)
    }

    pub(crate) fn flush(&mut self, channel: usize, now_us: Micros) {
        let Channel { stream, flush_us, .. } = &mut self.channels[channel];
        if *flush_us <= now_us
            && let Err(error) = stream.flush_chunk()
        {
            self.break_off(error, now_us);
        }
    }

    pub(crate) fn send_queues(&mut self, now_us: Micros) -> [SendQueue; 2] {
        self.channels.each_mut().map(|channel| channel.gauge.read(&channel.stream, now_us))
    }

    /// Reads a little, and delivers what is due.
    pub(crate) fn receive(&mut self, channel: usize, now_us: Micros, events: &mut Vec<Event>) {
        if self.path.deaf {
            return;
        }
        if let Err(error) = self.channels[channel].receive(self.peer, now_us, events) {
            self.break_off(error, now_us);
        }
    }

    /// The news of a close travels no faster than the data before it.
    fn break_off(&mut self, error: io::Error, now_us: Micros) {
        self.end.get_or_insert((now_us + self.path.delay_us, error));
    }

    /// Why the link is over, if it is.
    pub(crate) fn take_end(&mut self, now_us: Micros) -> Option<io::Error> {
        (self.end_us() <= now_us).then(|| match self.end.take() {
            Some((_, error)) if !self.path.deaf => error,
            _ => io::ErrorKind::TimedOut.into(),
        })
    }

    fn end_us(&self) -> Micros {
        match &self.end {
            _ if self.path.deaf => self.deaf_since_us + SILENCE_LIMIT.as_micros() as Micros,
            Some((at_us, _)) if self.channels.iter().all(|channel| channel.next_due_us().is_none()) => *at_us,
            _ => Micros::MAX,
        }
    }

    /// When the link next has work that no socket event will announce.
    pub(crate) fn deadline_us(&self) -> Micros {
        let write_us =
            |channel: &Channel| if channel.stream.can_flush() { channel.flush_us } else { Micros::MAX };
        let read_us = |channel: &Channel| match channel.next_due_us() {
            _ if self.path.deaf => Micros::MAX,
            _ if channel.stream.is_readable() && channel.has_room() => 0,
            due_us => due_us.unwrap_or(Micros::MAX),
        };
        self.channels
            .iter()
            .map(|channel| write_us(channel).min(read_us(channel)))
            .fold(self.end_us(), Micros::min)
    }
}

impl Channel {
    fn has_room(&self) -> bool {
        self.delay_line.as_ref().is_none_or(DelayLine::has_room)
    }

    fn next_due_us(&self) -> Option<Micros> {
        self.delay_line.as_ref()?.next_due_us()
    }

    fn receive(&mut self, peer: NodeId, now_us: Micros, events: &mut Vec<Event>) -> io::Result<()> {
        let mut read = self.read(peer, events);
        for _ in 1..READS_PER_TURN {
            if read.is_ok() && self.stream.is_readable() {
                read = self.read(peer, events);
            }
        }
        while let Some(message) = self.delay_line.as_mut().and_then(|line| line.pop_due(now_us)) {
            events.push(Event::Message(peer, message));
        }
        read
    }

    fn read(&mut self, peer: NodeId, events: &mut Vec<Event>) -> io::Result<()> {
        let open = if self.has_room() { self.stream.receive() } else { Ok(()) };
        // A bad frame is never consumed, so nothing after it is ever delivered.
        loop {
            let mut bytes = self.stream.received();
            let Some(frame) = split_frame(&mut bytes, MAX_FRAME_BYTES).map_err(io::Error::other)? else {
                return open;
            };
            match &mut self.delay_line {
                Some(line) => line.push(frame)?,
                None => events.push(Event::Message(peer, Message::try_from_slice(frame)?)),
            }
            self.stream.consume(self.stream.received().len() - bytes.len());
        }
    }
}
