//! A market's settled value, and its move since. `risk::doubt` and `risk::frozen` have the rules that use them.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{Price, Side};

use super::market::{BILLION, Market};
use crate::limits::MAX_LOT_VALUE;

/// What a market's profit is measured from.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Basis {
    /// What a lot is worth at the last mark that all its holders could pay for, plus the funding since. It is in
    /// billionths of the smallest unit of money, as funding is.
    Settled(i128),
    /// The same, while nobody can trade in the market.
    Frozen(i128),
}

impl Basis {
    pub fn at(worth: i128) -> Self {
        Self::Settled(worth * BILLION)
    }
}

impl Market {
    /// How far a lot's worth lies above its settled value, in billionths.
    #[inline]
    pub fn unsettled_move(&self) -> i128 {
        let (Basis::Settled(billionths) | Basis::Frozen(billionths)) = self.basis;
        self.worth() * BILLION - billionths
    }

    /// What a lot is worth at the settled value, in billionths.
    pub fn settled_value(&self) -> i128 {
        self.worth() * BILLION - self.unsettled_move()
    }

    /// The side that has gained by that, unless the market is frozen.
    pub fn winners(&self) -> Option<Side> {
        let has_gained = |side: &Side| i128::from(side.sign()) * self.unsettled_move() > 0;
        [Side::Buy, Side::Sell].into_iter().find(has_gained).filter(|_| !self.is_frozen())
    }

    /// What a position of `lots` has gained by it, rounded down. A loss is negative.
    #[inline]
    pub fn unsettled_gain(&self, lots: i64) -> i128 {
        (i128::from(lots) * self.unsettled_move()).div_euclid(BILLION)
    }

    /// What is in doubt of a position of `lots`.
    #[inline]
    pub fn doubt(&self, lots: i64) -> i128 {
        match self.basis {
            Basis::Settled(_) if self.is_unsettled => self.unsettled_gain(lots).max(0),
            _ => {
                let side = if lots > 0 { Side::Buy } else { Side::Sell };
                i128::from(lots.abs()) * self.frozen_gain(side).max(0)
            }
        }
    }

    #[inline]
    pub fn is_frozen(&self) -> bool {
        matches!(self.basis, Basis::Frozen(_))
    }

    /// What a lot held on `side` has gained by the mark of a frozen market, rounded up. Otherwise 0.
    #[inline]
    pub fn frozen_gain(&self, side: Side) -> i128 {
        if self.is_frozen() {
            -(-i128::from(side.sign()) * self.unsettled_move()).div_euclid(BILLION)
        } else {
            0
        }
    }

    /// The mark, or the price nearest below a frozen market's settled value.
    pub fn firm_price(&self) -> Price {
        let Basis::Frozen(billionths) = self.basis else { return self.mark };
        let most = (MAX_LOT_VALUE / i128::from(self.tick_value)).min(u32::MAX.into());
        Price((billionths / BILLION / i128::from(self.tick_value)).clamp(1, most) as u32)
    }
}
