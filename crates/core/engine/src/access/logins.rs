//! Which key logs in as which sender, and how keys are replaced and retired.
//!
//! A key that has been registered once is never registered again, so one that stops working does so for good.
//! Gateways may not know that yet, so each message and query says which key it came by, and is judged here.

use tidewater_types::admin::{LoggedOut, Logout};
use tidewater_types::block::OrderRef;
use tidewater_types::login::{Generation, Login, Signatory};
use tidewater_types::venue::Identity;
use tidewater_types::{Height, HolderId, Key, PublicKey, Rejection, SenderId, UnixMillis};

use super::Access;
use super::registry::{Credential, Fact, Subject};
use crate::accounts::Accounts;
use crate::clock::KEY_LEAD_MS;
use crate::limits::OPERATOR_HANDOVER_MS;

impl Access {
    /// `None` also for a key that was replaced or retired.
    pub fn identify(&self, public_key: &PublicKey) -> Option<Identity> {
        self.key_owner(public_key).filter(|identity| self.is_current(identity.sender, public_key))
    }

    /// As [`Self::identify`], with what will show that the login has ended.
    pub fn login(&self, public_key: &PublicKey) -> Option<Login> {
        let identity = self.identify(public_key)?;
        let next_logout = self.registry.next_logout();
        Some(Login { identity, generation: self.generation(identity.sender), next_logout })
    }

    /// That of the sender's newest key.
    pub fn generation(&self, sender: SenderId) -> Generation {
        self.registry.generation(sender)
    }

    /// Whether this key of the sender's was replaced or retired. One that is yet to come here has not ended.
    pub fn has_ended(&self, sender: SenderId, generation: Generation) -> bool {
        generation < self.generation(sender) || self.registry.is_retired(sender)
    }

    /// Why a message may do nothing at all: the key or the link's agent that signed it has lost its power, the signature
    /// has expired, or a gateway whose clock is wrong has let it in long before its time.
    #[inline(always)]
    pub fn why_void(
        &self,
        OrderRef { sender, key }: OrderRef,
        signatory: Option<&Signatory>,
        now: UnixMillis,
        may_be_early: impl FnOnce() -> bool,
    ) -> Option<Rejection> {
        if key.created() > now.saturating_add(KEY_LEAD_MS) && !may_be_early() {
            return Some(Rejection::KeyInFuture);
        }
        if signatory.is_none() && !self.registry.is_rekeyed(sender) {
            return None;
        }
        self.check_signatory(sender, signatory.copied().unwrap_or_default(), now).err()
    }

    #[inline(never)]
    fn check_signatory(
        &self,
        sender: SenderId,
        Signatory { generation, link }: Signatory,
        now: UnixMillis,
    ) -> Result<(), Rejection> {
        let is_listed =
            |agent| self.links.signers(sender).iter().any(|(it, _)| it.address == agent && it.is_valid(now));
        if self.has_ended(sender, generation) || !link.agent.is_none_or(is_listed) {
            return Err(Rejection::NotAuthorised);
        }
        if link.expires.is_some_and(|expires| expires < now) { Err(Rejection::Late) } else { Ok(()) }
    }

    /// The last block in which a replaced key of the operator's may still have acted. Only a venue that ran
    /// release 0.2.0 has one, since that could not tell its messages from the new key's.
    pub fn old_keys_until(&self) -> Option<Height> {
        match self.registry.table.by_id(Subject::OldKeysUntil) {
            Some(&Fact::OldKeysUntil(height)) => Some(height),
            _ => None,
        }
    }

    pub fn disconnect(&mut self, holder: HolderId) {
        self.registry.log_out(LoggedOut::Holder(holder));
    }

    /// The logouts since the last call.
    pub fn take_logouts(&mut self) -> Vec<Logout> {
        let taken = std::mem::replace(&mut self.registry.logouts_taken, self.registry.logouts.len());
        self.registry.logouts[taken..].to_vec()
    }

    fn is_current(&self, sender: SenderId, public_key: &PublicKey) -> bool {
        self.registry
            .credential(sender)
            .is_none_or(|newest| newest.public_key == *public_key && !newest.retired)
    }

