//! A market's terms, mark, margin per lot and funding.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::venue::MarketSpec;
use tidewater_types::{Key, MarketId, Price, Rejection, Side, UnixMillis};

use crate::table::Row;

pub const MILLION: i128 = 1_000_000;
const MAX_MARKETS: usize = 1024;
const MAX_TICK_VALUE: u128 = 1_000_000_000_000;
const MAX_LOT_VALUE: i128 = 1 << 48;
const MAX_FEE_PPM: i32 = 50_000;
const ORACLE_STALE_MS: u64 = 30_000;
const INTEREST_PPM: i64 = 100;
const INTEREST_CLAMP_PPM: i64 = 500;
const MAX_PER_8_HOURS_PPM: i64 = 40_000;

pub fn div_up(dividend: i128, divisor: i128) -> i128 {
    -(-dividend).div_euclid(divisor)
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Market {
    pub id: MarketId,
    pub spec: MarketSpec,
    pub tick_value: u64,
    /// The oracle's newest price, and the margins of one lot at it.
    pub mark: Price,
    pub initial: i64,
    pub maintenance: i64,
    pub priced_at: UnixMillis,
    pub price_key: Key,
    pub halted: bool,
    /// All that one long lot has paid since the listing.
    pub funding: i128,
    /// The samples of this hour, one every 5 s.
    pub premium_sum_ppm: i64,
    pub samples: u32,
}

impl Row for Market {
    type Id = MarketId;

    fn id(&self) -> MarketId {
        self.id
    }
}

impl Market {
    /// `None` if the terms are outside their limits.
    pub(crate) fn list(number: usize, spec: &MarketSpec, now: UnixMillis) -> Option<Self> {
        let product = u128::from(spec.tick_micros) * u128::from(spec.lot_micros);
        let is_valid = number < MAX_MARKETS
            && product.is_multiple_of(1_000_000)
            && (1..=MAX_TICK_VALUE).contains(&(product / 1_000_000))
            && (1..=32).contains(&spec.symbol.len())
            && spec.symbol.bytes().all(|byte| byte.is_ascii_graphic())
            && spec.min_size.0 > 0
            && (1..=10_000).contains(&spec.band_bps)
            && (1..=200).contains(&spec.max_leverage)
            && (0..=MAX_FEE_PPM).contains(&spec.taker_fee_ppm)
            && (-spec.taker_fee_ppm..=MAX_FEE_PPM).contains(&spec.maker_fee_ppm);
        let unpriced = is_valid.then(|| Self {
            id: MarketId(number as u16),
            spec: spec.clone(),
            tick_value: (product / 1_000_000) as u64,
            mark: Price(0),
            initial: 0,
            maintenance: 0,
            priced_at: 0,
            price_key: Key::default(),
            halted: false,
            funding: 0,
            premium_sum_ppm: 0,
            samples: 0,
        });
        let mut market = unpriced.filter(|market| market.allows_mark(spec.price))?;
        market.set_mark(spec.price, Key::default(), now);
        Some(market)
    }

    pub(crate) fn lot_value(&self, price: Price) -> i128 {
        i128::from(price.0) * i128::from(self.tick_value)
    }

    pub(crate) fn fee(&self, price: Price, lots: u64, rate_ppm: i32) -> i128 {
        div_up(self.lot_value(price) * i128::from(lots) * i128::from(rate_ppm), MILLION)
    }

    /// What one long lot adds to equity, apart from its cost.
    pub(crate) fn worth(&self) -> i128 {
        self.lot_value(self.mark) - self.funding
    }

    /// What one lot on `side` adds to equity less maintenance margin, apart from its cost.
    pub(crate) fn health(&self, side: Side) -> i128 {
        i128::from(side.sign()) * self.worth() - i128::from(self.maintenance)
    }

    pub(crate) fn worse_by(&self, side: Side, ticks: i128) -> Price {
        Price((i128::from(self.mark.0) + i128::from(side.sign()) * ticks).clamp(1, u32::MAX.into()) as u32)
    }

    /// The worst price for `side` within both `bps` of the mark and the band.
    pub(crate) fn limit(&self, side: Side, bps: u32) -> Price {
        self.worse_by(side, i128::from(self.mark.0) * i128::from(bps.min(self.spec.band_bps.into())) / 10_000)
    }

    pub(crate) fn is_stale(&self, now: UnixMillis) -> bool {
        now - self.priced_at > ORACLE_STALE_MS
    }

    pub(crate) fn check_trading(&self, now: UnixMillis) -> Result<(), Rejection> {
        match (self.halted, self.is_stale(now)) {
            (true, _) => Err(Rejection::Halted),
            (_, true) => Err(Rejection::StaleOracle),
            _ => Ok(()),
        }
    }

    pub(crate) fn allows_mark(&self, price: Price) -> bool {
        (1..=MAX_LOT_VALUE).contains(&self.lot_value(price))
    }

    /// A price that a greater key has overtaken is ignored.
    pub(crate) fn set_mark(&mut self, price: Price, key: Key, now: UnixMillis) {
        if key >= self.price_key {
            let (value, leverage) = (self.lot_value(price), i128::from(self.spec.max_leverage));
            (self.mark, self.price_key, self.priced_at) = (price, key, now);
            (self.initial, self.maintenance) =
                (div_up(value, leverage) as i64, div_up(value, 2 * leverage) as i64);
        }
    }

    /// Notes how far the book lies beyond the mark.
    pub(crate) fn sample(&mut self, [bid, ask]: [Option<Price>; 2]) {
        let above = i64::from(bid.map_or(0, |bid| bid.0.saturating_sub(self.mark.0)));
        let below = i64::from(ask.map_or(0, |ask| self.mark.0.saturating_sub(ask.0)));
        self.premium_sum_ppm += (above - below) * 1_000_000 / i64::from(self.mark.0);
        self.samples += 1;
    }

    /// What a long lot pays for the hour, if the hour has samples.
    pub(crate) fn pay_funding(&mut self) -> Option<i128> {
        let premium = self.premium_sum_ppm.checked_div(self.samples.into())?;
        let rate = premium + (INTEREST_PPM - premium).clamp(-INTEREST_CLAMP_PPM, INTEREST_CLAMP_PPM);
        let rate = rate.clamp(-MAX_PER_8_HOURS_PPM, MAX_PER_8_HOURS_PPM);
        let per_lot = self.lot_value(self.mark) * i128::from(rate) / (8 * MILLION);
        (self.premium_sum_ppm, self.samples, self.funding) = (0, 0, self.funding + per_lot);
        Some(per_lot)
    }
}
