//! Accepts clients and completes their TLS handshakes, on a thread of its own: a thousand of them
//! reconnecting at once would otherwise stop trading for a tenth of a second.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::thread;

use crossbeam_channel::{Receiver, Sender};
use mio::net::TcpListener;
use mio::{Interest, Token};
use rustls::ServerConfig;
use tidewater_net::{Poller, Readiness, TlsStream, Wake, give_way, mono_us};
use tidewater_types::Micros;

const HANDSHAKE_TIMEOUT_US: Micros = 10_000_000;
/// With this many under way, further callers wait in the kernel's queue.
const MAX_HANDSHAKES: usize = 2048;
/// When all places are taken, a handshake as old as this gives its place to a new caller.
const CROWDED_TIMEOUT_US: Micros = 2_000_000;
const ACCEPTS_PER_TURN: usize = 64;
const TICK_US: Micros = 100_000;
const LISTENER: Token = Token(0);

/// Returns the connections whose handshakes are done. `wake` is called for each.
pub fn spawn(
    mut listener: TcpListener,
    tls: Arc<ServerConfig>,
    wake: Wake,
) -> io::Result<Receiver<TlsStream>> {
    let poller = Poller::new()?;
    poller.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
    let (arrivals, receiver) = crossbeam_channel::bounded(MAX_HANDSHAKES);
    let doorman = Doorman { poller, listener, tls, wake, arrivals, handshakes: BTreeMap::new(), accepted: 0 };
    thread::Builder::new().name("gateway-door".to_owned()).spawn(|| doorman.run())?;
    Ok(receiver)
}

struct Doorman {
    poller: Poller,
    listener: TcpListener,
    tls: Arc<ServerConfig>,
    wake: Wake,
    arrivals: Sender<TlsStream>,
    /// Oldest first, each with the time when it began.
    handshakes: BTreeMap<Token, (TlsStream, Micros)>,
    accepted: usize,
}

impl Doorman {
    fn run(mut self) {
        give_way();
        let mut ready = Vec::new();
        loop {
            let now_us = mono_us();
            let crowded = self.handshakes.len() >= MAX_HANDSHAKES;
            let timeout_us = if crowded { CROWDED_TIMEOUT_US } else { HANDSHAKE_TIMEOUT_US };
            while self.handshakes.first_key_value().is_some_and(|(_, held)| now_us >= held.1 + timeout_us) {
                self.handshakes.pop_first();
            }
            let more = (0..ACCEPTS_PER_TURN).all(|_| self.accept(now_us));
            let deadline_us = if more { 0 } else { now_us + TICK_US };
            self.poller.wait(deadline_us, &mut ready).expect("waiting on an open poller cannot fail");
            for readiness in ready.drain(..) {
                if let Err(error) = self.advance(readiness) {
                    tracing::debug!(%error, "a client's handshake failed");
                    self.handshakes.remove(&readiness.token);
                }
            }
        }
    }

    /// Says whether another caller may be waiting.
    fn accept(&mut self, now_us: Micros) -> bool {
        if self.handshakes.len() >= MAX_HANDSHAKES {
            return false;
        }
        let accepted = self.listener.accept().and_then(|(socket, _)| {
            self.accepted += 1;
            let (token, mut stream) = (Token(self.accepted), TlsStream::accept(socket, self.tls.clone())?);
            self.poller.registry().register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
            self.handshakes.insert(token, (stream, now_us));
            Ok(())
        });
        if let Some(error) = accepted.as_ref().err().filter(|error| error.kind() != ErrorKind::WouldBlock) {
            tracing::warn!(%error, "cannot accept a client");
        }
        accepted.is_ok()
    }

    fn advance(&mut self, readiness: Readiness) -> io::Result<()> {
        let Some((stream, _)) = self.handshakes.get_mut(&readiness.token) else { return Ok(()) };
        stream.notice(readiness);
        // rustls bounds what a handshake may send, so this ends.
        while stream.is_readable() && stream.is_handshaking() {
            stream.receive_at_most(super::sockets::READ_BYTES)?;
        }
        stream.flush()?;
        if !stream.is_handshaking() {
            self.poller.registry().deregister(stream)?;
            let (stream, _) = self.handshakes.remove(&readiness.token).expect("just found");
            self.arrivals.send(stream).map_err(|_| io::Error::other("the gateway has stopped"))?;
            (self.wake)();
        }
        Ok(())
    }
}
