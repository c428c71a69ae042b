//! When a pool's liquidation waits for the next prices.

use std::mem;

use tidewater_policy::planted::Mistake;
use tidewater_types::{Price, Side};

use crate::accounts::Pool;
use crate::limits::{NEXT_PRICE_WAIT_MS, SLIP_WAIT_MS};
use crate::markets::Market;
use crate::risk::RiskPass;

impl RiskPass<'_> {
    /// Whether a pool is below maintenance margin only by prices that may yet be put right, or by marks that a slip holds back. A
    /// true price is among the last second's in each market. But a bankrupt pool keeps its markets unsettled, so after a while
    /// only the newest count for it.
    pub(super) fn may_have_slipped(&mut self, pool: Pool) -> bool {
        let now = self.now;
        !Mistake::SlipLiquidates.is_planted()
            && self.is_sound_at(pool, |market, side| market.best_recent_price(side, now))
            && (self.worst_standing(pool).equity >= 0
                || self.waited_ms(pool) < SLIP_WAIT_MS
                || self.is_sound_at(pool, |market, _| market.imminent_price(now)))
    }

    fn is_sound_at(&mut self, pool: Pool, price: impl Fn(&Market, Side) -> Price) -> bool {
        let (standing, swing) = (self.standing(pool), self.accounts.swing(self.markets, pool));
        let (mut at_marks, mut settled) = (swing.at_marks(standing).slack(), swing.settled_slack(standing));
        for (_, it) in self.accounts.positions_in(pool) {
            let market = &self.markets[it.market];
            let slack_at = |mark| {
                i128::from(it.lots) * market.lot_value(mark)
                    - i128::from(it.lots.abs()) * market.maintenance_of(mark, it.tier)
            };
            let lost = slack_at(price(market, it.closing_side().opposite())) - slack_at(market.mark);
            at_marks += lost;
            settled += if market.is_frozen() { 0 } else { lost };
        }
        at_marks.min(settled) >= 0
    }

    /// A bankrupt pool that is solvent at the pending prices waits for them to act or be withdrawn. Closing it at marks that lag
    /// would give its winning legs to the book, and deny its other legs' winners what it is about to be able to pay. But it keeps
    /// its markets unsettled, so it does not wait out a slide.
    ///
    /// So does one that those prices only help, if a position that has lost is about to gain. That one is kept off the book.
    pub(super) fn awaits_pending_prices(&mut self, pool: Pool) -> bool {
        let positions = self.accounts.positions_in(pool);
        let gain: i128 =
            positions.map(|(_, it)| self.markets[it.market].imminent_gain(it.lots, self.now)).sum();
        let may_rebound = gain > 0
            && self.accounts.positions_in(pool).any(|(slot, it)| self.may_gain(it) && self.loss_of(slot) > 0);
        (self.worst_standing(pool).equity + gain >= 0 || may_rebound)
            && self.waited_ms(pool) < NEXT_PRICE_WAIT_MS
    }

    /// All the bankrupt losers of a market wait together, however many blocks it takes to find them. The first call begins that.
    fn waited_ms(&mut self, pool: Pool) -> u64 {
        let positions = self.accounts.positions_in(pool).map(|(_, it)| it);
        let losing = positions.filter(|it| it.unsettled_loss(&self.markets[it.market]) > 0);
        let since = losing.map(|it| *self.risk.waits.entry(it.market).or_insert(self.now)).min();
        since.map_or(0, |since| self.now.saturating_sub(since))
    }

    /// Call it after a block's liquidations.
    pub(super) fn forget_waits(&mut self) {
        let mut waits = mem::take(&mut self.risk.waits);
        waits.retain(|&id, _| self.markets[id].winners().is_some() && self.liquidates_in(id));
        self.risk.waits = waits;
    }
}
