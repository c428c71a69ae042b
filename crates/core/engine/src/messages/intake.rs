//! Runs committed entries from their batches' bytes, a [piece](super::piece) at a time.

use tidewater_types::batch::Routed;
use tidewater_types::peer::Notice;
use tidewater_types::{GatewayId, codec};

use super::burst::{Burst, Lifted, is_burst};
use super::piece::{Piece, Reader};
use crate::limits::sized;
use crate::{Engine, Shortcuts};

/// The index of liquidation prices takes in one of the last seal's changes for so many entries, which cost as much.
const ENTRIES_PER_CHANGE: usize = 8;
/// It takes in so many at a commit that follows few entries. That is about a twentieth of a millisecond's work.
const CHANGES_PER_COMMIT: usize = sized(256, 1);

/// What [`Engine::apply_bodies`] took in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Applied {
    pub entries: usize,
    pub list_price: u64,
    /// The bodies that ran only as far as a malformed entry.
    pub malformed: usize,
}

/// Those of one piece. They are gathered so that the engine's longest loop is compiled once, here, whoever is told.
pub(super) type Notices = Vec<(GatewayId, Notice)>;

/// None of it is state.
#[derive(Default)]
pub struct Intake {
    /// Kept between calls for their memory.
    scratch: Option<Box<(Piece, Lifted, Notices)>>,
    entries_in_commit: usize,
    /// Both come in waves, so the last piece tells how best to load the next.
    expects_cancels: bool,
    expects_duplicates: bool,
    pub(super) direct_total: u64,
    /// The cancels of bursts that have run together with an earlier one.
    #[cfg(test)]
    pub followers_total: u64,
}

impl Intake {
    /// Call at each commit. Returns how many changes the index of liquidation prices should take in now.
    pub fn begin_commit(&mut self) -> usize {
        let followed = std::mem::take(&mut self.entries_in_commit) / ENTRIES_PER_CHANGE;
        CHANGES_PER_COMMIT.saturating_sub(2 * followed)
    }
}

impl Engine {
    pub fn set_shortcuts(&mut self, shortcuts: Shortcuts) {
        self.books.shortcuts = shortcuts;
    }

    /// How many entries have taken the [direct path](super::direct), since this engine started.
    pub fn direct_total(&self) -> u64 {
        self.intake.direct_total
    }

    /// As [`apply_bodies`](Self::apply_bodies), for entries that are in no batch.
    pub fn apply(&mut self, entries: &[Routed], mut notify: &mut dyn FnMut(GatewayId, Notice)) {
        let mut body = Vec::new();
        entries.iter().for_each(|routed| codec::append(&mut body, routed));
        self.apply_bodies(&[&body], &mut notify);
    }

    /// Takes in the entries of committed batches, and gives each a notice, in their order. Cancels, exits, operator actions
    /// that move no money and most post-only orders run at once. The rest get a second notice at a seal. How entries are
    /// split over calls changes nothing.
    pub fn apply_bodies(&mut self, bodies: &[&[u8]], notify: &mut impl FnMut(GatewayId, Notice)) -> Applied {
        let (mut reader, mut applied) = (Reader::new(bodies), Applied::default());
        let mut scratch = self.intake.scratch.take().unwrap_or_default();
        let ((piece, lifted, notices), mut burst) = (&mut *scratch, None);
        while reader.has_more() {
            let Intake { expects_cancels, expects_duplicates, .. } = self.intake;
            let (most, before, duplicates) =
                (self.books.shortcuts.piece(), applied.entries, self.block.duplicates());
            let cancels = if expects_cancels {
                let burst = burst.get_or_insert_with(Burst::new);
                let cancels = burst.read(piece, &mut reader, (most, self.rules()), &mut applied);
                piece.load(self, expects_duplicates);
                burst.load(self, expects_duplicates);
                self.run_burst((burst, piece), (lifted, notices), notify);
                cancels
            } else {
                piece.clear();
                piece.extend(&mut reader, most, self.rules(), &mut applied);
                let cancels = piece.load(self, expects_duplicates);
                self.run_items(piece.items(), &mut piece.decoded.iter(), notices);
                for (gateway, notice) in notices.drain(..) {
                    notify(gateway, notice);
                }
                cancels
            };
            let entries = applied.entries - before;
            self.intake.expects_cancels = self.books.shortcuts.are_on() && is_burst(cancels, entries);
            self.intake.expects_duplicates = self.block.duplicates() > duplicates;
            self.accounts.index_mut().catch_up(entries / ENTRIES_PER_CHANGE);
            self.block.catch_up();
        }
        self.intake.scratch = Some(scratch);
        self.intake.entries_in_commit += applied.entries;
        applied
    }
}
