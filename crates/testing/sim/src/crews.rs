//! Each replica's engine cuts its work up in another way, so every seed holds those ways to the same hashes.

use std::sync::Arc;

use tidewater_engine::{Crew, Helpers};
use tidewater_types::ReplicaId;

/// They vet a whole wave, and then stall. So every table that they follow is as far behind as it can be.
struct Stalling;

impl Helpers for Stalling {
    fn count(&self) -> usize {
        Crew::MOST_HELPERS
    }

    fn beside(&self, help: &(dyn Fn(usize) + Sync), lead: &mut dyn FnMut()) {
        (0..self.count()).for_each(help);
        lead();
    }
}

/// A run's commits are small, so the usual crew takes nearly every entry through the full rules.
pub fn at(site: ReplicaId) -> Crew {
    match usize::from(site.0) {
        0 | 4 => Crew::default(),
        grain @ (3 | 6) => Crew::default().with_grain(grain),
        number => Crew::of(Arc::new(Stalling)).with_grain(number % 4),
    }
}
