//! A row for each holder that has sent lately. The silent ones take no room, so the rest stay in the processor's cache.

use std::hash::Hash;
use std::mem;

use foldhash::fast::FixedState;
use hashbrown::HashMap;

/// Rows that were used in this period, and in the last. A period's end drops the latter without reading them.
pub struct Recent<K, V> {
    young: HashMap<K, V, FixedState>,
    old: HashMap<K, V, FixedState>,
}

impl<K, V> Default for Recent<K, V> {
    fn default() -> Self {
        Self { young: HashMap::default(), old: HashMap::default() }
    }
}

impl<K: Copy + Eq + Hash, V: Default> Recent<K, V> {
    /// `renew` is called at a row's first use in each period.
    #[inline]
    pub fn entry(&mut self, key: K, renew: impl FnOnce(&mut V)) -> &mut V {
        self.young.entry(key).or_insert_with(|| {
            let mut row = self.old.remove(&key).unwrap_or_default();
            renew(&mut row);
            row
        })
    }

    /// Also says whether the row has been used in this period.
    pub fn get(&self, key: K) -> Option<(&V, bool)> {
        self.young.get(&key).map(|row| (row, true)).or_else(|| Some((self.old.get(&key)?, false)))
    }

    pub fn end_periods(&mut self, periods: u32) {
        for _ in 0..periods.min(2) {
            mem::swap(&mut self.young, &mut self.old);
            self.young.clear();
        }
    }
}
