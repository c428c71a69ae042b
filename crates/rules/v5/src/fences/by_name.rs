//! What a cancel of another sender's order leaves behind, if it names that sender.
//!
//! Whether it may cancel the order depends on the order's account, which is not known until the order comes. By then a
//! supervisor may have lost its role, or a stranger gained one. So changes of role are kept for as long as a cancel is, and
//! each cancel is judged by the roles at its own commit.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashSet;
use tidewater_types::block::OrderRef;
use tidewater_types::key::{KEY_FUTURE_MS, KEY_LIFETIME_MS};
use tidewater_types::{AccountId, Key, SenderId, UnixMillis};

use crate::access::Access;
use crate::accounts::Accounts;
use crate::clock::KEY_LEAD_MS;
use crate::store::{Ordered, Visit};

/// From a cancel to the latest deadline that it can name.
const LONGEST_KEPT_MS: u64 = KEY_LEAD_MS + KEY_FUTURE_MS + KEY_LIFETIME_MS;

/// The venue's time, and how many changes of role there had been at that time.
type When = (UnixMillis, u32);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
struct NamedCancel {
    /// By key, and so by deadline.
    order: (Key, SenderId),
    by: SenderId,
    when: When,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
struct RoleChange {
    /// It counts itself.
    when: When,
    account: AccountId,
    sender: SenderId,
    was_supervisor: bool,
}

impl RoleChange {
    fn id(&self) -> (AccountId, SenderId, When) {
        (self.account, self.sender, self.when)
    }
}

#[derive(Default)]
pub struct NameFences {
    // State.
    cancels: Ordered<NamedCancel>,
    changes: Ordered<RoleChange>,

    // Derived.
    keys: HashSet<Key>,
    was_supervisor: BTreeMap<(AccountId, SenderId, When), bool>,
}

impl NameFences {
    pub fn sections(&mut self, visit: &mut Visit) {
        visit("named_cancels", self.cancels.section());
        visit("role_changes", self.changes.section());
    }

    pub fn derive(&mut self) {
        self.cancels.derive();
        self.changes.derive();
        self.keys = self.cancels.iter().map(|it| it.order.0).collect();
        self.was_supervisor = self.changes.iter().map(|it| (it.id(), it.was_supervisor)).collect();
    }

    fn changes_at(&self, now: UnixMillis) -> u32 {
        self.changes.last().filter(|last| last.when.0 == now).map_or(0, |last| last.when.1)
    }

    pub fn raise(&mut self, by: SenderId, OrderRef { sender, key }: OrderRef, now: UnixMillis) {
        self.cancels.insert(NamedCancel { order: (key, sender), by, when: (now, self.changes_at(now)) });
        self.keys.insert(key);
    }

    pub fn note_change(
        &mut self,
        (account, sender): (AccountId, SenderId),
        was_supervisor: bool,
        now: UnixMillis,
    ) {
        let change = RoleChange { when: (now, self.changes_at(now) + 1), account, sender, was_supervisor };
        self.changes.insert(change);
        self.was_supervisor.insert(change.id(), was_supervisor);
    }

    #[inline(always)]
    pub fn has(&self, key: Key) -> bool {
        !self.keys.is_empty() && self.keys.contains(&key)
    }

    #[inline(always)]
    pub fn stops(&self, order: OrderRef, account: AccountId, access: &Access, accounts: &Accounts) -> bool {
        self.has(order.key) && self.search((order.key, order.sender), account, access, accounts)
    }

    #[inline(never)]
    fn search(
        &self,
        order: (Key, SenderId),
        account: AccountId,
        access: &Access,
        accounts: &Accounts,
    ) -> bool {
        let from_first = self.cancels.range(NamedCancel { order, by: SenderId(0), when: (0, 0) }..);
        from_first.take_while(|it| it.order == order).any(
            |&NamedCancel { by, when: (time, changes), .. }| {
                let later = (account, by, (time, changes + 1))..=(account, by, (UnixMillis::MAX, u32::MAX));
                let was = self.was_supervisor.range(later).next().map(|(_, &was)| was);
                accounts.owner(account) == Ok(by) || was.unwrap_or(access.grants().is_supervisor(account, by))
            },
        )
    }

    /// Call only between blocks: a queued order runs even if its deadline passes before the seal.
    pub fn forget(&mut self, now: UnixMillis) {
        while let Some(cancel) = self.cancels.pop_first_if(|it| it.order.0.deadline() < now) {
            self.keys.remove(&cancel.order.0);
        }
        while self.changes.pop_first_if(|it| it.when.0.saturating_add(LONGEST_KEPT_MS) < now).is_some() {}
    }
}
