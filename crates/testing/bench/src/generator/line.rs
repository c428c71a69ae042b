//! One of the workload's connections, across its reconnections.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashMap;
use tidewater_check::history::ConnectionId;
use tidewater_types::client::{Request, Topic};
use tidewater_types::query::Query;
use tidewater_types::{GatewayId, Height, Key, Micros, SenderId};

use super::gateways::Route;
use super::ledger::Slot;
use super::link::Link;

/// Unanswered for this long, a line pings.
const SUSPECT_US: Micros = 1_000_000;
/// Unanswered for this long, its gateway is taken to be gone. A dead machine closes no sockets.
pub(super) const GONE_US: Micros = 5_000_000;
/// For this long after a line leaves a gateway, its senders still count as that gateway's.
const UPROOTED_US: Micros = 1_000_000;
const KEEP_ALIVE_US: Micros = 60_000_000;

pub(super) struct Line {
    pub route: Arc<Route>,
    pub home: GatewayId,
    /// Its place among the workload's groups. The owners that only revoke are in none.
    pub group: Option<usize>,
    pub reads: bool,
    /// The line to another gateway that its retries use, and the other way round.
    pub partner: Option<u32>,
    /// The line that it keeps warm, to a gateway in another region.
    pub standby: Option<u32>,
    /// Its place among the thread's failovers, once they have started. Its standby has the same.
    pub failover: Option<u32>,
    /// It is another's partner or standby.
    pub is_spare: bool,
    /// The gateway that its senders are beside: its own, or that of the line that it stands by for.
    pub near: GatewayId,
    pub feeds: Vec<Feed>,
    /// Where it is connected, or last was.
    pub gateway: GatewayId,
    /// The gateway of its last lost connection, and when it was lost.
    pub left: Option<(GatewayId, Micros)>,
    /// Its gateway has said that it is busy, or its senders chose to leave. So another is tried first.
    pub shuns_gateway: bool,
    pub session: Option<Session>,
    /// Copies that have not gone to the socket yet, with their due times.
    pub waiting: VecDeque<(Slot, Micros)>,
    pub queued_to_write: bool,
    pub queued_to_read: bool,
}

pub(super) struct Feed {
    pub asker: SenderId,
    pub topic: Topic,
    /// The cursor to resume from.
    pub next: Option<Height>,
    pub subscribed: bool,
}

pub(super) struct Session {
    pub link: Link,
    pub id: ConnectionId,
    pub wrote_us: Micros,
    /// The first write since the last read.
    pub unanswered_since_us: Option<Micros>,
    look_ups: HashMap<u32, (Slot, SenderId, Key)>,
    look_ups_made: u32,
}

impl Session {
    pub fn new(link: Link, id: ConnectionId, now_us: Micros) -> Self {
        Self {
            link,
            id,
            wrote_us: now_us,
            unanswered_since_us: None,
            look_ups: HashMap::default(),
            look_ups_made: 0,
        }
    }

    pub fn look_up(&mut self, slot: Slot, asker: SenderId, key: Key) {
        self.look_ups_made += 1;
        self.look_ups.insert(self.look_ups_made, (slot, asker, key));
        self.link.send(&Request::Query { id: self.look_ups_made, asker, query: Query::Fate { key } });
    }

    pub fn answered(&mut self, id: u32) -> Option<(Slot, SenderId, Key)> {
        self.look_ups.remove(&id)
    }
}

pub(super) enum Health {
    Quiet,
    MustWrite,
    Gone,
}

impl Line {
    pub fn new(route: Arc<Route>, home: GatewayId, group: Option<usize>, reads: bool) -> Self {
        Self {
            route,
            home,
            group,
            reads,
            partner: None,
            standby: None,
            failover: None,
            is_spare: false,
            near: home,
            feeds: Vec::new(),
            gateway: home,
            left: None,
            shuns_gateway: false,
            session: None,
            waiting: VecDeque::new(),
            queued_to_write: false,
            queued_to_read: false,
        }
    }

    /// The gateway whose failure a message due now would suffer from, wherever it is sent in the end.
    #[inline]
    pub fn usual_gateway(&self, now_us: Micros) -> GatewayId {
        match self.left {
            Some((gateway, at_us)) if now_us < at_us + UPROOTED_US => gateway,
            _ => self.gateway,
        }
    }

    /// Renews ended feeds, and pings if the line is idle or its gateway is silent.
    pub fn tend(&mut self, now_us: Micros) -> Health {
        let Some(session) = &mut self.session else { return Health::Quiet };
        // A failover judges its own lines.
        let unanswered_since_us = session.unanswered_since_us.filter(|_| self.failover.is_none());
        let silent_us = now_us.saturating_sub(unanswered_since_us.unwrap_or(now_us));
        if silent_us > GONE_US {
            return Health::Gone;
        }
        let mut health = Health::Quiet;
        if silent_us > SUSPECT_US || now_us.saturating_sub(session.wrote_us) > KEEP_ALIVE_US {
            session.link.send(&Request::Ping { id: 0 });
            health = Health::MustWrite;
        }
        for (feed, id) in self.feeds.iter_mut().zip(0..).filter(|(feed, _)| !feed.subscribed) {
            session.link.send(&Request::Subscribe {
                id,
                asker: feed.asker,
                topic: feed.topic,
                from: feed.next,
            });
            (feed.subscribed, health) = (true, Health::MustWrite);
        }
        health
    }
}
