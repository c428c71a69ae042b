//! Questions about the venue's state, and their answers.

pub mod certificate;
pub mod market;
pub mod past;
pub mod usage;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::admin::{AdminAnswer, AdminQuery};
use crate::block::{Block, BlockHeader, Fill, OrderRef};
use crate::detail::Detail;
use crate::label::LabelledOrder;
use crate::risk::{MarketRisk, Status};
use crate::seal::Rules;
use crate::venue::{MarketSpec, Policy};
use crate::{AccountId, Fate, Height, Key, MarketId, Money, Price, SenderId, Side, Size, UnixMillis};

/// A replace can move an order from one page to another, so all but the largest accounts get theirs in one.
pub const MOST_WORKING_ORDERS: usize = 5_000;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Query {
    /// The fate of one of the asker's own keys.
    Fate {
        key: Key,
    },
    Markets,
    Book {
        market: MarketId,
        depth: u16,
    },
    /// For the account's owner, its agents and the operator, as are `OpenOrders` and `Fills`.
    Account {
        account: AccountId,
    },
    OpenOrders {
        account: AccountId,
        after: Option<OrderRef>,
    },
    Fills {
        account: AccountId,
        from: Height,
    },
    /// The asker's current rate in each class.
    Share,
    /// A kept block's header, or the newest.
    Header {
        height: Option<Height>,
    },
    /// Operator only: a whole kept block.
    Block {
        height: Height,
    },
    /// Operator only: every account's money, at one instant.
    Audit,
    Policy,
    /// Whether an order can run now, and if not, why.
    Status,
    /// Each market's funding rate and limits.
    Risk,
    /// Operator only.
    Admin(AdminQuery),
    Past(past::PastQuery),
    Market(market::MarketQuery),
    /// As `OpenOrders`, with each order's label and what it has filled.
    LabelledOrders {
        account: AccountId,
        after: Option<OrderRef>,
    },
    /// The accounts that the asker owns.
    Accounts {
        after: Option<AccountId>,
    },
    /// The numbers behind the outcome of one of the asker's own keys.
    Details {
        key: Key,
    },
    /// Of the asker, if it is a [link](crate::link).
    Signers,
    /// The asker's cost and share in each class, and the capacity in force.
    Usage,
    /// As `LabelledOrders`, with the account's replaces that have ended their old orders, and wait for a seal. An
    /// agent gets only those of its own holder. A page holds [`MOST_WORKING_ORDERS`] that rest.
    WorkingOrders {
        account: AccountId,
        after: Option<OrderRef>,
    },
    /// An account's margin, and each position's leverage and liquidation price.
    Margin {
        account: AccountId,
    },
    /// As `Markets`, with their tiers, and says which are delisted or reduce-only.
    FullMarkets,
    /// The account's stops that have yet to fire.
    Stops {
        account: AccountId,
        after: Option<OrderRef>,
    },
    /// Those of the account's owner, if it has its own.
    Fees {
        account: AccountId,
    },
    /// As `Account`, and says which agents are supervisors.
    FullAccount {
        account: AccountId,
    },
    /// As `LabelledOrders`, with each order's expiry.
    FullOpenOrders {
        account: AccountId,
        after: Option<OrderRef>,
    },
    /// As `WorkingOrders`, with the trigger of each that was a stop.
    FullWorkingOrders {
        account: AccountId,
        after: Option<OrderRef>,
    },
    /// An account's grants, with their limits and how much of them is used. An agent that is no supervisor gets only its own.
    Grants {
        account: AccountId,
        after: Option<SenderId>,
    },
    /// Those that the asker holds, on any account. It is answered with `Grants`.
    OwnGrants {
        after: Option<AccountId>,
    },
}

impl Query {
    /// Until these rules are required, some node may not know it, and would close the link that brought it.
    pub fn rules(&self) -> Rules {
        match self {
            Self::Past(past::PastQuery::FullCertificate { .. }) => Rules::V6,
            Self::Grants { .. } | Self::OwnGrants { .. } => Rules::V7,
            Self::Past(query) if query.fencer().is_some() => Rules::V7,
            _ => Rules::CURRENT,
        }
    }

    /// Whether it asks about something that never changes once it is there, and so can be answered while no blocks are made.
    pub fn is_about_a_record(&self) -> bool {
        matches!(
            self,
            Self::Fate { .. }
                | Self::Admin(AdminQuery::Fate { .. })
                | Self::Details { .. }
                | Self::Header { height: Some(_) }
                | Self::Block { .. }
        ) || matches!(self, Self::Past(it) if it.is_for_certificates())
    }

    /// Whether its answer may have to come from the archive.
    pub fn is_about_the_past(&self) -> bool {
        self.is_about_a_record() || matches!(self, Self::Past(_) | Self::Fills { .. })
    }

