//! The range within which a market can move before the accounts' cached margins must be worked out again.

use super::market::Market;

/// A market's bounds reach this part of its figures beyond them.
const LEEWAY: i128 = 32;

/// What a lot may be worth, and the most margin that it may need.
#[derive(Clone, Copy)]
pub struct Bounds {
    pub least_worth: i128,
    pub most_worth: i128,
    pub most_margin: i128,
}

fn margin(market: &Market) -> i128 {
    market.initial.max(market.maintenance).into()
}

impl Bounds {
    pub fn around(market: &Market) -> Self {
        let (worth, margin) = (market.worth(), margin(market));
        Self {
            least_worth: worth - worth / LEEWAY,
            most_worth: worth + worth / LEEWAY,
            // A price that waits to be confirmed adds to the margin.
            most_margin: margin + margin / 4,
        }
    }

    pub fn hold(&self, market: &Market) -> bool {
        (self.least_worth..=self.most_worth).contains(&market.worth()) && margin(market) <= self.most_margin
    }
}
