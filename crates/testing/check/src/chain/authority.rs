//! Who may trade each account, as the blocks tell it.

use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};
use tidewater_types::action::Operation;
use tidewater_types::admin::Admin;
use tidewater_types::block::Record;
use tidewater_types::{AccountId, Action, Effect, Height, Key, SenderId};

use super::succeeded;
use crate::records::Position;

#[derive(Default)]
pub(super) struct Authority {
    owners: HashMap<AccountId, SenderId>,
    agents: HashMap<(SenderId, AccountId), Delegation>,
    /// For each owner, all that it ever granted an account.
    granted: HashMap<SenderId, BTreeSet<SenderId>>,
    retired: HashSet<SenderId>,
    newest_sender: SenderId,
}

#[derive(Default)]
struct Delegation {
    newest_grant: Key,
    newest_revocation: Key,
    revoked_in: Option<Height>,
    /// The first block in which the agent may trade.
    allowed_from: Option<Height>,
    /// The first block in which it must be let trade. A grant with limits promises that of no order.
    owed_from: Option<Height>,
    limited: bool,
    /// The block and the record of the newest revocation that ended its authority.
    ended_at: Option<(Height, Position)>,
}

impl Authority {
    /// Takes in a whole block before its orders are judged, since a revocation bars the agent from all
    /// of its block. Says whether the block holds one.
    pub fn apply(&mut self, height: Height, records: &[Record], first: Position) -> bool {
        let mut revoked = false;
        for (record, position) in records.iter().zip(first..) {
            let Record::Ran { entry, effect, .. } = record else { continue };
            match (&entry.action, *effect) {
                (Action::Operate(operation), Effect::Opened { account }) => self.open(account, operation),
                (&Action::Grant { account, agent, ref markets, expires }, effect) if succeeded(effect) => {
                    let limited = !markets.is_empty() || expires.is_some();
                    self.grant(agent, account).grant(entry.key, height, limited);
                }
                (Action::GrantWithin(grant), effect) if succeeded(effect) => {
                    self.grant(grant.agent, grant.account).grant(entry.key, height, true);
                }
                (Action::Delegate(it), effect) if succeeded(effect) => {
                    self.grant(it.0.agent, it.0.account).grant(entry.key, height, true);
                }
                (Action::GrantSupervisor(it), effect) if succeeded(effect) => {
                    self.grant(it.0.agent, it.0.account).grant(entry.key, height, true);
                }
                (&Action::RetireKey { agent }, effect) if succeeded(effect) => _ = self.retired.insert(agent),
                (_, Effect::Registered { sender }) => self.newest_sender = sender,
                (action, effect)
                    if let Some((account, agent)) = action.revocation().filter(|_| succeeded(effect)) =>
                {
                    let could_trade = self.may_trade(agent, account, height);
                    let delegation = self.agents.entry((agent, account)).or_default();
                    delegation.ended_at = could_trade.then_some((height, position)).or(delegation.ended_at);
                    delegation.revoke(entry.key, height);
                    revoked = true;
                }
                _ => {}
            }
        }
        revoked
    }

    fn grant(&mut self, agent: SenderId, account: AccountId) -> &mut Delegation {
        if let Some(owner) = self.owner(account) {
            self.granted.entry(owner).or_default().insert(agent);
        }
        self.agents.entry((agent, account)).or_default()
    }

    /// An enrolment names no owner: it is the sender that comes next.
    fn open(&mut self, account: AccountId, operation: &Operation) {
        match *operation {
            Operation::OpenAccount { owner, .. } | Operation::Admin(Admin::OpenAccount { owner, .. }) => {
                _ = self.owners.insert(account, owner)
            }
            Operation::Admin(Admin::Enrol { .. }) => {
                self.newest_sender = SenderId(self.newest_sender.max(SenderId::ORACLE).0 + 1);
                self.owners.insert(account, self.newest_sender);
            }
            _ => {}
        }
    }

    pub fn owner(&self, account: AccountId) -> Option<SenderId> {
        self.owners.get(&account).copied()
    }

    /// Whether it may cancel any order on the account.
    pub fn controls(&self, sender: SenderId, account: AccountId) -> bool {
        sender == SenderId::OPERATOR || self.owner(account) == Some(sender)
    }

    pub fn agents_of(&self, owner: SenderId) -> impl Iterator<Item = SenderId> {
        self.granted.get(&owner).into_iter().flatten().copied()
    }

    pub fn may_trade(&self, sender: SenderId, account: AccountId, height: Height) -> bool {
        let allowed = |agent: &Delegation| {
            agent.allowed_from.is_some_and(|from| from <= height) && agent.revoked_in != Some(height)
        };
        self.agents.get(&(sender, account)).is_some_and(allowed) || self.owners.get(&account) == Some(&sender)
    }

    /// Whether the agent's authority ends later in this block. Until then its post-only orders may rest.
    pub fn ends_after(
        &self,
        sender: SenderId,
        account: AccountId,
        height: Height,
        position: Position,
    ) -> bool {
        let ended_at = self.agents.get(&(sender, account)).and_then(|agent| agent.ended_at);
        ended_at.is_some_and(|(block, at)| block == height && at > position)
    }

    pub fn is_owed_access(&self, sender: SenderId, account: AccountId, height: Height) -> bool {
        self.agents
            .get(&(sender, account))
            .and_then(|agent| agent.owed_from)
            .is_some_and(|from| from <= height && !self.retired.contains(&sender))
    }

    /// The block of the agent's newest revocation on this account.
    pub fn revoked_in(&self, sender: SenderId, account: AccountId) -> Option<Height> {
        self.agents.get(&(sender, account))?.revoked_in
    }
}

impl Delegation {
    fn grant(&mut self, key: Key, height: Height, limited: bool) {
        self.newest_grant = self.newest_grant.max(key);
        self.limited |= limited;
        // A revocation can overtake the grant that it was meant for. Keys say which was made first.
        if key > self.newest_revocation {
            self.allowed_from.get_or_insert(Height(height.0 + 1));
            self.owed_from.get_or_insert(Height(height.0 + 1));
        }
        if self.limited {
            self.owed_from = None;
        }
    }

    fn revoke(&mut self, key: Key, height: Height) {
        self.newest_revocation = self.newest_revocation.max(key);
        self.revoked_in = Some(height);
        self.owed_from = None;
        if self.newest_grant < self.newest_revocation {
            self.allowed_from = None;
        }
    }
}
