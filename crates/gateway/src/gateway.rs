//! Joins the parts: hands each input to the part that it concerns, and polls them in order.

use std::vec::Drain;

use tidewater_types::client::{
    CertificateHash, MAX_REQUEST_BYTES, PROTOCOL_VERSION, Reply, Request, Verdict, login_message,
    mint_message, split_frame,
};
use tidewater_types::machine::{Halt, Machine, Now, Outbox, Status};
use tidewater_types::peer::{Decline, Message, Notice, ToExecutor, ToGateway};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::venue::Layout;
use tidewater_types::{
    Action, Fate, FollowerId, GatewayId, Height, HolderId, Micros, NodeId, PublicKey, Refusal, ReplicaId,
    SenderId, UnixMillis,
};

use crate::copies::{Context, Copies};
use crate::feeds::{self, Feeds};
use crate::jobs::{Claim, Finding, Purpose};
use crate::limits::QUIET_PENDING;
use crate::logins::{self, Logins};
use crate::marks::Marks;
use crate::pending::{Pending, Ticket};
use crate::queries::{Queries, Question, Waiter};
use crate::routes::Routes;
use crate::sessions::Sessions;
use crate::signatures::Signatures;
use crate::venue::Venue;
use crate::{ConnectionId, Done, Job};

/// The longest time between two polls, and so the grain of every timeout.
const TICK_US: Micros = 5_000;
/// A longer time between two polls means that this process was paused or starved.
const PAUSED_US: Micros = 30_000;

pub struct Gateway {
    id: GatewayId,
    certificate: CertificateHash,
    random: blake3::OutputReader,
    polled_us: Option<Micros>,
    venue: Venue,
    routes: Routes,
    /// The executor that has been asked to shadow the one in use.
    shadow: Option<NodeId>,
    sessions: Sessions,
    signatures: Signatures,
    logins: Logins,
    copies: Copies,
    marks: Marks,
    queries: Queries,
    feeds: Feeds,
    jobs: Vec<Job>,
    moves_total: u64,
}

impl Gateway {
    /// `seed` must be secret and new for each run: login challenges come from it.
    pub fn new(
        id: GatewayId,
        home: ReplicaId,
        follower: Option<FollowerId>,
        layout: Layout,
        certificate: CertificateHash,
        seed: [u8; 32],
    ) -> Self {
        let mut random = blake3::Hasher::new_keyed(&seed).finalize_xof();
        let [hash_seed, ticket_seed, query_seed] = [(); 3].map(|()| u64::from_le_bytes(draw(&mut random)));
        Self {
            id,
            certificate,
            random,
            polled_us: None,
            venue: Venue::new(&layout),
            routes: Routes::new(home, follower, &layout),
            shadow: None,
            sessions: Sessions::default(),
            signatures: Signatures::default(),
            logins: Logins::default(),
            copies: Copies::new(layout.shards, Pending::new(hash_seed, ticket_seed)),
            marks: Marks::default(),
            queries: Queries::new(query_seed),
            feeds: Feeds::default(),
            jobs: Vec::new(),
            moves_total: 0,
        }
    }

    pub fn open(&mut self, now: Now, connection: ConnectionId) {
        let challenge = draw(&mut self.random);
        self.sessions.open(now.mono_us, connection, challenge);
        let (time, height) = (self.time(now), self.venue.published());
        let hello = Reply::Hello { version: PROTOCOL_VERSION, gateway: self.id, challenge, time, height };
        self.sessions.reply(connection, hello);
    }

    /// The client has gone. Its copies go on, and their verdicts are dropped.
    pub fn close(&mut self, connection: ConnectionId) {
        self.sessions.close(connection);
    }

    /// Closes a connection with a `Goodbye`.
    pub fn dismiss(&mut self, connection: ConnectionId, reason: &str) {
        self.sessions.dismiss(connection, reason);
    }

