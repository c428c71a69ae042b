//! Turns sockets into links: the TLS handshake, the greeting, and pairing a link's two connections.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry};
use slab::Slab;
use tidewater_config::tls::NodeTls;
use tidewater_config::{ClusterFile, Members, tls};
use tidewater_policy::occupancy::Occupancy;
use tidewater_types::client::{append_frame, split_frame};
use tidewater_types::{Digest, Micros, NodeId, release};

use crate::admission::{Admission, Credentials, Incumbent, Refusal};
use crate::poller::{BOTH_WAYS, Owner};
use crate::versions::Versions;
use crate::{Readiness, TlsStream, mono_us, socket};

pub(crate) const MAX_GREETING_BYTES: usize = 256;
/// The answer to a follower's greeting is followed by the [`Members`], of about ten bytes a node.
const MAX_ANSWER_BYTES: usize = 1 << 20;
/// Beyond this many callers without a link, the address with the most loses its oldest. So silent ones keep no peer out.
const MAX_CALLERS: usize = 4096;
const ACCEPTS_PER_TURN: usize = 64;
const ACCEPT_AGAIN_US: Micros = 5_000;
const PATIENCE_US: Micros = 3_000_000;
/// How the handshake of a [survey](crate::survey) ends, which is no cause for a warning.
const SURVEYED: ErrorKind = ErrorKind::Unsupported;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Hello {
    pub versions: Versions,
    venue: Digest,
    pub from: Credentials,
    /// Why the end that was dialled will not have the link.
    refusal: Option<Refusal>,
    /// The dialler's random name for the pair of connections. The other end sends 0.
    link: u64,
    /// Whether this is the pair's bulk connection.
    bulk: bool,
}

impl Hello {
    /// A node exits when it is told that its release is too old. But a restore that this node has missed may have undone the
    /// upgrade, and only replicas are in its epoch before that trades. So the others are told only by a history that trades.
    fn may_wrongly_stop(&self, mut caller: &[u8]) -> bool {
        let would_stop =
            |it: Self| it.versions.newest < self.versions.oldest && it.from.node.replica().is_none();
        !self.from.lineage.is_live && Self::deserialize(&mut caller).is_ok_and(would_stop)
    }
}

/// What later releases add to their greetings, and this one passes over. The stand-in for the next has such a field.
struct LaterFields;

impl BorshSerialize for LaterFields {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if release::plays_next() { release::version().serialize(writer) } else { Ok(()) }
    }
}

struct Handshake {
    stream: TlsStream,
    deadline_us: Micros,
    /// Where it came from, if it was accepted.
    caller: Option<IpAddr>,
    /// The peer that was dialled, and what it was told. `None` if the connection was accepted.
    dialled: Option<(NodeId, Hello)>,
    /// Set once the other end has proved who it is: that peer, and the dialler's greeting.
    greeted: Option<(Credentials, Hello)>,
}

pub(crate) enum Finished {
    /// The urgent connection, then the bulk one.
    Pair {
        peer: Credentials,
        dialled: bool,
        streams: Box<[TlsStream; 2]>,
    },
    DialFailed(NodeId, io::Error),
}

pub(crate) struct Handshakes {
    pub admission: Admission,
    venue: Digest,
    pub tls: Arc<NodeTls>,
    listener: Option<TcpListener>,
    /// When to accept next, if callers may be waiting.
    accept_at_us: Option<Micros>,
    /// The deadline and the slot of each greeting that was accepted.
    callers: Occupancy<IpAddr, (Micros, usize)>,
    greetings: Slab<Handshake>,
    /// Logged once, however often it repeats.
    last_refusal: String,
}

impl Handshakes {
    pub(crate) fn new(
        cluster: &ClusterFile,
        me: NodeId,
        tls: Arc<NodeTls>,
        registry: &Registry,
    ) -> io::Result<Self> {
        let mut listener = cluster
            .peer_address(me)
            .map(|address| socket::listen(cluster.listen_address(address, true)?))
            .transpose()?;
        if let Some(listener) = &mut listener {
            registry.register(listener, Owner::Listener.token(), Interest::READABLE)?;
        }
        let (admission, venue) = (Admission::new(cluster, me, mono_us()), cluster.venue_id());
        let (callers, greetings, last_refusal) = Default::default();
        Ok(Self { admission, venue, tls, listener, accept_at_us: None, callers, greetings, last_refusal })
    }

    pub(crate) fn listening_address(&self) -> Option<SocketAddr> {
        self.listener.as_ref()?.local_addr().ok()
    }

    fn hello(&self, now_us: Micros) -> Hello {
        let from = self.admission.credentials(now_us);
        Hello {
            versions: self.admission.versions,
            venue: self.venue,
            from,
            refusal: None,
            link: 0,
            bulk: false,
        }
    }

