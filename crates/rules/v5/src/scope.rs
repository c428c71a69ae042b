//! The sets of orders that a cancel-all, a revocation or a timer ends.

use std::hash::{Hash, Hasher};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{AccountId, MarketId, SenderId};

/// A set of orders. `None` means any, and at least one of `sender` and `account` is given.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Scope {
    pub sender: Option<SenderId>,
    pub account: Option<AccountId>,
    pub market: Option<MarketId>,
}

/// As one number, since an order may look up six scopes.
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
}