    /// Handles every whole frame in `bytes`, and returns how many bytes it used.
    pub fn handle_bytes(&mut self, now: Now, connection: ConnectionId, bytes: &[u8]) -> usize {
        let mut rest = bytes;
        let fault = loop {
            match split_frame(&mut rest, MAX_REQUEST_BYTES) {
                Ok(None) => return bytes.len() - rest.len(),
                Ok(Some(frame)) => match borsh::from_slice(frame) {
                    Ok(request) => self.handle_request(now, connection, request),
                    Err(error) => break format!("invalid: a frame is not a request: {error}"),
                },
                Err(too_long) => break format!("invalid: {too_long}"),
            }
        };
        self.sessions.dismiss(connection, fault);
        bytes.len()
    }

    pub fn handle_request(&mut self, now: Now, connection: ConnectionId, request: Request) {
        let Some(session) = self.sessions.get(connection) else { return };
        session.heard_us = now.mono_us;
        match request {
            Request::Submit { id, ref entry }
                if let Action::MintAgent { public_key, proof } = &entry.action =>
            {
                let (public_key, signature, message) = (*public_key, **proof, mint_message(entry.sender));
                let purpose = Purpose::Mint { id, entry: Box::new(entry.clone()) };
                let claim = Claim { connection, purpose, public_key, message, signature };
                self.signatures.push(claim, &mut self.sessions);
            }
            Request::Submit { id, entry } => {
                let (copies, mut cx) = self.copies(now);
                copies.submit(connection, id, entry, &mut cx);
            }
            Request::Login { version: PROTOCOL_VERSION, public_key, signature } => {
                let message = login_message(&session.challenge, self.certificate);
                if logins::begin(connection, public_key, &mut self.sessions) {
                    let claim = Claim { connection, purpose: Purpose::Login, public_key, message, signature };
                    self.signatures.push(claim, &mut self.sessions);
                }
            }
            Request::Login { version, public_key, .. } => {
                let reason = format!("this gateway speaks version {PROTOCOL_VERSION}, not {version}");
                self.sessions.reply(connection, Reply::LoginFailed { public_key, reason });
            }
            Request::Query { id, asker, query } => match self.allow(now, connection, asker, Some(&query)) {
                Ok(holder) => {
                    let waiter = Waiter::Client { connection, id };
                    self.queries.ask(now.mono_us, Question { waiter, asker, holder, query });
                }
                Err(error) => {
                    self.sessions.reply(connection, Reply::Answer { id, answer: Answer::Error(error) })
                }
            },
            Request::Subscribe { id, asker, topic, from } => {
                let subscribed = self.allow(now, connection, asker, None).and_then(|holder| {
                    let (feeds, mut cx) = self.feeds(now);
                    feeds.subscribe(feeds::Interest { connection, id, asker, holder, topic, from }, &mut cx)
                });
                if let Err(reason) = subscribed {
                    let next = from.unwrap_or_default();
                    self.sessions.reply(connection, Reply::FeedEnded { id, next, reason });
                }
            }
            Request::Unsubscribe { id } => self.feeds.unsubscribe(connection, id),
            Request::Ping { id } => {
                let (time, height) = (self.time(now), self.venue.published());
                self.sessions.reply(connection, Reply::Pong { id, time, height });
            }
        }
    }

    /// Logs in a sender whose signature the caller has checked itself.
    pub fn vouch(&mut self, now: Now, connection: ConnectionId, public_key: PublicKey) {
        if logins::begin(connection, public_key, &mut self.sessions) {
            self.logins.proved(now.mono_us, connection, public_key, &mut self.sessions);
        }
    }

    /// Says whether a client has much left to read. While it has, its feeds pause and its queries fail.
    pub fn set_congested(&mut self, connection: ConnectionId, congested: bool) {
        if let Some(session) = self.sessions.get(connection) {
            session.congested = congested;
            if !congested {
                self.feeds.resume(connection);
            }
        }
    }

    /// Whether a connection has many copies on their way through the venue.
    pub fn is_busy(&mut self, connection: ConnectionId) -> bool {
        self.sessions.get(connection).is_some_and(|session| session.pending >= QUIET_PENDING)
    }

