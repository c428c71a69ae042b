//! Test 1: in every interval `t` of up to 1 s that ends with a copy, its holder sent at most 1 + `r` × (`t` + 100 ms).

use tidewater_types::Micros;

use super::{CONTEXT_US, running_totals};
use crate::run::SECOND_US;

/// The copies of one holder in one class, in order of time.
pub(super) struct Spending {
    times_us: Vec<Micros>,
    /// The cost of those before each, and then of all.
    spent: Vec<u64>,
}

impl Spending {
    pub fn new(copies: impl Iterator<Item = (Micros, u32)> + Clone) -> Self {
        let spent = running_totals(copies.clone().map(|(_, cost)| cost.into()));
        Self { times_us: copies.map(|(at_us, _)| at_us).collect(), spent }
    }

    /// Whether the copy at `last` passes with `slack_us` for the 100 ms, had it cost `more`.
    pub fn keeps_to(&self, rate_per_s: f64, slack_us: Micros, last: usize, more: u32) -> bool {
        let (mut first, total) = (last, self.spent[last + 1] + u64::from(more));
        loop {
            let interval_us = self.times_us[last] - self.times_us[first];
            if interval_us > SECOND_US {
                return true;
            }
            let allowed = 1 + (rate_per_s * (interval_us + slack_us) as f64 / 1e6) as u64;
            if total - self.spent[first] > allowed {
                return false;
            }
            // Longer intervals allow at least as much, so none can fail before it costs more than this.
            match self.spent[..first].partition_point(|&before| total - before > allowed).checked_sub(1) {
                Some(next) => first = next,
                None => return true,
            }
        }
    }
}

/// The total weight of the holders that sent in a class within 2 s, at each moment of one second.
pub(super) struct Crowd(Vec<(Micros, i64)>);

impl Crowd {
    /// Each holder has a weight, a last copy before the second ended, and a first one after.
    pub fn new(holders: impl Iterator<Item = (u32, Option<Micros>, Option<Micros>)>) -> Self {
        let mut changes = Vec::new();
        for (weight, last_us, next_us) in holders {
            let weight = i64::from(weight);
            // It counts until 2 s after its last copy, and again from 2 s before its next.
            let leaves_us = last_us.map_or(0, |last_us| last_us + CONTEXT_US + 1);
            let returns_us = next_us.map_or(Micros::MAX, |next_us| next_us.saturating_sub(CONTEXT_US));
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

    pub fn weight(&self, at_us: Micros) -> i64 {
        self.0[self.0.partition_point(|&(from_us, _)| from_us <= at_us) - 1].1
    }
}
