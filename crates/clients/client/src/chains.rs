//! Chains of orders, each of which replaces the one before.
//!
//! A link waits for its predecessor's fate, since overtaking it would leave neither on the book. So the venue may
//! never have heard of the link that a cancel names, while an earlier one rests. The cancel then takes those with it.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Mutex;

use tidewater_types::block::OrderRef;
use tidewater_types::{Action, Effect, Fate, Key, Outcome, Rejection, SenderId};
use tokio::sync::watch;

use crate::Failure;
use crate::link::lock;

/// How many failed links, and how many cancels of chains, are remembered. The oldest keys are forgotten first.
const MOST_KEPT: usize = 1 << 16;

#[derive(Default)]
pub struct Chains {
    unsettled: HashMap<Key, Link>,
    /// The links that are not known to have replaced their order.
    failed: BTreeMap<Key, Failed>,
    /// The fates of the cancels that had several parts. The venue knows only of the part that has the caller's key.
    endings: BTreeMap<(Key, SenderId), Fate>,
}

struct Link {
    predecessor: Option<Key>,
    /// Its key may have been sent before this client had it.
    is_resent: bool,
    stage: watch::Sender<Stage>,
    /// How many submissions of its key have no fate yet, and the most that the others did.
    submissions: usize,
    placed: Placed,
}

/// A failed link can be sent again, so what may rest before it is worked out only when it is cancelled.
struct Failed {
    predecessor: Key,
    /// The order before its run of failed links, which must outlast the memory of those.
    root: Key,
    may_rest: bool,
}

/// Whether a submission placed its order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Placed {
    No,
    Perhaps,
    Yes,
}

impl Placed {
    pub fn by(fate: Result<&Outcome, &Failure>, is_stop: bool) -> Self {
        match fate.map(|it| it.effect) {
            Ok(Effect::Placed { .. }) => Self::Yes,
            Ok(Effect::Done) if is_stop => Self::Yes,
            Ok(Effect::Unknown(_)) | Err(Failure::Unknown | Failure::KeyReused) => Self::Perhaps,
            _ => Self::No,
        }
    }
}

/// Keeps a link in its chain while it waits to be submitted: a caller that chose its key can cancel it already.
pub struct Announced<'a>(&'a Mutex<Chains>, Key);

impl<'a> Announced<'a> {
    pub fn new(chains: &'a Mutex<Chains>, key: Key, predecessor: Key, is_resent: bool) -> Self {
        lock(chains).add(key, Some(predecessor), is_resent);
        Self(chains, key)
    }
}

impl Drop for Announced<'_> {
    fn drop(&mut self) {
        lock(self.0).settle(self.1, Placed::No);
    }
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
    predecessor: Option<watch::Receiver<Stage>>,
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
        if let Some(predecessor) = &mut self.predecessor {
            tokio::select! {
                _ = predecessor.wait_for(|stage| *stage == Stage::Settled) => {}
                _ = own.wait_for(|stage| *stage == Stage::Free) => {}
            }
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
        let link = self.unsettled.entry(key).or_insert_with(|| {
            let stage = watch::Sender::new(if before.is_some() { Stage::Waiting } else { Stage::Free });
            Link { predecessor, is_resent, stage, submissions: 0, placed: Placed::No }
        });
        link.submissions += 1;
        let must_wait = *link.stage.borrow() != Stage::Free;
        must_wait.then(|| Turn { predecessor: before, own: link.stage.clone() })
    }

    /// One submission of `key` has its fate.
    pub fn settle(&mut self, key: Key, placed: Placed) {
        let Entry::Occupied(mut entry) = self.unsettled.entry(key) else { return };
        let link = entry.get_mut();
        (link.submissions, link.placed) = (link.submissions - 1, link.placed.max(placed));
        if link.submissions > 0 {
            return;
        }
        let link = entry.remove();
        link.stage.send_replace(Stage::Settled);
        let Some(predecessor) = link.predecessor else { return };
        let former = self.failed.remove(&key);
        if link.placed != Placed::Yes {
            let root = self.failed.get(&predecessor).map_or(predecessor, |it| it.root);
            let may_rest = link.placed == Placed::Perhaps || former.is_some_and(|it| it.may_rest);
            remember(&mut self.failed, key, Failed { predecessor, root, may_rest });
        }
    }

    /// The chain from `key` back to the last order that is known to have been placed. Callers choose keys, so it may be a loop.
    fn back_from(&self, key: Key) -> impl Iterator<Item = Key> {
        let mut visited = HashSet::new();
        let before = |key: &Key| match self.unsettled.get(key) {
            Some(link) => link.predecessor,
            None => self.failed.get(key).map(|it| it.predecessor),
        };
        std::iter::successors(Some(key), before).take_while(move |&key| visited.insert(key))
    }

    /// What may rest or be on its way, of the orders before `newest`.
    fn live_before(&self, newest: Key) -> Vec<Key> {
        let chain: Vec<Key> = self.back_from(newest).collect();
        let may_be_live = |key: &Key| match self.unsettled.get(key) {
            Some(link) => link.is_resent || *link.stage.borrow() == Stage::Free,
            None => self.failed.get(key).is_none_or(|it| it.may_rest),
        };
        let root = chain.iter().rev().find_map(|key| self.failed.get(key)).map(|it| it.root);
        chain[1..].iter().copied().filter(may_be_live).chain(root.filter(|it| !chain.contains(it))).collect()
    }

    /// A cancel names these orders. Holds the unsent links of their chains, and says what else to cancel.
    pub fn cancel(&self, named: impl Iterator<Item = OrderRef>) -> Earlier {
        let mut earlier = Earlier::default();
        let is_link =
            |it: &OrderRef| self.unsettled.contains_key(&it.key) || self.failed.contains_key(&it.key);
        for OrderRef { sender, key } in named.filter(is_link) {
            earlier.orders.extend(self.live_before(key).into_iter().map(|key| OrderRef { sender, key }));
            let links = self.back_from(key).filter_map(|key| Some(&self.unsettled.get(&key)?.stage));
            earlier.held.extend(links.filter(|stage| advance(stage, Stage::Waiting, Stage::Held)).cloned());
        }
        earlier
    }

    pub fn note_ending(&mut self, cancel: OrderRef, fate: Option<Fate>) {
        match fate {
            Some(fate) => remember(&mut self.endings, (cancel.key, cancel.sender), fate),
            None => _ = self.endings.remove(&(cancel.key, cancel.sender)),
        }
    }

    pub fn ending(&self, cancel: OrderRef) -> Option<Fate> {
        self.endings.get(&(cancel.key, cancel.sender)).copied()
    }
}

fn remember<K: Ord, V>(kept: &mut BTreeMap<K, V>, key: K, value: V) {
    kept.insert(key, value);
    if kept.len() > MOST_KEPT {
        kept.pop_first();
    }
}
