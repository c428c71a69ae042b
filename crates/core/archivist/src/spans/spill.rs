//! Room to sort a span's rows in. A nearly full disk has none, and only a span can free it, so the store then lends some.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tidewater_archive::spans::{Kept, Mark, Scratch};
use tidewater_archive::{SPANS, Store};

pub struct Spill<'a> {
    disk: &'a dyn Scratch,
    store: Arc<dyn Store>,
    /// The same in each try, which so replaces what a killed one left.
    prefix: String,
    count: AtomicU64,
}

impl<'a> Spill<'a> {
    /// For the node of this `rank`, and the span that ends at `until`.
    pub fn new(disk: &'a dyn Scratch, store: Arc<dyn Store>, rank: u64, until: Mark) -> Self {
        Self { disk, store, prefix: format!("scratch-{rank}-{}", until.manifest_name(0)), count: 0.into() }
    }
}

impl Scratch for Spill<'_> {
    fn keep(&self, bytes: &[u8]) -> io::Result<Box<dyn Kept>> {
        let number = self.count.fetch_add(1, Relaxed);
        self.disk.keep(bytes).or_else(|_| {
            let name = format!("{}-{number}", self.prefix);
            self.store.put(SPANS, &name, &mut &*bytes)?;
            Ok(Box::new(Spilt(self.store.clone(), name)))
        })
    }
}

struct Spilt(Arc<dyn Store>, String);

impl Kept for Spilt {
    fn read(&self) -> io::Result<Vec<u8>> {
        self.0.get(SPANS, &self.1)
    }
}

impl Drop for Spilt {
    fn drop(&mut self) {
        _ = self.0.delete(SPANS, &self.1);
    }
}
