//! Clients' sockets. Reading and writing each have a few queues, and each queue has a share of a turn's time. So no noisy
//! connection, crowd of feeds or flood over many sockets keeps a quiet sender waiting, and no crowd of quiet ones a maker.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use crossbeam_channel::Receiver;
use foldhash::{HashMap, HashSet};
use mio::net::TcpListener;
use mio::{Interest, Registry, Token};
use rustls::ServerConfig;
use tidewater_gateway::{ConnectionId, Gateway, ReadThrough};
use tidewater_net::{Readiness, TlsStream, Wake};
use tidewater_types::client::{Reply, Update, Verdict};
use tidewater_types::machine::Now;
use tidewater_types::{Class, Micros, Refusal};

use super::pressure::{Behind, Pressure};
use super::timed_replies::TimedReplies;
use super::unread::{self, Unread};
use super::{acceptor, backends};

/// One read: about 350 cancels.
pub const READ_BYTES: usize = 16 * 1024;
const FIRST: usize = 0;
const SECOND: usize = 1;
/// The queue of connections that have had a copy throttled in the last [`THROTTLED_US`].
const THROTTLED: usize = 2;
const THROTTLED_US: Micros = 200_000;
/// The queue of connections that either side has ended. Closing one costs as much as several replies.
const ENDING: usize = 3;
/// The queue of connections that read with no login. Anybody can open thousands.
const VISITORS: usize = 4;
/// The queue of connections that were in the first with more than [`BULKY_BYTES`] to write.
const BULKY: usize = 5;
const BULKY_BYTES: usize = 2048;
/// The queue of throttled connections with only more throttles to write. Those wait this long to share a packet, which costs as
/// much as thirty of them, unless a full read's worth has gathered.
const GATHERING: usize = 6;
const GATHERING_US: Micros = 4_000;
const QUEUES: usize = 7;
/// The longest that one turn spends on each queue, though it serves at least one connection of each. A quiet message takes
/// twice as long to answer as to read, and a busy connection's take three times as long in all as to read. So when both have
/// more than the gateway can do, each gets about half of it.
const READ_SHARES_US: [(usize, Micros); 5] =
    [(FIRST, 1_000), (SECOND, 800), (THROTTLED, 300), (ENDING, 100), (VISITORS, 100)];
const WRITE_SHARES_US: [(usize, Micros); 6] =
    [(FIRST, 1_500), (BULKY, 1_000), (SECOND, 200), (THROTTLED, 500), (ENDING, 300), (VISITORS, 200)];
const ARRIVALS_PER_TURN: usize = 16;

/// With this much unsent, a connection's feeds pause.
pub(super) const CONGESTED_BYTES: usize = 256 * 1024;
/// With this much unsent, besides its one largest reply, a connection is closed.
pub(super) const MAX_BACKLOG_BYTES: usize = 16 << 20;
/// With this much unsent in all, every congested connection is closed.
pub(super) const MAX_TOTAL_BACKLOG_BYTES: usize = 512 << 20;
/// A connection whose socket takes nothing for this long is closed.
const STUCK_US: Micros = 15_000_000;
/// How long a client has to read its `Goodbye`. Closing with its input unread would destroy that.
const LINGER_US: Micros = 3_000_000;
const REVIEW_EVERY_US: Micros = 100_000;
const CLOSES_PER_REVIEW: usize = 128;
/// A connection is closed if this time passes before it is read to its end, or for as much as both ends'
/// kernels may hold. Asking this one how much waits would miss all that waits at the client.
const UNREAD_US: Micros = 4_000_000;
const BUFFERED_BYTES: usize = 8 << 20;
/// More time than this between reviews was a pause of this process, which says nothing of the client.
const LONGEST_TURN_US: Micros = 1_000_000;

/// Queues of connections, each with the time when it joined. They are served in order, and none is ever starved.
type Turns = [VecDeque<(ConnectionId, Micros)>; QUEUES];

