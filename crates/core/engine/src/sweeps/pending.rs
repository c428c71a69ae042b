//! The large sweeps whose dead are still on the books.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::{HashMap, HashSet};
use tidewater_types::block::{Record, Removal};
use tidewater_types::label::Label;
use tidewater_types::{AccountId, SenderId, orders};

use crate::fences::Scope;
use crate::order::{OrderId, Resting};
use crate::order_index::ListId;
use crate::store::{Keyed, Slot};
use crate::ticks::Cut;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Sweep {
    pub(super) scope: Scope,
    pub(super) cause: Removal,
    pub(super) cut: Cut,
    /// Its dead orders that are still on the books. Never 0.
    pub(super) pending: u32,
    /// The time that is left to clear them. Never 0.
    pub(super) left_ms: u64,
}

impl Sweep {
    pub(super) fn record(&self) -> Record {
        let Self { scope: Scope { sender, account, market }, cause, pending, .. } = *self;
        Record::Sweep(orders::Sweep { sender, account, market, cause, pending })
    }
}

/// Only the first field is state. The rest spare searches that a message could otherwise repeat at will.
#[derive(Default)]
pub struct Sweeps {
    pub(super) by_scope: HashMap<Scope, Sweep>,
    /// Their scopes, under those of the sender and the account that each names.
    naming: HashMap<Scope, Vec<Scope>>,
    /// The order lists that may still hold a sweep's dead, once it has been asked to clear some.
    pub(super) unvisited: HashMap<Scope, BTreeMap<ListId, Slot>>,
    /// The orders that have come to rest in a sweep's scope since it was made. Unknown after a restore.
    pub(super) later: HashMap<Scope, HashSet<OrderId>>,
    /// These have been found to have no dead orders, since the last sweep and in this block.
    pub(super) clear_accounts: HashSet<AccountId>,
    pub clear_labels: HashSet<(SenderId, Label)>,
    /// An order has had to take a later priority, since one of these had killed its own.
    #[cfg(test)]
    pub has_put_back: bool,
}

fn names(Scope { sender, account, .. }: Scope) -> impl Iterator<Item = Scope> {
    sender.map(Scope::of_sender).into_iter().chain(account.map(Scope::of_account))
}

impl Sweeps {
    pub fn restore(list: Vec<Sweep>) -> Self {
        let mut sweeps = Self::default();
        list.into_iter().for_each(|sweep| sweeps.insert(sweep));
        sweeps
    }

    /// The most urgent first.
    pub fn list(&self) -> Vec<Sweep> {
        let mut sweeps: Vec<_> = self.by_scope.values().cloned().collect();
        sweeps.sort_unstable_by_key(|sweep| (sweep.left_ms, sweep.scope));
        sweeps
    }

    #[inline(always)]
    pub fn any(&self) -> bool {
        !self.by_scope.is_empty()
    }

    #[inline(always)]
    pub fn is_dead(&self, order: &Resting) -> bool {
        self.any() && self.killer(order).is_some()
    }

    /// How many orders are dead.
    pub fn dead(&self) -> usize {
        self.by_scope.values().map(|sweep| sweep.pending as usize).sum()
    }

    /// The order has come to rest.
    #[inline(never)]
    pub fn note_later(&mut self, order: &Resting) {
        for scope in Scope::around(order.sender, order.account, order.market) {
            self.later.get_mut(&scope).into_iter().for_each(|later| _ = later.insert(order.id()));
        }
    }

    /// It takes the place of any with the same scope.
    pub(super) fn insert(&mut self, sweep: Sweep) {
        let scope = sweep.scope;
        if self.by_scope.insert(scope, sweep).is_none() {
            names(scope).for_each(|name| self.naming.entry(name).or_default().push(scope));
        }
        self.forget_clear();
    }

    pub(super) fn remove(&mut self, scope: Scope) {
        self.by_scope.remove(&scope);
        self.unvisited.remove(&scope);
        self.later.remove(&scope);
        for name in names(scope) {
            let scopes = self.naming.get_mut(&name).expect("it was inserted");
            scopes.retain(|&other| other != scope);
            if scopes.is_empty() {
                self.naming.remove(&name);
            }
        }
    }

    pub fn forget_clear(&mut self) {
        (self.clear_accounts, self.clear_labels) = Default::default();
    }

    /// The dead of the sweeps that name this scope's sender or its account.
    pub(super) fn dead_near(&self, scope: Scope) -> u32 {
        let under = |name: Option<Scope>| name.and_then(|name| self.naming.get(&name)).into_iter().flatten();
        let by_account = under(scope.account.map(Scope::of_account))
            .filter(|other| other.sender.is_none() || other.sender != scope.sender);
        under(scope.sender.map(Scope::of_sender)).chain(by_account).map(|it| self.by_scope[it].pending).sum()
    }

    #[inline(never)]
    pub(super) fn killer(&self, order: &Resting) -> Option<Scope> {
        let mut sweeps = self.covering((order.account, order.sender, order.market));
        sweeps.find(|sweep| sweep.cut.is_after(order.priority)).map(|sweep| sweep.scope)
    }

    pub(super) fn covering(&self, (account, sender, market): ListId) -> impl Iterator<Item = &Sweep> {
        Scope::around(sender, account, market).filter_map(|scope| self.by_scope.get(&scope))
    }
}
