//! What a cancel-all leaves behind, to stop the orders that are queued and those that it overtook. Mass quotes
//! leave the same for the mass quotes that they overtook.

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use tidewater_types::{AccountId, Key, MarketId, SenderId, UnixMillis};

use crate::store::{Keyed, Row, Table};

/// A set of orders. `None` means any, and at least one of `sender` and `account` is given.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Scope {
    pub sender: Option<SenderId>,
    pub account: Option<AccountId>,
    pub market: Option<MarketId>,
}

/// As one number, since each order looks up six scopes while any are dead.
impl Hash for Scope {
    #[inline]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let names =
            [self.sender.map(|it| it.0), self.account.map(|it| it.0), self.market.map(|it| it.0.into())];
        hasher
            .write_u128(names.into_iter().fold(0, |all, name| all << 33 | name.map_or(1 << 32, u128::from)));
    }
}

impl Scope {
    pub fn of_sender(sender: SenderId) -> Self {
        Self { sender: Some(sender), account: None, market: None }
    }

    pub fn of_account(account: AccountId) -> Self {
        Self { sender: None, account: Some(account), market: None }
    }

    pub fn of_agent(account: AccountId, agent: SenderId) -> Self {
        Self { sender: Some(agent), account: Some(account), market: None }
    }

    /// Whether it names only a sender, or only an account.
    pub fn is_whole(self) -> bool {
        self.market.is_none() && self.sender.is_some() != self.account.is_some()
    }

    /// Every scope that holds the orders of this sender on this account in this market.
    pub fn around(sender: SenderId, account: AccountId, market: MarketId) -> impl Iterator<Item = Self> {
        let (sender, account) = (Some(sender), Some(account));
        [(sender, None), (sender, account), (None, account)].into_iter().flat_map(move |(sender, account)| {
            [None, Some(market)].map(|market| Self { sender, account, market })
        })
    }

    /// The orders that are in both. `None` if there can be none.
    pub fn meet(self, other: Self) -> Option<Self> {
        fn both<T: Copy + Eq>(one: Option<T>, other: Option<T>) -> Option<Option<T>> {
            one.zip(other).is_none_or(|(one, other)| one == other).then_some(one.or(other))
        }
        Some(Self {
            sender: both(self.sender, other.sender)?,
            account: both(self.account, other.account)?,
            market: both(self.market, other.market)?,
        })
    }
}

/// A place in the order of commits: how many cancel-alls had run in the open block. The default is before them all.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment(u32);

/// The open block's cancel-alls, which stop the orders that were committed before them. It is not state, since an order
/// that is stopped waits for no later seal.
#[derive(Default)]
pub struct CommitFences {
    now: Moment,
    newest: HashMap<Scope, Moment>,
}

impl CommitFences {
    #[inline(always)]
    pub fn now(&self) -> Moment {
        self.now
    }

    pub fn raise(&mut self, scope: Scope) {
        self.now.0 += 1;
        self.newest.insert(scope, self.now);
    }

    #[inline(always)]
    pub fn stops(&self, sender: SenderId, account: AccountId, market: MarketId, committed: Moment) -> bool {
        committed < self.now
            && Scope::around(sender, account, market)
                .any(|scope| self.newest.get(&scope).is_some_and(|&fence| committed < fence))
    }
}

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

pub struct Fences {
    pub table: Table<Fence>,
    deadlines: BTreeSet<(UnixMillis, Scope)>,
    /// The latest creation time of any fence whose sender, or else account, falls in each cell. Most
    /// orders are later than that, and need no look-up.
    filter: Box<[UnixMillis; FILTER_CELLS]>,
}

impl Default for Fences {
    fn default() -> Self {
        Self { table: Table::default(), deadlines: BTreeSet::new(), filter: Box::new([0; FILTER_CELLS]) }
    }
}

impl Fences {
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

    #[inline]
    pub fn stops(&self, sender: SenderId, account: AccountId, market: MarketId, key: Key) -> bool {
        let cell = |number: u32| self.filter[number as usize % FILTER_CELLS];
        if self.table.len() == 0 || key.created() > cell(sender.0).max(cell(account.0)) {
            return false;
        }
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
