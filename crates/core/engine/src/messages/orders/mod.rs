//! An order from its commit until it is placed.
//!
//! Every kind of order comes in as an [`Incoming`], must pass [`Engine::check_standing`], and ends in
//! [`Trading::place`](crate::books::Trading::place).

mod labels;
mod quotes;
mod replace;
mod stops;

use tidewater_types::batch::Routed;
use tidewater_types::detail::Detail;
use tidewater_types::stamp::Stamp;
use tidewater_types::{Effect, Fate, GatewayId, Order, Rejection, Size};

use super::claim::{Claim, Phase, may_be_mended};
use crate::Engine;
use crate::block::name_of;
use crate::books::{Authority, Priority};
use crate::fences::{Barrier, Candidate};
use crate::incoming::Incoming;
use crate::keys::Ticket;
use crate::store::Sighting;

impl Engine {
    /// What an order does at its commit, whenever it then runs: it ends the one that it replaces, and takes its label.
    #[inline(always)]
    pub(super) fn receive_order(&mut self, order: &Incoming, replaced: Sighting, claim: &mut Claim) {
        let mut label = order.label.copied();
        if let Some(legacy) = self.legacy_for(order) {
            label = label.or(legacy.label);
            self.succeed(order, &legacy, replaced, claim);
        }
        if let Some(label) = label {
            self.attach_label(*order, label, claim);
        }
    }

    /// That of an order which is committed now.
    #[inline(always)]
    pub(super) fn priority(&mut self, stamp: Stamp, gateway: GatewayId) -> Priority {
        self.books.ticks().admit(stamp, gateway, self.clock.now())
    }

    /// A post-only order that has run at its commit gets its outcome, or else tries again at the seal.
    #[inline(always)]
    pub(super) fn end_make(
        &mut self,
        routed: &Routed,
        claim: Claim,
        result: Result<Effect, Rejection>,
    ) -> Fate {
        if result.is_err_and(may_be_mended) {
            self.queue_order(routed, Phase::Makes, claim);
            return Fate::Committed { content: claim.content };
        }
        let account = routed.entry.action.order().map(|order| order.account);
        self.judge(&routed.entry, claim, (account, result))
    }

    /// Has the order wait for the seal.
    #[inline(always)]
    pub(super) fn queue_order(&mut self, routed: &Routed, phase: Phase, claim: Claim) {
        self.charge(&routed.entry, claim.gateway, claim.arrived);
        if claim.filled.0 > 0 {
            self.books.keep_inherited(name_of(&routed.entry), claim.filled);
        }
        self.access.note_expiry(routed);
        self.queues.push(phase, &routed.entry, claim);
    }

    /// Runs an order that was queued.
    #[inline]
    pub(super) fn run_queued(&mut self, order: &Incoming, mut claim: Claim) -> Result<Effect, Rejection> {
        if order.amends {
            claim.filled = self.books.take_inherited(order.name);
        }
        if order.after.is_some()
            && let Some(kept) = self.queues.take_kept_place(order.name)
        {
            claim.priority = kept;
        }
        let result = self.run_order(order, claim, Some(claim.ticket));
        if order.name.key.is_of_link_order() {
            self.access.forget_expiry(order.name);
        }
        if let Ok(Effect::Placed { filled: Size(1..), .. }) = result {
            self.keys.note_take(order.name, order.terms);
            let traded = *self.block.traded();
            self.block.explain(order.name, claim.gateway, Detail::Traded(traded));
        }
        result
    }

    /// `ticket` is as in a [`Candidate`].
    #[inline(always)]
    pub(super) fn run_order(
        &mut self,
        order: &Incoming,
        claim: Claim,
        ticket: Option<Ticket>,
    ) -> Result<Effect, Rejection> {
        let authority = self.check_standing(order, claim, ticket)?;
        let effect = self.trading().place(order, (authority, claim.guesses), claim.priority, claim.filled)?;
        if let Some(&time) = order.expires {
            self.books.expire_at(order.name, time);
        }
        Ok(effect)
    }

    /// Whether its sender may trade there, and nothing has stopped it.
    #[inline(always)]
    pub(crate) fn check_standing(
        &mut self,
        order: &Incoming,
        claim: Claim,
        ticket: Option<Ticket>,
    ) -> Result<Authority, Rejection> {
        let &Order { account, market, .. } = order.terms;
        let authority = self.trading().authorise(order.name.sender, account, market)?;
        self.check_unstopped(order, claim, ticket).map(|()| authority)
    }

    #[inline(always)]
    fn check_unstopped(
        &self,
        order: &Incoming,
        claim: Claim,
        ticket: Option<Ticket>,
    ) -> Result<(), Rejection> {
        let (name, &Order { account, market, .. }, now) = (order.name, order.terms, self.clock.now());
        claim.veto.map_or(Ok(()), Err)?;
        self.check_uncancelled(Candidate { ticket, ..claim.candidate(name, account, market) })?;
        if order.is_post_only() {
            self.access.check_unprotected(name.sender)?;
        }
        let is_late = [order.deadline, order.expires].into_iter().flatten().any(|&time| time < now)
            || name.key.is_of_link_order() && self.access.links().has_expired(name, now);
        if is_late { Err(Rejection::Late) } else { Ok(()) }
    }

    #[inline(always)]
    pub(crate) fn check_uncancelled(&self, order: Candidate) -> Result<(), Rejection> {
        self.barrier(order).map_or(Ok(()), |_| Err(Rejection::CancelledFirst))
    }

    #[inline(always)]
    fn barrier(&self, order: Candidate) -> Option<Barrier> {
        self.fences.barrier(order, &self.keys, &self.access, &self.accounts)
    }
}
