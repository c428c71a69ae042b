//! The clients: one connection to each gateway, which every sender shares. They retry with the same
//! key, look keys up, and record all of it for the checker.

mod audience;
pub mod budgets;
mod failover;
mod leverage;
pub mod operators;
mod readers;
pub mod switches;
mod traders;

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, SeedableRng};
use tidewater_check::history::{self, CopyId, Event, Recorder, Sent};
use tidewater_gateway::ConnectionId;
use tidewater_policy::failover::Pong;
use tidewater_types::client::{Reply, Request, Topic, Update, Verdict};
use tidewater_types::query::{Answer, Query};
use tidewater_types::{
    Action, Effect, Entry, Epoch, Fate, GatewayId, Height, Key, Micros, PublicKey, Refusal, SenderId,
    UnixMillis,
};

pub use traders::{Kind, Traders};

use self::audience::Subscriber;
use self::failover::Failover;
use self::readers::Readers;
use crate::node::EPOCH_MS;
use crate::scenario::{Scenario, pick};
use crate::{MS, Random};

const TICK_US: Micros = 2 * MS;

/// What a client does at a gateway.
pub enum Call {
    Open,
    LogIn(PublicKey),
    Request(Request),
    Close,
}

/// Names a key by its place in [`Clients::intents`].
pub type Ticket = usize;

pub struct Intent {
    pub entry: Entry,
    pub effect: Option<Effect>,
    /// The last reply to any of its copies.
    pub verdict: Option<Verdict>,
    /// When the first outcome came.
    pub answered_us: Option<Micros>,
    /// The only gateway that it may go to.
    pub through: Option<GatewayId>,
    retries: u32,
    /// The failover that learns the usual wait from it, and when it was sent.
    timed: Option<(GatewayId, Micros)>,
}

#[derive(Default)]
struct Endpoint {
    connection: Option<ConnectionId>,
    senders: BTreeSet<SenderId>,
    following: bool,
    seen: Height,
    /// The copies that have had no final reply.
    open: BTreeMap<CopyId, Ticket>,
    queries: BTreeMap<u32, Option<Ticket>>,
}

pub struct Clients {
    pub calls: Vec<(GatewayId, ConnectionId, Call)>,
    pub intents: Vec<Intent>,
    /// Present while the traders trade.
    pub traders: Option<Traders>,
    pub history: Recorder,
    /// The height of the newest audit.
    pub audited: Option<Height>,
    /// The highest block that any outcome named.
    pub highest: Height,
    /// The time in the last `Pong`.
    pub told: Option<UnixMillis>,
    /// The last answer that is neither a fate nor an audit.
    pub answer: Option<Answer>,
    /// The venue's clock runs slow, so the block that came soonest no longer tells it best.
    pub is_easing: bool,
    pub refused_at_random: u64,
    pub readers: Readers,
    random: Random,
    endpoints: Vec<Endpoint>,
    subscribers: Vec<Subscriber>,
    failovers: Vec<Failover>,
    pings: u32,
    registered: Vec<PublicKey>,
    retries: BTreeSet<(Micros, Ticket)>,
    retry_us: Micros,
    /// The newest epoch, and the venue's clock in it less the world's.
    clock_ms: (Epoch, UnixMillis),
    serial: u32,
}

/// The key of the sender that is registered in this place.
pub fn public_key(place: u32) -> PublicKey {
    PublicKey([place as u8 + 1; 32])
}

impl Clients {
    pub fn new(scenario: &Scenario, random: &mut Random) -> Self {
        Self {
            calls: Vec::new(),
            intents: Vec::new(),
            traders: None,
            history: Recorder::in_memory(),
            audited: None,
            highest: Height(0),
            told: None,
            answer: None,
            is_easing: false,
            refused_at_random: 0,
            readers: Readers::default(),
            random: Random::from_rng(random),
            endpoints: scenario.homes.iter().map(|_| Endpoint::default()).collect(),
            subscribers: Subscriber::all(scenario),
            failovers: Failover::all(scenario),
            pings: 0,
            registered: (0..=SenderId::ORACLE.0).map(public_key).collect(),
            retries: BTreeSet::new(),
            retry_us: scenario.beat_us(),
            clock_ms: (Epoch(0), EPOCH_MS),
            serial: 0,
        }
    }

