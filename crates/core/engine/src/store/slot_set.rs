//! Slots in no order. Each keeps its cell until it leaves, which touches no other.

use std::ops::{Deref, DerefMut};

use super::{Slot, prefetch};

/// So many cells have a bit that says whether they are used, so a slot leaves one without touching it.
const MARKED: u32 = u64::BITS;
/// Marks a later cell that holds no slot. Its other bits are the next such cell, or 0.
const VACANT: u32 = 1 << 31;
const LEAST_CELLS: usize = 8;
/// Marks the cells of a [`SmallSet`](super::SmallSet).
pub(super) const IN_SMALL_SET: u32 = 1 << 31;

/// A slot's place in its slot set.
#[derive(Clone, Copy, Default)]
pub struct Cell(pub(super) u32);

impl Cell {
    /// Whether a removal reads it.
    #[inline(always)]
    pub fn is_linked(self) -> bool {
        (MARKED..IN_SMALL_SET).contains(&self.0)
    }

    #[inline(always)]
    pub fn is_in_small_set(self) -> bool {
        self.0 >= IN_SMALL_SET
    }
}

#[derive(Clone, Default)]
pub struct SlotSet {
    used: u64,
    /// The first after those that are marked is always vacant, and leads to the others that are.
    cells: Cells,
}

/// Most slot sets of a large venue never hold more than two.
#[derive(Clone)]
enum Cells {
    Inside([u32; 2]),
    Apart(Box<[u32]>),
}

impl Default for Cells {
    fn default() -> Self {
        Self::Inside([0; 2])
    }
}

impl Deref for Cells {
    type Target = [u32];

    #[inline(always)]
    fn deref(&self) -> &[u32] {
        match self {
            Self::Inside(cells) => cells,
            Self::Apart(cells) => cells,
        }
    }
}

impl DerefMut for Cells {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [u32] {
        match self {
            Self::Inside(cells) => cells,
            Self::Apart(cells) => cells,
        }
    }
}

impl SlotSet {
    pub fn capacity(&self) -> usize {
        self.cells.len()
    }

    #[inline(always)]
    pub fn insert(&mut self, slot: Slot) -> Cell {
        let cell = self.used.trailing_ones();
        if cell as usize == self.cells.len() || cell == MARKED && self.cells[MARKED as usize] == VACANT {
            self.grow();
        }
        if cell < MARKED {
            (self.used, self.cells[cell as usize]) = (self.used | 1 << cell, slot.0);
            return Cell(cell);
        }
        let cell = self.cells[MARKED as usize] & !VACANT;
        self.cells[MARKED as usize] = std::mem::replace(&mut self.cells[cell as usize], slot.0);
        Cell(cell)
    }

    #[inline(always)]
    pub fn remove(&mut self, Cell(cell): Cell) {
        if cell < MARKED {
            self.used &= !(1 << cell);
        } else {
            self.cells[cell as usize] = std::mem::replace(&mut self.cells[MARKED as usize], VACANT | cell);
        }
    }

    /// In an order that differs between replicas.
    pub fn iter(&self) -> impl Iterator<Item = Slot> {
        let is_used = |&(&held, cell): &(&u32, u32)| {
            if cell < MARKED { self.used >> cell & 1 == 1 } else { held < VACANT }
        };
        self.cells.iter().zip(0..).filter(is_used).map(|(&held, _)| Slot(held))
    }

    /// For a walk from this cell on, or its removal.
    #[inline(always)]
    pub fn prefetch(&self, Cell(cell): Cell) {
        prefetch(self.cells.as_ptr().wrapping_add(cell as usize));
        prefetch(self.cells.as_ptr().wrapping_add(cell.min(MARKED) as usize));
    }

    #[inline(always)]
    pub fn prefetch_insertion(&self) {
        prefetch(self.cells.as_ptr().wrapping_add(self.used.trailing_ones() as usize));
    }

    #[inline(never)]
    fn grow(&mut self) {
        let (len, new_len) = (self.cells.len() as u32, (2 * self.cells.len()).max(LEAST_CELLS) as u32);
        let added = (len..new_len).map(|cell| VACANT | (cell + 1) & (new_len - 1));
        self.cells = Cells::Apart(self.cells.iter().copied().chain(added).collect());
        if len > MARKED {
            self.cells[MARKED as usize] = VACANT | len;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use rand_xoshiro::Xoshiro256PlusPlus;

    use super::*;

    #[test]
    fn it_agrees_with_a_list_and_reuses_its_cells_as_it_fills_and_empties() {
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(0);
        let (mut slot_set, mut list, mut most) = (SlotSet::default(), Vec::new(), 0);
        for step in 0..10_000 {
            if list.is_empty() || rng.random_bool(if step / 1_000 % 2 == 0 { 0.7 } else { 0.3 }) {
                list.push((step, slot_set.insert(Slot(step))));
            } else {
                slot_set.remove(list.remove(rng.random_range(0..list.len())).1);
            }
            most = most.max(list.len());
            let mut held = Vec::from_iter(slot_set.iter().map(|slot| slot.0));
            held.sort_unstable();
            assert!(list.iter().map(|it| it.0).eq(held) && slot_set.capacity() <= 2 * most + 2);
        }
    }
}
