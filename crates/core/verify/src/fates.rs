//! Which fates an archive must hold. `verify` and the quick check of a backup both go by this.
//!
//! A node stores the fates that a block retires before that block's records. Under load it leaves both out, and makes them again
//! later. So it must hold the fates of every block that has records. Only the very last may be missing, from a copy that was made
//! as they were written.

use std::ops::Range;

use tidewater_archive::{Catalog, Kind, Piece, Ranges};
use tidewater_runner::Replayer;
use tidewater_runner::snapshot::Name;
use tidewater_types::key::{KEY_LIFETIME_MS, shift};
use tidewater_types::seal::Rules;
use tidewater_types::{Height, UnixMillis};

use crate::span::Span;
use crate::{VerifyError, verify};

/// The creation times of the keys whose fates must be held, as a replay finds them.
#[derive(Default)]
pub(crate) struct Owed(pub Ranges);

impl Owed {
    /// The block of this `number` has records, and `retired` these keys.
    pub(crate) fn add(&mut self, catalog: &Catalog, number: u64, retired: impl Iterator<Item = Range<u64>>) {
        let is_newest = newest_records(catalog).is_some_and(|piece| number >= piece.start);
        let end = if is_newest { held_until(catalog) } else { u64::MAX };
        self.0.extend(retired.map(|times| times.start..times.end.min(end)).filter(|times| !times.is_empty()));
    }

    /// The oldest fates may have been discarded, unless the archive `has_first_block`. The store has those before `stored_end`.
    pub(crate) fn check(
        &self,
        catalog: &Catalog,
        has_first_block: bool,
        stored_end: u64,
    ) -> Result<(), VerifyError> {
        let held = catalog.held(Kind::Fates);
        let oldest = held.first().filter(|_| !has_first_block).map_or(0, |first| first.start).max(stored_end);
        let gap = self.0.iter().flat_map(|times| held.gaps(times)).find(|gap| gap.end > oldest);
        gap.map_or(Ok(()), |gap| Err(missing(&[gap])))
    }
}

/// Comes to the verdict of a whole replay, and runs only the blocks whose fates may be missing.
pub(crate) fn check_quickly(span: &Span) -> Result<(), VerifyError> {
    let replay = |first, last| {
        verify(span.archive.files.clone(), Some(Height(first)), Some(Height(last)), |_| {}).map(drop)
    };
    let gaps = explained_gaps(span)?;
    let (first, last) = span.numbers.clone().into_inner();
    match (gaps.first(), gaps.last()) {
        (Some(oldest), Some(newest)) if newest.end < shift(1) => {
            replay(block_at(span, oldest.start)?, block_at(span, newest.end + 2 * KEY_LIFETIME_MS)?)?
        }
        // The clock has been set back, so a time does not say where its block is.
        (Some(_), _) => return replay(first, last),
        (None, _) => {}
    }
    // No listing shows that the last are missing.
    match (last_settled(span), newest_records(&span.archive.catalog)) {
        (Some(name), Some(newest)) if (first..newest.start).contains(&(name.height.number() + 1)) => {
            replay(name.height.number() + 1, newest.start - 1)
        }
        _ => Ok(()),
    }
}

/// The gaps that the files' names show. Fails if there are more than the gaps in the records could explain, which holds even
/// of blocks that can no longer be run.
pub(crate) fn explained_gaps(span: &Span) -> Result<Vec<Range<u64>>, VerifyError> {
    let Span { archive, numbers, stored, .. } = span;
    let (fates, records) = (archive.catalog.held(Kind::Fates), archive.catalog.held(Kind::Records));
    let Some(oldest) = archive.catalog.held(Kind::Input).first().filter(|_| !records.is_empty()) else {
        return Ok(Vec::new());
    };
    // The oldest may have been discarded, and 0.1.0 left some out.
    let start = match oldest.start {
        1 if span.is_since_the_release(1)? => 0,
        number => {
            fates.first().map_or(u64::MAX, |it| it.start).max(archive.replay(Height(number))?.header.time)
        }
    };
    let (start, mut end) = (start.max(stored.fates_end), held_until(&archive.catalog));
    if let Some(name) = last_settled(span) {
        let replayer = Replayer::load(&*archive.files, &name.file())?;
        end =
            end.max(if replayer.engine().rules() == Rules::V1 { 0 } else { replayer.runner.retired_until() });
    }
    let gaps = Vec::from_iter(fates.gaps(&(start..end.max(start))));
    let unrecorded = records.gaps(&(*numbers.start()..numbers.end() + 1)).count();
    if gaps.len() > unrecorded { Err(missing(&gaps)) } else { Ok(gaps) }
}

fn missing(gaps: &[Range<u64>]) -> VerifyError {
    let names = Vec::from_iter(gaps.iter().map(|gap| Piece::new(Kind::Fates, gap.clone()).name()));
    VerifyError::Mismatch(format!("{} is missing", names.join(" and ")))
}

fn newest_records(catalog: &Catalog) -> Option<Piece> {
    catalog.pieces(Kind::Records).next_back().map(|(piece, _)| piece)
}

fn held_until(catalog: &Catalog) -> u64 {
    catalog.held(Kind::Fates).last().map_or(0, |last| last.end)
}

/// The last snapshot before the newest records.
fn last_settled(span: &Span) -> Option<Name> {
    let newest = newest_records(&span.archive.catalog)?;
    span.snapshots.iter().copied().rfind(|name| name.height.number() < newest.start)
}

/// The number of the first block of this time or later, or else of the last.
fn block_at(span: &Span, time: UnixMillis) -> Result<u64, VerifyError> {
    let (mut first, mut last) = span.numbers.clone().into_inner();
    while first < last {
        let middle = first.midpoint(last);
        let header = span.archive.any_header(middle)?.ok_or(VerifyError::Missing(Height(middle)))?;
        if header.time < time { first = middle + 1 } else { last = middle }
    }
    Ok(first)
}
