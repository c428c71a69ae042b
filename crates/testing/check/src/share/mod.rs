//! Which copies were within their share, by the three tests of the contract, and which throttles were wrong.

mod excuses;
mod floor;
mod idle;

use std::io;
use std::sync::atomic::{AtomicU8, Ordering};

use foldhash::HashMap;
use rayon::prelude::*;
use tidewater_types::{Class, HolderId, Micros};

use self::excuses::Claim;
use self::floor::{Crowd, Spending};
use self::idle::IdleTest;
use crate::capacity::Capacity;
use crate::records::{CopyNumber, Offer, Offers};
use crate::run::{CONTEXT_SECONDS, Run, SECOND_US};

pub(crate) const TENTH_US: Micros = 100_000;
const CONTEXT_US: Micros = CONTEXT_SECONDS as u64 * SECOND_US;
const NEAR_FLOOR_SLACK_US: Micros = 170_000;

/// What may be true of a copy. All but the first are worked out only within 2 s of a throttle.
#[derive(Clone, Copy)]
pub(crate) enum Mark {
    /// It passes one of the three tests.
    WithinShare = 1,
    /// It passes test 1.
    UnderFloor = 2,
    /// It passes test 1 with 170 ms for the 100, which no venue can tell from passing it. A cut take does not, since
    /// it offered far more than it cost.
    NearFloor = 4,
    /// It was throttled within its share, and nothing excuses that.
    WronglyThrottled = 8,
}

pub(crate) struct Shares {
    /// Of each copy of each stream.
    marks: Vec<Vec<AtomicU8>>,
    /// For each 100 ms, whether each class throttled a copy.
    pub throttled: Vec<[bool; 4]>,
}

impl Shares {
    /// `copies` says how many each stream holds.
    pub fn find(run: &Run, capacity: &Capacity, copies: &[u32], offers: &Offers) -> io::Result<Self> {
        let marks = |&copies: &u32| (0..copies).map(|_| AtomicU8::new(0)).collect();
        let mut shares = Self { marks: copies.iter().map(marks).collect(), throttled: Vec::new() };
        let seconds =
            (0..run.seconds()).into_par_iter().map(|second| shares.judge(run, capacity, second, offers));
        let (throttled, claims): (Vec<_>, Vec<_>) =
            seconds.collect::<io::Result<Vec<_>>>()?.into_iter().unzip();
        shares.throttled = throttled.concat();
        excuses::settle(run, &shares, offers, claims.concat())?;
        Ok(shares)
    }

    pub fn is(&self, mark: Mark, copy: CopyNumber) -> bool {
        self.of(copy).load(Ordering::Relaxed) & mark as u8 != 0
    }

    fn mark(&self, mark: Mark, copy: CopyNumber, holds: bool) {
        if holds {
            self.of(copy).fetch_or(mark as u8, Ordering::Relaxed);
        }
    }

    fn of(&self, copy: CopyNumber) -> &AtomicU8 {
        &self.marks[usize::from(copy.stream)][copy.index as usize]
    }

    /// Judges the copies of one second. Says in which of its tenths each class throttled, and which throttles are wrong
    /// unless they are excused.
    fn judge(
        &self,
        run: &Run,
        capacity: &Capacity,
        second: usize,
        offers: &Offers,
    ) -> io::Result<([[bool; 4]; 10], Vec<Claim>)> {
        let start_us = second as u64 * SECOND_US;
        let (mut throttled, mut is_near_a_throttle, mut claims) = ([[false; 4]; 10], false, Vec::new());
        let mut idle = IdleTest::new(start_us);
        let mut holders = HashMap::<(HolderId, Class), Activity>::default();
        for near in second.saturating_sub(CONTEXT_SECONDS)..=second + CONTEXT_SECONDS {
            offers.read(near, |offer| {
                idle.count(&offer);
                holders.entry((offer.holder, offer.class)).or_default().add(&offer, start_us);
                is_near_a_throttle |= offer.throttled;
                if near == second && offer.throttled {
                    throttled[((offer.sent_us - start_us) / TENTH_US) as usize][offer.class as usize] = true;
                }
            })?;
        }
        let is_idle = idle.finish(capacity);
        let crowds = Class::ALL.map(|class| {
            let members = holders.iter().filter(|&(&(_, other), _)| other == class);
            Crowd::new(members.map(|(&(holder, _), it)| (run.weight(holder), it.last_us, it.next_us)))
        });
        for (&(holder, class), Activity { recent, .. }) in &mut holders {
            recent.sort_unstable_by_key(|offer| (offer.sent_us, offer.copy));
            let spending = Spending::new(recent.iter().map(|offer| (offer.sent_us, offer.cost)));
            for (index, offer) in recent.iter().enumerate().filter(|(_, offer)| offer.sent_us >= start_us) {
                let &Offer { sent_us, copy, .. } = offer;
                let is_given = offer.served || is_idle(sent_us);
                if is_given && !is_near_a_throttle {
                    self.mark(Mark::WithinShare, copy, true);
                    continue;
                }
                // Where the capacity changes, the copy must be within its share of every figure that bears on it.
                let least = capacity.least_per_s(sent_us.saturating_sub(SECOND_US)..sent_us + TENTH_US);
                let budget = f64::from(least) * f64::from(run.facts.budgets[class as usize]) / 100.0;
                let rate_per_s =
                    budget * f64::from(run.weight(holder)) / crowds[class as usize].weight(sent_us) as f64;
                let keeps_to = |slack_us, more| spending.keeps_to(rate_per_s, slack_us, index, more);
                let is_under_floor = keeps_to(TENTH_US, 0);
                self.mark(Mark::WithinShare, copy, is_given || is_under_floor);
                self.mark(Mark::UnderFloor, copy, is_under_floor);
                let is_near_floor = is_near_a_throttle && !offer.cut && keeps_to(NEAR_FLOOR_SLACK_US, 0);
                self.mark(Mark::NearFloor, copy, is_near_floor);
                self.mark(Mark::WronglyThrottled, copy, offer.throttled && is_given);
                if offer.throttled && !is_given && keeps_to(TENTH_US, offer.cut.into()) {
                    claims.push(Claim { offer: *offer, rate_per_s });
                }
            }
        }
        Ok((throttled, claims))
    }
}

/// What one holder sent in one class, around the second being judged.
#[derive(Default)]
struct Activity {
    /// The copies of this second and the one before.
    recent: Vec<Offer>,
    /// Its last copy before this second ended, and its first after.
    last_us: Option<Micros>,
    next_us: Option<Micros>,
}

impl Activity {
    fn add(&mut self, offer: &Offer, start_us: Micros) {
        if offer.sent_us >= start_us + SECOND_US {
            self.next_us = Some(self.next_us.map_or(offer.sent_us, |next_us| next_us.min(offer.sent_us)));
            return;
        }
        self.last_us = self.last_us.max(Some(offer.sent_us));
        if offer.sent_us + SECOND_US >= start_us {
            self.recent.push(*offer);
        }
    }
}

/// The sum of the values before each place, and then the sum of all.
fn running_totals(values: impl Iterator<Item = u64>) -> Vec<u64> {
    let mut totals = vec![0];
    values.for_each(|value| totals.push(totals[totals.len() - 1] + value));
    totals
}
