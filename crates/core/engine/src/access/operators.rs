//! Named operator keys: their roles, their daily limits, and their payments that await approval.
//!
//! Like the reader, they are not in the table of senders, so they can own and trade nothing. The registry has their keys.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::action::Operation;
use tidewater_types::key::KEY_LIFETIME_MS;
use tidewater_types::label::Label;
use tidewater_types::operators::{NUMBERS, OperatorKey, OperatorKeyView, Proposal, Role};
use tidewater_types::{Digest, Key, Money, Rejection, SenderId, UnixMillis};

use super::Access;
use crate::limits::in_range;
use crate::store::{Keyed, Numbered, Row};

pub const DAY_MS: u64 = 86_400_000;
const MAX_PROPOSALS_PER_KEY: usize = 100;

/// It stays after its removal, so that the log can name it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Operator {
    sender: SenderId,
    name: Label,
    /// In order.
    roles: Vec<Role>,
    daily_limit: Money,
    /// The message that set those two. One that it overtook must not undo it.
    set_by: Key,
    /// The last UTC day on which it paid alone under rules 4, and how much.
    used: (u64, Money),
    proposals: Vec<Proposal>,
}

impl Numbered for Operator {}

impl Keyed for Operator {
    type Id = SenderId;

    fn id(&self) -> SenderId {
        self.sender
    }
}

impl Row for Operator {}

fn row(sender: SenderId) -> u32 {
    sender.0.wrapping_sub(NUMBERS.start)
}

impl Access {
    /// Even if it has been removed.
    pub fn is_named_operator(&self, sender: SenderId) -> bool {
        self.operators.by_id(sender).is_some()
    }

    pub fn has_roles(&self, sender: SenderId, roles: &[Role]) -> bool {
        self.operator(sender).is_some_and(|it| roles.iter().all(|role| it.roles.contains(role)))
    }

    fn operator(&self, sender: SenderId) -> Option<&Operator> {
        self.operators.by_id(sender).filter(|_| !self.registry.is_retired(sender))
    }

    /// Adds a key, or changes the terms of the one that has this name and public key.
    pub fn set_operator_key(
        &mut self,
        key: Key,
        terms: &OperatorKey,
        may_stay_proposed: impl Fn(&Operation) -> bool,
    ) -> Result<SenderId, Rejection> {
        let OperatorKey { name, public_key, mut roles, daily_limit } = terms.clone();
        in_range(daily_limit.0 >= 0)?;
        roles.sort_unstable();
        roles.dedup();
        let named = self.operators.iter().find(|it| it.name == name && !self.registry.is_retired(it.sender));
        let Some(&Operator { sender, set_by, .. }) = named else {
            self.check_unused(&public_key)?;
            let sender = SenderId(NUMBERS.start + self.operators.len() as u32);
            in_range(NUMBERS.contains(&sender.0))?;
            let (used, proposals) = Default::default();
            self.operators.insert(Operator {
                sender,
                name,
                roles,
                daily_limit,
                set_by: key,
                used,
                proposals,
            });
            self.give_key(sender, public_key, Key::default());
            return Ok(sender);
        };
        if self.public_key(sender) != Some(public_key) {
            return Err(Rejection::AlreadyExists);
        }
        if key < set_by {
            return Err(Rejection::Superseded);
        }
        self.operators.update(row(sender), |it| {
            (it.roles, it.daily_limit, it.set_by) = (roles, daily_limit, key);
            it.proposals.retain(|it| may_stay_proposed(&it.operation));
        });
        Ok(sender)
    }

    pub fn remove_operator_key(&mut self, sender: SenderId) -> Result<(), Rejection> {
        let public_key = self.public_key(sender).filter(|_| self.is_named_operator(sender));
        self.end_key(sender, public_key.ok_or(Rejection::UnknownSender)?);
        self.drop_proposals_of(sender);
        Ok(())
    }

