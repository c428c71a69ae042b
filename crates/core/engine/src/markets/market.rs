//! One market: its terms, and what one lot is worth and needs as margin.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_policy::planted::Mistake;
use tidewater_types::margin::Tier;
use tidewater_types::risk::Terms;
use tidewater_types::venue::MarketSpec;
use tidewater_types::{MarketId, Order, Price, Rejection, Side, TimeInForce, UnixMillis};

use super::basis::Basis;
use super::funding::Funding;
use super::old_leverages::OldLeverages;
use super::price_guard::Prices;
use crate::limits::{
    DEFAULT_MAX_OPEN_INTEREST, MAX_BAND_BPS, MAX_FEE_PPM, MAX_LEVERAGE, MAX_LOT_VALUE, MAX_SYMBOL_BYTES,
    MAX_TICK_VALUE, ORACLE_STALE_MS,
};
use crate::store::{Keyed, Numbered, Row};

pub const MILLION: i128 = 1_000_000;
pub const BILLION: i128 = 1_000_000_000;

/// Whether an order on `side` with this limit may trade at `price`.
#[inline(always)]
pub fn reaches(side: Side, limit: Price, price: Price) -> bool {
    // Sides come in no order that a processor could predict.
    std::hint::select_unpredictable(side == Side::Buy, price <= limit, price >= limit)
}

/// Rounds towards positive infinity. `divisor` must be positive.
#[inline]
pub fn div_up(dividend: i128, divisor: i128) -> i128 {
    // Wide division is a library call, and nearly every fee fits in a word.
    match (u64::try_from(dividend), u64::try_from(divisor)) {
        (Ok(dividend), Ok(divisor)) => dividend.div_ceil(divisor).into(),
        _ => -(-dividend).div_euclid(divisor),
    }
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
    /// It is 0 only if the price is final, and then no tier asks for more.
    pub maintenance: i64,
    pub halted: bool,
    pub delisted: bool,
    /// It takes only orders that close.
    pub reduce_only: bool,
    pub tiers: Vec<Tier>,
    pub max_open_interest: i128,
    pub old_leverages: OldLeverages,
    /// It has been halted or stale since the last seal that found it open.
    pub was_closed: bool,
    pub liquidates_from: UnixMillis,
    /// The last seal found that its losers may be unable to pay for its move, or it is frozen and has moved.
    pub is_unsettled: bool,
    pub basis: Basis,
    pub prices: Prices,
    pub funding: Funding,
}

impl Numbered for Market {}

impl Keyed for Market {
    type Id = MarketId;

    fn id(&self) -> MarketId {
        self.id
    }
}

impl Row for Market {}

impl Market {
    /// `OutOfRange` unless the terms are within their limits.
    pub fn new(id: MarketId, spec: MarketSpec, marked_at: UnixMillis) -> Result<Self, Rejection> {
        let tick_value = tick_value(&spec).ok_or(Rejection::OutOfRange)?;
        let mut market = Self {
            id,
            tick_value,
            mark: spec.price,
            initial: 0,
            maintenance: 0,
            halted: false,
            delisted: false,
            reduce_only: false,
            tiers: Vec::new(),
            max_open_interest: DEFAULT_MAX_OPEN_INTEREST,
            old_leverages: OldLeverages::default(),
            was_closed: false,
            liquidates_from: 0,
            is_unsettled: false,
            basis: Basis::at(i128::from(spec.price.0) * i128::from(tick_value)),
            prices: Prices::new(marked_at),
            funding: Funding::default(),
            spec,
        };
        market.check_mark(market.mark)?;
        market.set_margins();
        Ok(market)
    }

    /// What one lot is worth at `price`.
    #[inline]
    pub fn lot_value(&self, price: Price) -> i128 {
        i128::from(price.0) * i128::from(self.tick_value)
    }

    /// What one lot is worth at the mark.
    #[inline]
    pub fn worth(&self) -> i128 {
        self.lot_value(self.mark)
    }

