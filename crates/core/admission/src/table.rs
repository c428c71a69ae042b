//! A row for each id that has been seen, of those that the engine hands out densely.

const PAGE: usize = 256;

/// Rows lie in the order of their first use, so a worker has room only for its own holders, whichever those become. It grows a
/// page at a time, so that unlike a hash map it never pauses to move them.
#[derive(Default)]
pub struct Table<T> {
    /// By id: 0, or one more than its row's place.
    places: Vec<Option<Box<[u32; PAGE]>>>,
    pages: Vec<Box<[T; PAGE]>>,
    len: u32,
}

impl<T: Default> Table<T> {
    pub fn get(&self, id: u32) -> Option<&T> {
        let place =
            self.places.get(id as usize / PAGE)?.as_ref()?[id as usize % PAGE].checked_sub(1)? as usize;
        Some(&self.pages[place / PAGE][place % PAGE])
    }

    #[inline]
    pub fn entry(&mut self, id: u32) -> &mut T {
        let id = id as usize;
        if id / PAGE >= self.places.len() {
            self.places.resize_with(id / PAGE + 1, || None);
        }
        let number = &mut self.places[id / PAGE].get_or_insert_with(blank_page)[id % PAGE];
        if *number == 0 {
            self.pages.extend((self.len as usize).is_multiple_of(PAGE).then(blank_page));
            self.len += 1;
            *number = self.len;
        }
        let place = *number as usize - 1;
        &mut self.pages[place / PAGE][place % PAGE]
    }
}

#[cold]
#[inline(never)]
fn blank_page<T: Default>() -> Box<[T; PAGE]> {
    Box::new(std::array::from_fn(|_| T::default()))
}
