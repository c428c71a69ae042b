//! The JSON form of the client protocol. Its types mirror those of [`tidewater_types::client`], with
//! symbols for markets and decimal strings for prices, sizes and money.
//!
//! `describe` makes the JSON form of a binary value, and `resolve` goes the other way. Both need a
//! [`Catalog`](tidewater_types::units::Catalog) of the markets that the value names.
//!
//! A variant named `Unknown` is how the command line shows what is [newer](tidewater_types::later) than itself. No
//! gateway sends one, so `skip_deserializing` keeps it out of the OpenAPI document.

mod action;
mod admin;
mod answer;
mod certificate;
mod details;
mod fees;
mod grants;
mod link;
mod margin;
mod market;
mod names;
mod operators;
mod orders;
mod outcome;
mod past;
mod problem;
mod record;
mod reply;
mod request;
mod risk;
mod stops;
mod text;
mod usage;

pub use action::{Action, Budgets, MarketSpec};
pub use admin::{Activity, Admin, AdminAnswer, AdminQuery};
pub use answer::{Account, AccountSummary, Answer, Book, Level, Market, OpenOrder};
pub use certificate::{Certificate, KeyCertificate};
pub use details::{Details, RefusedPrice};
pub use fees::FeeRates;
pub use grants::{Breach, Budget, Close, FullGrant};
pub use margin::{Margin, Tier};
pub use market::{Candle, FundingRateRow, Period, Ticker, TradeRow};
pub use names::{Class, OnBreach, Rejection, Role, SelfTrade, Side, TimeInForce, TriggerKind};
pub use operators::{OperatorKey, Proposal};
pub use orders::{Label, Ladder, Limits, Order, Protection, Quote};
pub use outcome::{Effect, Fate, Outcome, Verdict};
pub use past::{Cursor, FillRow, LedgerRow, Lines, OrderRow, OrderState, Page, Span};
pub use problem::{Problem, ProblemCode};
pub use record::{Block, Fill, Header, OrderName, Record};
pub use reply::{Reply, Update};
pub use request::{Query, Request, Topic};
pub use risk::{BalanceCause, MarketRisk, Status, Terms};
pub use stops::{Trigger, WaitingStop};
pub use text::{Decimal, Hex, Key};
use tidewater_types::client::MAX_REQUEST_BYTES;
use tidewater_types::units::UnitError;
pub use usage::{ClassUsage, Usage};

/// Why a value has no counterpart in the other form.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    #[error(transparent)]
    Unit(#[from] UnitError),
    /// Why each of the oracle's prices can't be read.
    #[error("{}", .0.iter().map(UnitError::to_string).collect::<Vec<_>>().join("; "))]
    Prices(Vec<UnitError>),
    #[error("{0}")]
    Shape(&'static str),
    #[error("the message is over {MAX_REQUEST_BYTES} bytes in its binary form")]
    TooLong,
}

impl Invalid {
    /// Whether a newer catalog could help.
    pub fn is_unknown_market(&self) -> bool {
        matches!(self, Self::Unit(UnitError::UnknownMarket(_)))
    }
}

type Result<T, E = Invalid> = std::result::Result<T, E>;

/// Translates each of `items`, stopping at the first error.
fn each<T, U, E: Into<Invalid>>(
    items: impl IntoIterator<Item = T>,
    translate: impl FnMut(T) -> Result<U, E>,
) -> Result<Vec<U>> {
    items.into_iter().map(translate).collect::<Result<_, E>>().map_err(Into::into)
}
