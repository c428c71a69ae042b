//! Checks an archive: runs its blocks again from a snapshot, and confirms every hash and every balance.

mod ordered;

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use tidewater_archive::{Archive, InputBytes, Kind, Piece, ReadError, check};
use tidewater_types::block::{Block, BlockHeader};
use tidewater_types::disk::Files;
use tidewater_types::{Digest, Height};

use self::ordered::OrderCheck;
use crate::history::Sealed;
use crate::ledgers::Ledgers;
use crate::replayer::{ReplayError, Replayer};
use crate::snapshot::Name;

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
        match error {
            ReplayError::Read(ReadError::Missing(_, number)) => Self::Missing(Height(number)),
            ReplayError::Read(ReadError::Damaged(..)) | ReplayError::Mismatch(_) => {
                Self::Mismatch(error.to_string())
            }
            ReplayError::Snapshot(..) | ReplayError::OtherRules(..) => Self::Unusable(error),
        }
    }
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
/// [all](Archive::first_to_read).
pub fn verify(
    files: Arc<dyn Files>,
    from: Option<Height>,
    to: Option<Height>,
    mut progress: impl FnMut(&Verified),
) -> Result<Verified, VerifyError> {
    let listing = files.list().map_err(VerifyError::Folder)?;
    let snapshots: Vec<Name> = listing.iter().filter_map(|(file, _)| Name::parse(file)).collect();
    let archive = Archive { files, catalog: tidewater_archive::Catalog::of(&listing) };
    let held = archive.catalog.held(Kind::Input) | archive.catalog.held(Kind::Records);
    let to = to.unwrap_or(Height(held.last().ok_or(VerifyError::Empty)?.end - 1));
    let run = held.get(&to.number()).ok_or(VerifyError::Missing(to))?;
    let from = from.map_or_else(|| archive.first_to_read(&held, to.number()).map(Height), Ok)?;
    if from.number() > to.number() || from.number() == 0 {
        return Err(VerifyError::EmptyRange(from, to));
    } else if from.number() < run.start {
        return Err(VerifyError::Missing(Height(run.start - 1)));
    }
    let leads_to_from = |first: &u64| {
        *first <= from.number() && archive.catalog.covers(Piece::new(Kind::Input, *first..from.number() + 1))
    };
    let first =
        snapshots.iter().map(|name| name.height.number() + 1).rfind(leads_to_from).unwrap_or(from.number());

    let verified = Verified { goal: to.number(), ..Verified::default() };
    let mut checker = Checker { archive: &archive, replaying: None, verified };
    for number in first..=to.number() {
        if checker.replaying.is_none()
            && let Some(name) = snapshots.iter().find(|name| name.height.number() + 1 == number)
        {
            let replayer = Replayer::load(&*archive.files, &name.file())?;
            checker.replaying =
                Some((Ledgers::open(replayer.engine()), OrderCheck::new(&replayer.runner.anchor), replayer));
        }
        checker.check(Height(number))?;
        progress(&checker.verified);
    }
    checker.stop_replaying()?;
    checker.check_fates(first)?;
    Ok(checker.verified)
}

struct Checker<'a> {
    archive: &'a Archive,
    replaying: Option<(Ledgers, OrderCheck, Replayer)>,
    verified: Verified,
}

impl Checker<'_> {
    fn check(&mut self, at: Height) -> Result<(), VerifyError> {
        let stored = match self.archive.block(at) {
            Err(ReadError::Missing(Kind::Records, _)) => None,
            stored => Some(stored?),
        };
        self.verified.unrecorded_blocks += u64::from(stored.is_none());
        let block = match (self.replay(at)?, stored) {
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
        if Digest::of(&block.body) != header.body || header.height.number() != at.number() {
            return Err(VerifyError::Mismatch(format!("block {at} is not what its header says")));
        } else if !is_first && header.parent != parent.digest() {
            return Err(VerifyError::Mismatch(format!("block {at} does not follow from the block before")));
        }
        if is_first {
            self.verified.first = header.height;
        }
        self.verified.last = header;
        Ok(())
    }

    /// The block as its input makes it, if it can be run.
    fn replay(&mut self, at: Height) -> Result<Option<Block>, VerifyError> {
        let Some((ledgers, order, replayer)) = &mut self.replaying else { return Ok(None) };
        let Sealed { replay, block, .. } =
            match self.archive.replay(at).map_err(ReplayError::from).and_then(|it| replayer.run(it)) {
                Err(ReplayError::Read(ReadError::Missing(..)) | ReplayError::OtherRules(..)) => {
                    return self.stop_replaying().map(|()| None);
                }
                sealed => sealed?,
            };
        order.check(&replay).map_err(|cause| VerifyError::Mismatch(format!("block {at}: {cause}")))?;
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

    /// Checks the pieces that hold the fates of keys made during these blocks.
    fn check_fates(&self, first: u64) -> Result<(), VerifyError> {
        let since = self.archive.header(Height(first)).map_or(0, |header| header.time);
        let times = Piece::new(Kind::Fates, since.min(self.verified.last.time)..self.verified.last.time + 1);
        for (piece, _) in self.archive.catalog.reaching_into(times) {
            let file = self.archive.files.read(&piece.name(), 0, usize::MAX);
            file.and_then(|file| check(piece, &file)).map_err(|error| ReadError::Damaged(piece, error))?;
        }
        Ok(())
    }
}
