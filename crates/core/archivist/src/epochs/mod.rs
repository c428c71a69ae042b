//! What an epoch inherits: all of an earlier archive that lies before the fork.
//!
//! A new epoch gives an undone block's number to another block, so a node sets its folder aside and the store begins
//! a new one. Only the new chain can say where it forked, by the hashes in its headers.
//!
//! | module | job |
//! |---|---|
//! | `set_aside` | a node takes back what it set aside |
//! | `stored` | a node fetches from the store's earlier folders |
//! | `undone` | a node finds an undone history's files among its own |
//! | `claims` | a history gets an attempt of its own in its epoch's folder |
//! | `folder`, `chains` | the files of such a folder are sorted by whose they are |
//! | `joined` | a reader sees the store's folders as one archive |
//! | `recent` | or as much of that as a restore needs |

mod chains;
mod claims;
mod folder;
mod joined;
mod recent;
mod set_aside;
mod stored;
mod undone;

use std::io;
use std::sync::Arc;

use tidewater_archive::{Archive, Catalog, Fault, Kind, Piece, Whole, cut};
use tidewater_rules::AnyEngine;
use tidewater_types::disk::Files;
use tidewater_types::epoch::EpochTag;
use tidewater_types::key::{KEY_LIFETIME_MS, shift};
use tidewater_types::{Epoch, Height};

pub use self::chains::{Which, stored_folders};
pub use self::claims::Owner;
pub use self::joined::{Named, join_epochs};
pub use self::recent::join_recent;
pub use self::set_aside::{Reclaim, SetAside};
pub use self::stored::{EndedEpochs, Sought, all_stored};
pub use self::undone::Undone;
use crate::snapshot::Name;

/// A take that waits its turn runs after its deadline, so this many of the last pieces of fates are read for one.
const FATES_TO_READ: usize = 8;

/// The folder of an epoch that has ended.
#[derive(Clone)]
struct Former {
    archive: Archive,
    /// Oldest first, with their lengths.
    snapshots: Vec<(Name, u64)>,
}

/// The part of a [`Former`] that is still true.
#[derive(Default)]
struct Inherited {
    pieces: Vec<(Piece, u64)>,
    /// The starts of the pieces that reach past the fork.
    cut: Vec<(Piece, Vec<u8>)>,
    snapshots: Vec<(Name, u64)>,
}

impl Inherited {
    /// Of its whole files.
    fn names(&self) -> impl Iterator<Item = String> {
        let pieces = self.pieces.iter().map(|(piece, _)| piece.name());
        pieces.chain(self.snapshots.iter().map(|(name, _)| name.file()))
    }
}

/// What a state says of the epochs before its own.
#[derive(Clone, Default)]
pub struct Forks {
    /// How far restores and forced starts have raised the epoch.
    undoings: i64,
    epoch_ends: Vec<Height>,
    pub tags: Vec<EpochTag>,
}

impl Forks {
    pub fn of(engine: &AnyEngine) -> Self {
        let undoings = i64::from(engine.header().height.epoch().0) - i64::from(engine.set_backs());
        let tags = engine.epoch_tags();
        Self { undoings, epoch_ends: engine.epoch_ends(), tags }
    }

    /// This chain's history of that epoch.
    pub(crate) fn history_of(&self, epoch: Epoch) -> EpochTag {
        self.tags.iter().copied().find(|it| it.epoch == epoch).unwrap_or(EpochTag { epoch, tag: 0 })
    }

    /// Whether the ends of this chain's epochs leave room for a block of that height.
    pub(crate) fn leads_through(&self, height: Height) -> bool {
        self.epoch_ends.iter().all(|end| (height.epoch() <= end.epoch()) == (height.number() <= end.number()))
    }

