//! A vector in pages, each copied on its first write after a snapshot.

use std::mem;
use std::ops::{Index, IndexMut};
use std::sync::Arc;

use super::Slot;

/// Growing never moves more than one page of `N` items.
pub struct Pages<T, const N: usize = 256> {
    pages: Vec<Page<T>>,
    len: usize,
}

/// Two cases rather than `Arc::make_mut`, so that a write costs no atomic operation.
enum Page<T> {
    Own(Vec<T>),
    Shared(Arc<Vec<T>>),
}

impl<T: Clone> Page<T> {
    #[inline(always)]
    fn items_mut(&mut self) -> &mut Vec<T> {
        if let Self::Shared(_) = self {
            self.thaw();
        }
        match self {
            Self::Own(items) => items,
            Self::Shared(_) => unreachable!("the page was just thawed"),
        }
    }

    #[cold]
    fn thaw(&mut self) {
        if let Self::Shared(items) = mem::replace(self, Self::Own(Vec::new())) {
            *self = Self::Own(Arc::unwrap_or_clone(items));
        }
    }

    fn share(&mut self) -> Arc<Vec<T>> {
        let shared = match mem::replace(self, Self::Own(Vec::new())) {
            Self::Own(items) => Arc::new(items),
            Self::Shared(shared) => shared,
        };
        *self = Self::Shared(Arc::clone(&shared));
        shared
    }
}

impl<T> Page<T> {
    #[inline(always)]
    fn items(&self) -> &[T] {
        match self {
            Self::Own(items) => items,
            Self::Shared(items) => items,
        }
    }
}

impl<T, const N: usize> Default for Pages<T, N> {
    fn default() -> Self {
        Self { pages: Vec::new(), len: 0 }
    }
}

impl<T: Clone, const N: usize> Pages<T, N> {
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn push(&mut self, item: T) -> Slot {
        if self.len.is_multiple_of(N) {
            // The first page grows by doubling, so that small vectors stay small.
            self.pages.push(Page::Own(Vec::with_capacity(self.len.min(N))));
        }
        self.pages[self.len / N].items_mut().push(item);
        self.len += 1;
        (self.len - 1) as Slot
    }

    #[inline(always)]
    pub fn get(&self, slot: Slot) -> Option<&T> {
        self.pages.get(slot as usize / N)?.items().get(slot as usize % N)
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.pages.iter().flat_map(Page::items)
    }

    /// The items as they are now, at a cost per page rather than per item.
    pub fn freeze(&mut self) -> Frozen<T> {
        Frozen(self.pages.iter_mut().map(Page::share).collect())
    }
}

impl<T, const N: usize> Index<Slot> for Pages<T, N> {
    type Output = T;

    #[inline(always)]
    fn index(&self, slot: Slot) -> &T {
        &self.pages[slot as usize / N].items()[slot as usize % N]
    }
}

impl<T: Clone, const N: usize> IndexMut<Slot> for Pages<T, N> {
    #[inline(always)]
    fn index_mut(&mut self, slot: Slot) -> &mut T {
        &mut self.pages[slot as usize / N].items_mut()[slot as usize % N]
    }
}

pub struct Frozen<T>(Vec<Arc<Vec<T>>>);

impl<T> Frozen<T> {
    pub fn iter(&self) -> impl Iterator<Item = &T> + Clone {
        self.0.iter().flat_map(|page| page.iter())
    }
}
