//! Placing a stop. It runs at its commit, so that one which replaces another leaves no block without either.

use tidewater_policy::planted::Mistake;
use tidewater_types::block::OrderRef;
use tidewater_types::key::KEY_FUTURE_MS;
use tidewater_types::stops::{Stop, Trigger};
use tidewater_types::{Effect, Fate, Key, Rejection, Size};

use crate::Engine;
use crate::books::{Resting, Stage, Waiting, order_id};
use crate::incoming::Incoming;
use crate::limits::in_range;
use crate::messages::claim::Claim;
use crate::scope::Scope;

/// What has become of an order that a stop names.
enum Linked {
    Live(Resting),
    OnItsWay,
    Ended,
}

impl Engine {
    /// Unlike other orders, a stop that is rejected leaves the one that it was to replace: a position must not lose its
    /// protection by a slip.
    #[inline(never)]
    pub(in crate::messages) fn place_stop(
        &mut self,
        name: OrderRef,
        stop: &Stop,
        mut claim: Claim,
    ) -> Result<Effect, Rejection> {
        let (after, deadline, label) = (stop.replaces.as_ref(), stop.deadline.as_ref(), stop.label.as_ref());
        let order = Incoming {
            after,
            deadline,
            label,
            is_stop: true,
            expires: stop.expires.as_ref(),
            ..Incoming::plain(name, &stop.order)
        };
        let legacy = self.legacy_for(&order);
        if let Some(label) = stop.label.or(legacy.and_then(|it| it.label)) {
            self.attach_label(order, label, &mut claim);
        }
        let checked = self.check_stop(&order, stop, claim);
        if let Some(legacy) = legacy.filter(|_| checked.is_ok() || Mistake::RejectedStopReplaces.is_planted())
        {
            self.succeed(
                &order,
                &legacy,
                self.books.sight(order_id(name.sender, legacy.name.key)),
                &mut claim,
            );
        }
        let waiting = checked?;
        claim.veto.map_or(Ok(()), Err)?;
        self.books.add_stop(waiting);
        stop.expires.into_iter().for_each(|time| self.books.expire_at(name, time));
        Ok(Effect::Done)
    }

    fn check_stop(&mut self, order: &Incoming, stop: &Stop, claim: Claim) -> Result<Waiting, Rejection> {
        let name = order.name;
        self.check_standing(order, claim, Some(claim.ticket))
            .and(in_range(stop.fault(name.key).is_none()))?;
        self.trading().release_overdue_in(Scope::of_account(stop.order.account));
        let holder = self.access.senders().holder(name.sender).expect("the sender was checked");
        let old = stop.replaces.and_then(|key| self.books.stops().get(OrderRef { key, ..name })).copied();
        let mut waiting = Waiting::new(name, holder, stop.order, stop.trigger, Stage::Armed);
        self.link(&mut waiting, stop.replaces)?;
        let follows_entry = stop.trigger.entry.is_some();
        old.inspect(|old| self.inherit_links(&mut waiting, old));
        // The timers that have just fired may have stopped it.
        let authority = self.check_standing(order, claim, Some(claim.ticket))?;
        let weight = self.policy().weight(holder);
        self.trading().check_stop(&waiting, authority, follows_entry)?;
        self.trading().check_room_for_stop(&waiting, weight, old.as_ref()).map(|()| waiting)
    }

    fn linked(&self, stop: &Waiting, key: Key) -> Linked {
        let is_near =
            key.created().saturating_sub(KEY_FUTURE_MS) <= self.clock.now().max(stop.name.key.created());
        match self.books.live_order_or_stop(&self.access, OrderRef { key, ..stop.name }) {
            Some(order) => Linked::Live(order),
            None => match self.fate(stop.name.sender, key) {
                Fate::Committed { .. } => Linked::OnItsWay,
                Fate::Unseen if is_near => Linked::OnItsWay,
                _ => Linked::Ended,
            },
        }
    }

    /// Likewise, if the stop may name it.
    fn check_link(&self, stop: &Waiting, key: Key) -> Result<Linked, Rejection> {
        let linked = self.linked(stop, key);
        let its = if let Linked::Live(order) = &linked { Some((order.account, order.market)) } else { None };
        let mut positions = its.into_iter().chain(self.books.stops().watching(OrderRef { key, ..stop.name }));
        let is_near = matches!(linked, Linked::Ended) || positions.all(|it| it == stop.position());
        if is_near { Ok(linked) } else { Err(Rejection::NotLinkable) }
    }

