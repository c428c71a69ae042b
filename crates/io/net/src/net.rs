//! The event loop: carries out a machine's commands, and collects what its peers send.

use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use foldhash::HashMap;
use mio::Registry;
use slab::Slab;
use tidewater_config::ClusterFile;
use tidewater_config::tls::NodeTls;
use tidewater_types::epoch::Lineage;
use tidewater_types::machine::{Command, Outbox};
use tidewater_types::peer::Message;
use tidewater_types::{Micros, NodeId, codec};

use crate::admission::Credentials;
use crate::copier::Copier;
use crate::dialler::Dialler;
use crate::emulation::{Distant, Emulation};
use crate::handshake::{Finished, Handshakes};
use crate::link::{BULK, Link, URGENT};
use crate::poller::{BOTH_WAYS, Owner, Poller};
use crate::renewal::{Renewal, UNTRUSTED};
use crate::sibling::{End, Sibling};
use crate::{Faults, News, Readiness, TlsStream, Wake, mono_us};

/// A wake-up costs far more than a message does, so a loop with many senders takes its input this many
/// times a pace.
pub const TURNS_PER_PACE: u64 = 4;
/// Much of a turn's work is the same however little has come. So a turn is drawn out to this many times its work, and to
/// twice its usual length at most.
pub const TURN_PER_WORK: u64 = 3;

#[derive(Debug, PartialEq, Eq)]
pub enum Event {
    Message(NodeId, Message),
    /// For each peer, ups and downs alternate, and its messages come only between them.
    Link {
        peer: NodeId,
        up: bool,
    },
}

/// One node's end of all its links.
pub struct Net {
    poller: Poller,
    dialler: Dialler,
    handshakes: Handshakes,
    renewal: Renewal,
    pub(crate) links: Slab<Link>,
    slots: HashMap<NodeId, usize>,
    pub(crate) copier: Copier,
    sibling: Option<Sibling>,
    emulation: Emulation,
    distant: Distant,
    events: Vec<Event>,
    ready: Vec<Readiness>,
    encoded: Vec<u8>,
    sent_bytes: u64,
    woke_us: Micros,
    pace_us: Micros,
    /// While the machine has cores to spare.
    pub quick_pace_us: Option<Micros>,
    /// It lets a part of the pace pass from one wake-up to the next, unless a deadline comes first.
    rests: bool,
    /// The last two wake-ups were within a pace. Otherwise a rest would only add one.
    is_busy: bool,
}

impl Net {
    /// Reads the node's certificate and starts to listen.
    pub fn open(cluster: &ClusterFile, me: NodeId) -> io::Result<Self> {
        let poller = Poller::new()?;
        let renewal = Renewal::new(cluster, me, poller.waker())?;
        let (handshakes, mut copier) =
            (Handshakes::new(cluster, me, renewal.tls.clone(), poller.registry())?, Copier::default());
        if let Some(address) = handshakes.listening_address() {
            copier.sockets.listen(address, poller.registry());
        }
        Ok(Self {
            dialler: Dialler::new(cluster, me, poller.waker())?,
            handshakes,
            renewal,
            copier,
            poller,
            links: Slab::new(),
            slots: HashMap::default(),
            sibling: None,
            emulation: Emulation::new(cluster, me),
            distant: Distant::default(),
            events: Vec::new(),
            ready: Vec::new(),
            encoded: Vec::new(),
            sent_bytes: 0,
            woke_us: mono_us(),
            pace_us: cluster.layout().pace_us,
            quick_pace_us: None,
            is_busy: false,
            // Most of what these get must wait for the next batch anyway.
            rests: matches!(me, NodeId::Gateway(_) | NodeId::Worker(..) | NodeId::Follower(_)),
        })
    }

    /// Has two nodes of one process reach each other through memory. One must still dial the other.
    pub fn join(&mut self, other: &mut Self) {
        let ends = [&*self, &*other].map(|net| {
            let Credentials { node, lineage, .. } = net.handshakes.admission.credentials(mono_us());
            End::new(node, lineage, net.waker())
        });
        [self.sibling, other.sibling] = Sibling::pair(ends).map(Some);
    }

    fn sibling(&mut self, peer: NodeId) -> Option<&mut Sibling> {
        self.sibling.as_mut().filter(|sibling| sibling.peer == peer)
    }

    /// For the role's own sockets, with tokens below 2^62.
    pub fn registry(&self) -> &Registry {
        self.poller.registry()
    }

    /// What the last [`Self::wait`] saw of the role's own sockets.
    pub fn ready(&self) -> &[Readiness] {
        &self.ready
    }

    pub fn waker(&self) -> Wake {
        self.poller.waker()
    }

    pub fn link_count(&self) -> usize {
        self.links.len() + usize::from(self.sibling.as_ref().is_some_and(Sibling::is_up))
    }

