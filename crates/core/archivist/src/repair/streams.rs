//! Snapshots on their way to and from the store, which are too large to hold in memory.

use std::io::{self, Read, Take};

use tidewater_archive::Store;
use tidewater_types::Epoch;
use tidewater_types::disk::Files;

use crate::snapshot::{self, Name};

/// Says whether it did. The node may have removed the file since, or have yet to find it damaged.
pub fn put_snapshot(store: &dyn Store, epoch: Epoch, files: &dyn Files, name: Name) -> io::Result<bool> {
    let open = || files.open(&name.file());
    let (Ok(Ok(length)), Ok(file)) = (open().and_then(check_snapshot), open()) else { return Ok(false) };
    store.put(epoch, &name.file(), &mut Exact(file.take(length))).map(|()| true)
}

/// Fails if the file ends before its limit, as one may that is removed where there are no locks.
struct Exact<R>(Take<R>);

impl<R: Read> Read for Exact<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.0.read(buffer)? {
            0 if self.0.limit() > 0 && !buffer.is_empty() => {
                Err(io::Error::other("the file was removed meanwhile"))
            }
            length => Ok(length),
        }
    }
}

/// Takes a failure for the end of the file, and keeps it.
struct Noting<R> {
    input: R,
    length: u64,
    failure: Option<io::Error>,
}

impl<R: Read> Read for Noting<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.input.read(buffer).unwrap_or_else(|error| {
            self.failure = Some(error);
            0
        });
        self.length += length as u64;
        Ok(length)
    }
}

/// Gives its length. The outer error is a failure to read it, which says nothing of the file. The inner is damage.
pub fn check_snapshot(input: impl Read) -> io::Result<io::Result<u64>> {
    let mut input = Noting { input, length: 0, failure: None };
    let verdict = snapshot::check(&mut input);
    input.failure.map_or(Ok(verdict.map(|()| input.length)), Err)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_shrinks_is_not_sent_as_whole_and_a_broken_download_is_not_damage() {
        let copy = |length| io::copy(&mut Exact([7; 100].take(length)), &mut io::sink());
        assert_eq!(copy(100).unwrap(), 100);
        copy(101).unwrap_err();
        check_snapshot(&[7; 100][..]).unwrap().unwrap_err();
        check_snapshot(Exact([7; 100].take(101))).unwrap_err();
    }
}
