//! One thread's connections: it writes their queued copies, reads their replies, records both, and
//! connects again when one is lost.

mod failover;
mod traffic;

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::Result;
use crossbeam_channel::{Receiver, Sender};
use mio::{Interest, Token};
use tidewater_check::history::{ConnectionId, Event, Recorder, Sent};
use tidewater_net::{Poller, Readiness};
use tidewater_types::client::Reply;
use tidewater_types::{GatewayId, Micros, cache};

use self::failover::Failovers;
use super::Progress;
use super::gateways::Gateways;
use super::ledger::{Connection, Ledger, Slot};
use super::line::{Health, Line, Session};
use super::link::Link;
use crate::clock;

/// Every line is tended once in this many calls of [`Connections::tend`].
const TENDING_STEPS: usize = 100;

type Connected = (u32, GatewayId, Link);

pub(super) struct Connections {
    pub ledger: Ledger,
    pub progress: Progress,
    /// While the venue is being set up, a line stays at its own gateway and always reads.
    pub measuring: bool,
    /// Copies still queued at this time are never sent.
    pub last_send_us: Micros,
    lines: Vec<Line>,
    lines_up: usize,
    failovers: Failovers,
    /// Each that was ever made.
    connections: Vec<Connection>,
    to_write: Vec<u32>,
    /// Lines whose bytes are held up on the way to a deaf gateway.
    held: Vec<u32>,
    to_read: VecDeque<u32>,
    tended: usize,
    has_lost_copies: bool,
    gateways: Arc<Gateways>,
    connected: (Sender<Connected>, Receiver<Connected>),
    recorder: Recorder,
    copies_sent: u32,
    poller: Poller,
    ready: Vec<Readiness>,
    replies: Vec<Reply>,
}

impl Connections {
    pub fn new(
        lines: Vec<Line>,
        ledger: Ledger,
        gateways: Arc<Gateways>,
        recorder: Recorder,
    ) -> Result<Self> {
        let mut connections = Self {
            ledger,
            progress: Progress::default(),
            measuring: false,
            last_send_us: Micros::MAX,
            connected: crossbeam_channel::bounded(lines.len()),
            lines,
            lines_up: 0,
            failovers: Failovers::default(),
            connections: Vec::new(),
            to_write: Vec::new(),
            held: Vec::new(),
            to_read: VecDeque::new(),
            tended: 0,
            has_lost_copies: false,
            gateways,
            recorder,
            copies_sent: 0,
            poller: Poller::new()?,
            ready: Vec::new(),
            replies: Vec::new(),
        };
        (0..connections.lines.len() as u32).for_each(|line| connections.connect(line));
        Ok(connections)
    }

    pub fn all_up(&self) -> bool {
        self.lines_up == self.lines.len()
    }

    #[inline]
    pub fn line(&self, line: u32) -> &Line {
        &self.lines[line as usize]
    }

    #[inline]
    fn is_up(&self, line: u32) -> bool {
        self.line(line).session.is_some()
    }

    /// The line that carries this one's messages, or its partner if only that one is up.
    #[inline]
    pub fn usable(&self, line: u32) -> u32 {
        let carrier = self.carrier(line);
        if self.is_up(carrier) {
            return carrier;
        }
        self.line(line).partner.filter(|&partner| self.is_up(partner)).unwrap_or(carrier)
    }

    /// The gateway whose senders this line's count among, in a fault's figures.
    #[inline]
    pub fn usual_gateway(&self, index: u32, now_us: Micros) -> GatewayId {
        let line = self.line(index);
        match line.usual_gateway(now_us) {
            gateway if gateway == line.home => gateway,
            _ => self.line(self.carrier(index)).usual_gateway(now_us),
        }
    }

    #[inline]
    pub fn queue(&mut self, line: u32, slot: Slot, due_us: Micros) {
        self.lines[line as usize].waiting.push_back((slot, due_us));
        self.must_write(line);
    }

    pub fn look_up(&mut self, slot: Slot) {
        let message = self.ledger.message(slot);
        let line = self.usable(message.line);
        if let Some(session) = &mut self.lines[line as usize].session {
            session.look_up(slot, message.entry.sender, message.entry.key);
            self.must_write(line);
        }
    }

    /// Gives each line with something to send one write.
    pub fn write(&mut self) -> Result<()> {
        while let Ok((line, gateway, link)) = self.connected.1.try_recv() {
            self.adopt(line, gateway, link)?;
        }
        let lines = std::mem::take(&mut self.to_write);
        for (place, &line) in lines.iter().enumerate() {
            lines.get(place + 1).inspect(|&&next| self.prefetch(next));
            self.write_line(line);
        }
        Ok(())
    }

    /// A quiet line has left the cache since its last use. It loads during the system call of the one before it.
    #[inline]
    fn prefetch(&self, index: u32) {
        let line = self.line(index);
        line.session.iter().for_each(|session| session.link.stream.prefetch());
        line.failover.inspect(|&number| self.failovers.prefetch(number));
    }

    pub fn next_timer_us(&self) -> Micros {
        self.ledger.next_timer_us().min(self.failovers.next_timer_us())
    }

    pub fn has_work(&self) -> bool {
        !self.to_write.is_empty() || !self.connected.1.is_empty()
    }

    pub fn has_unread(&self) -> bool {
        !self.to_read.is_empty()
    }

