//! A vector in pages, which a snapshot can share without copying.
//!
//! Writes are spread over all pages, so copying a page on its first write would copy everything in the
//! milliseconds after a snapshot. Instead the first writes to a shared page each copy one item, into a
//! patch. Pages differ in how many they take before the whole page is copied, which spreads that out.

use std::mem;
use std::ops::{Index, IndexMut};
use std::sync::Arc;

use super::{Slot, prefetch_beyond};

/// Growing never moves more than one page of `N` items.
pub struct Pages<T, const N: usize = 1024> {
    pages: Vec<Page<T>>,
    len: usize,
}

/// A page has at most 255 patches, numbered from 0.
const UNPATCHED: u8 = u8::MAX;

enum Page<T> {
    Own(Vec<T>),
    Shared(Box<Shared<T>>),
}

struct Shared<T> {
    base: Arc<Vec<T>>,
    /// Items written since the page was shared.
    patches: Vec<T>,
    /// Each item's place in `patches`. Empty until the first write.
    patch_of: Vec<u8>,
    writes_left: u8,
}

impl<T> Shared<T> {
    #[inline(never)]
    fn get(&self, at: usize) -> Option<&T> {
        match self.patch_of.get(at) {
            None | Some(&UNPATCHED) => self.base.get(at),
            Some(&patch) => Some(&self.patches[usize::from(patch)]),
        }
    }
}

impl<T: Clone> Shared<T> {
    fn patch(&mut self, at: usize) -> &mut T {
        self.writes_left -= 1;
        self.patch_of.resize(self.base.len(), UNPATCHED);
        if self.patch_of[at] == UNPATCHED {
            self.patch_of[at] = self.patches.len() as u8;
            self.patches.push(self.base[at].clone());
        }
        &mut self.patches[usize::from(self.patch_of[at])]
    }

    fn into_items(self) -> Vec<T> {
        let mut items = Arc::unwrap_or_clone(self.base);
        for (item, &patch) in items.iter_mut().zip(&self.patch_of).filter(|&(_, &patch)| patch != UNPATCHED) {
            item.clone_from(&self.patches[usize::from(patch)]);
        }
        items
    }
}

impl<T> Page<T> {
    #[inline(always)]
    fn get(&self, at: usize) -> Option<&T> {
        match self {
            Self::Own(items) => items.get(at),
            Self::Shared(shared) => shared.get(at),
        }
    }
}

impl<T: Clone> Page<T> {
    #[inline(always)]
    fn get_mut(&mut self, at: usize) -> &mut T {
        match self {
            Self::Own(items) => &mut items[at],
            shared => shared.get_shared_mut(at),
        }
    }

    #[inline(never)]
    fn get_shared_mut(&mut self, at: usize) -> &mut T {
        if let Self::Shared(shared) = self
            && (shared.writes_left == 0 || Arc::strong_count(&shared.base) == 1)
        {
            self.own();
        }
        match self {
            Self::Own(items) => &mut items[at],
            Self::Shared(shared) => shared.patch(at),
        }
    }

    /// Ends any sharing, by copying the page if it must.
    #[inline(always)]
    fn own(&mut self) -> &mut Vec<T> {
        if let Self::Shared(_) = self {
            *self = Self::Own(self.take());
        }
        match self {
            Self::Own(items) => items,
            Self::Shared(_) => unreachable!("the sharing has just ended"),
        }
    }

    #[cold]
    fn take(&mut self) -> Vec<T> {
        match mem::replace(self, Self::Own(Vec::new())) {
            Self::Own(items) => items,
            Self::Shared(shared) => shared.into_items(),
        }
    }

    fn share(&mut self, writes_left: u8) -> Arc<Vec<T>> {
        if let Self::Shared(shared) = self
            && shared.patches.is_empty()
        {
            return Arc::clone(&shared.base);
        }
        let items = Arc::new(self.take());
        let base = Arc::clone(&items);
        *self =
            Self::Shared(Box::new(Shared { base, patches: Vec::new(), patch_of: Vec::new(), writes_left }));
        items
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

    #[inline(always)]
    pub fn push(&mut self, item: T) -> Slot {
        if self.len.is_multiple_of(N) {
            // The first page grows by doubling, so that small vectors stay small.
            self.pages.push(Page::Own(Vec::with_capacity(self.len.min(N))));
        }
        let items = self.pages[self.len / N].own();
        items.push(item);
        prefetch_beyond(items);
        self.len += 1;
        (self.len - 1) as Slot
    }

    #[inline(always)]
    pub fn get(&self, slot: Slot) -> Option<&T> {
        self.pages.get(slot as usize / N)?.get(slot as usize % N)
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        (0..self.len as Slot).map(|slot| &self[slot])
    }

    /// The items as they are now, at a cost per page rather than per item.
    pub fn freeze(&mut self) -> Frozen<T> {
        // An odd step visits every value of a byte.
        Frozen(
            self.pages
                .iter_mut()
                .enumerate()
                .map(|(number, page)| page.share((number * 159) as u8))
                .collect(),
        )
    }
}

impl<T, const N: usize> Index<Slot> for Pages<T, N> {
    type Output = T;

    #[inline(always)]
    fn index(&self, slot: Slot) -> &T {
        self.pages[slot as usize / N].get(slot as usize % N).expect("the slot exists")
    }
}

impl<T: Clone, const N: usize> IndexMut<Slot> for Pages<T, N> {
    #[inline(always)]
    fn index_mut(&mut self, slot: Slot) -> &mut T {
        self.pages[slot as usize / N].get_mut(slot as usize % N)
    }
}

pub struct Frozen<T>(Vec<Arc<Vec<T>>>);

impl<T> Frozen<T> {
    pub fn iter(&self) -> impl Iterator<Item = &T> + Clone {
        self.0.iter().flat_map(|page| page.iter())
    }
}
