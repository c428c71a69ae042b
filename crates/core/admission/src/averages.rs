//! What the busiest holders and the throttled ones were offered and refused over the last few seconds, for the operator to see.
//!
//! Both are counted over the same periods, so the part that is throttled holds steady for a sender that bursts.

use std::collections::{BTreeMap, VecDeque};

use tidewater_types::machine::AVERAGED_US;
use tidewater_types::{Class, HolderId, Micros};

use crate::{Admission, seconds};

type Name = (HolderId, Class);

/// By list price.
#[derive(Clone, Copy, Default)]
struct Count {
    /// At all replicas.
    offered: u32,
    /// Here.
    throttled: u32,
    /// It was throttled, or among the busiest. It is then followed for as long as this period is kept.
    is_notable: bool,
}

#[derive(Clone, Copy, Default)]
pub struct Average {
    pub offered_per_s: f64,
    pub throttled_per_s: f64,
}

#[derive(Default)]
pub struct Averages {
    /// When each period began, and its counts.
    ended: VecDeque<(Micros, BTreeMap<Name, Count>)>,
    /// When the one after those began.
    opened_us: Option<Micros>,
}

impl Admission {
    /// Comes before the holders' rows roll, since their periods are these.
    pub(crate) fn roll_averages(&mut self, now_us: Micros) {
        let opened_us = *self.averages.opened_us.get_or_insert(now_us);
        if self.holders[0].is_period_over(now_us) {
            let counts = self.open_period();
            self.throttled.mark_counted();
            self.averages.opened_us = Some(now_us);
            self.averages.ended.push_back((opened_us, counts));
            while self.averages.ended.pop_front_if(|(began_us, _)| *began_us + AVERAGED_US < now_us).is_some()
            {
            }
        }
    }

    fn open_period(&self) -> BTreeMap<Name, Count> {
        let earlier = self.averages.ended.iter().flat_map(|(_, counts)| counts);
        let mut counts: BTreeMap<Name, Count> =
            earlier.filter(|(_, it)| it.is_notable).map(|(&name, _)| (name, Count::default())).collect();
        for class in Class::ALL {
            for holder in self.holders[class as usize].busiest.holders() {
                counts.entry((holder, class)).or_default().is_notable = true;
            }
        }
        for (holder, class, copies) in self.throttled.uncounted() {
            let count = counts.entry((holder, class)).or_default();
            (count.throttled, count.is_notable) = (count.throttled.saturating_add(copies), true);
        }
        for (&(holder, class), count) in &mut counts {
            // What a restriction refuses is not counted as offered.
            let unseen = self.restrictions.rate_per_s(holder, class).map_or(0, |_| count.throttled);
            count.offered = self.holders[class as usize].offered_in_period(holder).saturating_add(unseen);
        }
        counts
    }

    pub(crate) fn averages(&self, now_us: Micros) -> BTreeMap<Name, Average> {
        let Averages { ended, opened_us } = &self.averages;
        let since_us = ended.front().map(|&(began_us, _)| began_us).or(*opened_us).unwrap_or(now_us);
        let (span_s, open) = (seconds(now_us.saturating_sub(since_us).max(1)), self.open_period());
        let mut averages = BTreeMap::<Name, Average>::new();
        for (&name, count) in ended.iter().flat_map(|(_, counts)| counts).chain(&open) {
            let average = averages.entry(name).or_default();
            average.offered_per_s += f64::from(count.offered) / span_s;
            average.throttled_per_s += f64::from(count.throttled) / span_s;
        }
        averages
    }
}
