//! Turns sockets into links: the TLS handshake, the greeting, and pairing a link's two connections.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry};
use rustls::{ClientConfig, ServerConfig};
use slab::Slab;
use tidewater_config::{ClusterFile, tls};
use tidewater_types::client::{append_frame, split_frame};
use tidewater_types::{Digest, Micros, NodeId};

use crate::poller::{BOTH_WAYS, Owner};
use crate::{Readiness, TlsStream, socket};

/// Raised with each change to what nodes send each other.
const PROTOCOL_VERSION: u16 = 6;
const MAX_GREETING_BYTES: usize = 256;
const MAX_GREETINGS: usize = 4096;
const PATIENCE_US: Micros = 3_000_000;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Hello {
    version: u16,
    venue: Digest,
    from: NodeId,
    /// The dialler's random name for the pair of connections. The other end sends 0.
    link: u64,
    /// Whether this is the pair's bulk connection.
    bulk: bool,
}

struct Greeting {
    stream: TlsStream,
    deadline_us: Micros,
    /// The peer that was dialled, and what it was told. `None` if the connection was accepted.
    dialled: Option<(NodeId, Hello)>,
    /// Set once the other end has proved who it is: that peer, and the dialler's greeting.
    greeted: Option<(NodeId, Hello)>,
}

pub(crate) enum Greeted {
    /// The urgent connection, then the bulk one.
    Pair {
        peer: NodeId,
        dialled: bool,
        streams: [TlsStream; 2],
    },
    DialFailed(NodeId, io::Error),
}

pub(crate) struct Greeter {
    hello: Hello,
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    listener: Option<TcpListener>,
    callers_wait: bool,
    greetings: Slab<Greeting>,
    /// Logged once, however often it repeats.
    last_refusal: String,
}

impl Greeter {
    pub(crate) fn new(cluster: &ClusterFile, me: NodeId, registry: &Registry) -> io::Result<Self> {
        let client = tls::peer_client_config(&cluster.folder, me).map_err(io::Error::other)?;
        let server = tls::peer_server_config(&cluster.folder, me).map_err(io::Error::other)?;
        let mut listener =
            cluster.peer_address(me).map(|address| socket::listen(address.resolve()?)).transpose()?;
        if let Some(listener) = &mut listener {
            registry.register(listener, Owner::Listener.token(), Interest::READABLE)?;
        }
        let hello =
            Hello { version: PROTOCOL_VERSION, venue: cluster.venue_id(), from: me, link: 0, bulk: false };
        let (greetings, last_refusal) = Default::default();
        Ok(Self { hello, client, server, listener, callers_wait: false, greetings, last_refusal })
    }

    pub(crate) fn notice_caller(&mut self) {
        self.callers_wait = true;
    }

    pub(crate) fn notice(&mut self, slot: usize, readiness: Readiness) {
        if let Some(greeting) = self.greetings.get_mut(slot) {
            greeting.stream.notice(readiness);
        }
    }

    pub(crate) fn dial(
        &mut self,
        peer: NodeId,
        address: SocketAddr,
        registry: &Registry,
        now_us: Micros,
    ) -> io::Result<()> {
        let link = rand::random();
        for bulk in [false, true] {
            let socket = TcpStream::connect(address)?;
            socket::detect_silence(&socket)?;
            let stream = TlsStream::connect(socket, self.client.clone(), tls::node_name(peer))?;
            self.begin(stream, Some((peer, Hello { link, bulk, ..self.hello })), registry, now_us)?;
        }
        Ok(())
    }

    /// Gives up every dial of `peer` that is under way.
    pub(crate) fn abandon(&mut self, peer: NodeId) {
        self.greetings.retain(|_, greeting| greeting.dialled.is_none_or(|(dialled, _)| dialled != peer));
    }

    pub(crate) fn deadline_us(&self) -> Micros {
        let due = |greeting: &Greeting| {
            if greeting.greeted.is_none() && greeting.stream.is_readable() { 0 } else { greeting.deadline_us }
        };
        self.greetings.iter().map(|(_, greeting)| due(greeting)).min().unwrap_or(Micros::MAX)
    }

