//! What a gateway tells a relay, besides what it would tell an executor.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::client::Topic;

/// Names the topics that a gateway followed at one time. It rises with each that is added.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Edition(pub u64);

impl Edition {
    /// Of all topics that there are.
    pub const WHOLE: Self = Self(u64::MAX);
}

/// A change of the topics that a gateway follows. Each is a [`Topic::basis`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Follow {
    pub edition: Edition,
    /// All earlier topics are dropped.
    pub afresh: bool,
    pub added: Vec<Topic>,
    pub dropped: Vec<Topic>,
}
