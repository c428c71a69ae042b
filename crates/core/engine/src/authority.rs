//! Who may act on an account: minting, grants, revocations and expiry.

use tidewater_types::block::Removal;
use tidewater_types::{
    AccountId, Effect, HolderId, Key, MarketId, PublicKey, Rejection, SenderId, UnixMillis,
};

use crate::Engine;
use crate::fences::Scope;
use crate::grants::Terms;
use crate::limits::TIMER_STEPS_PER_BLOCK;
use crate::store::{Keyed, Slot};

fn agent_scope(account: AccountId, agent: SenderId) -> Scope {
    Scope { sender: Some(agent), account: Some(account), market: None }
}

impl Engine {
    /// Whether `asker` is the operator, or the account's owner or agent. False if there is no such account.
    pub fn may_read(&self, asker: SenderId, account: AccountId) -> bool {
        self.ledger.owner(account).is_ok_and(|owner| {
            asker == owner || asker.reads_all() || self.grants.terms(account, asker).is_some()
        })
    }

    /// The sender's stake, if it may trade this account in this market.
    #[inline]
    pub(crate) fn authorise(
        &mut self,
        sender: SenderId,
        account: AccountId,
        market: MarketId,
    ) -> Result<Slot, Rejection> {
        let version = Some(self.grants.version());
        if let Some(slot) = self.stakes.slab.find((account, sender, market))
            && let stake = &self.stakes.slab[slot]
            && stake.authorised_at == version
            && self.ledger.positions.get(stake.position).is_some_and(|held| held.id() == (account, market))
        {
            return Ok(slot);
        }
        if self.ledger.owner(account)? != sender
            && !self.grants.terms(account, sender).is_some_and(|terms| terms.covers(market))
        {
            return Err(Rejection::NotAuthorised);
        }
        if self.registry.is_retired(sender) {
            return Err(Rejection::NotAuthorised);
        }
        self.check_unfrozen(account)?;
        self.markets.get(market)?;
        self.drop_idle_rows();
        let stake = self.stake(account, sender, market);
        self.stakes.slab[stake].authorised_at = version;
        Ok(stake)
    }

    pub(crate) fn check_owner(&self, sender: SenderId, account: AccountId) -> Result<(), Rejection> {
        if self.ledger.owner(account)? == sender { Ok(()) } else { Err(Rejection::NotAuthorised) }
    }

    pub(crate) fn check_unfrozen(&self, account: AccountId) -> Result<(), Rejection> {
        if self.registry.is_frozen(account) { Err(Rejection::Frozen) } else { Ok(()) }
    }

    fn check_delegation(
        &self,
        sender: SenderId,
        account: AccountId,
        agent: SenderId,
    ) -> Result<(), Rejection> {
        self.check_owner(sender, account)?;
        self.senders.check(agent)?;
        if agent == sender { Err(Rejection::OutOfRange) } else { Ok(()) }
    }

    pub(crate) fn mint(&mut self, minter: SenderId, public_key: PublicKey) -> Result<Effect, Rejection> {
        if self.senders.is_holder(HolderId(minter.0)) {
            self.check_unused(&public_key)?;
        }
        let sender = self.senders.mint(minter, public_key)?;
        self.fit_piles();
        Ok(Effect::Registered { sender })
    }

    pub(crate) fn grant(
        &mut self,
        sender: SenderId,
        key: Key,
        account: AccountId,
        agent: SenderId,
        markets: &[MarketId],
        expires: Option<UnixMillis>,
    ) -> Result<(), Rejection> {
        self.check_delegation(sender, account, agent)?;
        self.check_unfrozen(account)?;
        markets.iter().try_for_each(|&market| self.markets.get(market).map(drop))?;
        if expires.is_some_and(|expires| expires < self.now) {
            return Err(Rejection::OutOfRange);
        }
        let grantor = self.senders.holder(sender).expect("the sender was checked");
        let mut terms = Terms { markets: markets.to_vec(), expires, grantor };
        terms.markets.sort_unstable();
        terms.markets.dedup();
        terms.markets.shrink_to_fit();
        // A grant replaces the one before, so orders in markets that it leaves out must go.
        let mut lost = self.stakes.in_scope(agent_scope(account, agent), None);
        let has_expired = self.grants.is_overdue(account, agent);
        lost.retain(|&stake| has_expired || !terms.covers(self.stakes.slab[stake].market));
        self.grants.grant(account, agent, key, terms)?;
        self.sweep(
            &lost,
            None,
            usize::MAX,
            if has_expired { Removal::GrantExpired } else { Removal::Revoked },
        );
        Ok(())
    }

    pub(crate) fn revoke(
        &mut self,
        sender: SenderId,
        key: Key,
        account: AccountId,
        agent: SenderId,
    ) -> Result<Effect, Rejection> {
        self.check_delegation(sender, account, agent)?;
        self.grants.revoke(account, agent, key);
        Ok(Effect::Swept { orders: self.sweep_all(agent_scope(account, agent), Removal::Revoked) as u32 })
    }

    /// Why the orders of this sender on this account are as good as removed, if a timer of theirs is due and
    /// waits for its turn.
    #[inline]
    pub(crate) fn overdue(&self, account: AccountId, sender: SenderId) -> Option<Removal> {
        let switch = self.senders.overdue_switch(sender).map(|_| Removal::DeadMan);
        switch.or(self.grants.is_overdue(account, sender).then_some(Removal::GrantExpired))
    }

    pub(crate) fn expire_grants(&mut self) {
        let mut steps = 0;
        while steps < TIMER_STEPS_PER_BLOCK
            && let Some((account, agent)) = self.grants.pop_expired(&mut self.totals.next_to_expire)
        {
            steps += 1 + self.sweep_all(agent_scope(account, agent), Removal::GrantExpired);
        }
    }
}
