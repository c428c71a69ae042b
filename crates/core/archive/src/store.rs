//! A place away from the replicas that keeps a copy of the archive.

use std::io::{self, Read};

use tidewater_types::epoch::Epoch;

/// Two histories can have one epoch, as a drill and a restore may. The later one's files then lie in the same
/// folder under this prefix, and so on. The first attempt, 0, has none.
pub fn attempt_prefix(attempt: u32) -> String {
    if attempt == 0 { String::new() } else { format!("attempt-{attempt}-") }
}

/// In place of an epoch, this names the folder of the [spans](crate::spans), which all epochs share.
pub const SPANS: Epoch = Epoch(u16::MAX);

/// Some or all of a file.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Extent {
    pub folder: Epoch,
    pub name: String,
    /// Its start and its end.
    pub bytes: Option<(u64, u64)>,
}

/// Holds a folder of pieces and snapshots for each epoch. Every call blocks.
pub trait Store: Send + Sync {
    /// The names that begin with `prefix` and sort after `after`, in order and with their lengths.
    fn list(&self, epoch: Epoch, prefix: &str, after: Option<&str>) -> io::Result<Vec<(String, u64)>>;

    /// The same for the names that sort between two others.
    fn list_between(&self, epoch: Epoch, after: &str, before: &str) -> io::Result<Vec<(String, u64)>>;

    /// Reads them side by side, and soon gives up on a store that is silent.
    fn read(&self, extents: &[Extent]) -> Vec<io::Result<Vec<u8>>>;

    fn get(&self, epoch: Epoch, name: &str) -> io::Result<Vec<u8>>;

    /// For a file that is too large to hold in memory.
    fn open(&self, epoch: Epoch, name: &str) -> io::Result<Box<dyn Read + '_>> {
        Ok(Box::new(io::Cursor::new(self.get(epoch, name)?)))
    }

    /// The file appears whole or not at all.
    fn put(&self, epoch: Epoch, name: &str, content: &mut dyn Read) -> io::Result<()>;

    /// Puts `content` there unless the file is no longer as `before`, and says whether it did. That is atomic only in a store
    /// with conditional writes.
    fn replace(&self, epoch: Epoch, name: &str, before: &[u8], mut content: &[u8]) -> io::Result<bool> {
        Ok(self.get(epoch, name)? == before && self.put(epoch, name, &mut content).map(|()| true)?)
    }

    fn delete(&self, epoch: Epoch, name: &str) -> io::Result<()>;
}
