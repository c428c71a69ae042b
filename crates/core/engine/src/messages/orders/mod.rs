//! An order from its commit until it is placed: the order that it takes over from, and all that may stop it.

use tidewater_types::block::{OrderRef, Removal};
use tidewater_types::detail::Detail;
use tidewater_types::orders::Predecessor;
use tidewater_types::{
    AccountId, Effect, Entry, Key, MarketId, Order, Rejection, SenderId, Size, TimeInForce,
};

use crate::Engine;
use crate::fences::Moment;
use crate::kept_places::may_rest;
use crate::limits::MAX_AGENTS_SEARCHED;
use crate::notes::Note;
use crate::open_block::Claim;
use crate::order::{Resting, order_id};
use crate::prefetch::Guesses;
use crate::store::{Sighting, Slot};

pub fn name_of(entry: &Entry) -> OrderRef {
    OrderRef { sender: entry.sender, key: entry.key }
}

/// Whether `order` asks for nothing that `old` did not have, and so may have its place in the queue.
#[inline(always)]
fn is_smaller(order: &Order, size: u32, old: &Resting) -> bool {
    size < old.remaining.0
        && (order.price, order.side, order.market, order.account)
            == (old.price, old.side, old.market, old.account)
        && may_rest(order)
}

impl Engine {
    /// The cancel half of a replace or an amendment. It runs even if the new order is itself cancelled.
    ///
    /// The new order may run only if the old one was seen to end, after all before it. So at most one order of a
    /// chain is ever live, whichever links are lost or late.
    #[inline(always)]
    pub(crate) fn succeed(
        &mut self,
        entry: &Entry,
        order: &Order,
        old: Predecessor,
        sighting: Sighting,
        claim: &mut Claim,
    ) {
        let (name, cause) = (name_of(entry), Removal::Replaced { by: entry.key });
        if let Predecessor::Amend(key) = old {
            claim.filled = self.filled_by(name.sender, key);
        }
        let ended = match self.take_alive(order_id(name.sender, old.key()), sighting) {
            Some(old) => {
                self.block.removed(&old, cause);
                Ok(Some(old))
            }
            None => {
                let is_queued = self.is_queued(name.sender, old.key());
                match self.cancel_absent(name, old.key(), cause) {
                    Ok(None) if !is_queued => Err(Rejection::UnknownOrder),
                    Ok(None) if self.was_stopped(OrderRef { key: old.key(), ..name }) => {
                        Err(Rejection::OrderGone)
                    }
                    ended => ended,
                }
            }
        };
        match ended {
            Ok(Some(old)) if is_smaller(order, order.size.0.saturating_sub(claim.filled.0), &old) => {
                self.keep_place(entry, order, claim, old.priority);
            }
            Ok(None) if self.senders.check(name.sender).is_ok() => {
                self.keep_queued_place(entry, order, claim, OrderRef { key: old.key(), ..name });
            }
            Ok(_) => {}
            Err(rejection) => {
                (claim.veto, claim.is_doomed) = (Some(rejection), true);
                // While it is queued, the next link must find it gone.
                _ = self.cancel_early(name.sender, name.key);
            }
        }
    }

    /// Whether a queued order has been stopped by something that leaves no mark on its key, such as its owner's cancel.
    fn was_stopped(&mut self, name: OrderRef) -> bool {
        self.block.queued_order(name).is_some_and(|(Order { account, market, .. }, claim)| {
            self.senders.check(name.sender).is_ok()
                && self.ledger.owner(account).is_ok()
                && self.is_barred(name, claim.committed, (account, market))
        })
    }

    /// What has filled of the order that the sender names by this key.
    fn filled_by(&self, sender: SenderId, key: Key) -> Size {
        self.order_meant(sender, key)
            .and_then(|name| self.notes.by_id(name))
            .map_or(Size(0), |note| note.filled)
    }

    /// The order that the sender names by this key: its own, or else one on an account that it owns.
    pub(crate) fn order_meant(&self, sender: SenderId, key: Key) -> Option<OrderRef> {
        let is_senders = |name: &OrderRef| {
            let order = self.orders.by_id(order_id(name.sender, key));
            let order = order.filter(|order| !self.is_ended(order));
            order.is_some_and(|order| name.sender == sender || self.ledger.owner(order.account) == Ok(sender))
        };
        let agents = self.grants.agents(sender).take(MAX_AGENTS_SEARCHED);
        let mut names = std::iter::once(sender).chain(agents).map(|sender| OrderRef { sender, key });
        names.find(|name| is_senders(name) || name.sender == sender && self.is_queued(sender, key))
    }

