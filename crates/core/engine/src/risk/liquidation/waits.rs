//! When a pool's liquidation waits for the next prices.

use std::mem;

use tidewater_types::fixes::MoneyFix;

use crate::accounts::{Pool, Standing};
use crate::limits::NEXT_PRICE_WAIT_MS;
use crate::risk::RiskPass;

impl RiskPass<'_> {
    /// Whether a solvent pool is below maintenance margin only by prices that may yet be put right.
    pub(super) fn may_have_slipped(&self, pool: Pool, standing: Standing) -> bool {
        let lost = self.accounts.positions_in(pool).map(|(_, it)| {
            let market = &self.markets[it.market];
            let slack_at = |mark| {
                i128::from(it.lots) * market.lot_value(mark)
                    - i128::from(it.lots.abs()) * market.maintenance_of(mark, it.tier)
            };
            slack_at(market.best_recent_mark(it.closing_side().opposite(), self.now)) - slack_at(market.mark)
        });
        self.block.has(MoneyFix::NearSlipWaits)
            && standing.equity >= 0
            && standing.slack() + lost.sum::<i128>() >= 0
    }

    /// A bankrupt pool that is solvent at the pending prices waits for them to act or be withdrawn. Closing it at marks that lag
    /// would give its winning legs to the book, and deny its other legs' winners what it is about to be able to pay. But it keeps
    /// its markets unsettled, so it does not wait out a slide.
    pub(super) fn awaits_pending_prices(&mut self, pool: Pool) -> bool {
        let positions = self.accounts.positions_in(pool);
        let gain: i128 =
            positions.map(|(_, it)| self.markets[it.market].imminent_gain(it.lots, self.now)).sum();
        self.worst_standing(pool).equity + gain >= 0
            && (!self.block.has(MoneyFix::BankruptWaitsOnce)
                || self.now.saturating_sub(*self.risk.waits.entry(pool).or_insert(self.now))
                    < NEXT_PRICE_WAIT_MS)
    }

    pub(super) fn forget_waits(&mut self) {
        let mut waits = mem::take(&mut self.risk.waits);
        waits.retain(|&pool, _| self.worst_standing(pool).equity < 0);
        self.risk.waits = waits;
    }
}