    /// Says that all that quiet clients had sent by `at_us` has been handed over, and whether busy ones
    /// have input `left`. Marks wait for it. A driver whose clients never wait for it needs neither this
    /// nor [`Self::set_output_written`]; any other calls both as often as it can.
    pub fn set_input_read(&mut self, at_us: Micros, left: bool) {
        self.marks.input_read(at_us, left);
    }

    /// Says that the replies so far were written by `at_us`. Returns when `poll` is due for a mark.
    pub fn set_output_written(&mut self, at_us: Micros) -> Option<Micros> {
        self.marks.announced(at_us);
        self.marks.due_us()
    }

    pub fn replies(&mut self) -> Drain<'_, (ConnectionId, Reply)> {
        self.sessions.replies.drain(..)
    }

    /// Every job must be run. Only a few are out at any time.
    pub fn jobs(&mut self) -> Drain<'_, Job> {
        self.jobs.drain(..)
    }

    pub fn handle_done(&mut self, now: Now, done: Done) {
        match done.0 {
            Finding::Verified(claims) => {
                self.signatures.job_done();
                claims.into_iter().for_each(|(claim, holds)| self.verified(now, claim, holds));
            }
            Finding::Indexed(height, index) => self.feeds.shelf.indexed(height, index),
        }
    }

    fn verified(&mut self, now: Now, Claim { connection, purpose, public_key, .. }: Claim, holds: bool) {
        let sessions = &mut self.sessions;
        match purpose {
            Purpose::Login if holds => self.logins.proved(now.mono_us, connection, public_key, sessions),
            Purpose::Login => {
                let reason = "the signature does not match the challenge and this gateway's certificate";
                logins::finish(connection, public_key, Err(reason), sessions);
            }
            Purpose::Mint { id, entry } if holds => {
                let (copies, mut cx) = self.copies(now);
                copies.submit(connection, id, *entry, &mut cx);
            }
            Purpose::Mint { id, .. } => {
                let reason = "the proof is not the new key's signature for this minter".to_owned();
                let verdict = Verdict::Refused(Refusal::Invalid(reason));
                sessions.reply(connection, Reply::Copy { id, arrived: self.venue.published(), verdict });
            }
        }
        if !holds {
            self.sessions.count_bad_signature(connection);
        }
    }

    /// The time to tell clients. The local clock stands in only until an executor has been heard.
    fn time(&self, now: Now) -> UnixMillis {
        self.venue.clock(now).unwrap_or(now.wall_ms)
    }

    fn copies(&mut self, now: Now) -> (&mut Copies, Context<'_>) {
        let Self { copies, venue, routes, sessions, .. } = self;
        (copies, Context { now, venue, routes, sessions })
    }

    fn feeds(&mut self, now: Now) -> (&mut Feeds, feeds::Context<'_>) {
        let Self { feeds, venue, sessions, queries, jobs, .. } = self;
        (feeds, feeds::Context { now, venue, sessions, queries, jobs })
    }

    /// Admits a query, or with `None` a subscription.
    fn allow(
        &mut self,
        now: Now,
        connection: ConnectionId,
        asker: SenderId,
        query: Option<&Query>,
    ) -> Result<HolderId, QueryError> {
        let session = self.sessions.get(connection).ok_or(QueryError::Forbidden)?;
        let holder = *session.senders.get(&asker).ok_or(QueryError::Forbidden)?;
        let allowed = !session.congested && self.queries.allow(now.mono_us, holder, query);
        allowed.then_some(holder).ok_or(QueryError::Busy)
    }

    fn answer(&mut self, now: Now, id: u64, answer: Answer) {
        let Some((waiter, source)) = self.queries.take(id) else { return };
        let (feeds, mut cx) = self.feeds(now);
        match waiter {
            Waiter::Client { connection, id } => cx.sessions.reply(connection, Reply::Answer { id, answer }),
            Waiter::Subscription(subscription) => feeds.checked(subscription, answer, &mut cx),
            Waiter::Shelf(height) => feeds.shelf.fetched(now.mono_us, height, source, answer),
        }
    }

    fn notices(&mut self, now: Now, notices: Vec<Notice>) {
        let (copies, mut cx) = self.copies(now);
        copies.noticed(&notices, &mut cx);
    }

    fn publish(&mut self, now: Now, height: Height) {
        if self.venue.publish(now, height) {
            self.marks.published(height);
            self.copies.block_published();
        }
    }

    fn review_routes(&mut self, now: Now, out: &mut Outbox) {
        for shard in 0..self.routes.workers.len() {
            let change = self.routes.workers[shard].review(now.mono_us, Height(0), out);
            let (copies, cx) = self.copies(now);
            for (worker, failure) in change.failed {
                copies.worker_failed(worker, failure, &cx);
            }
            self.moved(change.left, change.joined);
        }

        let change = self.routes.executors.review(now.mono_us, self.venue.published(), out);
        if let Some(executor) = change.left {
            out.send(executor, ToExecutor::Attach(false));
        }
        if let Some(executor) = change.joined {
            // The look-ups follow on the same connection, so no key falls between them and the notices.
            out.send(executor, ToExecutor::Attach(true));
            self.copies.executor_changed();
        }
        self.moved(change.left, change.joined);
        let shadow = self.routes.executors.standby();
        if shadow != self.shadow {
            for (executor, shadowing) in [(self.shadow, false), (shadow, true)] {
                executor.inspect(|&executor| out.send(executor, ToExecutor::Shadow(shadowing)));
            }
            self.shadow = shadow;
        }

        let change = self.routes.follower.review(now.mono_us, self.venue.published(), out);
        self.moved(change.left, change.joined);
    }

    fn moved(&mut self, left: Option<NodeId>, joined: Option<NodeId>) {
        if left != joined {
            self.queries.routes_changed(left);
            self.moves_total += u64::from(left.is_some());
        }
    }
}

