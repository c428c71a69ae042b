//! What admission shows traders and the operator.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tidewater_types::machine::{HolderLoad, Status};
use tidewater_types::query::usage::{ClassUsage, Usage};
use tidewater_types::{Class, HolderId, Micros};

use crate::Admission;
use crate::averages::Average;

/// Holders that a worker lists for each class.
const LISTED: usize = 24;
/// A holder is considered each time that its count passes a multiple of this.
const NOTICED_COPIES: u32 = 16;

impl Admission {
    pub fn usage(&self, now_us: Micros, holder: HolderId) -> Usage {
        let class = |class: Class| ClassUsage {
            is_limited: self.is_limited(now_us, class)
                || self.is_cut(now_us, class)
                || self.restrictions.rate_per_s(holder, class).is_some(),
            share_per_s: self.share_per_s(now_us, holder, class) as u32,
            offered_per_s: self.holders[class as usize].offered_per_s(now_us, holder) as u32,
            cost_percent: self.costs.percent(holder, class),
        };
        Usage {
            capacity_per_s: self.forecast.capacity_per_s(),
            ceiling_per_s: self.forecast.policy.capacity,
            classes: Class::ALL.map(class),
        }
    }

    /// Adds levels, load and the busiest holders to `status`. They describe the whole venue, but for what each holder was refused here.
    pub fn report(&self, now_us: Micros, status: &mut Status) {
        status.add("admission_capacity_per_s", &[], self.forecast.capacity_per_s().into());
        status.add("admission_ceiling_per_s", &[], self.forecast.policy.capacity.into());
        for class in Class::ALL {
            let (index, labels) = (class as usize, [("class", class.name())]);
            status.add("admission_offered_per_s", &labels, self.forecast.offered_per_s[index]);
            status.add("admission_admitted_per_s", &labels, self.forecast.admitted_per_s[index]);
            status.add("admission_level_per_s", &labels, self.level_per_s(now_us, class));
            status.add(
                "admission_limited",
                &labels,
                f64::from(self.is_limited(now_us, class) || self.is_cut(now_us, class)),
            );
        }
        let mut throttled: Vec<_> = self.throttled.last_second(now_us).collect();
        throttled.sort_unstable_by_key(|&(.., copies)| Reverse(copies));
        status.add("admission_unlisted_holders", &[], throttled.len().saturating_sub(LISTED) as f64);
        throttled.truncate(LISTED);
        let mut averages = Vec::from_iter(self.averages(now_us));
        averages.sort_by(|(_, a), (_, b)| {
            b.throttled_per_s.total_cmp(&a.throttled_per_s).then(b.offered_per_s.total_cmp(&a.offered_per_s))
        });
        let mut listed = [0; 4];
        let mut loads = BTreeMap::new();
        let load = |(holder, class), Average { offered_per_s, throttled_per_s }| HolderLoad {
            holder,
            class,
            offered_per_s: offered_per_s.max(throttled_per_s),
            throttled_per_s,
            refused_last_second: None,
            share_per_s: self.share_per_s(now_us, holder, class),
            cost_percent: self.costs.percent(holder, class),
        };
        for (name @ (_, class), average) in averages {
            listed[class as usize] += 1;
            if listed[class as usize] <= LISTED || throttled.iter().any(|it| (it.0, it.1) == name) {
                loads.insert(name, load(name, average));
            }
        }
        for (holder, class, copies) in throttled {
            let load =
                loads.entry((holder, class)).or_insert_with_key(|&name| load(name, Average::default()));
            load.refused_last_second = Some(copies);
        }
        status.holders.extend(loads.into_values());
        status.holders.sort_by(|a, b| b.offered_per_s.total_cmp(&a.offered_per_s));
    }
}

/// The holders with the most copies in one class, found without a scan.
#[derive(Default)]
pub struct Busiest {
    /// For the half period in progress, with their counts.
    rising: Vec<(HolderId, u32)>,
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
        self.rising.clear();
    }

    pub fn holders(&self) -> impl Iterator<Item = HolderId> {
        self.rising.iter().map(|&(holder, _)| holder)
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
