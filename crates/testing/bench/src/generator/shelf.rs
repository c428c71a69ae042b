//! Numbered places for values that come and go. A `Slab` keeps its list of free places in those places, so in a burst
//! each insertion would wait for memory. This knows which come next, and loads them ahead.

use std::ops::{Index, IndexMut};

use tidewater_types::cache;

const LOADED_AHEAD: usize = 8;

pub(super) struct Shelf<T> {
    places: Vec<Option<T>>,
    free: Vec<usize>,
}

impl<T> Shelf<T> {
    pub fn with_capacity(capacity: usize) -> Self {
        Self { places: Vec::with_capacity(capacity), free: Vec::with_capacity(capacity) }
    }

    pub fn is_empty(&self) -> bool {
        self.free.len() == self.places.len()
    }

    #[inline]
    pub fn insert(&mut self, value: T) -> usize {
        let place = self.free.pop().unwrap_or_else(|| {
            self.places.push(None);
            self.places.len() - 1
        });
        self.free.iter().nth_back(LOADED_AHEAD).inspect(|&&later| cache::prefetch_all(&self.places[later]));
        self.places[place] = Some(value);
        place
    }

    #[inline]
    pub fn remove(&mut self, place: usize) -> T {
        self.free.push(place);
        self.places[place].take().expect("the place is taken")
    }

    #[inline]
    pub fn get(&self, place: usize) -> Option<&T> {
        self.places.get(place)?.as_ref()
    }

    #[inline]
    pub fn prefetch(&self, place: usize) {
        cache::prefetch_all(&self.places[place]);
    }
}

impl<T> Index<usize> for Shelf<T> {
    type Output = T;

    #[inline]
    fn index(&self, place: usize) -> &T {
        self.get(place).expect("the place is taken")
    }
}

impl<T> IndexMut<usize> for Shelf<T> {
    #[inline]
    fn index_mut(&mut self, place: usize) -> &mut T {
        self.places[place].as_mut().expect("the place is taken")
    }
}
