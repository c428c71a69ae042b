//! Reads of accounts, and the promise that each reflects every outcome that any client was given before it was sent.
//!
//! A read goes to any gateway, most often just after an outcome has come through another. What it must show is fixed as it is sent.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use tidewater_types::block::OrderRef;
use tidewater_types::client::Request;
use tidewater_types::query::past::{PastAnswer, PastQuery, Span, Which};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::seal::Rules;
use tidewater_types::{AccountId, Action, Effect, Entry, Fate, GatewayId, Height, Micros, Outcome, SenderId};

use super::{Call, Clients, Ticket};
use crate::MS;

/// Besides the reads that follow outcomes, which a venue with no quorum does not give.
const EVERY_US: Micros = 20 * MS;

/// What a read must show.
#[derive(Clone, Copy, Debug)]
enum Due {
    /// This order is not among its account's open ones.
    Gone(OrderRef),
    /// The history has this order, and if it `is_cancelled` does not call it live.
    Recorded { is_cancelled: bool },
    /// The key has an outcome.
    Ran,
    /// The view, or the fills, hold all of this block.
    Sealed(Height),
}

struct Read {
    gateway: GatewayId,
    due: Due,
    sent_us: Micros,
    /// Its gateway had heard of rules 6.
    is_promised: bool,
    /// It is asked again until it is answered.
    probe: Option<usize>,
}

#[derive(Default)]
pub struct Readers {
    pub is_on: bool,
    /// As each gateway knows them.
    pub rules: BTreeMap<GatewayId, Rules>,
    /// The first read that broke the promise.
    pub breach: Option<String>,
    pub checked: u64,
    pub refused: u64,
    reads: BTreeMap<u32, Read>,
    /// The accounts of the orders that have been answered as resting.
    accounts: BTreeMap<OrderRef, AccountId>,
    /// The newest orders to be answered as resting and as cancelled, and the newest key with any outcome.
    rested: Option<OrderRef>,
    cancelled: Option<OrderRef>,
    ran: Option<OrderRef>,
    next_us: Micros,
    /// The gateway of each probe, until it has been answered.
    probes: Vec<Option<GatewayId>>,
    /// Those that are not on their way.
    unsent_probes: BTreeSet<usize>,
}

impl Due {
    /// `None` if the answer says nothing of it.
    fn is_met_by(self, answer: &Answer) -> Option<bool> {
        Some(match (self, answer) {
            (Self::Gone(name), Answer::OpenOrders { orders, .. }) => orders.iter().all(|it| it.order != name),
            (Self::Recorded { is_cancelled }, Answer::Past(PastAnswer::OrderStates(page)))
                if !page.incomplete =>
            {
                page.rows.first().is_some_and(|row| !(is_cancelled && row.item.order.status.is_live()))
            }
            (Self::Ran, Answer::Fate(fate)) => matches!(fate, Fate::Ran { .. } | Fate::TooOld),
            (Self::Sealed(height), Answer::Account(view)) => view.height >= height,
            (Self::Sealed(height), Answer::Fills { next, .. }) => *next > height,
            _ => return None,
        })
    }
}

impl Clients {
    pub(super) fn read_after(&mut self, now_us: Micros, ticket: Ticket, outcome: Outcome) {
        let (readers, Entry { sender, key, action }) = (&mut self.readers, &self.intents[ticket].entry);
        if !readers.is_on {
            return;
        }
        let name = OrderRef { sender: *sender, key: *key };
        readers.ran = Some(name);
        match (action, outcome.effect) {
            (Action::Place(order), Effect::Placed { resting, .. }) if resting.0 > 0 => {
                readers.accounts.insert(name, order.account);
                readers.rested = Some(name);
            }
            (&Action::Cancel { order: key }, Effect::Cancelled { market: Some(_), .. }) => {
                let name = Some(OrderRef { key, ..name });
                readers.cancelled = name.filter(|it| readers.accounts.contains_key(it)).or(readers.cancelled);
            }
            _ => {}
        }
        if self.traders.is_some() {
            self.read(now_us);
        }
    }

    /// Sends a read through this gateway, and again until it is answered. Returns its name.
    pub fn probe_reads(&mut self, gateway: GatewayId) -> usize {
        self.readers.unsent_probes.insert(self.readers.probes.len());
        self.readers.probes.push(Some(gateway));
        self.readers.probes.len() - 1
    }

