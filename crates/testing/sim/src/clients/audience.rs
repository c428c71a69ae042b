//! Subscribers. Each gateway has one for each of a few topics. They leave and come back all the time, mostly from where
//! they were, so a gateway's topics keep changing. The checker compares all that they get with the chain.

use rand::Rng;
use tidewater_check::history::{Event, Fed};
use tidewater_types::client::{Depth, Request, Topic, Update};
use tidewater_types::query::QueryError;
use tidewater_types::{AccountId, GatewayId, Height, MarketId, Micros, SenderId};

use super::{Call, Clients};
use crate::MS;
use crate::scenario::Scenario;

const TOPICS: [Topic; 10] = [
    Topic::Book(MarketId(0)),
    Topic::Book(MarketId(1)),
    Topic::Depth(Depth { market: MarketId(0), levels: 5, interval_ms: 100 }),
    Topic::Trades(MarketId(0)),
    Topic::Trades(MarketId(1)),
    Topic::Account(AccountId(1)),
    Topic::Fills(AccountId(2)),
    Topic::Margin(AccountId(0)),
    Topic::Tickers(Some(MarketId(1))),
    Topic::FullTickers(None),
];

pub(super) struct Subscriber {
    gateway: GatewayId,
    topic: Topic,
    last: Option<Height>,
    /// Of its subscription, if it has one.
    id: Option<u32>,
    /// When it next subscribes, or leaves.
    turn_us: Micros,
}

impl Subscriber {
    pub fn all(scenario: &Scenario) -> Vec<Self> {
        let gateways = (0..scenario.homes.len() as u16).map(GatewayId).filter(|_| scenario.has_subscribers);
        let at = |gateway| TOPICS.map(|topic| Self { gateway, topic, last: None, id: None, turn_us: 0 });
        gateways.flat_map(at).collect()
    }
}

impl Clients {
    pub(super) fn tend_subscribers(&mut self, now_us: Micros) {
        for it in &mut self.subscribers {
            let endpoint = &self.endpoints[usize::from(it.gateway.0)];
            let is_due = now_us >= it.turn_us && (it.id.is_none() || self.traders.is_some());
            let Some(connection) = endpoint.connection.filter(|_| is_due && endpoint.following) else {
                continue;
            };
            let (request, longest_us) = if let Some(id) = it.id.take() {
                (Request::Unsubscribe { id }, 300 * MS)
            } else {
                self.serial += 1;
                it.last.take_if(|_| self.random.random_ratio(1, 4));
                let (id, from) = (*it.id.insert(self.serial), it.last.map(|last| Height(last.0 + 1)));
                (Request::Subscribe { id, asker: SenderId::OPERATOR, topic: it.topic, from }, 2_000 * MS)
            };
            it.turn_us = now_us + self.random.random_range(0..longest_us);
            self.calls.push((it.gateway, connection, Call::Request(request)));
        }
    }

    fn subscriber(&mut self, id: u32) -> Option<&mut Subscriber> {
        self.subscribers.iter_mut().find(|it| it.id == Some(id))
    }

    pub(super) fn fed(&mut self, at_us: Micros, id: u32, height: Height, update: &Update) {
        let Some(it) = self.subscriber(id) else { return };
        let fed = Fed::new(it.topic, it.last.replace(height), height, update);
        fed.into_iter().for_each(|fed| self.history.record(&Event::Fed { at_us, fed }));
    }

    pub(super) fn feed_ended(&mut self, at_us: Micros, id: u32, reason: QueryError) {
        let Some(it) = self.subscriber(id) else { return };
        it.last.take_if(|_| matches!(reason, QueryError::TooOld | QueryError::EpochEnded));
        (it.id, it.turn_us) = (None, at_us + 50 * MS);
    }

    pub(super) fn lose_subscriptions(&mut self, gateway: GatewayId) {
        self.subscribers
            .iter_mut()
            .filter(|it| it.gateway == gateway)
            .for_each(|it| (it.id, it.turn_us) = (None, 0));
    }

    /// Each starts afresh, and leaves its old subscription running.
    pub fn renew_subscribers(&mut self) {
        self.subscribers.iter_mut().for_each(|it| (it.id, it.last, it.turn_us) = (None, None, 0));
    }

    pub fn are_fed(&self, height: Height) -> bool {
        self.subscribers.iter().all(|it| it.last >= Some(height))
    }
}