    pub(crate) fn notice_caller(&mut self) {
        self.accept_at_us = Some(0);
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
            socket::tolerate_loss(&socket);
            let stream = TlsStream::connect(socket, self.tls.client.clone(), tls::node_name(peer))?;
            self.begin(
                stream,
                None,
                Some((peer, Hello { link, bulk, ..self.hello(now_us) })),
                registry,
                now_us,
            )?;
        }
        Ok(())
    }

    /// Gives up every dial of `peer` that is under way.
    pub(crate) fn abandon(&mut self, peer: NodeId) {
        self.greetings.retain(|_, greeting| greeting.dialled.is_none_or(|(dialled, _)| dialled != peer));
    }

    pub(crate) fn deadline_us(&self) -> Micros {
        let due = |greeting: &Handshake| {
            if greeting.greeted.is_none() && greeting.stream.is_readable() { 0 } else { greeting.deadline_us }
        };
        self.greetings
            .iter()
            .map(|(_, greeting)| due(greeting))
            .chain(self.accept_at_us)
            .min()
            .unwrap_or(Micros::MAX)
    }

    /// `incumbent` gives the process that holds a peer's link.
    pub(crate) fn poll(
        &mut self,
        registry: &Registry,
        now_us: Micros,
        incumbent: impl Fn(NodeId) -> Option<Incumbent>,
    ) -> Vec<Finished> {
        if self.accept_at_us.is_some_and(|at_us| now_us >= at_us)
            && let Err(error) = self.accept(registry, now_us)
        {
            // Such as too many open files.
            self.accept_at_us = Some(now_us + ACCEPT_AGAIN_US);
            self.refuse(&error);
        }
        let mut results = Vec::new();
        let slots: Vec<usize> = self.greetings.iter().map(|(slot, _)| slot).collect();
        for slot in slots {
            let mine = self.hello(now_us);
            let Some(greeting) = self.greetings.get_mut(slot) else { continue };
            match greeting.advance(mine, &mut self.admission, &incumbent, now_us) {
                Ok(()) => results.extend(self.pair(slot)),
                Err(error) => match self.take(slot).dialled {
                    Some((peer, _)) => {
                        self.abandon(peer);
                        results.push(Finished::DialFailed(peer, error));
                    }
                    None => self.refuse(&error),
                },
            }
        }
        results
    }

    fn accept(&mut self, registry: &Registry, now_us: Micros) -> io::Result<()> {
        for _ in 0..ACCEPTS_PER_TURN {
            let (socket, address) =
                match self.listener.as_ref().expect("only a listener has callers").accept() {
                    Err(error) if error.kind() == ErrorKind::WouldBlock => {
                        self.accept_at_us = None;
                        break;
                    }
                    accepted => accepted?,
                };
            if self.callers.total() >= MAX_CALLERS
                && let Some(&(_, oldest)) = self.callers.of_largest_above(0).and_then(|slots| slots.first())
            {
                self.take(oldest);
            }
            socket::detect_silence(&socket)?;
            socket::tolerate_loss(&socket);
            let stream = TlsStream::accept(socket, self.tls.server.clone())?;
            self.begin(stream, Some(socket::network(address.ip())), None, registry, now_us)?;
        }
        Ok(())
    }

    fn take(&mut self, slot: usize) -> Handshake {
        let greeting = self.greetings.remove(slot);
        greeting.caller.inspect(|&caller| _ = self.callers.remove(caller, (greeting.deadline_us, slot)));
        greeting
    }

    fn begin(
        &mut self,
        mut stream: TlsStream,
        caller: Option<IpAddr>,
        dialled: Option<(NodeId, Hello)>,
        registry: &Registry,
        now_us: Micros,
    ) -> io::Result<()> {
        if let Some((_, hello)) = &dialled {
            append_frame(stream.outbound(), &(hello, None::<Members>, LaterFields));
        }
        let entry = self.greetings.vacant_entry();
        registry.register(&mut stream, Owner::Handshake(entry.key()).token(), BOTH_WAYS)?;
        let deadline_us = now_us + PATIENCE_US;
        caller.inspect(|&caller| self.callers.insert(caller, (deadline_us, entry.key())));
        entry.insert(Handshake { stream, deadline_us, caller, dialled, greeted: None });
        Ok(())
    }

    /// Takes out the connection in `slot` and its sibling, if both have been greeted.
    fn pair(&mut self, slot: usize) -> Option<Finished> {
        let (peer, hello) = self.greetings[slot].greeted?;
        let is_sibling = |(other, its): (Credentials, Hello)| {
            other.node == peer.node && its.link == hello.link && its.bulk != hello.bulk
        };
        let (sibling, _) =
            self.greetings.iter().find(|(_, greeting)| greeting.greeted.is_some_and(is_sibling))?;
        let dialled = self.greetings[slot].dialled.is_some();
        let slots = if hello.bulk { [sibling, slot] } else { [slot, sibling] };
        Some(Finished::Pair { peer, dialled, streams: Box::new(slots.map(|slot| self.take(slot).stream)) })
    }

    fn refuse(&mut self, error: &io::Error) {
        let refusal = error.to_string();
        if refusal != self.last_refusal && error.kind() != SURVEYED {
            tracing::warn!(%error, "an incoming connection did not become a link");
            self.last_refusal = refusal;
        }
    }
}

