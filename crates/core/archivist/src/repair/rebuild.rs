//! Makes records and fates again by replay, on a second engine, where no peer has them.

use tidewater_archive::{Archive, Kind, Piece};
use tidewater_runner::{ReplayError, Replayer};
use tidewater_types::Height;

use crate::history::Run;
use crate::snapshot::Name;

/// A step ends after this much input, or this many blocks, so that the queue's other work gets its turn.
const STEP_BYTES: usize = 16 << 20;
const STEP_BLOCKS: usize = 4_096;

pub struct Rebuild {
    /// The records or the fates to make.
    goal: Piece,
    /// The snapshots that it may start from, oldest first. There is at least one.
    starts: Vec<Name>,
    /// Kept from step to step.
    replayer: Option<Box<Replayer>>,
}

impl Rebuild {
    /// For the oldest gap in the records that a snapshot and the archived input lead into. It makes those
    /// blocks' fates too.
    pub fn of_records(gaps: &[Piece], snapshots: &[Name], archive: &Archive) -> Option<Self> {
        let lacking = gaps.iter().rev().filter(|gap| gap.kind == Kind::Records);
        let input = archive.catalog.held(Kind::Input);
        lacking.flat_map(|gap| input.overlapping(gap.range()).map(move |run| (gap, run))).find_map(
            |(gap, run)| {
                let first = gap.start.max(run.start);
                let from = snapshots
                    .iter()
                    .rfind(|name| (run.start..=first).contains(&(name.height.number() + 1)))?;
                Some(Self { goal: *gap, starts: vec![*from], replayer: None })
            },
        )
    }

    /// Only a snapshot's content says which keys it still holds, so this may turn out to make nothing.
    pub fn of_fates(gap: Piece, snapshots: &[Name], archive: &Archive) -> Option<Self> {
        let leads_on = |name: &Name| archive.catalog.held(Kind::Input).contains(&(name.height.number() + 1));
        let starts: Vec<Name> = snapshots.iter().copied().filter(leads_on).collect();
        (!starts.is_empty()).then_some(Self { goal: gap, starts, replayer: None })
    }

    /// Runs some blocks. Returns them, and what is left to do.
    pub fn step(mut self, archive: &Archive) -> Result<(Run, Option<Self>), ReplayError> {
        let mut replayer = match self.replayer.take() {
            Some(replayer) => replayer,
            None => Box::new(self.start(archive)?),
        };
        let (mut run, input) = (Run::default(), archive.catalog.held(Kind::Input));
        while self.reached(&replayer) < self.goal.end && input.contains(&replayer.next().number()) {
            if run.input_bytes >= STEP_BYTES || run.replays.len() >= STEP_BLOCKS {
                return Ok((run, Some(Self { replayer: Some(replayer), ..self })));
            }
            run.push(replayer.run(archive.replay(Height(replayer.next().number()))?)?);
        }
        Ok((run, None))
    }

    /// Bisects for the newest snapshot from before the goal, or else takes the oldest.
    fn start(&self, archive: &Archive) -> Result<Replayer, ReplayError> {
        let load = |at: usize| Replayer::load(&*archive.files, &self.starts[at].file());
        let (mut before, mut after) = (0, self.starts.len());
        while after - before > 1 {
            let middle = before.midpoint(after);
            if self.reached(&load(middle)?) <= self.goal.start { before = middle } else { after = middle }
        }
        load(before)
    }

    /// The first block's number, or the first keys' time, that `replayer` has yet to make.
    fn reached(&self, replayer: &Replayer) -> u64 {
        match self.goal.kind {
            Kind::Fates => replayer.engine().retired_until(),
            Kind::Input | Kind::Records => replayer.next().number(),
        }
    }
}
