//! Who may do what: senders and their public keys, grants and their budgets, freezes, dead-man switches, protection and fees.

mod client_switches;
mod due;
mod fees;
mod grants;
mod links;
mod logins;
mod losses;
mod operators;
mod protection;
mod recovery;
mod references;
mod registry;
mod senders;
mod spending;
mod switches;
mod totals;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use tidewater_types::admin::{Activity, Payment};
use tidewater_types::fees::HolderFees;
use tidewater_types::grants::{Breach, LossLimit};
use tidewater_types::orders::Protection;
use tidewater_types::{AccountId, Digest, Height, HolderId, Key, MarketId, Rejection, SenderId, UnixMillis};

use self::due::TimerTurns;
use self::grants::Grants;
pub use self::grants::{GrantTerms, Role};
use self::links::Links;
pub use self::losses::Losses;
use self::operators::Operator;
use self::protection::Protectors;
pub use self::references::Reference;
use self::registry::{Fact, Registry, Subject};
use self::senders::Senders;
use self::spending::Spending;
use self::totals::Totals;
use crate::accounts::Accounts;
use crate::store::{Table, Visit, Whole};

#[derive(Default)]
pub struct Access {
    // State, by sender. Each part also keeps what is derived from its table.
    senders: Senders,
    links: Links,
    protectors: Protectors,
    operators: Table<Operator>,
    spending: Spending,

    // State, by holder.
    fees: Table<HolderFees>,

    // State, by account and agent.
    grants: Grants,

    // State, of the whole venue.
    registry: Registry,
    turns: TimerTurns,
    /// When each recent proposal ended.
    ended_proposals: BTreeMap<Digest, UnixMillis>,

    // Derived.
    /// The time of the last seal, if that left timers due. Otherwise 0.
    overdue_before: UnixMillis,
}

impl Access {
    pub fn sections(&mut self, visit: &mut Visit) {
        visit("senders", &mut self.senders.table);
        visit("client_switches", &mut self.senders.clients.table);
        visit("links", &mut self.links.table);
        visit("protectors", &mut self.protectors.table);
        visit("operators", &mut self.operators);
        visit("operators_spending", &mut self.spending.table);
        visit("grants", &mut self.grants.table);
        visit("former_agents", self.grants.former.section());
        self.grants.losses.sections(visit);
        visit("holder_fees", &mut self.fees);
        visit("registry", &mut self.registry.table);
        visit("ended_proposals", &mut Whole(&mut self.ended_proposals));
        visit("timer_turns", &mut Whole(&mut self.turns));
    }

    pub fn derive(&mut self, accounts: &Accounts, now: UnixMillis) {
        self.senders = Senders::restore(mem::take(&mut self.senders));
        self.links = Links::restore(&self.links.table);
        self.protectors = Protectors::restore(mem::take(&mut self.protectors.table));
        self.grants = Grants::restore(&mut self.grants, |account| accounts[account].owner);
        self.registry = Registry::restore(&self.registry.table);
        self.advance(now);
        self.note_overdue(now);
    }

    #[inline(always)]
    pub fn senders(&self) -> &Senders {
        &self.senders
    }

    #[inline(always)]
    pub fn links(&self) -> &Links {
        &self.links
    }

    #[inline(always)]
    pub fn grants(&self) -> &Grants {
        &self.grants
    }

    #[inline(always)]
    pub fn registry(&self) -> &Registry {
        &self.registry
    }

    pub fn advance(&mut self, now: UnixMillis) {
        self.senders.switches.advance(now);
        self.grants.lapse(now);
    }

    /// Drops the rows that can no longer bar anything. Call only between blocks.
    pub fn forget(&mut self, now: UnixMillis) {
        self.senders.clients.forget(now);
        self.links.forget(now);
        self.grants.forget(now);
    }

    #[inline(always)]
    pub fn losses_mut(&mut self) -> &mut Losses {
        &mut self.grants.losses
    }

    #[inline(always)]
    pub fn totals_mut(&mut self) -> &mut Totals {
        &mut self.grants.totals
    }

