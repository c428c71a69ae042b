//! Blocks: all that ran at one height, in the order that it ran.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::later::Delimited;
use crate::{
    AccountId, Digest, Effect, Entry, Height, Key, MarketId, Money, Price, SenderId, Side, Size, UnixMillis,
    codec,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockHeader {
    pub height: Height,
    /// The venue's clock at the seal.
    pub time: UnixMillis,
    /// The hash of the previous header.
    pub parent: Digest,
    /// The hash of the body.
    pub body: Digest,
    /// The hash of the whole state after this block.
    pub state: Digest,
    /// Keys that ran.
    pub executed: u32,
    /// Entries that repeated a key.
    pub duplicates: u32,
}

impl BlockHeader {
    pub fn digest(&self) -> Digest {
        Digest::of(&codec::encode(self))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    pub header: BlockHeader,
    /// [`Record`]s laid end to end.
    pub body: Bytes,
}

impl Block {
    /// Fails at a record of a later release. A client that may meet one reads [`Self::known_records`].
    #[inline]
    pub fn records(&self) -> impl Iterator<Item = io::Result<Record>> + Clone {
        crate::quick::Records(&self.body)
    }
}

/// One thing that happened. The fills and removals that a message causes come before its `Ran`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Record {
    Ran {
        entry: Entry,
        account: Option<AccountId>,
        effect: Effect,
    },
    /// An entry repeated a key and did nothing.
    Duplicate {
        sender: SenderId,
        key: Key,
    },
    /// An entry was ordered after its key's deadline and did nothing.
    Expired {
        sender: SenderId,
        key: Key,
    },
    Fill(Fill),
    /// A resting order or a waiting stop ended, other than by filling, firing or a cancel of that one order.
    Removed {
        order: OrderRef,
        account: AccountId,
        market: MarketId,
        size: Size,
        cause: Removal,
    },
    /// The size at a price when the block ended. 0 means that the level is gone.
    Level {
        market: MarketId,
        side: Side,
        price: Price,
        size: u64,
    },
    /// The `FundingRate` that follows, as money per lot, rounded towards zero.
    Funding {
        market: MarketId,
        per_lot: Money,
    },
    /// The insurance fund paid this to an account, or took it if negative.
    Insurance {
        account: AccountId,
        amount: Money,
    },
    /// Every change of a balance has one of these, besides any other record of its cause.
    Balance(crate::balance::BalanceChange),
    /// Longs owe shorts this many billionths of their positions' value at `price`. Each position's
    /// payment follows as a `Balance`, in this block or soon after.
    FundingRate {
        market: MarketId,
        rate_ppb: i64,
        price: Price,
    },
    /// A reduce-only order lost this much of its size, since the position no longer backs it, or its pair has filled.
    Reduced {
        order: OrderRef,
        account: AccountId,
        market: MarketId,
        size: Size,
    },
    Sweep(crate::orders::Sweep),
    Quoted(crate::orders::Quoted),
    /// An order's label, its own or inherited. Its `Ran` follows.
    Labelled {
        order: OrderRef,
        account: AccountId,
        label: crate::label::Label,
    },
    /// It comes before the message's `Ran`.
    Detail {
        message: OrderRef,
        detail: crate::detail::Detail,
    },
    /// The cost a second that the machines were found to carry, or `None` once they set no limit. The capacity in
    /// force is the lesser of this and the operator's.
    Capacity {
        per_s: Option<u32>,
    },
    Fired(Delimited<Box<crate::stops::Fired>>),
    /// Every change of an isolated position's margin has one. Those of a fill follow both of its `Balance`s.
    IsolatedMargin(crate::later::Delimited<crate::margin::MarginChange>),
    /// The mark at which a position is liquidated. Its `Fill` is the next record. Rules 4 have none.
    Mark(Delimited<Mark>),
    /// The removal of the agent's orders follows.
    Breach(Delimited<Box<crate::grants::Breach>>),
    Closed(Delimited<crate::grants::Closed>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    pub market: MarketId,
    pub price: Price,
}

/// An order's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct OrderRef {
    pub sender: SenderId,
    pub key: Key,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fill {
    pub market: MarketId,
    pub price: Price,
    pub size: Size,
    pub taker_side: Side,
    pub maker: Party,
    pub taker: Party,
}

impl Fill {
    /// The fill as `account` may see it, with nothing of any other account.
    pub fn shown_to(self, account: AccountId) -> Self {
        let show = |party: Party| if party.account == account { party } else { Party::HIDDEN };
        Self { maker: show(self.maker), taker: show(self.taker), ..self }
    }
}

/// One side of a fill. A taker whose position the venue liquidates or closes has no order, and in auto-deleveraging neither
/// side has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Party {
    pub account: AccountId,
    pub order: Option<OrderRef>,
    pub fee: Money,
}

impl Party {
    /// Stands for the other side, in the fills that an account is shown.
    pub const HIDDEN: Self = Self { account: AccountId(u32::MAX), order: None, fee: Money(0) };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Removal {
    Replaced {
        by: Key,
    },
    CancelAll,
    DeadMan,
    Revoked,
    GrantExpired,
    SelfTrade,
    ReduceOnly,
    Margin,
    Liquidation,
    Delisted,
    Frozen,
    /// By a `CancelMany`, a mass quote, or a cancel from the account's owner.
    Cancelled,
    Protection,
    /// See [`Self::PAIR`].
    Pair(Delimited<()>),
    /// See [`Self::ENTRY`].
    Entry(Delimited<()>),
    /// See [`Self::EXPIRED`].
    Expired(Delimited<()>),
    /// See [`Self::BREACH`].
    Breach(Delimited<()>),
    /// One that a [later release](crate::later) added.
    Unknown(crate::later::Skipped) = 255,
}

impl Removal {
    /// The account has lost as much as the grant of the order's sender allows.
    pub const BREACH: Self = Self::Breach(Delimited(()));
    /// It was good till a time that has passed.
    pub const EXPIRED: Self = Self::Expired(Delimited(()));
    /// The other order of its pair has filled or fired.
    pub const PAIR: Self = Self::Pair(Delimited(()));
    /// Its entry ended with no fill. Or it was an entry, and its stop has fired.
    pub const ENTRY: Self = Self::Entry(Delimited(()));
}
