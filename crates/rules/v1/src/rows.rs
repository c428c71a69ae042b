//! The rows of engine state 3, field for field as they were stored and hashed.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::block::OrderRef;
use tidewater_types::venue::Identity;
use tidewater_types::{
    AccountId, HolderId, Key, MarketId, Price, PublicKey, SenderId, Side, Size, UnixMillis,
};

use crate::table::{Row, hash};

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Totals {
    /// Deposits, also to the insurance fund, less withdrawals.
    pub deposits: i128,
    pub fees: i128,
    pub insurance: i128,
    pub next_priority: u64,
    /// Whose turn it is among distressed accounts, due switches and expired grants.
    pub next_to_liquidate: AccountId,
    pub next_to_fire: HolderId,
    pub next_to_expire: HolderId,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Sender {
    pub public_key: PublicKey,
    pub identity: Identity,
    pub minted: u32,
    pub dead_man: Option<UnixMillis>,
    /// The message that last set the switch.
    pub dead_man_key: Key,
}

impl Row for Sender {
    type Id = SenderId;

    fn id(&self) -> SenderId {
        self.identity.sender
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Grant {
    pub account: AccountId,
    pub agent: SenderId,
    /// The owner's greatest key among its grants to and revocations of this agent.
    pub latest: Key,
    /// `None` once revoked or expired.
    pub terms: Option<Terms>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Terms {
    /// In order. Empty means all.
    pub markets: Vec<MarketId>,
    pub expires: Option<UnixMillis>,
    pub grantor: HolderId,
}

impl Row for Grant {
    type Id = (AccountId, SenderId);

    fn id(&self) -> Self::Id {
        (self.account, self.agent)
    }
}

/// A set of orders. `None` means any.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Scope {
    pub sender: Option<SenderId>,
    pub account: Option<AccountId>,
    pub market: Option<MarketId>,
}

/// Orders in `scope` with keys below `key` are cancelled as they arrive.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Fence {
    pub scope: Scope,
    pub key: Key,
}

impl Row for Fence {
    type Id = Scope;

    fn id(&self) -> Scope {
        self.scope
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Account {
    pub id: AccountId,
    pub owner: SenderId,
    /// The balance, plus each position's size times its market's funding so far.
    pub cash: i128,
    /// It was below maintenance margin when last reviewed, and has no triggers.
    pub distressed: bool,
}

impl Row for Account {
    type Id = AccountId;

    fn id(&self) -> AccountId {
        self.id
    }

    fn hash(&self) -> u128 {
        hash(&(self.owner, self.id, self.cash, u64::from(self.distressed)))
    }
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Position {
    pub account: AccountId,
    pub market: MarketId,
    /// Negative is short. A row with none is kept only for its `open_lots`, and is no part of the state.
    pub lots: i64,
    pub cost: i128,
    /// If `watched`, the account is reviewed once the health of a lot falls below this.
    pub trigger: i128,
    pub watched: bool,
    /// Lots in resting orders, by side.
    #[borsh(skip)]
    pub(crate) open_lots: [i64; 2],
}

impl Row for Position {
    type Id = (AccountId, MarketId);

    fn id(&self) -> Self::Id {
        (self.account, self.market)
    }

    fn hash(&self) -> u128 {
        let market = u32::from(self.market.0) << 1 | u32::from(self.watched);
        if self.lots == 0 { 0 } else { hash(&(market, self.account, self.lots, self.cost, self.trigger)) }
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Resting {
    pub key: Key,
    /// Orders at one price fill in order of this.
    pub priority: u64,
    pub sender: SenderId,
    pub account: AccountId,
    pub price: Price,
    pub remaining: Size,
    pub market: MarketId,
    pub side: Side,
    pub reduce_only: bool,
}

impl Row for Resting {
    type Id = OrderRef;

    fn id(&self) -> OrderRef {
        OrderRef { sender: self.sender, key: self.key }
    }

    fn hash(&self) -> u128 {
        let flags = ((self.side as u32) << 1 | u32::from(self.reduce_only), u32::from(self.market.0));
        hash(&(self.key, self.priority, self.account, self.sender, self.remaining, self.price, flags))
    }
}
