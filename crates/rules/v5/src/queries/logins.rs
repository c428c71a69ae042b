//! Who a public key is, and what it may read.

use tidewater_types::admin::Logout;
use tidewater_types::login::{Generation, Login};
use tidewater_types::venue::Identity;
use tidewater_types::{AccountId, PublicKey, SenderId};

use crate::Engine;

impl Engine {
    /// `None` also for a key that was replaced or retired.
    pub fn identify(&self, public_key: &PublicKey) -> Option<Identity> {
        self.access.identify(public_key)
    }

    /// As [`Self::identify`], with what will show that the login has ended.
    pub fn login(&self, public_key: &PublicKey) -> Option<Login> {
        self.access.login(public_key)
    }

    pub fn identity(&self, sender: SenderId) -> Option<Identity> {
        self.access.identity(sender)
    }

    /// That of the sender's newest key.
    pub fn generation(&self, sender: SenderId) -> Generation {
        self.access.generation(sender)
    }

    /// Whether this key of the sender's was replaced or retired. One that is yet to come here has not ended.
    pub fn has_ended(&self, sender: SenderId, generation: Generation) -> bool {
        self.access.has_ended(sender, generation)
    }

    /// In order, from this number on.
    pub fn logouts_from(&self, number: u32) -> &[Logout] {
        self.access.registry().logouts.get(number as usize..).unwrap_or_default()
    }

    /// The logouts since the last call.
    pub fn take_logouts(&mut self) -> Vec<Logout> {
        self.access.take_logouts()
    }

    /// Whether `asker` is the operator, or the account's owner or agent. False if there is no such account.
    pub fn may_read(&self, asker: SenderId, account: AccountId) -> bool {
        self.accounts.owner(account).is_ok_and(|owner| {
            asker == owner || asker.reads_all() || self.access.grants().terms(account, asker).is_some()
        })
    }
}
