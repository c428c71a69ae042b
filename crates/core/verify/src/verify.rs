//! Checks an archive: runs its blocks again from a snapshot, and confirms every hash and every balance.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use tidewater_archive::{Archive, Fault, InputBytes, Kind, Piece, ReadError};
use tidewater_rules::SwitchError;
use tidewater_runner::snapshot::{LoadError, Name};
use tidewater_runner::{ReplayError, Replayer, Sealed};
use tidewater_types::Height;
use tidewater_types::block::{Block, BlockHeader};
use tidewater_types::disk::Files;

use crate::blocks::check_link;
use crate::fates::{self, Owed};
use crate::ledgers::Ledgers;
use crate::ordered::OrderCheck;
use crate::roll_forward::check_file;
use crate::running::read_running;
use crate::span::Span;

#[derive(Debug, thiserror::Error)]
pub enum VerifyError {
    #[error("it cannot be read: {0}")]
    Folder(io::Error),
    #[error("it holds no archive")]
    Empty,
    #[error("there is no block from {0} to {1}")]
    EmptyRange(Height, Height),
    #[error("block {0} is not in the archive")]
    Missing(Height),
    #[error("{0}")]
    Unusable(ReplayError),
    /// A piece is damaged, or the blocks are not what their hashes or their input say.
    #[error("{0}")]
    Mismatch(String),
}

impl From<ReplayError> for VerifyError {
    fn from(error: ReplayError) -> Self {
        match &error {
            ReplayError::Read(ReadError::Missing(_, number)) => Self::Missing(Height(*number)),
            ReplayError::Read(ReadError::Damaged(_, cause))
            | ReplayError::Snapshot(_, LoadError::Unreadable(cause))
                if !is_damage(cause) =>
            {
                Self::Unusable(error)
            }
            ReplayError::Snapshot(_, LoadError::Unusable(_))
            | ReplayError::Rules(_, SwitchError::TooNew(_)) => Self::Unusable(error),
            _ => Self::Mismatch(error.to_string()),
        }
    }
}

/// A running node may remove a file that was listed.
fn is_damage(error: &io::Error) -> bool {
    Fault::of(error).needs_another_copy() && error.kind() != io::ErrorKind::NotFound
}

impl From<ReadError> for VerifyError {
    fn from(error: ReadError) -> Self {
        ReplayError::from(error).into()
    }
}

/// What has been checked so far.
#[derive(Clone, Debug, Default)]
pub struct Verified {
    pub first: Height,
    pub last: BlockHeader,
    /// The number of the block to stop at.
    pub goal: u64,
    /// Entries that ran again, and the room that their blocks' input takes.
    pub messages: u64,
    pub input: InputBytes,
    /// Blocks that were checked by their hashes alone: their input was not kept, or no snapshot leads to them.
    pub hashed_blocks: u64,
    /// Blocks that ran again, and whose records the archive lacks.
    pub unrecorded_blocks: u64,
    /// Anchors whose cut and seal were worked out again from the DAG.
    pub anchors: u64,
    /// Accounts whose balance was found to be the sum of their ledger.
    pub accounts: usize,
}

impl Verified {
    pub fn heights(&self) -> RangeInclusive<Height> {
        self.first..=self.last.height
    }
}

/// Verifies the blocks `from..=to`, and those between `from` and the snapshot before it. By default these are
/// [all](crate::first_to_read).
pub fn verify(
    files: Arc<dyn Files>,
    from: Option<Height>,
    to: Option<Height>,
    mut progress: impl FnMut(&Verified),
) -> Result<Verified, VerifyError> {
    read_running(&*files, || verify_listed(files.clone(), from, to, &mut progress))
}

fn is_gone(error: &ReplayError) -> bool {
    matches!(error, ReplayError::Read(ReadError::Damaged(_, cause)) | ReplayError::Snapshot(_, LoadError::Unreadable(cause))
        if cause.kind() == io::ErrorKind::NotFound)
}

