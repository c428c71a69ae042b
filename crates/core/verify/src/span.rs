//! Which blocks an archive should hold, and whether any is missing. It reads only a few of them.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use tidewater_archive::spans::Mark;
use tidewater_archive::{Archive, Catalog, Kind, Piece, ReadError};
use tidewater_runner::Replayer;
use tidewater_runner::snapshot::Name;
use tidewater_types::Height;
use tidewater_types::disk::Files;
use tidewater_types::seal::Rules;

use crate::{VerifyError, fates};

pub struct Span {
    pub archive: Archive,
    /// Every file's name.
    pub names: Vec<String>,
    /// Oldest first.
    pub snapshots: Vec<Name>,
    pub numbers: RangeInclusive<u64>,
    pub stored: Mark,
}

/// Fails if the archive has a gap, lacks its start or its end, or has a piece that does not follow from the one before.
pub fn check_span(files: Arc<dyn Files>) -> Result<(), VerifyError> {
    let span = Span::find(files, None, None)?;
    let archive = &span.archive;
    for kind in [Kind::Input, Kind::Records] {
        let header = |number| match kind {
            Kind::Input => archive.replay(Height(number)).map(|replay| replay.header),
            _ => archive.header(Height(number)),
        };
        let starts = archive.catalog.pieces(kind).map(|(piece, _)| piece.start);
        for start in starts.filter(|start| archive.catalog.held(kind).contains(&(start - 1))) {
            if header(start)?.parent != header(start - 1)?.digest() {
                return Err(VerifyError::Mismatch(format!(
                    "block {start} does not follow from the block before"
                )));
            }
        }
    }
    fates::check_quickly(&span)
}

/// Fails if an archive that discards nothing, as a store's, lacks its first blocks. Release 0.1.0 kept few of its own.
pub fn check_beginning(files: Arc<dyn Files>, to: Option<Height>) -> Result<(), VerifyError> {
    let span = Span::find(files, None, to)?;
    match (span.late_start()?, span.snapshots.first()) {
        (Some(first), Some(oldest)) if !is_released(&span.archive, *oldest)? => {
            Err(VerifyError::Mismatch(format!("the store lacks the blocks before {first}")))
        }
        _ => Ok(()),
    }
}

/// How far the folder with these files leaves the past to the store. A mark counts only if its own block bears it out.
pub fn newest_mark(archive: &Archive, names: &[String]) -> Mark {
    let is_true = |mark: &Mark| matches!(archive.any_header(mark.number()), Ok(Some(it)) if mark.is_at(&it));
    names.iter().filter_map(|name| Mark::parse(name)).filter(is_true).max().unwrap_or_default()
}

/// As [`Archive::first_to_read`], but after any gap in what is `stored`. A node that was away fetches none of that, and keeps its
/// older pieces until it has read them back. Blocks that can be run from one of the `snapshots` are no gap.
pub fn first_to_read(
    archive: &Archive,
    snapshots: &[Name],
    stored: Mark,
    last: u64,
) -> Result<u64, ReadError> {
    let gaps = |kind| {
        let runs = archive.catalog.held(kind);
        runs.iter().zip(runs.iter().skip(1)).map(|(before, after)| before.end..after.start)
    };
    let can_be_run = |gap: &Range<u64>| {
        let mut firsts = snapshots.iter().map(|name| name.height.number() + 1);
        firsts.any(|first| {
            first <= gap.start && archive.catalog.covers(Piece::new(Kind::Input, first..gap.end))
        })
    };
    let mut held = archive.numbers();
    gaps(Kind::Input)
        .chain(gaps(Kind::Records).filter(|gap| !can_be_run(gap)))
        .filter(|gap| gap.end <= last.min(stored.number() + 1))
        .for_each(|gap| held.remove(0..gap.end));
    archive.first_to_read(&held, last)
}

/// Where among `numbers` a reader can begin. A node discards records and `snapshots` before their input, and those blocks can be
/// neither run nor hashed.
pub fn first_readable(archive: &Archive, snapshots: &[Name], numbers: RangeInclusive<u64>) -> u64 {
    let (first, last) = numbers.clone().into_inner();
    let recorded =
        archive.catalog.held(Kind::Records).overlapping(first..last + 1).next().map(|run| run.start);
    let run = snapshots.iter().map(|name| name.height.number() + 1).filter(|next| numbers.contains(next));
    recorded.into_iter().chain(run).min().map_or(first, |it| it.max(first))
}

