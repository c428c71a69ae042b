//! Runs blocks through the engine: live for the executor, and again for repairs and `verify`.

mod replayer;
mod runner;
mod sealed;
pub mod snapshot;

pub use replayer::{ReplayError, Replayer};
pub use runner::{Job, Progress, Runner};
pub use sealed::{Sealed, histories};