    pub fn has_read(&self, probe: usize) -> bool {
        self.readers.probes[probe].is_none()
    }

    pub(super) fn tend_readers(&mut self, now_us: Micros) {
        if !self.readers.is_on || now_us < self.readers.next_us {
            return;
        }
        self.readers.next_us = now_us + EVERY_US;
        if self.traders.is_some() {
            self.read(now_us);
        }
        for probe in self.readers.unsent_probes.clone() {
            let (query, due) = (Query::Account { account: AccountId(0) }, Due::Sealed(self.newest_seen()));
            if self.send_read(now_us, SenderId::OPERATOR, query, due, Some(probe)) {
                self.readers.unsent_probes.remove(&probe);
            }
        }
    }

    fn newest_seen(&self) -> Height {
        self.endpoints.iter().map(|endpoint| endpoint.seen).max().unwrap_or_default()
    }

    fn read(&mut self, now_us: Micros) {
        let (Readers { rested, cancelled, ran, accounts, .. }, sealed) = (&self.readers, self.newest_seen());
        let history = |name| {
            Query::Past(PastQuery::OrderStates {
                account: accounts[&name],
                which: Which::Named(name),
                span: Span::default(),
            })
        };
        let (asker, query, due) = match self.random.random_range(0..8) {
            0..3 if let &Some(OrderRef { sender, key }) = ran => (sender, Query::Fate { key }, Due::Ran),
            3 if let &Some(name) = cancelled => (
                SenderId::OPERATOR,
                Query::OpenOrders { account: accounts[&name], after: None },
                Due::Gone(name),
            ),
            4 if let &Some(name) = cancelled => {
                (SenderId::OPERATOR, history(name), Due::Recorded { is_cancelled: true })
            }
            5 if let &Some(name) = rested => {
                (SenderId::OPERATOR, history(name), Due::Recorded { is_cancelled: false })
            }
            6 => (
                SenderId::OPERATOR,
                Query::Fills { account: AccountId(1), from: sealed },
                Due::Sealed(sealed),
            ),
            _ => (SenderId::OPERATOR, Query::Account { account: AccountId(1) }, Due::Sealed(sealed)),
        };
        self.send_read(now_us, asker, query, due, None);
    }

    /// Says whether there was a connection for it.
    fn send_read(
        &mut self,
        sent_us: Micros,
        asker: SenderId,
        query: Query,
        due: Due,
        probe: Option<usize>,
    ) -> bool {
        let through = probe.and_then(|probe| self.readers.probes[probe]);
        let Some((gateway, _)) = self.route(asker, through) else { return false };
        self.serial += 1;
        let id = self.serial;
        let is_promised = self.readers.rules.get(&gateway) >= Some(&Rules::V6);
        self.readers.reads.insert(id, Read { gateway, due, sent_us, is_promised, probe });
        self.endpoint(gateway).queries.insert(id, None);
        self.call(gateway, Call::Request(Request::Query { id, asker, query }));
        true
    }

    /// Says whether `id` was one of these reads.
    pub(super) fn check_read(&mut self, id: u32, answer: &Answer) -> bool {
        let readers = &mut self.readers;
        let Some(Read { gateway, due, sent_us, is_promised, probe }) = readers.reads.remove(&id) else {
            return false;
        };
        let is_met = due.is_met_by(answer);
        if is_promised && is_met == Some(false) {
            readers.breach.get_or_insert_with(|| {
                format!("stale read: {gateway} was asked at {sent_us} µs, when {due:?} was due, and said {answer:?}")
            });
        }
        readers.checked += u64::from(is_promised && is_met.is_some());
        readers.refused += u64::from(*answer == Answer::Error(QueryError::Unavailable));
        match probe {
            Some(probe) if is_met.is_some() => readers.probes[probe] = None,
            _ => readers.unsent_probes.extend(probe),
        }
        true
    }

    pub(super) fn lose_reads(&mut self, gateway: GatewayId) {
        let lost = self.readers.reads.extract_if(.., |_, read| read.gateway == gateway);
        self.readers.unsent_probes.extend(lost.filter_map(|(_, read)| read.probe));
    }
}
