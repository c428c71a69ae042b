//! What an owner's cancel leaves behind, to stop an agent's order that it overtook.

use std::collections::{BTreeMap, VecDeque};
use std::hash::Hash;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashSet;
use tidewater_types::{Key, SenderId, UnixMillis};

use crate::store::{Keyed, Row, Slot, Table, hash_of};

/// No order with this key may run on an account that `owner` owns or supervises.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct EarlyCancel {
    key: Key,
    owner: SenderId,
}

impl Keyed for EarlyCancel {
    type Id = Self;

    fn id(&self) -> Self {
        *self
    }
}

impl Row for EarlyCancel {}

/// Those whose keys were made in one millisecond.
#[derive(Default)]
struct Cohort {
    /// Of their keys.
    hashes: HashSet<u32>,
    slots: Vec<Slot>,
}

#[derive(Default)]
pub struct EarlyCancels {
    pub table: Table<EarlyCancel>,
    /// The newest join the table once their places in it have been loaded, and by the end of their block.
    loading: VecDeque<EarlyCancel>,
    /// Every order looks here. In an overload most cancels name an order that was just throttled, and there are millions. Those
    /// that are in use then stay in the cache.
    cohorts: BTreeMap<UnixMillis, Cohort>,
    /// How many have each [`ending`], which is quicker still. Empty until the first.
    endings: Vec<u32>,
}

const LOADING: usize = 8;
const ENDINGS: usize = 1 << 10;

#[inline(always)]
fn ending(key: Key) -> usize {
    key.as_u128() as usize % ENDINGS
}

impl EarlyCancels {
    pub fn restore(table: Table<EarlyCancel>) -> Self {
        let mut all = Self::default();
        table.sorted().for_each(|cancel| all.raise(cancel.owner, cancel.key));
        all.store_all_but(0);
        all
    }

    pub fn raise(&mut self, owner: SenderId, key: Key) {
        let (cancel, cohort) = (EarlyCancel { key, owner }, self.cohorts.entry(key.deadline()).or_default());
        if cohort.hashes.insert(hash_of(key)) || !self.contains(cancel) {
            self.table.prefetch_insertion(cancel);
            self.table.prefetch_free(LOADING);
            self.loading.push_back(cancel);
            self.store_all_but(LOADING);
            self.endings.resize(ENDINGS, 0);
            self.endings[ending(key)] += 1;
        }
    }

    fn store_all_but(&mut self, newest: usize) {
        for cancel in self.loading.drain(..self.loading.len().saturating_sub(newest)) {
            self.cohorts.entry(cancel.key.deadline()).or_default().slots.push(self.table.insert(cancel));
        }
    }

    fn contains(&self, cancel: EarlyCancel) -> bool {
        self.loading.contains(&cancel) || self.table.find(cancel).is_some()
    }

    /// Now and then it is true of a key that none has.
    #[inline(always)]
    pub fn has(&self, key: Key) -> bool {
        self.endings.get(ending(key)).is_some_and(|&count| count > 0)
            && self.cohorts.get(&key.deadline()).is_some_and(|cohort| cohort.hashes.contains(&hash_of(key)))
    }

    /// Finding the account's owner and supervisors misses the cache, so that is left until some early cancel has the key.
    #[inline(always)]
    pub fn stops<I: Iterator<Item = SenderId>>(&self, key: Key, owners: impl FnOnce() -> I) -> bool {
        self.has(key) && owners().any(|owner| self.contains(EarlyCancel { key, owner }))
    }

    /// Call only between blocks: a queued order runs even if its deadline passes before the seal.
    pub fn forget(&mut self, now: UnixMillis) {
        self.store_all_but(0);
        while let Some(cohort) = self.cohorts.first_entry().filter(|cohort| *cohort.key() < now) {
            let Cohort { slots, .. } = cohort.remove();
            for (_, &cancel) in self.table.load_each(&slots) {
                self.table.prefetch_index(self.table.hash(cancel));
            }
            slots.into_iter().for_each(|slot| self.endings[ending(self.table.remove(slot).key)] -= 1);
        }
    }
}