    /// The sender that has this key, or once had it.
    pub fn key_owner(&self, public_key: &PublicKey) -> Option<Identity> {
        self.senders.identify(public_key).or_else(|| self.identity(self.registry.login(*public_key)?))
    }

    pub fn identity(&self, sender: SenderId) -> Option<Identity> {
        let holder = match self.senders.holder(sender) {
            None if sender == SenderId::READER => HolderId(sender.0),
            None if self.is_named_operator(sender) => HolderId(SenderId::OPERATOR.0),
            holder => holder?,
        };
        Some(Identity { sender, holder })
    }

    /// The sender's newest key. The reader has none until the operator gives it one.
    pub fn public_key(&self, sender: SenderId) -> Option<PublicKey> {
        self.registry.credential(sender).map(|newest| newest.public_key).or(self.senders.first_key(sender))
    }

    pub fn check_unused(&self, public_key: &PublicKey) -> Result<(), Rejection> {
        if self.key_owner(public_key).is_some() { Err(Rejection::AlreadyExists) } else { Ok(()) }
    }

    pub fn onboard(&mut self, public_key: PublicKey) -> Result<SenderId, Rejection> {
        self.check_unused(&public_key)?;
        self.senders.onboard(public_key)
    }

    pub fn mint(&mut self, minter: SenderId, public_key: PublicKey) -> Result<SenderId, Rejection> {
        if self.senders.is_holder(HolderId(minter.0)) {
            self.check_unused(&public_key)?;
        }
        self.senders.mint(minter, public_key)
    }

    pub fn replace_key(
        &mut self,
        key: Key,
        sender: SenderId,
        public_key: PublicKey,
        now: UnixMillis,
    ) -> Result<(), Rejection> {
        self.identity(sender)
            .filter(|_| !self.registry.is_retired(sender))
            .ok_or(Rejection::UnknownSender)?;
        self.check_unused(&public_key)?;
        if self.registry.credential(sender).is_some_and(|newest| key < newest.next_from) {
            return Err(Rejection::Superseded);
        }
        let next_from =
            if sender == SenderId::OPERATOR { Key::new(now + OPERATOR_HANDOVER_MS, 0) } else { key };
        self.public_key(sender).into_iter().for_each(|old| self.registry.log_out(LoggedOut::Key(old)));
        self.give_key(sender, public_key, next_from);
        self.drop_proposals_of(sender);
        Ok(())
    }

    pub(super) fn give_key(&mut self, sender: SenderId, public_key: PublicKey, next_from: Key) {
        self.registry.put(Fact::Login { public_key, sender });
        self.registry.put(Fact::Credential(sender, Credential { public_key, retired: false, next_from }));
    }

    /// For the key's minter and the operator. The key's grants stay listed, and give it nothing.
    pub fn retire_key(
        &mut self,
        sender: SenderId,
        agent: SenderId,
        accounts: &Accounts,
    ) -> Result<(), Rejection> {
        let (holder, public_key) =
            self.senders.holder(agent).zip(self.public_key(agent)).ok_or(Rejection::UnknownSender)?;
        let is_minted = holder.0 != agent.0;
        // Nobody could ever reach the money of a key that owns an account.
        if !is_minted || accounts.owns_any(agent) || (sender.0 != holder.0 && sender != SenderId::OPERATOR) {
            return Err(Rejection::NotAuthorised);
        }
        self.end_key(agent, public_key);
        self.grants.end_loss_limits(agent);
        Ok(())
    }

    pub fn end_oracles_key(&mut self, sender: SenderId) -> Result<(), Rejection> {
        let is_live = self.senders.holder(sender) == Some(HolderId(SenderId::ORACLE.0))
            && !self.registry.is_retired(sender);
        self.end_key(sender, self.public_key(sender).filter(|_| is_live).ok_or(Rejection::UnknownSender)?);
        Ok(())
    }

    pub(super) fn end_key(&mut self, sender: SenderId, public_key: PublicKey) {
        if !self.registry.is_retired(sender) {
            let credential = Credential { public_key, retired: true, next_from: Key::default() };
            self.registry.put(Fact::Credential(sender, credential));
            self.registry.log_out(LoggedOut::Key(public_key));
        }
    }
}