    pub fn gateways(&self) -> impl Iterator<Item = GatewayId> + use<> {
        (0..self.endpoints.len() as u16).map(GatewayId)
    }

    /// Logs in this many more senders, now and on every later connection.
    pub fn register(&mut self, senders: u32) {
        let first = self.registered.len() as u32;
        self.log_in(Vec::from_iter((first..first + senders).map(public_key)));
    }

    pub fn log_in(&mut self, keys: Vec<PublicKey>) {
        for gateway in self.gateways() {
            keys.iter().for_each(|&key| self.call(gateway, Call::LogIn(key)));
        }
        self.registered.extend(keys);
    }

    /// Whether every sender is logged in everywhere, and every request has had its final reply.
    pub fn is_idle(&self) -> bool {
        let idle = |endpoint: &Endpoint| endpoint.open.is_empty() && endpoint.queries.is_empty();
        self.endpoints
            .iter()
            .all(|endpoint| endpoint.senders.len() == self.registered.len() && idle(endpoint))
    }

    pub fn have_seen(&self, height: Height) -> bool {
        self.endpoints.iter().all(|endpoint| endpoint.seen >= height)
    }

    pub fn connect(&mut self, gateway: GatewayId) {
        self.serial += 1;
        self.endpoint(gateway).connection = Some(ConnectionId(self.serial.into()));
        self.call(gateway, Call::Open);
        self.call(gateway, Call::Request(Request::Extend));
        self.registered.clone().into_iter().for_each(|key| self.call(gateway, Call::LogIn(key)));
    }

    pub fn disconnected(&mut self, at_us: Micros, gateway: GatewayId) {
        self.lose_subscriptions(gateway);
        self.lose_reads(gateway);
        if let Some(connection) = std::mem::take(self.endpoint(gateway)).connection {
            self.history.record(&Event::Disconnected { connection: recorded(connection), at_us });
        }
    }

    pub fn reconnect(&mut self, now_us: Micros, gateway: GatewayId) {
        if self.endpoint(gateway).connection.is_some() {
            self.call(gateway, Call::Close);
            self.disconnected(now_us, gateway);
            self.connect(gateway);
        }
    }

    /// A new key, made `age_ms` ago by the venue's clock.
    pub fn key(&mut self, now_us: Micros, age_ms: u64) -> Key {
        self.serial += 1;
        Key::new(self.clock_ms.1 + now_us / MS - age_ms, self.serial.into())
    }

    /// Sends a key, and up to `retries` more copies until it has an outcome.
    pub fn submit(
        &mut self,
        now_us: Micros,
        entry: Entry,
        through: Option<GatewayId>,
        retries: u32,
    ) -> Ticket {
        self.intents.push(Intent {
            entry,
            effect: None,
            verdict: None,
            answered_us: None,
            through,
            retries,
            timed: None,
        });
        self.send(now_us, self.intents.len() - 1);
        self.intents.len() - 1
    }

    pub fn insist(
        &mut self,
        now_us: Micros,
        sender: SenderId,
        action: Action,
        through: Option<GatewayId>,
    ) -> Ticket {
        let key = self.key(now_us, 0);
        self.submit(now_us, Entry { sender, key, action }, through, u32::MAX)
    }

    pub fn stop_retrying(&mut self) {
        self.retries.clear();
        self.rest_failovers();
        self.intents.iter_mut().for_each(|intent| intent.retries = 0);
    }

    /// Sends one copy, to any gateway that its sender is logged in at.
    pub fn send(&mut self, now_us: Micros, ticket: Ticket) {
        let intent = &mut self.intents[ticket];
        if intent.retries > 0 && intent.effect.is_none() {
            intent.retries -= 1;
            self.retries
                .insert((now_us + self.random.random_range(self.retry_us / 8..self.retry_us), ticket));
        }
        let (entry, through) = (intent.entry.clone(), intent.through);
        let Some((gateway, connection)) = self.route(entry.sender, through) else { return };
        let (seen, connection) = (self.endpoint(gateway).seen, recorded(connection));
        tracing::debug!(us = now_us, %gateway, "sends {entry:?}");
        let sent = Sent { due_us: now_us, sent_us: now_us, gateway, connection, seen, entry: entry.clone() };
        let copy = self.history.sent(sent);
        self.endpoint(gateway).open.insert(copy, ticket);
        self.call(gateway, Call::Request(Request::Submit { id: copy.0, entry }));
    }