/// Whether the snapshot is of a state under the rules of release 0.1.0.
fn is_released(archive: &Archive, snapshot: Name) -> Result<bool, VerifyError> {
    Ok(Replayer::load(&*archive.files, &snapshot.file())?.engine().rules() == Rules::V1)
}

impl Span {
    pub fn find(
        files: Arc<dyn Files>,
        from: Option<Height>,
        to: Option<Height>,
    ) -> Result<Self, VerifyError> {
        let listing = files.list().map_err(VerifyError::Folder)?;
        let archive = Archive { files, catalog: Catalog::of(&listing) };
        let names: Vec<String> = listing.into_iter().map(|(name, _)| name).collect();
        let mut snapshots: Vec<Name> = names.iter().filter_map(|name| Name::parse(name)).collect();
        snapshots.sort_unstable();

        let (held, stored) = (archive.numbers(), newest_mark(&archive, &names));
        let last = match (to, held.last(), snapshots.last()) {
            (Some(to), ..) => to,
            (None, Some(last), _) => Height(last.end - 1),
            (None, None, Some(newest)) if newest.height > Height(0) && !is_released(&archive, *newest)? => {
                return Err(VerifyError::Missing(Height(1)));
            }
            (None, None, _) => return Err(VerifyError::Empty),
        };
        let run = held.get(&last.number()).ok_or(VerifyError::Missing(last))?;
        let first =
            from.map_or_else(|| first_to_read(&archive, &snapshots, stored, last.number()).map(Height), Ok)?;
        if first.number() > last.number() || first.number() == 0 {
            return Err(VerifyError::EmptyRange(first, last));
        } else if first.number() < run.start {
            return Err(VerifyError::Missing(Height(run.start - 1)));
        }
        let mut span = Self { archive, names, snapshots, numbers: first.number()..=last.number(), stored };
        span.check_input()?;
        if from.is_none() {
            span.check_start()?;
            span.numbers =
                first_readable(&span.archive, &span.snapshots, span.numbers.clone())..=last.number();
        }
        to.map_or_else(|| span.check_end(), |_| Ok(()))?;
        Ok(span)
    }

    /// Release 0.1.0 kept little input, and left blocks out. Since then nothing may be missing.
    pub(crate) fn is_since_the_release(&self, number: u64) -> Result<bool, VerifyError> {
        match self.archive.replay(Height(number)) {
            Err(ReadError::Missing(..)) => Ok(false),
            replay => Ok(replay?.anchor.rules != Rules::V1),
        }
    }

    fn check_input(&self) -> Result<(), VerifyError> {
        for run in self.archive.catalog.held(Kind::Input).iter().filter(|run| self.numbers.contains(&run.end))
        {
            if self.is_since_the_release(run.end - 1)? {
                return Err(VerifyError::Missing(Height(run.end)));
            }
        }
        Ok(())
    }

    /// A node that discards its oldest blocks removes the genesis with them. One with a mark has left them to the store.
    fn check_start(&self) -> Result<(), VerifyError> {
        let has_genesis = self.snapshots.first().is_some_and(|name| name.height == Height(0));
        if has_genesis
            && let Some(first) = self.late_start()?.filter(|&first| self.stored.number() < first - 1)
        {
            return Err(VerifyError::Missing(Height(first - 1)));
        }
        Ok(())
    }

    /// The first block whose input is here, unless it is block 1 or of release 0.1.0.
    fn late_start(&self) -> Result<Option<u64>, VerifyError> {
        let first = self.archive.catalog.held(Kind::Input).first().map_or(1, |run| run.start);
        Ok((first > 1 && self.is_since_the_release(first)?).then_some(first))
    }

    /// A restore needs a snapshot from which the input leads to the last block. The release's input may trail.
    fn check_end(&self) -> Result<(), VerifyError> {
        let newest =
            self.snapshots.last().ok_or_else(|| VerifyError::Mismatch("it holds no snapshot".into()))?;
        let (number, last) = (newest.height.number(), *self.numbers.end());
        let reached =
            self.archive.catalog.held(Kind::Input).get(&(number + 1)).map_or(number, |run| run.end - 1);
        let has_later_input =
            self.archive.catalog.held(Kind::Input).last().is_some_and(|run| run.end - 1 > reached);
        if reached == last {
            return Ok(());
        }
        let is_released =
            is_released(&self.archive, *newest)? || number == 0 && self.archive.block(Height(last)).is_ok();
        match reached.min(last) + 1 {
            _ if is_released && !has_later_input => Ok(()),
            missing if reached > last => Err(VerifyError::Missing(Height(missing))),
            missing => Err(VerifyError::Mismatch(format!("no snapshot and input lead to block {missing}"))),
        }
    }
}
