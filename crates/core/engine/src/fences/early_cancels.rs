//! What an owner's cancel leaves behind, to stop an agent's order that it overtook.

use std::collections::BTreeSet;
use std::hash::Hash;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{Key, SenderId, UnixMillis};

use crate::store::{Keyed, Row, Table};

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

#[derive(Default)]
pub struct EarlyCancels {
    pub table: Table<EarlyCancel>,
    /// By key, and so by deadline.
    sorted: BTreeSet<EarlyCancel>,
    /// How many have each [`ending`]. Every order looks here first. Empty until the first.
    endings: Vec<u32>,
}

/// More than the keys that may still run can span.
const MILLISECONDS: usize = 1 << 14;
const ENDINGS_PER_MS: usize = 32;

/// In an overload most cancels name orders that were throttled, and these fill any table of random places. They are older than
/// the orders that come, so going by time keeps the places of those empty, and in the cache.
#[inline(always)]
fn ending(key: Key) -> usize {
    key.created() as usize % MILLISECONDS * ENDINGS_PER_MS + key.as_u128() as usize % ENDINGS_PER_MS
}

impl EarlyCancels {
    pub fn restore(table: Table<EarlyCancel>) -> Self {
        let mut all = Self::default();
        table.sorted().for_each(|cancel| all.raise(cancel.owner, cancel.key));
        all
    }

    pub fn raise(&mut self, owner: SenderId, key: Key) {
        if self.sorted.insert(EarlyCancel { key, owner }) {
            self.table.insert(EarlyCancel { key, owner });
            if self.endings.is_empty() {
                self.endings = vec![0; MILLISECONDS * ENDINGS_PER_MS];
            }
            self.endings[ending(key)] += 1;
        }
    }

    #[inline(always)]
    pub fn has(&self, key: Key) -> bool {
        self.endings.get(ending(key)).is_some_and(|&count| count > 0)
            && self
                .sorted
                .range(EarlyCancel { key, owner: SenderId(0) }..)
                .next()
                .is_some_and(|it| it.key == key)
    }

    /// Finding the account's owner and supervisors misses the cache, so that is left until some early cancel has the key.
    #[inline(always)]
    pub fn stops<I: Iterator<Item = SenderId>>(&self, key: Key, owners: impl FnOnce() -> I) -> bool {
        self.has(key) && owners().any(|owner| self.sorted.contains(&EarlyCancel { key, owner }))
    }

    /// Call only between blocks: a queued order runs even if its deadline passes before the seal.
    pub fn forget(&mut self, now: UnixMillis) {
        while let Some(&cancel) = self.sorted.first().filter(|cancel| cancel.key.deadline() < now) {
            self.sorted.pop_first();
            self.table.take(cancel);
            self.endings[ending(cancel.key)] -= 1;
        }
    }
}
