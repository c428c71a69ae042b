//! Blocks, and the things that happen in them.

use serde::{Deserialize, Serialize};
use tidewater_types::block::{self, BlockHeader, OrderRef};
use tidewater_types::later::Delimited;
use tidewater_types::units::Catalog;
use tidewater_types::{Digest, Height, SenderId};
use utoipa::ToSchema;

use crate::{
    Action, BalanceCause, Decimal, Details, Effect, Hex, Invalid, Key, Label, Order, Rejection, Result, Side,
    each,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Header {
    pub height: u64,
    /// The venue's clock at the seal.
    pub time_ms: u64,
    /// The hash of this header, which the next one names as its `parent`.
    pub hash: Hex,
    pub parent: Hex,
    pub body: Hex,
    /// The hash of the whole state after this block.
    pub state: Hex,
    /// Keys that ran.
    pub executed: u32,
    /// Entries that repeated a key.
    pub duplicates: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Block {
    pub header: Header,
    pub records: Vec<Record>,
}

/// One thing that happened. The fills and removals that a message causes come before its `ran`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Record {
    /// `action` is null if it was rejected and names a market that this gateway does not know.
    Ran {
        sender: u32,
        key: Key,
        action: Option<Action>,
        account: Option<u32>,
        effect: Effect,
    },
    /// An entry repeated a key and did nothing.
    Duplicate {
        sender: u32,
        key: Key,
    },
    /// An entry was ordered after its key's deadline and did nothing.
    Expired {
        sender: u32,
        key: Key,
    },
    Fill {
        fill: Fill,
    },
    /// A resting order or a waiting stop ended, other than by filling, firing or a cancel of that one order.
    Removed {
        order: OrderName,
        account: u32,
        market: String,
        size: Decimal,
        cause: Removal,
    },
    /// The size at a price when the block ended.
    Level {
        market: String,
        side: Side,
        price: Decimal,
        size: Decimal,
    },
    /// The `funding_rate` that follows, as money per lot, rounded towards zero.
    Funding {
        market: String,
        per_lot: Decimal,
    },
    /// The insurance fund paid this to an account, or took it if negative.
    Insurance {
        account: u32,
        amount: Decimal,
    },
    /// An isolated position's margin is now `margin`. `moved` came from the rest of its account, or went there if negative.
    /// Any other part of the change is that account's last `balance`.
    IsolatedMargin {
        account: u32,
        market: String,
        moved: Decimal,
        margin: Decimal,
    },
    /// An account's balance changed by `amount`, to `balance`. Every change has one of these.
    Balance {
        account: u32,
        amount: Decimal,
        balance: Decimal,
        cause: BalanceCause,
    },
    /// Longs owe shorts this many billionths of their positions' value at `price`.
    FundingRate {
        market: String,
        rate_ppb: i64,
        price: Decimal,
    },
    /// A resting reduce-only order lost this much of its size, since the position no longer backs it.
    Reduced {
        order: OrderName,
        account: u32,
        market: String,
        size: Decimal,
    },
    /// A large sweep. All that rested in its scope when it began is dead: `pending` of those orders have yet to
    /// get their `removed` record and to leave the public depth. A last record with 0 says that all have.
    Sweep {
        sender: Option<u32>,
        account: Option<u32>,
        market: Option<String>,
        cause: Removal,
        pending: u32,
    },
    /// A mass quote put an order on the book, or else was told why not.
    Quoted {
        name: OrderName,
        order: Order,
        rejection: Option<Rejection>,
    },
    /// An order's label, its own or inherited. Its `ran` follows.
    Labelled {
        order: OrderName,
        account: u32,
        label: Label,
    },
    /// A number behind the outcome of a message, whose `ran` follows.
    Detail {
        message: OrderName,
        details: Box<Details>,
    },
    /// The cost a second that the machines were found to carry, or null once they set no limit.
    Capacity {
        per_s: Option<u32>,
    },
    /// The mark at which a position is liquidated. Its fill is the next record.
    Mark {
        market: String,
        price: Decimal,
    },
    /// A stop fired, and ran as `order`. Its fills come before this. If it `waits_again`, the rest is a stop once more.
    Fired {
        name: OrderName,
        order: Order,
        effect: Effect,
        waits_again: bool,
        /// What its grant's largest order kept out of `order`.
        withheld: Decimal,
    },
    /// The removal of the agent's orders follows.
    Breach {
        breach: crate::Breach,
    },
    /// The venue has closed some of a position, or has found none left to close. Its fills come before this, and it will try
    /// again for what is `left`.
    Closed {
        account: u32,
        market: String,
        /// Whose breach or revocation it follows.
        agent: Option<u32>,
        filled: Decimal,
        left: Decimal,
    },
}

/// An order is named by its sender and its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OrderName {
    pub sender: u32,
    pub key: Key,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Fill {
    pub market: String,
    pub price: Decimal,
    pub size: Decimal,
    pub taker_side: Side,
    /// Null if the maker is somebody else, and likewise `taker`.
    pub maker: Option<Party>,
    pub taker: Option<Party>,
}

/// One side of a fill. A taker whose position the venue liquidates or closes has no order, and in auto-deleveraging neither
/// side has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Party {
    pub account: u32,
    pub order: Option<OrderName>,
    pub fee: Decimal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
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
    Cancelled,
    Protection,
    Pair,
    Entry,
    Expired,
    Breach,
    #[serde(skip_deserializing)]
    Unknown,
}

