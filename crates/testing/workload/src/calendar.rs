//! A priority queue for hundreds of thousands of senders. In one heap, each step would miss the cache at several levels.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::mem;

use tidewater_types::Micros;

const PAGE_US: Micros = 1 << 10;
/// They go round in about 17 s. What is due later than that stays on its page for another round.
const PAGES: u64 = 1 << 14;

pub(crate) struct Calendar<T> {
    /// All that is due before `turned_us`. It is empty only if the pages are too.
    near: BinaryHeap<Reverse<(Micros, T)>>,
    pages: Vec<Vec<(Micros, T)>>,
    turned_us: Micros,
    /// What is due from then on is dropped.
    end_us: Micros,
}

impl<T: Copy + Ord> Calendar<T> {
    pub fn new(items: impl Iterator<Item = (Micros, T)>, end_us: Micros) -> Self {
        let pages = vec![Vec::new(); PAGES.min(end_us / PAGE_US + 1) as usize];
        let mut calendar = Self { near: BinaryHeap::new(), pages, turned_us: 0, end_us };
        items.for_each(|(due_us, item)| calendar.file(due_us, item));
        calendar.turn(|_| {});
        calendar
    }

    /// The earliest, and the least of those.
    #[inline]
    pub fn first(&self) -> Option<(Micros, T)> {
        self.near.peek().map(|first| first.0)
    }

    /// Moves the first to a time that is no earlier. `approach` is shown what will then soon be first.
    #[inline]
    pub fn postpone(&mut self, due_us: Micros, approach: impl FnMut(&[(Micros, T)])) {
        if due_us < self.turned_us.min(self.end_us) {
            self.near.peek_mut().into_iter().for_each(|mut first| first.0.0 = due_us);
        } else if let Some(Reverse((_, item))) = self.near.pop() {
            self.file(due_us, item);
            self.turn(approach);
        }
    }

    #[inline]
    fn page(&mut self, due_us: Micros) -> &mut Vec<(Micros, T)> {
        &mut self.pages[(due_us / PAGE_US % PAGES) as usize]
    }

    #[inline]
    fn file(&mut self, due_us: Micros, item: T) {
        if due_us < self.end_us {
            self.page(due_us).push((due_us, item));
        }
    }

    #[inline]
    fn turn(&mut self, mut approach: impl FnMut(&[(Micros, T)])) {
        while self.near.is_empty() && self.turned_us < self.end_us {
            let (start_us, end_us) = (self.turned_us, self.turned_us + PAGE_US);
            let mut due = mem::take(self.page(start_us));
            self.page(start_us).extend(due.extract_if(.., |(due_us, _)| *due_us >= end_us));
            approach(&due);
            self.near.extend(due.into_iter().map(Reverse));
            self.turned_us = end_us;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;

    use super::*;

    #[test]
    fn it_gives_what_one_heap_would_up_to_its_end() {
        let (mut random, end_us) = (Xoshiro256PlusPlus::seed_from_u64(1), 3 * PAGES * PAGE_US + 77);
        let mut gap_us = || {
            let longest_us = [1, PAGE_US, 50 * PAGE_US, 2 * PAGES * PAGE_US][random.random_range(0..4)];
            random.random_range(0..longest_us)
        };
        let items = Vec::from_iter((0..500).map(|item| (gap_us(), item)).chain([(Micros::MAX, 500)]));
        let mut calendar = Calendar::new(items.iter().copied(), end_us);
        let (mut heap, mut steps) = (BinaryHeap::from_iter(items.into_iter().map(Reverse)), 0);
        while let Some(Reverse((due_us, item))) = heap.pop().filter(|first| first.0.0 < end_us) {
            assert_eq!(calendar.first(), Some((due_us, item)));
            let next_us = due_us + gap_us();
            heap.push(Reverse((next_us, item)));
            calendar.postpone(next_us, |_| {});
            steps += 1;
        }
        assert!(steps > 5_000 && calendar.first().is_none(), "{steps}");
    }
}
