//! The HTTP routes that need no login.

use std::sync::Arc;

use serde::Deserialize;
use tidewater_json::{Period, Query, Span};
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::Api;
use crate::extract::{Anybody, Params};
use crate::http::{Answered, ask};
use crate::openapi::Answers;

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new()
        .routes(routes!(markets))
        .routes(routes!(book))
        .routes(routes!(status))
        .routes(routes!(risk))
        .routes(routes!(newest_header))
        .routes(routes!(header))
        .routes(routes!(tickers))
        .routes(routes!(days))
        .routes(routes!(trades))
        .routes(routes!(candles))
        .routes(routes!(funding_rates))
}

/// Every market
#[utoipa::path(get, path = "/v1/markets", security((), ("token" = [])), responses(Answers))]
async fn markets(Anybody(caller): Anybody, _: Params<()>) -> Answered {
    ask(caller, Query::Markets {}).await
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct Depth {
    /// Levels on each side. The default is 20.
    depth: Option<u16>,
}

/// A market's book
#[utoipa::path(get, path = "/v1/markets/{market}/book", params(("market" = String, Path), Depth), security((), ("token" = [])), responses(Answers))]
async fn book(Anybody(caller): Anybody, Params(market, Depth { depth }): Params<String, Depth>) -> Answered {
    ask(caller, Query::Book { market, depth }).await
}

/// Whether an order can run now, and if not, why
#[utoipa::path(get, path = "/v1/status", security((), ("token" = [])), responses(Answers))]
async fn status(Anybody(caller): Anybody, _: Params<()>) -> Answered {
    ask(caller, Query::Status {}).await
}

/// Each market's funding rate and limits
#[utoipa::path(get, path = "/v1/risk", security((), ("token" = [])), responses(Answers))]
async fn risk(Anybody(caller): Anybody, _: Params<()>) -> Answered {
    ask(caller, Query::Risk {}).await
}

/// The newest block's header
#[utoipa::path(get, path = "/v1/blocks/newest", security((), ("token" = [])), responses(Answers))]
async fn newest_header(Anybody(caller): Anybody, _: Params<()>) -> Answered {
    ask(caller, Query::Header { height: None }).await
}

/// A kept block's header, with its hashes
#[utoipa::path(get, path = "/v1/blocks/{height}", params(("height" = u64, Path)), security((), ("token" = [])), responses(Answers))]
async fn header(Anybody(caller): Anybody, Params(height, _): Params<u64>) -> Answered {
    ask(caller, Query::Header { height: Some(height) }).await
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct Which {
    /// A symbol. All markets if left out.
    market: Option<String>,
}

/// The mark, best prices, funding, open interest and halts
#[utoipa::path(get, path = "/v1/tickers", params(Which), security((), ("token" = [])), responses(Answers))]
async fn tickers(Anybody(caller): Anybody, Params((), Which { market }): Params<(), Which>) -> Answered {
    ask(caller, Query::Tickers { market }).await
}

/// The prices and volume of the last 24 hours
#[utoipa::path(get, path = "/v1/days", params(Which), security((), ("token" = [])), responses(Answers))]
async fn days(Anybody(caller): Anybody, Params((), Which { market }): Params<(), Which>) -> Answered {
    ask(caller, Query::Days { market }).await
}

/// A market's trades, the newest first unless `newest_first` is false
#[utoipa::path(get, path = "/v1/markets/{market}/trades", params(("market" = String, Path), Span), security((), ("token" = [])), responses(Answers))]
async fn trades(Anybody(caller): Anybody, Params(market, span): Params<String, Span>) -> Answered {
    ask(caller, Query::Trades { market, span }).await
}

/// The funding rates that a market has charged, the newest first unless `newest_first` is false
#[utoipa::path(get, path = "/v1/markets/{market}/funding", params(("market" = String, Path), Span), security((), ("token" = [])), responses(Answers))]
async fn funding_rates(Anybody(caller): Anybody, Params(market, span): Params<String, Span>) -> Answered {
    ask(caller, Query::FundingRates { market, span }).await
}

/// A market's candles
#[utoipa::path(get, path = "/v1/markets/{market}/candles", params(("market" = String, Path), Period), security((), ("token" = [])), responses(Answers))]
async fn candles(Anybody(caller): Anybody, Params(market, period): Params<String, Period>) -> Answered {
    ask(caller, Query::Candles { market, period }).await
}
