//! Reads a folder on a real file system.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use tidewater_archive::{Piece, SHELVES, to_shelve};
use tidewater_types::disk::{Files, Seekable};

/// Ends the name of a file that is being written or freed.
pub(crate) const PARTIAL_SUFFIX: &str = ".partial";
const READ_BYTES: usize = 128 << 10;
/// A caller may ask for far more than the file holds.
const MOST_RESERVED_BYTES: usize = 8 << 20;
/// So many of each kind of piece are not shelved. They span the time between snapshots at any rate of messages.
const RECENT_PIECES: usize = 512;

/// Reading it changes nothing, so another process may still be writing there.
///
/// A piece only ever moves onto its shelf, so whoever looks there second finds it. One that is in both places was
/// written again, and the shelf's is the older.
pub struct Folder(pub PathBuf);

/// The path within the folder at which this file would be shelved.
pub(crate) fn shelved(name: &str) -> Option<String> {
    Piece::parse(name).map(|piece| format!("{}/{name}", piece.shelf()))
}

impl Folder {
    /// Where the file is now.
    pub fn path(&self, name: &str) -> PathBuf {
        let (path, shelved) = (self.0.join(name), shelved(name).map(|it| self.0.join(it)));
        shelved.filter(|shelved| !path.exists() && shelved.exists()).unwrap_or(path)
    }

    /// As [`Disk::shelve`](tidewater_types::disk::Disk::shelve), for whoever has locked the folder. A failure or a kill
    /// leaves each piece in one place or the other.
    pub fn shelve(&self) {
        if let Err(error) = self.try_shelve() {
            tracing::warn!(folder = %self.0.display(), %error, "cannot move old pieces into `{SHELVES}`");
        }
    }

    /// In order. A restore and releases up to 0.3.0 leave all pieces in the folder itself.
    fn due_for_shelves(&self) -> io::Result<Vec<Piece>> {
        let names = fs::read_dir(&self.0)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        Ok(to_shelve(names.collect::<io::Result<Vec<_>>>()?.iter(), RECENT_PIECES))
    }

    fn try_shelve(&self) -> io::Result<()> {
        for together in self.due_for_shelves()?.chunk_by(|a, b| a.shelf() == b.shelf()) {
            let shelf = self.0.join(together[0].shelf());
            // The shelf must outlive a power cut before any piece counts on it.
            fs::create_dir_all(&shelf)?;
            [&self.0.join(SHELVES), &self.0].into_iter().try_for_each(|it| File::open(it)?.sync_all())?;
            for name in together.iter().map(|piece| piece.name()) {
                unless_gone(fs::rename(self.0.join(&name), shelf.join(&name)))?;
            }
            File::open(shelf)?.sync_all()?;
        }
        Ok(())
    }

    fn open_file(&self, name: &str) -> io::Result<File> {
        match File::open(self.0.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                File::open(self.0.join(shelved(name).ok_or(error)?))
            }
            file => file,
        }
    }
}

/// Another queue may remove a file at any time.
pub(crate) fn unless_gone<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    result
        .map(Some)
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(None) } else { Err(error) })
}

/// Adds those that `files` lacks.
fn add_files(folder: &Path, files: &mut BTreeMap<String, u64>, left_out: &[Piece]) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if Piece::parse(&name).is_none_or(|piece| left_out.binary_search(&piece).is_err())
            && let Some(file) = unless_gone(entry.metadata())?
            && file.is_file()
            && !name.ends_with(PARTIAL_SUFFIX)
        {
            files.entry(name).or_insert(file.len());
        }
    }
    Ok(())
}

impl Files for Folder {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let mut files = BTreeMap::new();
        add_files(&self.0, &mut files, &[])?;
        for shelf in unless_gone(fs::read_dir(self.0.join(SHELVES)))?.into_iter().flatten() {
            let shelf = shelf?.path();
            if shelf.is_dir() {
                unless_gone(add_files(&shelf, &mut files, &[]))?;
            }
        }
        Ok(files.into_iter().collect())
    }

    fn list_recent(&self) -> io::Result<(Vec<(String, u64)>, bool)> {
        let (mut files, due) = (BTreeMap::new(), self.due_for_shelves()?);
        add_files(&self.0, &mut files, &due)?;
        Ok((files.into_iter().collect(), !due.is_empty() || self.0.join(SHELVES).try_exists()?))
    }

    fn read(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut file = self.open_file(name)?;
        file.seek(SeekFrom::Start(offset))?;
        let mut bytes = Vec::with_capacity(length.min(MOST_RESERVED_BYTES));
        file.take(length as u64).read_to_end(&mut bytes)?;
        Ok(bytes)
    }

    /// A large file is cut down as it is removed, unless a reader has this lock on it.
    fn open_seekable(&self, name: &str) -> io::Result<Box<dyn Seekable>> {
        let file = self.open_file(name)?;
        // The remover renames it before it takes the lock. A file system may have no locks.
        if matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock))
            || unless_gone(self.open_file(name))?.is_none()
        {
            return Err(io::ErrorKind::NotFound.into());
        }
        Ok(Box::new(BufReader::with_capacity(READ_BYTES, file)))
    }
}