    /// Checks the entry and the pair that the message names, and the stops that name it. An entry may have filled before its
    /// stop arrived.
    fn link(&self, stop: &mut Waiting, replaces: Option<Key>) -> Result<(), Rejection> {
        if self.books.stops().watching(stop.name).is_some_and(|theirs| theirs != stop.position()) {
            return Err(Rejection::NotLinkable);
        }
        if let Some(key) = stop.trigger.entry {
            match self.check_link(stop, key)? {
                Linked::Live(entry) if entry.side == stop.order.side => return Err(Rejection::NotLinkable),
                Linked::Live(_) if self.has_opened(stop, key) => {}
                Linked::OnItsWay if self.was_opened_before(stop, key, replaces) => {}
                Linked::Live(_) | Linked::OnItsWay => stop.stage = Stage::AwaitsEntry,
                Linked::Ended if self.filled_on_arrival(stop, key) => stop.trigger.entry = None,
                Linked::Ended => return Err(Rejection::NotLinkable),
            }
        }
        if let Some(key) = stop.trigger.pair {
            let its_pair =
                self.books.stops().get(OrderRef { key, ..stop.name }).and_then(|it| it.trigger.pair);
            let is_another = |key| key != stop.name.key && Some(key) != replaces && self.is_open(stop, key);
            if matches!(self.check_link(stop, key)?, Linked::Ended) || its_pair.is_some_and(is_another) {
                return Err(Rejection::NotLinkable);
            }
        }
        Ok(())
    }

    /// Whether the position is open, and this entry or one before it in its chain has filled.
    fn has_opened(&self, stop: &Waiting, key: Key) -> bool {
        let (entry, side) = (OrderRef { key, ..stop.name }, stop.order.side);
        self.accounts.positions().by_id(stop.position()).is_some_and(|it| it.lots * side.sign() < 0)
            && (self.books.filled(entry).0 > 0 || self.books.stops().has_armed(entry, side))
    }

    /// Likewise, for an entry that has yet to run. If the stop has overtaken it, its chain is taken to be that of the entry
    /// of the stop that is replaced.
    fn was_opened_before(&self, stop: &Waiting, key: Key, replaces: Option<Key>) -> bool {
        let old = replaces.and_then(|key| self.books.stops().get(OrderRef { key, ..stop.name }));
        let before = old.and_then(|old| old.trigger.entry).filter(|_| !self.is_queued(stop.name.sender, key));
        [Some(key), before].into_iter().flatten().any(|key| self.has_opened(stop, key))
    }

    /// Only its outcome is left of an entry that has ended, so one that only rested may never have filled.
    fn filled_on_arrival(&self, stop: &Waiting, key: Key) -> bool {
        let Fate::Ran { outcome, .. } = self.fate(stop.name.sender, key) else { return false };
        let Effect::Placed { market, filled: Size(1..), .. } = outcome.effect else { return false };
        let (take, order) = (self.keys.take_of(OrderRef { key, ..stop.name }), &stop.order);
        market == order.market && take.is_none_or(|it| it == (order.account, order.side.opposite()))
    }

    fn is_open(&self, stop: &Waiting, key: Key) -> bool {
        !matches!(self.linked(stop, key), Linked::Ended)
    }

    /// A replacement keeps the entry and the pair that it leaves out.
    fn inherit_links(&self, stop: &mut Waiting, old: &Waiting) {
        let Trigger { entry, pair, .. } = stop.trigger;
        let is_kept = |&key: &Key| {
            old.position() == stop.position()
                && ![Some(stop.name.key), entry, pair].contains(&Some(key))
                && self.is_open(stop, key)
        };
        let (old_entry, old_pair) = (old.trigger.entry.filter(is_kept), old.trigger.pair.filter(is_kept));
        stop.trigger.pair = pair.or(old_pair);
        if entry.is_none()
            && old_entry.is_some()
            && stop.order.reduce_only
            && old.order.side == stop.order.side
        {
            stop.trigger.entry = old_entry;
            stop.stage = if old.stage == Stage::AwaitsEntry { old.stage } else { Stage::Armed };
        }
    }
}
