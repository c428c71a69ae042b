//! Learns which pieces a node has. A start lists only the newest, and the shelves are listed while it trades.
//!
//! Until then the catalog is *partial*: what it lacks is not known to be missing, so nothing is fetched, discarded or denied.
//!
//! After a restore the survey also judges which files are undone. One in which a read failed may be wrong either way, so it is
//! made again, until the error has lasted long enough to count as a bad sector.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use tidewater_archive::{Catalog, Kind, Piece};
use tidewater_types::disk::Files;
use tidewater_types::{Epoch, Height};

use crate::epochs::{Forks, Undone};
use crate::history::History;
use crate::snapshot::{Origin, Snapshots};
use crate::watched::Watched;

type Listing = Vec<(String, u64)>;

/// A node's folder, and the `height` and `forks` of the snapshot that it starts from.
#[derive(Clone)]
pub struct Surveyor {
    pub files: Arc<dyn Files>,
    pub origin: Origin,
    pub height: Height,
    pub forks: Forks,
}

pub struct Survey {
    catalog: Catalog,
    undone: Undone,
    pub has_read_all: bool,
}

impl Surveyor {
    /// What may be served of the `recent` files. `None` unless a start can do with those: they must have the blocks that
    /// will run again, and leave no doubt whose they are.
    pub fn enough_for_a_start(&self, recent: &Listing) -> Option<Listing> {
        let pieces = || recent.iter().filter_map(|(name, _)| Piece::parse(name));
        pieces().find(|it| it.kind == Kind::Input && it.start <= self.height.number() + 1)?;
        // Only the blocks show which fates are undone, and those may be shelved.
        let is_in_doubt = |name: &str| {
            self.height.epoch() > Epoch(0) && Piece::parse(name).is_some_and(|it| it.kind == Kind::Fates)
        };
        let sure = recent.iter().filter(|(name, _)| !is_in_doubt(name));
        let (undone, has_read_all) = self.find_undone(recent);
        (undone.is_empty() && has_read_all).then(|| sure.cloned().collect())
    }

    /// Lists every file. It blocks.
    pub fn survey(&self) -> io::Result<Survey> {
        let mut listing = self.files.list()?;
        let (undone, has_read_all) = self.find_undone(&listing);
        listing.retain(|(name, _)| !undone.leaves_out(name));
        Ok(Survey { catalog: Catalog::of(&listing), undone, has_read_all })
    }

    /// Also says whether every read succeeded.
    fn find_undone(&self, listing: &Listing) -> (Undone, bool) {
        if self.height.epoch() == Epoch(0) {
            return (Undone::default(), true);
        }
        let files = Watched::new(self.files.clone());
        (
            Undone::find(files.clone(), listing, &self.origin, self.height, Some(&self.forks)),
            !files.has_failed(),
        )
    }
}

impl Survey {
    /// Counts the chain's pieces, and sets an undone history's files aside. Returns those that are not shown to be either.
    pub fn apply(self, history: &mut History, snapshots: &mut Snapshots) -> BTreeSet<String> {
        history.count_all(self.catalog, |piece| !self.undone.leaves_out(&piece.name()));
        self.undone.set_aside(history, snapshots)
    }
}