impl From<&BlockHeader> for Header {
    fn from(header: &BlockHeader) -> Self {
        Self {
            height: header.height.0,
            time_ms: header.time,
            hash: Hex(header.digest().0),
            parent: Hex(header.parent.0),
            body: Hex(header.body.0),
            state: Hex(header.state.0),
            executed: header.executed,
            duplicates: header.duplicates,
        }
    }
}

impl From<Header> for BlockHeader {
    fn from(header: Header) -> Self {
        Self {
            height: Height(header.height),
            time: header.time_ms,
            parent: Digest(header.parent.0),
            body: Digest(header.body.0),
            state: Digest(header.state.0),
            executed: header.executed,
            duplicates: header.duplicates,
        }
    }
}

impl From<OrderRef> for OrderName {
    fn from(order: OrderRef) -> Self {
        Self { sender: order.sender.0, key: Key(order.key) }
    }
}

impl From<OrderName> for OrderRef {
    fn from(order: OrderName) -> Self {
        Self { sender: SenderId(order.sender), key: order.key.0 }
    }
}

impl From<block::Removal> for Removal {
    fn from(cause: block::Removal) -> Self {
        use block::Removal as R;
        match cause {
            R::Replaced { by } => Self::Replaced { by: Key(by) },
            R::CancelAll => Self::CancelAll,
            R::DeadMan => Self::DeadMan,
            R::Revoked => Self::Revoked,
            R::GrantExpired => Self::GrantExpired,
            R::SelfTrade => Self::SelfTrade,
            R::ReduceOnly => Self::ReduceOnly,
            R::Margin => Self::Margin,
            R::Liquidation => Self::Liquidation,
            R::Cancelled => Self::Cancelled,
            R::Protection => Self::Protection,
            R::Delisted => Self::Delisted,
            R::Frozen => Self::Frozen,
            R::Pair(_) => Self::Pair,
            R::Entry(_) => Self::Entry,
            R::Expired(_) => Self::Expired,
            R::Breach(_) => Self::Breach,
            R::Unknown(_) => Self::Unknown,
        }
    }
}

impl Block {
    pub fn describe(block: &block::Block, catalog: &Catalog) -> Result<Self> {
        let records = each(block.known_records(), |record| {
            Record::describe(&record.map_err(|_| Invalid::Shape("the block's body is damaged"))?, catalog)
        })?;
        Ok(Self { header: (&block.header).into(), records })
    }
}

