//! Why a holder is throttled, or how near it is to that.

use borsh::{BorshDeserialize, BorshSerialize};

/// As one worker sees the whole venue. Rates are in cost a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Usage {
    /// The capacity in force, and the operator's ceiling. The first is less while the machines carry less.
    pub capacity_per_s: u32,
    pub ceiling_per_s: u32,
    /// In the order of [`crate::Class::ALL`].
    pub classes: [ClassUsage; 4],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClassUsage {
    /// The class is overloaded, so holders are held to their shares.
    pub is_limited: bool,
    pub share_per_s: u32,
    /// What the holder has lately offered through all of its keys and gateways, refused or not.
    pub offered_per_s: u32,
    /// What its messages have lately cost, as a percentage of their list price.
    pub cost_percent: u32,
}

impl ClassUsage {
    /// A message beyond this may be throttled, and is then told when to retry.
    pub fn left_per_s(&self) -> u32 {
        self.share_per_s.saturating_sub(self.offered_per_s)
    }
}
