//! The items of a vector as they were at one moment.
//!
//! It works as a sequence lock does. The reader copies the bytes of a group of items, which the vector may be writing to, and only
//! *then* asks which of them have been saved. The vector saves an item *before* it writes to it. So the bytes of an item that is not
//! saved by then are as they were, and the others' are thrown away unread.

use std::cell::UnsafeCell;
use std::mem::{self, MaybeUninit};
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicU32, fence};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use crate::Shared;

/// The items of one word of bits.
const GROUP: usize = u64::BITS as usize;
/// Saved items lie in chunks of so many, in the order in which they were saved.
const CHUNK: usize = if cfg!(test) { 8 } else { 512 };
const NONE: u32 = u32::MAX;

/// Each cell is written once, before its number is published.
struct Chunk<T> {
    items: Box<[UnsafeCell<MaybeUninit<T>>]>,
    /// Each item's place, and the number of the last that was saved of its group.
    links: Box<[UnsafeCell<MaybeUninit<[u32; 2]>>]>,
}

fn cells<T>() -> Box<[UnsafeCell<MaybeUninit<T>>]> {
    (0..CHUNK).map(|_| UnsafeCell::new(MaybeUninit::uninit())).collect()
}

struct Saved<T> {
    live: Arc<Shared<T>>,
    len: usize,
    /// For each group, the number of its item that was saved last.
    newest: Box<[AtomicU32]>,
    chunks: Box<[OnceLock<Chunk<T>>]>,
    /// Items that the vector has replaced by their clones. Readers never lock it.
    originals: Mutex<Vec<Arc<T>>>,
}

// SAFETY: only one `Saver` writes the cells, and each before any reader can learn its number.
unsafe impl<T: Send + Sync> Sync for Saved<T> {}

impl<T> Saved<T> {
    /// With their places.
    fn of_group(&self, group: usize) -> impl Iterator<Item = (usize, *mut T)> {
        let mut next = self.newest[group].load(Acquire);
        std::iter::from_fn(move || {
            let number = Some(next).filter(|&it| it != NONE)? as usize;
            let chunk = self.chunks[number / CHUNK].get().expect("it was made first");
            // SAFETY: its number has been published.
            let [place, earlier] = unsafe { (*chunk.links[number % CHUNK].get()).assume_init() };
            next = earlier;
            Some((place as usize, chunk.items[number % CHUNK].get().cast()))
        })
    }
}

impl<T> Drop for Saved<T> {
    fn drop(&mut self) {
        for group in (0..self.newest.len()).take_while(|_| mem::needs_drop::<T>()) {
            // SAFETY: each has been written, is in one group, and has no reader left.
            self.of_group(group).for_each(|(_, item)| unsafe { item.drop_in_place() });
        }
    }
}

/// The vector's end of a [`Frozen`].
pub(crate) struct Saver<T> {
    saved: Arc<Saved<T>>,
    count: u32,
    /// A bit for each item that has been saved.
    bits: Box<[u64]>,
}

impl<T> Saver<T> {
    pub fn new(live: Arc<Shared<T>>, len: usize) -> (Self, Frozen<T>) {
        let newest = (0..len.div_ceil(GROUP)).map(|_| AtomicU32::new(NONE)).collect();
        let chunks = (0..len.div_ceil(CHUNK)).map(|_| OnceLock::new()).collect();
        let saved = Arc::new(Saved { live, len, newest, chunks, originals: Mutex::default() });
        (Self { saved: saved.clone(), count: 0, bits: vec![0; len.div_ceil(GROUP)].into() }, Frozen(saved))
    }

    #[inline]
    pub fn is_read(&self) -> bool {
        Arc::strong_count(&self.saved) > 1
    }

    /// False if there was no need.
    #[inline]
    pub fn save(&mut self, place: usize, item: &T) -> bool
    where
        T: Clone,
    {
        let (saved, group, bit) = (&*self.saved, place / GROUP, 1 << (place % GROUP));
        if place >= saved.len || self.bits[group] & bit != 0 {
            return false;
        }
        let (number, item) = (self.count as usize, item.clone());
        let chunk = saved.chunks[number / CHUNK].get_or_init(|| Chunk { items: cells(), links: cells() });
        // SAFETY: this number is new, and so unknown to readers.
        unsafe {
            (*chunk.items[number % CHUNK].get()).write(item);
            (*chunk.links[number % CHUNK].get()).write([place as u32, saved.newest[group].load(Acquire)]);
        }
        saved.newest[group].store(self.count, Release);
        (self.count, self.bits[group]) = (self.count + 1, self.bits[group] | bit);
        true
    }

    pub fn keep(&self, original: Arc<T>) {
        self.saved.originals.lock().unwrap_or_else(PoisonError::into_inner).push(original);
    }
}

pub struct Frozen<T>(Arc<Saved<T>>);

impl<T> Clone for Frozen<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Frozen<T> {
    /// In order of place, up to the first error.
    pub fn try_for_each<E>(&self, mut visit: impl FnMut(&T) -> Result<(), E>) -> Result<(), E> {
        let (saved, mut copies) = (&*self.0, Vec::<MaybeUninit<T>>::with_capacity(GROUP));
        for group in 0..saved.newest.len() {
            copies.clear();
            let (start, places) = (
                saved.live.start.read().unwrap_or_else(PoisonError::into_inner),
                group * GROUP..saved.len.min((group + 1) * GROUP),
            );
            // SAFETY: the lock keeps the items where they are. A read that meets a write gives bytes that are never used.
            copies.extend(
                places.map(|place| unsafe { start.add(place).cast::<MaybeUninit<T>>().read_volatile() }),
            );
            drop(start);
            fence(Acquire);
            let mut items: [*const T; GROUP] =
                std::array::from_fn(|at| copies.as_ptr().wrapping_add(at).cast());
            saved.of_group(group).for_each(|(place, item)| items[place % GROUP] = item);
            // SAFETY: each is a saved item, or the bytes of one that had not been written to. What that one owns is kept as it is.
            items[..copies.len()].iter().try_for_each(|&item| visit(unsafe { &*item }))?;
        }
        Ok(())
    }

    pub fn for_each(&self, mut visit: impl FnMut(&T)) {
        let Ok(()) = self.try_for_each(|item| {
            visit(item);
            Ok::<_, std::convert::Infallible>(())
        });
    }
}
