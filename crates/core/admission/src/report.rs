//! What admission shows traders and the operator.

use std::cmp::Reverse;

use tidewater_types::machine::{HolderLoad, Status};
use tidewater_types::query::usage::{ClassUsage, Usage};
use tidewater_types::{Class, HolderId, Micros};

use crate::Admission;

/// Holders that a worker lists for each class.
const LISTED: usize = 24;
/// A holder is considered each time that its count passes a multiple of this.
const NOTICED_COPIES: u32 = 16;

impl Admission {
    pub fn usage(&self, now_us: Micros, holder: HolderId) -> Usage {
        let class = |class: Class| ClassUsage {
            is_limited: self.controller.limits().classes[class as usize].enforced
                || self.restrictions.rate_per_s(holder, class).is_some(),
            share_per_s: self.share_per_s(holder, class) as u32,
            offered_per_s: self.ledger.offered_per_s(now_us, holder, class) as u32,
            cost_percent: self.ledger.expected_cost(holder, class, 100),
        };
        Usage {
            capacity_per_s: self.controller.load.capacity_per_s as u32,
            ceiling_per_s: self.controller.ceiling_per_s,
            classes: Class::ALL.map(class),
        }
    }

    /// Adds levels, load and the busiest holders to `status`. The counters are this worker's own, and
    /// the gauges describe the whole venue.
    pub fn report(&self, now_us: Micros, status: &mut Status) {
        let (load, limits) = (&self.controller.load, self.controller.limits());
        status.add("admission_capacity_per_s", &[], load.capacity_per_s);
        status.add("admission_ceiling_per_s", &[], self.controller.ceiling_per_s.into());
        for class in Class::ALL {
            let (index, labels) = (class as usize, [("class", class.name())]);
            let (offered, admitted) = (self.judged.offered[index], self.judged.admitted[index]);
            let limit = limits.classes[index];
            status.add("admission_admitted_total", &labels, admitted as f64);
            status.add("admission_throttled_total", &labels, (offered - admitted) as f64);
            status.add("admission_offered_per_s", &labels, load.offered_per_s[index]);
            status.add("admission_admitted_per_s", &labels, load.admitted_per_s[index]);
            status.add("admission_level_per_s", &labels, limit.level_per_s);
            status.add("admission_limited", &labels, f64::from(limit.enforced));
        }
        let mut throttled: Vec<_> = self.throttled.last_second(now_us).collect();
        throttled.sort_unstable_by_key(|&(.., copies)| Reverse(copies));
        status.add("admission_unlisted_holders", &[], throttled.len().saturating_sub(LISTED) as f64);
        throttled.truncate(LISTED);
        let busiest =
            Class::ALL.map(|class| self.ledger.busiest(class).map(move |holder| (holder, class, 0)));
        for (holder, class, refused) in throttled.into_iter().chain(busiest.into_iter().flatten()) {
            if !status.holders.iter().any(|listed| (listed.holder, listed.class) == (holder, class)) {
                // What a restriction refuses never reaches the ledger.
                let unseen = self.restrictions.rate_per_s(holder, class).map_or(0.0, |_| refused.into());
                status.holders.push(HolderLoad {
                    holder,
                    class,
                    offered_per_s: (self.ledger.offered_per_s(now_us, holder, class) + unseen)
                        .max(refused.into()),
                    throttled_per_s: refused.into(),
                    share_per_s: self.share_per_s(holder, class),
                    cost_percent: self.ledger.expected_cost(holder, class, 100),
                });
            }
        }
        status.holders.sort_by(|a, b| b.offered_per_s.total_cmp(&a.offered_per_s));
    }
}

/// The holders with the most copies in one class, found without a scan.
#[derive(Default)]
pub struct Busiest {
    /// For the half period in progress, with their counts.
    rising: Vec<(HolderId, u32)>,
    /// For the one before.
    settled: Vec<(HolderId, u32)>,
}

impl Busiest {
    /// `copies` more have brought the holder to `count` in this half period.
    #[inline]
    pub fn note(&mut self, holder: HolderId, count: u32, copies: u32) {
        if count % NOTICED_COPIES < copies {
            self.rank(holder, count);
        }
    }

    pub fn roll(&mut self) {
        self.settled = std::mem::take(&mut self.rising);
    }

    pub fn holders(&self) -> impl Iterator<Item = HolderId> {
        self.settled.iter().map(|&(holder, _)| holder)
    }

    fn rank(&mut self, holder: HolderId, count: u32) {
        if let Some(entry) = self.rising.iter_mut().find(|entry| entry.0 == holder) {
            entry.1 = count;
        } else if self.rising.len() < LISTED {
            self.rising.push((holder, count));
        } else if let Some(least) = self.rising.iter_mut().min_by_key(|entry| entry.1)
            && least.1 < count
        {
            *least = (holder, count);
        }
    }
}
