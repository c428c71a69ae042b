//! A few items in no order. Each cell has a bit that says whether it is used, so an item leaves without touching its cell.

use std::iter;

use smallvec::SmallVec;

use super::slot_set::IN_SMALL_SET;
use super::{Cell, prefetch};
use crate::limits::sized;

const WORDS: usize = 4;
const MOST: usize = sized(WORDS * u64::BITS as usize, 9);

/// The bits come first, so that they can share a cache line with the fields before the set.
#[derive(Clone, Default)]
#[repr(C)]
pub struct SmallSet<T> {
    used: [u64; WORDS],
    cells: SmallVec<[T; 7]>,
}

#[inline(always)]
fn place(Cell(cell): Cell) -> usize {
    cell as usize % (WORDS * 64)
}

/// The cells that have a bit in `word`.
#[inline(always)]
fn marked<T: Copy>(cells: &[T], word: u64) -> impl Iterator<Item = T> {
    let words = iter::successors(Some(word), |word| Some(word & word.wrapping_sub(1)));
    words.take_while(|&word| word != 0).map(|word| cells[word.trailing_zeros() as usize])
}

impl<T: Copy> SmallSet<T> {
    pub fn len(&self) -> u32 {
        self.used.iter().map(|word| word.count_ones()).sum()
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.used == [0; WORDS]
    }

    #[inline(always)]
    fn first_vacant(&self) -> usize {
        let add = |later, word: &u64| word.trailing_ones() + later * u32::from(*word == u64::MAX);
        self.used.iter().rev().fold(0, add) as usize
    }

    /// `None` if it is full.
    #[inline(always)]
    pub fn insert(&mut self, item: T) -> Option<Cell> {
        let at = self.first_vacant();
        match self.cells.get_mut(at) {
            Some(cell) => *cell = item,
            None if at == MOST => return None,
            None => self.extend(item),
        }
        self.used[at / 64 % WORDS] |= 1 << (at % 64);
        Some(Cell(IN_SMALL_SET | at as u32))
    }

    #[inline(never)]
    fn extend(&mut self, item: T) {
        self.cells.push(item);
    }

    #[inline(always)]
    pub fn remove(&mut self, cell: Cell) {
        self.used[place(cell) / 64] &= !(1 << (place(cell) % 64));
    }

    pub fn get_mut(&mut self, cell: Cell) -> &mut T {
        &mut self.cells[place(cell)]
    }

    /// In an order that differs between replicas.
    #[inline(always)]
    pub fn iter(&self) -> impl Iterator<Item = T> {
        self.cells.chunks(64).zip(self.used).flat_map(|(cells, word)| marked(cells, word))
    }

    /// Likewise, only those that pass. It has no branch for each cell, and so also tests items that have left.
    #[inline(always)]
    pub fn filtered(&self, passes: impl Fn(T) -> bool) -> impl Iterator<Item = T> {
        self.cells.chunks(64).zip(self.used).flat_map(move |(cells, word)| {
            marked(cells, word & cells.iter().rfold(0, |later, &it| later << 1 | u64::from(passes(it))))
        })
    }

    /// Its items, and some that have left. It is empty if the set is.
    #[inline(always)]
    pub fn with_stale(&self) -> &[T] {
        let last = self.used.iter().rposition(|&word| word != 0);
        &self.cells[..last.map_or(0, |at| 64 * at + self.used[at].ilog2() as usize + 1)]
    }

    #[inline(always)]
    pub fn prefetch(&self, cell: Cell) {
        prefetch(self.cells.as_ptr().wrapping_add(place(cell)));
    }

    #[inline(always)]
    pub fn prefetch_insertion(&self) {
        prefetch(self.cells.as_ptr().wrapping_add(self.first_vacant()));
    }

    #[inline(always)]
    pub fn prefetch_all(&self) {
        self.cells.chunks(64 / size_of::<T>()).for_each(|line| prefetch(line.as_ptr()));
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use rand_xoshiro::Xoshiro256PlusPlus;

    use super::*;

    #[test]
    fn it_agrees_with_a_list_and_refuses_only_when_full() {
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(0);
        let (mut set, mut list) = (SmallSet::default(), Vec::new());
        for step in 0..10_000 {
            if list.is_empty() || rng.random_bool(if step / 1_000 % 2 == 0 { 0.7 } else { 0.3 }) {
                let cell = set.insert(step);
                assert_eq!(cell.is_none(), list.len() == MOST);
                list.extend(cell.map(|cell| (step, cell)));
            } else {
                set.remove(list.remove(rng.random_range(0..list.len())).1);
            }
            let mut held = Vec::from_iter(set.iter());
            held.sort_unstable();
            assert!(list.iter().map(|it| it.0).eq(held) && set.len() as usize == list.len());
            assert!(list.iter().all(|it| set.with_stale().contains(&it.0)));
            assert!(set.filtered(|it| it % 3 == 0).eq(set.iter().filter(|it| it % 3 == 0)));
            assert_eq!(set.with_stale().is_empty(), list.is_empty());
        }
    }
}
