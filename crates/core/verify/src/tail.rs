//! Reads a node's folder with its newest input, which no piece holds yet.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};

use tidewater_archive::{Piece, join_tail};
use tidewater_types::disk::{Files, slice};

use crate::newest_snapshot;

/// The tail that leads on from the newest snapshot in `listing`, as one piece with its file.
fn tail_of(files: Arc<dyn Files>, listing: &[(String, u64)]) -> io::Result<Option<(Piece, Vec<u8>)>> {
    let newest = newest_snapshot(listing.iter().map(|(name, _)| name));
    join_tail(files, listing, newest.unwrap_or_default())
}

/// Puts a piece in place of the tail in `folder`, which no node is using. `files` reads that folder.
pub fn fold_tail(files: Arc<dyn Files>, folder: &Path) -> io::Result<()> {
    let listing = files.list()?;
    if let Some((piece, bytes)) = tail_of(files, &listing)? {
        let mut file = File::create(folder.join(piece.name()))?;
        file.write_all(&bytes).and_then(|()| file.sync_all())?;
    }
    let mut tail = listing.iter().filter(|(name, _)| Piece::parse_tail(name).is_some());
    tail.try_for_each(|(name, _)| fs::remove_file(folder.join(name)))
}

/// A folder whose listing also has its tail as a piece. That is read as it is listed, since a running node soon
/// removes it.
pub struct WithTail {
    files: Arc<dyn Files>,
    tails: Mutex<BTreeMap<String, Vec<u8>>>,
}

impl WithTail {
    pub fn of(files: Arc<dyn Files>) -> Arc<dyn Files> {
        Arc::new(Self { files, tails: Mutex::default() })
    }

    fn tails(&self) -> MutexGuard<'_, BTreeMap<String, Vec<u8>>> {
        self.tails.lock().expect("no reader has panicked")
    }
}

impl Files for WithTail {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let mut listing = self.files.list()?;
        if let Some((piece, file)) = tail_of(self.files.clone(), &listing)? {
            listing.push((piece.name(), file.len() as u64));
            listing.sort_unstable();
            self.tails().insert(piece.name(), file);
        }
        Ok(listing)
    }

    fn read(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let tail = self.tails().get(name).map(|file| slice(file, offset, length));
        tail.map_or_else(|| self.files.read(name, offset, length), Ok)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn Read + Send>> {
        let tail = self.tails().get(name).cloned();
        tail.map_or_else(|| self.files.open(name), |file| Ok(Box::new(io::Cursor::new(file))))
    }
}
