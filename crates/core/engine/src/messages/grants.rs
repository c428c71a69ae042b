//! An owner's messages about who may act for it: minting and retiring keys, grants and revocations.

use tidewater_types::block::Removal;
use tidewater_types::fixes::Fix;
use tidewater_types::grants::{Delegation, OnBreach};
use tidewater_types::orders::Supervisor;
use tidewater_types::{AccountId, Effect, Key, PublicKey, Rejection, SenderId};

use crate::Engine;
use crate::access::{Access, GrantTerms, Role};
use crate::books::Slippage;
use crate::scope::Scope;

impl Engine {
    fn check_delegation(
        &self,
        sender: SenderId,
        account: AccountId,
        agent: SenderId,
    ) -> Result<(), Rejection> {
        self.accounts.check_owner(sender, account)?;
        self.access.senders().check(agent)?;
        if agent == sender { Err(Rejection::OutOfRange) } else { Ok(()) }
    }

    /// The cancels that the agent has sent keep the authority that they had.
    fn change_role<T>(
        &mut self,
        (account, agent): (AccountId, SenderId),
        change: impl FnOnce(&mut Access) -> T,
    ) -> T {
        let was_supervisor = self.access.grants().is_supervisor(account, agent);
        let result = change(&mut self.access);
        if self.access.grants().is_supervisor(account, agent) != was_supervisor {
            self.fences.note_role_change((account, agent), was_supervisor, self.clock.now());
        }
        result
    }

    pub(super) fn mint(&mut self, minter: SenderId, public_key: PublicKey) -> Result<Effect, Rejection> {
        let sender = self.access.mint(minter, public_key)?;
        self.books.fit(&self.access, &self.accounts);
        Ok(Effect::Registered { sender })
    }

    pub(super) fn retire_key(&mut self, sender: SenderId, agent: SenderId) -> Result<Effect, Rejection> {
        // The first oracle is the others' holder, and must not silence them.
        if self.markets.is_oracle(agent) {
            return Err(Rejection::NotAuthorised);
        }
        self.access.retire_key(sender, agent, &self.accounts)?;
        Ok(Effect::Swept {
            orders: self.trading().sweep_all(Scope::of_sender(agent), Removal::Revoked) as u32,
        })
    }

    pub(super) fn delegate(
        &mut self,
        sender: SenderId,
        key: Key,
        it: Delegation,
        has_limits: bool,
    ) -> Result<(), Rejection> {
        let (may_set_leverage, max_total_value) =
            (it.may_set_leverage, it.budget.total_value_in_force().map(Box::new));
        let role = match self.block.has(Fix::LeverageNeedsGrant) {
            true => Role::Delegate { may_set_leverage, max_total_value },
            false => Role::Trader,
        };
        self.grant(sender, key, it, (role, has_limits))
    }

    pub(super) fn appoint(&mut self, sender: SenderId, key: Key, it: Supervisor) -> Result<(), Rejection> {
        self.grant(sender, key, Delegation::new(it.account, it.agent), (Role::Supervisor, false))
    }

    fn grant(
        &mut self,
        sender: SenderId,
        key: Key,
        Delegation { account, agent, markets, expires, limits, budget, .. }: Delegation,
        (role, has_limits): (Role, bool),
    ) -> Result<(), Rejection> {
        self.check_delegation(sender, account, agent)?;
        self.access.check_unfrozen(account)?;
        markets.iter().try_for_each(|&market| self.markets.get(market).map(drop))?;
        let values = [limits.max_order_value, limits.max_position_value, budget.max_total_value];
        if expires.is_some_and(|expires| expires < self.clock.now())
            || values.into_iter().flatten().any(|value| value.0 < 0)
            || budget.loss.is_some_and(|limit| limit.max_loss.0 <= 0)
        {
            return Err(Rejection::OutOfRange);
        }
        let grantor = self.access.senders().holder(sender).expect("the sender was checked");
        let mut terms =
            GrantTerms { markets, expires, grantor, limits: has_limits.then(|| limits.into()), role };
        terms.markets.sort_unstable();
        terms.markets.dedup();
        terms.markets.shrink_to_fit();
        let left_out = self.trading().left_out(account, agent, &terms);
        let has_expired = self.access.grants().is_overdue(account, agent);
        let was_frozen = self
            .access
            .grants()
            .losses()
            .get(account, agent)
            .is_some_and(|it| it.limit.on_breach != OnBreach::Close);
        // A retired key never trades again, so its limit could only have others' positions closed.
        let loss = budget.loss.filter(|_| !self.access.registry().is_retired(agent));
        let loss = loss.map(|limit| (limit, self.accounts.equity(&self.markets, account), self.clock.now()));
        self.change_role((account, agent), |access| {
            access.grant(sender, (account, agent), key, terms, loss)
        })?;
        // A breach outlasts a new grant, whose terms its closings then follow.
        if let Some(limit) = budget.loss.filter(|_| self.access.grants().losses().is_breached(account, agent))
        {
            let slippage_bps = (limit.on_breach == OnBreach::Close).then_some(limit.max_slippage_bps);
            self.block.meter.steps += self.books.revise_closings(account, agent, slippage_bps);
            if let Some(bps) = slippage_bps.filter(|_| was_frozen) {
                let terms = self.access.grants().terms(account, agent).expect("it has just been granted");
                let positions = self.accounts.lots_in(account, |market| terms.covers(market));
                self.block.meter.steps += positions.len();
                self.trading().begin_closing((account, Some(agent)), &positions, Slippage::Exactly(bps));
            }
        }
        if has_expired {
            self.trading().sweep_all(Scope::of_agent(account, agent), Removal::GrantExpired);
        }
        // A grant replaces the one before, so orders in markets that it leaves out must go.
        for market in left_out {
            self.trading().sweep_all(
                Scope { market: Some(market), ..Scope::of_agent(account, agent) },
                Removal::Revoked,
            );
        }
        Ok(())
    }

    pub(super) fn revoke(
        &mut self,
        sender: SenderId,
        key: Key,
        account: AccountId,
        agent: SenderId,
    ) -> Result<Effect, Rejection> {
        let acts_for_owner =
            self.access.supervises(sender, account) && !self.access.supervises(agent, account);
        let owner = if acts_for_owner { self.accounts.owner(account)? } else { sender };
        self.check_delegation(owner, account, agent)?;
        self.trading().fire_overdue_in(Scope::of_agent(account, agent));
        // The owner may have a grant with this very key, which was not made after it.
        let key = Key(key.as_u128().saturating_add(acts_for_owner.into()).to_be_bytes());
        self.change_role((account, agent), |access| access.revoke(owner, account, agent, key));
        Ok(Effect::Swept {
            orders: self.trading().sweep_all(Scope::of_agent(account, agent), Removal::Revoked) as u32,
        })
    }
}
