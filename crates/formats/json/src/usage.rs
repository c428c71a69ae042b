//! Why a holder is throttled, or how near it is to that.

use serde::{Deserialize, Serialize};
use tidewater_types as wire;
use utoipa::ToSchema;

use crate::Class;

/// Rates are in cost a second.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Usage {
    /// The capacity in force. It is below the operator's ceiling while the machines carry less.
    pub capacity_per_s: u32,
    pub ceiling_per_s: u32,
    pub classes: Vec<ClassUsage>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClassUsage {
    pub class: Class,
    /// Whether the holder is now held to its share.
    pub limited: bool,
    pub share_per_s: u32,
    /// What the holder has lately offered through all of its keys and gateways, refused or not.
    pub offered_per_s: u32,
    /// The share less that. A message beyond it may be throttled, and is then told when to retry.
    pub left_per_s: u32,
    /// What its messages have lately cost, as a percentage of their list price.
    pub cost_percent: u32,
}

impl From<wire::query::usage::Usage> for Usage {
    fn from(usage: wire::query::usage::Usage) -> Self {
        let classes = wire::Class::ALL.into_iter().zip(usage.classes).map(|(class, it)| ClassUsage {
            class: class.into(),
            limited: it.is_limited,
            share_per_s: it.share_per_s,
            offered_per_s: it.offered_per_s,
            left_per_s: it.left_per_s(),
            cost_percent: it.cost_percent,
        });
        Self {
            capacity_per_s: usage.capacity_per_s,
            ceiling_per_s: usage.ceiling_per_s,
            classes: classes.collect(),
        }
    }
}
