//! Takes whose keys release 0.2.0 retired while they still waited, and that were then rejected as late.
//!
//! The archive has filed such a key as committed, for good, so its outcome is kept here. Only an import adds any.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::action::Fingerprint;
use tidewater_types::block::OrderRef;
use tidewater_types::{Effect, Fate, Height, Outcome, Rejection};

use crate::store::{Keyed, Row};

const EFFECT: Effect = Effect::Rejected(Rejection::Late);

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Stranded {
    take: OrderRef,
    content: Fingerprint,
    rejected_in: Height,
}

impl Keyed for Stranded {
    type Id = OrderRef;

    fn id(&self) -> OrderRef {
        self.take
    }
}

impl Row for Stranded {}

impl Stranded {
    pub fn fate(&self) -> Fate {
        Fate::Ran { content: self.content, outcome: Outcome { height: self.rejected_in, effect: EFFECT } }
    }
}
