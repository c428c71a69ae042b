//! The answers to queries.

use serde::{Deserialize, Serialize};
use tidewater_types::label::LabelledOrder;
use tidewater_types::query::past::PastAnswer;
use tidewater_types::query::{self, AccountView, BookView, FullMarket, MarketView, PositionView};
use tidewater_types::units::Catalog;
use tidewater_types::{Height, Price, SenderId, venue};
use utoipa::ToSchema;

use crate::{
    AdminAnswer, Block, Budgets, Candle, Certificate, Decimal, Details, Fate, Fill, FillRow, Header,
    KeyCertificate, Label, LedgerRow, MarketRisk, MarketSpec, OrderName, OrderRow, Page, Problem, Result,
    Side, Status, Ticker, TradeRow, each,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Answer {
    Fate {
        fate: Fate,
    },
    Markets {
        markets: Vec<Market>,
    },
    Book {
        book: Book,
    },
    Account {
        account: Account,
    },
    Fees {
        fees: Option<crate::FeeRates>,
    },
    Margin {
        margin: crate::Margin,
    },
    /// One page, in order of name. Ask again after the last while `more`.
    OpenOrders {
        orders: Vec<OpenOrder>,
        more: bool,
    },
    /// Likewise.
    Stops {
        stops: Vec<crate::WaitingStop>,
        more: bool,
    },
    /// Whole blocks' fills. Ask again from `next`.
    Fills {
        fills: Vec<FillAt>,
        next: u64,
    },
    Share {
        share: Share,
    },
    Header {
        header: Header,
    },
    Block {
        block: Block,
    },
    Audit {
        audit: Audit,
    },
    Policy {
        policy: Policy,
    },
    Error {
        error: Problem,
    },
    Status {
        status: Status,
    },
    Risk {
        risk: Vec<MarketRisk>,
    },
    Admin(AdminAnswer),
    FillHistory {
        fill_history: Page<FillRow>,
    },
    OrderHistory {
        order_history: Page<OrderRow>,
    },
    Ledger {
        ledger: Page<LedgerRow>,
    },
    Certificate {
        certificate: KeyCertificate,
    },
    Certificates {
        certificates: Vec<Certificate>,
    },
    Tickers {
        height: u64,
        time_ms: u64,
        tickers: Vec<Ticker>,
    },
    /// One candle for the last 24 hours, of each market that has traded in them.
    Days {
        days: Vec<Candle>,
    },
    Trades {
        trades: Page<TradeRow>,
    },
    FundingRates {
        funding_rates: Page<crate::FundingRateRow>,
    },
    Candles {
        candles: Vec<Candle>,
    },
    /// One page, in order of number. Ask again after the last while `more`.
    Accounts {
        accounts: Vec<AccountSummary>,
        more: bool,
    },
    /// One page, in order of account and agent. Ask again after the last while `more`.
    Grants {
        height: u64,
        grants: Vec<crate::FullGrant>,
        more: bool,
    },
    Signers {
        signers: Vec<crate::link::Signer>,
    },
    Usage {
        usage: crate::Usage,
    },
    Details {
        details: Details,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Market {
    /// Its number in the binary protocol.
    pub id: u16,
    pub spec: MarketSpec,
    pub mark: Decimal,
    /// The market is halted or delisted.
    pub halted: bool,
    /// The market is closed for good. An audit leaves this out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub delisted: Option<bool>,
    /// It takes only orders that close. An audit leaves this out, and the tiers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reduce_only: Option<bool>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tiers: Option<Vec<crate::Tier>>,
    /// The oracle's price is too old, so the market takes cancels only.
    pub stale: bool,
    pub open_interest: Decimal,
}

/// Levels from the best price outwards. It holds all of block `height`, and may hold cancels of the next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Book {
    pub market: String,
    pub height: u64,
    pub bids: Vec<Level>,
    pub asks: Vec<Level>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Level {
    pub price: Decimal,
    pub size: Decimal,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Account {
    pub id: u32,
    pub owner: u32,
    pub height: u64,
    /// Deposits less withdrawals, with realised profit, fees and funding.
    pub balance: Decimal,
    /// The balance with open profit at the marks.
    pub equity: Decimal,
    pub initial_margin: Decimal,
    pub maintenance_margin: Decimal,
    pub open_orders: u32,
    pub positions: Vec<Position>,
    pub grants: Vec<Grant>,
}

/// `size` and `cost` are negative for a short.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Position {
    pub market: String,
    pub size: Decimal,
    pub cost: Decimal,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Grant {
    pub agent: u32,
    /// Empty for all markets.
    pub markets: Vec<String>,
    pub expires_ms: Option<u64>,
    /// The agent cannot trade, but may cancel any order, close positions and revoke other agents. Left out if false.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub supervisor: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OpenOrder {
    pub order: OrderName,
    pub market: String,
    pub side: Side,
    pub price: Decimal,
    pub remaining: Decimal,
    pub reduce_only: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub label: Option<Label>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountSummary {
    pub id: u32,
    pub balance: Decimal,
    pub equity: Decimal,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FillAt {
    pub height: u64,
    pub fill: Fill,
}

/// The holder's current share of each class, in messages a second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Share {
    pub exit: u32,
    pub cancel: u32,
    pub make: u32,
    pub take: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Policy {
    /// Messages admitted per second by the whole venue.
    pub capacity: u32,
    pub budgets: Budgets,
    /// Holders whose weight is not 1.
    pub weights: Vec<Weight>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Weight {
    pub holder: u32,
    pub weight: u32,
}

/// All money at one instant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Audit {
    pub height: u64,
    pub fees: Decimal,
    pub insurance: Decimal,
    pub markets: Vec<Market>,
    /// By account number.
    pub accounts: Vec<Holdings>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Holdings {
    pub balance: Decimal,
    pub positions: Vec<Position>,
}

impl Answer {
    pub fn describe(answer: &query::Answer, catalog: &Catalog) -> Result<Self> {
        use query::Answer as A;
        Ok(match answer {
            A::Fate(fate) => Self::Fate { fate: Fate::describe(*fate, catalog)? },
            A::Markets(markets) => Self::Markets { markets: markets.iter().map(Market::from).collect() },
            A::FullMarkets(markets) => Self::Markets { markets: markets.iter().map(Market::from).collect() },
            A::Stops { stops, more, .. } => Self::Stops {
                stops: each(stops, |it| crate::WaitingStop::describe(it, catalog))?,
                more: *more,
            },
            A::Book(book) => Self::Book { book: Book::describe(book, catalog)? },
            A::Account(account) => Self::Account { account: Account::describe(account, &[], catalog)? },
            A::FullAccount(it) => {
                Self::Account { account: Account::describe(&it.view, &it.supervisors, catalog)? }
            }
            A::OpenOrders { orders, more } => Self::OpenOrders {
                orders: each(orders, |open| OpenOrder::describe(open, catalog))?,
                more: *more,
            },
            A::Fills { fills, next } => {
                let describe = |(height, fill): &(Height, _)| {
                    Fill::describe(fill, catalog).map(|fill| FillAt { height: height.0, fill })
                };
                Self::Fills { fills: each(fills, describe)?, next: next.0 }
            }
            &A::Share([exit, cancel, make, take]) => {
                Self::Share { share: Share { exit, cancel, make, take } }
            }
            A::Past(PastAnswer::Fills(page)) => {
                Self::FillHistory { fill_history: Page::describe(page, catalog, FillRow::describe)? }
            }
            A::LabelledOrders { orders, more, .. }
            | A::WorkingOrders { orders, more, .. }
            | A::FullWorkingOrders { orders, more, .. } => Self::OpenOrders {
                orders: each(orders, |it| OpenOrder::describe_full(it, None, catalog))?,
                more: *more,
            },
            A::FullOpenOrders { orders, more, .. } => Self::OpenOrders {
                orders: each(orders, |it| OpenOrder::describe_full(&it.order, it.expires, catalog))?,
                more: *more,
            },
            A::Accounts { accounts, more } => {
                let summary = |it: &query::AccountSummary| AccountSummary {
                    id: it.id.0,
                    balance: it.balance.into(),
                    equity: it.equity.into(),
                };
                Self::Accounts { accounts: accounts.iter().map(summary).collect(), more: *more }
            }
            A::Grants { height, grants, more } => Self::Grants {
                height: height.0,
                grants: each(grants, |it| crate::FullGrant::describe(it, catalog))?,
                more: *more,
            },
            A::Signers(signers) => Self::Signers { signers: signers.iter().map(|&it| it.into()).collect() },
            &A::Usage(usage) => Self::Usage { usage: usage.into() },
            A::Details(details) => Self::Details { details: Details::describe(details, catalog)? },
            A::Past(PastAnswer::Orders(page)) => {
                let page = page.clone().map(|order| (order, None, None, None));
                Self::OrderHistory { order_history: Page::describe(&page, catalog, OrderRow::describe)? }
            }
            A::Past(PastAnswer::LabelledOrders(page)) => {
                let page = page.clone().map(|(order, label)| (order, label, None, None));
                Self::OrderHistory { order_history: Page::describe(&page, catalog, OrderRow::describe)? }
            }
            A::Past(PastAnswer::FullOrders(page)) => {
                let page = page.clone().map(|it| (it.order, it.label, it.trigger, it.expires));
                Self::OrderHistory { order_history: Page::describe(&page, catalog, OrderRow::describe)? }
            }
            A::Fees(fees) => Self::Fees { fees: fees.map(Into::into) },
            A::Margin(view) => Self::Margin { margin: crate::Margin::describe(view, catalog)? },
            A::Past(
                PastAnswer::OrderStates(_)
                | PastAnswer::OrderNames(_)
                | PastAnswer::Marks(_)
                | PastAnswer::FullCertificate { .. }
                | PastAnswer::LabelledFills(_)
                | PastAnswer::Blocks(_),
            ) => {
                return Err(crate::Invalid::Shape("only the binary protocol has this answer"));
            }
            A::Past(PastAnswer::Ledger(page)) => {
                Self::Ledger { ledger: Page::describe(page, catalog, LedgerRow::describe)? }
            }
            A::Past(PastAnswer::TaggedWithdrawals(page)) => {
                Self::Ledger { ledger: Page::describe(page, catalog, LedgerRow::describe_tagged)? }
            }
            A::Past(PastAnswer::Certificate(it)) => Self::Certificate { certificate: it.into() },
            A::Past(PastAnswer::Certificates(all)) => {
                Self::Certificates { certificates: all.iter().map(Into::into).collect() }
            }
            A::Market(answer) => crate::market::describe_answer(answer, catalog)?,
            A::Header(header) => Self::Header { header: header.into() },
            A::Block(block) => Self::Block { block: Block::describe(block, catalog)? },
            A::Audit(audit) => Self::Audit { audit: Audit::describe(audit, catalog)? },
            A::Policy(policy) => {
                let weights =
                    policy.weights.iter().map(|&(holder, weight)| Weight { holder: holder.0, weight });
                let budgets = policy.budgets.into();
                Self::Policy {
                    policy: Policy { capacity: policy.capacity, budgets, weights: weights.collect() },
                }
            }
            A::Status(status) => Self::Status { status: Status::describe(status, catalog)? },
            A::Admin(answer) => Self::Admin(AdminAnswer::describe(answer, catalog)?),
            A::Risk(risk) => Self::Risk { risk: each(risk, |risk| MarketRisk::describe(risk, catalog))? },
            A::Error(error) => Self::Error { error: (*error).into() },
        })
    }
}

impl From<&FullMarket> for Market {
    fn from(FullMarket { view, delisted, reduce_only, tiers }: &FullMarket) -> Self {
        let tiers = Some(crate::Tier::describe(tiers, &view.spec));
        Self { delisted: Some(*delisted), reduce_only: Some(*reduce_only), tiers, ..view.into() }
    }
}

impl From<&MarketView> for Market {
    fn from(view: &MarketView) -> Self {
        Self {
            id: view.id.0,
            spec: MarketSpec::describe(&view.spec),
            mark: Decimal(view.spec.format_price(view.mark)),
            halted: view.halted,
            delisted: None,
            reduce_only: None,
            tiers: None,
            stale: view.stale,
            open_interest: Decimal(view.spec.format_lots(view.open_interest)),
        }
    }
}

impl Level {
    pub(crate) fn describe(&(price, lots): &(Price, u64), spec: &venue::MarketSpec) -> Self {
        Self { price: Decimal(spec.format_price(price)), size: Decimal(spec.format_lots(lots)) }
    }
}

impl Book {
    pub fn describe(book: &BookView, catalog: &Catalog) -> Result<Self> {
        let spec = catalog.spec(book.market)?;
        let level = |level| Level::describe(level, spec);
        Ok(Self {
            market: spec.symbol.clone(),
            height: book.height.0,
            bids: book.bids.iter().map(level).collect(),
            asks: book.asks.iter().map(level).collect(),
        })
    }

    pub(crate) fn resolve(&self, catalog: &Catalog) -> Result<BookView> {
        let market = catalog.id(&self.market)?;
        let spec = catalog.spec(market)?;
        let level = |level: &Level| -> Result<_> {
            Ok((spec.parse_price(&level.price.0)?, spec.parse_lots(&level.size.0)?))
        };
        let (bids, asks) = (each(&self.bids, level)?, each(&self.asks, level)?);
        Ok(BookView { market, height: Height(self.height), bids, asks })
    }
}

impl Account {
    pub fn describe(view: &AccountView, supervisors: &[SenderId], catalog: &Catalog) -> Result<Self> {
        let grant = |grant: &query::GrantView| -> Result<_> {
            let markets = each(&grant.markets, |&market| catalog.symbol(market))?;
            Ok(Grant {
                agent: grant.agent.0,
                markets,
                expires_ms: grant.expires,
                supervisor: supervisors.contains(&grant.agent),
            })
        };
        Ok(Self {
            id: view.id.0,
            owner: view.owner.0,
            height: view.height.0,
            balance: view.balance.into(),
            equity: view.equity.into(),
            initial_margin: view.initial_margin.into(),
            maintenance_margin: view.maintenance_margin.into(),
            open_orders: view.open_orders,
            positions: describe_positions(&view.positions, catalog)?,
            grants: each(&view.grants, grant)?,
        })
    }
}

fn describe_positions(positions: &[PositionView], catalog: &Catalog) -> Result<Vec<Position>> {
    each(positions, |position| {
        catalog.spec(position.market).map(|spec| Position {
            market: spec.symbol.clone(),
            size: Decimal(spec.format_lots(position.size)),
            cost: position.cost.into(),
        })
    })
}

impl OpenOrder {
    pub fn describe(open: &query::OpenOrder, catalog: &Catalog) -> Result<Self> {
        let spec = catalog.spec(open.market)?;
        Ok(Self {
            order: open.order.into(),
            market: spec.symbol.clone(),
            side: open.side.into(),
            price: Decimal(spec.format_price(open.price)),
            remaining: Decimal(spec.format_lots(open.remaining.0)),
            reduce_only: open.reduce_only,
            label: None,
            expires_ms: None,
        })
    }

    fn describe_full(it: &LabelledOrder, expires_ms: Option<u64>, catalog: &Catalog) -> Result<Self> {
        Ok(Self { label: it.label.map(Label), expires_ms, ..Self::describe(&it.open, catalog)? })
    }
}

impl Audit {
    fn describe(audit: &query::Audit, catalog: &Catalog) -> Result<Self> {
        let accounts = each(&audit.accounts, |(balance, positions)| {
            describe_positions(positions, catalog)
                .map(|positions| Holdings { balance: (*balance).into(), positions })
        })?;
        Ok(Self {
            height: audit.height.0,
            fees: audit.fees.into(),
            insurance: audit.insurance.into(),
            markets: audit.markets.iter().map(Market::from).collect(),
            accounts,
        })
    }
}
