//! Markets: their terms, marks, margin per lot and funding.

use std::ops::Index;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::venue::MarketSpec;
use tidewater_types::{Key, MarketId, Price, Rejection, Side, UnixMillis};

use crate::limits::*;
use crate::store::{Keyed, Row, Table};

pub const MILLION: i128 = 1_000_000;
const INTEREST_PPM: i64 = 100;
const INTEREST_CLAMP_PPM: i64 = 500;
const MAX_FUNDING_PPM: i64 = 5_000;

/// Rounds towards positive infinity. `divisor` must be positive.
pub fn div_up(dividend: i128, divisor: i128) -> i128 {
    -(-dividend).div_euclid(divisor)
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Market {
    pub id: MarketId,
    pub spec: MarketSpec,
    /// What one tick on one lot is worth.
    pub tick_value: u64,
    pub mark: Price,
    /// Margin for one lot at the mark. Whole per lot, so that an account's margin is linear in its sizes.
    pub initial: i64,
    pub maintenance: i64,
    priced_at: UnixMillis,
    /// The oracle message that set the mark. One that it overtook must not undo it.
    price_key: Key,
    pub halted: bool,
    /// All that one long lot has paid since the listing.
    pub funding: i128,
    premium_sum_ppm: i64,
    samples: u32,
}

impl Keyed for Market {
    type Id = MarketId;

    fn id(&self) -> MarketId {
        self.id
    }
}

impl Row for Market {}

impl Market {
    /// What one lot is worth at `price`.
    #[inline]
    pub fn lot_value(&self, price: Price) -> i128 {
        i128::from(price.0) * i128::from(self.tick_value)
    }

    pub fn fee(&self, price: Price, lots: u64, rate_ppm: i32) -> i128 {
        div_up(self.lot_value(price) * i128::from(lots) * i128::from(rate_ppm), MILLION)
    }

    /// What one long lot adds to its account's equity, apart from its cost.
    #[inline]
    pub fn worth(&self) -> i128 {
        self.lot_value(self.mark) - self.funding
    }

    /// What one lot held on `side` adds to equity less maintenance margin, apart from its cost.
    pub fn health(&self, side: Side) -> i128 {
        i128::from(side.sign()) * self.worth() - i128::from(self.maintenance)
    }

    /// The price `ticks` worse than the mark for an order on `side`, or the nearest that exists.
    #[inline]
    pub fn worse_by(&self, side: Side, ticks: i128) -> Price {
        Price((i128::from(self.mark.0) + i128::from(side.sign()) * ticks).clamp(1, u32::MAX.into()) as u32)
    }

    /// The worst price for `side` within both `bps` of the mark and the band.
    #[inline]
    pub fn limit(&self, side: Side, bps: u32) -> Price {
        let bps = bps.min(self.spec.band_bps.into());
        self.worse_by(side, (u64::from(self.mark.0) * u64::from(bps) / 10_000).into())
    }

    #[inline]
    pub fn is_stale(&self, now: UnixMillis) -> bool {
        now - self.priced_at > ORACLE_STALE_MS
    }

    #[inline]
    pub fn check_trading(&self, now: UnixMillis) -> Result<(), Rejection> {
        match self.halted {
            true => Err(Rejection::Halted),
            false if self.is_stale(now) => Err(Rejection::StaleOracle),
            false => Ok(()),
        }
    }

    fn check_mark(&self, price: Price) -> Result<(), Rejection> {
        if (1..=MAX_LOT_VALUE).contains(&self.lot_value(price)) { Ok(()) } else { Err(Rejection::OutOfRange) }
    }

    fn set_mark(&mut self, price: Price, key: Key, now: UnixMillis) {
        let (value, leverage) = (self.lot_value(price) as u64, u64::from(self.spec.max_leverage));
        (self.mark, self.price_key, self.priced_at) = (price, key, now);
        self.initial = value.div_ceil(leverage) as i64;
        self.maintenance = value.div_ceil(2 * leverage) as i64;
    }

    /// Notes how far the book lies beyond the mark.
    fn sample(&mut self, bid: Option<Price>, ask: Option<Price>) {
        let above = bid.map_or(0, |bid| bid.0.saturating_sub(self.mark.0));
        let below = ask.map_or(0, |ask| self.mark.0.saturating_sub(ask.0));
        self.premium_sum_ppm += (i64::from(above) - i64::from(below)) * 1_000_000 / i64::from(self.mark.0);
        self.samples += 1;
    }

    fn pay_funding(&mut self) -> i128 {
        let premium = self.premium_sum_ppm / i64::from(self.samples);
        let per_8_hours = premium + (INTEREST_PPM - premium).clamp(-INTEREST_CLAMP_PPM, INTEREST_CLAMP_PPM);
        let capped = per_8_hours.clamp(-8 * MAX_FUNDING_PPM, 8 * MAX_FUNDING_PPM);
        let per_lot = self.lot_value(self.mark) * i128::from(capped) / (8 * MILLION);
        (self.premium_sum_ppm, self.samples) = (0, 0);
        self.funding += per_lot;
        per_lot
    }
}

/// The value of a tick on a lot, if the terms are within their limits.
fn tick_value(spec: &MarketSpec) -> Option<u64> {
    let product = u128::from(spec.tick_micros) * u128::from(spec.lot_micros);
    let value = u64::try_from(product / 1_000_000).ok()?;
    let valid = product.is_multiple_of(1_000_000)
        && (1..=MAX_TICK_VALUE).contains(&value)
        && (1..=MAX_SYMBOL_BYTES).contains(&spec.symbol.len())
        && spec.symbol.bytes().all(|byte| byte.is_ascii_graphic())
        && spec.min_size.0 > 0
        && (1..=MAX_BAND_BPS).contains(&spec.band_bps)
        && (1..=MAX_LEVERAGE).contains(&spec.max_leverage)
        && (0..=MAX_FEE_PPM).contains(&spec.taker_fee_ppm)
        && (-spec.taker_fee_ppm..=MAX_FEE_PPM).contains(&spec.maker_fee_ppm);
    valid.then_some(value)
}

/// A market's number is its slot.
#[derive(Default)]
pub struct Markets {
    pub table: Table<Market>,
    /// Changes whenever the worth or margin of some lot does.
    epoch: u64,
}

impl Index<MarketId> for Markets {
    type Output = Market;

    #[inline(always)]
    fn index(&self, market: MarketId) -> &Market {
        &self.table[market.0.into()]
    }
}

impl Markets {
    pub fn restore(table: Table<Market>) -> Self {
        Self { table, epoch: 0 }
    }

    #[inline]
    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    #[inline]
    pub fn get(&self, market: MarketId) -> Result<&Market, Rejection> {
        self.table.get(market.0.into()).ok_or(Rejection::UnknownMarket)
    }

    pub fn ids(&self) -> impl Iterator<Item = MarketId> + use<> {
        (0..self.table.len() as u16).map(MarketId)
    }

    pub fn list(&mut self, spec: &MarketSpec, now: UnixMillis) -> Result<MarketId, Rejection> {
        let has_room = self.table.len() < MAX_MARKETS;
        let mut market = Market {
            id: MarketId(self.table.len() as u16),
            tick_value: tick_value(spec).filter(|_| has_room).ok_or(Rejection::OutOfRange)?,
            spec: spec.clone(),
            mark: spec.price,
            initial: 0,
            maintenance: 0,
            priced_at: now,
            price_key: Key::default(),
            halted: false,
            funding: 0,
            premium_sum_ppm: 0,
            samples: 0,
        };
        market.check_mark(spec.price)?;
        if self.table.iter().any(|(_, listed)| listed.spec.symbol == spec.symbol) {
            return Err(Rejection::AlreadyExists);
        }
        market.set_mark(spec.price, Key::default(), now);
        Ok(MarketId(self.table.insert(market) as u16))
    }

    pub fn set_halted(&mut self, market: MarketId, halted: bool) -> Result<(), Rejection> {
        self.get(market)?;
        self.table.update(market.0.into(), |market| market.halted = halted);
        Ok(())
    }

    /// Takes all of the prices or none.
    pub fn set_marks(
        &mut self,
        prices: &[(MarketId, Price)],
        key: Key,
        now: UnixMillis,
    ) -> Result<(), Rejection> {
        prices.iter().try_for_each(|&(market, price)| self.get(market)?.check_mark(price))?;
        for &(market, price) in prices {
            if key >= self[market].price_key {
                self.epoch += u64::from(price != self[market].mark);
                self.table.update(market.0.into(), |market| market.set_mark(price, key, now));
            }
        }
        Ok(())
    }

    pub fn sample(&mut self, market: MarketId, bid: Option<Price>, ask: Option<Price>) {
        self.table.update(market.0.into(), |market| market.sample(bid, ask));
    }

    /// Ends the market's funding interval, and returns what a long lot pays if it has samples.
    pub fn pay_funding(&mut self, market: MarketId) -> Option<i128> {
        (self[market].samples > 0).then(|| {
            self.epoch += 1;
            self.table.update(market.0.into(), Market::pay_funding)
        })
    }
}
