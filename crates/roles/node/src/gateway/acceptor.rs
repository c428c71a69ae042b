//! Accepts the clients of one port and completes their TLS handshakes, on a thread of its own: a thousand
//! of them reconnecting at once would otherwise stop trading for a tenth of a second.
//!
//! While the gateway is behind with the clients that it has, it answers one caller in the time that those wait, from
//! the address with the fewest. So whoever keeps it behind cannot keep others out. A caller that has waited a second
//! is closed, before any work is spent on it, so that it tries another gateway.
//!
//! Callers that stall never stop others being accepted. Beyond a limit, the address with the most of them
//! loses its oldest.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::sync::Arc;
use std::thread;

use mio::net::TcpListener;
use mio::{Interest, Token};
use rustls::ServerConfig;
use tidewater_net::{Poller, Readiness, TlsStream, give_way, mono_us, network};
use tidewater_policy::occupancy::Occupancy;
use tidewater_types::Micros;

const HANDSHAKE_TIMEOUT_US: Micros = 10_000_000;
/// Callers whose first message has not come whole, and callers that have been answered.
const MAX_CALLERS: [usize; 2] = [4096, 2048];
/// While this many wait for their turn, further callers wait in the kernel's queue.
const MAX_WAITING: usize = 2048;
/// How long a caller waits for its turn. It is less than the SDKs do. Refusing sooner would bring callers
/// round again faster, and when every gateway is full that costs more than serving them.
const TURN_TIMEOUT_US: Micros = 1_000_000;
const ACCEPTS_PER_TURN: usize = 64;
const GREETINGS_PER_TURN: usize = 8;
const TICK_US: Micros = 100_000;
/// How often a full backend is asked again.
const KNOCK_US: Micros = 2_000;
const LISTENER: Token = Token(0);

/// Where an acceptor's clients go.
pub trait Backend: Send + 'static {
    fn has_room(&self) -> bool;
    /// How long its clients wait, or 0 while it keeps up.
    fn behind_us(&self) -> Micros;
    /// Whether the port is to be closed. Handshakes under way go on.
    fn is_closed(&self) -> bool {
        false
    }
    /// Takes a connection whose handshake is done, also if there is no room.
    fn receive(&self, stream: TlsStream) -> io::Result<()>;
}

pub fn spawn(
    mut listener: TcpListener,
    tls: Arc<ServerConfig>,
    backend: impl Backend,
    least_outage_us: Micros,
) -> io::Result<()> {
    let poller = Poller::new()?;
    poller.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
    let (handshakes, callers, waiting) = Default::default();
    let acceptor = Acceptor {
        poller,
        listener: Some(listener),
        tls,
        backend,
        handshakes,
        callers,
        waiting,
        accepted: 0,
        opened_us: mono_us(),
        turn_timeout_us: TURN_TIMEOUT_US.max(least_outage_us),
    };
    thread::Builder::new().name("gateway-door".to_owned()).spawn(|| acceptor.run()).map(drop)
}

struct Handshake {
    stream: TlsStream,
    network: IpAddr,
    began_us: Micros,
    waiting: bool,
    /// Its first message has been answered, which is nearly all of a handshake's cost.
    greeted: bool,
}

struct Acceptor<H> {
    poller: Poller,
    listener: Option<TcpListener>,
    tls: Arc<ServerConfig>,
    backend: H,
    /// Oldest first.
    handshakes: BTreeMap<Token, Handshake>,
    /// Those that have not been greeted, and those that have.
    callers: [Occupancy<IpAddr, Token>; 2],
    /// Those that have input and have not been greeted, each with the time when it came.
    waiting: VecDeque<(Token, Micros)>,
    accepted: usize,
    /// When the backend last kept up, or a caller could have its turn although it did not.
    opened_us: Micros,
    turn_timeout_us: Micros,
}

