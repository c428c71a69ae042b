//! An account's past, and the venue's withdrawals, a page at a time.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};

use super::certificate::{Certificate, KeyCertificate};
use crate::balance::{BalanceChange, FillKind};
use crate::block::{OrderRef, Removal};
use crate::label::Label;
use crate::later::Delimited;
use crate::orders::Predecessor;
use crate::{
    AccountId, Digest, Height, Key, MarketId, Money, Order, Price, Rejection, SenderId, Side, Size,
    UnixMillis, codec,
};

pub const MOST_ROWS: u16 = 1_000;

/// Where a record is: its block, and how many records come before it there. It is the same at every gateway,
/// and is written `HEIGHT-PLACE`. A fill's cursor is its trade id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    pub height: Height,
    pub place: u32,
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.height, self.place)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("a cursor looks like 1042-17, or like 1042-17-9f86d081 among withdrawals")]
pub struct BadCursor;

impl FromStr for Cursor {
    type Err = BadCursor;

    fn from_str(text: &str) -> Result<Self, BadCursor> {
        let (height, place) = text.split_once('-').ok_or(BadCursor)?;
        let numbers = height.parse().ok().zip(place.parse().ok());
        numbers.map(|(height, place)| Self { height: Height(height), place }).ok_or(BadCursor)
    }
}

/// A cursor that also says which row it means, written `HEIGHT-PLACE-TAG`. Two histories may have one epoch, and so a
/// withdrawal each at one cursor. Release 0.3.0 gave no tags.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TaggedCursor {
    pub cursor: Cursor,
    pub tag: Option<u32>,
}

impl From<Cursor> for TaggedCursor {
    fn from(cursor: Cursor) -> Self {
        Self { cursor, tag: None }
    }
}

impl fmt::Display for TaggedCursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.cursor)?;
        self.tag.map_or(Ok(()), |tag| write!(f, "-{tag:08x}"))
    }
}

impl FromStr for TaggedCursor {
    type Err = BadCursor;

    fn from_str(text: &str) -> Result<Self, BadCursor> {
        match text.rsplit_once('-').filter(|(cursor, _)| cursor.contains('-')) {
            None => text.parse::<Cursor>().map(Self::from),
            Some((cursor, tag)) => {
                let tag = u32::from_str_radix(tag, 16).ok().filter(|_| tag.len() == 8).ok_or(BadCursor)?;
                Ok(Self { cursor: cursor.parse()?, tag: Some(tag) })
            }
        }
    }
}

/// What a program that still asks for withdrawals by number is told.
pub const FROM_NUMBER_IS_GONE: &str = "withdrawals can no longer be read from a number, since a restore gives numbers \
    again. Read them from the start until you find the last that you paid, check its account and amount, and from then \
    on ask for those `after` its cursor";

/// Which rows to put on a page. The default is the first 100 that there ever were.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Span {
    /// Rows of blocks sealed at this time or later, by the venue's clock.
    pub since: Option<UnixMillis>,
    /// Rows of blocks sealed before this time.
    pub until: Option<UnixMillis>,
    /// Rows that follow this one, in the page's direction.
    pub after: Option<Cursor>,
    pub newest_first: bool,
    /// From 1 to [`MOST_ROWS`]. Any other number counts as the nearest of those.
    pub limit: u16,
}

