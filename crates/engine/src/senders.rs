//! Registered public keys, and their dead-man switches.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::venue::Identity;
use tidewater_types::{HolderId, Key, PublicKey, Rejection, SenderId, UnixMillis};

use crate::limits::{MAX_MINTED_PER_HOLDER, MAX_SENDERS};
use crate::store::{Keyed, Row, Table};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Sender {
    public_key: PublicKey,
    identity: Identity,
    minted: u32,
    dead_man: Option<UnixMillis>,
    /// The message that last set the switch. One that it overtook must not undo it.
    dead_man_key: Key,
}

impl Keyed for Sender {
    type Id = PublicKey;

    fn id(&self) -> PublicKey {
        self.public_key
    }
}

impl Row for Sender {}

/// A sender's number is its slot.
#[derive(Default)]
pub struct Senders {
    pub table: Table<Sender>,
    switches: BTreeSet<(UnixMillis, SenderId)>,
}

impl Senders {
    pub fn restore(table: Table<Sender>) -> Self {
        let switches = table.iter().filter_map(|(id, row)| Some((row.dead_man?, SenderId(id)))).collect();
        Self { table, switches }
    }

    #[inline]
    pub fn check(&self, sender: SenderId) -> Result<(), Rejection> {
        if (sender.0 as usize) < self.table.len() { Ok(()) } else { Err(Rejection::UnknownSender) }
    }

    pub fn identify(&self, public_key: &PublicKey) -> Option<Identity> {
        self.table.by_id(*public_key).map(|row| row.identity)
    }

    pub fn holder(&self, sender: SenderId) -> Option<HolderId> {
        self.table.get(sender.0).map(|row| row.identity.holder)
    }

    pub fn is_holder(&self, holder: HolderId) -> bool {
        self.holder(SenderId(holder.0)) == Some(holder)
    }

    /// Registers a holder.
    pub fn onboard(&mut self, public_key: PublicKey) -> Result<SenderId, Rejection> {
        self.register(public_key, HolderId(self.table.len() as u32))
    }

    /// Registers a key that shares `minter`'s share.
    pub fn mint(&mut self, minter: SenderId, public_key: PublicKey) -> Result<SenderId, Rejection> {
        if !self.is_holder(HolderId(minter.0)) {
            return Err(Rejection::NotAuthorised);
        }
        if self.table[minter.0].minted >= MAX_MINTED_PER_HOLDER {
            return Err(Rejection::OutOfRange);
        }
        let sender = self.register(public_key, HolderId(minter.0))?;
        self.table.update(minter.0, |row| row.minted += 1);
        Ok(sender)
    }

    fn register(&mut self, public_key: PublicKey, holder: HolderId) -> Result<SenderId, Rejection> {
        if self.table.find(public_key).is_some() {
            return Err(Rejection::AlreadyExists);
        }
        if self.table.len() >= MAX_SENDERS {
            return Err(Rejection::OutOfRange);
        }
        let identity = Identity { sender: SenderId(self.table.len() as u32), holder };
        let dead_man_key = Key::default();
        self.table.insert(Sender { public_key, identity, minted: 0, dead_man: None, dead_man_key });
        Ok(identity.sender)
    }

    pub fn set_dead_man(
        &mut self,
        sender: SenderId,
        key: Key,
        at: Option<UnixMillis>,
    ) -> Result<(), Rejection> {
        let row = &self.table[sender.0];
        if key < row.dead_man_key {
            return Err(Rejection::Superseded);
        }
        if let Some(before) = row.dead_man {
            self.switches.remove(&(before, sender));
        }
        self.switches.extend(at.map(|at| (at, sender)));
        self.table.update(sender.0, |row| (row.dead_man, row.dead_man_key) = (at, key));
        Ok(())
    }

    /// Disarms and returns the earliest switch whose time the clock has passed.
    pub fn pop_dead_man(&mut self, now: UnixMillis) -> Option<(UnixMillis, SenderId)> {
        let (at, sender) = *self.switches.first().filter(|(at, _)| *at < now)?;
        self.switches.pop_first();
        self.table.update(sender.0, |row| row.dead_man = None);
        Some((at, sender))
    }
}
