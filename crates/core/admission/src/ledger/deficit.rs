//! Deficits that are refilled at a changing level without being visited.
//!
//! A class keeps one running sum of its level over time: what a holder of weight 1 has been granted. A
//! deficit is the point in that sum up to which its owner has spent.
//!
//! A fall in the level would multiply the time that a debt takes to pay. So a debt also *lapses*, soon after it would have
//! been paid at the level at which it was run up.

use tidewater_types::{Micros, REPLICAS};

use crate::control::Limit;
use crate::seconds;
use crate::window::Weight;

/// What a deficit can save up: this many messages, and this much time at its rate. That is 7.5% of the
/// two seconds over which fairness is judged.
const SAVED: f64 = 2.0;
const SAVED_S: f64 = 0.15;
/// The most that it can owe: what seven replicas can each admit from savings, and this time at its rate.
const OWED: f64 = 7.0 * SAVED;
const OWED_S: f64 = 0.5;
/// How much longer a debt may last because the level has fallen. The level is never quite steady.
const GRACE_S: f64 = 0.25;
/// How long replicas take to agree on the level, once an overload begins.
const SETTLING_S: f64 = 0.5;
/// How long an overload lasts before even shares are promised.
const ONSET_S: f64 = 2.0;

#[derive(Clone, Copy, Default)]
pub struct Deficit {
    spent: f64,
    /// When its debt is paid, if each charge is paid at the rate that it was made at.
    paid_s: f64,
}

impl Deficit {
    pub fn refund(&mut self, cost: u32, weight: Weight) {
        self.spent -= f64::from(cost) / f64::from(weight.units);
    }
}

/// One class's running sum. It stands still while the class is not limited.
pub struct Refill {
    pub enforced: bool,
    pub level_per_s: f64,
    granted: f64,
    granted_us: Micros,
    onset_us: Micros,
}

impl Refill {
    pub fn new(level_per_s: f64) -> Self {
        Self { enforced: false, level_per_s, granted: 0.0, granted_us: 0, onset_us: 0 }
    }

    pub fn set(&mut self, now_us: Micros, limit: &Limit) {
        if self.enforced {
            self.granted = self.granted_at(now_us);
        } else if limit.enforced {
            // Nobody starts an overload in debt from the last.
            self.granted += 2.0 * (OWED + OWED_S * limit.level_per_s);
            self.onset_us = now_us;
        }
        (self.enforced, self.level_per_s, self.granted_us) = (limit.enforced, limit.level_per_s, now_us);
    }

    #[inline]
    pub fn share(&self, now_us: Micros, weight: Weight, waited_s: f64) -> Share {
        Share {
            rate_per_s: self.level_per_s * f64::from(weight.units),
            units: f64::from(weight.units),
            granted: self.granted_at(now_us),
            now_s: seconds(now_us),
            saved_s: SAVED_S,
            waited_s,
            limited_s: seconds(now_us.saturating_sub(self.onset_us)),
        }
    }

    #[inline]
    fn granted_at(&self, now_us: Micros) -> f64 {
        self.granted + self.level_per_s * seconds(now_us.saturating_sub(self.granted_us))
    }
}

/// The terms on which one deficit is refilled, at one instant.
#[derive(Clone, Copy)]
pub struct Share {
    pub rate_per_s: f64,
    units: f64,
    granted: f64,
    now_s: f64,
    saved_s: f64,
    /// What was granted while the venue kept a copy waiting is still there for it.
    waited_s: f64,
    limited_s: f64,
}

impl Share {
    #[inline]
    pub fn part(self, part: f64) -> Self {
        Self { rate_per_s: self.rate_per_s * part, units: self.units * part, ..self }
    }

    /// At the same rate, but with only a part of the savings.
    #[inline]
    pub fn saving(self, part: f64) -> Self {
        Self { saved_s: self.saved_s * part, ..self }
    }

    /// Without savings from before the overload, for a holder that has had its burst in causing it.
    #[inline]
    pub fn since_onset(self) -> Self {
        Self { saved_s: self.saved_s.min(self.limited_s), ..self }
    }

    /// The messages that this share is good for in `span_s`.
    #[inline]
    pub fn allows(self, span_s: f64) -> f64 {
        SAVED + self.rate_per_s * span_s
    }

    #[inline]
    pub fn is_settling(self) -> bool {
        self.limited_s < SETTLING_S
    }

    #[inline]
    pub fn forgive(self, deficit: &mut Deficit) {
        deficit.spent = deficit.spent.min(self.granted);
    }

    /// The messages that `deficit` can pay for. Negative is debt.
    #[inline]
    pub fn credit(self, deficit: Deficit) -> f64 {
        let since_lapse = self.rate_per_s * (self.now_s - deficit.paid_s - GRACE_S);
        let credit = since_lapse.max((self.granted - deficit.spent) * self.units);
        credit.min(self.allows(self.saved_s + self.waited_s))
    }

    /// Charges what was admitted elsewhere. Replicas differ a little on the level, so this adds no debt beyond a limit.
    /// That allows for messages the size of the `largest`, each of which was admitted on a credit of one.
    #[inline]
    pub fn charge(self, deficit: &mut Deficit, cost: f64, largest: u32) {
        self.charge_within(deficit, cost, self.most_owed(largest));
    }

    /// Charges `unpaid` of a bill for `extra`, and returns how much it did. The messages that began an overload came in
    /// before their cost was known, and may be many seconds of share. They leave only enough debt to keep their holder out
    /// while their bills last. More would be owed when shares must be even, and the trim would take it from everyone.
    pub fn charge_bill(self, deficit: &mut Deficit, unpaid: u32, extra: u32) -> f64 {
        let most = if self.limited_s < ONSET_S { self.allows(SAVED_S) } else { self.most_owed(extra) };
        self.charge_within(deficit, unpaid.into(), most)
    }

    #[inline]
    fn most_owed(self, largest: u32) -> f64 {
        OWED + OWED_S * self.rate_per_s + REPLICAS as f64 * f64::from(largest.saturating_sub(1))
    }

    /// Adds no debt beyond `most_owed`. Returns what it charged.
    #[inline]
    fn charge_within(self, deficit: &mut Deficit, cost: f64, most_owed: f64) -> f64 {
        let credit = self.credit(*deficit);
        let left = (credit - cost).max(credit.min(-most_owed));
        self.lower(deficit, credit, left);
        credit - left
    }

    /// Takes `deficit` from its present `credit` down to `left`.
    #[inline]
    fn lower(self, deficit: &mut Deficit, credit: f64, left: f64) {
        let paid_s = deficit.paid_s.max(self.now_s) + (credit - left) / self.rate_per_s;
        deficit.paid_s = paid_s.min(self.now_s - left / self.rate_per_s);
        deficit.spent = self.granted - left / self.units;
    }

    /// Charges one message that is admitted here. However small the share, its size is owed in full.
    #[inline]
    pub fn spend(self, deficit: &mut Deficit, cost: f64) {
        self.charge(deficit, 1.0, 1);
        let credit = self.credit(*deficit);
        self.lower(deficit, credit, credit - (cost - 1.0));
    }
}
