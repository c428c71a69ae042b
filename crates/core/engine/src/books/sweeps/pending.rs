//! The large sweeps that have not ended.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hash;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::{HashMap, HashSet};
use tidewater_types::block::{Record, Removal};
use tidewater_types::label::Label;
use tidewater_types::{AccountId, SenderId, orders};

use super::passing::Passed;
use crate::books::order::{OrderId, Resting};
use crate::books::order_index::ListId;
use crate::books::ticks::Cut;
use crate::scope::Scope;
use crate::store::{FrozenSection, Keyed, Reader, Section, Slot, Sum};

/// Sorts by age.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SweepId {
    pub number: u64,
    pub scope: Scope,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Sweep {
    pub(super) scope: Scope,
    pub(super) cause: Removal,
    pub(super) cut: Cut,
    /// The orders that it killed, and that have yet to be cleared.
    pub(super) pending: u32,
    /// The time that is left to clear them. Never 0.
    pub(super) left_ms: u64,
    /// It follows from the sweep's place in [`Sweeps::list`].
    #[borsh(skip)]
    pub(super) number: u64,
}

impl Sweep {
    pub(super) fn id(&self) -> SweepId {
        SweepId { number: self.number, scope: self.scope }
    }

    pub(super) fn record(&self, pending: u32) -> Record {
        let Self { scope: Scope { sender, account, market }, cause, .. } = *self;
        Record::Sweep(orders::Sweep { sender, account, market, cause, pending })
    }
}

/// Only the first two fields are state. The rest spare searches that a message could otherwise repeat at will.
#[derive(Default)]
pub struct Sweeps {
    /// Oldest first, and never empty.
    pub(super) by_scope: HashMap<Scope, Vec<Sweep>>,
    pub(super) passed: Passed,
    len: u64,
    /// Their scopes, under those of the sender and the account that each names.
    naming: HashMap<Scope, Vec<Scope>>,
    /// The order lists that may still hold a sweep's dead, once it has been asked to clear some.
    pub(super) unvisited: HashMap<SweepId, BTreeMap<ListId, Slot>>,
    /// The orders that have come to rest in a scope since it was last swept. Unknown after a restore.
    pub(super) later: HashMap<Scope, BTreeSet<(ListId, OrderId)>>,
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

fn list_id(order: &Resting) -> ListId {
    (order.account, order.sender, order.market)
}

impl Sweeps {
    /// The most urgent first, which is the oldest.
    pub fn list(&self) -> Vec<Sweep> {
        let mut sweeps: Vec<_> = self.by_scope.values().flatten().cloned().collect();
        sweeps.sort_unstable_by_key(|sweep| (sweep.left_ms, sweep.id()));
        sweeps
    }

    #[inline(always)]
    pub fn any(&self) -> bool {
        !self.by_scope.is_empty()
    }

    #[inline(always)]
    pub fn is_dead(&self, order: &Resting) -> bool {
        self.any() && self.is_killed(order)
    }

    #[inline(never)]
    fn is_killed(&self, order: &Resting) -> bool {
        self.covering(list_id(order)).filter_map(<[_]>::last).any(|sweep| sweep.cut.is_after(order.priority))
    }

    /// The first sweep that found the order resting.
    #[inline(never)]
    pub(super) fn killer(&self, order: &Resting) -> Option<&Sweep> {
        let first = |sweeps: &'_ [Sweep]| sweeps.partition_point(|sweep| !sweep.cut.is_after(order.priority));
        let firsts = self.covering(list_id(order)).filter_map(|sweeps| sweeps.get(first(sweeps)));
        firsts.min_by_key(|sweep| sweep.number)
    }

    /// The sweeps of each scope that holds the list.
    pub fn covering(&self, (account, sender, market): ListId) -> impl Iterator<Item = &[Sweep]> {
        Scope::around(sender, account, market).filter_map(|scope| Some(&self.by_scope.get(&scope)?[..]))
    }