struct Client {
    stream: TlsStream,
    awaits_read: bool,
    /// What may be left of the input that a review found waiting, and how long it has waited since.
    unread: Option<(usize, Micros)>,
    arrivals: Unread,
    timed: TimedReplies,
    awaits_write: [bool; QUEUES],
    throttled_until_us: Micros,
    /// Unknown until it logs in, or is answered without having done so.
    is_visitor: Option<bool>,
    ending: bool,
    congested: bool,
    /// The longest reply since the backlog was last empty.
    largest_bytes: usize,
    /// When the socket last took something.
    wrote_us: Micros,
    /// Set once it has been sent a `Goodbye`.
    close_at_us: Option<Micros>,
}

impl Client {
    /// `usual`, unless the connection is ending, being throttled, or a visitor's that is not filling up.
    fn queue(&self, now_us: Micros, usual: usize) -> usize {
        if self.ending {
            ENDING
        } else if now_us < self.throttled_until_us {
            THROTTLED
        } else if self.is_visitor == Some(true) && self.stream.backlog_bytes() < CONGESTED_BYTES {
            VISITORS
        } else {
            usual
        }
    }

    fn queue_write(&mut self, now_us: Micros, id: ConnectionId, usual: usize, writers: &mut Turns) {
        self.join(now_us, id, self.queue(now_us, usual), writers);
    }

    fn join(&mut self, now_us: Micros, id: ConnectionId, queue: usize, writers: &mut Turns) {
        if !std::mem::replace(&mut self.awaits_write[queue], true) {
            writers[queue].push_back((id, now_us));
        }
    }
}

pub struct Sockets {
    arrivals: Receiver<TlsStream>,
    admitted: u64,
    clients: HashMap<ConnectionId, Client>,
    /// Those that have just become readable, then those that one read did not empty.
    readers: Turns,
    /// Those with an answer or a header to send, then those with only other feeds or old backlog.
    writers: Turns,
    /// Those with a full socket, or that are closing.
    watched: HashSet<ConnectionId>,
    review_at_us: Micros,
    pressure: Pressure,
}

impl Sockets {
    pub fn open(
        listener: TcpListener,
        tls: Arc<ServerConfig>,
        wake: Wake,
        least_outage_us: Micros,
    ) -> io::Result<Self> {
        let (pressure, (door, arrivals)) =
            (Pressure::default(), crossbeam_channel::bounded(backends::MAX_ARRIVALS));
        acceptor::spawn(
            listener,
            tls,
            backends::Binary { arrivals: door, wake, behind: pressure.behind.clone() },
            least_outage_us,
        )?;
        Ok(Self {
            arrivals,
            admitted: 0,
            clients: HashMap::default(),
            readers: Turns::default(),
            writers: Turns::default(),
            watched: HashSet::default(),
            review_at_us: 0,
            pressure,
        })
    }

    pub fn behind(&self) -> Behind {
        self.pressure.behind.clone()
    }

