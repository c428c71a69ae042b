//! What replicas say to each other so that only some need index the past under heavy load.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::query::{Answer, Query};
use crate::venue::Identity;
use crate::{Fate, Height};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Indexing {
    /// The sender is indexing, and has so many blocks to go.
    Lag(u64),
    /// A query that its asker may ask. The answer must show all blocks up to `newest`.
    Ask {
        id: u64,
        asker: Identity,
        query: Query,
        fate: Option<Fate>,
        newest: Height,
    },
    Answer {
        id: u64,
        answer: Answer,
    },
}
