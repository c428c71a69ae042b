//! What the index needs of an embedded store.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

pub use tidewater_archive::spans::{LIST_BYTES, RowKey as StoreKey};

use crate::Batch;

/// Lists whose first byte is below this grow with the traffic, for ever. They are most of the index.
pub const BULKY_BELOW: u8 = 16;

pub type Entries<'a> = Box<dyn DoubleEndedIterator<Item = io::Result<Vec<u8>>> + 'a>;

/// Every call may block.
pub trait Store: Send {
    /// Waits for the last write, and starts to write all of `batch` or none.
    fn write(&mut self, batch: Arc<Batch>) -> io::Result<()>;

    /// Whether scans show the last write.
    fn has_written(&mut self) -> io::Result<bool>;

    /// Returns once the last write is durable.
    fn finish_write(&mut self) -> io::Result<()> {
        Ok(())
    }

    /// The values of a range of one list's keys that is not empty.
    fn scan(&self, keys: RangeInclusive<StoreKey>) -> Entries<'_>;

    /// Forgets everything, also if it is damaged.
    fn clear(&mut self) -> io::Result<()>;

    /// Gets over a failure. It keeps its whole writes, unless it is damaged.
    fn recover(&mut self, _from: &io::Error) -> io::Result<()> {
        self.clear()
    }

    /// Whether a failure says nothing of its files.
    fn may_pass(&self, _error: &io::Error) -> bool {
        false
    }

    /// Another store beside this one, for the rows from the block `first` on. It is empty unless it was there.
    fn volume(&self, _first: u64) -> Box<dyn Store> {
        Box::new(Memory::default())
    }

    /// The first block of each that is there.
    fn volumes(&self) -> io::Result<Vec<u64>> {
        Ok(Vec::new())
    }

    /// The store that the last release left beside it, if any, and whether the archive discards blocks.
    fn older(&self) -> Option<(Box<dyn Store>, bool)> {
        None
    }
}

/// For a node without a real disk.
#[derive(Default)]
pub struct Memory(BTreeMap<StoreKey, Vec<u8>>);

impl Store for Memory {
    fn write(&mut self, batch: Arc<Batch>) -> io::Result<()> {
        batch.each_chunk(|key, rows| {
            self.0.insert(key, rows.to_vec());
            Ok(())
        })
    }

    fn has_written(&mut self) -> io::Result<bool> {
        Ok(true)
    }

    fn scan(&self, keys: RangeInclusive<StoreKey>) -> Entries<'_> {
        Box::new(self.0.range(keys).map(|(_, value)| Ok(value.clone())))
    }

    fn clear(&mut self) -> io::Result<()> {
        self.0.clear();
        Ok(())
    }
}
