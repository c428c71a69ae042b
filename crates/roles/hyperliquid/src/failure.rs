//! Why a request failed, in a form that both clients understand.

use std::fmt::Display;

use axum::Json;
use axum::http::StatusCode;
use axum::http::header::RETRY_AFTER;
use axum::response::{IntoResponse, Response};
use serde_json::{Value, json};
use tidewater_types::query::QueryError;
use tidewater_types::units::UnitError;
use tidewater_types::{Refusal, Rejection};

/// ccxt chooses the class of its exception by looking for these words.
pub mod phrase {
    pub const GONE: &str = "Order was never placed, already canceled, or filled.";
    pub const NO_MATCH: &str = "Order could not immediately match against any resting orders.";
    pub const UNKNOWN_SIGNER: &str = "User or API Wallet ";
    pub const BAD_TRIGGER: &str = "Invalid TP/SL price.";
    pub(super) const THROTTLED: &str = "Too many cumulative requests sent";
    pub(super) const OFF_TICK: &str = "Price must be divisible by tick size.";
    pub(super) const BAD_SIZE: &str = "Order has invalid size";
    pub(super) const MARGIN: &str = "Insufficient margin to place order.";
    pub(super) const WOULD_TAKE: &str = "Post only order would have immediately matched,";
    pub(super) const WOULD_NOT_REDUCE: &str = "Reduce only order would increase position.";
}

#[derive(Clone, Debug)]
pub struct Failure {
    /// `OK` for a request that the venue understood and turned down, as Hyperliquid has it.
    pub status: StatusCode,
    pub message: String,
    pub retry_after_ms: Option<u32>,
    /// Only this copy was turned down. It took no key, so another may run.
    is_refusal: bool,
    /// The order's terms were turned down before it was sent.
    pub is_of_terms: bool,
    /// The message's key was still free at its deadline.
    pub is_overdue: bool,
    /// The order that a modify names was not open.
    pub missed: Option<Rejection>,
    /// What became of each item, if they fared differently.
    data: Option<Box<Value>>,
}

pub type Result<T, E = Failure> = std::result::Result<T, E>;

impl Failure {
    pub fn new(status: StatusCode, message: impl Display) -> Self {
        Self {
            status,
            message: message.to_string(),
            retry_after_ms: None,
            is_refusal: false,
            is_of_terms: false,
            is_overdue: false,
            missed: None,
            data: None,
        }
    }

    pub fn declined(message: impl Display) -> Self {
        Self::new(StatusCode::OK, message)
    }

    pub fn of_terms(message: impl Display) -> Self {
        Self { is_of_terms: true, ..Self::declined(message) }
    }

    pub fn overdue(fate: &str) -> Self {
        Self {
            is_overdue: true,
            ..Self::declined(format!("the nonce is over 10 s behind the venue's clock. {fate}"))
        }
    }

    pub fn invalid(message: impl Display) -> Self {
        Self::new(StatusCode::UNPROCESSABLE_ENTITY, message)
    }

    pub fn unavailable() -> Self {
        QueryError::Unavailable.into()
    }

    pub fn in_doubt() -> Self {
        let message = "in doubt: this may still run. Send the same signed request again, to any gateway";
        Self::new(StatusCode::GATEWAY_TIMEOUT, message)
    }

    pub fn with_data(self, data: Value) -> Self {
        Self { data: Some(Box::new(data)), ..self }
    }

    /// In the form of a request that was turned down.
    pub fn as_status(&self) -> Value {
        let mut status = json!({ "status": "err", "response": self.message });
        self.data.iter().for_each(|data| status["data"] = Value::clone(data));
        status
    }

    /// As Hyperliquid answers a post that would have got an HTTP error.
    pub fn as_post_error(&self) -> Value {
        json!({ "type": "error", "payload": format!("{}: {}", self.status, self.message), "data": self.data })
    }

