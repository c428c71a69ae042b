//! What ties a login, and each message that is sent under it, to the key that it was made with.
//!
//! A gateway may hear late that a key has ended, or never. So it only says which key it was, and the engine judges.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::UnixMillis;
use crate::venue::Identity;

/// How many keys the operator had given a sender when this one became its newest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Generation(pub u32);

impl Generation {
    /// For what a gateway asks on its own account, with no key.
    pub const ENDLESS: Self = Self(u32::MAX);
}

/// What an executor says of a key that works.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Login {
    pub identity: Identity,
    pub generation: Generation,
    /// The number of the first [logout](crate::admin::Logout) that may end it.
    pub next_logout: u32,
}

impl Login {
    /// Of a sender's first key, before any logout.
    pub fn first(identity: Identity) -> Self {
        Self { identity, generation: Generation(0), next_logout: 0 }
    }
}

/// Whose signature stands behind a message. The default is that of its sender's first key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signatory {
    pub generation: Generation,
    pub link: LinkTerms,
}

/// What a link's client signed besides its action. It is no part of the message's content.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LinkTerms {
    /// The address of the link's [signer](crate::link::Signer), unless its wallet signed.
    pub agent: Option<[u8; 20]>,
    /// After this time, by the venue's clock, the message is rejected as late.
    pub expires: Option<UnixMillis>,
}

impl Signatory {
    /// As a message carries it. Nearly all have the default, which takes no room.
    #[inline]
    pub fn unless_default(self) -> Option<Box<Self>> {
        (self != Self::default()).then(|| Box::new(self))
    }
}
