//! One peer's two connections, once both are up.

mod figures;

use std::io;

use borsh::BorshDeserialize;
use mio::Registry;
use tidewater_types::client::split_frame;
use tidewater_types::peer::Message;
use tidewater_types::send_queue::SendQueue;
use tidewater_types::{Micros, NodeId};

use crate::admission::{Credentials, Incumbent};
use crate::congestion::Congestion;
use crate::copier::Copier;
use crate::copies::{Copies, Datagram, Name, Route};
use crate::delay_line::DelayLine;
use crate::emulation::Path;
use crate::gauge::Gauge;
use crate::socket::{self, SILENCE_LIMIT};
use crate::stream::CHUNK_BYTES;
use crate::{Event, LONG_ROUND_TRIP_US, Readiness, TlsStream, Versions};

pub(crate) const URGENT: usize = 0;
pub(crate) const BULK: usize = 1;

const MAX_FRAME_BYTES: usize = 256 << 20;
/// A peer that falls this far behind loses its link, and catches up as after any other break. The largest message
/// does not count, or one that is larger than this could never be sent.
const MAX_BACKLOG_BYTES: usize = 64 << 20;
/// A busy worker's turns take 4 ms. With one read in each, a gateway's link to it would carry under a million messages
/// a second.
const READS_PER_TURN: usize = 4;
/// A turn writes what it has queued, up to so many chunks, and one chunk at least. A busy worker has about a megabyte for its
/// executor in each.
const MOST_WRITES_PER_TURN: usize = 16;

struct Channel {
    stream: TlsStream,
    /// Only if the peer emulates its network.
    delay_line: Option<DelayLine>,
    /// When the queued messages must leave. 0 is at once.
    flush_us: Micros,
    /// Of the messages that have been queued since there was no backlog.
    largest_bytes: usize,
    /// Since the last flush.
    queued_bytes: usize,
    gauge: Gauge,
    congestion: Option<Congestion>,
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
    copies: Option<Box<Copies>>,
    /// Under any other congestion control a lossy link is a slow one, and gets no copies.
    tolerates_loss: bool,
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
        let tolerates_loss = streams.iter().all(|stream| socket::tolerates_loss(stream.socket()));
        let channels = streams.map(|stream| Channel {
            congestion: Congestion::new(stream.socket(), now_us),
            stream,
            delay_line: credentials.emulates.then(DelayLine::default),
            flush_us: 0,
            largest_bytes: 0,
            queued_bytes: 0,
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
            copies: None,
            tolerates_loss,
        }
    }

    /// Opens the windows of a long link, and prepares for datagrams if the peer knows them. The end that dialled decides
    /// whether the link is long enough for those. Returns the name that they bear.
    pub(crate) fn prepare_for_distance(
        &mut self,
        copier: &mut Copier,
        registry: &Registry,
        now_us: Micros,
    ) -> Option<Name> {
        let urgent = &self.channels[URGENT].stream;
        let is_long = copier.forced().is_some()
            || socket::tcp_info(urgent)
                .is_ok_and(|info| Micros::from(info.tcpi_min_rtt) >= LONG_ROUND_TRIP_US);
        if is_long {
            self.channels.iter().for_each(|channel| _ = socket::open_window(channel.stream.socket()));
        }
        if !Versions::has_datagrams(self.holder.credentials.version) || self.dialled && !is_long {
            return None;
        }
        let route = if self.dialled { Some(Route::dialling(urgent.peer_address()?)) } else { None };
        route.inspect(|&route| copier.sockets.prepare(route, registry));
        Some(self.copies.insert(Box::new(Copies::new(urgent, route, now_us).ok()?)).name())
    }

    pub(crate) fn name(&self) -> Option<Name> {
        self.copies.as_deref().map(Copies::name)
    }

    pub(crate) fn has_datagrams(&self, now_us: Micros) -> bool {
        self.copies.as_ref().is_some_and(|copies| copies.is_proven(now_us))
    }

    pub(crate) fn are_datagrams_blocked(&self) -> bool {
        self.copies.as_ref().is_some_and(|copies| copies.is_blocked(self.holder.heard_us))
    }

    pub(crate) fn take_datagram(&mut self, datagram: &Datagram, from: Route, now_us: Micros) {
        let Some(copies) = self.copies.as_mut().filter(|_| !self.path.deaf) else { return };
        match datagram.kind.channel() {
            Some(channel) => copies.hold(channel, &self.channels[channel].stream, datagram),
            None => copies.hear_probe(datagram, from, now_us),
        }
    }

