//! Registered public keys.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::venue::Identity;
use tidewater_types::{HolderId, Key, PublicKey, Rejection, SenderId, UnixMillis};

use super::client_switches::{ClientSwitches, SwitchRow};
use crate::clock::Timers;
use crate::limits::{MAX_HOLDERS, MAX_MINTED, MAX_MINTED_PER_HOLDER, MINT_PARTS};
use crate::store::{Bits, Keyed, Numbered, Row, Table};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Sender {
    pub public_key: PublicKey,
    pub identity: Identity,
    pub minted: u32,
    pub dead_man: Option<UnixMillis>,
    /// The message that last set the switch. One that it overtook must not undo it.
    pub dead_man_key: Key,
}

impl Numbered for Sender {}

impl Keyed for Sender {
    type Id = PublicKey;

    fn id(&self) -> PublicKey {
        self.public_key
    }
}

impl Row for Sender {}

#[derive(Default)]
pub struct Senders {
    pub table: Table<Sender>,
    pub clients: ClientSwitches,
    /// By sender and client.
    pub switches: Timers<(SenderId, u32)>,
    /// How many of them are minted keys.
    minted: usize,
    /// Which are. Any other is its own holder, and its row need not be read for that.
    minted_keys: Bits,
    /// Every labelled order asks whether its sender is one.
    links: Bits,
}

impl Senders {
    pub fn restore(Self { table, clients, .. }: Self) -> Self {
        let (mut switches, mut minted_keys, mut links) =
            (Timers::default(), Bits::default(), Bits::default());
        for Sender { public_key, identity, dead_man, .. } in table.iter() {
            public_key.is_link().then(|| links.insert(identity.sender.0));
            dead_man.iter().for_each(|&at| switches.insert(identity.holder, at, (identity.sender, 0)));
            if identity.holder.0 != identity.sender.0 {
                minted_keys.insert(identity.sender.0);
            }
        }
        for &SwitchRow { sender, client, at, .. } in clients.table.sorted() {
            at.into_iter()
                .for_each(|at| switches.insert(table[sender.0].identity.holder, at, (sender, client)));
        }
        let minted = table.iter().map(|sender| sender.minted as usize).sum();
        Self { table, clients: ClientSwitches::restore(clients.table), switches, minted, minted_keys, links }
    }

    pub fn len(&self) -> usize {
        self.table.len()
    }

    #[inline]
    pub fn check(&self, sender: SenderId) -> Result<(), Rejection> {
        if (sender.0 as usize) < self.table.len() { Ok(()) } else { Err(Rejection::UnknownSender) }
    }

    pub fn identify(&self, public_key: &PublicKey) -> Option<Identity> {
        self.table.by_id(*public_key).map(|row| row.identity)
    }

    pub fn first_key(&self, sender: SenderId) -> Option<PublicKey> {
        self.table.get(sender.0).map(|row| row.public_key)
    }

    #[inline]
    pub fn holder(&self, sender: SenderId) -> Option<HolderId> {
        match self.minted_keys.contains(sender.0) {
            true => Some(self.table[sender.0].identity.holder),
            false => self.check(sender).ok().map(|()| HolderId(sender.0)),
        }
    }

    #[inline(always)]
    pub fn prefetch_holder(&self, sender: SenderId) {
        if self.minted_keys.contains(sender.0) {
            self.table.prefetch_row(sender.0);
        }
    }

    #[inline(always)]
    pub fn is_link(&self, sender: SenderId) -> bool {
        self.links.contains(sender.0)
    }

    pub fn is_holder(&self, holder: HolderId) -> bool {
        self.holder(SenderId(holder.0)) == Some(holder)
    }

    /// Registers a holder.
    pub fn onboard(&mut self, public_key: PublicKey) -> Result<SenderId, Rejection> {
        if self.table.len() - self.minted >= MAX_HOLDERS {
            return Err(Rejection::OutOfRange);
        }
        self.register(public_key, HolderId(self.table.len() as u32))
    }

    /// Registers a key that shares `minter`'s share.
    pub fn mint(&mut self, minter: SenderId, public_key: PublicKey) -> Result<SenderId, Rejection> {
        if !self.is_holder(HolderId(minter.0)) {
            return Err(Rejection::NotAuthorised);
        }
        if !may_mint(self.table[minter.0].minted, self.minted) {
            return Err(Rejection::OutOfRange);
        }
        let sender = self.register(public_key, HolderId(minter.0))?;
        self.table.update(minter.0, |row| row.minted += 1);
        self.minted += 1;
        self.minted_keys.insert(sender.0);
        Ok(sender)
    }

    fn register(&mut self, public_key: PublicKey, holder: HolderId) -> Result<SenderId, Rejection> {
        if self.table.find(public_key).is_some() {
            return Err(Rejection::AlreadyExists);
        }
        let identity = Identity { sender: SenderId(self.table.len() as u32), holder };
        let dead_man_key = Key::default();
        self.table.insert(Sender { public_key, identity, minted: 0, dead_man: None, dead_man_key });
        public_key.is_link().then(|| self.links.insert(identity.sender.0));
        Ok(identity.sender)
    }
}

/// Whether a holder that has minted `own` keys, of `all` in the venue, may mint another.
fn may_mint(own: u32, all: usize) -> bool {
    own < MAX_MINTED_PER_HOLDER && (own as usize) < MAX_MINTED.saturating_sub(all).div_ceil(MINT_PARTS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holders_that_mint_all_they_can_leave_room_for_a_newcomer() {
        let mut all = 0;
        for _ in 0..320 {
            let minted = (0..).take_while(|&own| may_mint(own, all + own as usize)).count();
            all += minted;
        }
        assert!((0..1_000).all(|own| may_mint(own, all + own as usize)), "{all} are minted");
    }
}
