//! Joins the parts, and hands each client's request to the one that it concerns.

mod cluster;

use std::sync::Arc;
use std::{iter, vec};

use tidewater_policy::stages::Stage;
use tidewater_policy::timers::Timers;
use tidewater_types::client::{
    CertificateHash, MAX_REQUEST_BYTES, PROTOCOL_VERSION, Reply, Request, login_message, mint_message,
    split_frame,
};
use tidewater_types::login::LinkTerms;
use tidewater_types::login::Login;
use tidewater_types::machine::Now;
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::seal::Rules;
use tidewater_types::venue::{Identity, Layout};
use tidewater_types::{
    Action, Class, Entry, FollowerId, GatewayId, Height, Micros, NodeId, PublicKey, Refusal, ReplicaId,
    SenderId, UnixMillis,
};

use crate::copies::{Context, Copies};
use crate::drain::Drain;
use crate::feeds::{self, Feeds};
use crate::freshness::Freshness;
use crate::health_check::HealthCheck;
use crate::jobs::{Claim, Finding, Purpose};
use crate::limits::QUIET_PENDING;
use crate::logins::{self, Logins};
use crate::pauses::Pauses;
use crate::pending::Pending;
use crate::queries::{Queries, Question, Waiter};
use crate::repeats::Repeats;
use crate::routes::Routes;
use crate::sessions::{STOPPING, Sessions};
use crate::signatures::Signatures;
use crate::stall_report::StallReporter;
use crate::venue::Venue;
use crate::watermarks::{ReadThrough, Watermarks};
use crate::{ConnectionId, Done, Job};