fn draw<const N: usize>(random: &mut blake3::OutputReader) -> [u8; N] {
    let mut bytes = [0; N];
    random.fill(&mut bytes);
    bytes
}

impl Machine for Gateway {
    fn handle_message(&mut self, now: Now, from: NodeId, message: Message, out: &mut Outbox) {
        let (Message::Gateway(message), Some(peers)) = (message, self.routes.peers_of(from)) else { return };
        peers.heard(now.mono_us, from);
        match message {
            ToGateway::Health { healthy } => peers.set_fit(from, healthy),
            ToGateway::Declined(declines) => {
                if declines.iter().any(|(_, decline)| *decline == Decline::Unavailable) {
                    peers.set_fit(from, false);
                }
                let (copies, mut cx) = self.copies(now);
                for (ticket, decline) in declines {
                    copies.declined(from, Ticket(ticket), decline, &mut cx);
                }
            }
            ToGateway::Heartbeat { serving, height, time } => {
                peers.set_fit(from, serving);
                peers.set_height(from, height);
                self.venue.hear_time(now, time);
                if serving && self.routes.executor() == Some(from) {
                    self.publish(now, height);
                }
            }
            // What an executor has run is committed, so it holds also from one that was just left.
            ToGateway::Executed { time, notices, sealed } => {
                if let Some(header) = sealed {
                    peers.set_height(from, header.height);
                    self.feeds.shelf.put(from, header, None);
                    self.publish(now, header.height);
                }
                self.venue.hear_time(now, time);
                self.notices(now, notices);
            }
            ToGateway::Fates(mut notices) => {
                if let Some(archive) = self.routes.archive(from) {
                    let forgotten = notices.extract_if(.., |notice| notice.fate == Fate::TooOld);
                    let keys: Vec<_> = forgotten.map(|notice| (notice.sender, notice.key)).collect();
                    if !keys.is_empty() {
                        out.send(archive, ToExecutor::LookUp(keys));
                    }
                }
                self.notices(now, notices);
            }
            ToGateway::Identified { time, keys } => {
                self.marks.logged_in(now.mono_us, keys.iter().filter(|(_, known)| known.is_some()).count());
                for key in keys {
                    self.logins.identified(now, time, key, &self.venue, &mut self.sessions);
                }
            }
            ToGateway::Share { id, rates_per_s } => self.answer(now, id, Answer::Share(rates_per_s)),
            ToGateway::Answer { id, .. } if !self.queries.is_with(id, from) => {}
            ToGateway::Answer { id, answer: Answer::Fate(Fate::TooOld) }
                if self.routes.archive(from).is_some() =>
            {
                self.queries.refer(id)
            }
            ToGateway::Answer { id, answer } => self.answer(now, id, answer),
            ToGateway::Block(block) => self.feeds.shelf.streamed(from, block, out),
            ToGateway::BlocksEnded { .. } => self.feeds.shelf.stream_ended(now.mono_us, from),
        }
    }

