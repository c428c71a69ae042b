//! Refusals, each with what to do next.

use std::fmt::Display;

use serde::Serialize;
use serde_json::{Value, json};
use tidewater_client::{Error, Failure};
use tidewater_json as json;
use tidewater_types::query::QueryError;
use tidewater_types::{Refusal, Rejection};

const REPEAT: &str = "Wait a few seconds, then repeat the same call. An order_id never runs twice. If this lasts, tell your user.";
const TELL: &str = "Repeating will not help. Stop, and tell your user.";

#[derive(Debug, Serialize)]
pub struct Trouble {
    /// One word, for programs.
    error: String,
    /// It may quote the venue or the caller.
    message: String,
    /// Always this program's own words, since a model will follow them.
    next: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    details: Option<Value>,
}

impl Trouble {
    fn new(error: &str, message: impl Display, next: &'static str) -> Self {
        Self { error: error.into(), message: message.to_string(), next, details: None }
    }

    pub fn with(self, details: Value) -> Self {
        Self { details: Some(details).filter(|it| *it != json!({})), ..self }
    }

    pub fn invalid(message: impl Display) -> Self {
        let next =
            "Nothing ran. Correct the arguments and call again. `markets` has the symbols, ticks and lots.";
        Self::new("invalid", message, next)
    }

    pub fn read_only() -> Self {
        let next = "Ask your user to start this server as `tidewater mcp --trade`.";
        Self::new("read_only", "this server only reads", next)
    }

    pub fn no_grant() -> Self {
        let next = "Ask the account's owner to run `tidewater grant AGENT --max-loss AMOUNT`.";
        Self::new("no_grant", "this key has no grant: it was never given, was revoked or has expired", next)
    }

    pub fn not_finalized() -> Self {
        Self::new("not_finalized", "the venue has no budgets until its operator finalizes its upgrade", TELL)
    }

    pub fn several_grants() -> Self {
        let next = "Ask your user to give this server a key of its own, with a grant on one account.";
        Self::new("several_grants", "this key has grants on several accounts", next)
    }

    pub fn no_loss_limit() -> Self {
        let next = "Ask the account's owner to grant again, with `tidewater grant AGENT --max-loss AMOUNT`.";
        Self::new("no_loss_limit", "this server trades only under a grant with a loss limit", next)
    }

    pub fn id_taken() -> Self {
        let next = "Nothing was placed. If you mean a second order, call again with a new order_id.";
        Self::new("order_id_taken", "a different order has already run under that order_id", next)
    }

    pub fn unknown_order() -> Self {
        let next = "Check the id. If a call to place it got no answer, repeat that call.";
        Self::new("unknown_order", "no order has run under that order_id so far", next)
    }

    pub fn incomplete_history() -> Self {
        let message =
            "the venue cannot read all of its history, so it cannot say whether that order_id has run";
        let next = "Nothing was placed now. If you mean a new order, use an order_id that you have never used. Otherwise \
            wait a minute and repeat the same call. If this lasts, tell your user: a newly minted key needs no old history.";
        Self::new("unavailable", message, next)
    }

    pub fn no_position() -> Self {
        Self::new("no_position", "the account has no position in that market", "There is nothing to close.")
    }
}

impl From<json::Invalid> for Trouble {
    fn from(invalid: json::Invalid) -> Self {
        Self::invalid(invalid)
    }
}

impl From<Error> for Trouble {
    fn from(error: Error) -> Self {
        match error {
            Error::Query(QueryError::Forbidden) => Self::no_grant(),
            Error::Unreachable(_) | Error::Query(QueryError::Busy | QueryError::Unavailable) => {
                Self::new("unavailable", error, REPEAT)
            }
            Error::Query(QueryError::EpochEnded) => Self::new(
                "restored",
                error,
                "Ask your user to restart this server, then read the account afresh.",
            ),
            _ => Self::new("failed", error, TELL),
        }
    }
}

impl From<Failure> for Trouble {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Refused(Refusal::Throttled { retry_after_ms, .. }) => {
                let next = "It did not run. Wait for `details.retry_after_ms`, then repeat the same call.";
                Self::new("throttled", failure, next).with(json!({ "retry_after_ms": retry_after_ms }))
            }
            Failure::Refused(Refusal::Unavailable | Refusal::KeyInFuture) | Failure::Expired => {
                Self::new("unavailable", failure, REPEAT)
            }
            Failure::Unknown => {
                let next = "It may have run, so do not use a new order_id. Repeat the same call until it gets an answer.";
                Self::new("in_doubt", failure, next)
            }
            Failure::Refused(Refusal::Invalid(reason)) => Self::invalid(reason),
            Failure::Refused(_) | Failure::KeyReused => Self::new("failed", failure, TELL),
        }
    }
}

impl From<Rejection> for Trouble {
    fn from(rejection: Rejection) -> Self {
        use Rejection as R;
        let next = match rejection {
            R::LossLimit => {
                "Open no more positions, and tell your user: only the owner can lift a breach. Reduce-only orders still work."
            }
            R::TotalValue | R::GrantLimit => {
                "`account` shows your limits. Keep within them, or free some by closing or cancelling. Use a new order_id."
            }
            R::NotAuthorised => {
                "`account` shows which markets you may trade. Only the owner can add one. Use a new order_id."
            }
            R::Margin | R::OpenInterest => {
                "Try a smaller size, or close a position first. Use a new order_id."
            }
            R::TooSmall => "Use at least the `min_size` that `markets` shows, and a new order_id.",
            R::PriceBand | R::OutOfRange => {
                "Check the size, and keep the price near the mark that `markets` shows. Use a new order_id."
            }
            R::WouldTake | R::CannotFill | R::Overloaded => {
                "Read `book`, and choose another price, size or type. Use a new order_id."
            }
            R::WouldNotReduce => "`account` shows the position. Only an order against it can be reduce-only.",
            R::TriggerReached => {
                "Choose a trigger beyond the mark, or place the order with none. Use a new order_id."
            }
            R::TooManyOrders | R::TooManyStops => "Cancel some orders first. Use a new order_id.",
            R::Halted | R::StaleOracle | R::Reopening | R::Stopped | R::DisksFull | R::Late => {
                "Wait until `markets` shows the market as open. Then use a new order_id."
            }
            R::Delisted => "Choose another market.",
            R::CancelledFirst => "It did not run. If you still want it, repeat the same call.",
            _ => TELL,
        };
        let word = json!(json::Rejection::from(rejection));
        Self::new(word.as_str().unwrap_or("rejected"), format_args!("rejected: {rejection}"), next)
    }
}