    /// Lets a named key's payment run, and returns how much of its limit that will use. Otherwise it proposes it.
    pub fn clear_payment(
        &mut self,
        sender: SenderId,
        (operation, amount): (&Operation, Money),
        now: UnixMillis,
    ) -> Result<Money, Rejection> {
        let (id, own) = (Proposal::id_of(operation), &self.operators[row(sender)]);
        match self.proposer(id, now) {
            Some(other) if other != sender => return Ok(Money(0)),
            _ if amount.0 <= own.daily_limit.0 - self.used_by(own, now) => return Ok(amount),
            Some(_) => {}
            None => {
                in_range(
                    own.proposals.iter().filter(|it| it.expires >= now).count() < MAX_PROPOSALS_PER_KEY,
                )?;
                let expires = now.saturating_add(DAY_MS);
                self.operators.update(row(sender), |own| {
                    own.proposals.retain(|it| it.expires >= now);
                    own.proposals.push(Proposal { id, by: sender, expires, operation: operation.clone() });
                });
            }
        }
        Err(Rejection::AwaitsApproval)
    }

    pub fn use_limit(&mut self, sender: SenderId, amount: Money, now: UnixMillis) {
        self.spending.add(sender, amount, now);
    }

    fn used_by(&self, operator: &Operator, now: UnixMillis) -> i128 {
        // Rules 4 kept no time of day, so later ones take their sum as paid at its day's end.
        let (day, Money(paid)) = operator.used;
        self.spending.of(operator.sender, now)
            + if (day..=day + 1).contains(&(now / DAY_MS)) { paid } else { 0 }
    }

    /// Says whether there was one.
    pub fn drop_proposal(&mut self, id: Digest, now: UnixMillis) -> bool {
        let Some(by) = self.proposer(id, now) else { return false };
        self.operators.update(row(by), |it| it.proposals.retain(|it| it.id != id));
        true
    }

    pub(super) fn drop_proposals_of(&mut self, sender: SenderId) {
        if self.is_named_operator(sender) {
            self.operators.update(row(sender), |it| it.proposals.clear());
        }
    }

    /// When each proposal that is kept would have ended, if it were gone `now`.
    pub fn proposals_ends(&self, now: UnixMillis) -> BTreeMap<(Digest, UnixMillis), UnixMillis> {
        let kept = self.operators.iter().flat_map(|it| &it.proposals);
        kept.map(|it| ((it.id, it.expires), now.min(it.expires.saturating_add(1)))).collect()
    }

    /// Remembers those of `before` that are gone, until a block is `sealed` after the deadline of every earlier key.
    pub fn note_ended_proposals(
        &mut self,
        mut before: BTreeMap<(Digest, UnixMillis), UnixMillis>,
        sealed: UnixMillis,
    ) {
        self.operators
            .iter()
            .flat_map(|it| &it.proposals)
            .for_each(|it| _ = before.remove(&(it.id, it.expires)));
        for ((id, _), end) in before {
            let known = self.ended_proposals.entry(id).or_default();
            *known = end.max(*known);
        }
        self.ended_proposals.retain(|_, end| sealed <= end.saturating_add(KEY_LIFETIME_MS));
    }

    /// Whether a proposal with this id was paid, was dropped or expired after `key` was made.
    pub fn has_proposal_ended_since(&self, id: Digest, key: Key, now: UnixMillis) -> bool {
        let mut kept = self.operators.iter().flat_map(|it| &it.proposals);
        self.ended_proposals.get(&id).is_some_and(|&end| key.created() < end)
            || kept.any(|it| it.id == id && (key.created()..now).contains(&it.expires))
    }

    fn proposer(&self, id: Digest, now: UnixMillis) -> Option<SenderId> {
        self.proposals(now).find(|it| it.id == id).map(|it| it.by)
    }

    /// By key, and then by age.
    pub fn proposals(&self, now: UnixMillis) -> impl Iterator<Item = &Proposal> {
        self.operators.iter().flat_map(|it| &it.proposals).filter(move |it| it.expires >= now)
    }

    pub fn operator_keys(&self, now: UnixMillis) -> Vec<OperatorKeyView> {
        let view = |it @ &Operator { sender, name, daily_limit, .. }: &Operator| {
            let public_key = self.public_key(sender).expect("it was given one");
            OperatorKeyView {
                sender,
                key: OperatorKey { name, public_key, roles: it.roles.clone(), daily_limit },
                used_today: Money(self.used_by(it, now)),
                removed: self.registry.is_retired(sender),
            }
        };
        self.operators.iter().map(view).collect()
    }
}
