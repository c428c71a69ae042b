//! Makes records and fates again by replay, on a second engine, where no peer has them.

use tidewater_archive::{Archive, Kind, Piece};
use tidewater_types::Height;

use crate::history::Run;
use crate::replayer::{ReplayError, Replayer};
use crate::snapshot::Name;

/// A step ends after this much input, or this many blocks, so that the queue's other work gets its turn.
const STEP_BYTES: usize = 16 << 20;
const STEP_BLOCKS: usize = 4_096;

pub struct Rebuild {
    from: Name,
    /// Kept from step to step.
    replayer: Option<Box<Replayer>>,
    /// The number after the last block to run.
    end: u64,
}

impl Rebuild {
    /// For the oldest of `gaps` that a snapshot and the archived input lead into.
    pub fn plan(gaps: &[Piece], snapshots: &[Name], archive: &Archive) -> Option<Self> {
        let lacking = gaps.iter().rev().filter(|gap| gap.kind == Kind::Records);
        let input = archive.catalog.held(Kind::Input);
        lacking.flat_map(|gap| input.overlapping(gap.range()).map(move |run| (gap, run))).find_map(
            |(gap, run)| {
                let first = gap.start.max(run.start);
                let from = snapshots
                    .iter()
                    .rfind(|name| (run.start..=first).contains(&(name.height.number() + 1)))?;
                Some(Self { from: *from, replayer: None, end: gap.end.min(run.end) })
            },
        )
    }

    /// Runs some blocks. Returns them, and what is left to do.
    pub fn step(mut self, archive: &Archive) -> Result<(Run, Option<Self>), ReplayError> {
        let mut replayer = match self.replayer.take() {
            Some(replayer) => replayer,
            None => Box::new(Replayer::load(&*archive.files, &self.from.file())?),
        };
        let mut run = Run::default();
        while replayer.next().number() < self.end {
            if run.input_bytes >= STEP_BYTES || run.replays.len() >= STEP_BLOCKS {
                return Ok((run, Some(Self { replayer: Some(replayer), ..self })));
            }
            run.push(replayer.run(archive.replay(Height(replayer.next().number()))?)?);
        }
        Ok((run, None))
    }
}
