//! What a client sends over WebSocket.

use serde::{Deserialize, Serialize};
use tidewater_types::client::{self, MAX_REQUEST_BYTES, PROTOCOL_VERSION};
use tidewater_types::orders::QuoteSlot;
use tidewater_types::query::market::MarketQuery;
use tidewater_types::query::past::{FROM_NUMBER_IS_GONE, PastQuery, TaggedCursor, Which};
use tidewater_types::units::Catalog;
use tidewater_types::{AccountId, Entry, Height, PublicKey, SenderId, query};
use utoipa::ToSchema;

use crate::market::{describe_any, describe_query, resolve_any};
use crate::{Action, AdminQuery, Hex, Invalid, Key, Lines, OrderName, Period, Result, Span};

const DEFAULT_DEPTH: u16 = 20;

fn public() -> u32 {
    SenderId::PUBLIC.0
}

/// One WebSocket text message. Replies carry the `id`, which the client chooses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum Request {
    /// `signature` is Ed25519 over the bytes `tidewater login v1`, the hello's challenge, and the SHA-256
    /// hash of the gateway's TLS certificate in DER.
    Login {
        public_key: Hex,
        #[schema(value_type = String, pattern = "^[0-9a-fA-F]{128}$")]
        signature: Hex<64>,
    },
    /// One copy of a key.
    Submit {
        id: u32,
        sender: u32,
        key: Key,
        action: Action,
    },
    /// Public data needs no `sender`, here and in `subscribe`.
    Query {
        id: u32,
        #[serde(default = "public")]
        sender: u32,
        query: Query,
    },
    /// Streams `topic` from block `from`, or from now. To resume, pass the last height received plus 1.
    ///
    /// `tickers`, `depth` and `margin` have no past. They start at the present, and `from` only keeps them from starting earlier.
    Subscribe {
        id: u32,
        #[serde(default = "public")]
        sender: u32,
        topic: Topic,
        from: Option<u64>,
    },
    Unsubscribe {
        id: u32,
    },
    Ping {
        id: u32,
    },
    /// Asks for outcomes' details. It has no reply.
    Extend {},
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum Query {
    /// The fate of one of the sender's own keys.
    Fate {
        key: Key,
    },
    Markets {},
    /// `depth` is 20 if left out.
    Book {
        market: String,
        depth: Option<u16>,
    },
    /// For the account's owner, its agents and the operator, as are `open_orders` and `fills`.
    Account {
        account: u32,
    },
    /// An account's margin, and each position's leverage and liquidation price.
    Margin {
        account: u32,
    },
    /// Those of the account's owner, if it has its own.
    Fees {
        account: u32,
    },
    OpenOrders {
        account: u32,
        after: Option<OrderName>,
    },
    /// The account's stops that have yet to fire.
    Stops {
        account: u32,
        after: Option<OrderName>,
    },
    Fills {
        account: u32,
        from: u64,
    },
    Share {},
    /// The asker's cost and share in each class, and the capacity in force.
    Usage {},
    /// A kept block's header, or the newest.
    Header {
        height: Option<u64>,
    },
    /// Operator only.
    Block {
        height: u64,
    },
    /// Operator only.
    Audit {},
    Policy {},
    /// Whether an order can run now, and if not, why.
    Status {},
    /// Each market's funding rate and limits.
    Risk {},
    /// Operator only.
    Admin(AdminQuery),
    /// For the account's owner, its agents and the operator, as are `order_history` and `ledger`.
    FillHistory {
        account: u32,
        #[serde(default)]
        span: Span,
    },
    OrderHistory {
        account: u32,
        #[serde(default)]
        span: Span,
    },
    Ledger {
        account: u32,
        #[serde(default)]
        lines: Lines,
        #[serde(default)]
        span: Span,
    },
    /// Operator only. Answered with `ledger`.
    Withdrawals {
        /// Release 0.3.0's SDK sends 1. Any higher number is refused.
        #[serde(default, skip_serializing)]
        from_number: u64,
        #[serde(default)]
        span: Span,
    },
    /// For a key that ran. Only the operator may name another `sender`.
    Certificate {
        key: Key,
        sender: Option<u32>,
    },
    /// Operator only.
    Certificates {
        height: u64,
    },
    /// Of one market, or of all.
    Tickers {
        market: Option<String>,
    },
    /// The last 24 hours of one market, or of all.
    Days {
        market: Option<String>,
    },
    /// The newest first, unless `newest_first` is false.
    Trades {
        market: String,
        #[serde(default)]
        span: Span,
    },
    /// Likewise.
    FundingRates {
        market: String,
        #[serde(default)]
        span: Span,
    },
    Candles {
        market: String,
        #[serde(default)]
        period: Period,
    },
    /// Of the sender, if it is a link.
    Signers {},
    /// The accounts that the sender owns.
    Accounts {
        after: Option<u32>,
    },
    /// An account's grants, with their limits and how much of them is used. An agent that is no supervisor gets only its own.
    Grants {
        account: u32,
        /// The last agent of the page before.
        after: Option<u32>,
    },
    /// Those that the sender holds, on any account. It is answered with `grants`.
    OwnGrants {
        /// The last account of the page before.
        after: Option<u32>,
    },
    /// The numbers behind the outcome of one of the sender's own keys.
    Details {
        key: Key,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum Topic {
    Headers {},
    /// Operator only.
    Blocks {},
    /// A snapshot, unless resuming, and then changed levels.
    Book {
        market: String,
    },
    /// The best `levels` of each side, as a `book_snapshot` whenever they change, but at most once in `interval_ms`.
    Depth {
        market: String,
        /// 1, 5, 10, 20, 50 or 100. By default 20.
        levels: Option<u16>,
        /// 0, 100, 250 or 1000. By default 100.
        interval_ms: Option<u16>,
    },
    Trades {
        market: String,
    },
    /// The tickers of one market or of all, and then those that change.
    Tickers {
        market: Option<String>,
    },
    /// The account's fills, each with its id, time and side.
    Fills {
        account: u32,
    },
    /// Its positions and margin as they stand, after each block that concerns it, and every 128 blocks.
    Margin {
        account: u32,
    },
    /// The account's orders and fills.
    Account {
        account: u32,
    },
}

impl Request {
    pub fn resolve(&self, catalog: &Catalog) -> Result<client::Request> {
        use client::Request as R;
        let request = match *self {
            Self::Login { public_key, signature } => R::Login {
                version: PROTOCOL_VERSION,
                public_key: PublicKey(public_key.0),
                signature: signature.0,
            },
            Self::Submit { id, sender, key, ref action } => R::Submit {
                id,
                entry: Entry { sender: SenderId(sender), key: key.0, action: action.resolve(catalog)? },
            },
            Self::Query { id, sender, ref query } => {
                R::Query { id, asker: SenderId(sender), query: query.resolve(catalog)? }
            }
            Self::Subscribe { id, sender, ref topic, from } => R::Subscribe {
                id,
                asker: SenderId(sender),
                topic: topic.resolve(catalog)?,
                from: from.map(Height),
            },
            Self::Unsubscribe { id } => R::Unsubscribe { id },
            Self::Ping { id } => R::Ping { id },
            Self::Extend {} => R::Explain,
        };
        match borsh::object_length(&request) {
            Ok(..=MAX_REQUEST_BYTES) => Ok(request),
            _ => Err(Invalid::TooLong),
        }
    }

    pub fn describe(request: &client::Request, catalog: &Catalog) -> Result<Self> {
        use client::Request as R;
        Ok(match *request {
            R::Login { public_key, signature, .. } => {
                Self::Login { public_key: Hex(public_key.0), signature: Hex(signature) }
            }
            R::Submit { id, ref entry } => {
                let action = Action::describe(&entry.action, catalog)?;
                Self::Submit { id, sender: entry.sender.0, key: Key(entry.key), action }
            }
            R::Query { id, asker, ref query } => {
                Self::Query { id, sender: asker.0, query: Query::describe(query, catalog)? }
            }
            R::Subscribe { id, asker, topic, from } => {
                let topic = Topic::describe(topic, catalog)?;
                Self::Subscribe { id, sender: asker.0, topic, from: from.map(|from| from.0) }
            }
            R::Unsubscribe { id } => Self::Unsubscribe { id },
            R::Ping { id } | R::Probe { id } => Self::Ping { id },
            R::Extend | R::Explain => Self::Extend {},
        })
    }
}

impl Query {
    pub fn resolve(&self, catalog: &Catalog) -> Result<query::Query> {
        use query::Query as Q;
        Ok(match *self {
            // No message ran with it, but its order may rest or have filled.
            Self::Fate { key } if QuoteSlot::of(key.0).is_some() => {
                return Err(Invalid::Shape(
                    "a key with no time names a quote, not a message. Look it up among the account's orders, \
                     or ask for the fate of its mass quote's own key",
                ));
            }
            Self::Fate { key } => Q::Fate { key: key.0 },
            Self::Markets {} => Q::FullMarkets,
            Self::Book { ref market, depth } => {
                Q::Book { market: catalog.id(market)?, depth: depth.unwrap_or(DEFAULT_DEPTH) }
            }
            Self::Account { account } => Q::FullAccount { account: AccountId(account) },
            Self::Fees { account } => Q::Fees { account: AccountId(account) },
            Self::Margin { account } => Q::Margin { account: AccountId(account) },
            Self::OpenOrders { account, after } => {
                Q::FullOpenOrders { account: AccountId(account), after: after.map(Into::into) }
            }
            Self::Fills { account, from } => Q::Fills { account: AccountId(account), from: Height(from) },
            Self::Stops { account, after } => {
                Q::Stops { account: AccountId(account), after: after.map(Into::into) }
            }
            Self::Share {} => Q::Share,
            Self::Usage {} => Q::Usage,
            Self::Header { height } => Q::Header { height: height.map(Height) },
            Self::Block { height } => Q::Block { height: Height(height) },
            Self::Audit {} => Q::Audit,
            Self::Policy {} => Q::Policy,
            Self::Status {} => Q::Status,
            Self::Risk {} => Q::Risk,
            Self::Signers {} => Q::Signers,
            Self::Accounts { after } => Q::Accounts { after: after.map(AccountId) },
            Self::Grants { account, after } => {
                Q::Grants { account: AccountId(account), after: after.map(SenderId) }
            }
            Self::OwnGrants { after } => Q::OwnGrants { after: after.map(AccountId) },
            Self::Details { key } => Q::Details { key: key.0 },
            Self::Tickers { ref market } => {
                Q::Market(MarketQuery::FullTickers { market: resolve_any(market, catalog)? })
            }
            Self::Days { ref market } => {
                Q::Market(MarketQuery::Days { market: resolve_any(market, catalog)? })
            }
            Self::Trades { ref market, span } => {
                let span = Span { newest_first: span.newest_first.or(Some(true)), ..span };
                Q::Market(MarketQuery::Trades { market: catalog.id(market)?, span: span.into() })
            }
            Self::FundingRates { ref market, span } => {
                let span = Span { newest_first: span.newest_first.or(Some(true)), ..span };
                Q::Market(MarketQuery::FundingRates { market: catalog.id(market)?, span: span.into() })
            }
            Self::Candles { ref market, ref period } => Q::Market(period.resolve(market, catalog)?),
            Self::Certificate { key, sender } => {
                Q::Past(PastQuery::Certificate { sender: sender.map(SenderId), key: key.0 })
            }
            Self::Certificates { height } => Q::Past(PastQuery::Certificates { height: Height(height) }),
            Self::FillHistory { account, span } => {
                Q::Past(PastQuery::Fills { account: AccountId(account), span: span.into() })
            }
            Self::OrderHistory { account, span } => Q::Past(PastQuery::FullOrders {
                account: AccountId(account),
                which: Which::All,
                span: span.into(),
            }),
            Self::Ledger { account, lines, span } => Q::Past(PastQuery::Ledger {
                account: AccountId(account),
                lines: lines.into(),
                span: span.into(),
            }),
            Self::Withdrawals { from_number: 2.., .. } => {
                return Err(crate::Invalid::Shape(FROM_NUMBER_IS_GONE));
            }
            Self::Withdrawals { span, .. } => {
                let tag = span.after.and_then(|after| after.0.tag);
                Q::Past(PastQuery::TaggedWithdrawals { tag, span: span.into() })
            }
            Self::Admin(ref query) => Q::Admin(query.clone().into()),
        })
    }

    fn describe(query: &query::Query, catalog: &Catalog) -> Result<Self> {
        use query::Query as Q;
        Ok(match *query {
            Q::Fate { key } => Self::Fate { key: Key(key) },
            Q::Markets | Q::FullMarkets => Self::Markets {},
            Q::Book { market, depth } => Self::Book { market: catalog.symbol(market)?, depth: Some(depth) },
            Q::Account { account } | Q::FullAccount { account } => Self::Account { account: account.0 },
            Q::Fees { account } => Self::Fees { account: account.0 },
            Q::Margin { account } => Self::Margin { account: account.0 },
            Q::OpenOrders { account, after }
            | Q::LabelledOrders { account, after }
            | Q::FullOpenOrders { account, after }
            | Q::WorkingOrders { account, after }
            | Q::FullWorkingOrders { account, after } => {
                Self::OpenOrders { account: account.0, after: after.map(Into::into) }
            }
            Q::Fills { account, from } => Self::Fills { account: account.0, from: from.0 },
            Q::Stops { account, after } => Self::Stops { account: account.0, after: after.map(Into::into) },
            Q::Share => Self::Share {},
            Q::Usage => Self::Usage {},
            Q::Header { height } => Self::Header { height: height.map(|height| height.0) },
            Q::Block { height } => Self::Block { height: height.0 },
            Q::Audit => Self::Audit {},
            Q::Policy => Self::Policy {},
            Q::Status => Self::Status {},
            Q::Risk => Self::Risk {},
            Q::Signers => Self::Signers {},
            Q::Accounts { after } => Self::Accounts { after: after.map(|account| account.0) },
            Q::Grants { account, after } => Self::Grants { account: account.0, after: after.map(|it| it.0) },
            Q::OwnGrants { after } => Self::OwnGrants { after: after.map(|it| it.0) },
            Q::Details { key } => Self::Details { key: Key(key) },
            Q::Market(query) => describe_query(query, catalog)?,
            Q::Past(PastQuery::Certificate { sender, key }) => {
                Self::Certificate { key: Key(key), sender: sender.map(|sender| sender.0) }
            }
            Q::Past(
                PastQuery::OrderStates { .. }
                | PastQuery::FullOrders {
                    which: Which::Labelled { .. } | Which::Named(_) | Which::Fenced { .. },
                    ..
                }
                | PastQuery::OrderChanges { .. }
                | PastQuery::Marks { .. }
                | PastQuery::FullCertificate { .. }
                | PastQuery::LabelledFills { .. }
                | PastQuery::Withdrawals { .. }
                | PastQuery::OperatorBlocks { .. }
                | PastQuery::KeyBlocks { .. },
            ) => return Err(crate::Invalid::Shape("only the binary protocol has this query")),
            Q::Past(PastQuery::Certificates { height }) => Self::Certificates { height: height.0 },
            Q::Past(PastQuery::Fills { account, span }) => {
                Self::FillHistory { account: account.0, span: span.into() }
            }
            Q::Past(
                PastQuery::Orders { account, span }
                | PastQuery::LabelledOrders { account, span }
                | PastQuery::FullOrders { account, which: Which::All, span },
            ) => Self::OrderHistory { account: account.0, span: span.into() },
            Q::Past(PastQuery::Ledger { account, lines, span }) => {
                Self::Ledger { account: account.0, lines: lines.into(), span: span.into() }
            }
            Q::Past(PastQuery::TaggedWithdrawals { tag, span }) => {
                let after = span.after.map(|cursor| crate::Cursor(TaggedCursor { cursor, tag }));
                Self::Withdrawals { from_number: 0, span: Span { after, ..span.into() } }
            }
            Q::Admin(ref query) => Self::Admin(query.clone().into()),
        })
    }
}

impl Topic {
    pub fn resolve(&self, catalog: &Catalog) -> Result<client::Topic> {
        use client::Topic as T;
        Ok(match self {
            Self::Headers {} => T::Headers,
            Self::Blocks {} => T::Blocks,
            Self::Tickers { market } => T::FullTickers(resolve_any(market, catalog)?),
            Self::Book { market } => T::Book(catalog.id(market)?),
            Self::Depth { market, levels, interval_ms } => {
                let (levels, interval_ms) = (levels.unwrap_or(20), interval_ms.unwrap_or(100));
                let depth = client::Depth { market: catalog.id(market)?, levels, interval_ms };
                depth.is_offered().then_some(T::Depth(depth)).ok_or(Invalid::Shape(client::Depth::CHOICES))?
            }
            Self::Trades { market } => T::Trades(catalog.id(market)?),
            Self::Fills { account } => T::Fills(AccountId(*account)),
            Self::Margin { account } => T::Margin(AccountId(*account)),
            Self::Account { account } => T::Account(AccountId(*account)),
        })
    }

    fn describe(topic: client::Topic, catalog: &Catalog) -> Result<Self> {
        use client::Topic as T;
        Ok(match topic {
            T::Headers => Self::Headers {},
            T::Blocks => Self::Blocks {},
            T::Tickers(market) | T::FullTickers(market) => {
                Self::Tickers { market: describe_any(market, catalog)? }
            }
            T::Book(market) => Self::Book { market: catalog.symbol(market)? },
            T::Depth(depth) if !depth.is_offered() => return Err(Invalid::Shape(client::Depth::CHOICES)),
            T::Depth(client::Depth { market, levels, interval_ms }) => Self::Depth {
                market: catalog.symbol(market)?,
                levels: Some(levels),
                interval_ms: Some(interval_ms),
            },
            T::Trades(market) => Self::Trades { market: catalog.symbol(market)? },
            T::Fills(account) => Self::Fills { account: account.0 },
            T::Margin(account) => Self::Margin { account: account.0 },
            T::Account(account) => Self::Account { account: account.0 },
        })
    }
}
