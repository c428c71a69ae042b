//! An account's margin, pool by pool, and the prices that its positions stand at.

use std::collections::BTreeSet;

use tidewater_types::margin::{MarginView, PositionMargin};
use tidewater_types::{AccountId, Money, Price};

use crate::Engine;
use crate::accounts::{Pool, Position, Standing};
use crate::markets::Market;

/// The last mark at which the position leaves its pool any of the `slack` that it has now. `None` if there is none.
fn liquidation_price(market: &Market, lots: i64, maintenance: i128, slack: i128) -> Option<Price> {
    // How much the slack would grow if the mark doubled.
    let gain = i128::from(lots) * market.worth() - maintenance;
    let mark = i128::from(market.mark.0);
    let ticks = mark.checked_sub(slack.checked_mul(mark)?.checked_div(gain)?)?;
    ticks.try_into().ok().filter(|&ticks| ticks > 0).map(Price)
}

impl Engine {
    /// The cross pool's, without the margin of orders that have ended. A net gain in frozen markets counts as maintenance margin.
    fn shown_standing(&self, account: AccountId) -> Standing {
        let [standing, worst] = self.standings(account.into());
        let overstated = self.books.overstated_margin((&self.markets, &self.accounts, &self.access), account);
        Standing {
            initial: standing.initial - overstated,
            maintenance: standing.equity - worst.slack(),
            ..standing
        }
    }

    /// At the marks, and as liquidation sees it. Funding counts from when its rate is set.
    fn standings(&self, pool: Pool) -> [Standing; 2] {
        let mut standing = self.accounts.appraise(&self.markets, pool);
        standing.equity -= self.accounts.debtors().owed_by(pool, &self.accounts, &self.markets);
        let swing = self.accounts.swing(&self.markets, pool);
        [swing.at_marks(standing), swing.at_worst(standing)]
    }

    /// Of the whole account. The isolated positions' equity counts in all three figures, so the differences are the cross pool's.
    pub(super) fn whole_standing(&self, account: AccountId) -> Standing {
        let pools =
            self.accounts.open_positions(account).map(|(_, it)| it.pool()).filter(|it| !it.is_cross());
        let equity = pools.map(|pool| self.standings(pool)[0].equity.max(0)).sum();
        let mut whole = self.shown_standing(account);
        whole += Standing { equity, initial: equity, maintenance: equity };
        whole
    }

    pub fn margin_view(&self, account: AccountId) -> MarginView {
        let (shown, cross) = (self.shown_standing(account), self.standings(account.into()));
        let held = self.accounts.open_positions(account).map(|(_, it)| it.market);
        let positions =
            BTreeSet::from_iter(held.chain(self.accounts.chosen_markets(account))).into_iter().map(|id| {
                let market = &self.markets[id];
                let position = Position { open_lots: [0; 2], ..self.accounts.position_in(account, id) };
                let [standing, worst] =
                    if position.is_isolated { self.standings(position.pool()) } else { cross };
                let maintenance =
                    i128::from(position.lots.abs()) * self.markets.maintenances(market, position.tier)[0];
                // A gain in frozen markets covers no loss elsewhere, but it is what a loss in one of them takes first.
                let slack = if market.is_frozen() { standing.slack() } else { worst.slack() };
                PositionMargin {
                    market: id,
                    size: position.lots,
                    cost: Money(position.cost),
                    mark: market.mark,
                    liquidation_price: liquidation_price(market, position.lots, maintenance, slack),
                    leverage: market.leverage_within(position.limit_for(market, position.lots)),
                    initial_margin: Money(position.standing(market).initial),
                    maintenance_margin: Money(maintenance),
                    isolated_margin: position
                        .is_isolated
                        .then(|| Money(self.accounts.funds(position.pool()))),
                }
            });
        let spare = self
            .check_exit(account)
            .and_then(|()| self.accounts.spare(&self.markets, account.into(), shown.free()));
        MarginView {
            account,
            height: self.block.parent().height,
            balance: Money(self.accounts.balance(account)),
            equity: Money(shown.equity),
            initial_margin: Money(shown.initial),
            maintenance_margin: Money(shown.maintenance),
            withdrawable: Money(spare.unwrap_or(0).max(0)),
            positions: positions.collect(),
        }
    }
}
