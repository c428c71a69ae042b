//! A place away from the replicas that keeps a copy of the archive.

use std::io::{self, Read};

use tidewater_types::epoch::Epoch;

/// Two histories can have one epoch, as after an upgrade that was undone. The later one's files then lie in the same
/// folder under this prefix, and so on. The first attempt, 0, has none.
pub fn attempt_prefix(attempt: u32) -> String {
    if attempt == 0 { String::new() } else { format!("attempt-{attempt}-") }
}

/// Holds a folder of pieces and snapshots for each epoch. Every call blocks.
pub trait Store: Send + Sync {
    /// The names that begin with `prefix` and sort after `after`, in order and with their lengths.
    fn list(&self, epoch: Epoch, prefix: &str, after: Option<&str>) -> io::Result<Vec<(String, u64)>>;

    fn get(&self, epoch: Epoch, name: &str) -> io::Result<Vec<u8>>;

    /// For a file that is too large to hold in memory.
    fn open(&self, epoch: Epoch, name: &str) -> io::Result<Box<dyn Read + '_>> {
        Ok(Box::new(io::Cursor::new(self.get(epoch, name)?)))
    }

    /// All of the folder of an epoch that has ended. It may hold blocks that were undone.
    fn list_ended(&self, epoch: Epoch) -> io::Result<Vec<(String, u64)>> {
        self.list(epoch, "", None)
    }

    fn get_ended(&self, epoch: Epoch, name: &str) -> io::Result<Vec<u8>> {
        self.get(epoch, name)
    }

    /// The file appears whole or not at all.
    fn put(&self, epoch: Epoch, name: &str, content: &mut dyn Read) -> io::Result<()>;

    fn delete(&self, epoch: Epoch, name: &str) -> io::Result<()>;
}