    /// Of an action: it may have run, or may still.
    pub fn is_in_doubt(&self) -> bool {
        matches!(self.status, StatusCode::GATEWAY_TIMEOUT | StatusCode::GONE)
    }

    /// Every copy of the request ends like this.
    pub fn is_final(&self) -> bool {
        self.status == StatusCode::OK && !self.is_refusal
    }

    /// Whether asking again may help.
    pub fn is_passing(&self) -> bool {
        self.status == StatusCode::TOO_MANY_REQUESTS || self.status.is_server_error()
    }
}

impl From<QueryError> for Failure {
    fn from(error: QueryError) -> Self {
        match error {
            QueryError::Forbidden => {
                Self::new(StatusCode::FORBIDDEN, "this link's grant has been revoked, or has expired")
            }
            QueryError::Failed => Self::new(StatusCode::INTERNAL_SERVER_ERROR, error),
            QueryError::Unknown => Self::new(StatusCode::BAD_GATEWAY, error),
            QueryError::NotFound => Self::new(StatusCode::NOT_FOUND, error),
            QueryError::TooOld | QueryError::EpochEnded => Self::new(StatusCode::GONE, error),
            QueryError::Busy | QueryError::TooManySubscriptions => {
                Self::new(StatusCode::TOO_MANY_REQUESTS, error)
            }
            QueryError::Unavailable => Self::new(StatusCode::SERVICE_UNAVAILABLE, error),
        }
    }
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        let failure = match refusal {
            Refusal::Throttled { retry_after_ms, .. } => Self {
                retry_after_ms: Some(retry_after_ms),
                ..Self::new(StatusCode::TOO_MANY_REQUESTS, format!("{}: {refusal}", phrase::THROTTLED))
            },
            Refusal::Unavailable | Refusal::NotLoggedIn => {
                Self::new(StatusCode::SERVICE_UNAVAILABLE, refusal)
            }
            Refusal::KeyInFuture => Self::declined("the nonce is over 1 s ahead of the venue's clock"),
            Refusal::Unknown(_) => Self::new(StatusCode::BAD_GATEWAY, refusal),
            Refusal::Invalid(why) => Self::of_terms(why),
        };
        Self { is_refusal: true, ..failure }
    }
}

impl From<Rejection> for Failure {
    fn from(rejection: Rejection) -> Self {
        let phrase = match rejection {
            Rejection::Margin => phrase::MARGIN,
            Rejection::WouldTake => phrase::WOULD_TAKE,
            Rejection::WouldNotReduce => phrase::WOULD_NOT_REDUCE,
            Rejection::TriggerReached => phrase::BAD_TRIGGER,
            Rejection::TooSmall => phrase::BAD_SIZE,
            Rejection::OrderGone | Rejection::UnknownOrder => phrase::GONE,
            _ => return Self::declined(rejection),
        };
        Self {
            missed: (phrase == phrase::GONE).then_some(rejection),
            ..Self::declined(format!("{phrase} ({rejection})"))
        }
    }
}

impl From<UnitError> for Failure {
    fn from(error: UnitError) -> Self {
        match error {
            UnitError::OffTick { .. } => Self::of_terms(format!("{} ({error})", phrase::OFF_TICK)),
            UnitError::OffLot { .. } => Self::of_terms(format!("{} ({error})", phrase::BAD_SIZE)),
            _ => Self::of_terms(error),
        }
    }
}

impl From<serde_json::Error> for Failure {
    fn from(error: serde_json::Error) -> Self {
        Self::invalid(format!("malformed, or not offered at this venue: {error}"))
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        // The SDK reads `code` and `msg` from any 4xx. ccxt passes over the HTTP status if it finds `status`.
        let body = match self.status {
            StatusCode::OK => self.as_status(),
            status => json!({ "code": status.as_u16(), "msg": self.message, "data": self.data }),
        };
        let wait = self.retry_after_ms.map(|ms| [(RETRY_AFTER, ms.div_ceil(1000).to_string())]);
        (self.status, wait, Json(body)).into_response()
    }
}
