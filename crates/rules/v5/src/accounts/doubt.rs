//! A pool's profit that is in doubt, or in a frozen market. `risk::doubt` and `risk::frozen` have the rules.

use tidewater_types::MarketId;

use super::Accounts;
use super::account::{Position, Standing};
use super::pool::Pool;
use crate::markets::{Market, Markets};

impl Position {
    /// What it has lost since its market was settled, or 0. A frozen market bears no loss yet.
    pub fn unsettled_loss(&self, market: &Market) -> i128 {
        if market.is_frozen() { 0 } else { (-market.unsettled_gain(self.lots)).max(0) }
    }
}

/// What a pool has gained and lost by the marks of frozen markets. Neither is negative.
#[derive(Clone, Copy, Default)]
pub struct Swing {
    pub gains: i128,
    pub losses: i128,
    /// A standing's maintenance margin takes each such market at the greater of its two prices. It is this much less at the
    /// marks, and at the settled values.
    excess: [i128; 2],
}

impl Swing {
    pub fn at_marks(self, standing: Standing) -> Standing {
        Standing { maintenance: standing.maintenance - self.excess[0], ..standing }
    }

    /// With frozen markets at their settled values.
    pub fn settled_slack(self, standing: Standing) -> i128 {
        standing.slack() + self.excess[1] - self.gains + self.losses
    }

    /// The `standing` by which its pool is liquidated. Its equity is the lesser of two: that at the marks, and that with
    /// frozen markets at their settled values. So is its slack.
    pub fn at_worst(self, standing: Standing) -> Standing {
        let equity = standing.equity - (self.gains - self.losses).max(0);
        let slack = self.at_marks(standing).slack().min(self.settled_slack(standing));
        Standing { equity, maintenance: equity - slack, ..standing }
    }
}

impl Accounts {
    /// `standing` without the pool's profit that is in doubt, in the markets that `counts` picks.
    pub fn without_doubt(
        &self,
        markets: &Markets,
        pool: Pool,
        standing: Standing,
        counts: impl Fn(MarketId) -> bool,
    ) -> Standing {
        let positions = self.positions_in(pool).map(|(_, position)| position);
        let in_doubt: i128 = positions
            .filter(|position| counts(position.market))
            .map(|it| markets[it.market].doubt(it.lots))
            .sum();
        Standing { equity: standing.equity - in_doubt, ..standing }
    }

    pub fn swing(&self, markets: &Markets, pool: Pool) -> Swing {
        let mut swing = Swing::default();
        if markets.any_frozen() {
            for (_, position) in self.positions_in(pool) {
                let side = position.closing_side().opposite();
                let (market, lots) = (&markets[position.market], i128::from(position.lots.abs()));
                let gain = lots * market.frozen_gain(side);
                for (excess, each) in swing.excess.iter_mut().zip(markets.maintenances(market, position.tier))
                {
                    *excess += lots * (position.lot_maintenance(market) - each);
                }
                (swing.gains, swing.losses) = (swing.gains + gain.max(0), swing.losses - gain.min(0));
            }
        }
        swing
    }
}
