//! Learns which pieces a node has. A start lists only the newest, and the shelves are listed while it trades.
//!
//! Until then the catalog is *partial*: what it lacks is not known to be missing, so nothing is fetched, discarded or denied.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use tidewater_archive::{Catalog, Kind, Piece};
use tidewater_types::disk::Files;
use tidewater_types::{Epoch, Height};

use crate::epochs::{Forks, Undone};
use crate::history::History;
use crate::snapshot::{Origin, Snapshots};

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
        self.find_undone(recent).is_empty().then(|| sure.cloned().collect())
    }

    /// Lists every file. It blocks.
    pub fn survey(&self) -> io::Result<Survey> {
        let mut listing = self.files.list()?;
        let undone = self.find_undone(&listing);
        listing.retain(|(name, _)| !undone.leaves_out(name));
        Ok(Survey { catalog: Catalog::of(&listing), undone })
    }

    fn find_undone(&self, listing: &Listing) -> Undone {
        if self.height.epoch() == Epoch(0) {
            return Undone::default();
        }
        Undone::find(self.files.clone(), listing, &self.origin, self.height, Some(&self.forks))
    }
}

impl Survey {
    /// Counts the chain's pieces, and sets an undone history's files aside. Returns those that are not shown to be either.
    pub fn apply(self, history: &mut History, snapshots: &mut Snapshots) -> BTreeSet<String> {
        history.count_all(self.catalog, |piece| !self.undone.leaves_out(&piece.name()));
        self.undone.set_aside(history, snapshots)
    }
}