    /// Keeps what an amendment has inherited while it is queued, where the next one can find it.
    #[inline(always)]
    pub(crate) fn note_queued(&mut self, entry: &Entry, claim: Claim) {
        if claim.filled.0 > 0 {
            self.notes.insert(Note { filled: claim.filled, ..Note::blank(name_of(entry)) });
        }
    }

    /// Runs an order that was queued.
    #[inline]
    pub(crate) fn run_queued(
        &mut self,
        entry: &Entry,
        order: &Order,
        mut claim: Claim,
    ) -> Result<Effect, Rejection> {
        if let Some(Predecessor::Amend(_)) = entry.action.predecessor() {
            claim.filled = self.notes.take(name_of(entry)).map_or(Size(0), |note| note.filled);
        }
        if entry.action.predecessor().is_some()
            && let Some(kept) = self.kept_places.take(name_of(entry))
        {
            claim.priority = kept.priority;
        }
        let result = self.run_order(entry, order, claim, self.keys.is_cancelled(claim.ticket));
        if entry.key.is_of_link_order() {
            self.links.forget_expiry(name_of(entry));
        }
        if let Ok(Effect::Placed { filled: Size(1..), .. }) = result {
            self.explain(entry, claim.gateway, Detail::Traded(self.block.traded));
        }
        result
    }

    #[inline(always)]
    pub(crate) fn run_order(
        &mut self,
        entry: &Entry,
        order: &Order,
        claim: Claim,
        is_cancelled: bool,
    ) -> Result<Effect, Rejection> {
        let list = self.check_standing(entry, order, claim, is_cancelled)?;
        self.place(name_of(entry), order, Guesses { list, ..claim.guesses }, claim.priority, claim.filled)
    }

    /// The order's order list, if its sender may trade there and nothing has stopped it.
    #[inline(always)]
    pub(crate) fn check_standing(
        &mut self,
        entry: &Entry,
        order: &Order,
        claim: Claim,
        is_cancelled: bool,
    ) -> Result<Slot, Rejection> {
        let list = self.authorise(entry.sender, order.account, order.market, claim.guesses.list)?;
        claim.veto.map_or(Ok(()), Err)?;
        self.check_uncancelled(entry, claim.committed, (order.account, order.market), is_cancelled)?;
        if order.time_in_force == TimeInForce::PostOnly {
            self.check_unprotected(entry.sender)?;
        }
        match entry.action.placement() {
            Some(it) if it.deadline.is_some_and(|deadline| deadline < self.now) => Err(Rejection::Late),
            _ if entry.key.is_of_link_order() && self.links.has_expired(name_of(entry), self.now) => {
                Err(Rejection::Late)
            }
            _ => Ok(list),
        }
    }

    /// Fails if a cancel, a cancel-all or a dead-man switch came first. The account must exist.
    #[inline(always)]
    pub(crate) fn check_uncancelled(
        &self,
        entry: &Entry,
        committed: Moment,
        place: (AccountId, MarketId),
        is_cancelled: bool,
    ) -> Result<(), Rejection> {
        if is_cancelled || self.is_barred(name_of(entry), committed, place) {
            Err(Rejection::CancelledFirst)
        } else {
            Ok(())
        }
    }

    #[inline(always)]
    fn is_barred(
        &self,
        OrderRef { sender, key }: OrderRef,
        committed: Moment,
        (account, market): (AccountId, MarketId),
    ) -> bool {
        self.senders.overdue_switch(sender).is_some_and(|at| key.created() < at)
            || self.fences.stops(sender, account, market, key)
            || self.block.cancel_alls.stops(sender, account, market, committed)
            || self.early_cancels.stops(key, || self.ledger.accounts[account.0].owner)
    }

    #[inline(always)]
    pub(crate) fn check_unprotected(&self, sender: SenderId) -> Result<(), Rejection> {
        if self.guards.has_tripped(sender) { Err(Rejection::Protected) } else { Ok(()) }
    }
}