    /// How many orders are dead.
    pub fn dead(&self) -> usize {
        self.by_scope.keys().map(|&scope| self.pending_of(scope) as usize).sum()
    }

    /// The dead of the sweeps with just this scope.
    pub(super) fn pending_of(&self, scope: Scope) -> u32 {
        self.by_scope.get(&scope).into_iter().flatten().map(|sweep| sweep.pending).sum()
    }

    /// The dead of the sweeps that name this scope's sender or its account.
    pub(super) fn dead_near(&self, scope: Scope) -> u32 {
        let under = |name: Option<Scope>| name.and_then(|name| self.naming.get(&name)).into_iter().flatten();
        let by_account = under(scope.account.map(Scope::of_account))
            .filter(|other| other.sender.is_none() || other.sender != scope.sender);
        under(scope.sender.map(Scope::of_sender)).chain(by_account).map(|&it| self.pending_of(it)).sum()
    }

    /// The order has come to rest.
    #[inline(never)]
    pub fn note_later(&mut self, order: &Resting) {
        for scope in Scope::around(order.sender, order.account, order.market) {
            if let Some(later) = self.later.get_mut(&scope) {
                later.insert((list_id(order), order.id()));
            }
        }
    }

    pub(super) fn get(&self, SweepId { number, scope }: SweepId) -> &Sweep {
        let sweeps = &self.by_scope[&scope];
        &sweeps[sweeps.partition_point(|sweep| sweep.number < number)]
    }

    pub(super) fn get_mut(&mut self, SweepId { number, scope }: SweepId) -> &mut Sweep {
        let sweeps = self.by_scope.get_mut(&scope).expect("it has not ended");
        let at = sweeps.partition_point(|sweep| sweep.number < number);
        &mut sweeps[at]
    }

    /// Sweeps end in the order that they began.
    pub(super) fn newest_number(&self) -> Option<u64> {
        Some(self.passed.sweeps_ended + self.len.checked_sub(1)?)
    }

    /// Adds it as the newest, and numbers it.
    pub(super) fn insert(&mut self, sweep: Sweep) -> SweepId {
        let number = self.passed.sweeps_ended + self.len;
        let (scope, sweeps) = (sweep.scope, self.by_scope.entry(sweep.scope).or_default());
        if sweeps.is_empty() {
            names(scope).for_each(|name| self.naming.entry(name).or_default().push(scope));
        }
        sweeps.push(Sweep { number, ..sweep });
        self.len += 1;
        self.forget_clear();
        SweepId { number, scope }
    }

    /// Ends the oldest sweep with this scope, and returns it if it was also the last.
    pub(super) fn remove_oldest(&mut self, scope: Scope) -> Option<Sweep> {
        let sweeps = self.by_scope.get_mut(&scope).expect("it has not ended");
        let sweep = sweeps.remove(0);
        self.len -= 1;
        self.unvisited.remove(&sweep.id());
        if !sweeps.is_empty() {
            return None;
        }
        self.by_scope.remove(&scope);
        self.later.remove(&scope);
        for name in names(scope) {
            let scopes = self.naming.get_mut(&name).expect("it was inserted");
            scopes.retain(|&other| other != scope);
            if scopes.is_empty() {
                self.naming.remove(&name);
            }
        }
        Some(sweep)
    }

    pub fn forget_clear(&mut self) {
        (self.clear_accounts, self.clear_labels) = Default::default();
    }
}

impl Section for Sweeps {
    fn sum(&mut self) -> Sum {
        Sum::of(&(self.list(), &self.passed))
    }

    fn freeze(&mut self) -> Arc<dyn FrozenSection> {
        Arc::new((self.list(), self.passed.clone()))
    }

    fn read(&mut self, reader: &mut Reader) -> io::Result<()> {
        let (list, passed) = <(Vec<Sweep>, Passed)>::deserialize_reader(reader)?;
        *self = Self { passed, ..Self::default() };
        list.into_iter().for_each(|sweep| _ = self.insert(sweep));
        Ok(())
    }
}
