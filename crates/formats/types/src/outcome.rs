//! What becomes of a message.

use borsh::{BorshDeserialize, BorshSerialize};
use thiserror::Error;

use crate::action::Fingerprint;
use crate::{AccountId, Class, Height, MarketId, SenderId, Size};

/// Final, replicated and the same from every gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outcome {
    pub height: Height,
    pub effect: Effect,
}

/// What the engine did with a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Effect {
    /// An order traded `filled` at once and left `resting` on the book. Either may be 0.
    Placed {
        market: MarketId,
        filled: Size,
        resting: Size,
    },
    /// A cancel succeeded. `size` left the book of `market`. If the order had not run yet, it now never
    /// will: then there is no market, and the size is 0.
    Cancelled {
        market: Option<MarketId>,
        size: Size,
    },
    /// A cancel-all or a revocation succeeded and took this many orders off the books.
    Swept {
        orders: u32,
    },
    Registered {
        sender: SenderId,
    },
    Opened {
        account: AccountId,
    },
    Listed {
        market: MarketId,
    },
    /// Any other action succeeded.
    Done,
    Rejected(Rejection),
    /// The oracle's prices were taken, except for `refused` of them. The first of those is named.
    PartlyPriced {
        refused: u16,
        market: MarketId,
        reason: Rejection,
    },
    /// A mass quote ran. Each side has a bit for each slot that now holds an order, from the lowest.
    Quoted {
        bids: u32,
        asks: u32,
    },
    /// The message ran, with an effect that a [later release](crate::later) added.
    Unknown(crate::later::Skipped) = 255,
}

/// Why the engine rejected a message. A rejection is an outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Rejection {
    #[error("the sender has no authority for this action")]
    NotAuthorised,
    #[error("no such account")]
    UnknownAccount,
    #[error("no such market")]
    UnknownMarket,
    #[error("no such sender")]
    UnknownSender,
    #[error("the order has already filled, been cancelled or been rejected")]
    OrderGone,
    #[error("a cancel reached the venue before this order ran")]
    CancelledFirst,
    #[error("a post-only order would have taken liquidity")]
    WouldTake,
    #[error("a fill-or-kill order could not fill in full")]
    CannotFill,
    #[error("the order or its market is reduce-only, and it would not reduce the position")]
    WouldNotReduce,
    #[error("the account has too little margin")]
    Margin,
    #[error("the price is outside the market's band")]
    PriceBand,
    #[error("the size is below the market's minimum")]
    TooSmall,
    #[error("the account or the sender has as many open orders as it may")]
    TooManyOrders,
    #[error("the market is halted")]
    Halted,
    #[error("the market's oracle price is stale, so it takes cancels only")]
    StaleOracle,
    #[error("that public key or symbol is already registered")]
    AlreadyExists,
    #[error("a value is outside its limits")]
    OutOfRange,
    #[error("a message with a greater key has already decided this")]
    Superseded,
    #[error("the venue is reopening after an outage, so no order may take liquidity yet")]
    Reopening,
    #[error("the operator has stopped all trading and withdrawals, or has yet to confirm the clock")]
    Stopped,
    #[error("the venue's disks are nearly full, so it takes cancels only")]
    DisksFull,
    #[error(
        "the order would pass the market's limit on open interest, or add to its winning side while it is unsettled"
    )]
    OpenInterest,
    #[error("the market is delisted")]
    Delisted,
    #[error("the key's creation time is more than 1 s ahead of the venue's clock")]
    KeyInFuture,
    #[error("the operator has frozen the account")]
    Frozen,
    #[error("that reference has been used already, so no money moved")]
    ReferenceUsed,
    #[error("no deposit has that reference")]
    UnknownReference,
    #[error("the order's deadline passed before it could run")]
    Late,
    #[error(
        "the order to be replaced has not reached the venue, and now never will run; whatever it was to replace still stands"
    )]
    UnknownOrder,
    #[error(
        "this sender may cancel too many others' orders to search for a key; name the order's sender too"
    )]
    Ambiguous,
    #[error("the new quotes were throttled, so the old ones were pulled and none was placed")]
    CancelsOnly,
    #[error("market-maker protection has tripped; set it again to quote")]
    Protected,
    #[error("the order is outside the limits of the agent's grant")]
    GrantLimit,
    #[error(
        "its holder's share ran out before the fill-or-kill order had met enough orders, so it changed nothing"
    )]
    Overloaded,
    #[error("the mark has already reached the stop's trigger")]
    TriggerReached,
    #[error("the position or the holder has as many waiting stops as it may")]
    TooManyStops,
    #[error("the stop's entry or pair has ended, is of another account or market, or has a pair already")]
    NotLinkable,
    #[error("the leverage must be from 1 to the market's greatest")]
    BadLeverage,
    #[error(
        "a market has up to 16 tiers, whose sizes must rise and whose leverages must fall from below its own"
    )]
    BadTiers,
    #[error(
        "margin changes between cross and isolated only while the account has no position or order in the market"
    )]
    MarginModeLocked,
    #[error("the account has no isolated position in that market")]
    NotIsolated,
    #[error("that is over this key's daily limit, so no money moves until a second key approves it")]
    AwaitsApproval,
    #[error("no proposal has that id: it was made, was dropped or has expired")]
    UnknownProposal,
    #[error(
        "this payment has not been made: its reference belongs to another, or was reversed. Give it a new one"
    )]
    ReferenceTaken,
    #[error(
        "no money moved: release 0.4.0 or its rules used that reference for this amount, and did not note whether it paid fees \
         or funded insurance. `operator log` shows which"
    )]
    ReferenceUnclear,
    #[error(
        "the account's positions and open orders would be worth more than the agent's grant allows in all"
    )]
    TotalValue,
    #[error(
        "the account has lost as much as the agent's grant allows, so the agent may only close positions, near the mark. \
         The owner can lift the breach"
    )]
    LossLimit,
    #[error("the agent's grant does not let it change leverage or the margin mode; the owner can grant that")]
    LeverageNotGranted,
    #[error("that agent has no grant to trade the account, so nothing was changed")]
    NoGrant,
    /// One that a [later release](crate::later) added.
    #[error("the reason is newer than this client")]
    Unknown = 255,
}

/// Why one copy entered no batch. It says nothing of other copies of the key.
#[derive(Clone, Debug, PartialEq, Eq, Error, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Refusal {
    #[error("throttled: over the share of {rate_per_s} {} messages a second; retry in {retry_after_ms} ms", class.name())]
    Throttled { class: Class, rate_per_s: u32, retry_after_ms: u32 },
    #[error("unavailable: this gateway cannot reach a quorum")]
    Unavailable,
    #[error("invalid: the key's creation time is more than 1 s ahead of the venue's clock")]
    KeyInFuture,
    #[error("invalid: the sender has not logged in on this connection")]
    NotLoggedIn,
    #[error("invalid: {0}")]
    Invalid(String),
    /// One that a [later release](crate::later) added.
    #[error("the reason is newer than this client")]
    Unknown(crate::later::Skipped) = 255,
}

/// What the venue knows of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Fate {
    /// The key ran, with the action that has this fingerprint.
    Ran { content: Fingerprint, outcome: Outcome },
    /// The key is committed and runs when its block is sealed.
    Committed { content: Fingerprint },
    /// Not seen so far, and its deadline has not passed: it may still run.
    Unseen,
    /// Its deadline has passed. It never ran and never will.
    NeverRan,
    /// Older than the history that this node keeps.
    TooOld,
}
