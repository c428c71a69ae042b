//! What an owner's cancel leaves behind, to stop an agent's order that it overtook.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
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
}

impl Bars {
    pub fn restore(table: Table<Bar>) -> Self {
        Self { sorted: table.iter().map(|(_, &bar)| bar).collect(), table }
    }

    pub fn raise(&mut self, owner: SenderId, key: Key) {
        if self.sorted.insert(Bar { key, owner }) {
            self.table.insert(Bar { key, owner });
        }
    }

    /// Finding the owner misses the cache, so that is left until some bar has the key.
    #[inline(always)]
    pub fn stops(&self, key: Key, owner: impl FnOnce() -> SenderId) -> bool {
        !self.sorted.is_empty()
            && self.sorted.range(Bar { key, owner: SenderId(0) }..).next().is_some_and(|bar| bar.key == key)
            && self.sorted.contains(&Bar { key, owner: owner() })
    }

    /// Call only between blocks: a queued order runs even if its deadline passes before the seal.
    pub fn forget(&mut self, now: UnixMillis) {
        while let Some(&bar) = self.sorted.first().filter(|bar| bar.key.deadline() < now) {
            self.sorted.pop_first();
            self.table.take(bar);
        }
    }
}
