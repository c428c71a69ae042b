//! A market in which nobody can trade is *frozen*: it is not settled, whatever its mark does.
//!
//! Deficits are measured with such markets at their settled values, and the whole halt is one jump when it ends. So no
//! price in between decides who bears a deficit. The mark only holds money back, and gets positions elsewhere closed sooner.

use super::RiskPass;
use crate::accounts::Pool;
use crate::markets::Basis;

impl RiskPass<'_> {
    /// Comes after a block's prices, and before anything that they could move.
    pub fn freeze_markets(&mut self) {
        for id in self.markets.ids() {
            let market = &self.markets[id];
            let (Basis::Settled(value) | Basis::Frozen(value)) = market.basis;
            let is_open = self.is_matching() && (market.delisted || market.check_trading(self.now).is_ok());
            let is_frozen = !is_open && self.accounts.open_interest(id) > 0;
            if is_frozen != market.is_frozen() {
                let basis = if is_frozen { Basis::Frozen(value) } else { Basis::Settled(value) };
                self.markets.change(id, |market| market.basis = basis);
            }
        }
    }

    /// With frozen markets at their settled values, the others at their marks, and all funding paid.
    pub(super) fn frozen_equity(&self, pool: Pool) -> i128 {
        self.settled_equity(pool, |_| false)
    }

    pub(super) fn holds_frozen(&self, pool: Pool) -> bool {
        self.markets.any_frozen()
            && self.accounts.positions_in(pool).any(|(_, it)| self.markets[it.market].is_frozen())
    }
}
