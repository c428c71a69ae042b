//! Scratch files, which are never synced.

use std::path::PathBuf;
use std::sync::Once;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{fs, io};

use tidewater_archive::spans::{Kept, Scratch};

/// It is emptied at its first use, so that a start does not wait for that.
pub struct ScratchFolder {
    folder: PathBuf,
    emptied: Once,
    count: AtomicU64,
}

impl ScratchFolder {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, emptied: Once::new(), count: AtomicU64::new(0) }
    }
}

impl Scratch for ScratchFolder {
    fn keep(&self, bytes: &[u8]) -> io::Result<Box<dyn Kept>> {
        self.emptied.call_once(|| _ = fs::remove_dir_all(&self.folder));
        fs::create_dir_all(&self.folder)?;
        let file = Box::new(ScratchFile(self.folder.join(self.count.fetch_add(1, Relaxed).to_string())));
        fs::write(&file.0, bytes)?;
        Ok(file)
    }
}

struct ScratchFile(PathBuf);

impl Kept for ScratchFile {
    fn read(&self) -> io::Result<Vec<u8>> {
        fs::read(&self.0)
    }
}

impl Drop for ScratchFile {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.0);
    }
}
