//! The least of a store's archive that a venue can be restored from. It reads the rest from the spans afterwards.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use tidewater_archive::spans::{Manifest, Mark};
use tidewater_archive::{Archive, Fault, Kind, Piece, Whole};
use tidewater_types::disk::Files;

use super::chains::Folders;
use super::joined::Joined;
use super::{Named, join_epochs};
use crate::repair::longest_piece;
use crate::snapshot::Name;

/// Each takes a listing. They are an hour apart.
const MOST_SNAPSHOTS_TRIED: usize = 48;

/// As [`join_epochs`], with only a recent snapshot and what follows the last span before it. `folders` list no piece that
/// starts before the given point of its kind, so this takes as long at any age.
pub fn join_recent(
    folders: impl Fn([u64; 3]) -> io::Result<Folders>,
    named: Named,
    manifest: impl Fn(&str) -> io::Result<Vec<u8>>,
    span_blocks: u64,
) -> io::Result<Arc<dyn Files>> {
    let mut snapshots = BTreeSet::new();
    for (_, files) in folders([u64::MAX; 3])? {
        snapshots.extend(files.list()?.iter().filter_map(|(file, _)| Name::parse(file)));
    }
    for snapshot in snapshots.into_iter().rev().take(MOST_SNAPSHOTS_TRIED) {
        if let Some(files) = from_snapshot(snapshot, &folders, named, &manifest, span_blocks)? {
            return Ok(files);
        }
    }
    // The venue is young, or its spans are still being made.
    join_epochs(&folders([0; 3])?, named)
}

/// `None` if that snapshot is undone or a rival's, or if records do not lead to it from a span. Only an earlier one could make them.
fn from_snapshot(
    snapshot: Name,
    folders: impl Fn([u64; 3]) -> io::Result<Folders>,
    named: Named,
    manifest: impl Fn(&str) -> io::Result<Vec<u8>>,
    span_blocks: u64,
) -> io::Result<Option<Arc<dyn Files>>> {
    let number = snapshot.height.number();
    let [oldest, listed] =
        [1, 3].map(|pieces| number.saturating_sub(span_blocks + pieces * longest_piece(Kind::Input)));
    let blocks = Archive::open(join_epochs(&folders([listed, listed, u64::MAX])?, named)?)?;
    let is_true = blocks.files.list()?.iter().any(|(file, _)| Name::parse(file) == Some(snapshot));
    let is_recorded =
        |end: &u64| is_true && blocks.catalog.covers(Piece::new(Kind::Records, *end..number + 1));
    for end in
        (oldest.max(1)..=number).rev().filter(|end| end.is_multiple_of(span_blocks)).take_while(is_recorded)
    {
        let Some(last) = blocks.any_header(end).map_err(io::Error::other)? else { continue };
        let name = Mark::new(&last, 0).manifest_name(0);
        let Manifest { span, pieces, .. } =
            match manifest(&name).and_then(|file| Manifest::decode(&name, &file)) {
                Err(error) if Fault::of(&error).needs_another_copy() => continue,
                manifest => manifest?,
            };
        let fates = pieces
            .iter()
            .rfind(|it| it.piece.kind == Kind::Fates)
            .map_or(span.until.fates_end, |it| it.piece.start);
        let files = join_epochs(
            &folders([listed, listed, fates.saturating_sub(longest_piece(Kind::Fates))])?,
            named,
        )?;
        return after(span.until, Archive::open(files)?).map(Some);
    }
    Ok(None)
}

/// What a node holds that has adopted `mark`.
fn after(mark: Mark, Archive { files, catalog }: Archive) -> io::Result<Arc<dyn Files>> {
    let first = catalog.covering(Kind::Records, mark.number()).map_or(mark.number(), |piece| piece.start);
    let is_needed = |name: &str| match Piece::parse(name) {
        Some(Piece { kind: Kind::Input, end, .. }) => end > first,
        Some(Piece { kind: Kind::Records, start, .. }) => start >= first,
        Some(Piece { kind: Kind::Fates, end, .. }) => end > mark.fates_end,
        None => Name::parse(name).is_some_and(|it| it.height.number() >= mark.number()),
    };
    let needed = files.list()?.into_iter().filter(|(name, _)| is_needed(name));
    let mut joined = Joined(needed.map(|(name, length)| (name, (files.clone(), length))).collect());
    joined.0.insert(mark.name(), (Arc::new(Whole([])), 0));
    Ok(Arc::new(joined))
}
