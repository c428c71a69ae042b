//! The prices that an account's positions stand at.

use tidewater_types::query::PositionMark;
use tidewater_types::{AccountId, Price};

use crate::Engine;
use crate::markets::Market;

/// The last mark at which `lots` leave their account any of the `slack` that it has now. `None` if there is none.
fn liquidation_price(market: &Market, lots: i64, slack: i128) -> Option<Price> {
    // How much the slack would grow if the mark doubled.
    let gain = i128::from(lots) * market.worth() - i128::from(lots.abs()) * i128::from(market.maintenance);
    let mark = i128::from(market.mark.0);
    let ticks = mark.checked_sub(slack.checked_mul(mark)?.checked_div(gain)?)?;
    ticks.try_into().ok().filter(|&ticks| ticks > 0).map(Price)
}

impl Engine {
    pub(super) fn position_marks(&self, account: AccountId) -> Vec<PositionMark> {
        let standing = self.accounts.appraise(&self.markets, account);
        let worst = self.accounts.swing(&self.markets, account).at_worst(standing);
        let marks = self.accounts.open_positions(account).map(|(_, position)| {
            let market = &self.markets[position.market];
            // A gain in frozen markets covers no loss elsewhere, but it is what a loss in one of them takes first.
            let slack = if market.is_frozen() { standing.slack() } else { worst.slack() };
            PositionMark {
                mark: market.mark,
                liquidation_price: liquidation_price(market, position.lots, slack),
            }
        });
        marks.collect()
    }
}
