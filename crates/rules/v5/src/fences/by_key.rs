//! What a cancel-all leaves behind, to stop the orders that it overtook. Mass quotes
//! leave the same for the mass quotes that they overtook.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{AccountId, Key, MarketId, SenderId, UnixMillis};

use crate::scope::Scope;
use crate::store::{Keyed, Row, Table};

/// Orders in `scope` with keys below `key` are cancelled. After `key`'s deadline none can arrive.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Fence {
    pub scope: Scope,
    pub key: Key,
}

impl Keyed for Fence {
    type Id = Scope;

    fn id(&self) -> Scope {
        self.scope
    }
}

impl Row for Fence {}

const FILTER_CELLS: usize = 1024;

pub struct KeyFences {
    pub table: Table<Fence>,
    deadlines: BTreeSet<(UnixMillis, Scope)>,
    /// The latest creation time of any fence whose sender, or else account, falls in each cell. Most
    /// orders are later than that, and need no look-up.
    filter: Box<[UnixMillis; FILTER_CELLS]>,
}

impl Default for KeyFences {
    fn default() -> Self {
        Self { table: Table::default(), deadlines: BTreeSet::new(), filter: Box::new([0; FILTER_CELLS]) }
    }
}

impl KeyFences {
    pub fn restore(table: &Table<Fence>) -> Self {
        let mut fences = Self::default();
        table.sorted().for_each(|fence| fences.raise(fence.scope, fence.key));
        fences
    }

    pub fn raise(&mut self, scope: Scope, mut key: Key) {
        if let Some(before) = self.table.take(scope) {
            self.deadlines.remove(&(before.key.deadline(), scope));
            key = key.max(before.key);
        }
        self.table.insert(Fence { scope, key });
        self.deadlines.insert((key.deadline(), scope));
        let number = scope.sender.map(|sender| sender.0).or(scope.account.map(|account| account.0));
        let cell = &mut self.filter[number.unwrap_or(0) as usize % FILTER_CELLS];
        *cell = key.created().max(*cell);
    }

    #[inline(always)]
    pub fn stops(&self, sender: SenderId, account: AccountId, market: MarketId, key: Key) -> bool {
        let cell = |number: u32| self.filter[number as usize % FILTER_CELLS];
        self.table.len() > 0
            && key.created() <= cell(sender.0).max(cell(account.0))
            && self.search(sender, account, market, key)
    }

    #[inline(never)]
    fn search(&self, sender: SenderId, account: AccountId, market: MarketId, key: Key) -> bool {
        Scope::around(sender, account, market)
            .any(|scope| self.table.by_id(scope).is_some_and(|fence| key < fence.key))
    }

    /// Call only between blocks: a queued order runs even if its deadline passes before the seal.
    pub fn forget(&mut self, now: UnixMillis) {
        while let Some(&(_, scope)) = self.deadlines.first().filter(|(deadline, _)| *deadline < now) {
            self.deadlines.pop_first();
            self.table.take(scope);
        }
    }
}
