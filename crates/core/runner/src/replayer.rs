//! Runs archived input again, from a snapshot.

use std::io;
use std::sync::Arc;

use tidewater_archive::ReadError;
use tidewater_rules::{AnyEngine, SwitchError};
use tidewater_types::Height;
use tidewater_types::disk::Files;
use tidewater_types::peer::Replay;

use crate::Sealed;
use crate::runner::{Job, Progress, Runner};
use crate::snapshot::{self, LoadError, Name};

#[derive(Debug, thiserror::Error)]
pub enum ReplayError {
    #[error("{0}: {1}")]
    Snapshot(String, LoadError),
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error("block {0} cannot be run: {1}")]
    Rules(Height, SwitchError),
    /// The block was run, and came out differently.
    #[error("{0}")]
    Mismatch(String),
}

pub struct Replayer {
    pub runner: Runner,
}

impl Replayer {
    /// Starts from the snapshot in that file.
    pub fn load(files: &dyn Files, file: &str) -> Result<Self, ReplayError> {
        let loaded = snapshot::load(|| files.open(file));
        Ok(Self { runner: loaded.map_err(|error| ReplayError::Snapshot(file.to_owned(), error))?.1 })
    }

    /// Starts from the newest snapshot among `files`.
    pub fn newest(files: &dyn Files) -> io::Result<Self> {
        let newest = files.list()?.iter().filter_map(|(file, _)| Name::parse(file)).max();
        Self::load(files, &newest.ok_or_else(|| io::Error::other("it holds no snapshot"))?.file())
            .map_err(io::Error::other)
    }

    pub fn engine(&self) -> &AnyEngine {
        &self.runner.engine
    }

    /// The height of the next block, unless that begins an epoch. Its number is right in any case.
    pub fn next(&self) -> Height {
        Height(self.runner.anchor.height.0 + 1)
    }

    /// Runs the next block, and checks that it has the header that it had before.
    pub fn run(&mut self, replay: Replay) -> Result<Sealed, ReplayError> {
        let replay = Arc::new(replay);
        let mut job = Some(Job::from(replay.clone()));
        let refusal = |error| ReplayError::Rules(replay.header.height, error);
        while let Progress::Ran { .. } =
            self.runner.step(|| job.take(), &mut |_, _, _| {}).map_err(refusal)?
        {}
        let (block, _) =
            self.runner.seal(&mut |_, _| {}).map_err(|halt| ReplayError::Mismatch(halt.to_string()))?;
        let retired = self.runner.engine.take_retired().into_iter().map(Arc::new).collect();
        Ok(Sealed { replay, block, retired })
    }
}
