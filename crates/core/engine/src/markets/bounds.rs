//! The range within which a market can move before the accounts' cached margins must be worked out again.

use super::market::Market;

/// A market's bounds reach this part of its figures beyond them.
const LEEWAY: i64 = 32;

/// What a lot may be worth, and the most margin that it may need.
#[derive(Clone, Copy)]
pub struct Bounds {
    /// The middle of its range.
    worth: i64,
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
            worth,
            // A price that waits to be confirmed adds to the margin.
            most_margin: margin + margin / 4,
        }
    }

    /// For a position of `lots`.
    #[inline]
    pub fn worst_worth(&self, lots: i64) -> i64 {
        self.worth - lots.signum() * (self.worth / LEEWAY)
    }

    #[inline(always)]
    pub fn most_worth(&self) -> i64 {
        self.worst_worth(-1)
    }

    pub fn hold(&self, market: &Market) -> bool {
        (worth(market) - self.worth).abs() <= self.worth / LEEWAY && margin(market) <= self.most_margin
    }
}
