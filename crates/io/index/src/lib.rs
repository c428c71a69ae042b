//! The index of the past, in a log-structured merge tree.
//!
//! Such a tree rewrites each byte about five times for each tenfold of its size, if new keys fall among the old. So
//! the bulky lists are cut into *eras* of a few minutes' traffic, and an era's files are merged only with each other.
//!
//! | key | value |
//! |---|---|
//! | 0, an era and a bulky list's key | Its rows |
//! | 1, and a bulky list's first key in an era | That era |
//! | 1 and 255 | The newest era |
//! | 2, and any other list's key | Its rows |

mod bad_sectors;
mod eras;
mod tree;

use std::cell::OnceCell;
use std::ffi::OsStr;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::JoinHandle;
use std::time::Duration;
use std::{fs, io, iter};

use tidewater_archive::Fault;
use tidewater_past::{Batch, Entries, Store, StoreKey};

use self::bad_sectors::BadSectors;
use self::eras::Era;
use self::tree::{Tree, spawn};

/// Raised with each change to what the index holds. One of an unknown version is made again.
const VERSION: &str = "past-4";
/// That of 0.3.0. All its lists are still read, so it is renamed and goes on.
const CONTINUED_VERSION: &str = "past-3";
/// That of 0.2.0, whose tree is laid out alike. It goes only when it is cleared.
const OLDER_VERSION: &str = "past-2";
/// An era ends with the first merge that finds it this large.
const ERA_BYTES: usize = 128 << 20;
/// Each write is a file that every scan must look in, until this many are merged.
const WRITES_PER_MERGE: u64 = 16;

/// It opens at its first use, so that its threads take their low priority from the reader's.
pub struct OnDisk {
    folder: PathBuf,
    era_bytes: usize,
    /// Its own folder's name.
    name: String,
    may_discard: bool,
    tree: OnceCell<Tree>,
    /// `None` during a write, and before the first.
    era: Option<Era>,
    writes: u64,
    writing: Option<JoinHandle<io::Result<Era>>>,
    merging: Option<JoinHandle<io::Result<()>>>,
    /// Shared by all in the folder.
    bad_sectors: Arc<Mutex<BadSectors>>,
}

impl OnDisk {
    pub fn new(folder: PathBuf) -> Self {
        let tree = OnceCell::new();
        Self {
            folder,
            era_bytes: ERA_BYTES,
            name: VERSION.into(),
            may_discard: false,
            tree,
            era: None,
            writes: 0,
            writing: None,
            merging: None,
            bad_sectors: Arc::default(),
        }
    }

    pub fn with_era_bytes(mut self, bytes: usize) -> Self {
        self.era_bytes = bytes;
        self
    }

    /// For how long a file must be unreadable before the index is made again.
    pub fn with_patience(self, patience: Duration) -> Self {
        self.bad_sectors().patience = patience;
        self
    }

    fn bad_sectors(&self) -> MutexGuard<'_, BadSectors> {
        self.bad_sectors.lock().expect("no look has panicked")
    }

    /// For a node that discards blocks: an earlier release's index may come to be all that is left of them.
    pub fn discarding(mut self, may_discard: bool) -> Self {
        self.may_discard = may_discard;
        self
    }

    fn beside(&self, name: String) -> Box<dyn Store> {
        let mut other = Self::new(self.folder.clone()).with_era_bytes(self.era_bytes);
        (other.name, other.bad_sectors) = (name, self.bad_sectors.clone());
        Box::new(other)
    }

    fn tree(&self) -> io::Result<&Tree> {
        if let Some(tree) = self.tree.get() {
            return Ok(tree);
        }
        fs::create_dir_all(&self.folder)?;
        let [continued, own] = [CONTINUED_VERSION, VERSION].map(|version| self.folder.join(version));
        if continued.try_exists()? && !own.try_exists()? {
            fs::rename(continued, own)?;
            fs::File::open(&self.folder)?.sync_all()?;
        }
        for entry in fs::read_dir(&self.folder)?.flatten() {
            let name = entry.file_name();
            if name != VERSION && name != OLDER_VERSION && first_of_volume(&name).is_none() {
                if entry.path().is_dir() {
                    fs::remove_dir_all(entry.path())
                } else {
                    fs::remove_file(entry.path())
                }?;
            }
        }
        let tree = Tree::open(&self.folder.join(&self.name))?;
        Ok(self.tree.get_or_init(|| tree))
    }

    /// Waits for the write, and starts a merge if one is due. The first is, since a restart may have left one undone.
    fn end_write(&mut self) -> io::Result<()> {
        let Some(era) = self.writing.take().map(join).transpose()? else { return Ok(()) };
        let is_due = self.writes.is_multiple_of(WRITES_PER_MERGE);
        self.writes += 1;
        self.era = Some(if is_due && era.bytes >= self.era_bytes { era.next() } else { era });
        if is_due {
            self.merging.take().map(join).transpose()?;
            let tree = self.tree()?.clone();
            self.merging = Some(spawn("index-merge", move || tree.merge())?);
        }
        Ok(())
    }

    fn close(&mut self) {
        self.wait_for_threads();
        (self.tree, self.era) = (OnceCell::new(), None);
    }

    fn wait_for_threads(&mut self) {
        let _ = (self.writing.take().map(join), self.merging.take().map(join));
    }
}

