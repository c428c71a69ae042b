//! Lets a scan across many spans ask for them side by side.

use std::io;

/// It looks no further than this for what is lacking.
const MOST_ITEMS: usize = 1_024;

/// Goes on behind a failure until it has met `failures` more, so that what those lack is fetched too. Its reader must stop at
/// the first.
pub(super) struct ReadAhead<I> {
    pub items: I,
    pub failures: usize,
}

fn look_on<T>(mut items: impl Iterator<Item = io::Result<T>>, failures: usize) -> Option<io::Result<T>> {
    let next = items.next()?;
    if next.is_err() {
        items.take(MOST_ITEMS).filter(Result::is_err).take(failures).for_each(drop);
    }
    Some(next)
}

impl<T, I: Iterator<Item = io::Result<T>>> Iterator for ReadAhead<I> {
    type Item = I::Item;

    fn next(&mut self) -> Option<I::Item> {
        look_on(&mut self.items, self.failures)
    }
}

impl<T, I: DoubleEndedIterator<Item = io::Result<T>>> DoubleEndedIterator for ReadAhead<I> {
    fn next_back(&mut self) -> Option<I::Item> {
        look_on(self.items.by_ref().rev(), self.failures)
    }
}
