//! The object store's outages, which come and go whatever else happens.

use rand::{Rng, SeedableRng};

use super::World;
use crate::{MS, Random};

const PERIOD_MS: u64 = 400;

impl World<'_> {
    pub fn heal_store(&mut self) {
        self.is_store_healed = true;
        self.scenario.store.iter().for_each(|store| store.set_down(false));
    }

    /// In a third of the periods it goes down, after a few more requests.
    pub(super) fn tend_store(&mut self) {
        let (Some(store), period) = (&self.scenario.store, self.now_us() / (PERIOD_MS * MS)) else { return };
        if std::mem::replace(&mut self.store_period, period) == period {
            return;
        }
        let mut random = Random::seed_from_u64(self.scenario.seed << 20 | period);
        let outage = (random.random_ratio(1, 3) && !self.is_store_healed).then(|| random.random_range(0..40));
        store.go_down_after(outage);
        self.coverage.add("outages of the store", outage.is_some().into());
    }
}