impl<H: Backend> Acceptor<H> {
    fn run(mut self) {
        give_way();
        let mut ready = Vec::new();
        loop {
            let now_us = mono_us();
            self.greet(now_us);
            while let Some((&token, oldest)) = self.handshakes.first_key_value()
                && now_us >= oldest.began_us + HANDSHAKE_TIMEOUT_US
            {
                self.close(token);
            }
            let more = (0..ACCEPTS_PER_TURN).all(|_| self.accept(now_us));
            self.listener.take_if(|_| !more && self.backend.is_closed());
            let deadline_us = match self.waiting.is_empty() {
                _ if more => 0,
                true => now_us + TICK_US,
                false if self.backend.has_room() && self.backend.behind_us() == 0 => 0,
                false => now_us + KNOCK_US,
            };
            self.poller.wait(deadline_us, &mut ready).expect("waiting on an open poller cannot fail");
            let now_us = mono_us();
            ready.drain(..).for_each(|readiness| self.notice(now_us, readiness));
        }
    }

    fn close(&mut self, token: Token) -> Option<Handshake> {
        let handshake = self.handshakes.remove(&token)?;
        self.callers[usize::from(handshake.greeted)].remove(handshake.network, token);
        Some(handshake)
    }

    fn enter(&mut self, token: Token, handshake: Handshake) {
        let stage = usize::from(handshake.greeted);
        if self.callers[stage].total() >= MAX_CALLERS[stage]
            && let Some(&oldest) = self.callers[stage].of_largest_above(0).and_then(|tokens| tokens.first())
        {
            self.close(oldest);
        }
        self.callers[stage].insert(handshake.network, token);
        self.handshakes.insert(token, handshake);
    }

    /// Says whether another caller may be waiting.
    fn accept(&mut self, now_us: Micros) -> bool {
        let Some(listener) = self.listener.as_ref().filter(|_| self.waiting.len() < MAX_WAITING) else {
            return false;
        };
        let accepted = listener.accept().and_then(|(socket, address)| {
            self.accepted += 1;
            let (token, mut stream) = (Token(self.accepted), TlsStream::accept(socket, self.tls.clone())?);
            self.poller.registry().register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
            let network = network(address.ip());
            self.enter(
                token,
                Handshake { stream, network, began_us: now_us, waiting: false, greeted: false },
            );
            Ok(())
        });
        if let Some(error) = accepted.as_ref().err().filter(|error| error.kind() != ErrorKind::WouldBlock) {
            tracing::warn!(%error, "cannot accept a client");
        }
        accepted.is_ok()
    }

    fn notice(&mut self, now_us: Micros, readiness: Readiness) {
        let token = readiness.token;
        let Some(Handshake { stream, greeted, waiting, .. }) = self.handshakes.get_mut(&token) else {
            return;
        };
        stream.notice(readiness);
        if *greeted {
            self.advance(token);
        } else if readiness.closed {
            self.close(token);
        } else if readiness.readable && !std::mem::replace(waiting, true) {
            self.waiting.push_back((token, now_us));
        }
    }

    /// Answers a few of those who wait, and closes those who have waited too long.
    fn greet(&mut self, now_us: Micros) {
        for _ in 0..GREETINGS_PER_TURN {
            let Some((token, _)) = self.next_turn(now_us) else { break };
            if let Some(handshake) = self.handshakes.get_mut(&token) {
                handshake.waiting = false;
                self.advance(token);
            }
        }
        while let Some((token, _)) =
            self.waiting.pop_front_if(|(_, at_us)| now_us >= *at_us + self.turn_timeout_us)
        {
            self.close(token);
        }
    }

    fn next_turn(&mut self, now_us: Micros) -> Option<(Token, Micros)> {
        let behind_us = self.backend.behind_us();
        if !self.backend.has_room() || now_us < self.opened_us + behind_us {
            return None;
        }
        self.opened_us = now_us;
        if behind_us == 0 {
            return self.waiting.pop_front();
        }
        let callers = self.waiting.iter().enumerate().filter_map(|(at, (token, _))| {
            Some((self.callers[0].count(self.handshakes.get(token)?.network), at))
        });
        self.waiting.remove(callers.min()?.1)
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
        let has_answer = stream.can_flush();
        stream.flush()?;
        if !stream.is_handshaking() {
            self.poller.registry().deregister(stream)?;
            let stream = self.close(token).expect("just found").stream;
            return self.backend.receive(stream);
        } else if has_answer {
            let handshake = self.close(token).expect("just found");
            self.enter(token, Handshake { greeted: true, ..handshake });
        }
        Ok(())
    }
}
