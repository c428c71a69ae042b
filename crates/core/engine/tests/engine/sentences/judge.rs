//! Holds the records of one account's orders to the manual's sentences.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_types::block::{OrderRef, Record, Removal};
use tidewater_types::orders::Predecessor;
use tidewater_types::stops::{Fired, Stop};
use tidewater_types::*;

use self::Sentence::*;
use super::{AGENTS, OWNER, SUPERVISOR};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sentence {
    CancelledOrderNeverRuns,
    OnlyWhatWasNamedIsCancelledFirst,
    OrderThatRanIsNotSaidNeverToHave,
    OneOrderOfAChainIsLive,
    AmendmentIncludesFills,
    RejectedStopReplacesNothing,
    SwitchLeavesReduceOnlyStops,
    HeldBackStopIsTriedAgain,
    FiredStopFinishes,
    RestingPairGoesWithItsStop,
}

#[derive(Default)]
pub struct Judge {
    broken: BTreeSet<Sentence>,
    has_supervisor: bool,
    /// Every order and stop that was accepted, with what it has left.
    left: BTreeMap<OrderRef, u32>,
    /// With the fills of those that it amends.
    filled: BTreeMap<OrderRef, u32>,
    stops: BTreeMap<OrderRef, Stop>,
    /// Stops that have fired and wait again.
    unfinished: BTreeSet<OrderRef>,
    /// Each with its successor's key.
    replaced: BTreeMap<OrderRef, Key>,
    /// The same, since the last outcome.
    just_replaced_by: Option<(OrderRef, Key)>,
    /// Those that an accepted order has taken over from.
    succeeded: BTreeSet<OrderRef>,
    /// Stops, and those that they name. A stop may end any of these, or a successor.
    tied: BTreeSet<OrderRef>,
    /// Each order that named a predecessor, with that one.
    links: BTreeMap<OrderRef, OrderRef>,
    cancelled_first: BTreeSet<OrderRef>,
    /// Rejected stops under whose keys their predecessors had just been replaced.
    rejected_moves: Vec<OrderRef>,
    cancelled: BTreeSet<OrderRef>,
    /// What any message may have ended.
    named: BTreeSet<OrderRef>,
    switches: BTreeMap<SenderId, UnixMillis>,
}

/// The orders that a bare key may mean.
fn meant(sender: SenderId, key: Key) -> impl Iterator<Item = OrderRef> {
    let agents = AGENTS.into_iter().filter(move |_| sender == OWNER);
    [sender].into_iter().chain(agents).map(move |sender| OrderRef { sender, key })
}

impl Judge {
    fn need(&mut self, sentence: Sentence, holds: bool) {
        self.broken.extend((!holds).then_some(sentence));
    }

    fn is_live(&self, name: OrderRef) -> bool {
        self.left.get(&name).is_some_and(|&left| left > 0)
    }

    fn take_off(&mut self, name: OrderRef, size: Size) {
        *self.left.get_mut(&name).expect("it was accepted") -= size.0;
    }

    pub fn read(&mut self, records: &[Record]) {
        for record in records {
            match *record {
                Record::Ran { ref entry, effect, .. } => self.ran(entry, effect),
                Record::Fired(ref it) => self.fired(&it.0),
                Record::Reduced { order, size, .. } => self.take_off(order, size),
                Record::Removed { order, cause, .. } => self.removed(order, cause),
                Record::Fill(fill) => {
                    let [maker, taker] =
                        [fill.maker, fill.taker].map(|it| it.order.expect("nobody is liquidated"));
                    self.take_off(maker, fill.size);
                    [maker, taker]
                        .into_iter()
                        .for_each(|it| *self.filled.entry(it).or_default() += fill.size.0);
                }
                _ => {}
            }
        }
    }

    /// Call it once every stop has had 2 s and an ample book.
    pub fn finish(mut self) -> BTreeSet<Sentence> {
        self.need(FiredStopFinishes, !self.unfinished.iter().any(|&it| self.is_live(it)));
        // A removal names only the successor's key, and the owner may have used that to replace the same order.
        let is_owners = |&name: &OrderRef| {
            let owners = self.links.get(&OrderRef { sender: OWNER, ..name });
            name.sender != OWNER && owners.is_some_and(|old| old.key == self.links[&name].key)
        };
        self.need(RejectedStopReplacesNothing, self.rejected_moves.iter().all(is_owners));
        let is_tied = |&name: &OrderRef| {
            let chain = std::iter::successors(Some(name), |it| self.links.get(it).copied());
            chain.take(self.links.len() + 1).any(|it| self.tied.contains(&it))
        };
        self.need(
            OnlyWhatWasNamedIsCancelledFirst,
            self.cancelled_first.difference(&self.named).all(is_tied),
        );
        self.broken
    }