fn verify_listed(
    files: Arc<dyn Files>,
    from: Option<Height>,
    to: Option<Height>,
    progress: &mut dyn FnMut(&Verified),
) -> Result<Verified, VerifyError> {
    let is_whole = from.is_none() && to.is_none();
    let span @ Span { archive, names, snapshots, numbers, stored } = &Span::find(files, from, to)?;
    let (from, to) = (Height(*numbers.start()), Height(*numbers.end()));
    let leads_to_from = |first: &u64| {
        *first <= from.number() && archive.catalog.covers(Piece::new(Kind::Input, *first..from.number() + 1))
    };
    let first =
        snapshots.iter().map(|name| name.height.number() + 1).rfind(leads_to_from).unwrap_or(from.number());

    let verified = Verified { goal: to.number(), ..Verified::default() };
    let mut checker = Checker { archive, replaying: None, verified, owed: Owed::default() };
    for number in first..=to.number() + 1 {
        if let Ok(at) = snapshots.binary_search_by_key(&(number - 1), |name| name.height.number()) {
            checker.meet_snapshot(snapshots[at])?;
        }
        if number <= to.number() {
            checker.check(Height(number))?;
            progress(&checker.verified);
        }
    }
    checker.stop_replaying()?;
    checker.owed.check(&archive.catalog, from.number() == 1, stored.fates_end)?;
    if is_whole {
        fates::explained_gaps(span)?;
    }
    let is_wanted =
        |name: &&String| is_whole || Piece::parse(name).is_some_and(|piece| checker.is_near(piece));
    names.iter().filter(is_wanted).try_for_each(|name| match check_file(&*archive.files, name) {
        Err(error) if is_damage(&error) => {
            Err(VerifyError::Mismatch(format!("{name} cannot be read: {error}")))
        }
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            Err(VerifyError::Folder(io::Error::other(format!("{name}: {error}"))))
        }
        _ => Ok(()),
    })?;
    Ok(checker.verified)
}

struct Checker<'a> {
    archive: &'a Archive,
    replaying: Option<(Ledgers, OrderCheck, Replayer)>,
    verified: Verified,
    owed: Owed,
}

impl Checker<'_> {
    /// Compares it with the block before, and replays from it if nothing is being replayed.
    fn meet_snapshot(&mut self, name: Name) -> Result<(), VerifyError> {
        let replayer = match Replayer::load(&*self.archive.files, &name.file()) {
            Err(error) if is_gone(&error) && self.replaying.is_some() => return Ok(()),
            loaded => loaded?,
        };
        let is_first = self.verified.first == Height(0);
        if Name::of(&replayer.runner.anchor) != name
            || !is_first && replayer.runner.header() != self.verified.last
        {
            return Err(VerifyError::Mismatch(format!("{} is not the state after its block", name.file())));
        }
        if self.replaying.is_none() {
            self.replaying =
                Some((Ledgers::open(replayer.engine()), OrderCheck::new(&replayer.runner.anchor), replayer));
        }
        Ok(())
    }

    fn check(&mut self, at: Height) -> Result<(), VerifyError> {
        let stored = match self.archive.block(at) {
            Err(ReadError::Missing(Kind::Records, _)) => None,
            stored => Some(stored?),
        };
        self.verified.unrecorded_blocks += u64::from(stored.is_none());
        let block = match (self.replay(at, stored.as_ref())?, stored) {
            (Some(made), Some(stored)) if made != stored => {
                return Err(VerifyError::Mismatch(format!(
                    "archived block {at} is not what its input makes"
                )));
            }
            (Some(made), _) => made,
            (None, stored) => {
                self.verified.hashed_blocks += 1;
                stored.ok_or(VerifyError::Missing(at))?
            }
        };
        let (header, parent) = (block.header, self.verified.last);
        let is_first = self.verified.first == Height(0);
        check_link(&block, at.number(), (!is_first).then_some(parent))?;
        if is_first {
            self.verified.first = header.height;
        }
        self.verified.last = header;
        Ok(())
    }

    /// The block as its input makes it, if it can be run.
    fn replay(&mut self, at: Height, stored: Option<&Block>) -> Result<Option<Block>, VerifyError> {
        let Some((ledgers, order, replayer)) = &mut self.replaying else { return Ok(None) };
        replayer.runner.known_body = stored.map(|block| block.body.clone());
        let Sealed { replay, block, retired } =
            match self.archive.replay(at).map_err(ReplayError::from).and_then(|it| replayer.run(it)) {
                Err(ReplayError::Read(ReadError::Missing(..))) => {
                    return self.stop_replaying().map(|()| None);
                }
                sealed => sealed?,
            };
        order.check(&replay).map_err(|cause| VerifyError::Mismatch(format!("block {at}: {cause}")))?;
        if stored.is_some() {
            self.owed.add(&self.archive.catalog, at.number(), retired.iter().map(|keys| keys.created()));
        }
        ledgers.add(&block).map_err(VerifyError::Mismatch)?;
        self.verified.messages += u64::from(block.header.executed) + u64::from(block.header.duplicates);
        self.verified.input += self.archive.input_bytes(at)?;
        Ok(Some(block))
    }

    fn stop_replaying(&mut self) -> Result<(), VerifyError> {
        if let Some((ledgers, order, replayer)) = self.replaying.take() {
            self.verified.anchors += order.derived();
            self.verified.accounts = ledgers.close(replayer.engine()).map_err(VerifyError::Mismatch)?;
        }
        Ok(())
    }

    /// Whether it holds some of the blocks that were checked, or keys that they retired.
    fn is_near(&self, piece: Piece) -> bool {
        match piece.kind {
            Kind::Fates => self.owed.0.overlaps(&piece.range()),
            _ => {
                piece.start <= self.verified.last.height.number() && self.verified.first.number() < piece.end
            }
        }
    }
}
