//! The range within which a market can move before the accounts' cached margins must be worked out again.

use super::market::Market;

/// A market's bounds reach this part of its figures beyond them.
const LEEWAY: i64 = 32;

/// What a lot may be worth, and the most margin that it may need.
#[derive(Clone, Copy)]
pub struct Bounds {
    pub least_worth: i64,
    pub most_worth: i64,
    pub most_margin: i64,
}

/// A mark makes no lot worth more than [`MAX_LOT_VALUE`](crate::limits::MAX_LOT_VALUE).
fn worth(market: &Market) -> i64 {
    market.worth() as i64
}

fn margin(market: &Market) -> i64 {
    market.initial.max(market.maintenance)
}

impl Bounds {
    pub fn around(market: &Market) -> Self {
        let (worth, margin) = (worth(market), margin(market));
        Self {
            least_worth: worth - worth / LEEWAY,
            most_worth: worth + worth / LEEWAY,
            // A price that waits to be confirmed adds to the margin.
            most_margin: margin + margin / 4,
        }
    }

    pub fn hold(&self, market: &Market) -> bool {
        (self.least_worth..=self.most_worth).contains(&worth(market)) && margin(market) <= self.most_margin
    }
}
