//! What is kept for [links](tidewater_types::link): their signers, the labels of their orders that have just traded,
//! and when their queued orders expire.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::batch::Routed;
use tidewater_types::block::OrderRef;
use tidewater_types::label::Label;
use tidewater_types::link::{LABEL_HOLD_MS, MAX_SIGNERS, Signer};
use tidewater_types::{Key, Rejection, SenderId, UnixMillis};

use super::Access;
use crate::block::name_of;
use crate::limits::in_range;
use crate::store::{Keyed, Row, Table};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum LinkRow {
    /// Each with the message that set it. One that it overtook must not undo it.
    Signers(SenderId, Vec<(Signer, Key)>),
    /// The label stays taken until this time.
    Hold(SenderId, Label, UnixMillis),
    /// The order is queued, and may not run after this time.
    Expiry(OrderRef, UnixMillis),
}

impl Keyed for LinkRow {
    type Id = (SenderId, Option<Label>, Option<Key>);

    fn id(&self) -> Self::Id {
        match *self {
            Self::Signers(link, _) => (link, None, None),
            Self::Hold(link, label, _) => (link, Some(label), None),
            Self::Expiry(order, _) => (order.sender, None, Some(order.key)),
        }
    }
}

impl Row for LinkRow {}

#[derive(Default)]
pub struct Links {
    pub table: Table<LinkRow>,
    holds: BTreeSet<(UnixMillis, SenderId, Label)>,
}

impl Links {
    pub fn restore(table: &Table<LinkRow>) -> Self {
        let mut links = Self::default();
        table.sorted().for_each(|row| links.put(row.clone()));
        links
    }

    fn put(&mut self, row: LinkRow) {
        if let Some(LinkRow::Hold(link, label, until)) = self.table.take(row.id()) {
            self.holds.remove(&(until, link, label));
        }
        if let LinkRow::Hold(link, label, until) = row {
            self.holds.insert((until, link, label));
        }
        self.table.insert(row);
    }

    pub fn signers(&self, link: SenderId) -> &[(Signer, Key)] {
        match self.table.by_id((link, None, None)) {
            Some(LinkRow::Signers(_, signers)) => signers,
            _ => &[],
        }
    }

    pub fn held_until(&self, link: SenderId, label: Label) -> UnixMillis {
        match self.table.by_id((link, Some(label), None)) {
            Some(&LinkRow::Hold(.., until)) => until,
            _ => 0,
        }
    }

    pub fn has_expired(&self, order: OrderRef, now: UnixMillis) -> bool {
        matches!(self.table.by_id((order.sender, None, Some(order.key))), Some(&LinkRow::Expiry(_, at)) if at < now)
    }

    pub fn forget(&mut self, now: UnixMillis) {
        while let Some(&(_, link, label)) = self.holds.first().filter(|(until, ..)| *until <= now) {
            self.holds.pop_first();
            self.table.take((link, Some(label), None));
        }
    }
}

impl Access {
    #[inline(always)]
    pub fn is_link(&self, sender: SenderId) -> bool {
        self.senders.is_link(sender)
    }

    /// The order is about to be queued.
    #[inline(always)]
    pub fn note_expiry(&mut self, Routed { entry, signatory, .. }: &Routed) {
        if let Some(at) = signatory.as_ref().and_then(|it| it.link.expires)
            && entry.key.is_of_link_order()
            && self.is_link(entry.sender)
        {
            self.links.put(LinkRow::Expiry(name_of(entry), at));
        }
    }

    /// The order has run.
    pub fn forget_expiry(&mut self, order: OrderRef) {
        self.links.table.take((order.sender, None, Some(order.key)));
    }

    pub fn set_signer(
        &mut self,
        link: SenderId,
        key: Key,
        signer: Signer,
        now: UnixMillis,
    ) -> Result<(), Rejection> {
        if !self.is_link(link) || self.registry.is_retired(link) {
            return Err(Rejection::NotAuthorised);
        }
        let mut signers = self.links.signers(link).to_vec();
        if signers.iter().any(|&(other, by)| other.name == signer.name && key < by) {
            return Err(Rejection::Superseded);
        }
        signers
            .retain(|(other, by)| other.name != signer.name && (other.is_valid(now) || by.deadline() >= now));
        in_range(signers.len() < MAX_SIGNERS)?;
        signers.push((signer, key));
        self.links.put(LinkRow::Signers(link, signers));
        Ok(())
    }

    /// The order is about to trade.
    pub fn hold_label(&mut self, order: OrderRef, label: Label, now: UnixMillis) {
        let until = order.key.created() + LABEL_HOLD_MS;
        if self.is_link(order.sender) && until > self.links.held_until(order.sender, label).max(now) {
            self.links.put(LinkRow::Hold(order.sender, label, until));
        }
    }
}