impl Handshake {
    fn advance(
        &mut self,
        mine: Hello,
        admission: &mut Admission,
        incumbent: impl Fn(NodeId) -> Option<Incumbent>,
        now_us: Micros,
    ) -> io::Result<()> {
        if now_us >= self.deadline_us {
            return Err(io::Error::new(ErrorKind::TimedOut, "the handshake timed out"));
        }
        if self.greeted.is_some() {
            return Ok(());
        }
        let open = self.stream.receive().and_then(|()| self.stream.flush());
        let mut bytes = self.stream.received();
        let most = if self.dialled.is_some() { MAX_ANSWER_BYTES } else { MAX_GREETING_BYTES };
        let Some(frame) = split_frame(&mut bytes, most).map_err(io::Error::other)? else {
            return open;
        };
        // An earlier release would take an answer for a link, unless it says that the venue's upgrade is final.
        let would_mislead = mine.versions.may_meet_old_rules(frame) && !mine.versions.is_proven();
        let is_answered = self.dialled.is_none() && !mine.may_wrongly_stop(frame) && !would_mislead;
        let (theirs, used) =
            (self.identify(frame, &mine, admission), self.stream.received().len() - bytes.len());
        let (theirs, members) =
            theirs.map_or_else(|error| (Err(error), None), |(hello, members)| (Ok(hello), members));
        // Whoever answers at the address that was dialled is no duplicate.
        let refusal = theirs.as_ref().ok().and_then(|theirs| {
            let incumbent = incumbent(theirs.from.node).filter(|_| self.dialled.is_none());
            admission.judge(&theirs.from, incumbent, now_us).err()
        });
        if is_answered {
            // It is sent whatever the verdict, so that both ends can log a mismatch.
            let is_fed = refusal.is_none()
                && theirs
                    .as_ref()
                    .is_ok_and(|it| matches!(it.from.node, NodeId::Follower(_) | NodeId::Relay(_)));
            let members = is_fed.then(|| admission.newest_members());
            append_frame(self.stream.outbound(), &(Hello { refusal, ..mine }, members, LaterFields));
            self.stream.flush()?;
        }
        let theirs = theirs?;
        let peer = theirs.from.node;
        match (refusal, theirs.refusal.filter(|_| self.dialled.is_some())) {
            (Some(Refusal::OtherEpoch), _) => {
                let (epoch, own) = (theirs.from.lineage.epoch, mine.from.lineage.epoch);
                let other = if epoch == own { " of another restore or forced start" } else { "" };
                return Err(io::Error::other(format!(
                    "{peer} is in epoch {epoch}{other}, and this node in {own}"
                )));
            }
            (Some(refusal), _) => return Err(io::Error::other(format!("{peer} is shut out: {refusal}"))),
            (None, Some(refusal)) => {
                admission.note_refusal(peer, refusal, now_us);
                return Err(io::Error::other(format!("it shuts this node out: {refusal}")));
            }
            (None, None) => {}
        }
        members
            .filter(|_| self.dialled.is_some())
            .into_iter()
            .for_each(|members| admission.hear_members(members));
        self.stream.consume(used);
        self.greeted = Some((theirs.from, self.dialled.map_or(theirs, |(_, hello)| hello)));
        open
    }

    /// Reads a greeting, and holds it against the certificate.
    fn identify(
        &self,
        frame: &[u8],
        mine: &Hello,
        admission: &mut Admission,
    ) -> io::Result<(Hello, Option<Members>)> {
        let version = match mine.versions.agree(frame) {
            _ if Versions::try_from_slice(frame).is_ok_and(|it| it == Versions::NONE) => {
                return Err(SURVEYED.into());
            }
            Err(error) if !Versions::can_read(frame) => return Err(error),
            version => version,
        };
        let (mut theirs, members) = <(Hello, _)>::deserialize(&mut &frame[..])?;
        let Credentials { node: peer, generation, .. } = theirs.from;
        if theirs.venue != mine.venue {
            return Err(io::Error::other(format!(
                "{peer}'s cluster file is of a venue that began with other genesis keys or shards"
            )));
        }
        let is_named = self.stream.peer_certificate().is_some_and(|it| tls::names_node(it, peer, generation));
        if !is_named || self.dialled.is_some_and(|(dialled, _)| dialled != peer) {
            return Err(io::Error::other(format!("it claims to be {peer}, and has another's certificate")));
        }
        if mine.versions.may_meet_old_rules(frame) {
            admission.note_old_rules(&theirs.from);
            return Err(io::Error::other(format!(
                "{peer} runs an earlier release, and is not known to have left the rules of 0.4.0 behind"
            )));
        }
        theirs.from.version = version.inspect_err(|_| match mine.versions.are_retired_by(frame) {
            true => admission.note_too_old(&theirs.from, self.dialled.is_some()),
            false => admission.note_retired(&theirs.from),
        })?;
        Ok((theirs, members))
    }
}
