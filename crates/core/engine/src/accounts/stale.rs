//! What a pool may spend while it has a position in a stale market.
//!
//! Its owner may know of a loss there that the venue does not. So no money leaves it, and its trades in other markets must
//! leave what the stale position could lose, beside their margin. Or else it could lose its money to a friend, or isolate it. A pool
//! that has less can still close its other positions, near their marks.

use tidewater_policy::planted::Mistake;
use tidewater_types::{AccountId, Price, Rejection, Side};

use super::Accounts;
use super::pool::Pool;
use crate::limits::STALE_RISE;
use crate::markets::{Market, Markets, div_up, reaches};

impl Market {
    /// The worst price at which such a pool may close. It loses no more by that than a liquidation's penalty, to the next tick.
    fn thrifty_limit(&self, side: Side) -> Price {
        self.worse_by(side, div_up(self.maintenance.into(), 2 * i128::from(self.tick_value)))
    }

    pub(super) fn is_thrifty(&self, side: Side, price: Price) -> bool {
        reaches(side, self.thrifty_limit(side), price)
    }
}

impl Accounts {
    /// What the pool's positions in stale markets could lose: a long its whole value, and a short a rise by [`STALE_RISE`].
    #[inline]
    fn stale_risk(&self, markets: &Markets, pool: Pool) -> i128 {
        let held = markets.stale().filter(|it| self.open_interest(it.id) > 0).filter_map(|market| {
            let position = self.positions.by_id((pool.account, market.id)).filter(|it| it.pool() == pool)?;
            let times = if position.lots > 0 { 1 } else { STALE_RISE - 1 };
            Some(i128::from(position.lots.abs()) * market.worth() * times)
        });
        held.sum()
    }

    /// What the account's trades must leave in its cross pool, beyond initial margin.
    #[inline]
    pub fn held_for_stale(&self, markets: &Markets, account: AccountId) -> i128 {
        if Mistake::StaleHoldsNothing.is_planted() { 0 } else { self.stale_risk(markets, account.into()) }
    }

    pub fn holds_stale(&self, markets: &Markets, pool: Pool) -> bool {
        self.stale_risk(markets, pool) > 0
    }

    /// The most that may leave a pool which has so much `free` margin once its funding is paid.
    ///
    /// Open profit backs margin but cannot be withdrawn, and nor can more than the venue holds.
    pub fn spare(&self, markets: &Markets, pool: Pool, free: i128) -> Result<i128, Rejection> {
        if self.holds_stale(markets, pool) {
            return Err(Rejection::StaleOracle);
        }
        let own = self.spendable(pool) - self.debtors().owed_by(pool, self, markets);
        Ok(free.min(own).min(self.treasury.deposits()))
    }
}