impl Record {
    pub fn describe(record: &block::Record, catalog: &Catalog) -> Result<Self> {
        use block::Record as R;
        use tidewater_types::{Effect as E, Rejection};
        Ok(match *record {
            R::Ran { ref entry, account, effect } => {
                let may_be_void = matches!(effect, E::Rejected(_) | E::PartlyPriced { .. });
                let is_conclusive = catalog.is_current || effect == E::Rejected(Rejection::UnknownMarket);
                let action = match Action::describe(&entry.action, catalog) {
                    // A binary client can name any market id, and no newer catalog need ever have it.
                    Err(invalid) if may_be_void && (is_conclusive || !invalid.is_unknown_market()) => None,
                    described => Some(described?),
                };
                let (sender, account) = (entry.sender.0, account.map(|account| account.0));
                Self::Ran {
                    sender,
                    key: Key(entry.key),
                    action,
                    account,
                    effect: Effect::describe(effect, catalog)?,
                }
            }
            R::Duplicate { sender, key } => Self::Duplicate { sender: sender.0, key: Key(key) },
            R::Expired { sender, key } => Self::Expired { sender: sender.0, key: Key(key) },
            R::Fill(ref fill) => Self::Fill { fill: Fill::describe(fill, catalog)? },
            R::Removed { order, account, market, size, cause } => Self::Removed {
                order: order.into(),
                account: account.0,
                market: catalog.symbol(market)?,
                size: Decimal(catalog.spec(market)?.format_lots(size.0)),
                cause: cause.into(),
            },
            R::Reduced { order, account, market, size } => Self::Reduced {
                order: order.into(),
                account: account.0,
                market: catalog.symbol(market)?,
                size: Decimal(catalog.spec(market)?.format_lots(size.0)),
            },
            R::Sweep(sweep) => Self::Sweep {
                sender: sweep.sender.map(|sender| sender.0),
                account: sweep.account.map(|account| account.0),
                market: sweep.market.map(|market| catalog.symbol(market)).transpose()?,
                cause: sweep.cause.into(),
                pending: sweep.pending,
            },
            R::Labelled { order, account, label } => {
                Self::Labelled { order: order.into(), account: account.0, label: Label(label) }
            }
            R::Detail { message, detail } => Self::Detail {
                message: message.into(),
                details: Details::describe(&[detail], catalog)?.into(),
            },
            R::Quoted(quoted) => Self::Quoted {
                name: quoted.name.into(),
                order: Order::describe(&quoted.order, catalog)?,
                rejection: quoted.rejection.map(Into::into),
            },
            R::Level { market, side, price, size } => {
                let spec = catalog.spec(market)?;
                let (price, size) = (Decimal(spec.format_price(price)), Decimal(spec.format_lots(size)));
                Self::Level { market: spec.symbol.clone(), side: side.into(), price, size }
            }
            R::Funding { market, per_lot } => {
                Self::Funding { market: catalog.symbol(market)?, per_lot: per_lot.into() }
            }
            R::Balance(change) => Self::Balance {
                account: change.account.0,
                amount: change.amount.into(),
                balance: change.balance.into(),
                cause: BalanceCause::describe(change.cause, catalog)?,
            },
            R::FundingRate { market, rate_ppb, price } => {
                let spec = catalog.spec(market)?;
                Self::FundingRate {
                    market: spec.symbol.clone(),
                    rate_ppb,
                    price: Decimal(spec.format_price(price)),
                }
            }
            R::Fired(Delimited(ref it)) => Self::Fired {
                name: it.name.into(),
                order: Order::describe_with(&it.order, Some(it.trigger), it.label, catalog)?,
                effect: Effect::describe(it.effect, catalog)?,
                waits_again: it.waits_again,
                withheld: Decimal(catalog.spec(it.order.market)?.format_lots(it.withheld.0)),
            },
            R::Mark(Delimited(block::Mark { market, price })) => {
                let spec = catalog.spec(market)?;
                Self::Mark { market: spec.symbol.clone(), price: Decimal(spec.format_price(price)) }
            }
            R::Capacity { per_s } => Self::Capacity { per_s },
            R::Breach(Delimited(ref it)) => Self::Breach { breach: (**it).into() },
            R::Closed(Delimited(it)) => {
                let spec = catalog.spec(it.market)?;
                Self::Closed {
                    account: it.account.0,
                    market: spec.symbol.clone(),
                    agent: it.agent.map(|agent| agent.0),
                    filled: Decimal(spec.format_lots(it.filled)),
                    left: Decimal(spec.format_lots(it.left)),
                }
            }
            R::IsolatedMargin(it) => Self::IsolatedMargin {
                account: it.0.account.0,
                market: catalog.symbol(it.0.market)?,
                moved: it.0.moved.into(),
                margin: it.0.margin.into(),
            },
            R::Insurance { account, amount } => Self::Insurance { account: account.0, amount: amount.into() },
        })
    }
}

impl Fill {
    pub fn describe(fill: &block::Fill, catalog: &Catalog) -> Result<Self> {
        let spec = catalog.spec(fill.market)?;
        let party = |party: block::Party| {
            (party != block::Party::HIDDEN).then(|| Party {
                account: party.account.0,
                order: party.order.map(Into::into),
                fee: party.fee.into(),
            })
        };
        Ok(Self {
            market: spec.symbol.clone(),
            price: Decimal(spec.format_price(fill.price)),
            size: Decimal(spec.format_lots(fill.size.0)),
            taker_side: fill.taker_side.into(),
            maker: party(fill.maker),
            taker: party(fill.taker),
        })
    }
}