    pub fn is_linked(&self, peer: NodeId) -> bool {
        self.slots.contains_key(&peer)
    }

    pub fn sent_bytes(&self) -> u64 {
        self.sent_bytes
    }

    /// Greetings of replaced, removed or duplicate nodes that were turned away.
    pub fn refused_links(&self) -> u64 {
        self.handshakes.admission.refused
    }

    /// Linked peers that started with other settings in their cluster files.
    pub fn peers_with_other_settings(&self) -> usize {
        let differs = |link: &Link| self.handshakes.admission.has_other_settings(&link.holder.credentials);
        self.links.iter().filter(|(_, link)| differs(link)).count()
    }

    /// Links to other machines for which the kernel had no congestion control that tolerates loss.
    pub fn links_without_bbr(&self) -> usize {
        self.links.iter().filter(|(_, link)| link.is_slowed_by_loss).count()
    }

    /// Distant peers that this node has dialled and hears, and that no datagram reaches or leaves.
    pub fn peers_without_datagrams(&self) -> impl Iterator<Item = NodeId> {
        self.links.iter().filter(|(_, link)| link.are_datagrams_blocked()).map(|(_, link)| link.peer)
    }

    /// The bytes that it has sent in datagrams, and those that datagrams brought it before TCP did.
    pub fn datagram_bytes(&self) -> (u64, u64) {
        (self.copier.sockets.sent_bytes, self.copier.early_bytes)
    }

    /// Call it after each [`Self::wait`].
    pub fn take_news(&mut self) -> Vec<News> {
        std::mem::take(&mut self.handshakes.admission.news)
    }

    /// Ends the links to other epochs.
    pub fn set_lineage(&mut self, lineage: Lineage) {
        self.handshakes.admission.set_lineage(lineage);
        self.sibling.iter().for_each(|sibling| sibling.set_lineage(lineage));
        self.review_links(mono_us());
    }

    fn review_links(&mut self, now_us: Micros) {
        let review = |link: &Link| {
            Some((link.peer, self.handshakes.admission.review(&link.holder.credentials).err()?))
        };
        for (peer, refusal) in self.links.iter().filter_map(|(_, link)| review(link)).collect::<Vec<_>>() {
            self.close(peer, &io::Error::other(refusal), now_us);
        }
    }

    /// What new links are made with.
    pub fn tls(&self) -> &Arc<NodeTls> {
        &self.renewal.tls
    }

    /// Links that have yet to be held against new authorities.
    pub fn links_to_review(&self) -> usize {
        self.renewal.reviews_left()
    }

    fn follow_certificates(&mut self, now_us: Micros) {
        if self.renewal.renew(now_us, self.slots.keys().copied()) {
            self.handshakes.tls = self.renewal.tls.clone();
            self.handshakes.admission.news.push(News::Tls(self.renewal.tls.clone()));
        }
        while let Some(peer) = self.renewal.take_review(now_us) {
            if self.slots.get(&peer).is_some_and(|&slot| !self.renewal.trusts(self.links[slot].streams())) {
                self.close(peer, &io::Error::other(UNTRUSTED), now_us);
            }
        }
    }

    /// The followers and relays that this node feeds dial again at once, and are told the members in its greeting.
    fn pass_members_on(&mut self, now_us: Micros) {
        self.review_links(now_us);
        let fed = self
            .links
            .iter()
            .filter(|(_, link)| !link.dialled && matches!(link.peer, NodeId::Follower(_) | NodeId::Relay(_)));
        for peer in fed.map(|(_, link)| link.peer).collect::<Vec<_>>() {
            self.close(peer, &io::Error::other("the venue's members have changed"), now_us);
        }
    }

    /// When the last sleep ended.
    pub fn woke_us(&self) -> Micros {
        self.woke_us
    }

    /// A peer that is silent for less than this keeps its link against a second process with its name.
    pub fn overlook_pauses(&mut self, pause_us: Micros) {
        self.handshakes.admission.overlook_pauses(pause_us);
    }

    /// See [`Poller::unseen_since_us`].
    pub fn unseen_since_us(&self) -> Micros {
        self.poller.unseen_since_us()
    }

    /// Has no effect unless the cluster file asks for emulation.
    pub fn set_faults(&mut self, faults: Faults) {
        self.emulation.faults = faults;
        let now_us = mono_us();
        for (_, link) in &mut self.links {
            link.set_path(self.emulation.path(link.peer), now_us);
        }
    }

