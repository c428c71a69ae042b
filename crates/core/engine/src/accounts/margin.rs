//! Which orders an account can afford. [`Maker`](super::Maker) asks again as a resting one is matched.
//!
//! A trade must leave the initial margin of its pool's positions. One that only closes may instead take the closed lots' own
//! share of equity, both at the marks and at any pending prices. Either way no run of trades adds up to more leverage than
//! one could.

use std::cell::OnceCell;
use std::ops::Deref;

use tidewater_types::{AccountId, MarketId, Order, Price, Side, Size, TimeInForce};

use super::Accounts;
use super::account::{Position, Standing, closable};
use crate::incoming::may_rest;
use crate::limits::MAX_MATCHES;
use crate::markets::{Market, Markets};
use crate::store::Slot;

#[inline]
fn ticks_lost(market: &Market, order: &Checked, price: Price) -> i64 {
    order.side.sign() * (i64::from(price.0) - i64::from(market.mark.0))
}

/// What so many lots of the order would lose at once if they traded at its limit. The band bounds it.
#[inline]
fn loss_at(market: &Market, order: &Checked, price: Price, lots: i64) -> i128 {
    let loss = market.lot_value(Price(ticks_lost(market, order, price).max(0) as u32)) * i128::from(lots);
    match order.time_in_force {
        TimeInForce::PostOnly => loss,
        _ => loss + market.fee(price, lots as u64, order.taker_fee_ppm),
    }
}

/// What an order of so many lots adds to the initial margin of its account's cross pool.
#[inline]
fn added_margin(market: &Market, before: &Position, side: Side, lots: i64) -> i128 {
    let mut after = *before;
    after.open_lots[side as usize] += lots;
    after.cross_initial(market) - before.cross_initial(market)
}

/// Each fill's fee is rounded up. An isolated position gives back a share of any allowance with each, so it needs one for
/// every lot.
fn rounding(order: &Checked, position: &Position, lots: i64) -> i128 {
    match order.time_in_force != TimeInForce::PostOnly && order.taker_fee_ppm > 0 {
        true if position.is_isolated => lots.into(),
        true => (lots.min(MAX_MATCHES as i64) - 1).into(),
        false => 0,
    }
}

/// Why an account cannot afford an order.
pub enum Shortfall {
    /// It lacks so much.
    Margin(i128),
    /// It has the margin only by the mark of a stale market.
    Stale,
}

impl From<i128> for Shortfall {
    fn from(lacking: i128) -> Self {
        Self::Margin(lacking)
    }
}

fn unless_lacking(margin: i128) -> Result<(), i128> {
    if margin > 0 { Err(margin) } else { Ok(()) }
}

/// What a closing order's pool has, whatever the order's price.
struct Means {
    equity: i128,
    /// Without profit in doubt elsewhere, and without its debts.
    firm: Standing,
    pending_gain: i128,
    position_margin: i128,
}

/// An order as its margin is checked, maybe at many prices.
pub struct Checked {
    terms: Order,
    taker_fee_ppm: i32,
    /// So that all those checks read the pool's positions once.
    means: OnceCell<Means>,
    /// Likewise, its unpaid funding and what its stale markets hold back.
    withheld: OnceCell<(i128, i128)>,
}

impl Checked {
    #[inline]
    pub fn new(terms: Order, taker_fee_ppm: i32) -> Self {
        Self { terms, taker_fee_ppm, means: OnceCell::new(), withheld: OnceCell::new() }
    }
}

impl Deref for Checked {
    type Target = Order;

    fn deref(&self) -> &Self::Target {
        &self.terms
    }
}

impl Accounts {
    /// The most initial margin that one more lot can need, while the market stays within its bounds and the position reaches no
    /// new tier. `None` if the position may be isolated.
    #[inline(always)]
    pub fn most_lot_margin(&self, markets: &Markets, account: AccountId, market: MarketId) -> Option<i64> {
        let most = markets.bounds(market).most_margin;
        match self.is_plain(account) {
            true => Some(most),
            false if self.may_isolate(account) => None,
            // As with no leverage at all.
            false => most.checked_mul(markets[market].spec.max_leverage.into()),
        }
    }

    /// No more than the cross pool's free margin, less what is [withheld](Self::withheld). It only reads one cached figure.
    #[inline(always)]
    pub fn surely_spare(&self, markets: &Markets, account: AccountId) -> i64 {
        let may_withhold = self.debtors().include(account) || markets.any_stale();
        if may_withhold { i64::MIN } else { self.margins[account.0].least_within_bounds(markets) }
    }

    /// What the cross pool may not spend of its free margin: its unpaid funding, and what its stale markets hold back.
    #[inline(always)]
    pub fn withheld(&self, markets: &Markets, account: AccountId) -> i128 {
        self.debtors().owed_by(account.into(), self, markets).max(0) + self.held_for_stale(markets, account)
    }

