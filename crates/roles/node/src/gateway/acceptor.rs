//! Accepts the clients of one port and completes their TLS handshakes, on a thread of its own: a thousand
//! of them reconnecting at once would otherwise stop trading for a tenth of a second.
//!
//! The next turn goes to the address with the fewest callers waiting, and there to the newest, so that a crowd keeps nobody
//! out. While the gateway is behind with the clients that it has, it answers one caller in the time that those wait. A caller
//! that has waited a second is then closed, before any work is spent on it, so that it tries another gateway.
//!
//! Every caller is accepted at once, since the kernel's queue knows no fairness. Beyond a limit, the address with the most
//! loses its oldest.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::thread;

use mio::net::TcpListener;
use mio::{Interest, Token};
use nix::sys::resource::{Resource, getrlimit};
use rustls::ServerConfig;
use tidewater_net::{Poller, Readiness, TlsStream, give_way, mono_us, network};
use tidewater_policy::occupancy::Occupancy;
use tidewater_types::Micros;

const HANDSHAKE_TIMEOUT_US: Micros = 10_000_000;
const MAX_HANDSHAKE_BYTES: usize = 16 << 10;
const MAX_SILENT: usize = 4096;
/// One that is closed for room can come again and take another turn, so a port keeps as many as it can afford: two fifths of
/// the files that the process may open, within these bounds.
const CALLERS: RangeInclusive<u64> = 6144..=16_384;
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
    let (handshakes, callers, waits) = Default::default();
    let (files, _) = getrlimit(Resource::RLIMIT_NOFILE)?;
    let acceptor = Acceptor {
        poller,
        listener: Some(listener),
        tls,
        backend,
        handshakes,
        callers,
        most_callers: (files / 5 * 2).clamp(*CALLERS.start(), *CALLERS.end()) as usize,
        waits,
        accepted: 0,
        opened_us: mono_us(),
        turn_timeout_us: TURN_TIMEOUT_US.max(least_outage_us),
        handshake_timeout_us: HANDSHAKE_TIMEOUT_US.max(least_outage_us),
    };
    thread::Builder::new().name("gateway-door".to_owned()).spawn(|| acceptor.run()).map(drop)
}

struct Handshake {
    stream: TlsStream,
    network: IpAddr,
    began_us: Micros,
    stage: Stage,
    stage_began_us: Micros,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// Its first message has not come whole.
    Silent,
    /// It has input, and waits for its turn.
    Waiting,
    /// Its first message has been answered, which is nearly all of a handshake's cost.
    Greeted,
}

struct Acceptor<H> {
    poller: Poller,
    listener: Option<TcpListener>,
    tls: Arc<ServerConfig>,
    backend: H,
    /// Oldest first.
    handshakes: BTreeMap<Token, Handshake>,
    /// By stage.
    callers: [Occupancy<IpAddr, Token>; 3],
    most_callers: usize,
    /// Those that wait, by when they began to.
    waits: BTreeSet<(Micros, Token)>,
    accepted: usize,
    /// When the backend last kept up, or a caller could have its turn although it did not.
    opened_us: Micros,
    turn_timeout_us: Micros,
    handshake_timeout_us: Micros,
}

