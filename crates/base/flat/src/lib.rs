//! A vector for the engine's tables: it grows without a pause, and another thread can read it as it once was.
//!
//! A [`Flat`] is one run of memory, so an access is one check and one load. [`Flat::freeze`] copies nothing. Instead, while a
//! [`Frozen`] lives, the first write to each item saves that item. The reader takes the saved item if there is one, and the live
//! one otherwise. It is a background thread, which may go without a core for long, so a write never waits for it.
//!
//! | file | holds |
//! |---|---|
//! | here | The vector, and what a write does first |
//! | `frozen` | The saved items, and how the reader knows which to take |
//! | `region` | The memory: heap or mapping, and page faults taken ahead |
//!
//! All of the tables' unsafe code is in this crate. `journal/flat-tables.md` says why it is worth that.
#![allow(unsafe_code)]

mod frozen;
mod region;
#[cfg(test)]
mod tests;

use std::marker::PhantomData;
use std::mem;
use std::ops::{Index, IndexMut};
use std::ptr::NonNull;
use std::sync::atomic::{Ordering, fence};
use std::sync::{Arc, OnceLock, PoisonError, RwLock};

pub use self::frozen::Frozen;
use self::frozen::Saver;
use self::region::Region;
pub use self::region::{mapped_bytes, touch, touch_ahead};

/// Items are only ever added.
pub struct Flat<T> {
    start: NonNull<T>,
    len: usize,
    /// The length at which the region must be asked again.
    room: usize,
    savers: Vec<Saver<T>>,
    region: Region,
    shared: Arc<Shared<T>>,
}

/// What a vector's readers need of it.
struct Shared<T> {
    /// A reader holds it for a moment at a time, and the vector only while it moves.
    start: RwLock<NonNull<T>>,
    /// The memory of a vector that has been dropped, and how many items it has.
    remains: OnceLock<(Region, usize)>,
    items: PhantomData<T>,
}

// SAFETY: together they own their items, as an `Arc<Vec<T>>` would.
unsafe impl<T: Send + Sync> Send for Flat<T> {}
unsafe impl<T: Send + Sync> Sync for Flat<T> {}
unsafe impl<T: Send + Sync> Send for Shared<T> {}
unsafe impl<T: Send + Sync> Sync for Shared<T> {}

impl<T> Default for Flat<T> {
    fn default() -> Self {
        const { assert!(size_of::<T>() > 0 && align_of::<T>() <= region::ALIGN) };
        let region = Region::default();
        let start = region.start().cast();
        let shared =
            Arc::new(Shared { start: RwLock::new(start), remains: OnceLock::new(), items: PhantomData });
        Self { start, len: 0, room: 0, savers: Vec::new(), region, shared }
    }
}

impl<T> Flat<T> {
    #[inline(always)]
    pub fn items(&self) -> &[T] {
        // SAFETY: so many have been written, and other threads only read them.
        unsafe { std::slice::from_raw_parts(self.start.as_ptr(), self.len) }
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    #[inline(always)]
    pub fn get(&self, place: u32) -> Option<&T> {
        self.items().get(place as usize)
    }

    /// Returns its place.
    #[inline(always)]
    pub fn push(&mut self, item: T) -> u32 {
        if self.len == self.room {
            self.grow();
        }
        // SAFETY: there is room, and no reader goes so far.
        unsafe { self.start.add(self.len).write(item) };
        self.len += 1;
        (self.len - 1) as u32
    }

    #[cold]
    #[inline(never)]
    fn grow(&mut self) {
        let bytes = (self.len + 1) * size_of::<T>();
        self.fit(bytes);
        self.room = self.region.note_use(bytes) / size_of::<T>();
        assert!(self.len < self.room && u32::try_from(self.room).is_ok(), "places fit in 32 bits");
    }

    fn fit(&mut self, bytes: usize) {
        if !self.region.fits(bytes) {
            let mut start = self.shared.start.write().unwrap_or_else(PoisonError::into_inner);
            self.region.enlarge(bytes);
            self.start = self.region.start().cast();
            *start = self.start;
        }
    }
}

impl<T: Clone> Flat<T> {
    /// The items as they are now. Writes are slower until it is dropped.
    ///
    /// An item must not change through a shared reference, as a `Mutex` does, since nothing would save it first.
    pub fn freeze(&mut self) -> Frozen<T> {
        self.savers.retain(Saver::is_read);
        // A move may have to wait for a reader, so it is made before there is one.
        if self.region.is_mapped() && self.savers.is_empty() {
            self.fit(self.len * size_of::<T>() / 2 * 3);
        }
        let (saver, frozen) = Saver::new(self.shared.clone(), self.len);
        self.savers.push(saver);
        frozen
    }

    #[cold]
    #[inline(never)]
    fn before_write(&mut self, place: usize) {
        self.savers.retain(Saver::is_read);
        // SAFETY: the caller has checked that it exists.
        let mut item = unsafe { self.start.add(place) };
        let mut is_first = false;
        for saver in &mut self.savers {
            // SAFETY: likewise.
            is_first |= saver.save(place, unsafe { item.as_ref() });
        }
        // A reader that sees any of the coming write also sees that the item has been saved.
        fence(Ordering::Release);
        if is_first && mem::needs_drop::<T>() {
            // A reader may be following the pointers in this very item, so what they lead to must stay as it is.
            // SAFETY: every reader that reads it from now on takes a saved one in its place.
            let item = unsafe { item.as_mut() };
            let original = Arc::new(mem::replace(item, item.clone()));
            self.savers.iter().for_each(|saver| saver.keep(original.clone()));
        }
    }
}

impl<T> Index<u32> for Flat<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, place: u32) -> &T {
        &self.items()[place as usize]
    }
}

impl<T: Clone> IndexMut<u32> for Flat<T> {
    #[inline(always)]
    fn index_mut(&mut self, place: u32) -> &mut T {
        assert!((place as usize) < self.len, "the item exists");
        if !self.savers.is_empty() {
            self.before_write(place as usize);
        }
        // SAFETY: it exists, and no reader will use what it finds there.
        unsafe { self.start.add(place as usize).as_mut() }
    }
}

impl<T> Drop for Flat<T> {
    fn drop(&mut self) {
        _ = self.shared.remains.set((mem::take(&mut self.region), self.len));
    }
}

impl<T> Drop for Shared<T> {
    fn drop(&mut self) {
        if let Some((region, len)) = self.remains.get() {
            // SAFETY: the vector and all of its readers have gone.
            unsafe { NonNull::slice_from_raw_parts(region.start().cast::<T>(), *len).drop_in_place() };
        }
    }
}
