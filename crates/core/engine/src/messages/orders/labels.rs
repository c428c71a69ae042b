//! How an order gets its label, and when it may not.

use tidewater_types::block::{OrderRef, Record};
use tidewater_types::label::Label;
use tidewater_types::orders::MAX_CANCELS;
use tidewater_types::{AccountId, Entry, Rejection, SenderId};

use crate::Engine;
use crate::block::name_of;
use crate::fences::{Barrier, Candidate};
use crate::incoming::Incoming;
use crate::messages::claim::Claim;

impl Engine {
    /// One message can cancel all that share a label, so they are no more than a cancel-many may name.
    pub(super) fn attach_label(&mut self, order: Incoming, label: Label, claim: &mut Claim) {
        let name @ OrderRef { sender, key } = order.name;
        self.trading().clear_ended_labelled(sender, label);
        if let Some(companion) = self.companion_of(sender, label) {
            self.trading().clear_ended_labelled(sender, companion);
        }
        let labelled = Candidate {
            label: Some(label),
            ..claim.candidate(name, order.terms.account, order.terms.market)
        };
        if self.barrier(labelled) == Some(Barrier::CancelByLabel) {
            claim.veto = claim.veto.or(Some(Rejection::CancelledFirst));
            // While it is queued, an order that replaces it must find it gone.
            _ = self.cancel_early(sender, key);
        } else if self.repeats_label(&order, label) {
            claim.veto = claim.veto.or(Some(Rejection::AlreadyExists));
        } else if self.books.labels().count(sender, label) >= self.room_under(label, &order, claim) {
            claim.veto = claim.veto.or(Some(Rejection::TooManyOrders));
        } else {
            self.books.attach_label(name, label);
        }
    }

    pub(in crate::messages) fn companion_of(&self, sender: SenderId, label: Label) -> Option<Label> {
        self.access.is_link(sender).then(|| label.companion())?
    }

    /// An order that is replaced keeps its label for a while: a stop until its replacement has passed its checks, and a queued
    /// order until the seal. Those have room of their own.
    fn room_under(&self, label: Label, order: &Incoming, claim: &Claim) -> usize {
        let has_it = |&key| self.books.labels().of(OrderRef { key, ..order.name }) == Some(label);
        let takes_over = claim.veto.is_none() && order.after.is_some_and(has_it);
        MAX_CANCELS * if takes_over { 2 } else { 1 }
    }

    /// Whether a link's order repeats another. One that replaces an order runs only once anyway, so it may have the label
    /// of that one, and any that is merely held. A queued order that has been cancelled repeats nothing. A new order also
    /// repeats the label's companion, or half of a pair would be placed.
    fn repeats_label(&self, order: &Incoming, label: Label) -> bool {
        let (sender, old) = (order.name.sender, order.after.copied());
        let is_other = |key| Some(key) != old && !self.keys.is_queued_and_cancelled(sender, key);
        let is_taken = |label| {
            self.books.labels().keys(sender, label).any(is_other)
                || old.is_none() && self.access.links().held_until(sender, label) > self.clock.now()
        };
        self.access.is_link(sender)
            && (is_taken(label) || old.is_none() && self.companion_of(sender, label).is_some_and(is_taken))
    }

    /// The message has its outcome. Its label is recorded, and kept only if an order rests under it.
    pub(in crate::messages) fn conclude_label(&mut self, entry: &Entry, account: Option<AccountId>) {
        let may_have_one =
            Incoming::of(entry).is_some_and(|order| order.label.is_some() || order.after.is_some());
        if !may_have_one && entry.action.stop().is_none() {
            return;
        }
        let order = name_of(entry);
        let Some(label) = self.books.labels().of(order) else { return };
        if let Some(account) = account {
            self.block.record(&Record::Labelled { order, account, label });
        }
        self.books.conclude_label(order);
    }
}
