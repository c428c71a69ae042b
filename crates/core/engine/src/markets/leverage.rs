//! Margin tiers, and what a lot needs as margin below the market's greatest leverage.
//!
//! Tiers go by lots and not by value, so that no price moves a position to another.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::margin::Tier;
use tidewater_types::{MarketId, Price, Rejection};

use super::Markets;
use super::market::{Market, div_up};
use super::terms::OrderTerms;
use crate::limits::{MAX_LEVERAGE, MAX_POSITION_LOTS, MAX_TIERS};

/// A limit on leverage, beside the market's own. It is one byte, since a position's row has room for no more.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Leverage(u8);

const _: () = assert!(MAX_LEVERAGE < u8::MAX as u16);

impl Leverage {
    pub const ANY: Self = Self(u8::MAX);

    pub fn at_most(leverage: Option<u16>) -> Self {
        leverage.and_then(|it| it.try_into().ok()).map_or(Self::ANY, Self)
    }
}

impl Default for Leverage {
    fn default() -> Self {
        Self::ANY
    }
}

impl From<Leverage> for u64 {
    fn from(limit: Leverage) -> Self {
        limit.0.into()
    }
}

impl Market {
    /// The limit of the tier that a position of `lots` is in, long or short.
    #[inline]
    pub fn tier_of(&self, lots: i64) -> Leverage {
        Leverage::at_most(
            self.tiers.iter().rfind(|it| lots.unsigned_abs() > it.above).map(|it| it.max_leverage),
        )
    }

    #[inline]
    pub fn leverage_within(&self, limit: Leverage) -> u16 {
        self.spec.max_leverage.min(limit.0.into())
    }

    /// Of one lot, with what is held back.
    #[inline(always)]
    pub fn initial_at(&self, limit: Leverage) -> i128 {
        let more =
            || self.part_of_value(self.leverage_within(limit)) - self.part_of_value(self.spec.max_leverage);
        (self.initial + if limit == Leverage::ANY { 0 } else { more() }).into()
    }

    #[inline(always)]
    pub fn maintenance_at(&self, tier: Leverage) -> i128 {
        match tier {
            Leverage::ANY => self.maintenance.into(),
            _ => self.maintenance_of(self.mark.max(self.firm_price()), tier),
        }
    }

    /// Of one lot, valued at `price`.
    #[cold]
    pub fn maintenance_of(&self, price: Price, tier: Leverage) -> i128 {
        let leverage = self.maintenance_leverage().min(tier.0.into());
        if self.maintenance == 0 { 0 } else { div_up(self.lot_value(price), 2 * i128::from(leverage)) }
    }

    #[cold]
    fn part_of_value(&self, parts: u16) -> i64 {
        self.margined_value().div_ceil(parts.into()) as i64
    }

    pub fn check_leverage(&self, leverage: Option<u16>) -> Result<Leverage, Rejection> {
        let is_valid = leverage.is_none_or(|it| (1..=self.spec.max_leverage).contains(&it));
        if is_valid { Ok(Leverage::at_most(leverage)) } else { Err(Rejection::BadLeverage) }
    }

    pub fn check_tiers(&self, tiers: &[Tier]) -> Result<(), Rejection> {
        let first = Tier { above: 0, max_leverage: self.spec.max_leverage };
        let last = Tier { above: MAX_POSITION_LOTS, max_leverage: 0 };
        let is_valid = tiers.len() <= MAX_TIERS
            && [&[first], tiers, &[last]]
                .concat()
                .is_sorted_by(|a, b| a.above < b.above && a.max_leverage > b.max_leverage);
        if is_valid { Ok(()) } else { Err(Rejection::BadTiers) }
    }
}

impl Markets {
    /// A lot's maintenance margin at the mark, and at a frozen market's settled value. [`Market::maintenance_at`] is the greater.
    pub fn maintenances(&self, market: &Market, tier: Leverage) -> [i128; 2] {
        match market.is_frozen() {
            true => [market.mark, market.firm_price()].map(|price| market.maintenance_of(price, tier)),
            false => [market.maintenance_at(tier); 2],
        }
    }

    /// They must have passed [`Market::check_tiers`].
    pub fn set_tiers(&mut self, market: MarketId, tiers: &[Tier]) {
        self.change(market, |market| market.tiers = tiers.into());
        self.terms[usize::from(market.0)] = OrderTerms::of(&self[market]);
        self.version += 1;
        (self.bounded_since, self.tiered_since) = (self.version, self.version);
    }

    /// The most that [`Market::initial_at`] can be while the market stays within its bounds.
    #[inline]
    pub fn most_initial_at(&self, market: &Market, limit: Leverage) -> i128 {
        let (most, greatest) = (i128::from(self.bounds(market.id).most_margin), market.spec.max_leverage);
        div_up(most * i128::from(greatest), market.leverage_within(limit).into())
    }
}
