//! A second way for a link's bytes, so that a lost packet holds nothing up.
//!
//! TCP delivers nothing beyond a lost packet until it has sent that again, which takes over a round trip. So while long links
//! [lose packets](crate::Redundancy), each write to their sockets also goes out in UDP datagrams, which carry the same TLS
//! records and their place in the stream. The receiver decrypts each byte once, from whichever way brings it first. Its machine
//! gets the same messages in the same order. TCP still carries everything, so no datagram is acknowledged or missed.
//!
//! Datagrams go between the same addresses as the link. The end that dialled sends probes, and the other answers to where
//! they came from. Neither sends copies unless it has lately heard that its datagrams arrive.

mod datagram;
mod gaps;
mod sockets;
#[cfg(test)]
mod tests;

use std::io;

use tidewater_types::Micros;

use self::datagram::Keys;
pub use self::datagram::{COPY_HEADER_BYTES, COPY_PAYLOAD_BYTES};
pub(crate) use self::datagram::{Datagram, Kind, Name};
use self::gaps::Gaps;
pub(crate) use self::sockets::{Route, Sockets};
use crate::{Repeats, TlsStream};

const PROBE_EVERY_US: Micros = 250_000;
/// Copies go for so long after a probe has got through both ways.
const PROVEN_US: Micros = 2_000_000;
/// Datagrams are taken to be shut out once no probe has for so long.
const BLOCKED_US: Micros = 5_000_000;

/// The end of what has been written to one connection.
#[derive(Default)]
struct Tail {
    bytes: Vec<u8>,
    repeats: Repeats,
}

/// One end of a link's datagrams.
pub(crate) struct Copies {
    keys: Keys,
    /// The end that was dialled learns it from the newest probe.
    route: Option<Route>,
    has_dialled: bool,
    /// When the next probe or answer is due.
    probe_us: Micros,
    /// Probes are numbered, so that none can be replayed.
    sent_probe: u64,
    heard_probe: u64,
    began_us: Micros,
    proven_us: Option<Micros>,
    tails: [Tail; 2],
    gaps: [Gaps; 2],
}

impl Copies {
    /// `route` is given at the end that dialled.
    pub(crate) fn new(urgent: &TlsStream, route: Option<Route>, now_us: Micros) -> io::Result<Self> {
        Ok(Self {
            keys: Keys::of(urgent, route.is_some())?,
            route,
            has_dialled: route.is_some(),
            probe_us: route.map_or(Micros::MAX, |_| now_us),
            sent_probe: 0,
            heard_probe: 0,
            began_us: now_us,
            proven_us: None,
            tails: Default::default(),
            gaps: Default::default(),
        })
    }

    pub(crate) fn name(&self) -> Name {
        self.keys.name
    }

    pub(crate) fn is_proven(&self, now_us: Micros) -> bool {
        self.proven_us.is_some_and(|proven_us| now_us < proven_us + PROVEN_US)
    }

    /// Whether probes had long gone unanswered when the peer was last heard over TCP.
    pub(crate) fn is_blocked(&self, heard_us: Micros) -> bool {
        self.has_dialled && heard_us > self.proven_us.unwrap_or(self.began_us) + BLOCKED_US
    }

    pub(crate) fn deadline_us(&self) -> Micros {
        self.probe_us
    }

    pub(crate) fn probe(&mut self, sockets: &mut Sockets, now_us: Micros) {
        if self.probe_us <= now_us {
            self.probe_us = if self.has_dialled { now_us + PROBE_EVERY_US } else { Micros::MAX };
            self.sent_probe += 1;
            let kind = if self.has_dialled && !self.is_proven(now_us) { Kind::Probe } else { Kind::Answer };
            self.send(sockets, kind, self.sent_probe, &[]);
        }
    }

    /// Writes to `stream`, and sends so many copies of what it took.
    pub(crate) fn flush(
        &mut self,
        channel: usize,
        stream: &mut TlsStream,
        copies: u8,
        sockets: &mut Sockets,
    ) -> io::Result<()> {
        let (mut tail, start) = (std::mem::take(&mut self.tails[channel]), stream.written_bytes());
        let Some(first) = tail.repeats.first_byte(start, copies) else { return stream.flush_chunk() };
        tail.bytes.drain(..tail.bytes.len() - (start - first) as usize);
        stream.flush_chunk_into(Some(&mut tail.bytes))?;
        if stream.written_bytes() > start {
            self.send(sockets, Kind::of_channel(channel), first, &tail.bytes);
        }
        self.tails[channel] = tail;
        Ok(())
    }

    fn send(&self, sockets: &mut Sockets, kind: Kind, offset: u64, bytes: &[u8]) {
        if let Some(route) = self.route {
            sockets.send(route, |datagrams| self.keys.seal(kind, offset, bytes, datagrams));
        }
    }

    /// Takes a probe or its answer.
    pub(crate) fn hear_probe(&mut self, datagram: &Datagram, from: Route, now_us: Micros) {
        if datagram.offset <= self.heard_probe || !self.keys.is_genuine(datagram) {
            return;
        }
        self.heard_probe = datagram.offset;
        if datagram.kind == Kind::Answer {
            self.proven_us = Some(now_us);
        }
        if !self.has_dialled {
            (self.route, self.probe_us) = (Some(from), now_us);
        }
    }

    /// Keeps a copy of bytes that `stream` still lacks.
    pub(crate) fn hold(&mut self, channel: usize, stream: &TlsStream, datagram: &Datagram) {
        let is_news =
            datagram.offset.saturating_add(datagram.payload.len() as u64) > stream.decrypted_bytes();
        if is_news && self.keys.is_genuine(datagram) {
            self.gaps[channel].hold(datagram.offset, datagram.payload);
        }
    }

    /// Gives `stream` the copies that follow on from what it has. Returns how many of their bytes it lacked.
    pub(crate) fn fill(&mut self, channel: usize, stream: &mut TlsStream) -> io::Result<u64> {
        let before = stream.decrypted_bytes();
        while let Some(bytes) = self.gaps[channel].take_from(stream.decrypted_bytes()) {
            stream.decrypt(&bytes)?;
        }
        Ok(stream.decrypted_bytes() - before)
    }
}