    /// Whether a sound file shows by itself that what it says of the blocks up to the number `last` is not of this chain.
    pub(crate) fn disowns(&self, piece: Piece, file: &[u8], last: u64) -> bool {
        if self.tags.is_empty() {
            return false;
        }
        let is_fates = piece.kind == Kind::Fates;
        let last = if is_fates { last } else { last.min(piece.end - 1) };
        let alone = Archive::of_one(Arc::new(Whole(file.to_vec())), piece);
        alone.history_at(piece.kind, if is_fates { piece.start } else { last }).is_ok_and(|history| {
            let is_later =
                self.epoch_ends.iter().any(|end| end.epoch() < history.epoch && last <= end.number());
            let is_rivals = history.has_rival_in(&self.tags);
            // Whoever went on after `last` changed no fate that was settled by then.
            if is_fates {
                is_rivals && !is_later
            } else {
                is_rivals || !self.leads_through(Height(last).in_epoch(history.epoch))
            }
        })
    }
}

impl Former {
    fn open(files: Arc<dyn Files>) -> io::Result<Self> {
        files.list().map(|listing| Self::of(files, &listing))
    }

    fn of(files: Arc<dyn Files>, listing: &[(String, u64)]) -> Self {
        let mut snapshots: Vec<_> =
            listing.iter().filter_map(|(file, length)| Some((Name::parse(file)?, *length))).collect();
        snapshots.sort_unstable();
        Self { archive: Archive { files, catalog: Catalog::of(listing) }, snapshots }
    }

    fn last_number(&self) -> u64 {
        self.archive.numbers().last().map_or(0, |last| last.end - 1)
    }

    /// All that speaks only of the blocks up to the number `last`, and that `is_wanted`.
    fn up_to(&self, last: u64, is_wanted: impl Fn(Piece) -> bool) -> io::Result<Inherited> {
        let snapshots = self.snapshots.iter().copied().filter(|(name, _)| name.height.number() <= last);
        let mut inherited = Inherited { snapshots: snapshots.collect(), ..Inherited::default() };
        let retired_until = self.retired_until(last)?;
        for kind in Kind::ALL {
            let end = if kind == Kind::Fates { retired_until } else { last + 1 };
            for (piece, length) in self.archive.catalog.reaching_into(Piece::new(kind, 0..end)) {
                if piece.end <= end {
                    inherited.pieces.extend(is_wanted(piece).then_some((piece, length)));
                } else if kind != Kind::Fates && is_wanted(Piece { end, ..piece }) {
                    match cut(&*self.archive.files, piece, end) {
                        Err(error) if Fault::of(&error).needs_another_copy() => {}
                        shorter => inherited.cut.push(shorter?),
                    }
                }
            }
        }
        Ok(inherited)
    }

    /// A place in the fates below which nothing after the block `last` made a difference.
    fn retired_until(&self, last: u64) -> io::Result<u64> {
        let header = |number| self.archive.any_header(number).map_err(io::Error::other);
        if last > 0 && last >= self.last_number() {
            return Ok(u64::MAX);
        }
        let (Some(fork), Some(newest)) = (header(last)?, header(self.last_number())?) else { return Ok(0) };
        let end = self.archive.catalog.held(Kind::Fates).last().map_or(0, |last| last.end);
        // Each later epoch may have set the clock back once more.
        let later_epochs = newest.height.epoch().0 - fork.height.epoch().0;
        let shifted = (end - end % shift(1)).saturating_sub(shift(later_epochs.into()));
        let expired = shifted + fork.time.saturating_sub(KEY_LIFETIME_MS);
        let pieces =
            self.archive.catalog.reaching_into(Piece::new(Kind::Fates, 0..expired)).map(|(piece, _)| piece);
        let is_undone = |&piece: &Piece| {
            self.archive.last_block_in(piece).ok().is_none_or(|it| it > fork.height)
                || self
                    .archive
                    .history_at(piece.kind, piece.start)
                    .is_ok_and(|it| it.epoch > fork.height.epoch())
        };
        Ok(pieces.rev().take(FATES_TO_READ).filter(is_undone).last().map_or(expired, |piece| piece.start))
    }
}
