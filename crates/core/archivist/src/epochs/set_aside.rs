//! Takes back what this node set aside, as far as the new chain shows it to be true.
//!
//! Setting the clock back undoes no block. So if every epoch since a folder's was begun that way, all of the folder
//! is true, even when no node has the blocks that would join the two. Otherwise the engine says where each epoch ended.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Once, OnceLock};

use tidewater_archive::{Archive, Catalog, Kind, Piece, Whole, join_tail};
use tidewater_runner::Runner;
use tidewater_types::disk::Files;
use tidewater_types::{Epoch, Height, Micros};

use super::undone::{Undone, newest_height};
use super::{Forks, Former, Inherited};
use crate::history::History;
use crate::snapshot::{Name, Origin, Snapshots};
use crate::task::{Pending, finished};
use crate::watched::{Attempts, Watched};

/// A piece begins with the checksums of all its parts, so this much tells two of one name apart.
const BYTES_TO_COMPARE: usize = 1 << 20;

/// A folder that holds what this node had when an epoch ended. Every call blocks.
pub trait SetAside: Send + Sync {
    fn files(&self) -> io::Result<Arc<dyn Files>>;

    /// Puts these files in the node's own folder, durably. Returns those that were not there already.
    fn bring_back(&self, names: Vec<String>) -> io::Result<Vec<String>>;

    /// Whether it is the very backup from which release 0.2.0 restored this history. That undid none of its blocks.
    fn is_the_restored_backup(&self) -> bool {
        false
    }
}

struct Folder {
    source: Box<dyn SetAside>,
    /// `None` if it has no sound snapshot of this venue.
    opened: OnceLock<Option<Opened>>,
    is_the_restored_backup: OnceLock<bool>,
    reported: Once,
}

/// A folder's newest history. An operator may have copied its files among those of another.
struct Opened {
    former: Former,
    /// The starts of the other's pieces that reach past their fork.
    cut: Vec<(Piece, Vec<u8>)>,
    /// [`Forks::undoings`] of its newest snapshot.
    undoings: i64,
}

/// What the node has and lacks.
struct Own {
    origin: Origin,
    archive: Archive,
    gaps: Vec<Piece>,
    height: Height,
    forks: Forks,
    newest_snapshot: Option<Name>,
    unproven: Arc<BTreeSet<String>>,
}

#[derive(Default)]
pub struct Reclaim {
    folders: Vec<Arc<Folder>>,
    /// The files in the node's own folder that are not counted, since a restore may have undone them.
    pub unproven: Arc<BTreeSet<String>>,
    /// The archive's size and losses at the last try, and the epoch. Another is of use only once those change.
    tried: Option<([u64; 3], u64, Epoch)>,
    trying: Option<Pending<Vec<io::Result<Inherited>>>>,
    attempts: Attempts,
}

impl Reclaim {
    pub fn add(&mut self, source: Box<dyn SetAside>) {
        self.folders.push(Arc::new(Folder {
            source,
            opened: OnceLock::new(),
            is_the_restored_backup: OnceLock::new(),
            reported: Once::new(),
        }));
    }

    /// Says whether a try is under way. Nothing need be fetched meanwhile, nor is anything known to be lost.
    pub fn poll(
        &mut self,
        history: &mut History,
        snapshots: &mut Snapshots,
        height: Height,
        now_us: Micros,
    ) -> bool {
        for inherited in finished(&mut self.trying).into_iter().flatten() {
            let warn = |error: &io::Error| tracing::warn!(%error, "cannot take back what was set aside");
            let Ok(inherited) = inherited.inspect_err(warn) else {
                self.attempts.note_failure(now_us);
                continue;
            };
            inherited.names().for_each(|name| _ = Arc::make_mut(&mut self.unproven).remove(&name));
            inherited.pieces.into_iter().for_each(|(piece, length)| history.note_stored(piece, length));
            inherited.cut.into_iter().for_each(|(piece, file)| history.adopt_file(piece, file));
            inherited.snapshots.into_iter().for_each(|(name, length)| snapshots.adopt(name, length));
        }
        // Only snapshots older than the newest are taken back, so one that was just downloaded must be there first.
        if !self.folders.is_empty()
            && snapshots.is_writing()
            && history.losses != self.tried.map_or(0, |it| it.1)
        {
            return true;
        }
        let now = (Kind::ALL.map(|kind| history.catalog().bytes(kind)), history.losses, height.epoch());
        let is_in_a_new_epoch = self.tried.map_or(Epoch(0), |it| it.2) < height.epoch();
        if !self.folders.is_empty() && self.trying.is_none() && self.tried.replace(now) != Some(now) {
            let own = Own {
                origin: snapshots.origin.clone(),
                archive: history.archive(),
                gaps: history.gaps(height.number()),
                height,
                forks: history.forks.clone(),
                newest_snapshot: snapshots.newest().map(|(name, _)| name),
                unproven: self.unproven.clone(),
            };
            if own.gaps.is_empty() && !is_in_a_new_epoch {
                return false;
            }
            let (folders, is_last) = (self.folders.clone(), self.attempts.are_spent(now_us));
            self.trying = Some(Pending::start(&mut *history.background, move || {
                folders.iter().filter(|_| is_in_a_new_epoch).for_each(|folder| folder.report_undone(&own));
                let wanted = folders.iter().filter(|_| !own.gaps.is_empty());
                wanted.map(|folder| folder.reclaim(&own, is_last)).collect()
            }));
        }
        self.trying.is_some()
    }
}

