//! What was offered and admitted in the three seconds that hold the windows which start in one.

use std::cell::OnceCell;
use std::io;
use std::ops::Range;

use foldhash::HashMap;
use tidewater_types::{Class, HolderId, Micros};

use crate::records::{Offer, Offers};
use crate::run::{Run, SECOND_US};
use crate::share::{Mark, Shares, TENTH_US};

const SECONDS: usize = 3;
const TENTHS: usize = SECONDS * 10;
const STEPS_PER_TENTH: usize = 10;
const STEP_US: Micros = TENTH_US / STEPS_PER_TENTH as u64;

pub(super) struct Traffic {
    pub slices: Slices,
    pub venue: Usage,
    /// Of each class, in order, with their weights.
    pub holders: [Vec<(HolderId, f64, Usage)>; 4],
    /// The level of each class in each slice, which up to ten windows ask for.
    pub levels: [OnceCell<Vec<f64>>; 4],
}

/// A slice ends at each tenth of a second, and where a group starts or stops. Times are as [`Run::offset_us`] gives them.
pub(super) struct Slices {
    /// When each begins, and then when the last ends.
    starts_us: Vec<Micros>,
    edges_us: Vec<Micros>,
}

pub(super) struct Usage {
    pub slices: Vec<Cost>,
    /// What was offered in each step of 10 ms. Empty for a holder that was never throttled.
    steps: Vec<u32>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Cost {
    pub offered: u32,
    pub admitted: u32,
    pub within_share: u32,
    pub near_floor: u32,
    pub largest_list_price: u16,
    pub throttled: bool,
}

impl Traffic {
    pub fn read(run: &Run, shares: &Shares, offers: &Offers, second: usize) -> io::Result<Self> {
        let start_us = second as Micros * SECOND_US;
        let each_offer = |visit: &mut dyn FnMut(&Offer)| {
            (second..second + SECONDS).try_for_each(|bucket| {
                offers.read(bucket, |offer| {
                    if !offer.unjudged {
                        visit(&offer);
                    }
                })
            })
        };
        let slices = Slices::new(run, start_us);
        let unused =
            || Usage { slices: vec![Cost::default(); slices.starts_us.len() - 1], steps: Vec::new() };
        let (mut venue, mut holders) = (unused(), HashMap::<(Class, HolderId), Usage>::default());
        venue.keep_steps();
        each_offer(&mut |offer| {
            let slice = slices.at(offer.sent_us);
            for usage in [&mut venue, holders.entry((offer.class, offer.holder)).or_insert_with(unused)] {
                usage.slices[slice].add(offer, shares);
                if offer.throttled {
                    usage.keep_steps();
                }
            }
        })?;
        each_offer(&mut |offer| {
            for usage in holders.get_mut(&(offer.class, offer.holder)).into_iter().chain([&mut venue]) {
                if let Some(offered) = usage.steps.get_mut(((offer.sent_us - start_us) / STEP_US) as usize) {
                    *offered = offered.saturating_add(offer.demand());
                }
            }
        })?;
        let mut by_class: [Vec<_>; 4] = Default::default();
        for ((class, holder), usage) in holders {
            by_class[class as usize].push((holder, f64::from(run.weight(holder)), usage));
        }
        by_class.iter_mut().for_each(|holders| holders.sort_unstable_by_key(|&(holder, ..)| holder));
        Ok(Self { slices, venue, holders: by_class, levels: Default::default() })
    }

    /// What `usage` offered in one tenth of a second.
    fn offered_in(&self, usage: &Usage, tenth: usize) -> f64 {
        usage.sum(self.slices.of(tenth..tenth + 1), |cost| cost.offered)
    }

