//! Keeps a node's archive and snapshots.

mod certificates;
pub mod epochs;
pub mod history;
mod question;
mod reader;
pub mod repair;
pub mod snapshot;
pub mod space;
mod task;

pub use epochs::{Named, SetAside, join_epochs};
pub use history::Backlog;
pub use question::{Question, header_at};
pub use reader::{ArchiveReader, Loaded};
