//! Writes a new file from its start to its end, in pieces, so that no log's sync queues behind much of it.
//!
//! A large file that is not read soon goes straight to the device. Through the page cache it would cost seven times the
//! processor time, in fresh memory and in a sync for each piece (`journal/snapshots-and-the-archive.md`).

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::{OFlags, fcntl_setfl};
use tidewater_types::disk::SECTOR_BYTES;

use crate::congestion::CONGESTION;

const DIRECT_PIECE_BYTES: usize = 256 << 10;
const CACHED_PIECE_BYTES: usize = 128 << 10;
/// A queue that has fallen behind syncs less often. At 8 ms a sync, small pieces would carry only 16 MB/s.
const HURRIED_PIECE_BYTES: usize = 1 << 20;
/// The page cache keeps a write as one unit, and every later sync of a part of it visits all of it.
const CACHED_WRITE_BYTES: usize = 32 << 10;
const LONGEST_REST: Duration = Duration::from_millis(2);
/// Beyond this a file also gives way to the log. The archive's pieces are smaller, and could not wait for long.
const LARGE_FILE_BYTES: usize = 32 << 20;
/// In all. Logs grow until a snapshot is stored, and a replica may be waiting for it.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Route {
    /// Past the page cache, if the file system allows it.
    Direct,
    Cached,
}

pub(crate) struct WholeFile<'a> {
    file: File,
    route: Route,
    rests: bool,
    /// Called by `flush`.
    pause: &'a dyn Fn(),
    /// The next piece, from `start` on, which is aligned for the device.
    buffer: Vec<u8>,
    start: usize,
    piece_bytes: usize,
    written_bytes: usize,
    /// How much longer it may give way to the log.
    patience: Duration,
}

impl<'a> WholeFile<'a> {
    pub(crate) fn create(path: &Path, route: Route, rests: bool, pause: &'a dyn Fn()) -> io::Result<Self> {
        let piece_bytes = match route {
            _ if !rests => HURRIED_PIECE_BYTES,
            Route::Direct => DIRECT_PIECE_BYTES,
            Route::Cached => CACHED_PIECE_BYTES,
        };
        let mut buffer = Vec::<u8>::with_capacity(SECTOR_BYTES + piece_bytes);
        let start = buffer.as_ptr().align_offset(SECTOR_BYTES);
        buffer.resize(start, 0);
        let file = File::create(path)?;
        Ok(Self {
            file,
            route,
            rests,
            pause,
            buffer,
            start,
            piece_bytes,
            written_bytes: 0,
            patience: PATIENCE,
        })
    }

    /// Writes what is left, and syncs the file.
    pub(crate) fn finish(mut self) -> io::Result<()> {
        self.write_cached(self.start)?;
        self.file.sync_all()
    }

    fn write_piece(&mut self) -> io::Result<()> {
        let began = Instant::now();
        let end = if self.route == Route::Direct { self.write_direct()? } else { self.start };
        if end < self.buffer.len() {
            self.write_cached(end)?;
            self.file.sync_data()?;
        }
        self.buffer.truncate(self.start);
        self.written_bytes += self.piece_bytes;
        // Many processes may be doing this on one disk. The busier it is, the longer each rests.
        if self.rests {
            thread::sleep((2 * began.elapsed()).min(LONGEST_REST));
        }
        if self.written_bytes > LARGE_FILE_BYTES {
            let rest = CONGESTION.rest(Instant::now()).min(self.patience);
            self.patience -= rest;
            thread::sleep(rest);
        }
        Ok(())
    }

    /// Returns how far into the buffer it got. What stopped it may be no failure, such as a file system that takes no
    /// such writes. Otherwise it stops the rest too.
    fn write_direct(&mut self) -> io::Result<usize> {
        let flags = if self.written_bytes > 0 { Ok(()) } else { fcntl_setfl(&self.file, OFlags::DIRECT) };
        match flags.map_err(io::Error::from).and_then(|()| self.file.write(&self.buffer[self.start..])) {
            Ok(length) => Ok(self.start + length),
            Err(error) if matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::Interrupted) => {
                Ok(self.start)
            }
            Err(error) => Err(error),
        }
    }

    /// The rest of the file goes the same way.
    fn write_cached(&mut self, from: usize) -> io::Result<()> {
        if std::mem::replace(&mut self.route, Route::Cached) == Route::Direct {
            fcntl_setfl(&self.file, OFlags::empty())?;
        }
        self.buffer[from..].chunks(CACHED_WRITE_BYTES).try_for_each(|part| self.file.write_all(part))
    }
}

impl Write for WholeFile<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.buffer.len() == self.start + self.piece_bytes {
            self.write_piece()?;
        }
        let length = bytes.len().min(self.start + self.piece_bytes - self.buffer.len());
        self.buffer.extend_from_slice(&bytes[..length]);
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        (self.pause)();
        Ok(())
    }
}
