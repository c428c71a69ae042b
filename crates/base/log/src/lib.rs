//! A checksummed log with group commit, over any [`Disk`](tidewater_types::disk::Disk).

mod bad_sectors;
mod distrust;
pub mod format;
mod log;
mod recover;
mod sync_time;

pub use bad_sectors::note_failed_start;
pub use distrust::DISTRUST_MARK;
pub use log::{Log, Position};
pub use recover::{Condition, file_name, read_log, segment_headers};
