//! A vector in pages, which a snapshot can share without copying. It is for the keys, whose buckets live for seconds. Their pages go
//! round the heap, where a [`Flat`](super::Flat) one would need fresh memory each time.
//!
//! Writes are spread over all pages, so copying a page on its first write would copy everything in the
//! milliseconds after a snapshot. Instead the first writes to a shared page each copy one item, into a
//! patch. Pages differ in how many they take before the whole page is copied, which spreads that out.

use std::ops::{Index, IndexMut};
use std::sync::Arc;
use std::{mem, ptr};

use tidewater_types::cache::prefetch_all;

use super::{prefetch, prefetch_beyond};

type Page<T, const N: usize> = Box<[T; N]>;

/// Growing moves nothing. The last page is filled up with defaults, which can be read like items.
pub struct Pages<T, const N: usize = 1024> {
    /// `None` for a page that is in `shared`. Every message reads dozens of items, so this is kept plain.
    own: Vec<Option<Page<T, N>>>,
    shared: Vec<Option<Shared<T, N>>>,
    /// Where each page was when it was last shared, and the pointer to it. Only for prefetching.
    addresses: Vec<[usize; 2]>,
    /// Each item's place among its page's patches, as far as the last page that has had any. It lies apart from the pages, so
    /// that all that a read needs can be loaded at once.
    patch_of: Vec<u8>,
    /// Each [`Frozen`] has a clone.
    readers: Arc<()>,
    len: usize,
}

/// A page has at most 255 patches, numbered from 0.
const UNPATCHED: u8 = u8::MAX;

struct Shared<T, const N: usize> {
    base: Arc<Page<T, N>>,
    /// Items written since the page was shared.
    patches: Vec<T>,
    writes_left: u8,
}

impl<T: Clone, const N: usize> Shared<T, N> {
    /// Copies the page if a snapshot still has it. `patch_of` is that of all pages, and forgets this one's patches.
    fn into_page(self, number: usize, patch_of: &mut [u8]) -> Page<T, N> {
        let mut page = Arc::try_unwrap(self.base).unwrap_or_else(|base| boxed(base.to_vec()));
        if !self.patches.is_empty() {
            for (item, patch) in
                page.iter_mut().zip(&mut patch_of[number * N..]).filter(|it| *it.1 != UNPATCHED)
            {
                item.clone_from(&self.patches[usize::from(mem::replace(patch, UNPATCHED))]);
            }
        }
        page
    }

    fn patch(&mut self, place: usize, patch_of: &mut Vec<u8>) -> &mut T {
        patch_of.resize(patch_of.len().max(place + 1), UNPATCHED);
        if patch_of[place] == UNPATCHED {
            patch_of[place] = self.patches.len() as u8;
            self.patches.reserve_exact(self.writes_left.into());
            self.patches.push(self.base[place % N].clone());
        }
        self.writes_left -= 1;
        &mut self.patches[usize::from(patch_of[place])]
    }
}

/// Unlike `Box::new`, it never puts the page on the stack.
fn boxed<T, const N: usize>(items: Vec<T>) -> Page<T, N> {
    items.try_into().unwrap_or_else(|_| unreachable!("a page has N items"))
}

impl<T, const N: usize> Default for Pages<T, N> {
    fn default() -> Self {
        let (own, shared, addresses, patch_of, readers) = Default::default();
        Self { own, shared, addresses, patch_of, readers, len: 0 }
    }
}

impl<T, const N: usize> Pages<T, N> {
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline(always)]
    pub fn get(&self, place: u32) -> Option<&T> {
        Some(match self.own.get(place as usize / N)? {
            Some(page) => &page[place as usize % N],
            None => self.get_shared(place),
        })
    }

    #[cold]
    fn get_shared(&self, place: u32) -> &T {
        let Shared { base, patches, .. } =
            self.shared[place as usize / N].as_ref().expect("the page is shared");
        match self.patch_of.get(place as usize).filter(|_| !patches.is_empty()) {
            None | Some(&UNPATCHED) => &base[place as usize % N],
            Some(&patch) => &patches[usize::from(patch)],
        }
    }

    #[inline(always)]
    pub fn prefetch(&self, place: u32) {
        self.prefetch_by(place, prefetch);
    }

    #[inline(always)]
    pub fn prefetch_by(&self, place: u32, prefetch: impl Fn(*const T)) {
        if let Some(own) = self.own.get(place as usize / N) {
            let page = own.as_ref().map_or_else(|| self.prefetch_way_to(place), |page| page.as_ptr());
            let item = page.wrapping_add(place as usize % N);
            (0..size_of::<T>()).step_by(64).for_each(|at| prefetch(item.wrapping_byte_add(at)));
            // It may end in another cache line.
            if !size_of::<T>().is_power_of_two() {
                prefetch(item.wrapping_add(1).wrapping_byte_sub(1));
            }
        }
    }

    /// For an item of a shared page. Returns where that page is.
    #[cold]
    fn prefetch_way_to(&self, place: u32) -> *const T {
        let [page, pointer] = self.addresses[place as usize / N].map(ptr::without_provenance);
        prefetch(pointer);
        prefetch_all(&self.shared[place as usize / N]);
        self.patch_of.get(place as usize).inspect(|&patch| prefetch(patch));
        page
    }
}

