//! A market's funding rate, from the samples of its book's premium.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{Price, UnixMillis};

use super::basis::Basis;
use super::market::{BILLION, Market};
use crate::limits::{FUNDING_INTERVAL_MS, FUNDING_SAMPLE_MS};

const SAMPLES_PER_HOUR: i64 = (FUNDING_INTERVAL_MS / FUNDING_SAMPLE_MS) as i64;
/// For eight hours, as is the clamp.
const INTEREST_PPB: i64 = 100_000;
const INTEREST_CLAMP_PPB: i64 = 500_000;
const MAX_HOURLY_PPB: i64 = 5_000_000;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Funding {
    pub premium_sum_ppb: i64,
    pub samples: u32,
    /// The last rate that was charged, the mark that it applies to, and when that was.
    pub rate_ppb: i64,
    pub price: Price,
    pub at: UnixMillis,
    /// Flips with each rate. A position that differs has yet to pay.
    pub round: bool,
}

impl Market {
    /// The rate for a whole hour, going by the samples so far. It is at most half the maintenance rate.
    pub fn hourly_rate_ppb(&self) -> i64 {
        let premium = self.funding.premium_sum_ppb / i64::from(self.funding.samples.max(1));
        let per_8_hours = premium + (INTEREST_PPB - premium).clamp(-INTEREST_CLAMP_PPB, INTEREST_CLAMP_PPB);
        let cap = MAX_HOURLY_PPB.min(BILLION as i64 / (4 * i64::from(self.maintenance_leverage())));
        (per_8_hours / 8).clamp(-cap, cap)
    }

    /// Each sample stands for the time until the next, so a market pays only for the time that it was open. An hour
    /// that older rules set the clock back in has more samples, and still counts as one.
    pub fn set_rate(&mut self, at: UnixMillis) {
        let rate_ppb =
            self.hourly_rate_ppb() * i64::from(self.funding.samples).min(SAMPLES_PER_HOUR) / SAMPLES_PER_HOUR;
        let round = !self.funding.round;
        self.funding =
            Funding { premium_sum_ppb: 0, samples: 0, rate_ppb, price: self.firm_price(), at, round };
        let owed = self.owed(1);
        let (Basis::Settled(billionths) | Basis::Frozen(billionths)) = &mut self.basis;
        *billionths += owed;
    }

    /// What `lots` owe at the last rate, in billionths of the smallest unit of money.
    pub fn owed(&self, lots: i64) -> i128 {
        i128::from(lots) * self.lot_value(self.funding.price) * i128::from(self.funding.rate_ppb)
    }
}