    fn handle_link(&mut self, _now: Now, peer: NodeId, up: bool, _out: &mut Outbox) {
        if let Some(peers) = self.routes.peers_of(peer).filter(|_| !up) {
            peers.link_down(peer);
        }
    }

    fn poll(&mut self, now: Now, out: &mut Outbox) -> Result<Micros, Halt> {
        let now_us = now.mono_us;
        let gap_us = self.polled_us.replace(now_us).map_or(0, |last_us| now_us.saturating_sub(last_us));
        if gap_us > PAUSED_US {
            self.venue.excuse(now_us, gap_us);
            self.routes.all().for_each(|peers| peers.excuse(now_us, gap_us));
        }
        self.review_routes(now, out);
        self.sessions.dismiss_silent(now_us);

        let mark = self.marks.release(now_us);
        let (copies, mut cx) = self.copies(now);
        let copies_us = copies.poll(mark, &mut cx, out);

        while let Some(id) = self.queries.overdue(now_us, self.venue.outage_us) {
            self.answer(now, id, Answer::Error(QueryError::Unavailable));
        }
        self.signatures.poll(&mut self.sessions, &mut self.jobs);
        let reader = self.routes.reader();
        let (feeds, mut cx) = self.feeds(now);
        let more = feeds.poll(reader, &mut cx, out)
            | self.queries.poll(&self.routes, out)
            | self.logins.poll(now_us, self.routes.executor(), &mut self.sessions, out);

        let deadlines_us = [copies_us, self.marks.due_us(), more.then_some(now_us)];
        Ok(deadlines_us.into_iter().flatten().fold(now_us + TICK_US, Micros::min))
    }

    fn status(&self, now: Now) -> Status {
        let workers = self.routes.workers.iter().map(|peers| peers.current());
        let waiting_for = if self.routes.executor().is_none() {
            Some("an executor that is caught up".to_owned())
        } else if !self.venue.is_live(now) {
            Some("a new block, which takes a quorum".to_owned())
        } else {
            let shard = workers.clone().position(|worker| worker.is_none());
            shard.map(|shard| format!("a healthy worker of shard {shard}"))
        };
        let mut status = Status { waiting_for, ..Status::default() };
        status.add("height", &[], self.venue.published().0 as f64);
        status.add("gateway_connections", &[], self.sessions.len() as f64);
        status.add("gateway_pending_copies", &[], self.copies.len() as f64);
        status.add("gateway_pending_queries", &[], self.queries.len() as f64);
        status.add("gateway_subscriptions", &[], self.feeds.len() as f64);
        status.add("gateway_logins_total", &[], self.logins.logins_total as f64);
        status.add("gateway_goodbyes_total", &[], self.sessions.dismissed_total as f64);
        status.add("gateway_moves_total", &[], self.moves_total as f64);
        self.copies.tally.report(&mut status);
        for node in workers.chain([self.routes.executor(), self.routes.follower.current()]).flatten() {
            status.add("gateway_using", &[("peer", &node.to_string())], 1.0);
        }
        status
    }
}
