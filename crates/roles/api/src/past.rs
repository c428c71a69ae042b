//! The HTTP routes that read the past.

use std::sync::Arc;

use tidewater_json::{Key, Lines, Query, Span};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::Api;
use crate::extract::{Caller, Params};
use crate::http::{Answered, ask};
use crate::openapi::Answers;

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new()
        .routes(routes!(fill_history))
        .routes(routes!(order_history))
        .routes(routes!(ledger))
        .routes(routes!(funding))
        .routes(routes!(transfers))
        .routes(routes!(withdrawals))
        .route("/v1/withdrawals/from/{number}", axum::routing::get(withdrawals_from))
        .routes(routes!(certificate))
        .routes(routes!(certificates))
}

/// An account's fills, with their fees and realised profit
#[utoipa::path(get, path = "/v1/accounts/{account}/history/fills", params(("account" = u32, Path), Span), responses(Answers))]
async fn fill_history(caller: Caller, Params(account, span): Params<u32, Span>) -> Answered {
    ask(caller, Query::FillHistory { account, span }).await
}

/// An account's orders, each with its status now
#[utoipa::path(get, path = "/v1/accounts/{account}/history/orders", params(("account" = u32, Path), Span), responses(Answers))]
async fn order_history(caller: Caller, Params(account, span): Params<u32, Span>) -> Answered {
    ask(caller, Query::OrderHistory { account, span }).await
}

/// Every change of an account's balance
#[utoipa::path(get, path = "/v1/accounts/{account}/history/ledger", params(("account" = u32, Path), Span), responses(Answers))]
async fn ledger(caller: Caller, Params(account, span): Params<u32, Span>) -> Answered {
    ask(caller, Query::Ledger { account, lines: Lines::All, span }).await
}

/// An account's funding payments
#[utoipa::path(get, path = "/v1/accounts/{account}/history/funding", params(("account" = u32, Path), Span), responses(Answers))]
async fn funding(caller: Caller, Params(account, span): Params<u32, Span>) -> Answered {
    ask(caller, Query::Ledger { account, lines: Lines::Funding, span }).await
}

/// An account's deposits and withdrawals, and all else that is neither a fill nor funding
#[utoipa::path(get, path = "/v1/accounts/{account}/history/transfers", params(("account" = u32, Path), Span), responses(Answers))]
async fn transfers(caller: Caller, Params(account, span): Params<u32, Span>) -> Answered {
    ask(caller, Query::Ledger { account, lines: Lines::Transfers, span }).await
}

/// Every account's withdrawals, in order of number. Operator only
#[utoipa::path(get, path = "/v1/withdrawals", params(Span), responses(Answers))]
async fn withdrawals(caller: Caller, Params((), span): Params<(), Span>) -> Answered {
    ask(caller, Query::Withdrawals { from_number: 0, span }).await
}

/// Release 0.3.0's route, which says what to do instead.
async fn withdrawals_from(caller: Caller) -> Answered {
    ask(caller, Query::Withdrawals { from_number: u64::MAX, span: Span::default() }).await
}

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct Whose {
    /// The caller, unless the operator names another.
    sender: Option<u32>,
}

/// The batch that held a key, and the four replicas that had it on disk
#[utoipa::path(get, path = "/v1/keys/{key}/certificate", params(("key" = Key, Path), Whose), responses(Answers))]
async fn certificate(caller: Caller, Params(key, Whose { sender }): Params<Key, Whose>) -> Answered {
    ask(caller, Query::Certificate { key, sender }).await
}

/// The certificates of all of a block's batches. Operator only
#[utoipa::path(get, path = "/v1/blocks/{height}/certificates", params(("height" = u64, Path)), responses(Answers))]
async fn certificates(caller: Caller, Params(height, _): Params<u64>) -> Answered {
    ask(caller, Query::Certificates { height }).await
}