    fn ran(&mut self, &Entry { sender, key, ref action }: &Entry, effect: Effect) {
        match (action, effect) {
            _ if action.order_or_stop().is_some() => self.ordered(OrderRef { sender, key }, action, effect),
            (&Action::Cancel { order: key }, _) => {
                let own = OrderRef { sender, key };
                self.named.extend(meant(sender, key));
                match effect {
                    Effect::Cancelled { .. } if self.is_live(own) => _ = self.left.insert(own, 0),
                    Effect::Cancelled { market, .. } => {
                        let has_run = meant(sender, key).any(|it| self.left.contains_key(&it));
                        self.need(OrderThatRanIsNotSaidNeverToHave, market.is_some() || !has_run);
                        meant(sender, key).for_each(|it| self.cancel(it));
                    }
                    _ => {}
                }
            }
            (Action::CancelMany { orders }, Effect::Swept { .. })
                if sender == OWNER || self.has_supervisor =>
            {
                orders.iter().for_each(|&it| self.cancel(it))
            }
            (&Action::DeadMan { at: Some(at) }, Effect::Done) => _ = self.switches.insert(sender, at),
            (Action::GrantSupervisor(_), Effect::Done) => self.has_supervisor = true,
            (Action::Revoke { agent: SUPERVISOR, .. }, Effect::Swept { .. }) => self.has_supervisor = false,
            _ => {}
        }
        self.just_replaced_by = None;
    }

    fn cancel(&mut self, name: OrderRef) {
        self.need(CancelledOrderNeverRuns, !self.is_live(name));
        self.cancelled.insert(name);
        self.named.insert(name);
    }

    fn ordered(&mut self, name: OrderRef, action: &Action, effect: Effect) {
        let (size, old) =
            (action.order_or_stop().unwrap().size.0, action.predecessor().map(Predecessor::key));
        self.named.extend(old.into_iter().flat_map(|old| meant(name.sender, old)));
        self.links.extend(old.map(|key| (name, OrderRef { key, ..name })));
        let (filled, left) = match effect {
            Effect::Placed { filled, resting, .. } => (filled.0, resting.0),
            Effect::Done => (0, size),
            _ => {
                let has_replaced = self.just_replaced_by.is_some_and(|(it, by)| {
                    by == name.key && it.sender == name.sender && Some(it.key) == old
                });
                self.rejected_moves.extend((action.stop().is_some() && has_replaced).then_some(name));
                let is_switched_off =
                    self.switches.get(&name.sender).is_some_and(|&at| name.key.created() < at);
                if effect == Effect::Rejected(Rejection::CancelledFirst) && !is_switched_off {
                    self.cancelled_first.insert(name);
                }
                return;
            }
        };
        self.need(CancelledOrderNeverRuns, !self.cancelled.contains(&name));
        self.need(OneOrderOfAChainIsLive, !self.succeeded.contains(&name));
        self.left.insert(name, left);
        if let Some(&stop) = action.stop() {
            let ties = [stop.trigger.entry, stop.trigger.pair].into_iter().flatten();
            self.tied.extend(ties.chain([name.key]).map(|key| OrderRef { key, ..name }));
            self.stops.insert(name, stop);
        }
        let Some(key) = old else { return };
        self.need(OneOrderOfAChainIsLive, !self.is_live(OrderRef { key, ..name }));
        self.succeeded.insert(OrderRef { key, ..name });
        let Some(old) = meant(name.sender, key).find(|it| self.replaced.get(it) == Some(&name.key)) else {
            return;
        };
        if let Some(Predecessor::Amend(_)) = action.predecessor() {
            let before = self.filled.get(&old).copied().unwrap_or(0);
            self.need(AmendmentIncludesFills, filled + left <= size.saturating_sub(before));
            *self.filled.entry(name).or_default() += before;
        }
        if action.stop().is_none() {
            self.check_pair_is_gone(old, name);
        }
    }

    /// The pair may be the very order that takes over.
    fn check_pair_is_gone(&mut self, stop: OrderRef, heir: OrderRef) {
        let pair = self.stops.get(&stop).and_then(|it| it.trigger.pair).map(|key| OrderRef { key, ..stop });
        let rests = pair.is_some_and(|it| it != heir && self.is_live(it) && !self.stops.contains_key(&it));
        self.need(RestingPairGoesWithItsStop, !rests);
    }

    fn fired(&mut self, fired @ &Fired { name, order, waits_again, .. }: &Fired) {
        let (asked, (_, left, status)) = (self.stops[&name].order, fired.result());
        let is_held_back = asked.time_in_force != TimeInForce::Market && order.price != asked.price;
        self.need(HeldBackStopIsTriedAgain, waits_again || !is_held_back || left.0 == 0);
        self.check_pair_is_gone(name, name);
        self.left.insert(name, if status.is_live() { left.0 } else { 0 });
        self.unfinished.remove(&name);
        self.unfinished.extend(waits_again.then_some(name));
    }

    fn removed(&mut self, name: OrderRef, cause: Removal) {
        self.left.insert(name, 0);
        if let Removal::Replaced { by } = cause {
            self.replaced.insert(name, by);
            self.just_replaced_by = Some((name, by));
        }
        // One that has or inherits an entry may go with that.
        let is_free = self.stops.get(&name).is_some_and(|it| it.trigger.entry.or(it.replaces).is_none());
        self.need(SwitchLeavesReduceOnlyStops, cause != Removal::DeadMan || !is_free);
    }
}