    #[inline]
    pub fn check_margin(
        &mut self,
        markets: &Markets,
        order: &Checked,
        position: Slot,
        price: Price,
        size: Size,
    ) -> Result<(), Shortfall> {
        let (market, before) = (&markets[order.market], self.positions[position]);
        let (side, lots) = (order.side, i64::from(size.0));
        let only_closes = order.reduce_only
            || (before.open_lots[side as usize] + lots) as u64 <= closable(before.lots, side);

        let loss = match before.is_isolated {
            true if only_closes => {
                return Ok(self.check_closing(markets, order, &before, price, lots)?);
            }
            true => self.check_isolated(markets, order, &before, price, lots)?,
            false => loss_at(market, order, price, lots),
        };
        let added = added_margin(market, &before, side, lots);
        let &(owed, held) = order.withheld.get_or_init(|| {
            (
                self.debtors().owed_by(order.account.into(), self, markets),
                self.held_for_stale(markets, order.account),
            )
        });
        let needed = added + loss + owed;
        unless_lacking(needed - self.least_free(markets, order.account, needed)).or_else(|lacking| {
            let may_close = only_closes && self.check_closing(markets, order, &before, price, lots).is_ok();
            if may_close { Ok(()) } else { Err(lacking) }
        })?;
        let is_safe = held == 0
            || only_closes && market.is_thrifty(side, price)
            || needed + held <= self.standing(markets, order.account.into()).free();
        if is_safe { Ok(()) } else { Err(Shortfall::Stale) }
    }

    /// Checks an isolated position's own part in an order that may open lots, and returns the cross pool's loss. That includes a
    /// maker's fee, which no margin is left there to pay.
    #[cold]
    fn check_isolated(
        &self,
        markets: &Markets,
        order: &Checked,
        position: &Position,
        price: Price,
        lots: i64,
    ) -> Result<i128, i128> {
        let (market, closed) = (&markets[order.market], lots.min(closable(position.lots, order.side) as i64));
        if closed > 0 {
            self.check_closing(markets, order, position, price, closed)?;
        } else {
            let reached = position.lots + order.side.sign() * lots;
            unless_lacking(self.isolated(markets, *position).lacks_to_grow(markets, reached))?;
        }
        let (opened, is_post_only) = (lots - closed, order.time_in_force == TimeInForce::PostOnly);
        let fee =
            if is_post_only { market.fee(price, opened as u64, market.spec.maker_fee_ppm.max(0)) } else { 0 };
        Ok(loss_at(market, order, price, opened) + rounding(order, position, opened) + fee)
    }

    /// Whether the position's pool can bear closing `lots` of it at `price`.
    #[cold]
    fn check_closing(
        &self,
        markets: &Markets,
        order: &Checked,
        position: &Position,
        price: Price,
        lots: i64,
    ) -> Result<(), i128> {
        let (market, pool) = (&markets[order.market], position.pool());
        let &Means { equity, firm, pending_gain, position_margin } = order.means.get_or_init(|| {
            let mut standing = self.appraise(markets, pool);
            standing.equity -= self.debtors().owed_by(pool, self, markets);
            let firm = self.without_doubt(markets, pool, standing, |it| it != order.market);
            let (firm, pending_gain) = self.without_debts(pool, firm, self.pending_gain(markets, pool));
            Means {
                equity: standing.equity,
                firm,
                pending_gain,
                position_margin: self.position_margin(markets, pool),
            }
        });
        let most_lost = loss_at(market, order, price, lots) + rounding(order, position, lots);
        let won =
            market.lot_value(Price((-ticks_lost(market, order, price)).max(0) as u32)) * i128::from(lots);
        if firm.may_close(market, position, lots, [most_lost, most_lost - won], pending_gain) {
            return Ok(());
        }
        unless_lacking(position_margin - i128::from(lots) * position.lot_initial(market) + most_lost - equity)
    }

    /// A market order's limit is usually further off than margin reaches. So if an order would close a position, and cannot rest,
    /// its limit moves in to the worst price that the margin pays for, and that a [stale](super::stale) market allows.
    #[inline]
    pub fn affordable_limit(
        &mut self,
        markets: &Markets,
        order: &Checked,
        slot: Slot,
        limit: Price,
    ) -> Price {
        if may_rest(order) {
            return limit;
        }
        let (market, position) = (&markets[order.market], &self.positions[slot]);
        let size = Size(closable(position.lots, order.side).min(order.size.0.into()) as u32);
        let (mut safe, mut most) = (0, ticks_lost(market, order, limit));
        if size.0 == 0 || most <= 0 {
            return limit;
        }
        let closing = Checked::new(Order { reduce_only: true, ..order.terms }, order.taker_fee_ppm);
        let mut ticks = most;
        while safe < most {
            match self.check_margin(markets, &closing, slot, market.worse_by(order.side, ticks.into()), size)
            {
                Ok(()) => safe = ticks,
                Err(_) => most = ticks - 1,
            }
            ticks = (safe + most + 1) / 2;
        }
        market.worse_by(order.side, safe.into())
    }
}