fn first_of_volume(name: &OsStr) -> Option<u64> {
    name.to_str()?.strip_prefix(VERSION)?.strip_prefix("-from-")?.parse().ok()
}

fn join<T>(thread: JoinHandle<io::Result<T>>) -> io::Result<T> {
    thread.join().unwrap_or_else(|_| Err(io::Error::other("one of its threads panicked")))
}

impl Drop for OnDisk {
    fn drop(&mut self) {
        self.wait_for_threads();
    }
}

impl Store for OnDisk {
    fn write(&mut self, batch: Arc<Batch>) -> io::Result<()> {
        self.end_write()?;
        self.bad_sectors().review();
        let tree = self.tree()?.clone();
        let mut era = self.era.take().map_or_else(|| Era::after_newest(&tree), Ok)?;
        self.writing = Some(spawn("index-write", move || era.write(&tree, &batch).map(|()| era))?);
        Ok(())
    }

    fn has_written(&mut self) -> io::Result<bool> {
        self.merging.take_if(|thread| thread.is_finished()).map(join).transpose()?;
        if self.writing.as_ref().is_some_and(JoinHandle::is_finished) {
            self.end_write()?;
        }
        Ok(self.writing.is_none())
    }

    fn finish_write(&mut self) -> io::Result<()> {
        self.end_write()
    }

    fn scan(&self, keys: RangeInclusive<StoreKey>) -> Entries<'_> {
        self.tree()
            .and_then(|tree| eras::scan(tree, keys))
            .unwrap_or_else(|error| Box::new(iter::once(Err(error))))
    }

    /// It may be alone in listing what the archive has discarded, so a full disk or a limit must not end it.
    fn recover(&mut self, from: &io::Error) -> io::Result<()> {
        self.close();
        if self.may_pass(from) { Ok(()) } else { self.clear() }
    }

    fn clear(&mut self) -> io::Result<()> {
        self.close();
        let (own, leaving) =
            (self.folder.join(&self.name), self.folder.join(format!("{}-cleared", self.name)));
        // A kill must not leave a part of it under its name.
        if leaving.exists() {
            fs::remove_dir_all(&leaving)?;
        }
        if own.exists() {
            fs::rename(own, &leaving).and_then(|()| fs::remove_dir_all(leaving))
        } else {
            Ok(())
        }
    }

    fn may_pass(&self, error: &io::Error) -> bool {
        if bad_sectors::may_be_one(error) {
            return !self.bad_sectors().is_one_in(&self.folder);
        }
        error.raw_os_error().is_some() && Fault::of(error) == Fault::Passing
    }

    fn volume(&self, first: u64) -> Box<dyn Store> {
        self.beside(format!("{VERSION}-from-{first}"))
    }

    fn volumes(&self) -> io::Result<Vec<u64>> {
        if self.name != VERSION || !self.folder.try_exists()? {
            return Ok(Vec::new());
        }
        let firsts = fs::read_dir(&self.folder)?.map(|entry| Ok(first_of_volume(&entry?.file_name())));
        firsts.filter_map(Result::transpose).collect()
    }

    fn older(&self) -> Option<(Box<dyn Store>, bool)> {
        self.folder
            .join(OLDER_VERSION)
            .exists()
            .then(|| (self.beside(OLDER_VERSION.into()), self.may_discard))
    }
}
