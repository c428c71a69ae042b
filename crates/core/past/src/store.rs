//! What the index needs of an embedded store.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;

pub type StoreKey = [u8; 21];
pub type Entries<'a> = Box<dyn DoubleEndedIterator<Item = io::Result<Vec<u8>>> + 'a>;

/// Every call may block.
pub trait Store: Send {
    /// Writes all of these or none. They are in order of key.
    fn write(&mut self, entries: Vec<(StoreKey, Vec<u8>)>) -> io::Result<()>;

    /// The values of a range of keys that is not empty.
    fn scan(&self, keys: RangeInclusive<StoreKey>) -> Entries<'_>;

    /// Forgets everything, also if it is damaged.
    fn clear(&mut self) -> io::Result<()>;
}

/// For a node without a real disk.
#[derive(Default)]
pub struct Memory(BTreeMap<StoreKey, Vec<u8>>);

impl Store for Memory {
    fn write(&mut self, entries: Vec<(StoreKey, Vec<u8>)>) -> io::Result<()> {
        self.0.extend(entries);
        Ok(())
    }

    fn scan(&self, keys: RangeInclusive<StoreKey>) -> Entries<'_> {
        Box::new(self.0.range(keys).map(|(_, value)| Ok(value.clone())))
    }

    fn clear(&mut self) -> io::Result<()> {
        self.0.clear();
        Ok(())
    }
}
