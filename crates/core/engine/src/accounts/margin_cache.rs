//! The margin of each account's cross pool, kept so that an order need not read all of the account's positions.
//!
//! Any change of a price outdates the exact [`Standing`]. So beside it is the least free margin that the account
//! could have while every market stays within its bounds, which lasts until one leaves them. A check that
//! passes with that figure passes with the exact one, and one that fails is made again, so it decides nothing.

use std::hint::select_unpredictable;

use super::account::{Position, Standing};
use crate::markets::Markets;

impl Position {
    /// The least that it adds to the free margin of its account's cross pool.
    #[inline(always)]
    pub fn least_free(&self, markets: &Markets) -> i128 {
        let (terms, lots) = (markets.terms(self.market), self.worst_lots());
        let equity = i128::from(self.lots) * i128::from(terms.bounds.worst_worth(self.lots)) - self.cost;
        match self.is_plain() && lots <= terms.plain_lots {
            true => equity - i128::from(lots) * i128::from(terms.bounds.most_margin),
            false if self.is_isolated => -self.most_initial(markets),
            false => equity - self.most_initial(markets),
        }
    }

    /// The most that it adds to that pool's initial margin.
    #[cold]
    fn most_initial(&self, markets: &Markets) -> i128 {
        let (market, worst) = (&markets[self.market], self.worst_lots());
        let limit = self.limit_for(market, worst);
        let lots = match self.is_isolated {
            false => worst,
            true if limit < self.limit_for(market, 0) => self.opening_lots() + self.lots.abs(),
            true => self.opening_lots(),
        };
        i128::from(lots) * markets.most_initial_at(market, limit)
    }
}

/// What every order reads of its account: one cache line. The default knows nothing.
#[derive(Clone, Default)]
#[repr(align(64))]
pub struct MarginCache {
    standing: Standing,
    /// Cut down to fit.
    least_free: i64,
    /// The markets' version when both were worked out. That is never 0.
    version: u64,
}

const _: () = assert!(size_of::<MarginCache>() == 64);

impl MarginCache {
    pub fn new(markets: &Markets, standing: Standing, least_free: i128) -> Self {
        let mut cache = Self { standing, least_free: 0, version: markets.version() };
        cache.add_free(least_free);
        cache
    }

    #[inline(always)]
    pub fn standing(&self, markets: &Markets) -> Option<Standing> {
        (self.version == markets.version()).then_some(self.standing)
    }

    /// No more than the account's free margin, and exactly that if it is known.
    #[inline(always)]
    pub fn least_free(&self, markets: &Markets) -> Option<i128> {
        let bounded = (self.version >= markets.bounded_since()).then_some(self.least_free.into());
        self.standing(markets).map(|standing| standing.free()).or(bounded)
    }

    /// No more than the account's free margin.
    #[inline(always)]
    pub fn least_within_bounds(&self, markets: &Markets) -> i64 {
        if self.version >= markets.bounded_since() { self.least_free } else { i64::MIN }
    }

    /// Follows a payment.
    #[inline]
    pub fn credit(&mut self, markets: &Markets, amount: i128) {
        if self.version == markets.version() {
            self.standing.equity += amount;
        }
        self.add_free(amount);
    }

    /// Follows a change in initial margin that no position causes.
    pub fn hold_back(&mut self, markets: &Markets, amount: i128) {
        if self.version == markets.version() {
            self.standing.initial += amount;
        }
        self.add_free(-amount);
    }

    /// Follows a change in [`Position::worst_lots`] alone, of a plain position that reaches no tier.
    #[inline(always)]
    pub fn expose(&mut self, markets: &Markets, position: &Position, lots: i64) {
        let terms = markets.terms(position.market);
        // Which accounts have been appraised since the last price is nothing that a processor could predict.
        let counted = select_unpredictable(self.version == markets.version(), lots, 0);
        self.standing.initial += i128::from(counted) * i128::from(terms.initial);
        match lots.checked_mul(terms.bounds.most_margin).and_then(|more| self.least_free.checked_sub(more)) {
            Some(left) => self.least_free = left,
            None => self.add_free(i128::from(-lots) * i128::from(terms.bounds.most_margin)),
        }
    }

    /// Follows any change in a position.
    #[inline]
    pub fn follow(&mut self, markets: &Markets, before: &Position, after: &Position) {
        if self.version == markets.version() {
            self.standing -= before.cross_standing(&markets[after.market]);
            self.standing += after.cross_standing(&markets[after.market]);
        }
        self.add_free(after.least_free(markets) - before.least_free(markets));
    }

    /// Follows a change in the orders behind any position, which were `open_lots`.
    #[cold]
    #[inline(never)]
    pub fn follow_orders(&mut self, markets: &Markets, open_lots: [i64; 2], after: &Position) {
        self.follow(markets, &Position { open_lots, ..*after }, after);
    }

    #[inline(always)]
    fn add_free(&mut self, amount: i128) {
        match (i128::from(self.least_free) + amount).min(i64::MAX.into()).try_into() {
            Ok(sum) => self.least_free = sum,
            Err(_) => self.version = 0,
        }
    }
}
