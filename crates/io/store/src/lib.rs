//! Disks: a real one, and a fake one that loses power. And a fake object store.

mod congestion;
mod fake;
mod fake_bucket;
mod folder;
mod real;
mod scratch;
mod sync_times;
mod whole_file;

pub use fake::{Errors, FakeDisk};
pub use fake_bucket::FakeBucket;
pub use folder::Folder;
pub use real::{RealDisk, slow_down_disks};
pub use scratch::ScratchFolder;
pub use sync_times::SyncTimes;
