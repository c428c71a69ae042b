//! Senders, and who may act on an account.

use tidewater_types::block::Removal;
use tidewater_types::venue::Identity;
use tidewater_types::{
    AccountId, Effect, HolderId, Key, MarketId, PublicKey, Rejection, SenderId, UnixMillis,
};

use super::require;
use crate::table::Row;
use crate::{Engine, Grant, Scope, Sender, Terms};

const MAX_SENDERS: usize = 16_000_000;
const MAX_MINTED_PER_HOLDER: u32 = 100_000;
const MAX_GRANTS_PER_ACCOUNT: usize = 100_000;

/// An account and its agent.
type GrantId = (AccountId, SenderId);

pub fn scope_of((account, agent): GrantId) -> Scope {
    Scope { sender: Some(agent), account: Some(account), market: None }
}

fn covers(markets: &[MarketId], market: MarketId) -> bool {
    markets.is_empty() || markets.binary_search(&market).is_ok()
}

impl Engine {
    pub(crate) fn check_sender(&self, sender: SenderId) -> Result<(), Rejection> {
        require((sender.0 as usize) < self.state.senders.len(), Rejection::UnknownSender)
    }

    pub(super) fn is_holder(&self, holder: HolderId) -> bool {
        self.state.senders.get(&SenderId(holder.0)).is_some_and(|row| row.identity.holder == holder)
    }

    pub(crate) fn put_sender(&mut self, sender: Sender) {
        let Sender { public_key, identity, dead_man, .. } = sender;
        let before = self.state.senders.put(sender).and_then(|before| before.dead_man);
        self.switches.shift(identity.holder, identity.sender, before, dead_man);
        self.public_keys.insert(public_key);
    }

    /// With no `holder`, the new sender is its own.
    pub(crate) fn register(
        &mut self,
        public_key: PublicKey,
        holder: Option<HolderId>,
    ) -> Result<SenderId, Rejection> {
        require(!self.public_keys.contains(&public_key), Rejection::AlreadyExists)?;
        require(self.state.senders.len() < MAX_SENDERS, Rejection::OutOfRange)?;
        let sender = SenderId(self.state.senders.len() as u32);
        let identity = Identity { sender, holder: holder.unwrap_or(HolderId(sender.0)) };
        self.put_sender(Sender {
            public_key,
            identity,
            minted: 0,
            dead_man: None,
            dead_man_key: Key::default(),
        });
        Ok(sender)
    }

    pub(crate) fn mint(&mut self, minter: SenderId, public_key: PublicKey) -> Result<Effect, Rejection> {
        require(self.is_holder(HolderId(minter.0)), Rejection::NotAuthorised)?;
        require(self.state.senders[&minter].minted < MAX_MINTED_PER_HOLDER, Rejection::OutOfRange)?;
        let sender = self.register(public_key, Some(HolderId(minter.0)))?;
        self.state.senders.update(minter, |row| row.minted += 1);
        Ok(Effect::Registered { sender })
    }

    pub(super) fn owner(&self, account: AccountId) -> Result<SenderId, Rejection> {
        self.state.accounts.get(&account).map(|row| row.owner).ok_or(Rejection::UnknownAccount)
    }

    fn listed(&self, grant: GrantId) -> Option<&Terms> {
        self.state.grants.get(&grant)?.terms.as_ref()
    }

    /// Whether the grant has expired, and its orders wait for their turn to be removed.
    pub(super) fn has_lapsed(&self, grant: GrantId) -> bool {
        self.listed(grant).and_then(|terms| terms.expires).is_some_and(|at| at < self.expiries.now)
    }

    fn in_force(&self, grant: GrantId) -> Option<&Terms> {
        self.listed(grant).filter(|_| !self.has_lapsed(grant))
    }

    pub(crate) fn may_read(&self, asker: SenderId, account: AccountId) -> bool {
        let is_agent = self.in_force((account, asker)).is_some();
        self.owner(account).is_ok_and(|owner| is_agent || [owner, SenderId::OPERATOR].contains(&asker))
    }

    pub(super) fn authorise(
        &self,
        sender: SenderId,
        account: AccountId,
        market: MarketId,
    ) -> Result<(), Rejection> {
        let is_granted = || self.in_force((account, sender)).is_some_and(|it| covers(&it.markets, market));
        require(self.owner(account)? == sender || is_granted(), Rejection::NotAuthorised)?;
        self.market(market).map(drop)
    }

    fn check_delegation(&self, sender: SenderId, (account, agent): GrantId) -> Result<(), Rejection> {
        require(self.owner(account)? == sender, Rejection::NotAuthorised)?;
        self.check_sender(agent)?;
        require(agent != sender, Rejection::OutOfRange)
    }

    pub(crate) fn put_grant(&mut self, grant: Grant) {
        let id = grant.id();
        if let Some(Terms { grantor, expires, .. }) = self.state.grants.put(grant).and_then(|old| old.terms) {
            self.expiries.shift(grantor, id, expires, None);
        }
        if let Some(&Terms { grantor, expires, .. }) = self.listed(id) {
            self.expiries.shift(grantor, id, None, expires);
        }
    }

    pub(crate) fn grant(
        &mut self,
        sender: SenderId,
        key: Key,
        id @ (account, agent): GrantId,
        markets: &[MarketId],
        expires: Option<UnixMillis>,
    ) -> Result<Effect, Rejection> {
        self.check_delegation(sender, id)?;
        markets.iter().try_for_each(|&market| self.market(market).map(drop))?;
        require(expires.is_none_or(|at| at >= self.now), Rejection::OutOfRange)?;
        let grants = &self.state.grants;
        require(grants.get(&id).is_none_or(|grant| key >= grant.latest), Rejection::Superseded)?;
        let of_account = grants.range((account, SenderId(0))..=(account, SenderId(u32::MAX)));
        let is_full = grants.len() >= MAX_GRANTS_PER_ACCOUNT
            && of_account.filter(|(_, grant)| grant.terms.is_some()).count() >= MAX_GRANTS_PER_ACCOUNT;
        require(!is_full || self.listed(id).is_some(), Rejection::OutOfRange)?;

        let (mut markets, has_lapsed) = (markets.to_vec(), self.has_lapsed(id));
        markets.sort_unstable();
        markets.dedup();
        let terms =
            Terms { markets: markets.clone(), expires, grantor: self.state.senders[&sender].identity.holder };
        self.put_grant(Grant { account, agent, latest: key, terms: Some(terms) });
        let cause = if has_lapsed { Removal::GrantExpired } else { Removal::Revoked };
        self.sweep_some(scope_of(id), |market, _| has_lapsed || !covers(&markets, market), usize::MAX, cause);
        Ok(Effect::Done)
    }

    pub(crate) fn revoke(&mut self, sender: SenderId, key: Key, grant: GrantId) -> Result<Effect, Rejection> {
        self.check_delegation(sender, grant)?;
        self.end_grant(grant, key);
        Ok(Effect::Swept { orders: self.sweep(scope_of(grant), Removal::Revoked) as u32 })
    }

    pub(super) fn end_grant(&mut self, id @ (account, agent): GrantId, key: Key) {
        let latest = self.state.grants.get(&id).map_or(key, |grant| grant.latest.max(key));
        self.put_grant(Grant { account, agent, latest, terms: None });
    }
}
