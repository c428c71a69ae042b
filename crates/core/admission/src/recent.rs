//! A row for each holder that has sent lately. The silent ones take no room, so the rest stay in the processor's cache.
//!
//! Rows never move, and get their memory a little at a time. A crowd that wakes reaches all seven workers together, so a table
//! that doubled would stop them all at once, and the venue with them.

use std::hash::Hash;
use std::mem;

use foldhash::fast::FixedState;
use hashbrown::HashMap;

const PAGE_ROWS: usize = 128;

type Place = u32;

/// Rows that were used in this period, and in the last. A period's end drops the latter without reading them.
pub struct Recent<K, V> {
    young: HashMap<K, Place, FixedState>,
    old: HashMap<K, Place, FixedState>,
    rows: Rows<V>,
}

impl<K, V> Default for Recent<K, V> {
    fn default() -> Self {
        let rows = Rows { pages: Vec::new(), free: Vec::new() };
        Self { young: HashMap::default(), old: HashMap::default(), rows }
    }
}

impl<K: Copy + Eq + Hash, V: Default> Recent<K, V> {
    /// `renew` is called at a row's first use in each period.
    #[inline]
    pub fn entry(&mut self, key: K, renew: impl FnOnce(&mut V)) -> &mut V {
        let place = *self.young.entry(key).or_insert_with(|| {
            let place = self.old.remove(&key).unwrap_or_else(|| self.rows.add());
            renew(self.rows.get_mut(place));
            place
        });
        self.rows.get_mut(place)
    }

    /// Also says whether the row has been used in this period.
    pub fn get(&self, key: K) -> Option<(&V, bool)> {
        let (&place, is_current) =
            self.young.get(&key).map(|it| (it, true)).or_else(|| Some((self.old.get(&key)?, false)))?;
        Some((self.rows.get(place), is_current))
    }

    pub fn end_periods(&mut self, periods: u32) {
        for _ in 0..periods.min(2) {
            mem::swap(&mut self.young, &mut self.old);
            self.rows.free.extend(self.young.drain().map(|(_, place)| place));
        }
    }
}

struct Rows<V> {
    pages: Vec<Box<[V; PAGE_ROWS]>>,
    free: Vec<Place>,
}

impl<V: Default> Rows<V> {
    fn add(&mut self) -> Place {
        let place = self.free.pop().unwrap_or_else(|| self.add_page());
        *self.get_mut(place) = V::default();
        place
    }

    /// Returns its first place, and frees the others.
    #[cold]
    fn add_page(&mut self) -> Place {
        let first = (self.pages.len() * PAGE_ROWS) as Place;
        self.pages.push(Box::new(std::array::from_fn(|_| V::default())));
        self.free.extend((first + 1..first + PAGE_ROWS as Place).rev());
        first
    }

    #[inline]
    fn get(&self, place: Place) -> &V {
        &self.pages[place as usize / PAGE_ROWS][place as usize % PAGE_ROWS]
    }

    #[inline]
    fn get_mut(&mut self, place: Place) -> &mut V {
        &mut self.pages[place as usize / PAGE_ROWS][place as usize % PAGE_ROWS]
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn address(recent: &mut Recent<u32, u32>, key: u32) -> usize {
        std::ptr::from_mut(recent.entry(key, |periods| *periods += 1)).addr()
    }

    #[test]
    fn a_crowd_that_stays_has_one_place_for_each_row() {
        let (mut recent, mut addresses) = (Recent::default(), BTreeSet::new());
        for _ in 0..3 {
            addresses.extend((0..45_000).chain(0..45_000).map(|key| address(&mut recent, key)));
            recent.end_periods(1);
        }
        assert_eq!(addresses.len(), 45_000);
        assert!((0..45_000).all(|key| recent.get(key) == Some((&3, false))));
    }

    #[test]
    fn a_silent_holders_place_is_used_again_and_begins_afresh() {
        let (mut recent, mut addresses) = (Recent::default(), BTreeSet::new());
        for first in (0..10_000).step_by(1_000) {
            addresses.extend((first..first + 1_000).map(|key| address(&mut recent, key)));
            assert!((first..first + 1_000).all(|key| recent.get(key) == Some((&1, true))));
            recent.end_periods(1);
        }
        assert_eq!((addresses.len(), recent.get(8_999), recent.get(9_000)), (2_000, None, Some((&1, false))));
    }
}
