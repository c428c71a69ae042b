//! What becomes of a message.

use serde::{Deserialize, Serialize};
use tidewater_types::action::Fingerprint;
use tidewater_types::query::QueryError;
use tidewater_types::{self as wire, AccountId, Height, MarketId, Refusal, SenderId, Size, client};
use utoipa::ToSchema;

use crate::{Class, Invalid, Rejection};

/// What the gateway says of one copy of a key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Verdict {
    /// The message is in a committed batch on four replicas' disks. Another verdict follows.
    Ack,
    /// `duplicate` says that this copy was answered without using share.
    Outcome { outcome: Outcome, duplicate: bool },
    /// This copy entered no batch. That says nothing of other copies of the key.
    Refused { error: Problem },
    /// The gateway passed this copy on and then lost touch. It may still run.
    InDoubt,
    /// The key's deadline has passed. It never ran and never will.
    Expired,
    /// The key was used for other content, which stands.
    KeyReused,
    /// The key is older than the kept history. This copy did not run.
    TooOld,
}

/// Final, replicated and the same from every gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Outcome {
    pub height: u64,
    pub effect: Effect,
}

/// What the engine did. An outcome names no market, so its sizes are whole numbers of lots.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Effect {
    Placed {
        filled_lots: u32,
        resting_lots: u32,
    },
    /// `lots` is 0 if the order had not run yet, and now never will.
    Cancelled {
        lots: u32,
    },
    /// A cancel-all or a revocation took this many orders off the books.
    Swept {
        orders: u32,
    },
    Registered {
        sender: u32,
    },
    Opened {
        account: u32,
    },
    Listed {
        market_id: u16,
    },
    Done,
    Rejected {
        reason: Rejection,
        message: String,
    },
}

/// What the venue knows of a key. `fingerprint` is that of the action's binary form.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Fate {
    Ran {
        fingerprint: u32,
        outcome: Outcome,
    },
    /// It runs when its block is sealed.
    Committed {
        fingerprint: u32,
    },
    /// Not seen so far. It may still run.
    Unseen,
    /// Its deadline has passed. It never ran and never will.
    NeverRan,
    /// Older than the kept history.
    TooOld,
}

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
            _ => Self::Invalid(problem.message),
        }
    }
}

impl From<&client::Verdict> for Verdict {
    fn from(verdict: &client::Verdict) -> Self {
        use client::Verdict as V;
        match *verdict {
            V::Ack => Self::Ack,
            V::Outcome { outcome, duplicate } => Self::Outcome { outcome: outcome.into(), duplicate },
            V::Refused(ref refusal) => Self::Refused { error: refusal.into() },
            V::InDoubt => Self::InDoubt,
            V::Expired => Self::Expired,
            V::KeyReused => Self::KeyReused,
            V::TooOld => Self::TooOld,
        }
    }
}

impl From<Verdict> for client::Verdict {
    fn from(verdict: Verdict) -> Self {
        match verdict {
            Verdict::Ack => Self::Ack,
            Verdict::Outcome { outcome, duplicate } => Self::Outcome { outcome: outcome.into(), duplicate },
            Verdict::Refused { error } => Self::Refused(error.into()),
            Verdict::InDoubt => Self::InDoubt,
            Verdict::Expired => Self::Expired,
            Verdict::KeyReused => Self::KeyReused,
            Verdict::TooOld => Self::TooOld,
        }
    }
}

impl From<wire::Outcome> for Outcome {
    fn from(outcome: wire::Outcome) -> Self {
        Self { height: outcome.height.0, effect: outcome.effect.into() }
    }
}

impl From<Outcome> for wire::Outcome {
    fn from(outcome: Outcome) -> Self {
        Self { height: Height(outcome.height), effect: outcome.effect.into() }
    }
}

impl From<wire::Effect> for Effect {
    fn from(effect: wire::Effect) -> Self {
        use wire::Effect as E;
        match effect {
            E::Placed { filled, resting } => Self::Placed { filled_lots: filled.0, resting_lots: resting.0 },
            E::Cancelled { size } => Self::Cancelled { lots: size.0 },
            E::Swept { orders } => Self::Swept { orders },
            E::Registered { sender } => Self::Registered { sender: sender.0 },
            E::Opened { account } => Self::Opened { account: account.0 },
            E::Listed { market } => Self::Listed { market_id: market.0 },
            E::Done => Self::Done,
            E::Rejected(reason) => Self::Rejected { reason: reason.into(), message: reason.to_string() },
        }
    }
}

impl From<Effect> for wire::Effect {
    fn from(effect: Effect) -> Self {
        match effect {
            Effect::Placed { filled_lots, resting_lots } => {
                Self::Placed { filled: Size(filled_lots), resting: Size(resting_lots) }
            }
            Effect::Cancelled { lots } => Self::Cancelled { size: Size(lots) },
            Effect::Swept { orders } => Self::Swept { orders },
            Effect::Registered { sender } => Self::Registered { sender: SenderId(sender) },
            Effect::Opened { account } => Self::Opened { account: AccountId(account) },
            Effect::Listed { market_id } => Self::Listed { market: MarketId(market_id) },
            Effect::Done => Self::Done,
            Effect::Rejected { reason, .. } => Self::Rejected(reason.into()),
        }
    }
}

impl From<wire::Fate> for Fate {
    fn from(fate: wire::Fate) -> Self {
        use wire::Fate as F;
        match fate {
            F::Ran { content, outcome } => Self::Ran { fingerprint: content.0, outcome: outcome.into() },
            F::Committed { content } => Self::Committed { fingerprint: content.0 },
            F::Unseen => Self::Unseen,
            F::NeverRan => Self::NeverRan,
            F::TooOld => Self::TooOld,
        }
    }
}

impl From<Fate> for wire::Fate {
    fn from(fate: Fate) -> Self {
        match fate {
            Fate::Ran { fingerprint, outcome } => {
                Self::Ran { content: Fingerprint(fingerprint), outcome: outcome.into() }
            }
            Fate::Committed { fingerprint } => Self::Committed { content: Fingerprint(fingerprint) },
            Fate::Unseen => Self::Unseen,
            Fate::NeverRan => Self::NeverRan,
            Fate::TooOld => Self::TooOld,
        }
    }
}
