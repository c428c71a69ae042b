//! The margin that one position needs, at its tier and its account's chosen leverage.

use tidewater_types::MarketId;

use super::Accounts;
use super::account::{Position, Standing};
use crate::markets::{Leverage, Market, Markets};
use crate::store::Slot;

impl Accounts {
    /// Follows a change of the market's tiers, so that no position is in a stricter one than is listed.
    pub fn ease_tiers(&mut self, markets: &Markets, market: MarketId) {
        for account in self.index.may_be_tiered(market) {
            let slot = self.position(account, market);
            self.ease_tier(markets, slot);
        }
    }

    /// Its liquidation price stays, and only becomes safer.
    pub(super) fn ease_tier(&mut self, markets: &Markets, slot: Slot) {
        let before = self.positions[slot];
        let market = &markets[before.market];
        let after = Position { tier: before.tier_with(market, before.lots), ..before };
        if after.tier != before.tier {
            self.store(market, slot, after);
            self.margins[before.account.0].follow(markets, &before, &after);
        }
    }
}

impl Position {
    /// It shares margin, at the market's own rates, as long as its orders reach no tier.
    #[inline(always)]
    pub fn is_plain(&self) -> bool {
        (self.leverage == Leverage::ANY) & (self.tier == Leverage::ANY) & !self.is_isolated
    }

    /// Its tier once trades have brought it to `lots`. Growing never eases that and shrinking never tightens it, so new
    /// tiers raise no maintenance margin that initial margin has not been asked for first.
    #[inline]
    pub(super) fn tier_with(&self, market: &Market, lots: i64) -> Leverage {
        match market.tier_of(lots) {
            listed if lots.signum() != self.lots.signum() => listed,
            listed if lots.abs() > self.lots.abs() => listed.min(self.tier),
            listed => listed.max(self.tier),
        }
    }

    /// The limit that sets its initial margin, if it is or may become `lots`.
    #[inline]
    pub fn limit_for(&self, market: &Market, lots: i64) -> Leverage {
        self.leverage.min(self.tier).min(market.tier_of(lots))
    }

    /// The initial margin of one of its lots, whatever leverage its account has chosen.
    pub(super) fn lot_initial(&self, market: &Market) -> i128 {
        market.initial_at(self.tier.min(market.tier_of(self.lots)))
    }

    /// That, for all its lots. It is what a fill must leave.
    pub(super) fn least_initial(&self, market: &Market) -> i128 {
        i128::from(self.lots.abs()) * self.lot_initial(market)
    }

    #[inline]
    pub fn lot_maintenance(&self, market: &Market) -> i128 {
        market.maintenance_at(self.tier)
    }

    /// What it adds to its own pool.
    #[inline(always)]
    pub fn standing(&self, market: &Market) -> Standing {
        let lots = if self.is_isolated { self.lots.abs() } else { self.worst_lots() };
        Standing {
            equity: i128::from(self.lots) * market.worth() - self.cost,
            initial: i128::from(lots) * market.initial_at(self.limit_for(market, lots)),
            maintenance: i128::from(self.lots.abs()) * self.lot_maintenance(market),
        }
    }

    /// What it adds to its account's cross pool.
    #[inline(always)]
    pub fn cross_standing(&self, market: &Market) -> Standing {
        match self.is_isolated {
            true => Standing { initial: self.reserved(market), ..Standing::default() },
            false => self.standing(market),
        }
    }

    #[inline]
    pub fn cross_initial(&self, market: &Market) -> i128 {
        self.cross_standing(market).initial
    }
}
