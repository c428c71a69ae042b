//! Measures each holder's recent copies, and the spread of demand over holders, with no scan of them.
//!
//! A new window opens every half period, and two are open at a time. Readings come from the older one,
//! which always covers between one half period and two.

use tidewater_types::Micros;

use crate::curve::{Curve, LEVELS, STEPS, Scale};
use crate::seconds;

/// Copies in a window for each unit of weight.
const COUNTS: Scale = Scale::from(1.0 / (1 << 24) as f32);

/// A value for each of the two open windows.
#[derive(Clone, Copy, Default)]
pub struct Pair<T> {
    pub old: T,
    pub young: T,
}

impl<T: Default> Pair<T> {
    /// Moves on by this many half periods, at least one.
    #[inline]
    pub fn shift(&mut self, halves: u32) {
        let young = std::mem::take(&mut self.young);
        self.old = if halves == 1 { young } else { T::default() };
    }
}

impl Pair<u32> {
    #[inline]
    pub fn raise(&mut self, to: u32) {
        *self = Self { old: self.old.max(to), young: self.young.max(to) };
    }

    #[inline]
    pub fn add(&mut self, count: u32) {
        self.old = self.old.saturating_add(count);
        self.young = self.young.saturating_add(count);
    }
}

/// When the two windows opened.
pub struct Periods {
    half_us: Micros,
    opened_us: Pair<Micros>,
}

impl Periods {
    pub fn new(half_us: Micros) -> Self {
        Self { half_us, opened_us: Pair::default() }
    }

    pub fn is_due(&self, now_us: Micros) -> bool {
        now_us >= self.opened_us.young + self.half_us
    }

    /// Opens a new window if it is time, and says how many closed.
    pub fn roll(&mut self, now_us: Micros) -> u32 {
        self.roll_at_most(2, now_us)
    }

    fn roll_at_most(&mut self, most: u64, now_us: Micros) -> u32 {
        let halves = (now_us.saturating_sub(self.opened_us.young) / self.half_us).min(most) as u32;
        if halves > 0 {
            let old = if halves == 1 { self.opened_us.young } else { now_us - self.half_us };
            self.opened_us = Pair { old, young: now_us };
        }
        halves
    }

    /// The time that the older window covers.
    #[inline]
    pub fn age_s(&self, now_us: Micros) -> f64 {
        seconds(now_us.saturating_sub(self.opened_us.old).max(self.half_us))
    }
}

/// The demand of one class.
pub struct Windows {
    periods: Periods,
    epoch: u32,
    histograms: Pair<Histogram>,
    /// All that was offered, backlogs too.
    totals: Pair<u64>,
    /// What holders with no row offered, and the highest rate that one of them can have had.
    quiet: Pair<u64>,
    quiet_per_s: Pair<u32>,
}

impl Windows {
    pub fn new(half_us: Micros) -> Self {
        Self {
            periods: Periods::new(half_us),
            epoch: 2,
            histograms: Pair::default(),
            totals: Pair::default(),
            quiet: Pair::default(),
            quiet_per_s: Pair::default(),
        }
    }

    /// Counts half periods. A holder's counts are shifted when it is next seen, by how far this moved.
    #[inline]
    pub fn epoch(&self) -> u32 {
        self.epoch
    }

    /// For a worker with long turns, the older window grows to cover the last of them.
    pub fn roll(&mut self, now_us: Micros, has_long_turns: bool) {
        let halves = self.periods.roll_at_most(if has_long_turns { 1 } else { 2 }, now_us);
        if halves > 0 {
            self.epoch = self.epoch.wrapping_add(halves);
            self.histograms.shift(halves);
            self.totals.shift(halves);
            self.quiet.shift(halves);
            self.quiet_per_s.shift(halves);
        }
    }

    #[inline]
    pub fn age_s(&self, now_us: Micros) -> f64 {
        self.periods.age_s(now_us)
    }

    #[inline]
    pub fn count_total(&mut self, cost: u64) {
        self.totals = Pair { old: self.totals.old + cost, young: self.totals.young + cost };
    }

    #[inline]
    pub fn count_quiet(&mut self, cost: u64) {
        self.count_total(cost);
        self.quiet = Pair { old: self.quiet.old + cost, young: self.quiet.young + cost };
    }

    pub fn bound_quiet(&mut self, per_s: u32) {
        self.quiet_per_s.raise(per_s);
    }

    pub fn total_per_s(&self, now_us: Micros) -> f64 {
        self.totals.old as f64 / self.age_s(now_us)
    }

    /// Adds `copies` to a holder's `counts`.
    #[inline]
    pub fn count(&mut self, counts: &mut Pair<u32>, weight: Weight, copies: u32) {
        self.histograms.old.raise(counts.old, weight, copies);
        self.histograms.young.raise(counts.young, weight, copies);
        counts.add(copies);
    }

    /// Takes a holder's `counts` out, so that it can be counted afresh under another weight.
    pub fn forget(&mut self, counts: &mut Pair<u32>, weight: Weight) {
        self.histograms.old.remove(counts.old, weight);
        self.histograms.young.remove(counts.young, weight);
        *counts = Pair::default();
    }

    /// The summed weight of the holders in the older window.
    fn weight(&self) -> u64 {
        self.histograms.old.0.iter().map(|bin| bin.weight).sum()
    }

    pub fn curve(&self, now_us: Micros) -> Curve {
        let age_s = self.age_s(now_us);
        let mut bins = self.histograms.old.0.iter().filter(|bin| bin.weight > 0).peekable();
        let (mut copies_below, mut weight_above) = (0, self.weight());
        Curve(std::array::from_fn(|step| {
            let allowed = LEVELS.value(step) * age_s;
            while let Some(bin) = bins.next_if(|bin| bin.copies as f64 <= allowed * bin.weight as f64) {
                copies_below += bin.copies;
                weight_above -= bin.weight;
            }
            let quiet =
                self.quiet.old as f64 * (LEVELS.value(step) / f64::from(self.quiet_per_s.old)).min(1.0);
            ((quiet + copies_below as f64 + allowed * weight_above as f64) / age_s) as f32
        }))
    }
}

/// A holder's weight, with its reciprocal to spare the hot path a division.
#[derive(Clone, Copy, Default)]
pub struct Weight {
    pub units: u32,
    pub inverse: f32,
}

impl Weight {
    pub fn new(units: u32) -> Self {
        Self { units, inverse: 1.0 / units as f32 }
    }
}

#[derive(Clone, Copy, Default)]
struct Bin {
    copies: u64,
    weight: u64,
}

/// Holders, binned by their copies for each unit of weight.
struct Histogram([Bin; STEPS]);

impl Default for Histogram {
    fn default() -> Self {
        Self([Bin::default(); STEPS])
    }
}

impl Histogram {
    #[inline]
    fn bin(&mut self, count: u32, weight: Weight) -> &mut Bin {
        &mut self.0[COUNTS.step(count as f32 * weight.inverse)]
    }

    #[inline]
    fn remove(&mut self, count: u32, weight: Weight) {
        if count > 0 {
            let bin = self.bin(count, weight);
            bin.copies -= u64::from(count);
            bin.weight -= u64::from(weight.units);
        }
    }

    #[inline]
    fn raise(&mut self, count: u32, weight: Weight, copies: u32) {
        self.remove(count, weight);
        let count = count.saturating_add(copies);
        let bin = self.bin(count, weight);
        bin.copies += u64::from(count);
        bin.weight += u64::from(weight.units);
    }
}