impl<T: Clone + Default, const N: usize> Pages<T, N> {
    #[inline(always)]
    pub fn push(&mut self, item: T) -> u32 {
        if self.len.is_multiple_of(N) {
            self.add_page();
        }
        let place = self.len as u32;
        let cell = &mut self[place];
        *cell = item;
        prefetch_beyond(std::slice::from_ref(cell));
        self.len += 1;
        place
    }

    /// As so many pushes, but it finds each page once.
    #[inline(always)]
    pub fn extend_with(&mut self, count: usize, mut item: impl FnMut(usize) -> T) {
        let mut done = 0;
        while done < count {
            let (number, at) = (self.len / N, self.len % N);
            let Some(Some(page)) = self.own.get_mut(number) else {
                self.push(item(done));
                done += 1;
                continue;
            };
            let cells = &mut page[at..N.min(at + count - done)];
            self.len += cells.len();
            for cell in cells {
                *cell = item(done);
                done += 1;
            }
        }
    }

    #[cold]
    fn add_page(&mut self) {
        let page: Page<T, N> = boxed(vec![T::default(); N]);
        self.own.push(Some(page));
    }
}

impl<T: Clone, const N: usize> Pages<T, N> {
    #[cold]
    fn get_shared_mut(&mut self, place: u32) -> &mut T {
        let (number, at) = (place as usize / N, place as usize % N);
        let is_unread = Arc::strong_count(&self.readers) == 1;
        match self.shared[number].take_if(|it| it.writes_left == 0 || is_unread) {
            Some(worn) => &mut self.own[number].insert(worn.into_page(number, &mut self.patch_of))[at],
            None => {
                let shared = self.shared[number].as_mut().expect("the page is shared");
                shared.patch(place as usize, &mut self.patch_of)
            }
        }
    }

    fn put_shared(&mut self, number: usize, page: Page<T, N>, writes_left: u8) {
        let base = Arc::new(page);
        self.addresses[number] = [base[..].as_ptr().addr(), Arc::as_ptr(&base).addr()];
        self.shared[number] = Some(Shared { base, patches: Vec::new(), writes_left });
    }

    /// Returns the page with all its patches.
    fn share(&mut self, number: usize) -> Arc<Page<T, N>> {
        self.shared.resize_with(self.own.len(), || None);
        self.addresses.resize(self.own.len(), [0; 2]);
        let (own, shared) = (&mut self.own[number], &mut self.shared[number]);
        let patched = shared.take_if(|shared| !shared.patches.is_empty());
        if let Some(page) = own.take().or_else(|| patched.map(|it| it.into_page(number, &mut self.patch_of)))
        {
            // An odd step visits every value of a byte.
            self.put_shared(number, page, (number * 159) as u8);
        }
        Arc::clone(&self.shared[number].as_ref().expect("the page is shared").base)
    }

    /// The items as they are now, at a cost per page rather than per item.
    pub fn freeze(&mut self) -> Frozen<T, N> {
        let pages = (0..self.own.len()).map(|number| self.share(number)).collect();
        Frozen { pages, len: self.len, _reader: self.readers.clone() }
    }
}

impl<T, const N: usize> Index<u32> for Pages<T, N> {
    type Output = T;

    #[inline(always)]
    fn index(&self, place: u32) -> &T {
        self.get(place).expect("the item exists")
    }
}

impl<T: Clone, const N: usize> IndexMut<u32> for Pages<T, N> {
    #[inline(always)]
    fn index_mut(&mut self, place: u32) -> &mut T {
        if self.own[place as usize / N].is_none() {
            return self.get_shared_mut(place);
        }
        &mut self.own[place as usize / N].as_mut().expect("it was just checked")[place as usize % N]
    }
}

#[derive(Clone)]
pub struct Frozen<T, const N: usize = 1024> {
    pages: Vec<Arc<Page<T, N>>>,
    len: usize,
    _reader: Arc<()>,
}

impl<T, const N: usize> Frozen<T, N> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> + Clone {
        self.pages.iter().flat_map(|page| page.iter()).take(self.len)
    }
}
