//! Chains of orders, each of which replaces the one before.
//!
//! A link waits for its predecessor's fate, since overtaking it would leave neither on the book. So the venue may
//! never have heard of the link that a cancel names, while an earlier one rests. The cancel then takes those with it.

use std::collections::{BTreeMap, HashMap};
use std::sync::Mutex;

use tidewater_types::block::OrderRef;
use tidewater_types::{Action, Effect, Key, Outcome, Rejection, SenderId};
use tokio::sync::watch;

use crate::Failure;
use crate::link::lock;

/// Links that are remembered after they have failed to replace their order. The oldest keys are forgotten first.
const MOST_FAILED: usize = 1 << 16;

#[derive(Default)]
pub struct Chains {
    unsettled: HashMap<Key, Link>,
    /// By the key of a link that placed nothing: the orders of its chain that may still rest.
    failed: BTreeMap<Key, Vec<Key>>,
}

struct Link {
    predecessor: Option<Key>,
    /// Its key may have been sent before this client had it.
    is_resent: bool,
    stage: watch::Sender<Stage>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Waiting,
    /// Until the orders before it have been cancelled, and it can no longer place anything.
    Held,
    Free,
    Settled,
}

/// What a link waits for before its first copy.
pub struct Turn {
    predecessor: watch::Receiver<Stage>,
    own: watch::Sender<Stage>,
}

/// What must go with a cancel. Dropping it lets the held links go, for the engine to reject.
#[derive(Default)]
pub struct Earlier {
    /// The orders that may rest or be on their way.
    pub orders: Vec<OrderRef>,
    held: Vec<watch::Sender<Stage>>,
}

/// Returns whether it was at `from`.
fn advance(stage: &watch::Sender<Stage>, from: Stage, to: Stage) -> bool {
    stage.send_if_modified(|stage| (*stage == from).then(|| *stage = to).is_some())
}

impl Turn {
    pub async fn wait(mut self, chains: &Mutex<Chains>) {
        let mut own = self.own.subscribe();
        tokio::select! {
            _ = self.predecessor.wait_for(|stage| *stage == Stage::Settled) => {}
            _ = own.wait_for(|stage| *stage == Stage::Free) => {}
        }
        {
            // A cancel must see the chain stand still.
            let _chains = lock(chains);
            advance(&self.own, Stage::Waiting, Stage::Free);
        }
        _ = own.wait_for(|stage| *stage != Stage::Held).await;
    }
}

impl Drop for Earlier {
    fn drop(&mut self) {
        self.held.iter().for_each(|stage| _ = advance(stage, Stage::Held, Stage::Free));
    }
}

/// The orders that the sender's `action` cancels by name. An owner may name its agent's.
pub fn cancelled(sender: SenderId, action: &Action) -> impl Iterator<Item = OrderRef> {
    let (one, many) = match action {
        &Action::Cancel { order: key } => (Some(OrderRef { sender, key }), &[][..]),
        Action::CancelMany { orders } => (None, &orders[..]),
        _ => (None, &[][..]),
    };
    one.into_iter().chain(many.iter().copied())
}

/// How the sender cancels that order.
pub fn cancel_of(sender: SenderId, name: OrderRef) -> Action {
    if name.sender == sender {
        Action::Cancel { order: name.key }
    } else {
        Action::CancelMany { orders: vec![name] }
    }
}

/// Whether the order of a cancel with this outcome can no longer rest.
pub fn is_gone(outcome: &Outcome) -> bool {
    match outcome.effect {
        Effect::Rejected(why) => why == Rejection::OrderGone,
        Effect::Unknown(_) => false,
        _ => true,
    }
}

impl Chains {
    /// An order is about to be sent. Returns what it must wait for, if anything.
    pub fn add(&mut self, key: Key, predecessor: Option<Key>, is_resent: bool) -> Option<Turn> {
        let before = predecessor.and_then(|old| self.unsettled.get(&old)).map(|link| link.stage.subscribe());
        let stage = watch::Sender::new(if before.is_some() { Stage::Waiting } else { Stage::Free });
        self.unsettled.insert(key, Link { predecessor, is_resent, stage: stage.clone() });
        before.map(|predecessor| Turn { predecessor, own: stage })
    }

    pub fn settle(&mut self, key: Key, fate: Result<&Outcome, &Failure>, is_stop: bool) {
        let Some(link) = self.unsettled.remove(&key) else { return };
        link.stage.send_replace(Stage::Settled);
        let Some(old) = link.predecessor else { return };
        if !fate.is_ok_and(|it| {
            matches!(it.effect, Effect::Placed { .. }) || is_stop && it.effect == Effect::Done
        }) {
            let mut left = self.failed.get(&old).cloned().unwrap_or_else(|| self.live_from(old));
            let may_rest =
                matches!(fate, Err(Failure::Unknown) | Ok(Outcome { effect: Effect::Unknown(_), .. }));
            left.extend(may_rest.then_some(key));
            self.failed.insert(key, left);
            if self.failed.len() > MOST_FAILED {
                self.failed.pop_first();
            }
        }
    }

    /// What may rest or be on its way, of the order `key` and those before it.
    fn live_from(&self, key: Key) -> Vec<Key> {
        let mut live = Vec::new();
        for (key, link) in self.back_from(key) {
            match link {
                Some(link) if link.is_resent || *link.stage.borrow() == Stage::Free => live.push(key),
                Some(_) => {}
                None => live.extend(self.failed.get(&key).map_or(&[key][..], Vec::as_slice)),
            }
        }
        live
    }

    /// The chain from `key` back to the first order that has its fate. Callers choose keys, so it may be a loop.
    fn back_from(&self, key: Key) -> impl Iterator<Item = (Key, Option<&Link>)> {
        let find = |key| (key, self.unsettled.get(&key));
        std::iter::successors(Some(find(key)), move |(_, link)| link.as_ref()?.predecessor.map(find))
            .take(self.unsettled.len() + 1)
    }

    /// A cancel names these orders. Holds the unsent links of their chains, and says what else to cancel.
    pub fn cancel(&self, named: impl Iterator<Item = OrderRef>) -> Earlier {
        let mut earlier = Earlier::default();
        let is_link =
            |it: &OrderRef| self.unsettled.contains_key(&it.key) || self.failed.contains_key(&it.key);
        for OrderRef { sender, key } in named.filter(is_link) {
            let before = self.live_from(key).into_iter().filter(|&order| order != key);
            earlier.orders.extend(before.map(|key| OrderRef { sender, key }));
            let links = self.back_from(key).filter_map(|(_, link)| Some(&link?.stage));
            earlier.held.extend(links.filter(|stage| advance(stage, Stage::Waiting, Stage::Held)).cloned());
        }
        earlier
    }
}
