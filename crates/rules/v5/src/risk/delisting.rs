//! The settlement of a delisted market.

use tidewater_types::balance::FillKind;
use tidewater_types::{MarketId, Side};

use super::RiskPass;
use super::forced::ForcedPrice;
use crate::limits::SETTLEMENT_STEPS_PER_BLOCK;

impl RiskPass<'_> {
    /// Clears delisted markets, a part in each block. Bankrupt holders are deleveraged first, so that
    /// the rest can be closed at the mark, which changes nobody's equity.
    pub(super) fn settle_delisted(&mut self) {
        let mut steps = if self.controls.are_disks_full() { 0 } else { SETTLEMENT_STEPS_PER_BLOCK };
        for market in self.markets.ids() {
            if self.markets[market].delisted {
                steps -= self.trading().clear_book(market, steps);
                if self.liquidates_in(market) && !self.markets[market].is_unsettled {
                    steps -= self.close_holders(market, steps);
                }
            }
        }
    }

    /// Returns the steps taken.
    fn close_holders(&mut self, market: MarketId, most: usize) -> usize {
        let mut steps = 0;
        while steps < most
            && let Some(long) = self.accounts.index_mut().first_holder(market, Side::Buy)
            && let Some(short) = self.accounts.index_mut().first_holder(market, Side::Sell)
        {
            let position = self.accounts.position(long, market);
            self.close_against(
                position,
                self.accounts.positions()[position].lots.unsigned_abs(),
                short,
                ForcedPrice::At(self.markets[market].mark),
                FillKind::Settlement,
            );
            steps += 1;
        }
        steps
    }
}
