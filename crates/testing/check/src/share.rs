//! Which copies were within their share, by the three tests of the contract.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::HashMap;
use rayon::prelude::*;
use tidewater_types::{Class, HolderId, Micros};

use crate::capacity::Capacity;
use crate::records::{CopyNumber, Offer, Offers};
use crate::run::{CONTEXT_SECONDS, Run, SECOND_US};

pub(crate) const TENTH_US: Micros = 100_000;
const CONTEXT_US: Micros = CONTEXT_SECONDS as u64 * SECOND_US;

pub(crate) struct Shares {
    /// A bit for each copy of each stream.
    within: Vec<Vec<AtomicU64>>,
    /// For each 100 ms, whether each class throttled a copy.
    pub throttled: Vec<[bool; 4]>,
}

impl Shares {
    /// `copies` says how many each stream holds.
    pub fn find(run: &Run, capacity: &Capacity, copies: &[u32], offers: &Offers) -> io::Result<Self> {
        let bits = |&copies: &u32| (0..copies.div_ceil(64)).map(|_| AtomicU64::new(0)).collect();
        let mut shares = Self { within: copies.iter().map(bits).collect(), throttled: Vec::new() };
        let seconds =
            (0..run.seconds()).into_par_iter().map(|second| shares.judge(run, capacity, second, offers));
        shares.throttled = seconds.collect::<io::Result<Vec<_>>>()?.concat();
        Ok(shares)
    }

    pub fn is_within(&self, copy: CopyNumber) -> bool {
        self.word(copy).load(Ordering::Relaxed) >> (copy.index % 64) & 1 == 1
    }

    fn word(&self, copy: CopyNumber) -> &AtomicU64 {
        &self.within[usize::from(copy.stream)][copy.index as usize / 64]
    }

    /// Judges the copies of one second, and says in which of its tenths each class throttled.
    fn judge(
        &self,
        run: &Run,
        capacity: &Capacity,
        second: usize,
        offers: &Offers,
    ) -> io::Result<[[bool; 4]; 10]> {
        let start_us = second as u64 * SECOND_US;
        let mut throttled = [[false; 4]; 10];
        let mut idle = IdleTest::new(start_us);
        let mut holders = HashMap::<(HolderId, Class), Activity>::default();
        for near in second.saturating_sub(CONTEXT_SECONDS)..=second + CONTEXT_SECONDS {
            offers.read(near, |offer| {
                idle.count(&offer);
                holders.entry((offer.holder, offer.class)).or_default().add(&offer, start_us);
                if near == second && offer.throttled {
                    throttled[((offer.sent_us - start_us) / TENTH_US) as usize][offer.class as usize] = true;
                }
            })?;
        }
        let is_idle = idle.finish(capacity);
        let crowds = Class::ALL.map(|class| Crowd::new(run, class, &holders));
        for (&(holder, class), activity) in &mut holders {
            activity.recent.sort_unstable();
            let spent = running_totals(activity.recent.iter().map(|&(.., cost)| cost.into()));
            for (index, &(sent_us, copy, served, _)) in activity.recent.iter().enumerate() {
                let under_floor = || {
                    // Where the capacity changes, the copy must be within its share of every figure that bears on it.
                    let least = capacity.least_per_s(sent_us.saturating_sub(SECOND_US)..sent_us + TENTH_US);
                    let budget = f64::from(least) * f64::from(run.facts.budgets[class as usize]) / 100.0;
                    let rate_per_s = budget * f64::from(run.weight(holder))
                        / crowds[class as usize].weight(sent_us) as f64;
                    keeps_to(rate_per_s, &activity.recent[..=index], &spent[..=index + 1])
                };
                if sent_us >= start_us && (served || is_idle(sent_us) || under_floor()) {
                    self.word(copy).fetch_or(1 << (copy.index % 64), Ordering::Relaxed);
                }
            }
        }
        Ok(throttled)
    }
}

type Recent = (Micros, CopyNumber, bool, u32);

/// What one holder sent in one class, around the second being judged.
#[derive(Default)]
struct Activity {
    /// The copies of this second and the one before, whether their group is served, and their cost.
    recent: Vec<Recent>,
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
            self.recent.push((offer.sent_us, offer.copy, offer.served, offer.cost));
        }
    }
}

