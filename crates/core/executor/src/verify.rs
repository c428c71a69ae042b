//! Runs kept blocks again from a snapshot, and checks that they come out the same.

use std::io;
use std::ops::RangeInclusive;

use tidewater_types::Height;
use tidewater_types::block::BlockHeader;
use tidewater_types::disk::Disk;

use crate::Retention;
use crate::history::History;
use crate::runner::{Job, Progress};
use crate::snapshot::{self, LoadError, Name};

#[derive(Debug, thiserror::Error)]
pub enum VerifyError {
    #[error("the folder cannot be read: {0}")]
    Folder(io::Error),
    #[error("it holds no block inputs; followers keep them, and so do replicas with `replays_on_replicas`")]
    NoReplays,
    #[error("there is no block from {0} to {1}")]
    EmptyRange(Height, Height),
    #[error("no kept snapshot leads to block {0}")]
    NoSnapshot(Height),
    #[error("{0}: {1}")]
    Snapshot(String, LoadError),
    #[error("the inputs of block {0} are not kept, or are damaged")]
    Missing(Height),
    /// The blocks were run, and came out differently.
    #[error("{0}")]
    Mismatch(String),
}

/// Verifies the blocks `from..=to` in an executor's or a follower's folder, and returns the heights
/// that it verified. By default these are the newest unbroken run. `progress` is given each header
/// and the last height.
pub fn verify(
    disk: &dyn Disk,
    from: Option<Height>,
    to: Option<Height>,
    mut progress: impl FnMut(&BlockHeader, Height),
) -> Result<RangeInclusive<Height>, VerifyError> {
    let listing = disk.list().map_err(VerifyError::Folder)?;
    let History { blocks, replays, .. } = History::open(&listing, &Retention::everything());
    let newest = replays.shelf.stored_end().checked_sub(1).ok_or(VerifyError::NoReplays)?;
    let to = to.unwrap_or(Height(newest));
    if to > Height(newest) {
        return Err(VerifyError::Missing(to));
    }
    let mut names = listing.iter().filter_map(|(file, _)| Name::parse(file)).filter(|name| name.height < to);
    let start = match from {
        Some(from) if from > to || from == Height(0) => return Err(VerifyError::EmptyRange(from, to)),
        Some(from) => names.rfind(|name| name.height < from),
        None => names.find(|name| replays.shelf.span_bytes(name.height.0 + 1..to.0 + 1).is_some()),
    };
    let file = start.ok_or(VerifyError::NoSnapshot(from.unwrap_or(to)))?.file();
    let (_, mut runner) =
        snapshot::load(|| disk.open(&file)).map_err(|error| VerifyError::Snapshot(file.clone(), error))?;
    let first = Height(runner.anchor.height.0 + 1);
    for height in (first.0..=to.0).map(Height) {
        let mut job = Some(Job::from(replays.get(disk, height).ok_or(VerifyError::Missing(height))?));
        while let Progress::Ran { .. } = runner.step(|| job.take(), &mut |_, _, _| {}) {}
        let (block, _) =
            runner.seal(&mut |_, _| {}).map_err(|halt| VerifyError::Mismatch(halt.to_string()))?;
        if blocks.get(disk, height).is_some_and(|kept| kept != block) {
            return Err(VerifyError::Mismatch(format!("kept block {height} is not what its inputs make")));
        }
        runner.engine.take_retired();
        progress(&block.header, to);
    }
    Ok(first..=to)
}