    pub fn look_up(&mut self, ticket: Ticket) {
        let Entry { sender, key, .. } = self.intents[ticket].entry;
        self.ask(sender, Query::Fate { key }, Some(ticket));
    }

    #[cfg(test)]
    pub fn ping(&mut self) {
        if let Some((gateway, _)) = self.route(SenderId::ORACLE, None) {
            self.call(gateway, Call::Request(Request::Ping { id: 0 }));
        }
    }

    pub fn audit(&mut self) {
        self.query(Query::Audit);
    }

    pub fn query(&mut self, query: Query) {
        self.ask(SenderId::OPERATOR, query, None);
    }

    /// Does what is due, and returns when to call again.
    pub fn act(&mut self, now_us: Micros) -> Micros {
        while let Some(&(_, ticket)) = self.retries.first().filter(|&&(due_us, _)| due_us <= now_us) {
            self.retries.pop_first();
            if self.intents[ticket].effect.is_none() {
                self.send(now_us, ticket);
            }
        }
        if let Some(mut traders) = self.traders.take() {
            traders.trade(now_us, self);
            self.traders = Some(traders);
        }
        self.tend_failovers(now_us);
        self.tend_subscribers(now_us);
        self.tend_readers(now_us);
        now_us + TICK_US
    }

    pub fn receive(&mut self, at_us: Micros, gateway: GatewayId, connection: ConnectionId, reply: Reply) {
        if self.endpoint(gateway).connection != Some(connection) {
            return;
        }
        match reply {
            Reply::LoggedIn { identity, .. } => drop(self.endpoint(gateway).senders.insert(identity.sender)),
            // A replica that is cut off may not have heard of a new sender yet.
            Reply::LoginFailed { public_key, .. } => self.call(gateway, Call::LogIn(public_key)),
            Reply::Copy { id, arrived, verdict } => {
                self.replied(at_us, gateway, CopyId(id), arrived, verdict)
            }
            Reply::Answer { id, answer } => self.answered(at_us, gateway, id, answer),
            Reply::Feed { update: Update::Header { header, source }, .. } => {
                assert!(!matches!(source, tidewater_types::NodeId::Relay(_)), "no client can read that");
                let read = (header.height.epoch(), header.time.saturating_sub(at_us / MS));
                let is_newest = self.endpoints.iter().all(|endpoint| endpoint.seen < header.height);
                self.clock_ms = if self.is_easing && is_newest { read } else { self.clock_ms.max(read) };
                self.endpoint(gateway).seen = header.height;
            }
            Reply::Pong { id: 0, time, .. } => self.told = Some(time),
            Reply::Pong { id, height, .. } => self.hear_pong(at_us, id, Pong { height, ails: false }),
            Reply::Ailing { id, height, .. } => self.hear_pong(at_us, id, Pong { height, ails: true }),
            Reply::Feed { id, height, update } => self.fed(at_us, id, height, &update),
            Reply::FeedEnded { id: id @ 1.., reason, .. } => self.feed_ended(at_us, id, reason),
            Reply::FeedEnded { .. } => self.endpoint(gateway).following = false,
            Reply::Goodbye { .. } => self.reconnect(at_us, gateway),
            _ => {}
        }
        let endpoint = self.endpoint(gateway);
        if !endpoint.following && endpoint.senders.contains(&SenderId::OPERATOR) {
            endpoint.following = true;
            let request =
                Request::Subscribe { id: 0, asker: SenderId::OPERATOR, topic: Topic::Headers, from: None };
            self.call(gateway, Call::Request(request));
        }
    }

