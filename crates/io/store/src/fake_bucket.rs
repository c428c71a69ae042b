//! An object store in memory, which fails when the test says so.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Mutex, MutexGuard};

use tidewater_archive::{Extent, SPANS, Store};
use tidewater_types::{Epoch, disk};

type Files = BTreeMap<(Epoch, String), Vec<u8>>;

#[derive(Default)]
pub struct FakeBucket {
    files: Mutex<Files>,
    /// How many more requests it takes before it goes down.
    requests_left: Mutex<Option<u64>>,
    pub refuses_deletes: AtomicBool,
    pub refuses_spans: AtomicBool,
    /// Each name that is listed counts as a request of its own.
    pub requests: AtomicU64,
    /// How often readers have waited for some of those side by side.
    pub round_trips: AtomicU64,
}

impl FakeBucket {
    /// Whether it is down or not.
    pub fn files(&self) -> MutexGuard<'_, Files> {
        self.files.lock().expect("no user of the store has panicked")
    }

    pub fn set_down(&self, is_down: bool) {
        self.go_down_after(is_down.then_some(0));
    }

    /// So an outage can begin amid a node's work. `None` ends it.
    pub fn go_down_after(&self, requests: Option<u64>) {
        *self.requests_left.lock().expect("no user of the store has panicked") = requests;
    }

    fn reach(&self) -> io::Result<MutexGuard<'_, Files>> {
        if let Some(left) = &mut *self.requests_left.lock().expect("no user of the store has panicked") {
            *left = left.checked_sub(1).ok_or(io::ErrorKind::TimedOut)?;
        }
        self.requests.fetch_add(1, Relaxed);
        Ok(self.files())
    }
}

impl Store for FakeBucket {
    fn list(&self, epoch: Epoch, prefix: &str, after: Option<&str>) -> io::Result<Vec<(String, u64)>> {
        self.list_between(epoch, after.unwrap_or(prefix), &format!("{prefix}{}", char::MAX))
    }

    fn list_between(&self, epoch: Epoch, after: &str, before: &str) -> io::Result<Vec<(String, u64)>> {
        let files = self.reach()?;
        let later = files.range((epoch, format!("{after}\0"))..);
        let wanted = later.take_while(|((folder, name), _)| *folder == epoch && **name < *before);
        let listing = Vec::from_iter(wanted.map(|((_, name), file)| (name.clone(), file.len() as u64)));
        self.requests.fetch_add(listing.len() as u64, Relaxed);
        Ok(listing)
    }

    fn read(&self, extents: &[Extent]) -> Vec<io::Result<Vec<u8>>> {
        let read = |Extent { folder, name, bytes }: &Extent| {
            let (start, end) = bytes.unwrap_or((0, u64::MAX));
            Ok(disk::slice(&self.get(*folder, name)?, start, (end - start) as usize))
        };
        self.round_trips.fetch_add(1, Relaxed);
        extents.iter().map(read).collect()
    }

    fn get(&self, epoch: Epoch, name: &str) -> io::Result<Vec<u8>> {
        self.reach()?.get(&(epoch, name.into())).cloned().ok_or(io::ErrorKind::NotFound.into())
    }

    fn put(&self, epoch: Epoch, name: &str, content: &mut dyn Read) -> io::Result<()> {
        if epoch == SPANS && self.refuses_spans.load(Relaxed) {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        let mut file = Vec::new();
        content.read_to_end(&mut file)?;
        self.reach().map(|mut files| _ = files.insert((epoch, name.into()), file))
    }

    fn delete(&self, epoch: Epoch, name: &str) -> io::Result<()> {
        if self.refuses_deletes.load(Relaxed) {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        self.reach().map(|mut files| _ = files.remove(&(epoch, name.into())))
    }
}
