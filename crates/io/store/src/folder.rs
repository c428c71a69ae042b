//! Reads a folder on a real file system.

use std::fs::{self, File, TryLockError};
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::path::PathBuf;

use tidewater_types::disk::{Files, Seekable};

/// Ends the name of a file that is being written or freed.
pub(crate) const PARTIAL_SUFFIX: &str = ".partial";
const READ_BYTES: usize = 128 << 10;
/// A caller may ask for far more than the file holds.
const MOST_RESERVED_BYTES: usize = 8 << 20;

/// It changes nothing, so another process may still be writing there.
pub struct Folder(pub PathBuf);

impl Files for Folder {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.0)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            // Another queue may remove a file while this one lists.
            match entry.metadata() {
                Ok(file) if file.is_file() && !name.ends_with(PARTIAL_SUFFIX) => {
                    files.push((name, file.len()))
                }
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        files.sort();
        Ok(files)
    }

    fn read(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut file = File::open(self.0.join(name))?;
        file.seek(SeekFrom::Start(offset))?;
        let mut bytes = Vec::with_capacity(length.min(MOST_RESERVED_BYTES));
        file.take(length as u64).read_to_end(&mut bytes)?;
        Ok(bytes)
    }

    /// A large file is cut down as it is removed, unless a reader has this lock on it.
    fn open_seekable(&self, name: &str) -> io::Result<Box<dyn Seekable>> {
        let path = self.0.join(name);
        let file = File::open(&path)?;
        // The remover renames it before it takes the lock. A file system may have no locks.
        if matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)) || !path.try_exists()? {
            return Err(io::ErrorKind::NotFound.into());
        }
        Ok(Box::new(BufReader::with_capacity(READ_BYTES, file)))
    }
}