impl Default for Span {
    fn default() -> Self {
        Self { since: None, until: None, after: None, newest_first: false, limit: 100 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PastQuery {
    /// For the account's owner, its agents and the operator, as are `Orders` and `Ledger`.
    Fills {
        account: AccountId,
        span: Span,
    },
    /// In the order that they ran, each with its status now.
    Orders {
        account: AccountId,
        span: Span,
    },
    Ledger {
        account: AccountId,
        lines: Lines,
        span: Span,
    },
    /// Release 0.3.0's form of `TaggedWithdrawals`, answered with `Ledger`. A `from_number` above 1 is `Forbidden`,
    /// since a restore gives withdrawals' numbers again.
    Withdrawals {
        from_number: u64,
        span: Span,
    },
    /// For a key that ran: the asker's own, or with `sender` anyone's, which only the operator may ask.
    Certificate {
        sender: Option<SenderId>,
        key: Key,
    },
    /// Operator only: for all of a block's batches, in the order that they ran.
    Certificates {
        height: Height,
    },
    /// As `Orders`, with each order's label.
    LabelledOrders {
        account: AccountId,
        span: Span,
    },
    /// As `Orders`, for some or all of them, with all that is known of each.
    OrderStates {
        account: AccountId,
        which: Which,
        span: Span,
    },
    /// Operator only: the blocks in which its messages ran.
    OperatorBlocks {
        span: Span,
    },
    /// Operator only: all the kept blocks in which this key could have run. `more` means that it still could.
    KeyBlocks {
        key: Key,
    },
    /// The name of a resting order for each of its fills, cuts and ends.
    OrderChanges {
        account: AccountId,
        span: Span,
    },
    /// As `Fills`, with the label of each order that a [link](crate::link) placed.
    LabelledFills {
        account: AccountId,
        span: Span,
    },
    /// Operator only: every account's withdrawals. Fails with `EpochEnded` unless the span's `after` is a withdrawal
    /// of this history, with this [tag](Row::tagged_cursor).
    TaggedWithdrawals {
        tag: Option<u32>,
        span: Span,
    },
    /// As `OrderStates`, with each stop's trigger and each order's expiry.
    FullOrders {
        account: AccountId,
        which: Which,
        span: Span,
    },
    /// The marks at which the account was liquidated in this block, each with the place of its fill.
    Marks {
        account: AccountId,
        height: Height,
    },
    /// As `Certificate`, with how long the message may have lain unread.
    FullCertificate {
        sender: Option<SenderId>,
        key: Key,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Which {
    All,
    Labelled {
        sender: SenderId,
        label: Label,
    },
    /// An order of a mass quote is `NotFound`, since its key is no message's.
    Named(OrderRef),
    /// As `Labelled`, for that sender alone to ask. It also covers every other account for which the sender has
    /// [fenced](crate::label::Fence) the label, and the orders that no account's history has, since the sender lacked the authority.
    Fenced {
        sender: SenderId,
        label: Label,
    },
}

impl PastQuery {
    /// Whose [fenced](Which::Fenced) label it asks about.
    pub fn fencer(self) -> Option<SenderId> {
        match self {
            Self::OrderStates { which: Which::Fenced { sender, .. }, .. }
            | Self::FullOrders { which: Which::Fenced { sender, .. }, .. } => Some(sender),
            _ => None,
        }
    }

    pub fn span(self) -> Option<Span> {
        match self {
            Self::Fills { span, .. }
            | Self::Orders { span, .. }
            | Self::Ledger { span, .. }
            | Self::Withdrawals { span, .. }
            | Self::LabelledOrders { span, .. }
            | Self::OrderStates { span, .. }
            | Self::OperatorBlocks { span }
            | Self::OrderChanges { span, .. }
            | Self::LabelledFills { span, .. }
            | Self::TaggedWithdrawals { span, .. }
            | Self::FullOrders { span, .. } => Some(span),
            Self::Certificate { .. }
            | Self::FullCertificate { .. }
            | Self::Certificates { .. }
            | Self::KeyBlocks { .. }
            | Self::Marks { .. } => None,
        }
    }

    pub fn account(self) -> Option<AccountId> {
        match self {
            Self::Fills { account, .. }
            | Self::Orders { account, .. }
            | Self::Ledger { account, .. }
            | Self::LabelledOrders { account, .. }
            | Self::OrderChanges { account, .. }
            | Self::LabelledFills { account, .. }
            | Self::FullOrders { account, .. }
            | Self::Marks { account, .. }
            | Self::OrderStates { account, .. } => Some(account),
            Self::OperatorBlocks { .. }
            | Self::KeyBlocks { .. }
            | Self::Withdrawals { .. }
            | Self::TaggedWithdrawals { .. }
            | Self::Certificate { .. }
            | Self::FullCertificate { .. }
            | Self::Certificates { .. } => None,
        }
    }

    /// Whether it is answered from the DAG that is archived with each block, and needs no index.
    pub fn is_for_certificates(self) -> bool {
        matches!(self, Self::Certificate { .. } | Self::FullCertificate { .. } | Self::Certificates { .. })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Lines {
    /// These add up to the balance.
    #[default]
    All,
    Funding,
    /// All but fills and funding: deposits, withdrawals, penalties and insurance.
    Transfers,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PastAnswer {
    Fills(Page<PastFill>),
    Orders(Page<PastOrder>),
    /// Also answers `Withdrawals`.
    Ledger(Page<BalanceChange>),
    Certificate(KeyCertificate),
    Certificates(Vec<Certificate>),
    LabelledOrders(Page<(PastOrder, Option<Label>)>),
    OrderStates(Page<OrderState>),
    /// Each row's cursor is the start of a block.
    Blocks(Page<()>),
    OrderNames(Page<OrderRef>),
    LabelledFills(Page<(PastFill, Option<Label>)>),
    TaggedWithdrawals(Page<BalanceChange>),
    FullOrders(Page<FullOrder>),
    Marks(Vec<(u32, Price)>),
    /// The message may have come [`waited_ms`](crate::attempt::Attempt::waited_ms) before its stamp. Releases up to 0.3.0
    /// did not record that.
    FullCertificate {
        certificate: KeyCertificate,
        waited_ms: Option<u16>,
    },
}

impl PastAnswer {
    pub fn is_incomplete(&self) -> bool {
        match *self {
            Self::Fills(Page { incomplete, .. })
            | Self::Orders(Page { incomplete, .. })
            | Self::Ledger(Page { incomplete, .. })
            | Self::LabelledOrders(Page { incomplete, .. })
            | Self::OrderStates(Page { incomplete, .. })
            | Self::OrderNames(Page { incomplete, .. })
            | Self::FullOrders(Page { incomplete, .. })
            | Self::LabelledFills(Page { incomplete, .. })
            | Self::TaggedWithdrawals(Page { incomplete, .. })
            | Self::Blocks(Page { incomplete, .. }) => incomplete,
            Self::Certificate(_) | Self::FullCertificate { .. } | Self::Certificates(_) | Self::Marks(_) => {
                false
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Page<T> {
    pub rows: Vec<Row<T>>,
    /// The span may hold more rows: ask again after the last. A page may be short and still have more.
    pub more: bool,
    /// The span reaches into blocks that were not kept, so rows may be missing.
    pub incomplete: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Row<T> {
    pub cursor: Cursor,
    /// When its block was sealed.
    pub time: UnixMillis,
    pub item: T,
}

impl Row<BalanceChange> {
    /// The tag is the start of the row's digest, so it covers the block's time, the number, the account and the sums.
    pub fn tagged_cursor(&self) -> TaggedCursor {
        let Digest([a, b, c, d, ..]) = Digest::of(&codec::encode(self));
        TaggedCursor { cursor: self.cursor, tag: Some(u32::from_be_bytes([a, b, c, d])) }
    }
}

impl<T> Page<T> {
    pub fn map<U>(self, change: impl Fn(T) -> U) -> Page<U> {
        let rows =
            self.rows.into_iter().map(|Row { cursor, time, item }| Row { cursor, time, item: change(item) });
        Page { rows: rows.collect(), more: self.more, incomplete: self.incomplete }
    }
}

/// One account's side of a fill.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PastFill {
    pub market: MarketId,
    pub side: Side,
    pub price: Price,
    pub size: Size,
    pub is_maker: bool,
    pub kind: FillKind,
    /// `None` where the venue closed the position.
    pub order: Option<OrderRef>,
    pub fee: Money,
    /// `None` in a block of the first rules, which recorded neither.
    pub realised: Option<Realised>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Realised {
    /// Before the fee.
    pub profit: Money,
    /// The account's balance after the fill.
    pub balance: Money,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PastOrder {
    pub name: OrderRef,
    pub order: Order,
    pub filled: Size,
    pub status: OrderStatus,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OrderState {
    pub order: PastOrder,
    pub label: Option<Label>,
    /// What rests, or what was left when it ended. It leaves out what a reduce-only order lost in order to rest, and
    /// what an amendment that was not rejected inherited.
    pub unfilled: Size,
    /// When the block of its last fill, cut or end was sealed, or else its own.
    pub changed: UnixMillis,
    /// The order that it was to replace or amend.
    pub after: Option<Predecessor>,
    /// What the orders before a reduce-only amendment had filled, which tells that from what it lost. For any other
    /// order this is 0.
    pub inherited: Size,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FullOrder {
    pub state: OrderState,
    /// Of a stop, as it was sent.
    pub trigger: Option<crate::stops::Trigger>,
    pub expires: Option<UnixMillis>,
}

impl std::ops::Deref for FullOrder {
    type Target = OrderState;

    fn deref(&self) -> &OrderState {
        &self.state
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum OrderStatus {
    Open,
    Filled,
    /// By a cancel of this one order.
    Cancelled,
    Removed(Removal),
    /// What it could not fill at once was not to rest.
    Lapsed,
    Rejected(Rejection),
    /// See [`Self::WAITING`].
    Waiting(Delimited<()>),
    /// One that a [later release](crate::later) added.
    Unknown(crate::later::Skipped) = 255,
}

impl OrderStatus {
    /// A stop that has yet to fire.
    pub const WAITING: Self = Self::Waiting(Delimited(()));

    /// Whether the order may still trade.
    pub fn is_live(self) -> bool {
        matches!(self, Self::Open | Self::Waiting(_))
    }
}