    /// Whether [`SenderId::PUBLIC`] may ask it.
    pub fn is_public(&self) -> bool {
        matches!(
            self,
            Self::Markets
                | Self::FullMarkets
                | Self::Book { .. }
                | Self::Header { .. }
                | Self::Status
                | Self::Risk
                | Self::Market(_)
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    Fate(Fate),
    Markets(Vec<MarketView>),
    Book(BookView),
    Account(AccountView),
    /// One page, in order of name. Ask again after the last while `more`.
    OpenOrders {
        orders: Vec<OpenOrder>,
        more: bool,
    },
    /// Whole blocks' fills. Ask again from `next`.
    Fills {
        fills: Vec<(Height, Fill)>,
        next: Height,
    },
    /// Messages a second, in the order of [`crate::Class::ALL`].
    Share([u32; 4]),
    Header(BlockHeader),
    Block(Block),
    Audit(Audit),
    Policy(Policy),
    Error(QueryError),
    Status(Status),
    Risk(Vec<MarketRisk>),
    Admin(AdminAnswer),
    Past(past::PastAnswer),
    Market(market::MarketAnswer),
    LabelledOrders {
        height: Height,
        orders: Vec<LabelledOrder>,
        more: bool,
    },
    /// One page, in order of number. Ask again after the last while `more`.
    Accounts {
        accounts: Vec<AccountSummary>,
        more: bool,
    },
    Details(Vec<Detail>),
    Signers(Vec<crate::link::Signer>),
    Usage(usage::Usage),
    /// Every page has all that are `queued`, each as it would rest if it took nothing.
    WorkingOrders {
        height: Height,
        orders: Vec<LabelledOrder>,
        more: bool,
        queued: Vec<LabelledOrder>,
    },
    Margin(crate::margin::MarginView),
    FullMarkets(Vec<FullMarket>),
    /// One page, in order of name. It holds all of block `height`, and may hold stops and cancels of the next.
    Stops {
        height: Height,
        stops: Vec<crate::stops::WaitingStop>,
        more: bool,
    },
    Fees(Option<crate::fees::FeeRates>),
    FullAccount(Box<FullAccount>),
    FullOpenOrders {
        height: Height,
        orders: Vec<FullOpenOrder>,
        more: bool,
    },
    FullWorkingOrders {
        height: Height,
        orders: Vec<LabelledOrder>,
        more: bool,
        queued: Vec<LabelledOrder>,
        fired: Vec<(OrderRef, crate::stops::Trigger)>,
    },
    /// One page, in order of account and agent. Ask again after the last while `more`.
    Grants {
        height: Height,
        grants: Vec<crate::grants::FullGrant>,
        more: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum QueryError {
    #[error("not found")]
    NotFound,
    #[error("this sender may not read that")]
    Forbidden,
    #[error("older than the history that this node keeps")]
    TooOld,
    #[error("too many queries or subscriptions; slow down")]
    Busy,
    #[error(
        "no node can answer just now: the blocks that this reads are still being fetched or made again, or the gateway \
         cannot reach a replica that is caught up"
    )]
    Unavailable,
    #[error(
        "that height is of an epoch that has ended: a restore or a forced start may have undone blocks since"
    )]
    EpochEnded,
    #[error("too many subscriptions for this holder, or at this gateway; end some first")]
    TooManySubscriptions,
    #[error("this read met a fault in the venue, and would meet it again; tell the operator")]
    Failed,
    /// An error or an answer that a [later release](crate::later) added.
    #[error("the gateway's answer is newer than this client")]
    Unknown = 255,
}

impl QueryError {
    /// How a node says [`Self::Failed`] to a gateway. One of release 0.4.0 knows this tag, and asks no other node after it.
    pub const FAILED_BETWEEN_NODES: Self = Self::Unknown;
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MarketView {
    pub id: MarketId,
    pub spec: MarketSpec,
    pub mark: Price,
    /// The market is halted or delisted.
    pub halted: bool,
    pub stale: bool,
    pub open_interest: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FullMarket {
    pub view: MarketView,
    pub delisted: bool,
    pub reduce_only: bool,
    pub tiers: Vec<crate::margin::Tier>,
}

/// Levels from the best price outwards. It holds all of block `height`, and may hold cancels of the next.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BookView {
    pub market: MarketId,
    pub height: Height,
    pub bids: Vec<(Price, u64)>,
    pub asks: Vec<(Price, u64)>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountView {
    pub id: AccountId,
    pub owner: SenderId,
    pub height: Height,
    /// Deposits less withdrawals, with realised profit, fees and funding.
    pub balance: Money,
    /// The balance with open profit at the marks.
    pub equity: Money,
    /// With any pledge that it has to give back.
    pub initial_margin: Money,
    /// With any net gain in frozen markets, which does not count against liquidation.
    pub maintenance_margin: Money,
    pub open_orders: u32,
    pub positions: Vec<PositionView>,
    pub grants: Vec<GrantView>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FullAccount {
    pub view: AccountView,
    /// In order.
    pub supervisors: Vec<SenderId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FullOpenOrder {
    pub order: LabelledOrder,
    pub expires: Option<UnixMillis>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountSummary {
    pub id: AccountId,
    pub balance: Money,
    pub equity: Money,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PositionView {
    pub market: MarketId,
    /// Lots; negative is short.
    pub size: i64,
    /// What the open position cost; negative is short.
    pub cost: Money,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GrantView {
    pub agent: SenderId,
    pub markets: Vec<MarketId>,
    pub expires: Option<UnixMillis>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OpenOrder {
    pub order: OrderRef,
    pub market: MarketId,
    pub side: Side,
    pub price: Price,
    pub remaining: Size,
    pub reduce_only: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Audit {
    /// The newest sealed block. Money moves only when a block is sealed.
    pub height: Height,
    /// With any funding that has been paid and not yet received.
    pub fees: Money,
    pub insurance: Money,
    pub markets: Vec<MarketView>,
    /// Each account's balance and positions, by account number.
    pub accounts: Vec<(Money, Vec<PositionView>)>,
}
