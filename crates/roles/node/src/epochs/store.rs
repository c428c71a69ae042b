//! Keeps an executor away from the store's copies of epochs that have ended, unless it asks for those as such.

use std::io::{self, Read};

use tidewater_archive::{Extent, Store};
use tidewater_types::Epoch;

/// Until its first new block, a restored executor's newest is of the old epoch, whose folder in the store
/// also holds what the restore discarded.
pub(crate) struct StoreFrom<S> {
    pub store: S,
    pub epoch: Epoch,
}

impl<S: Store> Store for StoreFrom<S> {
    fn list(&self, epoch: Epoch, prefix: &str, after: Option<&str>) -> io::Result<Vec<(String, u64)>> {
        self.store.list(epoch.max(self.epoch), prefix, after)
    }

    fn list_between(&self, epoch: Epoch, after: &str, before: &str) -> io::Result<Vec<(String, u64)>> {
        self.store.list_between(epoch.max(self.epoch), after, before)
    }

    fn read(&self, extents: &[Extent]) -> Vec<io::Result<Vec<u8>>> {
        self.store.read(extents)
    }

    fn get(&self, epoch: Epoch, name: &str) -> io::Result<Vec<u8>> {
        self.store.get(epoch.max(self.epoch), name)
    }

    fn open(&self, epoch: Epoch, name: &str) -> io::Result<Box<dyn Read + '_>> {
        self.store.open(epoch.max(self.epoch), name)
    }

    fn list_ended(&self, epoch: Epoch) -> io::Result<Vec<(String, u64)>> {
        self.store.list_ended(epoch)
    }

    fn get_ended(&self, epoch: Epoch, name: &str) -> io::Result<Vec<u8>> {
        self.store.get_ended(epoch, name)
    }

    fn put(&self, epoch: Epoch, name: &str, content: &mut dyn Read) -> io::Result<()> {
        self.store.put(epoch.max(self.epoch), name, content)
    }

    fn delete(&self, epoch: Epoch, name: &str) -> io::Result<()> {
        self.store.delete(epoch.max(self.epoch), name)
    }
}
