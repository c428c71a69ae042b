//! Accepts the clients of one port and completes their TLS handshakes, on a thread of its own: a thousand
//! of them reconnecting at once would otherwise stop trading for a tenth of a second.
//!
//! Callers wait while the gateway is behind with the clients that it has. One that has waited a second is
//! closed, before any work is spent on it, so that it tries another gateway.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::thread;

use mio::net::TcpListener;
use mio::{Interest, Token};
use rustls::ServerConfig;
use tidewater_net::{Poller, Readiness, TlsStream, give_way, mono_us};
use tidewater_types::Micros;

const HANDSHAKE_TIMEOUT_US: Micros = 10_000_000;
/// Beyond this many callers that have sent nothing, the oldest gives way.
const MAX_SILENT: usize = 4096;
/// With this many others under way, further callers wait in the kernel's queue.
const MAX_HANDSHAKES: usize = 2048;
/// When all places are taken, a handshake as old as this gives its place to a new caller.
const CROWDED_TIMEOUT_US: Micros = 2_000_000;
/// How long a caller waits for its turn. It is less than the SDKs do. Refusing sooner would bring callers
/// round again faster, and when every gateway is full that costs more than serving them.
const TURN_TIMEOUT_US: Micros = 1_000_000;
const ACCEPTS_PER_TURN: usize = 64;
const GREETINGS_PER_TURN: usize = 8;
const TICK_US: Micros = 100_000;
/// How often a full house is asked again.
const KNOCK_US: Micros = 2_000;
const LISTENER: Token = Token(0);

/// Where a doorman's clients go.
pub trait House: Send + 'static {
    fn has_room(&self) -> bool;
    /// Takes a connection whose handshake is done, also if there is no room.
    fn receive(&self, stream: TlsStream) -> io::Result<()>;
}

pub fn spawn(mut listener: TcpListener, tls: Arc<ServerConfig>, house: impl House) -> io::Result<()> {
    let poller = Poller::new()?;
    poller.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
    let (handshakes, silent, waiting) = Default::default();
    let doorman = Doorman { poller, listener, tls, house, handshakes, silent, waiting, accepted: 0 };
    thread::Builder::new().name("gateway-door".to_owned()).spawn(|| doorman.run()).map(drop)
}

struct Handshake {
    stream: TlsStream,
    began_us: Micros,
    /// Its first message has been answered, which is nearly all of a handshake's cost.
    greeted: bool,
}

struct Doorman<H> {
    poller: Poller,
    listener: TcpListener,
    tls: Arc<ServerConfig>,
    house: H,
    /// Oldest first.
    handshakes: BTreeMap<Token, Handshake>,
    silent: BTreeSet<Token>,
    /// Those whose first message has come, each with the time when it did.
    waiting: VecDeque<(Token, Micros)>,
    accepted: usize,
}

impl<H: House> Doorman<H> {
    fn run(mut self) {
        give_way();
        let mut ready = Vec::new();
        loop {
            let now_us = mono_us();
            self.greet(now_us);
            let timeout_us = if self.is_crowded() { CROWDED_TIMEOUT_US } else { HANDSHAKE_TIMEOUT_US };
            while let Some((&token, oldest)) = self.handshakes.first_key_value()
                && now_us >= oldest.began_us + timeout_us
            {
                self.close(token);
            }
            let more = (0..ACCEPTS_PER_TURN).all(|_| self.accept(now_us));
            let deadline_us = match self.waiting.is_empty() {
                _ if more => 0,
                true => now_us + TICK_US,
                false if self.house.has_room() => 0,
                false => now_us + KNOCK_US,
            };
            self.poller.wait(deadline_us, &mut ready).expect("waiting on an open poller cannot fail");
            let now_us = mono_us();
            ready.drain(..).for_each(|readiness| self.notice(now_us, readiness));
        }
    }

    fn is_crowded(&self) -> bool {
        self.handshakes.len() - self.silent.len() >= MAX_HANDSHAKES
    }

    fn close(&mut self, token: Token) {
        self.handshakes.remove(&token);
        self.silent.remove(&token);
    }

    /// Says whether another caller may be waiting.
    fn accept(&mut self, now_us: Micros) -> bool {
        if self.is_crowded() {
            return false;
        }
        let accepted = self.listener.accept().and_then(|(socket, _)| {
            self.accepted += 1;
            let (token, mut stream) = (Token(self.accepted), TlsStream::accept(socket, self.tls.clone())?);
            self.poller.registry().register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
            self.handshakes.insert(token, Handshake { stream, began_us: now_us, greeted: false });
            self.silent.insert(token);
            if let Some(&oldest) = self.silent.first().filter(|_| self.silent.len() > MAX_SILENT) {
                self.close(oldest);
            }
            Ok(())
        });
        if let Some(error) = accepted.as_ref().err().filter(|error| error.kind() != ErrorKind::WouldBlock) {
            tracing::warn!(%error, "cannot accept a client");
        }
        accepted.is_ok()
    }

    fn notice(&mut self, now_us: Micros, readiness: Readiness) {
        let token = readiness.token;
        let Some(Handshake { stream, greeted, .. }) = self.handshakes.get_mut(&token) else { return };
        stream.notice(readiness);
        if *greeted {
            self.advance(token);
        } else if readiness.closed {
            self.close(token);
        } else if readiness.readable && self.silent.remove(&token) {
            self.waiting.push_back((token, now_us));
        }
    }

    /// Answers a few of those who wait, and closes those who have waited too long.
    fn greet(&mut self, now_us: Micros) {
        for _ in 0..GREETINGS_PER_TURN {
            let Some((token, _)) = self.waiting.pop_front_if(|_| self.house.has_room()) else { break };
            if let Some(handshake) = self.handshakes.get_mut(&token) {
                handshake.greeted = true;
                self.advance(token);
            }
        }
        while let Some((token, _)) =
            self.waiting.pop_front_if(|(_, at_us)| now_us >= *at_us + TURN_TIMEOUT_US)
        {
            self.close(token);
        }
    }

    fn advance(&mut self, token: Token) {
        if let Err(error) = self.try_advance(token) {
            tracing::debug!(%error, "a client's handshake failed");
            self.close(token);
        }
    }

    fn try_advance(&mut self, token: Token) -> io::Result<()> {
        let stream = &mut self.handshakes.get_mut(&token).expect("the caller found it").stream;
        // rustls bounds what a handshake may send, so this ends.
        while stream.is_readable() && stream.is_handshaking() {
            stream.receive_at_most(super::sockets::READ_BYTES)?;
        }
        stream.flush()?;
        if stream.is_handshaking() {
            return Ok(());
        }
        self.poller.registry().deregister(stream)?;
        self.house.receive(self.handshakes.remove(&token).expect("just found").stream)
    }
}