    pub fn admit(&mut self, now: Now, registry: &Registry, gateway: &mut Gateway) {
        for mut stream in self.arrivals.try_iter().take(ARRIVALS_PER_TURN) {
            self.admitted += 1;
            let (id, token) = (ConnectionId(self.admitted), Token(self.admitted as usize));
            if let Err(error) = registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)
            {
                tracing::warn!(%error, "cannot take on a client");
                continue;
            }
            let mut arrivals = Unread::default();
            arrivals.notice(now.mono_us, now.mono_us);
            let client = Client {
                stream,
                awaits_read: true,
                unread: None,
                arrivals,
                timed: TimedReplies::default(),
                awaits_write: [false; QUEUES],
                is_visitor: None,
                throttled_until_us: 0,
                ending: false,
                congested: false,
                largest_bytes: 0,
                wrote_us: now.mono_us,
                close_at_us: None,
            };
            self.clients.insert(id, client);
            // Requests may have come in with the end of the handshake.
            self.readers[FIRST].push_back((id, now.mono_us));
            gateway.open(now, id);
        }
    }

    /// What is `ready` became so after `since_us`.
    pub fn notice(&mut self, now: Now, since_us: Micros, ready: &[Readiness]) {
        for &readiness in ready {
            let id = ConnectionId(readiness.token.0 as u64);
            let Some(client) = self.clients.get_mut(&id) else { continue };
            let was_blocked = client.stream.is_blocked();
            client.stream.notice(readiness);
            client.ending |= readiness.closed;
            if client.stream.is_readable() && !std::mem::replace(&mut client.awaits_read, true) {
                client.arrivals.notice(since_us, now.mono_us);
                self.readers[client.queue(now.mono_us, FIRST)].push_back((id, now.mono_us));
            }
            if was_blocked && client.stream.can_flush() {
                client.queue_write(now.mono_us, id, SECOND, &mut self.writers);
            }
        }
    }

    /// Says whether input is left.
    pub fn read(&mut self, now: Now, mut clock: impl FnMut() -> Micros, gateway: &mut Gateway) -> bool {
        let mut at_us = clock();
        for (queue, share_us) in READ_SHARES_US {
            let until_us = at_us + share_us;
            while at_us < until_us
                && let Some((id, _)) = self.readers[queue].pop_front()
            {
                if queue == FIRST && self.clients.get(&id).is_some_and(|client| client.ending) {
                    self.readers[ENDING].push_back((id, now.mono_us));
                    continue;
                }
                self.prefetch_next(&self.readers[queue]);
                self.read_one(now, id, gateway);
                at_us = clock();
            }
        }
        gateway.set_unread_us(None);
        self.readers.iter().any(|queue| !queue.is_empty())
    }

    /// Its session then loads during the system call of the one before it.
    fn prefetch_next(&self, queue: &VecDeque<(ConnectionId, Micros)>) {
        queue.front().and_then(|(id, _)| self.clients.get(id)).inspect(|next| next.stream.prefetch());
    }

    /// When the oldest input that waits may have come. A full gateway's queues are seldom empty, however quickly they move.
    pub fn read_through(&self, gateway: &mut Gateway) -> ReadThrough {
        let since_us = |(id, _): &(ConnectionId, Micros)| Some(self.clients.get(id)?.arrivals.since_us());
        let busy = self.readers[SECOND].iter().filter(|&&(id, _)| gateway.is_busy(id));
        ReadThrough {
            quiet_us: self.readers[FIRST].iter().find_map(since_us).unwrap_or(Micros::MAX),
            busy_us: busy.filter_map(since_us).min().unwrap_or(Micros::MAX),
        }
    }

    fn read_one(&mut self, now: Now, id: ConnectionId, gateway: &mut Gateway) {
        let Some(client) = self.clients.get_mut(&id) else { return };
        let result = client.stream.receive_at_most(READ_BYTES);
        let received = client.stream.received();
        let (read_bytes, waiting_bytes) = match client.stream.is_readable() {
            true => (READ_BYTES, unread::waiting_bytes(&client.stream)),
            false => (received.len(), 0),
        };
        let came_us = client.arrivals.read(now.mono_us, read_bytes, waiting_bytes);
        gateway.set_unread_us(Some(now.mono_us.saturating_sub(came_us)));
        let used = match client.close_at_us {
            Some(_) => received.len(),
            None => gateway.handle_bytes(now, id, received),
        };
        client.stream.consume(used);
        client.awaits_read = client.stream.is_readable();
        let left = |(bytes, span_us): (usize, Micros)| Some((bytes.checked_sub(READ_BYTES)?, span_us));
        client.unread = client.unread.filter(|_| client.awaits_read).and_then(left);
        if result.is_err() {
            if client.stream.backlog_bytes() == 0 {
                client.stream.end_output();
                // The client may have gone already.
                client.stream.flush_chunk().ok();
            }
            self.close(id, gateway);
        } else if client.awaits_read {
            self.readers[client.queue(now.mono_us, SECOND)].push_back((id, now.mono_us));
        }
    }

    fn close(&mut self, id: ConnectionId, gateway: &mut Gateway) {
        self.clients.remove(&id);
        gateway.close(id);
    }

    pub fn send(&mut self, now: Now, id: ConnectionId, reply: &Reply) {
        let Some(client) = self.clients.get_mut(&id) else { return };
        tidewater_api::login_log::note_reply(reply, || client.stream.peer_address());
        let before_bytes = client.stream.backlog_bytes();
        reply.append_frame(client.stream.outbound());
        client.largest_bytes = client.largest_bytes.max(client.stream.backlog_bytes() - before_bytes);
        if let Reply::Goodbye { .. } = reply {
            (client.close_at_us, client.ending) = (Some(now.mono_us + LINGER_US), true);
            self.watched.insert(id);
        }
        match reply {
            Reply::Copy { verdict: Verdict::Refused(Refusal::Throttled { .. }), .. } => {
                let until_us = std::mem::replace(&mut client.throttled_until_us, now.mono_us + THROTTLED_US);
                if now.mono_us < until_us && client.stream.backlog_bytes() < READ_BYTES {
                    return client.join(now.mono_us, id, GATHERING, &mut self.writers);
                }
            }
            Reply::LoggedIn { .. } => client.is_visitor = Some(false),
            Reply::Answer { .. } | Reply::Feed { .. } | Reply::FeedEnded { .. } => {
                client.is_visitor.get_or_insert(true);
            }
            _ => {}
        }
        let can_wait =
            matches!(reply, Reply::Feed { update, .. } if !matches!(update, Update::Header { .. }));
        // One that is filling up goes first too, so that the gateway learns of it in this turn.
        let queue = if can_wait && client.stream.backlog_bytes() < CONGESTED_BYTES { SECOND } else { FIRST };
        client.queue_write(now.mono_us, id, queue, &mut self.writers);
    }

    /// Times a reply that has been [sent](Self::send), from `since_us` until its socket takes it.
    pub fn time_reply(&mut self, id: ConnectionId, class: Class, since_us: Micros) {
        if let Some(client) = self.clients.get_mut(&id) {
            client.timed.push(client.stream.backlog_bytes(), class, since_us);
        }
    }

    /// Says whether there is work for another turn.
    pub fn write(&mut self, now: Now, mut clock: impl FnMut() -> Micros, gateway: &mut Gateway) -> bool {
        while let Some((id, _)) =
            self.writers[GATHERING].pop_front_if(|(_, since_us)| now.mono_us >= *since_us + GATHERING_US)
        {
            if let Some(client) = self.clients.get_mut(&id) {
                client.awaits_write[GATHERING] = false;
                client.queue_write(now.mono_us, id, THROTTLED, &mut self.writers);
            }
        }
        let (mut more, mut at_us) = (!self.arrivals.is_empty(), clock());
        for (queue, share_us) in WRITE_SHARES_US {
            let until_us = at_us + share_us;
            while at_us < until_us
                && let Some((id, _)) = self.writers[queue].pop_front()
            {
                self.prefetch_next(&self.writers[queue]);
                let Some(client) = self.clients.get_mut(&id) else { continue };
                client.awaits_write[queue] = false;
                if queue == FIRST && (client.stream.backlog_bytes() > BULKY_BYTES || client.ending) {
                    client.queue_write(now.mono_us, id, BULKY, &mut self.writers);
                    continue;
                }
                // Its feeds may be able to go on.
                more |= client.congested;
                self.write_one(now, id, gateway);
                at_us = clock();
            }
        }
        if now.mono_us >= self.review_at_us {
            self.review_input(
                LONGEST_TURN_US.min(now.mono_us - self.review_at_us + REVIEW_EVERY_US),
                gateway,
            );
            self.review(now.mono_us, gateway);
        }
        let wait_us = |turns: &Turns| turns[FIRST].front().map_or(0, |(_, since_us)| now.mono_us - since_us);
        if self.pressure.note(now.mono_us, wait_us(&self.readers) + wait_us(&self.writers)) {
            gateway.shed_connections(|_| true);
            more = true;
        }
        more || self.has_output()
    }

    /// When the throttles that have gathered longest must be written.
    pub fn due_us(&self) -> Micros {
        self.writers[GATHERING].front().map_or(Micros::MAX, |(_, since_us)| since_us + GATHERING_US)
    }

    /// Whether any reply is due that a socket has room for.
    pub fn has_output(&self) -> bool {
        self.writers[..GATHERING].iter().any(|queue| !queue.is_empty())
    }

    /// Since when the oldest short reply has waited, such as word of a new block.
    pub fn unwritten_since_us(&self) -> Option<Micros> {
        self.writers[FIRST].front().map(|&(_, since_us)| since_us)
    }

    fn write_one(&mut self, now: Now, id: ConnectionId, gateway: &mut Gateway) {
        let client = self.clients.get_mut(&id).expect("the caller found it");
        if client.stream.can_flush() {
            client.wrote_us = now.mono_us;
        }
        let before_bytes = client.stream.backlog_bytes();
        if client.stream.flush_chunk().is_err() {
            return self.close(id, gateway);
        }
        let backlog_bytes = client.stream.backlog_bytes();
        client.timed.written(before_bytes - backlog_bytes, gateway);
        if backlog_bytes == 0 && client.close_at_us.is_some() {
            client.stream.end_output();
        }
        if client.stream.can_flush() {
            client.queue_write(now.mono_us, id, SECOND, &mut self.writers);
        } else if backlog_bytes > 0 {
            self.watched.insert(id);
        } else {
            client.largest_bytes = 0;
        }
        if client.congested != (backlog_bytes >= CONGESTED_BYTES) {
            client.congested = !client.congested;
            gateway.set_congested(id, client.congested);
        }
        if backlog_bytes > MAX_BACKLOG_BYTES + client.largest_bytes {
            gateway
                .dismiss(id, &format!("slow: {} MiB of replies were left unread", MAX_BACKLOG_BYTES >> 20));
        }
    }

    /// Dismisses those that send faster than they are read. Their copies would wait in the kernel, where
    /// no deadline reaches them, while replies to earlier ones made the connection look well.
    fn review_input(&mut self, passed_us: Micros, gateway: &mut Gateway) {
        for &(id, _) in [SECOND, THROTTLED, VISITORS].into_iter().flat_map(|queue| &self.readers[queue]) {
            let Some(client) = self.clients.get_mut(&id) else { continue };
            let (_, waited_us) = client.unread.get_or_insert((BUFFERED_BYTES, 0));
            *waited_us += passed_us;
            if *waited_us > UNREAD_US {
                gateway.dismiss(id, "busy: this connection sends faster than the gateway can read it");
            }
        }
    }

    /// Closes the connections that have lingered long enough, and dismisses those that do not read.
    fn review(&mut self, now_us: Micros, gateway: &mut Gateway) {
        self.review_at_us = now_us + REVIEW_EVERY_US;
        let watched = self.watched.iter().filter_map(|id| self.clients.get(id));
        let crowded =
            watched.map(|client| client.stream.backlog_bytes()).sum::<usize>() > MAX_TOTAL_BACKLOG_BYTES;
        let mut closes = 0..CLOSES_PER_REVIEW;
        self.watched.retain(|&id| {
            let Some(client) = self.clients.get(&id) else { return false };
            match client.close_at_us {
                Some(at_us) if now_us >= at_us && closes.next().is_some() || crowded => {
                    drop(self.clients.remove(&id))
                }
                Some(_) => {}
                None if client.stream.backlog_bytes() == 0 => return false,
                None if crowded && client.congested => {
                    gateway.dismiss(id, "slow: too many replies were left unread")
                }
                None if now_us >= client.wrote_us + STUCK_US => {
                    gateway.dismiss(id, &format!("slow: nothing was read for {} s", STUCK_US / 1_000_000));
                }
                None => {}
            }
            true
        });
    }
}
