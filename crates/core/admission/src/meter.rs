//! The rule by which a worker thins a flood, for a holder or for one of its keys.
//!
//! All copies pass while those at all replicas keep to a rate. Beyond that, each worker passes its own part of the rate, by
//! where the recent copies came in. So seven workers pass about one rate between them, and none waits for another's word.

use tidewater_types::Micros;

use crate::seconds;
use crate::window::Pair;

/// How far ahead of its rate a flood may be passed. The engine allows 100 ms.
pub const LEAD_S: f64 = 0.1;
/// How long a flood takes to be followed from one replica to another.
const PART_US: f32 = 40_000.0;
/// A copy that has waited this much less than one before it is part of a backlog.
const BUNCH_US: u32 = 50_000;

/// A leaky bucket whose rate may change.
#[derive(Default)]
pub struct Passed {
    cost: f64,
    /// Of the last message. However the rate falls, the bucket is overdrawn by no more.
    pub last: f64,
    at_us: Micros,
    rate_per_s: f64,
}

impl Passed {
    /// How long it will be until there is room.
    #[inline]
    pub fn wait_s(&mut self, now_us: Micros, rate_per_s: f64) -> f64 {
        let idle_s = seconds(now_us.saturating_sub(std::mem::replace(&mut self.at_us, now_us)));
        let meanwhile_per_s = std::mem::replace(&mut self.rate_per_s, rate_per_s).max(rate_per_s);
        self.cost = (self.cost - idle_s * meanwhile_per_s).clamp(0.0, 1.0 + rate_per_s * LEAD_S + self.last);
        ((self.cost - 1.0) / rate_per_s - LEAD_S).max(0.0)
    }

    #[inline]
    pub fn add(&mut self, now_us: Micros, rate_per_s: f64, cost: u32) {
        self.open_within(now_us, rate_per_s, 0.0);
        self.last = cost.into();
        self.cost += self.last;
    }

    #[inline]
    pub fn open_within(&mut self, now_us: Micros, rate_per_s: f64, wait_s: f64) {
        self.wait_s(now_us, rate_per_s);
        self.cost = self.cost.min(1.0 + rate_per_s * (LEAD_S + wait_s));
    }
}

#[derive(Default)]
pub struct Meter {
    epoch: u32,
    /// What it offered at any replica, apart from backlogs.
    pub demand: Pair<u32>,
    /// The same, and what came here, as sums that fade over [`PART_US`].
    lately: [f32; 2],
    counted_us: Micros,
    /// The longest that a copy here had waited, and how long the last had.
    waited_us: Pair<u32>,
    pub last_wait_us: u32,
    /// How long the last had in each of the two half windows before this one.
    earlier_waits_us: Pair<u32>,
    pub passed: Passed,
    /// What this worker passed, and the duplicates of that which others passed.
    passed_here: Pair<u32>,
    pub duplicates: Pair<u32>,
    /// A copy has been refused since the last that passed.
    pub is_flooding: bool,
}

impl Meter {
    /// Drops the windows that have closed, and says how many.
    #[inline]
    pub fn catch_up(&mut self, epoch: u32) -> u32 {
        let halves = epoch.wrapping_sub(std::mem::replace(&mut self.epoch, epoch));
        if halves > 0 {
            self.demand.shift(halves);
            self.passed_here.shift(halves);
            self.duplicates.shift(halves);
            self.waited_us.shift(halves);
            self.earlier_waits_us.shift(halves);
            self.earlier_waits_us.young = if halves == 1 { self.last_wait_us } else { 0 };
        }
        halves
    }

    /// Whether a copy is part of a backlog. That was sent over a longer time than it came in, so it is left out of the
    /// demand. A delay that lasts is none, since each copy has waited as long as the last.
    #[inline]
    pub fn is_backlog(&mut self, waited_us: u32) -> bool {
        let old = self.waited_us.old;
        self.waited_us.raise(waited_us);
        self.last_wait_us = waited_us;
        old.abs_diff(waited_us) > BUNCH_US
    }

    /// The delay that all its recent copies have had, and that therefore brought none closer together.
    #[inline]
    pub fn lasting_wait_us(&self) -> u32 {
        self.last_wait_us.min(self.earlier_waits_us.young).min(self.earlier_waits_us.old)
    }

    #[inline]
    pub fn note_place(&mut self, now_us: Micros, cost: u32, is_here: bool) {
        let idle_us = now_us.saturating_sub(std::mem::replace(&mut self.counted_us, now_us));
        let (kept, cost, [all, here]) = (PART_US / (PART_US + idle_us as f32), cost as f32, self.lately);
        self.lately = [all * kept + cost, here * kept + if is_here { cost } else { 0.0 }];
    }

    #[inline]
    pub fn keeps_to(&self, rate_per_s: f64, window_s: f64) -> bool {
        f64::from(self.demand.old) <= rate_per_s * window_s
    }

    /// This worker's part of the rate: that of the copies which come here, and the parts of the workers that pass the same keys.
    #[inline]
    pub fn part(&self) -> f64 {
        let workers = 1.0 + self.duplicates.old as f32 / self.passed_here.old.max(1) as f32;
        f64::from((workers * self.lately[1].max(1.0) / self.lately[0]).min(1.0))
    }

    /// How long it will be until a copy passes.
    #[inline]
    pub fn wait_s(&mut self, now_us: Micros, rate_per_s: f64, window_s: f64) -> f64 {
        if self.keeps_to(rate_per_s, window_s) {
            0.0
        } else {
            self.passed.wait_s(now_us, rate_per_s * self.part())
        }
    }

    #[inline]
    pub fn pass(&mut self, now_us: Micros, rate_per_s: f64, cost: u32) {
        self.passed.add(now_us, rate_per_s * self.part(), cost);
        self.passed_here.add(cost);
        self.is_flooding = false;
    }
}
