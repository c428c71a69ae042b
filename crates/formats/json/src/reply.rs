//! What a gateway sends over WebSocket.

use serde::{Deserialize, Serialize};
use tidewater_types::client::{self, Topic};
use tidewater_types::units::Catalog;
use tidewater_types::venue::{Identity, MarketSpec};
use tidewater_types::{self as wire, FollowerId, GatewayId, Height, HolderId, NodeId, Price};
use tidewater_types::{PublicKey, ReplicaId, SenderId, query};
use utoipa::ToSchema;

use crate::market::BINARY_ONLY;
use crate::{
    Answer, Block, Book, Decimal, FillRow, Header, Hex, Invalid, Margin, Problem, Record, Result, Side,
    Ticker, Verdict, each,
};

const ONE_WAY: Invalid = Invalid::Shape("this reply has no translation back to the binary form");

/// One WebSocket text message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Reply {
    /// The first message of a connection.
    Hello {
        version: u16,
        gateway: u16,
        challenge: Hex,
        time_ms: u64,
        height: u64,
    },
    LoggedIn {
        public_key: Hex,
        sender: u32,
        holder: u32,
    },
    LoginFailed {
        public_key: Hex,
        reason: String,
    },
    /// About the submit `id`, which arrived when the gateway had published block `arrived`.
    Copy {
        id: u32,
        arrived: u64,
        verdict: Verdict,
    },
    Answer {
        id: u32,
        answer: Answer,
    },
    /// All that block `height` holds for the subscription `id`.
    Feed {
        id: u32,
        height: u64,
        update: Update,
    },
    /// The subscription is over. Resume it from `next`, which is null if it never began.
    FeedEnded {
        id: u32,
        next: Option<u64>,
        error: Problem,
    },
    Pong {
        id: u32,
        time_ms: u64,
        height: u64,
        /// The gateway is cut off or slow. Prefer one that does not say so.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        ailing: bool,
    },
    /// A message was too malformed to be answered in its own terms. It did nothing.
    Error {
        error: Problem,
    },
    /// The gateway is closing the connection.
    Goodbye {
        reason: String,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Update {
    Header {
        source: Source,
        header: Header,
    },
    Block {
        source: Source,
        block: Block,
    },
    BookSnapshot {
        book: Book,
    },
    /// The new size at each changed price. 0 means that the level is gone.
    Levels {
        market: String,
        levels: Vec<Quantity>,
    },
    /// Each trade's side is its taker's.
    Trades {
        market: String,
        trades: Vec<Quantity>,
    },
    Account {
        records: Vec<Record>,
    },
    Tickers {
        tickers: Vec<Ticker>,
    },
    Fills {
        fills: Vec<FillRow>,
    },
    Margin {
        margin: Margin,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Quantity {
    pub side: Side,
    pub price: Decimal,
    pub size: Decimal,
}

/// The node that computed a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Source {
    Replica(u8),
    Follower(u16),
}

impl Reply {
    /// A feed's levels and trades don't name their market, so they need their subscription's `topic`.
    pub fn describe(reply: &client::Reply, topic: Option<Topic>, catalog: &Catalog) -> Result<Self> {
        use client::Reply as R;
        Ok(match *reply {
            R::Hello { version, gateway, challenge, time, height } => Self::Hello {
                version,
                gateway: gateway.0,
                challenge: Hex(challenge),
                time_ms: time,
                height: height.0,
            },
            R::LoggedIn { public_key, identity: Identity { sender, holder } } => {
                Self::LoggedIn { public_key: Hex(public_key.0), sender: sender.0, holder: holder.0 }
            }
            R::LoginFailed { public_key, ref reason } => {
                Self::LoginFailed { public_key: Hex(public_key.0), reason: reason.clone() }
            }
            R::Copy { id, arrived, ref verdict } => {
                Self::Copy { id, arrived: arrived.0, verdict: Verdict::describe(verdict, catalog)? }
            }
            R::Answer { id, ref answer } => Self::Answer { id, answer: Answer::describe(answer, catalog)? },
            R::Feed { id, height, ref update } => {
                Self::Feed { id, height: height.0, update: Update::describe(update, topic, catalog)? }
            }
            R::FeedEnded { id, next, reason } => {
                Self::FeedEnded { id, next: (next.0 > 0).then_some(next.0), error: reason.into() }
            }
            R::Pong { id, time, height } | R::Ailing { id, time, height } => {
                Self::Pong { id, time_ms: time, height: height.0, ailing: matches!(reply, R::Ailing { .. }) }
            }
            R::Detail { .. } => return Err(Invalid::Shape("in JSON a detail is part of its outcome")),
            R::Goodbye { ref reason } => Self::Goodbye { reason: reason.clone() },
        })
    }

    /// The binary form of what a program needs to trade and follow the public feeds, so that it can treat
    /// both kinds of connection alike. Of the answers, those are fates, books and headers.
    pub fn resolve(self, catalog: &Catalog) -> Result<client::Reply> {
        use client::Reply as R;
        Ok(match self {
            Self::Hello { version, gateway, challenge, time_ms, height } => R::Hello {
                version,
                gateway: GatewayId(gateway),
                challenge: challenge.0,
                time: time_ms,
                height: Height(height),
            },
            Self::LoggedIn { public_key, sender, holder } => R::LoggedIn {
                public_key: PublicKey(public_key.0),
                identity: Identity { sender: SenderId(sender), holder: HolderId(holder) },
            },
            Self::LoginFailed { public_key, reason } => {
                R::LoginFailed { public_key: PublicKey(public_key.0), reason }
            }
            Self::Copy { id, arrived, verdict } => {
                R::Copy { id, arrived: Height(arrived), verdict: verdict.resolve(catalog)? }
            }
            Self::Answer { id, answer } => {
                let answer = match answer {
                    Answer::Fate { fate } => query::Answer::Fate(fate.resolve(catalog)?),
                    Answer::Book { book } => query::Answer::Book(book.resolve(catalog)?),
                    Answer::Header { header } => query::Answer::Header(header.into()),
                    Answer::Error { error } => query::Answer::Error(error.into_query_error()),
                    _ => return Err(ONE_WAY),
                };
                R::Answer { id, answer }
            }
            Self::Feed { id, height, update } => {
                R::Feed { id, height: Height(height), update: update.resolve(catalog)? }
            }
            Self::FeedEnded { id, next, error } => {
                R::FeedEnded { id, next: Height(next.unwrap_or(0)), reason: error.into_query_error() }
            }
            Self::Pong { id, time_ms, height, ailing: false } => {
                R::Pong { id, time: time_ms, height: Height(height) }
            }
            Self::Pong { id, time_ms, height, ailing: true } => {
                R::Ailing { id, time: time_ms, height: Height(height) }
            }
            Self::Goodbye { reason } => R::Goodbye { reason },
            Self::Error { .. } => return Err(ONE_WAY),
        })
    }
}

impl Update {
    pub fn describe(update: &client::Update, topic: Option<Topic>, catalog: &Catalog) -> Result<Self> {
        use client::Update as U;
        let spec = || match topic {
            Some(Topic::Book(market) | Topic::Trades(market)) => Ok(catalog.spec(market)?),
            _ => Err(Invalid::Shape("the update does not fit its topic")),
        };
        Ok(match update {
            U::Header { source, header } => {
                Self::Header { source: (*source).try_into()?, header: header.into() }
            }
            U::Block { source, block } => {
                Self::Block { source: (*source).try_into()?, block: Block::describe(block, catalog)? }
            }
            U::BookSnapshot(book) => Self::BookSnapshot { book: Book::describe(book, catalog)? },
            U::Levels(levels) => {
                let spec = spec()?;
                let levels =
                    levels.iter().map(|&(side, price, lots)| Quantity::describe(side, price, lots, spec));
                Self::Levels { market: spec.symbol.clone(), levels: levels.collect() }
            }
            U::Trades(trades) => {
                let spec = spec()?;
                let trades = trades
                    .iter()
                    .map(|&(side, price, size)| Quantity::describe(side, price, size.0.into(), spec));
                Self::Trades { market: spec.symbol.clone(), trades: trades.collect() }
            }
            U::Fills(fills) => Self::Fills { fills: each(fills, |it| FillRow::describe(it, catalog))? },
            U::Margin(view) => Self::Margin { margin: Margin::describe(view, catalog)? },
            U::Tickers(_) => return Err(BINARY_ONLY),
            U::FullTickers(tickers) => {
                Self::Tickers { tickers: each(tickers, |it| Ticker::describe(it, catalog))? }
            }
            U::Account(records) => {
                Self::Account { records: each(records, |record| Record::describe(record, catalog))? }
            }
        })
    }

    fn resolve(self, catalog: &Catalog) -> Result<client::Update> {
        use client::Update as U;
        Ok(match self {
            Self::Header { source, header } => U::Header { source: source.into(), header: header.into() },
            Self::BookSnapshot { book } => U::BookSnapshot(book.resolve(catalog)?),
            Self::Levels { market, levels } => {
                let spec = catalog.spec(catalog.id(&market)?)?;
                U::Levels(each(levels, |level| level.resolve(spec, |lots| lots))?.into())
            }
            Self::Trades { market, trades } => {
                let spec = catalog.spec(catalog.id(&market)?)?;
                U::Trades(each(trades, |trade| trade.resolve(spec, wire::Size))?.into())
            }
            Self::Block { .. }
            | Self::Account { .. }
            | Self::Fills { .. }
            | Self::Margin { .. }
            | Self::Tickers { .. } => return Err(ONE_WAY),
        })
    }
}

impl Quantity {
    fn describe(side: wire::Side, price: Price, lots: u64, spec: &MarketSpec) -> Self {
        Self {
            side: side.into(),
            price: Decimal(spec.format_price(price)),
            size: Decimal(spec.format_lots(lots)),
        }
    }

    fn resolve<L: TryFrom<i128>, S>(
        &self,
        spec: &MarketSpec,
        size: fn(L) -> S,
    ) -> Result<(wire::Side, Price, S)> {
        Ok((self.side.into(), spec.parse_price(&self.price.0)?, size(spec.parse_lots(&self.size.0)?)))
    }
}

impl TryFrom<NodeId> for Source {
    type Error = Invalid;

    fn try_from(node: NodeId) -> Result<Self> {
        match node {
            NodeId::Executor(replica) => Ok(Self::Replica(replica.0)),
            NodeId::Follower(follower) => Ok(Self::Follower(follower.0)),
            _ => Err(Invalid::Shape("only executors and followers make blocks")),
        }
    }
}

impl From<Source> for NodeId {
    fn from(source: Source) -> Self {
        match source {
            Source::Replica(replica) => Self::Executor(ReplicaId(replica)),
            Source::Follower(follower) => Self::Follower(FollowerId(follower)),
        }
    }
}
