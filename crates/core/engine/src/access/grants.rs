//! Which agent may trade which account.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::grants::{Breach, LossLimit, MAX_LOSS_LIMITS};
use tidewater_types::key::KEY_LIFETIME_MS;
use tidewater_types::orders::Limits;
use tidewater_types::query::GrantView;
use tidewater_types::{AccountId, HolderId, Key, MarketId, Money, Rejection, SenderId, UnixMillis};

use super::losses::Losses;
use super::totals::Totals;
use crate::clock::{KEY_LEAD_MS, Timers};
use crate::limits::{MAX_GRANTS_PER_OWNER, MAX_SUPERVISORS};
use crate::store::{Bits, Keyed, Ordered, Row, Table, prefetch};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct GrantTerms {
    /// In order. Empty means all.
    pub markets: Vec<MarketId>,
    pub expires: Option<UnixMillis>,
    /// The holder of the account's owner, in whose turn it is ended.
    pub grantor: HolderId,
    pub limits: Option<Box<Limits>>,
    pub role: Role,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Role {
    /// As rules 5 and 6 make them. The agent may set leverage.
    Trader,
    /// The agent cannot trade, but may cancel any order on the account, close its positions and revoke its other agents.
    Supervisor,
    /// Any loss limit of its own is among the [`Losses`].
    Delegate { may_set_leverage: bool, max_total_value: Option<Box<Money>> },
}

impl GrantTerms {
    pub fn supervises(&self) -> bool {
        matches!(self.role, Role::Supervisor)
    }

    pub fn may_set_leverage(&self) -> bool {
        matches!(self.role, Role::Trader | Role::Delegate { may_set_leverage: true, .. })
    }

    pub fn max_total_value(&self) -> Option<Money> {
        if let Role::Delegate { max_total_value, .. } = &self.role {
            max_total_value.as_deref().copied()
        } else {
            None
        }
    }

    pub fn covers(&self, market: MarketId) -> bool {
        !self.supervises() && (self.markets.is_empty() || self.markets.binary_search(&market).is_ok())
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Grant {
    pub account: AccountId,
    pub agent: SenderId,
    /// The owner's greatest key among its grants to and revocations of this agent.
    pub latest: Key,
    /// `None` once revoked or expired. The row then stays until `latest`'s deadline, after which no
    /// grant that it overtook can run.
    pub terms: Option<GrantTerms>,
    #[borsh(skip)]
    pub owner: SenderId,
}

impl Keyed for Grant {
    type Id = (AccountId, SenderId);

    fn id(&self) -> Self::Id {
        (self.account, self.agent)
    }
}

impl Row for Grant {}

#[derive(Default)]
pub struct Grants {
    pub table: Table<Grant>,
    /// Owners and agents whose row has been dropped, by the latest deadline that an order under it can have. Rules 4 have none.
    pub former: Ordered<(UnixMillis, SenderId, SenderId)>,
    pub(super) losses: Losses,
    pub(super) totals: Totals,
    expiries: Timers<(AccountId, SenderId)>,
    /// Rows without terms, by the deadline of their latest key.
    ended: BTreeSet<(UnixMillis, AccountId, SenderId)>,
    /// Both ways round.
    in_force: BTreeSet<(AccountId, SenderId)>,
    held: BTreeSet<(SenderId, AccountId)>,
    /// Those of supervisors, likewise.
    supervisors: BTreeSet<(AccountId, SenderId)>,
    supervised: BTreeSet<(SenderId, AccountId)>,
    /// How many are in force, by owner.
    counts: BTreeMap<SenderId, u32>,
    /// How many rows there are for each owner and agent, with the former ones.
    agents: BTreeMap<(SenderId, SenderId), u32>,
    /// Those in `agents`, and perhaps others. Most senders own nothing, and so never search that tree.
    owners: Bits,
    /// By account: one agent whose listed grant covers every market, has no limits and is not breached, or the operator for none.
    unrestricted: Vec<SenderId>,
}

impl Grants {
    pub fn restore(read: &mut Self, owner_of: impl Fn(AccountId) -> SenderId) -> Self {
        let mut grants = Self { losses: Losses::restore(&read.losses), ..Self::default() };
        read.former.derive();
        read.former.iter().for_each(|&(until, owner, agent)| grants.keep_former(until, owner, agent));
        read.table
            .sorted()
            .for_each(|grant| grants.put(Grant { owner: owner_of(grant.account), ..grant.clone() }));
        grants
    }

    /// Of the grant in force.
    pub fn terms(&self, account: AccountId, agent: SenderId) -> Option<&GrantTerms> {
        self.listed(account, agent).filter(|terms| !self.has_lapsed(terms))
    }

    #[inline(always)]
    pub fn losses(&self) -> &Losses {
        &self.losses
    }

    #[inline(always)]
    pub fn totals(&self) -> &Totals {
        &self.totals
    }

    /// If so, the grant is in force, covers every market, has no limits and is not breached. It may have a budget. This reads no row.
    #[inline(always)]
    pub fn is_surely_unrestricted(&self, account: AccountId, agent: SenderId) -> bool {
        self.unrestricted.get(account.0 as usize) == Some(&agent)
            && agent != SenderId::OPERATOR
            && !self.any_due()
    }

    #[inline(always)]
    pub fn prefetch_unrestricted(&self, account: AccountId) {
        prefetch(self.unrestricted.as_ptr().wrapping_add(account.0 as usize));
        self.totals.prefetch(account);
    }

    /// Whether the grant has expired, and its orders wait for their turn to be removed.
    #[inline]
    pub fn is_overdue(&self, account: AccountId, agent: SenderId) -> bool {
        self.expiries.any_due() && self.listed(account, agent).is_some_and(|terms| self.has_lapsed(terms))
    }

    #[inline]
    pub fn any_due(&self) -> bool {
        self.expiries.any_due()
    }

    /// Of a grant that has not been ended, though it may have lapsed.
    pub fn expiry(&self, account: AccountId, agent: SenderId) -> Option<UnixMillis> {
        self.listed(account, agent)?.expires
    }

    fn listed(&self, account: AccountId, agent: SenderId) -> Option<&GrantTerms> {
        self.table.by_id((account, agent))?.terms.as_ref()
    }

    fn has_lapsed(&self, terms: &GrantTerms) -> bool {
        terms.expires.is_some_and(|at| self.expiries.has_passed(at))
    }

    /// Those that have a grant on any of the owner's accounts, or have just lost one. In order.
    #[inline]
    pub fn agents(&self, owner: SenderId) -> impl Iterator<Item = SenderId> {
        let rows = self.owners.contains(owner.0).then(|| self.agents.range((owner, SenderId(0))..));
        rows.into_iter().flatten().map_while(move |(&(of, agent), _)| (of == owner).then_some(agent))
    }

    #[inline(always)]
    pub fn prefetch_agents(&self, owner: SenderId) {
        self.owners.prefetch(owner.0);
    }

    pub fn supervisors(&self, account: AccountId) -> impl Iterator<Item = SenderId> {
        self.supervisors.range((account, SenderId(0))..=(account, SenderId(u32::MAX))).map(|it| it.1)
    }

    pub fn is_supervisor(&self, account: AccountId, sender: SenderId) -> bool {
        self.supervisors.contains(&(account, sender))
    }

    #[inline]
    pub fn supervises_any(&self, sender: SenderId) -> bool {
        self.supervised.range((sender, AccountId(0))..).next().is_some_and(|it| it.0 == sender)
    }

    /// In order of agent.
    pub fn views(&self, account: AccountId) -> impl Iterator<Item = GrantView> {
        let agents = self.in_force.range((account, SenderId(0))..=(account, SenderId(u32::MAX)));
        agents.filter_map(|&(account, agent)| self.view(account, agent))
    }

    /// Those in force on an account, in order of agent.
    pub fn on(
        &self,
        account: AccountId,
        after: Option<SenderId>,
    ) -> impl Iterator<Item = (AccountId, SenderId)> {
        let later = self.in_force.range((account, after.unwrap_or_default())..=(account, SenderId(u32::MAX)));
        later.copied().filter(move |&(_, agent)| Some(agent) > after && !self.is_overdue(account, agent))
    }

    /// Those in force that an agent holds, in order of account.
    pub fn held_by(
        &self,
        agent: SenderId,
        after: Option<AccountId>,
    ) -> impl Iterator<Item = (AccountId, SenderId)> {
        let later = self.held.range((agent, after.unwrap_or_default())..=(agent, AccountId(u32::MAX)));
        let ids = later.map(|&(agent, account)| (account, agent));
        ids.filter(move |&(account, _)| Some(account) > after && !self.is_overdue(account, agent))
    }

    pub fn view(&self, account: AccountId, agent: SenderId) -> Option<GrantView> {
        let GrantTerms { markets, expires, .. } = self.terms(account, agent)?.clone();
        Some(GrantView { agent, markets, expires })
    }

    /// A loss limit comes with the account's equity and the time.
    pub fn grant(
        &mut self,
        owner: SenderId,
        id @ (account, agent): (AccountId, SenderId),
        key: Key,
        terms: GrantTerms,
        loss: Option<(LossLimit, i128, UnixMillis)>,
    ) -> Result<(), Rejection> {
        if self.table.by_id((account, agent)).is_some_and(|grant| key < grant.latest) {
            return Err(Rejection::Superseded);
        }
        let is_full = self.counts.get(&owner).is_some_and(|&count| count >= MAX_GRANTS_PER_OWNER);
        let others = || self.supervisors(account).filter(|&it| it != agent).count();
        let watched = || {
            self.losses
                .on(account)
                .filter(|it| it.agent != agent && !self.is_overdue(account, it.agent))
                .count()
        };
        if is_full && self.listed(account, agent).is_none()
            || terms.supervises() && others() >= MAX_SUPERVISORS
            || loss.is_some() && watched() >= MAX_LOSS_LIMITS
        {
            return Err(Rejection::OutOfRange);
        }
        if loss.is_none() || self.is_overdue(account, agent) {
            self.losses.take(id);
        }
        loss.into_iter().for_each(|(limit, equity, now)| self.losses.set(id, limit, equity, now));
        self.take(account, agent);
        self.put(Grant { account, agent, latest: key, terms: Some(terms), owner });
        Ok(())
    }

    pub fn begin_breach(&mut self, breach: Breach) {
        self.losses.set_breach(breach);
        self.list_again((breach.account, breach.agent));
    }

    /// Losses are counted afresh, from this equity.
    pub fn lift_breach(&mut self, id: (AccountId, SenderId), equity: i128, now: UnixMillis) {
        let limit = self.losses.take(id).expect("it is breached").limit;
        self.losses.set(id, limit, equity, now);
        self.list_again(id);
    }

    /// An agent that can never trade again must not have the venue close what others go on to hold.
    pub fn end_loss_limits(&mut self, agent: SenderId) {
        for id in
            Vec::from_iter(self.held_by(agent, None).filter(|it| self.losses.get(it.0, agent).is_some()))
        {
            self.losses.take(id);
            self.list_again(id);
        }
    }

    fn list_again(&mut self, (account, agent): (AccountId, SenderId)) {
        let grant = self.take(account, agent).expect("it is in force");
        self.put(grant);
    }

    /// Ends the grant in force, whatever its key, and bars grants with smaller keys.
    pub fn revoke(&mut self, owner: SenderId, account: AccountId, agent: SenderId, key: Key) {
        let latest = self.take(account, agent).map_or(key, |grant| grant.latest.max(key));
        self.losses.take((account, agent));
        self.put(Grant { account, agent, latest, terms: None, owner });
    }

    /// Takes the force out of every grant whose expiry is before `now`.
    pub fn lapse(&mut self, now: UnixMillis) {
        self.expiries.advance(now);
    }

    /// Ends and returns the lapsed grant whose turn it is.
    pub fn pop_expired(&mut self, turn: &mut HolderId) -> Option<(AccountId, SenderId)> {
        let (_, (account, agent)) = self.expiries.next(turn)?;
        self.expire(account, agent);
        Some((account, agent))
    }

    /// Ends a grant that has lapsed.
    pub fn expire(&mut self, account: AccountId, agent: SenderId) {
        let owner = self.table.by_id((account, agent)).expect("it has a row").owner;
        self.revoke(owner, account, agent, Key::default());
    }

    /// Drops the rows of ended grants that can no longer bar anything. Call only between blocks: a
    /// queued grant runs even if its deadline passes before the seal.
    pub fn forget(&mut self, now: UnixMillis) {
        while let Some((_, owner, agent)) = self.former.pop_first_if(|(until, ..)| *until < now) {
            self.uncount(owner, agent);
        }
        while let Some(&(_, account, agent)) = self.ended.first().filter(|(at, ..)| *at < now) {
            if let Some(grant) = self.take(account, agent) {
                self.keep_former(now.saturating_add(KEY_LEAD_MS + KEY_LIFETIME_MS), grant.owner, agent);
            }
        }
    }

    fn keep_former(&mut self, until: UnixMillis, owner: SenderId, agent: SenderId) {
        if self.former.insert((until, owner, agent)) {
            self.count(owner, agent);
        }
    }

    fn count(&mut self, owner: SenderId, agent: SenderId) {
        *self.agents.entry((owner, agent)).or_default() += 1;
        self.owners.insert(owner.0);
    }

    fn uncount(&mut self, owner: SenderId, agent: SenderId) {
        match self.agents.entry((owner, agent)) {
            Entry::Occupied(rows) if *rows.get() == 1 => _ = rows.remove(),
            rows => _ = rows.and_modify(|rows| *rows -= 1),
        }
    }

    fn put(&mut self, grant: Grant) {
        let (account, agent) = grant.id();
        if let Some(terms) = &grant.terms {
            terms.expires.iter().for_each(|&at| self.expiries.insert(terms.grantor, at, (account, agent)));
            self.in_force.insert((account, agent));
            self.held.insert((agent, account));
            terms.max_total_value().into_iter().for_each(|limit| self.totals.insert(account, agent, limit));
            if terms.supervises() {
                self.supervisors.insert((account, agent));
                self.supervised.insert((agent, account));
            } else if terms.markets.is_empty()
                && terms.limits.is_none()
                && !self.losses.is_breached(account, agent)
            {
                self.unrestricted
                    .resize(self.unrestricted.len().max(account.0 as usize + 1), SenderId::OPERATOR);
                self.unrestricted[account.0 as usize] = agent;
            }
            *self.counts.entry(grant.owner).or_default() += 1;
        } else {
            self.ended.insert((grant.latest.deadline(), account, agent));
        }
        self.count(grant.owner, agent);
        self.table.insert(grant);
    }

    fn take(&mut self, account: AccountId, agent: SenderId) -> Option<Grant> {
        let grant = self.table.take((account, agent))?;
        if let Some(terms) = &grant.terms {
            if let Some(at) = terms.expires {
                self.expiries.remove(terms.grantor, at, (account, agent));
            }
            self.in_force.remove(&(account, agent));
            self.held.remove(&(agent, account));
            terms.max_total_value().into_iter().for_each(|limit| self.totals.remove(account, agent, limit));
            self.supervisors.remove(&(account, agent));
            self.supervised.remove(&(agent, account));
            if self.unrestricted.get(account.0 as usize) == Some(&agent) {
                self.unrestricted[account.0 as usize] = SenderId::OPERATOR;
            }
            self.counts.entry(grant.owner).and_modify(|count| *count -= 1);
        } else {
            self.ended.remove(&(grant.latest.deadline(), account, agent));
        }
        self.uncount(grant.owner, agent);
        Some(grant)
    }
}
