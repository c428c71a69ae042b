//! What an owner's cancel leaves behind, to stop an agent's order that it overtook.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashSet;
use tidewater_types::{Key, SenderId, UnixMillis};

use crate::store::{Keyed, Row, Table};

/// No order with this key may run on an account of this owner.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Bar {
    key: Key,
    owner: SenderId,
}

impl Keyed for Bar {
    type Id = Self;

    fn id(&self) -> Self {
        *self
    }
}

impl Row for Bar {}

#[derive(Default)]
pub struct Bars {
    pub table: Table<Bar>,
    /// By key, and so by deadline.
    sorted: BTreeSet<Bar>,
    /// Every order looks here, which is quicker than the tree.
    keys: HashSet<Key>,
}

impl Bars {
    pub fn restore(table: Table<Bar>) -> Self {
        let bars = || table.iter().map(|(_, &bar)| bar);
        Self { sorted: bars().collect(), keys: bars().map(|bar| bar.key).collect(), table }
    }

    pub fn raise(&mut self, owner: SenderId, key: Key) {
        if self.sorted.insert(Bar { key, owner }) {
            self.table.insert(Bar { key, owner });
            self.keys.insert(key);
        }
    }

    /// Finding the owner misses the cache, so that is left until some bar has the key.
    #[inline(always)]
    pub fn stops(&self, key: Key, owner: impl FnOnce() -> SenderId) -> bool {
        self.keys.contains(&key) && self.sorted.contains(&Bar { key, owner: owner() })
    }

    /// Call only between blocks: a queued order runs even if its deadline passes before the seal.
    pub fn forget(&mut self, now: UnixMillis) {
        while let Some(&bar) = self.sorted.first().filter(|bar| bar.key.deadline() < now) {
            self.sorted.pop_first();
            self.table.take(bar);
            self.keys.remove(&bar.key);
        }
    }
}
