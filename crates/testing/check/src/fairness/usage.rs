//! What was offered and admitted in the three seconds that hold the windows which start in one.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use foldhash::HashMap;
use tidewater_types::{Class, HolderId, Micros};

use crate::records::{Offer, Offers};
use crate::run::SECOND_US;
use crate::share::{Shares, TENTH_US};

const SECONDS: usize = 3;
const SLICES: usize = SECONDS * 10;
pub(super) const STEPS_PER_SLICE: usize = 10;
const STEP_US: Micros = TENTH_US / STEPS_PER_SLICE as u64;

/// Cost in each slice of 100 ms.
#[derive(Default)]
pub(super) struct Usage {
    pub offered: [u32; SLICES],
    pub admitted: [u32; SLICES],
    pub within_share: [u32; SLICES],
    pub throttled: [u32; SLICES],
    /// What was offered in each step of 10 ms. Empty for a holder that was never throttled.
    steps: Vec<u32>,
}

pub(super) struct Traffic {
    pub venue: Usage,
    pub holders: BTreeMap<(Class, HolderId), Usage>,
}

impl Traffic {
    pub fn read(shares: &Shares, offers: &Offers, second: usize) -> io::Result<Self> {
        let each_offer = |visit: &mut dyn FnMut(&Offer, usize)| {
            (second..second + SECONDS).try_for_each(|bucket| {
                offers.read(bucket, |offer| {
                    if !offer.unjudged {
                        visit(&offer, ((offer.sent_us - second as u64 * SECOND_US) / STEP_US) as usize);
                    }
                })
            })
        };
        let (mut venue, mut holders) = (Usage::default(), HashMap::<(Class, HolderId), Usage>::default());
        venue.keep_steps();
        each_offer(&mut |offer, step| {
            for usage in [&mut venue, holders.entry((offer.class, offer.holder)).or_default()] {
                usage.add(offer, step / STEPS_PER_SLICE, shares.is_within(offer.copy));
            }
        })?;
        each_offer(&mut |offer, step| {
            for usage in holders.get_mut(&(offer.class, offer.holder)).into_iter().chain([&mut venue]) {
                usage.steps.get_mut(step).into_iter().for_each(|offered| *offered += offer.cost);
            }
        })?;
        Ok(Self { venue, holders: holders.into_iter().collect() })
    }
}

impl Usage {
    fn add(&mut self, offer: &Offer, slice: usize, within_share: bool) {
        self.offered[slice] += offer.cost;
        self.admitted[slice] += offer.cost * u32::from(offer.admitted);
        self.within_share[slice] += offer.cost * u32::from(within_share);
        if offer.throttled {
            self.throttled[slice] += offer.cost;
            self.keep_steps();
        }
    }

    fn keep_steps(&mut self) {
        self.steps.resize(SLICES * STEPS_PER_SLICE, 0);
    }

    /// Whether its offers stay at or below each slice's limit for over 200 ms: in three of the slices, or
    /// for one stretch that begins or ends inside a slice.
    pub fn stays_within(&self, slices: Range<usize>, limit: impl Fn(usize) -> f64) -> bool {
        const SLICES_ALLOWED: usize = 2;
        let steps = slices.start * STEPS_PER_SLICE..slices.end * STEPS_PER_SLICE;
        let is_low = |step: usize| {
            f64::from(self.steps[step]) * STEPS_PER_SLICE as f64 <= limit(step / STEPS_PER_SLICE)
        };
        let mut stretches = steps.scan(0, |length, step| {
            *length = if is_low(step) { *length + 1 } else { 0 };
            Some(*length)
        });
        slices.filter(|&slice| f64::from(self.offered[slice]) <= limit(slice)).count() > SLICES_ALLOWED
            || stretches.any(|length| length > SLICES_ALLOWED * STEPS_PER_SLICE)
    }
}