    fn replied(
        &mut self,
        at_us: Micros,
        gateway: GatewayId,
        copy: CopyId,
        arrived: Height,
        verdict: Verdict,
    ) {
        let ticket = self.endpoint(gateway).open.get(&copy).copied();
        tracing::debug!(key = ?ticket.map(|ticket| self.intents[ticket].entry.key), "replies {verdict:?}");
        if verdict != Verdict::Ack {
            self.endpoint(gateway).open.remove(&copy);
        }
        ticket.inspect(|&ticket| self.intents[ticket].verdict = Some(verdict.clone()));
        if let (Some(ticket), Verdict::Outcome { outcome, .. }) = (ticket, &verdict) {
            self.intents[ticket].effect = Some(outcome.effect);
            self.intents[ticket].answered_us.get_or_insert(at_us);
            self.time_for_failover(at_us, ticket);
            self.read_after(at_us, ticket, *outcome);
            self.highest = self.highest.max(outcome.height);
        }
        // The checker holds a random refusal to every promise but `wrongly_throttled`.
        let verdict = match verdict {
            Verdict::Refused(Refusal::Throttled { rate_per_s: 0, .. }) => {
                self.refused_at_random += 1;
                self.retry_soon(at_us, ticket);
                Verdict::Refused(Refusal::Invalid(String::new()))
            }
            other => other,
        };
        self.history.record(&Event::Replied { copy, at_us, arrived, verdict });
    }

    /// Half of the retries come at once, when not every worker has heard of the refusal.
    fn retry_soon(&mut self, now_us: Micros, ticket: Option<Ticket>) {
        if let Some(ticket) = ticket.filter(|&it| self.intents[it].retries > 0 && self.random.random()) {
            self.retries.retain(|&(_, other)| other != ticket);
            self.retries.insert((now_us, ticket));
        }
    }

    fn answered(&mut self, at_us: Micros, gateway: GatewayId, id: u32, answer: Answer) {
        match (self.endpoint(gateway).queries.remove(&id).flatten(), answer) {
            (_, answer) if self.check_read(id, &answer) => {}
            (Some(ticket), Answer::Fate(fate)) => {
                let Entry { sender, key, .. } = self.intents[ticket].entry;
                if let Fate::Ran { outcome, .. } = fate {
                    self.highest = self.highest.max(outcome.height);
                }
                self.history.record(&Event::LookedUp { sender, key, at_us, fate });
            }
            (None, Answer::Audit(audit)) => {
                self.audited = self.audited.max(Some(audit.height));
                self.history.record(&Event::Audited(Box::new(audit)));
            }
            (_, answer) => self.answer = Some(answer),
        }
    }

    fn ask(&mut self, asker: SenderId, query: Query, ticket: Option<Ticket>) {
        let Some((gateway, _)) = self.route(asker, None) else { return };
        self.serial += 1;
        let id = self.serial;
        self.endpoint(gateway).queries.insert(id, ticket);
        self.call(gateway, Call::Request(Request::Query { id, asker, query }));
    }

    /// Like any client, it sends only once it has seen a block from the gateway.
    fn route(&mut self, sender: SenderId, through: Option<GatewayId>) -> Option<(GatewayId, ConnectionId)> {
        let usable = |(gateway, endpoint): (GatewayId, &Endpoint)| {
            let open = through.is_none_or(|only| only == gateway)
                && endpoint.seen.0 > 0
                && endpoint.senders.contains(&sender);
            endpoint.connection.filter(|_| open).map(|connection| (gateway, connection))
        };
        let routes: Vec<_> = self.gateways().zip(&self.endpoints).filter_map(usable).collect();
        (!routes.is_empty()).then(|| pick(&mut self.random, &routes))
    }

    fn endpoint(&mut self, gateway: GatewayId) -> &mut Endpoint {
        &mut self.endpoints[usize::from(gateway.0)]
    }

    fn call(&mut self, gateway: GatewayId, call: Call) {
        if let Some(connection) = self.endpoint(gateway).connection {
            self.calls.push((gateway, connection, call));
        }
    }
}

fn recorded(connection: ConnectionId) -> history::ConnectionId {
    history::ConnectionId(connection.0 as u32)
}
