//! Chains of orders, each of which replaces the one before.
//!
//! A link waits for its predecessor's fate, since overtaking it would leave neither on the book. So the venue may
//! never have heard of the link that a cancel names, while an earlier one rests. The cancel then takes those with it.

use std::collections::hash_map::Entry::Occupied;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use tidewater_types::block::OrderRef;
use tidewater_types::{Action, Effect, Entry, Key, Outcome, SenderId};
use tokio::sync::watch;

use crate::Failure;
use crate::link::lock;

/// How many failed links are remembered. The oldest keys are forgotten first.
const MOST_KEPT: usize = 1 << 16;

#[derive(Default)]
pub struct Chains {
    unsettled: HashMap<Key, Link>,
    /// The links that are not known to have replaced their order.
    failed: BTreeMap<Key, Failed>,
}

/// What a cancel of a link needs to know of it.
pub struct Facts {
    pub sender: SenderId,
    is_placed: AtomicBool,
}

struct Link {
    facts: Arc<Facts>,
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
    facts: Arc<Facts>,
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
    pub fn new(chains: &'a Mutex<Chains>, name: OrderRef, action: &Action, is_resent: bool) -> Self {
        lock(chains).add(name, action, is_resent);
        Self(chains, name.key)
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
    /// So many cancels of its chain are on their way. They count on its not being sent meanwhile.
    Held(u32),
    Free,
    Settled,
}

/// What a link waits for before its first copy.
pub struct Turn {
    predecessor: Option<watch::Receiver<Stage>>,
    own: watch::Sender<Stage>,
}

/// What must go with a cancel. Once it is dropped, the held links wait for their turns again.
#[derive(Default)]
pub struct Earlier {
    /// The orders that may rest or be on their way.
    pub orders: Vec<OrderRef>,
    /// The links that the cancel names, and that have such orders.
    pub links: Vec<Named>,
    held: Vec<watch::Sender<Stage>>,
}

pub struct Named {
    pub facts: Arc<Facts>,
    /// The order that the canceller's own chain began with, whose sender is not known.
    root: Option<Key>,
}

impl Earlier {
    /// The chains have been cancelled, so their links all go, for the engine to reject.
    pub fn free_links(&self) {
        self.held.iter().for_each(|stage| _ = change_hold(stage, |_| Stage::Free));
    }