/// The total weight of the holders that sent in a class within 2 s, at each moment of one second.
struct Crowd(Vec<(Micros, i64)>);

impl Crowd {
    fn new(run: &Run, class: Class, holders: &HashMap<(HolderId, Class), Activity>) -> Self {
        let mut changes = Vec::new();
        for (&(holder, _), activity) in holders.iter().filter(|&(&(_, other), _)| other == class) {
            let weight = i64::from(run.weight(holder));
            // It counts until 2 s after its last copy, and again from 2 s before its next.
            let leaves_us = activity.last_us.map_or(0, |last_us| last_us + CONTEXT_US + 1);
            let returns_us =
                activity.next_us.map_or(Micros::MAX, |next_us| next_us.saturating_sub(CONTEXT_US));
            changes.push((0, weight));
            if leaves_us < returns_us {
                changes.extend([(leaves_us, -weight), (returns_us, weight)]);
            }
        }
        changes.sort_unstable();
        let mut total = 0;
        for (_, weight) in &mut changes {
            total += *weight;
            *weight = total;
        }
        Self(changes)
    }

    fn weight(&self, at_us: Micros) -> i64 {
        self.0[self.0.partition_point(|&(from_us, _)| from_us <= at_us) - 1].1
    }
}

/// Test 1: in every interval `t` of up to 1 s that ends with the last of `copies`, they cost at most
/// 1 + rate × (`t` + 100 ms). `spent` has the cost of those before each, and then of all.
fn keeps_to(rate_per_s: f64, copies: &[Recent], spent: &[u64]) -> bool {
    let (mut first, total) = (copies.len() - 1, spent[copies.len()]);
    loop {
        let interval_us = copies[copies.len() - 1].0 - copies[first].0;
        if interval_us > SECOND_US {
            return true;
        }
        let allowed = 1 + (rate_per_s * (interval_us + TENTH_US) as f64 / 1e6) as u64;
        if total - spent[first] > allowed {
            return false;
        }
        // Longer intervals allow at least as much, so none can fail before it costs more than this.
        match spent[..first].partition_point(|&before| total - before > allowed).checked_sub(1) {
            Some(next) => first = next,
            None => return true,
        }
    }
}

/// Test 2: in every 100 ms within 2 s either side, all that was offered fitted in half the capacity.
/// The windows move in steps of 1 ms.
struct IdleTest {
    start_us: Micros,
    /// Cost in each millisecond, from 2 s before the second being judged to 2 s after it.
    offered: Vec<u64>,
}

impl IdleTest {
    const CONTEXT_MS: usize = CONTEXT_SECONDS * 1000;
    const WINDOW_MS: usize = 100;

    fn new(start_us: Micros) -> Self {
        Self { start_us, offered: vec![0; 2 * Self::CONTEXT_MS + 1000] }
    }

    fn count(&mut self, offer: &Offer) {
        self.offered[((offer.sent_us + CONTEXT_US - self.start_us) / 1000) as usize] += u64::from(offer.cost);
    }

    fn finish(self, capacity: &Capacity) -> impl Fn(Micros) -> bool + use<> {
        let offered = running_totals(self.offered.into_iter());
        let windows = offered.windows(Self::WINDOW_MS + 1).map(|totals| totals[Self::WINDOW_MS] - totals[0]);
        let busy = running_totals(windows.zip(0..).map(|(offered, ms): (u64, u64)| {
            let start_us = (self.start_us + ms * 1000).saturating_sub(CONTEXT_US);
            u64::from(2.0 * offered as f64 > capacity.total(start_us..start_us + TENTH_US))
        }));
        move |sent_us| {
            let first = ((sent_us - self.start_us) / 1000) as usize;
            busy[first] == busy[first + 2 * Self::CONTEXT_MS - Self::WINDOW_MS + 2]
        }
    }
}

/// The sum of the values before each place, and then the sum of all.
fn running_totals(values: impl Iterator<Item = u64>) -> Vec<u64> {
    let mut totals = vec![0];
    values.for_each(|value| totals.push(totals[totals.len() - 1] + value));
    totals
}