    /// Empties `out`, and writes that to the connections, with a little of any backlog. Then shows in `out` what the
    /// links to replicas still hold.
    pub fn execute(&mut self, out: &mut Outbox) {
        let now_us = mono_us();
        for command in out.0.drain(..) {
            match command {
                Command::Send(peer, message) if let Some(sibling) = self.sibling(peer) => {
                    sibling.send(message)
                }
                Command::Dial(peer) if let Some(sibling) = self.sibling(peer) => sibling.set_wanted(true),
                Command::HangUp(peer) if let Some(sibling) = self.sibling(peer) => sibling.set_wanted(false),
                Command::Send(peer, message) => self.send(&[peer], &message, now_us),
                Command::Multicast(peers, message) => self.send(&peers, &message, now_us),
                Command::Dial(peer) => self.dialler.want(peer, self.slots.contains_key(&peer), now_us),
                Command::HangUp(peer) => self.hang_up(peer, now_us),
                Command::Require(rules) => {
                    if self.handshakes.admission.require(rules) {
                        self.review_links(now_us);
                    }
                }
            }
        }
        self.sibling.iter_mut().for_each(Sibling::flush);
        for channel in [URGENT, BULK] {
            for (_, link) in &mut self.links {
                link.flush(channel, &mut self.copier, now_us);
            }
        }
        let queues = &mut out.queues_mut().0;
        queues.retain(|peer, _| self.slots.contains_key(peer));
        for (_, link) in &mut self.links {
            link.tend(&mut self.copier, now_us);
            if link.peer.replica().is_some() {
                queues.insert(link.peer, link.send_queues(now_us));
            } else if link.has_datagrams(now_us) {
                // Its copies go by the same readings.
                link.send_queues(now_us);
            }
        }
    }

    /// Sleeps until something happens or `deadline_us` passes, and returns what came from peers,
    /// urgent messages first. It may return early, with nothing.
    pub fn wait(&mut self, deadline_us: Micros) -> io::Result<std::vec::Drain<'_, Event>> {
        self.ready.clear();
        let deadline_us = deadline_us.min(self.emulation.limp());
        let own_us = self.deadline_us();
        // Resting outside the poller also spares each sender the cost of waking this thread.
        if own_us > 0 && self.is_busy {
            let now_us = mono_us();
            let pace_us = self.quick_pace_us.unwrap_or(self.pace_us);
            let rest_us = if self.rests { pace_us / TURNS_PER_PACE } else { 0 };
            let turn_us = (TURN_PER_WORK * (now_us - self.woke_us)).clamp(rest_us, 2 * rest_us);
            let rest_us = deadline_us.min(self.woke_us + turn_us).saturating_sub(now_us);
            thread::sleep(Duration::from_micros(rest_us));
        }
        self.poller.wait(deadline_us.min(own_us), &mut self.ready)?;
        let now_us = mono_us();
        self.is_busy = now_us < self.woke_us + self.pace_us;
        self.woke_us = now_us;
        self.distant.poll(now_us, &mut self.ready)?;
        self.ready.retain(|&readiness| {
            match Owner::of(readiness.token) {
                Owner::Role => return true,
                Owner::Alarm => {}
                Owner::Listener => self.handshakes.notice_caller(),
                Owner::Datagrams(place) => self.copier.sockets.notice(place),
                Owner::Handshake(slot) => self.handshakes.notice(slot, readiness),
                Owner::Link { slot, channel } => {
                    if let Some(link) = self.links.get_mut(slot) {
                        link.notice(channel, readiness, now_us);
                    }
                }
            }
            false
        });