    #[inline]
    pub fn fee(&self, price: Price, lots: u64, rate_ppm: i32) -> i128 {
        div_up(self.lot_value(price) * i128::from(lots) * i128::from(rate_ppm), MILLION)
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

    /// A delisted market's mark is final, and never stale.
    #[inline]
    pub fn is_stale(&self, now: UnixMillis) -> bool {
        now.saturating_sub(self.prices.marked_at) > ORACLE_STALE_MS && !self.delisted
    }

    #[inline]
    pub fn check_trading(&self, now: UnixMillis) -> Result<(), Rejection> {
        match () {
            () if self.delisted => Err(Rejection::Delisted),
            () if self.halted => Err(Rejection::Halted),
            () if self.is_stale(now) => Err(Rejection::StaleOracle),
            () => Ok(()),
        }
    }

    /// The worst price at which the order may trade, if the market takes it now.
    #[inline]
    pub fn check_price(&self, order: &Order, now: UnixMillis) -> Result<Price, Rejection> {
        self.check_trading(now)?;
        match order.price {
            Price(bps) if order.time_in_force == TimeInForce::Market => Ok(self.limit(order.side, bps)),
            Price(0) => Err(Rejection::OutOfRange),
            price if reaches(order.side, self.limit(order.side, u32::MAX), price) => Ok(price),
            _ => Err(Rejection::PriceBand),
        }
    }

    pub fn check_mark(&self, price: Price) -> Result<(), Rejection> {
        if (1..=MAX_LOT_VALUE).contains(&self.lot_value(price)) { Ok(()) } else { Err(Rejection::OutOfRange) }
    }

    pub fn maintenance_leverage(&self) -> u16 {
        self.old_leverages.highest().unwrap_or(self.spec.max_leverage)
    }

    /// What a lot's margins are a part of. No price frees margin in a frozen market.
    pub(super) fn margined_value(&self) -> u64 {
        self.lot_value(self.mark.max(self.firm_price())) as u64
    }

    /// Initial margin also holds back what a lot may be about to lose: the way to a price that is not yet
    /// borne out, and an unsettled move that deleveraging may take back. So neither can back new risk or leave.
    pub(super) fn set_margins(&mut self) {
        if self.is_frozen() {
            self.is_unsettled = self.unsettled_move() != 0;
        }
        let value = self.margined_value();
        let pending = self.prices.pending().map_or(0, |price| price.0.abs_diff(self.mark.0));
        let unsettled =
            if self.is_unsettled { div_up(self.unsettled_move().abs(), BILLION) as u64 } else { 0 };
        let held_back = u64::from(pending) * self.tick_value + unsettled;
        self.initial = (value.div_ceil(self.spec.max_leverage.into()) + held_back) as i64;
        self.maintenance = if self.delisted && !Mistake::DelistedNeedsMargin.is_planted() {
            0
        } else {
            value.div_ceil(2 * u64::from(self.maintenance_leverage())) as i64
        };
    }

    /// The market's terms with these changes, if they are within their limits.
    pub fn spec_with(&self, terms: &Terms) -> Result<MarketSpec, Rejection> {
        let old = &self.spec;
        let spec = MarketSpec {
            min_size: terms.min_size.unwrap_or(old.min_size),
            band_bps: terms.band_bps.unwrap_or(old.band_bps),
            max_leverage: terms.max_leverage.unwrap_or(old.max_leverage),
            maker_fee_ppm: terms.maker_fee_ppm.unwrap_or(old.maker_fee_ppm),
            taker_fee_ppm: terms.taker_fee_ppm.unwrap_or(old.taker_fee_ppm),
            ..old.clone()
        };
        tick_value(&spec).map(|_| spec).ok_or(Rejection::OutOfRange)
    }

    /// A lower leverage binds new orders at once, and open positions only after notice.
    pub fn set_spec(&mut self, spec: MarketSpec, now: UnixMillis) {
        if spec.max_leverage != self.spec.max_leverage {
            self.old_leverages.replace(self.spec.max_leverage, spec.max_leverage, now);
        }
        self.spec = spec;
    }
}

/// The value of a tick on a lot, if the terms are within their limits.
fn tick_value(spec: &MarketSpec) -> Option<u64> {
    let value = u64::try_from(spec.tick_value()?.0).ok()?;
    let valid = (1..=MAX_TICK_VALUE).contains(&value)
        && (1..=MAX_SYMBOL_BYTES).contains(&spec.symbol.len())
        && spec.symbol.chars().all(is_visible)
        && spec.min_size.0 > 0
        && (1..=MAX_BAND_BPS).contains(&spec.band_bps)
        && (1..=MAX_LEVERAGE).contains(&spec.max_leverage)
        && (0..=MAX_FEE_PPM).contains(&spec.taker_fee_ppm)
        && (-spec.taker_fee_ppm..=MAX_FEE_PPM).contains(&spec.maker_fee_ppm);
    valid.then_some(value)
}

/// Not a control, a space or a mark of direction. The ranges are spelt out, since Unicode's tables change with the compiler.
fn is_visible(character: char) -> bool {
    !matches!(
        u32::from(character),
        0..=0x20 | 0x7f..=0xa0 | 0xad | 0x61c | 0x1680 | 0x180e | 0x2000..=0x200f | 0x2028..=0x202f | 0x205f..=0x206f | 0x3000 | 0xfeff
    )
}
