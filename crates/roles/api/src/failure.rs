//! The HTTP status of each thing that can go wrong.

use axum::Json;
use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use tidewater_json::{Problem, ProblemCode, Verdict};
use utoipa::ToSchema;

/// A request that did nothing.
#[derive(Serialize, ToSchema)]
pub struct Failure {
    #[serde(skip)]
    status: StatusCode,
    error: Problem,
}

impl Failure {
    pub fn new(code: ProblemCode, message: impl ToString) -> Self {
        Problem::new(code, message).into()
    }

    pub fn invalid(status: StatusCode, message: impl ToString) -> Self {
        Self { status, error: Problem::new(ProblemCode::Invalid, message) }
    }
}

impl From<Problem> for Failure {
    fn from(error: Problem) -> Self {
        Self { status: status_of(&error), error }
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        (self.status, headers_of(&self.error), Json(self)).into_response()
    }
}

fn status_of(problem: &Problem) -> StatusCode {
    match problem.code {
        ProblemCode::Throttled | ProblemCode::Busy | ProblemCode::TooManySubscriptions => {
            StatusCode::TOO_MANY_REQUESTS
        }
        ProblemCode::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        ProblemCode::KeyInFuture | ProblemCode::Invalid => StatusCode::BAD_REQUEST,
        ProblemCode::Failed => StatusCode::INTERNAL_SERVER_ERROR,
        ProblemCode::Unknown => StatusCode::BAD_GATEWAY,
        ProblemCode::NotLoggedIn => StatusCode::UNAUTHORIZED,
        ProblemCode::NotFound => StatusCode::NOT_FOUND,
        ProblemCode::Forbidden => StatusCode::FORBIDDEN,
        ProblemCode::TooOld | ProblemCode::EpochEnded => StatusCode::GONE,
    }
}

fn headers_of(problem: &Problem) -> HeaderMap {
    let header = match problem.code {
        ProblemCode::Throttled | ProblemCode::Busy | ProblemCode::Unavailable => {
            // The header counts whole seconds. The body has the milliseconds.
            let wait_ms = problem.throttle.map_or(0, |throttle| throttle.retry_after_ms);
            Some((RETRY_AFTER, wait_ms.div_ceil(1000).max(1).into()))
        }
        ProblemCode::NotLoggedIn => Some((WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"))),
        _ => None,
    };
    header.into_iter().collect()
}

/// The status and headers that go with a verdict.
pub fn head_of(verdict: &Verdict) -> (StatusCode, HeaderMap) {
    let status = match verdict {
        Verdict::Refused { error } => return (status_of(error), headers_of(error)),
        Verdict::Outcome { .. } => StatusCode::OK,
        Verdict::Ack | Verdict::InDoubt => StatusCode::GATEWAY_TIMEOUT,
        Verdict::Expired | Verdict::TooOld => StatusCode::GONE,
        Verdict::KeyReused => StatusCode::CONFLICT,
    };
    (status, HeaderMap::new())
}
