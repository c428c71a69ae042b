//! Why a gateway said no.

use serde::{Deserialize, Serialize};
use tidewater_types::Refusal;
use tidewater_types::query::QueryError;
use utoipa::ToSchema;

use crate::{Class, Invalid};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    pub code: ProblemCode,
    /// For people. Its wording may change.
    pub message: String,
    /// Present when the code is `throttled`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub throttle: Option<Throttle>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ProblemCode {
    Throttled,
    Unavailable,
    KeyInFuture,
    NotLoggedIn,
    Invalid,
    NotFound,
    Forbidden,
    TooOld,
    Busy,
    EpochEnded,
    TooManySubscriptions,
    Failed,
    #[serde(skip_deserializing)]
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Throttle {
    pub class: Class,
    /// The holder's current share of that class.
    pub rate_per_s: u32,
    pub retry_after_ms: u32,
}

impl Problem {
    pub fn new(code: ProblemCode, message: impl ToString) -> Self {
        Self { code, message: message.to_string(), throttle: None }
    }

    pub(crate) fn into_query_error(self) -> QueryError {
        match self.code {
            ProblemCode::NotFound | ProblemCode::Invalid => QueryError::NotFound,
            ProblemCode::Forbidden | ProblemCode::NotLoggedIn => QueryError::Forbidden,
            ProblemCode::EpochEnded => QueryError::EpochEnded,
            ProblemCode::TooManySubscriptions => QueryError::TooManySubscriptions,
            ProblemCode::Failed => QueryError::Failed,
            ProblemCode::Unknown => QueryError::Unknown,
            ProblemCode::TooOld => QueryError::TooOld,
            ProblemCode::Busy | ProblemCode::Throttled => QueryError::Busy,
            ProblemCode::Unavailable | ProblemCode::KeyInFuture => QueryError::Unavailable,
        }
    }
}

impl From<Invalid> for Problem {
    fn from(invalid: Invalid) -> Self {
        Self::new(ProblemCode::Invalid, invalid)
    }
}

impl From<QueryError> for Problem {
    fn from(error: QueryError) -> Self {
        let code = match error {
            QueryError::NotFound => ProblemCode::NotFound,
            QueryError::Forbidden => ProblemCode::Forbidden,
            QueryError::EpochEnded => ProblemCode::EpochEnded,
            QueryError::TooManySubscriptions => ProblemCode::TooManySubscriptions,
            QueryError::Failed => ProblemCode::Failed,
            QueryError::Unknown => ProblemCode::Unknown,
            QueryError::TooOld => ProblemCode::TooOld,
            QueryError::Busy => ProblemCode::Busy,
            QueryError::Unavailable => ProblemCode::Unavailable,
        };
        Self::new(code, error)
    }
}

impl From<&Refusal> for Problem {
    fn from(refusal: &Refusal) -> Self {
        match *refusal {
            Refusal::Throttled { class, rate_per_s, retry_after_ms } => Self {
                throttle: Some(Throttle { class: class.into(), rate_per_s, retry_after_ms }),
                ..Self::new(ProblemCode::Throttled, refusal)
            },
            Refusal::Unavailable => Self::new(ProblemCode::Unavailable, refusal),
            Refusal::KeyInFuture => Self::new(ProblemCode::KeyInFuture, refusal),
            Refusal::NotLoggedIn => Self::new(ProblemCode::NotLoggedIn, refusal),
            Refusal::Unknown(_) => Self::new(ProblemCode::Unknown, refusal),
            Refusal::Invalid(ref why) => Self::new(ProblemCode::Invalid, why),
        }
    }
}

impl From<Problem> for Refusal {
    fn from(problem: Problem) -> Self {
        match (problem.code, problem.throttle) {
            (_, Some(Throttle { class, rate_per_s, retry_after_ms })) => {
                Self::Throttled { class: class.into(), rate_per_s, retry_after_ms }
            }
            (ProblemCode::Unavailable, _) => Self::Unavailable,
            (ProblemCode::KeyInFuture, _) => Self::KeyInFuture,
            (ProblemCode::NotLoggedIn, _) => Self::NotLoggedIn,
            (ProblemCode::Unknown, _) => Self::Unknown(tidewater_types::later::Skipped),
            _ => Self::Invalid(problem.message),
        }
    }
}