    pub(crate) fn streams(&self) -> [&TlsStream; 2] {
        self.channels.each_ref().map(|channel| &channel.stream)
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
        let Channel { stream, flush_us, largest_bytes, queued_bytes, gauge, congestion, .. } =
            &mut self.channels[channel];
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
        *queued_bytes += length;
        gauge.note_written(length);
        congestion.iter_mut().for_each(Congestion::note_written);
        let others_us = if backlog_bytes > 0 { *flush_us } else { Micros::MAX };
        *flush_us = others_us.min(if wait_us == 0 { 0 } else { now_us + wait_us });
        Ok(outbound.len() - message_at)
    }

    pub(crate) fn flush(&mut self, channel: usize, copier: &mut Copier, now_us: Micros) {
        let Channel { stream, flush_us, .. } = &self.channels[channel];
        if *flush_us > now_us || !stream.can_flush() {
            return;
        }
        let count = self.count_copies(channel, copier, now_us);
        let Channel { stream, queued_bytes, .. } = &mut self.channels[channel];
        let writes = (1 + std::mem::take(queued_bytes) / CHUNK_BYTES).min(MOST_WRITES_PER_TURN);
        let flushed = (0..writes).try_for_each(|_| match &mut self.copies {
            Some(copies) => copies.flush(channel, stream, count, &mut copier.sockets),
            None => stream.flush_chunk(),
        });
        if let Err(error) = flushed {
            self.break_off(error, now_us);
        }
    }

    fn count_copies(&self, channel: usize, copier: &mut Copier, now_us: Micros) -> u8 {
        let Channel { stream, gauge, .. } = &self.channels[channel];
        if !self.has_datagrams(now_us) {
            return 0;
        }
        if self.channels.iter().flat_map(|it| &it.congestion).any(Congestion::is_yielding) {
            copier.redundancy.note_full(now_us);
        }
        let counts = self.channels.each_ref().map(|channel| channel.gauge.counts);
        let count = copier.redundancy.copies(now_us, self.peer, counts, gauge.queue, stream.backlog_bytes());
        copier.forced().unwrap_or(if self.tolerates_loss { count } else { 0 })
    }

    /// Does what is due now and then.
    pub(crate) fn tend(&mut self, copier: &mut Copier, now_us: Micros) {
        for Channel { stream, congestion, .. } in &mut self.channels {
            // A connection that has failed says so when it is next used.
            congestion.iter_mut().for_each(|it| _ = it.tend(stream.socket(), now_us));
        }
        self.copies.iter_mut().for_each(|copies| copies.probe(&mut copier.sockets, now_us));
    }

    pub(crate) fn send_queues(&mut self, now_us: Micros) -> [SendQueue; 2] {
        self.channels.each_mut().map(|channel| channel.gauge.read(&channel.stream, now_us))
    }

    /// Reads a little, and delivers what is due.
    pub(crate) fn receive(
        &mut self,
        channel: usize,
        copier: &mut Copier,
        now_us: Micros,
        events: &mut Vec<Event>,
    ) {
        if self.path.deaf {
            return;
        }
        let connection = &mut self.channels[channel];
        let mut received = connection.receive(self.peer, now_us, events);
        if let Some(copies) = self.copies.as_mut().filter(|_| received.is_ok() && connection.has_room()) {
            received = copies.fill(channel, &mut connection.stream).and_then(|bytes| {
                copier.early_bytes += bytes;
                connection.deliver(self.peer, events)
            });
        }
        if let Err(error) = received {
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
            .chain(self.copies.as_deref().map(Copies::deadline_us))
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
        self.deliver(peer, events).and(open)
    }

    /// A bad frame is never consumed, so nothing after it is ever delivered.
    fn deliver(&mut self, peer: NodeId, events: &mut Vec<Event>) -> io::Result<()> {
        loop {
            let mut bytes = self.stream.received();
            let Some(frame) = split_frame(&mut bytes, MAX_FRAME_BYTES).map_err(io::Error::other)? else {
                return Ok(());
            };
            match &mut self.delay_line {
                Some(line) => line.push(frame)?,
                None => events.push(Event::Message(peer, Message::try_from_slice(frame)?)),
            }
            self.stream.consume(self.stream.received().len() - bytes.len());
        }
    }
}