pub struct Gateway {
    id: GatewayId,
    /// A client that connects now is shown one of these.
    certificates: Arc<[CertificateHash]>,
    random: blake3::OutputReader,
    pauses: Pauses,
    venue: Venue,
    health_check: HealthCheck,
    routes: Routes,
    /// The executor that has been asked to shadow the one in use.
    shadow: Option<NodeId>,
    /// An executor could not confirm a read. The only one that hears a quorum may be among those that are not dialled.
    seeks_executors_until_us: Micros,
    sessions: Sessions,
    signatures: Signatures,
    logins: Logins,
    copies: Copies,
    watermarks: Watermarks,
    repeats: Repeats,
    stall_report: StallReporter,
    queries: Queries,
    feeds: Feeds,
    jobs: Vec<Job>,
    moves_total: u64,
    draining: Option<Drain>,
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
            certificates: Arc::new([certificate]),
            random,
            pauses: Pauses::default(),
            health_check: HealthCheck::default(),
            venue: Venue::new(&Timers::of(&layout)),
            routes: Routes::new(id, home, follower, &layout),
            shadow: None,
            seeks_executors_until_us: 0,
            sessions: Sessions::default(),
            signatures: Signatures::default(),
            logins: Logins::default(),
            copies: Copies::new(layout.shards, Pending::new(hash_seed, ticket_seed), ticket_seed as u32),
            watermarks: Watermarks::new(layout.pace_us),
            repeats: Repeats::new(Timers::of(&layout), 1),
            stall_report: StallReporter::new(home, &layout),
            queries: Queries::new(query_seed),
            feeds: Feeds::default(),
            jobs: Vec::new(),
            moves_total: 0,
            draining: None,
        }
    }

    pub fn open(&mut self, now: Now, connection: ConnectionId) {
        let challenge = draw(&mut self.random);
        self.sessions.open(now.mono_us, connection, challenge, self.certificates.clone());
        let (time, height) = (self.time(now), self.venue.published());
        self.join(now, connection);
        let hello = Reply::Hello { version: PROTOCOL_VERSION, gateway: self.id, challenge, time, height };
        self.sessions.reply(connection, hello);
    }

    /// Holds copies and queries through any shorter pause, and does not answer that it is unavailable.
    pub fn call_an_outage_after(&mut self, pause_us: Micros) {
        self.venue.least_outage_us = self.venue.least_outage_us.max(pause_us);
    }

    /// Replaces the certificates that new connections may have been shown, the likeliest first. A login signs one.
    pub fn set_certificates(&mut self, certificates: &[CertificateHash]) {
        self.certificates = certificates.into();
    }

    /// The client has gone. Its copies go on, and their verdicts are dropped.
    pub fn close(&mut self, connection: ConnectionId) {
        self.sessions.close(connection);
    }

    /// Closes a connection with a `Goodbye`.
    pub fn dismiss(&mut self, connection: ConnectionId, reason: &str) {
        self.sessions.dismiss(connection, reason);
    }

    /// Sends a quarter of these connections away, for a driver that cannot keep up with them all.
    pub fn shed_connections(&mut self, is_among: impl Fn(ConnectionId) -> bool) {
        self.sessions.shed(is_among);
    }

    /// Stops being ready, and sends a few clients elsewhere. Call it in every turn from then on. Says whether
    /// no copy and no query is waiting.
    pub fn drain(&mut self, now_us: Micros) -> bool {
        self.draining.get_or_insert(Drain::new(now_us)).step(now_us, &mut self.sessions);
        self.copies.len() == 0 && self.queries.len() == 0
    }

    /// Ends a drain with a `Goodbye` to everyone who is left.
    pub fn dismiss_all(&mut self) {
        self.sessions.dismiss_all();
    }

    /// Handles every whole frame in `bytes`, and returns how many bytes it used.
    pub fn handle_bytes(&mut self, now: Now, connection: ConnectionId, bytes: &[u8]) -> usize {
        let mut rest = bytes;
        let frames = iter::from_fn(move || split_frame(&mut rest, MAX_REQUEST_BYTES).ok()?);
        self.copies.pending.prefetch_chains(frames.filter_map(Request::submitted_key));
        let fault = loop {
            match split_frame(&mut rest, MAX_REQUEST_BYTES) {
                Ok(None) => return bytes.len() - rest.len(),
                Ok(Some(frame)) if let Some((id, entry)) = Request::common_submit(frame) => {
                    self.handle_request(now, connection, Request::Submit { id, entry })
                }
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
        if let (Some(drain), Request::Submit { id, entry }) = (&mut self.draining, &request)
            && session.can_move
            && drain.withholds(now.mono_us, (connection, *id), entry, &self.venue)
        {
            return;
        }
        match request {
            Request::Submit { id, ref entry }
                if let Action::MintAgent { public_key, proof } = &entry.action
                    && !public_key.is_link() =>
            {
                let (public_key, signature, message) = (*public_key, **proof, mint_message(entry.sender));
                let Some(holder) = session.senders.get(&entry.sender).map(|it| it.identity.holder) else {
                    return self.refuse(now, connection, id, Refusal::NotLoggedIn);
                };
                let (since_us, arrived) = (now.mono_us, self.venue.published());
                // One that waits behind its holder's others must not hold everyone's seals up.
                if !self.signatures.has_mints_of(holder) {
                    self.watermarks.await_mint(since_us, arrived, (connection, id));
                }
                let purpose = Purpose::Mint { id, entry: Box::new(entry.clone()), holder, since_us, arrived };
                let claim = Claim { connection, purpose, public_key, messages: vec![message], signature };
                self.signatures.push(claim, &mut self.sessions);
            }
            Request::Submit { id, entry } => {
                let (copies, mut cx) = self.copies(now);
                copies.submit(connection, id, entry, None, &mut cx);
            }
            // A client that was sent away calls its nearest gateway first, and would bring its traffic back.
            Request::Login { .. } if self.draining.is_some() && !session.can_move && session.pending == 0 => {
                self.sessions.dismiss(connection, STOPPING);
            }
            Request::Login { version: PROTOCOL_VERSION, public_key, signature } => {
                session.can_move = true;
                let messages =
                    session.certificates.iter().map(|&it| login_message(&session.challenge, it)).collect();
                if logins::begin(connection, public_key, &mut self.sessions) {
                    let claim =
                        Claim { connection, purpose: Purpose::Login, public_key, messages, signature };
                    self.signatures.push(claim, &mut self.sessions);
                }
            }
            Request::Login { version, public_key, .. } => {
                let reason = format!("this gateway speaks version {PROTOCOL_VERSION}, not {version}");
                self.sessions.reply(connection, Reply::LoginFailed { public_key, reason });
            }
            Request::Query { id, asker, query } => self.query(now, connection, id, asker, query, None),
            Request::Subscribe { id, asker, topic, from } => {
                // A refusal too says that nothing more comes under this id.
                self.feeds.unsubscribe(connection, id, &mut self.queries);
                let subscribed =
                    self.allow(now, connection, asker, topic.is_public(), None).and_then(|login| {
                        let (holder, generation) = (login.identity.holder, login.generation);
                        let (feeds, mut cx) = self.feeds(now);
                        feeds.subscribe(
                            feeds::Interest { connection, id, asker, holder, generation, topic, from },
                            &mut cx,
                        )
                    });
                if let Err(reason) = subscribed {
                    let next = from.unwrap_or_default();
                    self.sessions.reply(connection, Reply::FeedEnded { id, next, reason });
                }
            }
            Request::Extend => {}
            Request::Explain => session.wants_details = true,
            Request::Unsubscribe { id } => self.feeds.unsubscribe(connection, id, &mut self.queries),
            Request::Probe { id } if self.ails(now) => {
                let (time, height) = (self.time(now), self.venue.published());
                self.sessions.reply(connection, Reply::Ailing { id, time, height });
            }
            Request::Ping { id } | Request::Probe { id } => {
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

    /// Makes a connection's later queries reflect block `height`, and every block that has been published.
    pub fn catch_up(&mut self, connection: ConnectionId, height: Height) {
        if let Some(session) = self.sessions.get(connection) {
            session.seen = session.seen.and_block(height.max(self.venue.published()));
        }
    }

    /// A new client is behind this connection. So its later queries reflect all that has run anywhere.
    pub fn join(&mut self, now: Now, connection: ConnectionId) {
        let time = self.time(now);
        if let Some(session) = self.sessions.get(connection) {
            (session.opened, session.unconfirmed_from) = (time, Some(self.queries.next_id()));
        }
    }

    /// Spares a connection's queries the wait for all that ran before it opened, since no client is behind it.
    pub fn make_internal(&mut self, connection: ConnectionId) {
        if let Some(session) = self.sessions.get(connection) {
            (session.opened, session.unconfirmed_from) = (0, None);
        }
    }

    /// Spares a connection's queries their own confirmations. It calls [`Self::confirm`] ahead of each group of them.
    pub fn leave_confirming_to(&mut self, connection: ConnectionId) {
        if let Some(session) = self.sessions.get(connection) {
            session.confirms_itself = true;
        }
    }

    /// Asks for the newest header. Once that has come, the connection's queries reflect all that had run anywhere by now.
    /// Before rules 6 it is only a query.
    pub fn confirm(&mut self, now: Now, connection: ConnectionId, id: u32, asker: SenderId) {
        let freshness = (self.venue.rules >= Rules::V6).then(|| Freshness::unconfirmed(&self.venue));
        self.query(now, connection, id, asker, Query::Header { height: None }, freshness);
    }

    /// Takes a link's message that the caller found to be signed on these terms.
    pub fn submit_for_link(
        &mut self,
        now: Now,
        connection: ConnectionId,
        id: u32,
        entry: Entry,
        link: LinkTerms,
    ) {
        let Some(session) = self.sessions.get(connection) else { return };
        session.heard_us = now.mono_us;
        let (copies, mut cx) = self.copies(now);
        copies.submit(connection, id, entry, Some(link), &mut cx);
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

    /// Says how much has been handed over of what clients had sent by `looked_us`. Watermarks wait for it. A driver whose clients
    /// never wait for it needs neither this nor [`Self::set_output_written`]; any other calls both as often as it can.
    pub fn set_input_read(&mut self, looked_us: Micros, read: ReadThrough) {
        self.watermarks.input_read(looked_us, read);
    }

    /// Says for about how long the input that is handed over next has lain unread, if that is known. It is only shown.
    pub fn set_unread_us(&mut self, unread_us: Option<Micros>) {
        self.copies.tally.unread_us = unread_us.map(|it| it.try_into().unwrap_or(u32::MAX));
    }

    /// A sample of the outcomes among the [replies](Self::replies). The driver may say how long each took to write.
    pub fn timed_replies(&mut self) -> vec::Drain<'_, (ConnectionId, Class)> {
        self.copies.tally.timed_replies.drain(..)
    }

    pub fn note_reply_time(&mut self, class: Class, took_us: Micros) {
        self.copies.tally.stages.add(Stage::Reply, class, took_us);
    }

    /// Says that the short replies so far were written by `at_us`, but for those from `unwritten_us` on. Returns when `poll` is
    /// due for a watermark.
    pub fn set_output_written(&mut self, at_us: Micros, unwritten_us: Option<Micros>) -> Option<Micros> {
        self.watermarks.announced(at_us, unwritten_us.unwrap_or(Micros::MAX));
        self.watermarks.due_us()
    }

    /// A longer time without a block is an outage. It grows when the whole venue is slow.
    pub fn outage_us(&self) -> Micros {
        self.venue.outage_us
    }

    /// Those that every node is known to have.
    pub fn rules(&self) -> Rules {
        self.venue.rules
    }

    /// The newest block that clients of this gateway can see.
    pub fn published(&self) -> Height {
        self.venue.published()
    }

    #[inline]
    pub fn replies(&mut self) -> impl Iterator<Item = (ConnectionId, Reply)> {
        self.sessions.replies.drain()
    }

    /// Every job must be run. Only a few are out at any time.
    pub fn jobs(&mut self) -> vec::Drain<'_, Job> {
        self.jobs.drain(..)
    }

    pub fn handle_done(&mut self, now: Now, done: Done) {
        match done.0 {
            Finding::Verified(claims) => {
                self.signatures.job_done();
                claims.into_iter().for_each(|(claim, holds)| self.verified(now, claim, holds));
            }
            Finding::Indexed(index) => self.feeds.supply.indexed(*index),
        }
    }

    fn verified(&mut self, now: Now, Claim { connection, purpose, public_key, .. }: Claim, holds: bool) {
        if let Purpose::Mint { id, .. } = purpose {
            self.watermarks.mint_checked((connection, id));
        }
        let sessions = &mut self.sessions;
        match purpose {
            Purpose::Login if holds => self.logins.proved(now.mono_us, connection, public_key, sessions),
            Purpose::Login => {
                let reason = "the signature does not match the challenge and this gateway's certificate";
                logins::finish(connection, public_key, Err(reason), sessions);
            }
            Purpose::Mint { id, entry, arrived, .. } if holds => {
                let (copies, mut cx) = self.copies(now);
                cx.arrived = arrived;
                copies.submit(connection, id, *entry, None, &mut cx);
            }
            Purpose::Mint { id, .. } => {
                let reason = "the proof is not the new key's signature for this minter".to_owned();
                self.refuse(now, connection, id, Refusal::Invalid(reason));
            }
        }
        if !holds {
            self.sessions.count_bad_signature(connection);
        }
    }

    fn refuse_withheld(&mut self, now: Now) {
        let Some(drain) = &mut self.draining else { return };
        for (connection, id) in drain.overdue(now.mono_us, &self.venue) {
            if self.sessions.get(connection).is_some() {
                self.refuse(now, connection, id, Refusal::Unavailable);
            }
        }
    }

    fn refuse(&mut self, now: Now, connection: ConnectionId, id: u32, refusal: Refusal) {
        let (copies, mut cx) = self.copies(now);
        copies.refuse(connection, id, refusal, &mut cx);
    }

    /// Only the workers in use count. It may well trail at one that it is leaving.
    fn is_slow(&self) -> bool {
        self.routes.workers.iter().filter_map(|it| it.current()).any(|it| self.health_check.is_slow_at(it))
    }

    fn ails(&self, now: Now) -> bool {
        self.venue.is_out(now)
            || self.is_slow()
            || self.health_check.is_full(now.mono_us)
            || self.health_check.is_cut_off(now.mono_us, self.venue.patience_us)
    }

    /// The time to tell clients. The local clock stands in only until a new block has been heard of, and the venue's
    /// never starts before its last block.
    fn time(&self, now: Now) -> UnixMillis {
        self.venue.clock(now).unwrap_or(now.wall_ms.max(self.venue.committed_time()))
    }

    fn copies(&mut self, now: Now) -> (&mut Copies, Context<'_>) {
        let Self { copies, pauses, venue, routes, sessions, .. } = self;
        (copies, Context { now, pauses, arrived: venue.published(), venue, routes, sessions })
    }

    fn feeds(&mut self, now: Now) -> (&mut Feeds, feeds::Context<'_>) {
        let Self { feeds, venue, sessions, queries, jobs, .. } = self;
        (feeds, feeds::Context { now, venue, sessions, queries, jobs })
    }

    fn query(
        &mut self,
        now: Now,
        connection: ConnectionId,
        id: u32,
        asker: SenderId,
        query: Query,
        freshness: Option<Freshness>,
    ) {
        match self.allow(now, connection, asker, query.is_public(), Some(&query)) {
            Ok(Login { identity: Identity { holder, .. }, generation, .. }) => {
                let session = self.sessions.get(connection).expect("it was allowed");
                let freshness = freshness.unwrap_or_else(|| Freshness::of(&query, session, &self.venue, now));
                let waiter = Waiter::Client { connection, id };
                self.queries.ask(
                    now.mono_us,
                    Question { waiter, asker, holder, generation, query },
                    freshness,
                );
            }
            Err(error) => self.sessions.reply(connection, Reply::Answer { id, answer: Answer::Error(error) }),
        }
    }

    /// Admits a query, or with `None` a subscription.
    fn allow(
        &mut self,
        now: Now,
        connection: ConnectionId,
        asker: SenderId,
        is_public: bool,
        query: Option<&Query>,
    ) -> Result<Login, QueryError> {
        let session = self.sessions.get(connection).ok_or(QueryError::Forbidden)?;
        let login = match asker {
            SenderId::PUBLIC if is_public => session.read_publicly(now.mono_us)?,
            _ => *session.senders.get(&asker).ok_or(QueryError::Forbidden)?,
        };
        if query.is_some_and(|it| it.rules() > self.venue.rules) {
            return Err(QueryError::NotFound);
        }
        let allowed = !session.congested && self.queries.allow(now.mono_us, login.identity, query);
        self.sessions.share_outcomes(connection, login.identity.holder);
        allowed.then_some(login).ok_or(QueryError::Busy)
    }
}

fn draw<const N: usize>(random: &mut blake3::OutputReader) -> [u8; N] {
    let mut bytes = [0; N];
    random.fill(&mut bytes);
    bytes
}