        if let Some(cluster) = self.dialler.new_cluster_file() {
            self.handshakes.admission.set_cluster_file(cluster);
            self.review_links(now_us);
        }
        self.follow_certificates(now_us);
        self.connect(now_us);
        if std::mem::take(&mut self.handshakes.admission.has_new_members) {
            self.pass_members_on(now_us);
        }
        if let Some(sibling) = &self.sibling {
            sibling.receive(&mut self.events, &mut self.handshakes.admission.news);
        }
        self.copier.sockets.receive(|datagram, from| {
            if let Some(&slot) = self.copier.slots.get(&datagram.name) {
                self.links[slot].take_datagram(&datagram, from, now_us);
            }
        });
        for channel in [URGENT, BULK] {
            for (_, link) in &mut self.links {
                link.receive(channel, &mut self.copier, now_us, &mut self.events);
            }
        }
        let ended = self.links.iter_mut().filter_map(|(_, link)| Some((link.peer, link.take_end(now_us)?)));
        for (peer, reason) in ended.collect::<Vec<_>>() {
            self.close(peer, &reason, now_us);
        }
        Ok(self.events.drain(..))
    }

    fn deadline_us(&self) -> Micros {
        if !self.events.is_empty() || self.copier.sockets.is_readable() {
            return 0;
        }
        let own_us =
            self.dialler.deadline_us().min(self.handshakes.deadline_us()).min(self.distant.deadline_us());
        let own_us = own_us.min(self.renewal.deadline_us());
        self.links.iter().map(|(_, link)| link.deadline_us()).fold(own_us, Micros::min)
    }

    fn send(&mut self, peers: &[NodeId], message: &Message, now_us: Micros) {
        let channel = if message.is_bulk() { BULK } else { URGENT };
        let wait_us = if message.can_wait() { self.pace_us } else { 0 };
        self.encoded.clear();
        if peers.len() > 1 {
            codec::append(&mut self.encoded, message);
        }
        for &peer in peers {
            if let Some(sibling) = self.sibling(peer) {
                sibling.send(message.clone());
            }
            let Some(&slot) = self.slots.get(&peer) else { continue };
            let append = |outbound: &mut Vec<u8>| match peers {
                [_] => codec::append(outbound, message),
                _ => outbound.extend_from_slice(&self.encoded),
            };
            match self.links[slot].send(channel, append, now_us, wait_us) {
                Ok(length) => self.sent_bytes += length as u64,
                Err(error) => self.close(peer, &error, now_us),
            }
        }
    }

    /// Starts the dials that are due, and opens the links whose greetings are done.
    fn connect(&mut self, now_us: Micros) {
        for (peer, address) in self.dialler.poll(now_us) {
            let dialled = match self.emulation.path(peer).cut {
                true => Err(io::ErrorKind::HostUnreachable.into()),
                false => address
                    .and_then(|address| self.handshakes.dial(peer, address, self.poller.registry(), now_us)),
            };
            if let Err(error) = dialled {
                self.dialler.dial_failed(peer, &error, now_us);
            }
        }
        let incumbent = |peer| self.links[*self.slots.get(&peer)?].incumbent();
        for greeted in self.handshakes.poll(self.poller.registry(), now_us, incumbent) {
            match greeted {
                Finished::Pair { peer, dialled, streams } => {
                    if let Err(error) = self.open_link(peer, dialled, *streams, now_us) {
                        self.dialler.dial_failed(peer.node, &error, now_us);
                    }
                }
                Finished::DialFailed(peer, error) => self.dialler.dial_failed(peer, &error, now_us),
            }
        }
    }

    fn open_link(
        &mut self,
        credentials: Credentials,
        dialled: bool,
        mut streams: [TlsStream; 2],
        now_us: Micros,
    ) -> io::Result<()> {
        let peer = credentials.node;
        // The epoch, the cluster file or the authorities may have changed since the first of the two greetings.
        self.handshakes.admission.review(&credentials).map_err(io::Error::other)?;
        if !self.renewal.trusts(streams.each_ref()) {
            return Err(io::Error::other(UNTRUSTED));
        }
        let path = self.emulation.path(peer);
        if path.cut {
            return Err(io::ErrorKind::HostUnreachable.into());
        }
        let slot = self.links.vacant_key();
        for (channel, stream) in streams.iter_mut().enumerate() {
            self.poller.registry().deregister(stream)?;
            let registry = self.distant.registry(path.delay_us)?.unwrap_or(self.poller.registry());
            registry.register(stream, Owner::Link { slot, channel }.token(), BOTH_WAYS)?;
        }
        self.links.insert(Link::new(credentials, dialled, path, streams, now_us));
        if self.handshakes.admission.has_other_settings(&credentials) {
            tracing::warn!(%peer, "its cluster file has other settings");
        }
        // A peer dials again only when its end of the old link is gone.
        self.close(peer, &io::Error::other("a new link replaces it"), now_us);
        self.slots.insert(peer, slot);
        let name = self.links[slot].prepare_for_distance(&mut self.copier, self.poller.registry(), now_us);
        self.copier.slots.extend(name.map(|name| (name, slot)));
        self.dialler.link_up(peer, now_us);
        self.events.push(Event::Link { peer, up: true });
        tracing::info!(%peer, "link up");
        Ok(())
    }

    fn hang_up(&mut self, peer: NodeId, now_us: Micros) {
        self.handshakes.abandon(peer);
        let wanted = self.dialler.forget(peer);
        // If both ends wanted the link and it is the peer's, the peer still needs it.
        if self.slots.get(&peer).is_some_and(|&slot| self.links[slot].dialled || !wanted) {
            self.close(peer, &io::Error::other("this node hung up"), now_us);
        }
    }

    fn close(&mut self, peer: NodeId, reason: &io::Error, now_us: Micros) {
        let Some(slot) = self.slots.remove(&peer) else { return };
        if let Some(name) = self.links.remove(slot).name() {
            self.copier.slots.remove(&name);
        }
        self.copier.redundancy.forget(&peer);
        // An emulated handshake is instant, so the redial waits out the three round trips of a real one.
        self.dialler.link_down(peer, now_us + 6 * self.emulation.path(peer).delay_us);
        self.events.push(Event::Link { peer, up: false });
        tracing::info!(%peer, %reason, "link down");
    }
}
