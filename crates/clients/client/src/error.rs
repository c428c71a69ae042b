use thiserror::Error;
use tidewater_types::Refusal;
use tidewater_types::query::QueryError;

/// The fate of a key that has no outcome.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum Failure {
    /// No copy entered a batch, so the key never runs. This is the last refusal.
    #[error("refused: {0}")]
    Refused(Refusal),
    #[error("expired: the key never ran and never will")]
    Expired,
    #[error("the key was already used for another message, which stands")]
    KeyReused,
    /// The key may have run. [`Sender::fate`](crate::Sender::fate) can be asked later.
    #[error("unknown: the key may have run, and no gateway could say")]
    Unknown,
}

/// Why a connection, login, query or subscription failed.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum Error {
    #[error("no gateway is serving: {0}")]
    Unreachable(String),
    #[error("login failed: {0}")]
    Login(String),
    #[error(transparent)]
    Query(#[from] QueryError),
    #[error("the gateway's answer does not fit the question")]
    WrongAnswer,
}
