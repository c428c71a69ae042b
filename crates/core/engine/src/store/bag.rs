//! Slots in no order. Each keeps its cell until it leaves, which touches no other.

use super::{Slot, prefetch};

/// Marks a cell that holds no slot. Its other bits are the next vacant cell, or 0.
const VACANT: u32 = 1 << 31;
const LEAST_CELLS: usize = 4;

/// A slot's place in its bag.
#[derive(Clone, Copy, Default)]
pub struct Cell(u32);

/// Cell 0 is always vacant, and leads to the others that are.
#[derive(Clone, Default)]
pub struct Bag(Box<[u32]>);

impl Bag {
    pub fn capacity(&self) -> usize {
        self.0.len()
    }

    #[inline(always)]
    pub fn insert(&mut self, slot: Slot) -> Cell {
        let cell = match self.0.first() {
            Some(&first) if first != VACANT => first & !VACANT,
            _ => self.grow(),
        };
        self.0[0] = std::mem::replace(&mut self.0[cell as usize], slot.0);
        Cell(cell)
    }

    #[inline(always)]
    pub fn remove(&mut self, Cell(cell): Cell) {
        self.0[cell as usize] = std::mem::replace(&mut self.0[0], VACANT | cell);
    }

    /// In an order that differs between replicas.
    pub fn iter(&self) -> impl Iterator<Item = Slot> {
        self.0.iter().filter(|&&cell| cell < VACANT).map(|&cell| Slot(cell))
    }

    /// For an insertion, or the removal of `cell`.
    #[inline(always)]
    pub fn prefetch(&self, Cell(cell): Cell) {
        prefetch(self.0.as_ptr());
        prefetch(self.0.as_ptr().wrapping_add(cell as usize));
    }

    /// Returns the first of the new cells.
    #[inline(never)]
    fn grow(&mut self) -> u32 {
        let (len, new_len) = (self.0.len() as u32, (2 * self.0.len()).max(LEAST_CELLS) as u32);
        let added = (len..new_len).map(|cell| VACANT | (cell + 1) & (new_len - 1));
        self.0 = self.0.iter().copied().chain(added).collect();
        len.max(1)
    }
}
