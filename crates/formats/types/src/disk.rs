//! A folder of files, as a state machine sees it. `tidewater-store` has the real one and a fake that
//! can lose power.

use std::io::{self, Read, Write};

/// Names a request. Requests to one disk complete in order, so tickets rise.
pub type Ticket = u64;

/// Writes a whole file, away from the machine's thread.
pub type Producer = Box<dyn FnOnce(&mut dyn Write) -> io::Result<()> + Send>;

/// The unit of [`Disk::write`]: offsets and lengths are multiples of it.
pub const SECTOR_BYTES: usize = 4096;

/// Requests return at once and run in order. The machine is polled when one completes.
pub trait Disk: Send {
    /// Overwrites part of a file that [`Disk::prepare`] made, and syncs it.
    fn write(&mut self, name: &str, offset: u64, bytes: Vec<u8>) -> Ticket;

    /// Makes a file of zeros, so that later writes to it change no metadata.
    fn prepare(&mut self, name: &str, length: u64) -> Ticket;

    /// Replaces a whole file and syncs it. A crash leaves the old content or the new.
    fn put(&mut self, name: &str, producer: Producer) -> Ticket;

    fn remove(&mut self, name: &str) -> Ticket;

    /// The newest request that has completed, or 0. After an error nothing more ever completes.
    fn completed(&mut self) -> io::Result<Ticket>;

    /// Each file's name and length, in order of name.
    fn list(&self) -> io::Result<Vec<(String, u64)>>;

    /// Reads up to `length` bytes, fewer at the end of the file. It blocks.
    fn read(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>>;

    /// Opens a file to read it from the start. It blocks.
    fn open(&self, name: &str) -> io::Result<Box<dyn Read + Send>>;

    /// How long to make the files of a log.
    fn segment_bytes(&self) -> u64;

    /// A second queue on the same folder, for slow work that must not hold up this one.
    fn second_queue(&self) -> Box<dyn Disk>;
}
