//! Named operator keys. Each reads all that the operator may, and does only what its roles allow.
//!
//! A payment over a key's daily limit is rejected as [`AwaitsApproval`](crate::Rejection::AwaitsApproval), and kept as a
//! [`Proposal`]. A second key approves it by sending the same operation, under a key that is older than the proposal's end.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::action::Operation;
use crate::admin::Admin;
use crate::label::Label;
use crate::later::Delimited;
use crate::{Digest, Money, PublicKey, SenderId, UnixMillis, codec};

/// The numbers of named keys, given in order and never again. By its number alone, any node can tell one from a trader.
pub const NUMBERS: Range<u32> = 4_000_000_000..4_000_001_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Role {
    /// Halts and resumes markets, and the venue.
    Halts,
    /// Lists and delists markets, and sets their terms and the venue's capacity.
    Markets,
    /// Onboards, freezes and restricts customers, and sets their fees and weights.
    Customers,
    /// Credits and reverses deposits, funds insurance, and pays fees out.
    Money,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OperatorKey {
    pub name: Label,
    pub public_key: PublicKey,
    pub roles: Vec<Role>,
    /// What it may move in any 24 hours with no second key.
    pub daily_limit: Money,
}

impl From<OperatorKey> for Operation {
    fn from(key: OperatorKey) -> Self {
        Self::Admin(Admin::SetOperatorKey(Delimited(key)))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OperatorKeyView {
    pub sender: SenderId,
    /// With its newest public key.
    pub key: OperatorKey,
    /// Of its daily limit.
    pub used_today: Money,
    pub removed: bool,
}

/// A payment that awaits a second key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub id: Digest,
    pub by: SenderId,
    pub expires: UnixMillis,
    pub operation: Operation,
}

impl Proposal {
    /// An id stands for one content for ever, so nobody can swap what is about to be approved.
    pub fn id_of(operation: &Operation) -> Digest {
        Digest::of(&codec::encode(operation))
    }
}