    pub(crate) fn poll(&mut self, registry: &Registry, now_us: Micros) -> Vec<Greeted> {
        // After an error, such as too many open files, the callers are tried again next turn.
        if self.callers_wait
            && let Err(error) = self.accept(registry, now_us)
        {
            self.refuse(&error);
        }
        let mut results = Vec::new();
        let slots: Vec<usize> = self.greetings.iter().map(|(slot, _)| slot).collect();
        for slot in slots {
            let Some(greeting) = self.greetings.get_mut(slot) else { continue };
            match greeting.advance(&self.hello, now_us) {
                Ok(()) => results.extend(self.pair(slot)),
                Err(error) => match self.greetings.remove(slot).dialled {
                    Some((peer, _)) => {
                        self.abandon(peer);
                        results.push(Greeted::DialFailed(peer, error));
                    }
                    None => self.refuse(&error),
                },
            }
        }
        results
    }

    fn accept(&mut self, registry: &Registry, now_us: Micros) -> io::Result<()> {
        while let Some(listener) = &self.listener {
            let socket = match listener.accept() {
                Ok((socket, _)) => socket,
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            };
            if self.greetings.len() >= MAX_GREETINGS {
                return Err(io::Error::other("too many handshakes at once"));
            }
            socket::detect_silence(&socket)?;
            self.begin(TlsStream::accept(socket, self.server.clone())?, None, registry, now_us)?;
        }
        self.callers_wait = false;
        Ok(())
    }

    fn begin(
        &mut self,
        mut stream: TlsStream,
        dialled: Option<(NodeId, Hello)>,
        registry: &Registry,
        now_us: Micros,
    ) -> io::Result<()> {
        append_frame(stream.outbound(), &dialled.map_or(self.hello, |(_, hello)| hello));
        let entry = self.greetings.vacant_entry();
        registry.register(&mut stream, Owner::Greeting(entry.key()).token(), BOTH_WAYS)?;
        entry.insert(Greeting { stream, deadline_us: now_us + PATIENCE_US, dialled, greeted: None });
        Ok(())
    }

    /// Takes out the connection in `slot` and its twin, if both have been greeted.
    fn pair(&mut self, slot: usize) -> Option<Greeted> {
        let (peer, hello) = self.greetings[slot].greeted?;
        let is_twin =
            |(other, its): (NodeId, Hello)| other == peer && its.link == hello.link && its.bulk != hello.bulk;
        let (twin, _) = self.greetings.iter().find(|(_, greeting)| greeting.greeted.is_some_and(is_twin))?;
        let dialled = self.greetings[slot].dialled.is_some();
        let slots = if hello.bulk { [twin, slot] } else { [slot, twin] };
        Some(Greeted::Pair { peer, dialled, streams: slots.map(|slot| self.greetings.remove(slot).stream) })
    }

    fn refuse(&mut self, error: &io::Error) {
        let refusal = error.to_string();
        if refusal != self.last_refusal {
            tracing::warn!(%error, "an incoming connection did not become a link");
            self.last_refusal = refusal;
        }
    }
}

impl Greeting {
    fn advance(&mut self, mine: &Hello, now_us: Micros) -> io::Result<()> {
        if now_us >= self.deadline_us {
            return Err(io::Error::new(ErrorKind::TimedOut, "the handshake timed out"));
        }
        if self.greeted.is_some() {
            return Ok(());
        }
        // Our greeting goes out before theirs is judged, so that both ends can log a mismatch.
        let open = self.stream.receive().and_then(|()| self.stream.flush());
        let mut bytes = self.stream.received();
        let Some(frame) = split_frame(&mut bytes, MAX_GREETING_BYTES).map_err(io::Error::other)? else {
            return open;
        };
        let theirs = self.judge(frame, mine)?;
        self.stream.consume(self.stream.received().len() - bytes.len());
        self.greeted = self.dialled.or(Some((theirs.from, theirs)));
        open
    }

    fn judge(&self, frame: &[u8], mine: &Hello) -> io::Result<Hello> {
        let version = u16::deserialize(&mut &frame[..])?;
        if version != mine.version {
            return Err(io::Error::other(format!(
                "it speaks protocol {version}, and this node {}",
                mine.version
            )));
        }
        let theirs = Hello::try_from_slice(frame)?;
        let peer = theirs.from;
        if theirs.venue != mine.venue {
            return Err(io::Error::other(format!("{peer}'s cluster file has other genesis keys or shards")));
        }
        if !self.stream.peer_certificate().is_some_and(|certificate| tls::names_node(certificate, peer)) {
            return Err(io::Error::other(format!("it claims to be {peer}, and has another's certificate")));
        }
        Ok(theirs)
    }
}
