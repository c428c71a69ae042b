//! Who holds how many of a limited set of places, such as connections or subscriptions. When all are taken,
//! whoever holds the most gives one up, so that nobody can shut others out by coming first.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// Places that newcomers have between them until they log in, however full the rest is.
const ROOM_TO_LOG_IN: usize = 256;

/// A later place must have the greater name.
#[derive(Debug)]
pub struct Occupancy<Owner, Place> {
    places: BTreeMap<Owner, BTreeSet<Place>>,
    /// Of owners with equally many, the one with the oldest place comes last, so that nobody gains by its name.
    by_count: BTreeSet<(usize, Reverse<Option<Place>>, Owner)>,
    total: usize,
}

impl<Owner, Place> Default for Occupancy<Owner, Place> {
    fn default() -> Self {
        Self { places: BTreeMap::new(), by_count: BTreeSet::new(), total: 0 }
    }
}

impl<Owner: Copy + Ord, Place: Copy + Ord> Occupancy<Owner, Place> {
    pub fn total(&self) -> usize {
        self.total
    }

    pub fn count(&self, owner: Owner) -> usize {
        self.places.get(&owner).map_or(0, BTreeSet::len)
    }

    pub fn insert(&mut self, owner: Owner, place: Place) {
        self.change(owner, |places| places.insert(place));
    }

    /// Says whether `owner` held it.
    pub fn remove(&mut self, owner: Owner, place: Place) -> bool {
        self.change(owner, |places| places.remove(&place))
    }

    fn change(&mut self, owner: Owner, change: impl FnOnce(&mut BTreeSet<Place>) -> bool) -> bool {
        let places = self.places.entry(owner).or_default();
        let standing = |places: &BTreeSet<Place>| (places.len(), Reverse(places.first().copied()), owner);
        let (before, changed, after) = (standing(places), change(places), standing(places));
        self.total = self.total + after.0 - before.0;
        self.by_count.remove(&before);
        if after.0 > 0 {
            self.by_count.insert(after);
        } else {
            self.places.remove(&owner);
        }
        changed
    }

    /// The places of whoever holds the most, if that is more than `count`.
    pub fn of_largest_above(&self, count: usize) -> Option<&BTreeSet<Place>> {
        self.by_count.last().filter(|(most, ..)| *most > count).map(|(.., owner)| &self.places[owner])
    }

    /// The places of whoever holds the fewest. Of several such, it is the first to have come.
    pub fn of_smallest(&self) -> Option<&BTreeSet<Place>> {
        let &(fewest, _, owner) = self.by_count.first()?;
        self.by_count
            .range(..(fewest, Reverse(None), owner))
            .next_back()
            .map(|(.., owner)| &self.places[owner])
    }

    /// The place to give up so that one who holds `count` can have another and still not hold the most.
    pub fn to_yield_to(&self, count: usize) -> Option<Place> {
        self.of_largest_above(count + 1)?.last().copied()
    }

    /// The connection to end for a newcomer, given how many have not logged in and the oldest of those.
    pub fn to_yield_to_stranger(&self, strangers: usize, oldest: Option<Place>) -> Option<Place> {
        self.to_yield_to(0).filter(|_| strangers < ROOM_TO_LOG_IN).or(oldest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn of_owners_with_equally_many_the_first_to_come_gives_way() {
        let mut occupancy = Occupancy::default();
        [5, 1, 9].into_iter().zip(0..).for_each(|(owner, place)| occupancy.insert(owner, place));
        assert_eq!(occupancy.of_largest_above(0), Some(&[0].into()));
        occupancy.insert(9, 3);
        assert_eq!(occupancy.of_largest_above(0), Some(&[2, 3].into()));
        assert_eq!(occupancy.of_smallest(), Some(&[0].into()));
        occupancy.insert(5, 4);
        assert_eq!(occupancy.of_smallest(), Some(&[1].into()));
    }
}