    /// Sleeps until a socket is ready or `deadline_us`, unless one is ready already.
    pub fn wait(&mut self, deadline_us: Micros) -> Result<()> {
        let deadline_us = if self.to_read.is_empty() { clock::to_mono_us(deadline_us) } else { 0 };
        self.poller.wait(deadline_us, &mut self.ready)?;
        while let Some(readiness) = self.ready.pop() {
            let index = readiness.token.0 as u32;
            let line = &mut self.lines[index as usize];
            let Some(Session { link: Link { stream, .. }, .. }) = &mut line.session else { continue };
            stream.notice(readiness);
            let can_write = stream.can_flush() || !line.waiting.is_empty();
            if line.reads || !self.measuring {
                if stream.is_readable() && !std::mem::replace(&mut line.queued_to_read, true) {
                    self.to_read.push_back(index);
                }
            } else if readiness.closed {
                self.hang_up(index);
            }
            if can_write {
                self.must_write(index);
            }
        }
        Ok(())
    }

    /// Reads ready sockets in turn, at least one, until none is left or `deadline_us`.
    pub fn read(&mut self, deadline_us: Micros) -> Result<()> {
        while let Some(line) = self.to_read.pop_front() {
            self.to_read.get(1).inspect(|&&later| cache::prefetch_all(self.line(later)));
            self.to_read.front().inspect(|&&next| self.prefetch(next));
            if self.read_line(line)? >= deadline_us {
                break;
            }
        }
        Ok(())
    }

    pub fn tend(&mut self, now_us: Micros) {
        self.held.sort_unstable();
        self.held.dedup();
        for line in std::mem::take(&mut self.held) {
            self.must_write(line);
        }
        self.tended = (self.tended + 1) % TENDING_STEPS;
        // It passes over every unanswered copy, so one pass serves many lost connections.
        if self.tended.is_multiple_of(10) && std::mem::take(&mut self.has_lost_copies) {
            for slot in self.ledger.lose_copies(|connection| self.connections[connection.0 as usize]) {
                self.queue(self.usable(self.ledger.message(slot).line), slot, now_us);
            }
        }
        for line in (self.tended as u32..self.lines.len() as u32).step_by(TENDING_STEPS) {
            match self.lines[line as usize].tend(now_us) {
                Health::Quiet => {}
                Health::MustWrite => self.must_write(line),
                Health::Gone => self.hang_up(line),
            }
        }
    }

    /// A group's lines, starting with its spares.
    pub fn group_lines(&self, group: usize) -> Vec<u32> {
        let mut lines: Vec<u32> =
            (0..self.lines.len() as u32).filter(|&it| self.line(it).group == Some(group)).collect();
        lines.sort_by_key(|&line| !self.line(line).is_spare);
        lines
    }

    /// Drops the line's connection, if it has one, and starts on the next.
    pub fn hang_up(&mut self, index: u32) {
        self.close(index, Connection::Lost);
    }

    fn close(&mut self, index: u32, how: Connection) {
        let line = &mut self.lines[index as usize];
        let Some(session) = line.session.take() else { return };
        line.feeds.iter_mut().for_each(|feed| feed.subscribed = false);
        let at_us = clock::now_us();
        line.left = Some((line.gateway, at_us));
        self.recorder.record(&Event::Disconnected { connection: session.id, at_us });
        self.lines_up -= 1;
        self.connections[session.id.0 as usize] = how;
        self.has_lost_copies = true;
        // Closing a socket takes as long as many messages do.
        self.gateways.dialling.spawn(async move { drop(session) });
        self.failover_line_closed(index, at_us);
        self.connect(index);
    }

    /// Copies that never reached a socket are recorded on a connection that was never up, so that the
    /// report counts them as missed.
    pub fn finish(mut self) -> Result<()> {
        let (connection, at_us) = (ConnectionId(self.connections.len() as u32), clock::now_us());
        for line in &self.lines {
            for &(slot, due_us) in &line.waiting {
                let (gateway, entry) = (line.gateway, self.ledger.message(slot).entry.clone());
                let seen = self.gateways.seen(gateway);
                self.recorder.sent(Sent { due_us, sent_us: at_us, gateway, connection, seen, entry });
            }
        }
        self.recorder.record(&Event::Disconnected { connection, at_us });
        self.recorder.finish()?;
        Ok(())
    }

    fn connect(&mut self, index: u32) {
        let shuns_gateway = std::mem::take(&mut self.lines[index as usize].shuns_gateway);
        let line = self.line(index);
        let carrier = Some(self.carrier(index)).filter(|&carrier| carrier != index);
        let partners = carrier.or(line.partner).map(|partner| self.line(partner).gateway);
        let shunned = [partners, shuns_gateway.then_some(line.gateway)];
        let connecting =
            self.gateways.clone().connect(line.route.clone(), line.home, shunned, self.measuring);
        let (connected, wake) = (self.connected.0.clone(), self.poller.waker());
        self.gateways.dialling.spawn(async move {
            let (gateway, link) = connecting.await;
            if connected.send((index, gateway, link)).is_ok() {
                wake();
            }
        });
    }

    fn adopt(&mut self, index: u32, gateway: GatewayId, mut link: Link) -> Result<()> {
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.poller.registry().register(&mut link.stream, Token(index as usize), interest)?;
        let (line, now_us) = (&mut self.lines[index as usize], clock::now_us());
        line.session = Some(Session::new(link, ConnectionId(self.connections.len() as u32), now_us));
        line.gateway = gateway;
        line.tend(now_us);
        self.connections.push(Connection::Open);
        self.lines_up += 1;
        self.failover_line_opened(index, now_us);
        self.must_write(index);
        Ok(())
    }

    #[inline]
    fn must_write(&mut self, line: u32) {
        if !std::mem::replace(&mut self.lines[line as usize].queued_to_write, true) {
            self.to_write.push(line);
        }
    }
}