    /// Whether its offers stay above this much in each tenth. A large message cannot be sent in parts, so it fills a gap for
    /// as long as its further parts would.
    pub fn stays_over(&self, usage: &Usage, tenths: Range<usize>, limit: f64) -> bool {
        let slices = self.slices.of(tenths.clone());
        if usage.sum(slices.clone(), |it| it.offered) <= limit * tenths.len() as f64 {
            return false;
        }
        let largest = usage.slices[slices].iter().map(|it| it.largest_list_price).fold(1, u16::max);
        let mut gaps = tenths.scan(0.0, |length, tenth| {
            *length = if self.offered_in(usage, tenth) > limit { 0.0 } else { *length + 1.0 };
            Some(*length)
        });
        gaps.all(|length| length == 0.0 || length * limit < f64::from(largest - 1))
    }

    /// Whether its offers stay at or below each tenth's limit for over 200 ms: in three of the tenths, or for one
    /// stretch that begins or ends inside one.
    pub fn stays_within(&self, usage: &Usage, tenths: Range<usize>, limit: impl Fn(usize) -> f64) -> bool {
        const TENTHS_ALLOWED: usize = 2;
        let steps = tenths.start * STEPS_PER_TENTH..tenths.end * STEPS_PER_TENTH;
        let is_low = |step: usize| {
            f64::from(usage.steps[step]) * STEPS_PER_TENTH as f64 <= limit(step / STEPS_PER_TENTH)
        };
        let mut stretches = steps.scan(0, |length, step| {
            *length = if is_low(step) { *length + 1 } else { 0 };
            Some(*length)
        });
        tenths.filter(|&tenth| self.offered_in(usage, tenth) <= limit(tenth)).count() > TENTHS_ALLOWED
            || stretches.any(|length| length > TENTHS_ALLOWED * STEPS_PER_TENTH)
    }
}

impl Slices {
    fn new(run: &Run, start_us: Micros) -> Self {
        let edges_us = run.facts.group_edges_us.iter().filter_map(|&at_us| run.offset_us(at_us));
        let span_us = start_us..start_us + SECONDS as Micros * SECOND_US;
        let edges_us: Vec<_> = edges_us.filter(|at_us| span_us.contains(at_us)).collect();
        let mut starts_us = edges_us.clone();
        starts_us.extend((0..=TENTHS as Micros).map(|tenth| start_us + tenth * TENTH_US));
        starts_us.sort_unstable();
        starts_us.dedup();
        Self { starts_us, edges_us }
    }

    fn at(&self, at_us: Micros) -> usize {
        self.starts_us.partition_point(|&start_us| start_us <= at_us) - 1
    }

    /// The slices that make up these tenths of a second.
    pub fn of(&self, tenths: Range<usize>) -> Range<usize> {
        let first = |tenth: usize| self.at(self.starts_us[0] + tenth as Micros * TENTH_US);
        first(tenths.start)..first(tenths.end)
    }

    pub fn span_us(&self, slices: Range<usize>) -> Range<Micros> {
        self.starts_us[slices.start]..self.starts_us[slices.end]
    }

    /// Whether a group starts or stops after the start of these, and before their end.
    pub fn have_edge(&self, slices: Range<usize>) -> bool {
        let span_us = self.span_us(slices);
        self.edges_us.iter().any(|&at_us| span_us.start < at_us && at_us < span_us.end)
    }
}

impl Usage {
    pub fn sum(&self, slices: Range<usize>, amount: impl Fn(&Cost) -> u32) -> f64 {
        self.slices[slices].iter().map(|cost| f64::from(amount(cost))).sum()
    }

    fn keep_steps(&mut self) {
        self.steps.resize(TENTHS * STEPS_PER_TENTH, 0);
    }
}

impl Cost {
    fn add(&mut self, offer: &Offer, shares: &Shares) {
        self.offered = self.offered.saturating_add(offer.demand());
        self.admitted += offer.cost * u32::from(offer.admitted);
        self.within_share += offer.cost * u32::from(shares.is(Mark::WithinShare, offer.copy));
        self.near_floor += offer.cost * u32::from(shares.is(Mark::NearFloor, offer.copy));
        self.largest_list_price = self.largest_list_price.max(offer.list_price);
        self.throttled |= offer.throttled;
    }
}
