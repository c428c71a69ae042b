//! Pages of an account's past, and of the venue's withdrawals.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidewater_types::balance::{BalanceChange, FillKind};
use tidewater_types::label::Label;
use tidewater_types::query::past::{self, OrderStatus, PastFill, PastOrder, Row};
use tidewater_types::stops::Trigger;
use tidewater_types::units::Catalog;
use utoipa::{IntoParams, ToSchema};

use crate::record::Removal;
use crate::text::parse_string;
use crate::{BalanceCause, Decimal, Order, OrderName, Rejection, Result, Side, each};

/// Names a row, alike at every gateway. Among withdrawals it has a third part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ToSchema)]
#[schema(value_type = String, pattern = "^[0-9]+-[0-9]+(-[0-9a-f]{8})?$", example = "1042-17")]
pub struct Cursor(pub past::TaggedCursor);

impl Serialize for Cursor {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

impl<'de> Deserialize<'de> for Cursor {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        parse_string(deserializer, &"a cursor such as \"1042-17\"", |text| text.parse().ok().map(Self))
    }
}

/// Which rows to put on a page.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Span {
    /// Rows from this time on, by the venue's clock.
    pub since_ms: Option<u64>,
    /// Rows before this time.
    pub until_ms: Option<u64>,
    /// The cursor of the last row of the page before.
    pub after: Option<Cursor>,
    pub newest_first: Option<bool>,
    /// 100 if left out, and 1,000 at most.
    pub limit: Option<u32>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Lines {
    /// These add up to the balance.
    #[default]
    All,
    Funding,
    /// All but fills and funding.
    Transfers,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Page<T: ToSchema> {
    pub rows: Vec<T>,
    /// Ask again after the last row's cursor. A page may be short and still have more.
    pub more: bool,
    /// The span reaches into blocks that were not kept, so rows may be missing.
    pub incomplete: bool,
}

/// One account's side of a fill.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FillRow {
    /// Also the trade's id, which both sides share.
    pub cursor: Cursor,
    pub time_ms: u64,
    pub market: String,
    pub side: Side,
    pub price: Decimal,
    pub size: Decimal,
    pub maker: bool,
    /// `trade`, `liquidation`, `deleveraging` or `settlement`.
    pub kind: String,
    pub order: Option<OrderName>,
    pub fee: Decimal,
    /// Realised, before the fee. Null in a block of the first rules.
    pub profit: Option<Decimal>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OrderRow {
    pub cursor: Cursor,
    pub time_ms: u64,
    pub name: OrderName,
    /// Null if it named a market that does not exist.
    pub order: Option<Order>,
    pub filled: Decimal,
    pub status: OrderState,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum OrderState {
    /// A stop that has yet to fire.
    Waiting,
    Open,
    Filled,
    Cancelled,
    Removed {
        cause: Removal,
    },
    /// What it could not fill at once was not to rest.
    Lapsed,
    Rejected {
        reason: Rejection,
    },
    #[serde(skip_deserializing)]
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LedgerRow {
    pub cursor: Cursor,
    pub time_ms: u64,
    pub account: u32,
    /// Negative if the account paid.
    pub amount: Decimal,
    /// After the change.
    pub balance: Decimal,
    pub cause: BalanceCause,
}

impl From<Span> for past::Span {
    fn from(span: Span) -> Self {
        Self {
            since: span.since_ms,
            until: span.until_ms,
            after: span.after.map(|it| it.0.cursor),
            newest_first: span.newest_first.unwrap_or(false),
            limit: span.limit.map_or(Self::default().limit, |limit| limit.min(past::MOST_ROWS.into()) as u16),
        }
    }
}

impl From<past::Span> for Span {
    fn from(span: past::Span) -> Self {
        Self {
            since_ms: span.since,
            until_ms: span.until,
            after: span.after.map(|cursor| Cursor(cursor.into())),
            newest_first: Some(span.newest_first),
            limit: Some(span.limit.into()),
        }
    }
}

impl From<Lines> for past::Lines {
    fn from(lines: Lines) -> Self {
        [Self::All, Self::Funding, Self::Transfers][lines as usize]
    }
}

impl From<past::Lines> for Lines {
    fn from(lines: past::Lines) -> Self {
        [Self::All, Self::Funding, Self::Transfers][lines as usize]
    }
}

impl<T: ToSchema> Page<T> {
    pub(crate) fn describe<U>(
        page: &past::Page<U>,
        catalog: &Catalog,
        describe: fn(&Row<U>, &Catalog) -> Result<T>,
    ) -> Result<Self> {
        Ok(Self {
            rows: each(&page.rows, |row| describe(row, catalog))?,
            more: page.more,
            incomplete: page.incomplete,
        })
    }
}

impl FillRow {
    pub(crate) fn describe(
        &Row { cursor, time, item: fill }: &Row<PastFill>,
        catalog: &Catalog,
    ) -> Result<Self> {
        let spec = catalog.spec(fill.market)?;
        Ok(Self {
            cursor: Cursor(cursor.into()),
            time_ms: time,
            market: spec.symbol.clone(),
            side: fill.side.into(),
            price: Decimal(spec.format_price(fill.price)),
            size: Decimal(spec.format_lots(fill.size.0)),
            maker: fill.is_maker,
            kind: FillKind::name(fill.kind).into(),
            order: fill.order.map(Into::into),
            fee: fill.fee.into(),
            profit: fill.realised.map(|realised| realised.profit.into()),
        })
    }
}

impl From<OrderStatus> for OrderState {
    fn from(status: OrderStatus) -> Self {
        match status {
            OrderStatus::Waiting(_) => Self::Waiting,
            OrderStatus::Open => Self::Open,
            OrderStatus::Filled => Self::Filled,
            OrderStatus::Cancelled => Self::Cancelled,
            OrderStatus::Removed(cause) => Self::Removed { cause: cause.into() },
            OrderStatus::Lapsed => Self::Lapsed,
            OrderStatus::Unknown(_) => Self::Unknown,
            OrderStatus::Rejected(reason) => Self::Rejected { reason: reason.into() },
        }
    }
}

/// The last is its expiry.
type WithTerms = (PastOrder, Option<Label>, Option<Trigger>, Option<u64>);

impl OrderRow {
    pub(crate) fn describe(
        &Row { cursor, time, item: (item, label, trigger, expires_ms) }: &Row<WithTerms>,
        catalog: &Catalog,
    ) -> Result<Self> {
        let (order, filled) = match (catalog.spec(item.order.market), item.status) {
            (Err(_), OrderStatus::Rejected(reason))
                if catalog.is_current || reason == tidewater_types::Rejection::UnknownMarket =>
            {
                (None, "0".into())
            }
            (spec, _) => {
                let order = Order::describe_with(&item.order, trigger, label, catalog)?;
                (Some(Order { expires_ms, ..order }), spec?.format_lots(item.filled.0))
            }
        };
        Ok(Self {
            cursor: Cursor(cursor.into()),
            time_ms: time,
            name: item.name.into(),
            order,
            filled: Decimal(filled),
            status: item.status.into(),
        })
    }
}

impl LedgerRow {
    pub(crate) fn describe_tagged(row: &Row<BalanceChange>, catalog: &Catalog) -> Result<Self> {
        Ok(Self { cursor: Cursor(row.tagged_cursor()), ..Self::describe(row, catalog)? })
    }

    pub(crate) fn describe(
        &Row { cursor, time, item }: &Row<BalanceChange>,
        catalog: &Catalog,
    ) -> Result<Self> {
        Ok(Self {
            cursor: Cursor(cursor.into()),
            time_ms: time,
            account: item.account.0,
            amount: item.amount.into(),
            balance: item.balance.into(),
            cause: BalanceCause::describe(item.cause, catalog)?,
        })
    }
}