impl<H: Backend> Acceptor<H> {
    fn run(mut self) {
        give_way();
        let mut ready = Vec::new();
        loop {
            let now_us = mono_us();
            self.greet(now_us);
            while let Some((&token, oldest)) = self.handshakes.first_key_value()
                && now_us >= oldest.began_us + self.handshake_timeout_us
            {
                self.close(token);
            }
            let more = (0..ACCEPTS_PER_TURN).all(|_| self.accept(now_us));
            self.listener.take_if(|_| !more && self.backend.is_closed());
            let deadline_us = match self.waits.is_empty() {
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
        self.callers[handshake.stage as usize].remove(handshake.network, token);
        self.waits.remove(&(handshake.stage_began_us, token));
        Some(handshake)
    }

    fn move_to(&mut self, now_us: Micros, token: Token, stage: Stage) {
        let handshake = self.close(token).expect("the caller found it");
        self.enter(token, Handshake { stage, stage_began_us: now_us, ..handshake });
    }

    fn enter(&mut self, token: Token, handshake: Handshake) {
        self.callers[handshake.stage as usize].insert(handshake.network, token);
        if handshake.stage == Stage::Waiting {
            self.waits.insert((handshake.stage_began_us, token));
        }
        self.handshakes.insert(token, handshake);
        let crowded = match &self.callers {
            [silent, ..] if silent.total() > MAX_SILENT => silent,
            all if self.handshakes.len() > self.most_callers => {
                all.iter().max_by_key(|it| it.total()).expect("there are three")
            }
            _ => return,
        };
        if let Some(&oldest) = crowded.of_largest_above(0).and_then(|tokens| tokens.first()) {
            self.close(oldest);
        }
    }

    /// Says whether another caller may be waiting.
    fn accept(&mut self, now_us: Micros) -> bool {
        let Some(listener) = &self.listener else { return false };
        let accepted = listener.accept().and_then(|(socket, address)| {
            self.accepted += 1;
            let (token, mut stream) = (Token(self.accepted), TlsStream::accept(socket, self.tls.clone())?);
            self.poller.registry().register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
            let network = network(address.ip());
            self.enter(
                token,
                Handshake { stream, network, began_us: now_us, stage: Stage::Silent, stage_began_us: now_us },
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
        let Some(Handshake { stream, stage, .. }) = self.handshakes.get_mut(&token) else { return };
        stream.notice(readiness);
        match stage {
            Stage::Greeted => self.advance(now_us, token),
            _ if readiness.closed => _ = self.close(token),
            Stage::Silent if readiness.readable => self.move_to(now_us, token, Stage::Waiting),
            Stage::Silent | Stage::Waiting => {}
        }
    }

    /// Answers a few of those who wait, and closes those who have waited too long.
    fn greet(&mut self, now_us: Micros) {
        for _ in 0..GREETINGS_PER_TURN {
            let Some(token) = self.next_turn(now_us) else { break };
            self.advance(now_us, token);
        }
        // Otherwise they would only come again, ahead of others.
        let is_busy = !self.backend.has_room() || self.backend.behind_us() > 0;
        while is_busy
            && let Some(&(since_us, token)) = self.waits.first()
            && now_us >= since_us + self.turn_timeout_us
        {
            self.close(token);
        }
    }

    fn next_turn(&mut self, now_us: Micros) -> Option<Token> {
        let behind_us = self.backend.behind_us();
        if !self.backend.has_room() || now_us < self.opened_us + behind_us {
            return None;
        }
        self.opened_us = now_us;
        self.callers[Stage::Waiting as usize].of_smallest()?.last().copied()
    }

    fn advance(&mut self, now_us: Micros, token: Token) {
        if let Err(error) = self.try_advance(now_us, token) {
            tracing::debug!(%error, "a client's handshake failed");
            self.close(token);
        }
    }

    fn try_advance(&mut self, now_us: Micros, token: Token) -> io::Result<()> {
        let Handshake { stream, stage, .. } = self.handshakes.get_mut(&token).expect("the caller found it");
        while stream.is_readable() && stream.is_handshaking() {
            stream.receive_at_most(super::sockets::READ_BYTES)?;
            if stream.is_handshaking() && stream.handshake_bytes() > MAX_HANDSHAKE_BYTES {
                return Err(io::Error::other("the handshake is too long"));
            }
        }
        let has_answer = stream.can_flush();
        stream.flush()?;
        if !stream.is_handshaking() {
            self.poller.registry().deregister(stream)?;
            let stream = self.close(token).expect("just found").stream;
            return self.backend.receive(stream);
        } else if *stage == Stage::Waiting {
            self.move_to(now_us, token, if has_answer { Stage::Greeted } else { Stage::Silent });
        }
        Ok(())
    }
}
