//! Counts who has been seen in the last 0.5 to 1 s, with no list of them.

use borsh::{BorshDeserialize, BorshSerialize};

const PERIOD_MS: u64 = 500;
/// A short period comes round again after 48 days. One that is taken for a later one leaves a holder uncounted once.
const SHORT_PERIODS: u64 = 1 << 23;

/// Half a second. The default is long ago.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Period(pub u64);

impl Period {
    #[inline]
    pub fn at(now_ms: u64) -> Self {
        Self(now_ms / PERIOD_MS + 4)
    }

    #[inline]
    pub fn short(self) -> u32 {
        (self.0 % SHORT_PERIODS) as u32
    }

    /// The last period up to this one that is so [short](Self::short).
    #[inline]
    pub fn back_to(self, short: u32) -> Self {
        Self(self.0.saturating_sub(self.0.wrapping_sub(short.into()) % SHORT_PERIODS))
    }

    #[inline]
    pub fn since(self, earlier: Self) -> u64 {
        self.0 - earlier.0
    }
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Census {
    period: Period,
    /// In that period or the one before, and in that period.
    seen: [u64; 2],
}

impl Census {
    #[inline]
    pub fn total(&self, now: Period) -> u64 {
        self.seen.get(now.since(self.period) as usize).copied().unwrap_or(0)
    }

    /// Notes a member, which keeps when it was `last` seen.
    #[inline]
    pub fn note(&mut self, now: Period, last: &mut Period, weight: u32) {
        let absence = now.since(std::mem::replace(last, now));
        if absence == 0 {
            return;
        }
        if self.period != now {
            *self = Self { period: now, seen: [self.total(now), 0] };
        }
        self.seen[0] += if absence > 1 { weight.into() } else { 0 };
        self.seen[1] += u64::from(weight);
    }
}
