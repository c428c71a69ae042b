//! Storage: a checksummed log with group commit, over a real disk or a fake one that loses power.

mod bad_sectors;
mod fake;
mod folder;
pub mod format;
mod log;
mod real;
mod recover;
mod sync_time;

pub use bad_sectors::note_failed_start;
pub use fake::FakeDisk;
pub use folder::Folder;
pub use log::{Log, Position};
pub use real::{RealDisk, slow_down_disks};
pub use recover::{Condition, file_name, read_log, segment_headers};
