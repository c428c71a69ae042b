//! For a judgement that takes a file which it cannot read for a damaged one. If the disk's error passes, the verdict was wrong.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tidewater_types::Micros;
use tidewater_types::disk::Files;

/// An error that lasts for this long counts as a bad sector.
const PATIENCE_US: Micros = 30_000_000;
const AGAIN_US: Micros = 500_000;

/// The attempts at one judgement that have met a failed read.
#[derive(Default)]
pub struct Attempts {
    since_us: Option<Micros>,
    due_us: Micros,
}

impl Attempts {
    pub fn note_failure(&mut self, now_us: Micros) {
        if self.since_us.is_none() {
            tracing::warn!("a file cannot be read that may show which blocks are true; trying again");
        }
        (self.since_us, self.due_us) = (self.since_us.or(Some(now_us)), now_us + AGAIN_US);
    }

    pub fn is_due(&self, now_us: Micros) -> bool {
        now_us >= self.due_us
    }

    /// Whether the next verdict stands, whatever it could not read.
    pub fn are_spent(&self, now_us: Micros) -> bool {
        self.since_us.is_some_and(|since_us| now_us >= since_us + PATIENCE_US)
    }
}

/// Whether the system has refused a read of a file that is there.
pub fn may_pass(error: &io::Error) -> bool {
    // A damaged table can name an offset that no file has.
    let is_final = matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::InvalidInput);
    error.raw_os_error().is_some() && !is_final
}

/// Files that remember whether a read has failed for a cause that [`may_pass`].
pub struct Watched {
    files: Arc<dyn Files>,
    has_failed: AtomicBool,
}

impl Watched {
    pub fn new(files: Arc<dyn Files>) -> Arc<Self> {
        Arc::new(Self { files, has_failed: AtomicBool::new(false) })
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Relaxed)
    }
}

impl Files for Watched {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.files.list()
    }

    fn read(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let note = |error: &io::Error| _ = self.has_failed.fetch_or(may_pass(error), Relaxed);
        self.files.read(name, offset, length).inspect_err(note)
    }
}
