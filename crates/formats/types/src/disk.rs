//! A folder of files, as a state machine sees it. `tidewater-store` has the real one and a fake that
//! can lose power.

use std::io::{self, Read, Seek, Write};
use std::sync::Arc;

use crate::Micros;

/// A disk that has finished no write for this long is taken to hang.
pub const HUNG_US: Micros = 10_000_000;

/// Names a request. Requests to one disk complete in order, so tickets rise.
pub type Ticket = u64;

/// Writes a whole file, away from the machine's thread.
pub type Producer = Box<dyn FnOnce(&mut dyn Write) -> io::Result<()> + Send>;

/// Work that blocks or takes long, done away from the machine's thread.
pub type Task = Box<dyn FnOnce() + Send>;

/// Files that any thread may read. Every call blocks.
pub trait Files: Send + Sync {
    /// Each file's name and length, in order of name.
    fn list(&self) -> io::Result<Vec<(String, u64)>>;

    /// The same without those that are [shelved](Disk::shelve) or due to be, and whether there may be such.
    fn list_recent(&self) -> io::Result<(Vec<(String, u64)>, bool)> {
        Ok((self.list()?, false))
    }

    /// Reads up to `length` bytes, fewer at the end of the file.
    fn read(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>>;

    /// Opens a file to read it from the start. One in a folder stays whole for its reader, even if it is removed.
    fn open(&self, name: &str) -> io::Result<Box<dyn Read + Send>> {
        Ok(self.open_seekable(name)?)
    }

    /// The same, to read it in any order.
    fn open_seekable(&self, name: &str) -> io::Result<Box<dyn Seekable>> {
        Ok(Box::new(io::Cursor::new(self.read(name, 0, usize::MAX)?)))
    }
}

pub trait Seekable: Read + Seek + Send {}

impl<T: Read + Seek + Send> Seekable for T {}

/// What [`Files::read`] gives of a file that is in memory.
pub fn slice(file: &[u8], offset: u64, length: usize) -> Vec<u8> {
    let rest = file.get(offset as usize..).unwrap_or_default();
    rest[..length.min(rest.len())].to_vec()
}

/// The size of the file system that holds a folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Space {
    pub free_bytes: u64,
    pub total_bytes: u64,
    /// `free_bytes` is less than the file system says, since it would run out of inodes first.
    pub lacks_inodes: bool,
}

impl Space {
    /// Each is what is free, and the total. A disk is as full as the scarcer of the two makes it. Some file systems have no limit
    /// on inodes, and give 0 for their total.
    pub fn new([free_bytes, total_bytes]: [u64; 2], [free_inodes, total_inodes]: [u64; 2]) -> Self {
        let by_inodes = (u128::from(total_bytes) * u128::from(free_inodes)).checked_div(total_inodes.into());
        let fewer_bytes = by_inodes.and_then(|bytes| u64::try_from(bytes).ok()).filter(|&it| it < free_bytes);
        Self {
            free_bytes: fewer_bytes.unwrap_or(free_bytes),
            total_bytes,
            lacks_inodes: fewer_bytes.is_some(),
        }
    }
}

/// The unit of [`Disk::write`]: offsets and lengths are multiples of it.
pub const SECTOR_BYTES: usize = 4096;

/// Requests return at once and run in order. The machine is polled when one completes.
pub trait Disk: Send {
    /// Overwrites part of a file that [`Disk::prepare`] made, and syncs it.
    fn write(&mut self, name: &str, offset: u64, bytes: Vec<u8>) -> Ticket;

    /// Makes a file of zeros, so that later writes to it change no metadata.
    fn prepare(&mut self, name: &str, length: u64) -> Ticket;

    /// The same with only its room set aside, where the file system can. That spares writing it twice, but each first
    /// write to a part of it changes metadata.
    fn reserve(&mut self, name: &str, length: u64) -> Ticket {
        self.prepare(name, length)
    }

    /// Replaces a whole file and syncs it. A crash leaves the old content or the new.
    fn put(&mut self, name: &str, producer: Producer) -> Ticket;

    fn remove(&mut self, name: &str) -> Ticket;

    /// Gives a file another name, which may be in a new subfolder. [`Disk::list`] does not look there.
    fn rename(&mut self, name: &str, new_name: &str) -> Ticket;

    /// Moves an archive's older pieces out of the way of [`Files::list_recent`]. They keep their names.
    fn shelve(&mut self) {}

    /// Runs `task` in its turn among the other requests.
    fn run(&mut self, task: Task) -> Ticket;

    /// While this is set, for a second at most, a [`Producer`] waits whenever it calls `flush`.
    fn hold(&mut self, _is_held: bool) {}

    /// The newest request that has completed, or 0. After an error nothing more ever completes.
    fn completed(&mut self) -> io::Result<Ticket>;

    /// The folder, for other threads to read.
    fn files(&self) -> Arc<dyn Files>;

    /// As [`Files::list`].
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.files().list()
    }

    /// As [`Files::read`].
    fn read(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.files().read(name, offset, length)
    }

    /// As [`Files::open`].
    fn open(&self, name: &str) -> io::Result<Box<dyn Read + Send>> {
        self.files().open(name)
    }

    fn space(&self) -> io::Result<Space>;

    /// How long to make the files of a log.
    fn segment_bytes(&self) -> u64;

    /// A second queue on the same folder, for slow work that must not hold up this one.
    fn second_queue(&self) -> Box<dyn Disk>;

    /// Another queue on the same folder, whose thread gives way to those that trade.
    fn background_queue(&self) -> Box<dyn Disk> {
        self.second_queue()
    }
}
