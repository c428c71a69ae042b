//! Disks: a real one, and a fake one that loses power.

mod fake;
mod folder;
mod real;

pub use fake::FakeDisk;
pub use folder::Folder;
pub use real::{RealDisk, slow_down_disks};