impl Folder {
    /// With the tail, which has the last seconds of a node that was killed.
    fn last_block(&self) -> Option<Height> {
        let files = self.source.files().ok()?;
        let listing = files.list().ok()?;
        let snapshot = listing.iter().filter_map(|(name, _)| Name::parse(name)).map(|it| it.height).max();
        let archive = match join_tail(files.clone(), &listing, snapshot.unwrap_or_default()).ok()? {
            Some((piece, file)) => Archive::of_one(Arc::new(Whole(file)), piece),
            None => Archive { files, catalog: Catalog::of(&listing) },
        };
        archive.newest_header().ok()?.map(|it| it.height).max(snapshot)
    }

    /// Logs which of its blocks the venue has undone, if any.
    fn report_undone(&self, own: &Own) {
        let Some(last) = self.last_block().filter(|it| it.epoch() < own.height.epoch()) else { return };
        let kept = own.forks.epoch_ends.iter().rfind(|end| end.epoch() <= last.epoch());
        let Some(kept) = kept.filter(|&&kept| kept < last) else { return };
        self.reported.call_once(|| {
            tracing::warn!("this node has set aside blocks up to {last}, and the venue went on from block {kept} without them")
        });
    }

    /// It is judged once. Only the `last` attempt makes do without what cannot be read.
    fn open(&self, origin: &Origin, is_last: bool) -> io::Result<&Option<Opened>> {
        if let Some(opened) = self.opened.get() {
            return Ok(opened);
        }
        let files = Watched::new(self.source.files()?);
        let mut listing = files.list()?;
        let load = |(name, _): &(Name, u64)| origin.load(|| files.open(&name.file())).ok();
        let newest = Former::of(files.clone(), &listing).snapshots.iter().rev().find_map(load);
        let opened = newest.map(|Runner { engine, .. }| {
            let (saved, forks) = (engine.header().height, Forks::of(&engine));
            let height = newest_height(files.clone(), &listing).map_or(saved, |it| it.max(saved));
            let known = (saved.epoch() == height.epoch()).then_some(&forks);
            let other = Undone::find(files.clone(), &listing, origin, height, known);
            listing.retain(|(name, _)| !other.leaves_out(name));
            Opened { former: Former::of(files.clone(), &listing), cut: other.cut, undoings: forks.undoings }
        });
        if files.has_failed() && !is_last {
            return Err(io::Error::other("the disk would not give one of its files"));
        }
        Ok(self.opened.get_or_init(|| opened))
    }

    /// Returns what it has brought back, and the pieces that it has cut, which are yet to be written.
    fn reclaim(&self, own: &Own, is_last: bool) -> io::Result<Inherited> {
        let Some(Opened { former, cut, undoings }) = self.open(&own.origin, is_last)? else {
            return Ok(Inherited::default());
        };
        if own.gaps.iter().all(|&gap| former.archive.catalog.reaching_into(gap).next().is_none()) {
            return Ok(Inherited::default());
        }
        let mut last = own.archive.last_shared_with(&former.archive).map_err(io::Error::other)?;
        let common = &own.archive.numbers() & &former.archive.numbers();
        // Hashes overrule an epoch's number, which two restores may have chosen.
        let parted =
            common.overlapping(last + 1..u64::MAX).next().map_or(u64::MAX, |run| run.start.max(last + 1));
        for &end in &own.forks.epoch_ends {
            let leading = former.archive.last_leading_to(end, &own.forks.tags).map_err(io::Error::other)?;
            last = last.max(if leading < parted { leading } else { 0 });
        }
        let newest = former.archive.newest_header().map_err(io::Error::other)?;
        let was_restored =
            || *self.is_the_restored_backup.get_or_init(|| self.source.is_the_restored_backup());
        if newest.is_some_and(|newest| newest.height.epoch() < own.height.epoch())
            && common.last().is_none_or(|common| common.end - 1 <= last)
            && (*undoings == own.forks.undoings || last < former.last_number() && was_restored())
        {
            last = former.last_number().min(own.height.number());
        }
        let is_wanted = |piece| own.gaps.iter().any(|gap| gap.overlaps(piece));
        let mut inherited = former.up_to(last, is_wanted)?;
        let is_missed = |piece: Piece| piece.end <= last + 1 && !former.archive.catalog.covers(piece);
        inherited.cut.extend(cut.iter().filter(|&&(piece, _)| is_wanted(piece) && is_missed(piece)).cloned());
        let has_input = inherited.pieces.iter().any(|(piece, _)| piece.kind == Kind::Input);
        // The newest snapshot says how far this node's own archive has been written.
        inherited.snapshots.retain(|&(name, _)| has_input && Some(name) < own.newest_snapshot);
        let mut brought = BTreeSet::from_iter(self.source.bring_back(inherited.names().collect())?);
        let is_same = |name: &String| {
            let [own, true_one] =
                [&own.archive, &former.archive].map(|it| it.files.read(name, 0, BYTES_TO_COMPARE).ok());
            own.is_some() && own == true_one
        };
        brought.extend(inherited.names().filter(|name| own.unproven.contains(name) && is_same(name)));
        inherited.pieces.retain(|(piece, _)| brought.contains(&piece.name()));
        inherited.snapshots.retain(|(name, _)| brought.contains(&name.file()));
        if !brought.is_empty() {
            tracing::info!(
                files = brought.len(),
                last_block = last,
                "took back what the new epoch did not undo"
            );
        }
        Ok(inherited)
    }
}
