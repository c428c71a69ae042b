//! Nobody is liquidated who has the maintenance margin that the manual and the listed terms ask for.

use tidewater_types::query::FullMarket;
use tidewater_types::*;

use super::{BILLION, TICK_VALUE, Watch, ceil, value};

/// Of the tier that so many lots reach.
pub fn leverage(market: &FullMarket, lots: i128) -> i128 {
    let reached = market.tiers.iter().filter(|it| lots > it.above.into()).map(|it| it.max_leverage);
    reached.fold(market.view.spec.max_leverage, u16::min).into()
}

impl Watch {
    /// Whether so much `equity` at the marks is enough for these `lots`, there and with frozen markets at their bases.
    pub(super) fn is_sound(
        &self,
        markets: &[FullMarket],
        account: AccountId,
        equity: i128,
        lots: impl Fn(MarketId) -> i128,
    ) -> bool {
        let maintenance = |is_settled: bool| -> i128 {
            let margins = markets.iter().zip(&self.bases).filter(|it| !it.0.delisted).map(
                |(market @ FullMarket { view, .. }, &base)| {
                    let lots = lots(view.id).abs();
                    let worth = match is_settled && self.frozen.contains(&view.id) {
                        true => ceil(base, BILLION).max(TICK_VALUE),
                        false => value(view.mark),
                    };
                    lots * ceil(worth, 2 * leverage(market, lots))
                },
            );
            margins.sum()
        };
        equity >= maintenance(false) && equity - self.frozen_gain(account) >= maintenance(true)
    }
}