    /// Whether the sender's grant has limits or is breached, if it may trade this account in this market.
    #[inline(always)]
    pub fn authorise(
        &self,
        accounts: &Accounts,
        sender: SenderId,
        account: AccountId,
        market: MarketId,
    ) -> Result<bool, Rejection> {
        let is_limited =
            if self.grants.is_surely_unrestricted(account, sender) || accounts.owner(account)? == sender {
                false
            } else {
                let terms = self.grants.terms(account, sender).filter(|terms| terms.covers(market));
                terms.ok_or(Rejection::NotAuthorised)?.limits.is_some()
                    || self.grants.losses.is_breached(account, sender)
            };
        if self.registry.is_retired(sender) {
            return Err(Rejection::NotAuthorised);
        }
        self.check_unfrozen(account).map(|()| is_limited)
    }

    pub fn supervises(&self, sender: SenderId, account: AccountId) -> bool {
        self.grants.terms(account, sender).is_some_and(GrantTerms::supervises)
            && !self.registry.is_retired(sender)
    }

    #[inline(always)]
    pub fn check_unfrozen(&self, account: AccountId) -> Result<(), Rejection> {
        if self.registry.is_frozen(account) { Err(Rejection::Frozen) } else { Ok(()) }
    }

    pub fn grant(
        &mut self,
        owner: SenderId,
        id: (AccountId, SenderId),
        key: Key,
        terms: GrantTerms,
        loss: Option<(LossLimit, i128, UnixMillis)>,
    ) -> Result<(), Rejection> {
        self.grants.grant(owner, id, key, terms, loss)
    }

    pub fn begin_breach(&mut self, breach: Breach) {
        self.grants.begin_breach(breach);
    }

    pub fn lift_breach(&mut self, id: (AccountId, SenderId), equity: i128, now: UnixMillis) {
        self.grants.lift_breach(id, equity, now);
    }

    pub fn revoke(&mut self, owner: SenderId, account: AccountId, agent: SenderId, key: Key) {
        self.grants.revoke(owner, account, agent, key);
    }

    pub fn set_frozen(&mut self, account: AccountId, frozen: bool, by: Key) -> Result<(), Rejection> {
        self.registry.check_newest(Subject::Freeze(account), by)?;
        self.registry.put(Fact::Freeze { account, frozen, by });
        Ok(())
    }

    pub fn restrict(&mut self, holder: HolderId, per_second: Option<u32>, by: Key) -> Result<(), Rejection> {
        self.registry.check_newest(Subject::Restriction(holder), by)?;
        self.registry.put(Fact::Restriction { holder, per_second, by });
        Ok(())
    }

    pub fn record_payment(&mut self, reference: Digest, payment: Payment) {
        self.registry.put(Fact::Payment(reference, payment));
    }

    pub fn record_purpose(&mut self, reference: Digest, operation: Digest) {
        self.registry.put(Fact::Purpose { reference, operation });
    }

    /// Call before each message of the operator's runs.
    #[cold]
    pub fn note_activity(&mut self, height: Height, time: UnixMillis) {
        if self.registry.table.find(Subject::Activity(height)).is_none() {
            let public_key = self.public_key(SenderId::OPERATOR).expect("the operator is in the genesis");
            self.registry.put(Fact::Activity(Activity { height, time, public_key }));
        }
    }

    pub fn protect(
        &mut self,
        sender: SenderId,
        key: Key,
        terms: Option<Protection>,
    ) -> Result<(), Rejection> {
        self.protectors.set(sender, key, terms)
    }

    #[inline(always)]
    pub fn check_unprotected(&self, sender: SenderId) -> Result<(), Rejection> {
        if self.protectors.has_tripped(sender) { Err(Rejection::Protected) } else { Ok(()) }
    }

    #[inline]
    pub fn note_fill(&mut self, maker: SenderId, value: i128, now: UnixMillis) {
        self.protectors.note_fill(maker, value, now);
    }

    /// The senders whose protection has tripped since the last call.
    pub fn take_tripped(&mut self) -> BTreeSet<SenderId> {
        self.protectors.take_unswept()
    }
}
