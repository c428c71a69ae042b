//! Tells a bad sector in the index from an error of the disk that passes. Both are `EIO`.
//!
//! The index may take days to make again, or be alone in listing what the archive has discarded. So it is given up only for a file
//! that could not be read at any look over a long time.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const EIO: i32 = 5;
const PATIENCE: Duration = Duration::from_secs(600);
/// A look may read the whole index, so the next waits this many times as long as it took.
const REST_PER_LOOK: u32 = 20;

pub fn may_be_one(error: &io::Error) -> bool {
    error.raw_os_error() == Some(EIO)
}

pub struct BadSectors {
    pub patience: Duration,
    /// The file that could not be read at the last look, and since when.
    suspect: Option<(PathBuf, Instant)>,
    next_look: Instant,
}

impl Default for BadSectors {
    fn default() -> Self {
        Self { patience: PATIENCE, suspect: None, next_look: Instant::now() }
    }
}

impl BadSectors {
    /// Call after each error that [may be one](may_be_one).
    pub fn is_one_in(&mut self, folder: &Path) -> bool {
        self.look(|| first_unreadable(folder));
        self.suspect
            .as_ref()
            .is_some_and(|(path, since)| since.elapsed() >= self.patience && is_unreadable(path))
    }

    /// Call now and then, so that two errors which passed are not taken for one that lasted.
    pub fn review(&mut self) {
        if self.suspect.is_some() {
            self.look(|| None);
        }
    }

    fn look(&mut self, find: impl FnOnce() -> Option<PathBuf>) {
        let start = Instant::now();
        if start >= self.next_look {
            let known = self.suspect.take().filter(|(path, _)| is_unreadable(path));
            self.suspect = known.or_else(|| Some((find()?, start)));
            self.next_look = start + REST_PER_LOOK * start.elapsed();
        }
    }
}

fn is_unreadable(path: &Path) -> bool {
    let read = if path.is_dir() {
        fs::read_dir(path).and_then(|mut entries| entries.try_for_each(|entry| entry.map(drop)))
    } else {
        File::open(path).and_then(|mut file| io::copy(&mut file, &mut io::sink())).map(drop)
    };
    read.is_err_and(|error| may_be_one(&error))
}

fn first_unreadable(folder: &Path) -> Option<PathBuf> {
    let mut paths = fs::read_dir(folder).ok()?.map_while(Result::ok).map(|entry| entry.path());
    paths.find_map(|path| if is_unreadable(&path) { Some(path) } else { first_unreadable(&path) })
}