    /// The orders that may be an agent's, unless their chain is known to have replaced them.
    pub fn maybe_agents(&self) -> impl Iterator<Item = Key> {
        self.links.iter().filter(|it| !it.facts.is_placed.load(Relaxed)).filter_map(|it| it.root)
    }
}

/// Returns whether it was at `from`.
fn advance(stage: &watch::Sender<Stage>, from: Stage, to: Stage) -> bool {
    stage.send_if_modified(|stage| (*stage == from).then(|| *stage = to).is_some())
}

/// Returns whether the link was unsent. `next` is given how many hold it.
fn change_hold(stage: &watch::Sender<Stage>, next: fn(u32) -> Stage) -> bool {
    stage.send_if_modified(|stage| {
        *stage = match *stage {
            Stage::Waiting => next(0),
            Stage::Held(holds) => next(holds),
            Stage::Free | Stage::Settled => return false,
        };
        true
    })
}

impl Turn {
    pub async fn wait(mut self, chains: &Mutex<Chains>) {
        let mut own = self.own.subscribe();
        while own
            .wait_for(|stage| !matches!(stage, Stage::Held(_)))
            .await
            .is_ok_and(|it| *it == Stage::Waiting)
        {
            if let Some(predecessor) = &mut self.predecessor {
                tokio::select! {
                    _ = predecessor.wait_for(|stage| *stage == Stage::Settled) => {}
                    _ = own.wait_for(|stage| *stage == Stage::Free) => {}
                }
            }
            // A cancel must see the chain stand still.
            let _chains = lock(chains);
            advance(&self.own, Stage::Waiting, Stage::Free);
        }
    }
}

impl Drop for Earlier {
    fn drop(&mut self) {
        for stage in &self.held {
            change_hold(stage, |holds| if holds > 1 { Stage::Held(holds - 1) } else { Stage::Waiting });
        }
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

impl Chains {
    /// An order is about to be sent. Returns what it must wait for, if anything.
    pub fn add(
        &mut self,
        OrderRef { sender, key }: OrderRef,
        action: &Action,
        is_resent: bool,
    ) -> Option<Turn> {
        let predecessor = action.predecessor().map(|old| old.key());
        let before = predecessor.and_then(|old| self.unsettled.get(&old)).map(|link| link.stage.subscribe());
        let link = self.unsettled.entry(key).or_insert_with(|| {
            let stage = watch::Sender::new(if before.is_some() { Stage::Waiting } else { Stage::Free });
            let facts = Arc::new(Facts { sender, is_placed: false.into() });
            Link { facts, predecessor, is_resent, stage, submissions: 0, placed: Placed::No }
        });
        link.submissions += 1;
        let must_wait = *link.stage.borrow() != Stage::Free;
        must_wait.then(|| Turn { predecessor: before, own: link.stage.clone() })
    }

    /// One submission of `key` has its fate.
    pub fn settle(&mut self, key: Key, placed: Placed) {
        let Occupied(mut entry) = self.unsettled.entry(key) else { return };
        let link = entry.get_mut();
        link.facts.is_placed.fetch_or(placed == Placed::Yes, Relaxed);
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
            self.failed.insert(key, Failed { facts: link.facts, predecessor, root, may_rest });
            if self.failed.len() > MOST_KEPT {
                self.failed.pop_first();
            }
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

    fn may_be_live(&self, key: &Key) -> bool {
        match self.unsettled.get(key) {
            Some(link) => link.is_resent || *link.stage.borrow() == Stage::Free,
            None => self.failed.get(key).is_none_or(|it| it.may_rest),
        }
    }

    fn facts(&self, key: &Key) -> Option<&Arc<Facts>> {
        self.unsettled.get(key).map(|it| &it.facts).or_else(|| self.failed.get(key).map(|it| &it.facts))
    }

    /// What may rest or be on its way, of the orders before `newest`.
    fn live_before(&self, newest: Key) -> Vec<Key> {
        let chain: Vec<Key> = self.back_from(newest).collect();
        let root = chain.iter().rev().find_map(|key| self.failed.get(key)).map(|it| it.root);
        let live = chain[1..].iter().copied().filter(|key| self.may_be_live(key));
        live.chain(root.filter(|it| !chain.contains(it))).collect()
    }

    /// Holds the unsent links of the chains that this message cancels, and says what else to cancel.
    pub fn cancel(&self, Entry { sender: canceller, action, .. }: &Entry) -> Earlier {
        let mut earlier = Earlier::default();
        for name @ OrderRef { key, .. } in cancelled(*canceller, action) {
            let Some(facts) = self.facts(&key) else { continue };
            let links = self.back_from(key).filter_map(|key| Some(&self.unsettled.get(&key)?.stage));
            earlier
                .held
                .extend(links.filter(|stage| change_hold(stage, |holds| Stage::Held(holds + 1))).cloned());
            let before = self.live_before(key);
            if before.is_empty() {
                continue;
            }
            // A plain cancel does not say whose order it is.
            let sender = if matches!(action, Action::Cancel { .. }) { facts.sender } else { name.sender };
            let sender_of = |key: &Key| self.facts(key).map_or(sender, |it| it.sender);
            earlier.orders.extend(before.iter().map(|&key| OrderRef { sender: sender_of(&key), key }));
            let root = before.into_iter().find(|it| sender == *canceller && self.facts(it).is_none());
            earlier.links.push(Named { facts: facts.clone(), root });
        }
        earlier
    }
}
