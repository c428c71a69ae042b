//! A sparse array for ids that the engine hands out densely.

const PAGE: usize = 256;

/// Grows a page at a time, so that unlike a hash map it never pauses to move what it holds.
#[derive(Default)]
pub struct Table<T> {
    pages: Vec<Option<Box<[T; PAGE]>>>,
}

impl<T: Default> Table<T> {
    pub fn get(&self, index: usize) -> Option<&T> {
        Some(&self.pages.get(index / PAGE)?.as_ref()?[index % PAGE])
    }

    #[inline]
    pub fn entry(&mut self, index: usize) -> &mut T {
        if index / PAGE >= self.pages.len() {
            self.pages.resize_with(index / PAGE + 1, || None);
        }
        &mut self.pages[index / PAGE].get_or_insert_with(blank_page)[index % PAGE]
    }
}

#[cold]
#[inline(never)]
fn blank_page<T: Default>() -> Box<[T; PAGE]> {
    Box::new(std::array::from_fn(|_| T::default()))
}
