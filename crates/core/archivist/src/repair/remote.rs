//! One turn of work on the store, on a thread of its own: list, fetch, upload and check.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use tidewater_archive::{Archive, Catalog, Fault, Kind, Piece, Store, check};
use tidewater_types::Micros;
use tidewater_types::epoch::Epoch;

use super::streams::{check_snapshot, put_snapshot};
use super::{ABANDONED, Intruded, OwnChain, attempt, chain};
use crate::epochs::{EndedEpochs, Forks, Owner, Sought};
use crate::history::FailedRead;
use crate::snapshot::{KEEP_EVERY_BLOCKS, Name};

/// A turn uploads this many pieces at most, so that the executor hears of progress.
const UPLOADS_PER_TURN: usize = 16;
/// So many of each kind are read back before they are due to be discarded.
const CONFIRMED_AHEAD: usize = 8;
/// A whole listing finds what has been deleted, or added out of order.
const RELIST_EVERY_US: Micros = 3_600_000_000;
/// One of the store's pieces is read and checked this often.
const SCRUB_EVERY_US: Micros = 60_000_000;
/// And one of its snapshots, which are far larger.
const SNAPSHOT_SCRUB_EVERY_US: Micros = 1_800_000_000;

/// How far before a block or a time a listing must begin, to find the piece that holds it. One of fates is longer only if it
/// spans an outage.
pub fn longest_piece(kind: Kind) -> u64 {
    if kind == Kind::Fates { 1_000_000 } else { KEEP_EVERY_BLOCKS }
}

/// What is known of the store. It goes to the store's thread for each turn.
#[derive(Clone, Default)]
pub struct Remote {
    pub owner: Owner,
    pub epoch: Epoch,
    /// Where in the epoch's folder this node writes.
    pub attempt: u32,
    has_chosen: bool,
    pub catalog: Catalog,
    pub snapshots: BTreeSet<Name>,
    /// Found damaged there, and not uploaded again since.
    damaged: BTreeSet<Piece>,
    /// Since the last whole listing. The store may have refused to delete them.
    damaged_snapshots: BTreeSet<Name>,
    /// In this turn.
    pub troubles: Troubles,
    /// They are neither fetched nor replaced.
    pub of_other_version: BTreeSet<Piece>,
    /// Where this node's first piece of input with a block of the epoch starts.
    first_block: Option<u64>,
    /// Whether the files are known to be of this node's history, where their blocks ended at first, and the last
    /// that was compared.
    pub is_ours: bool,
    first_end: Option<u64>,
    compared: Option<u64>,
    /// Pieces to compare with this node's, from the last. `None` until the files are known to be its own.
    suspects: Option<Vec<Piece>>,
    pub listed_us: Option<Micros>,
    /// The catalog lacks what lies before this, in each kind.
    pub listed_from: [u64; 3],
    scrubbed: Option<Piece>,
    scrub_us: Micros,
    scrubbed_snapshot: Option<Name>,
    snapshot_scrub_us: Micros,
    /// When each piece that is only here was first seen to be so.
    pub since_us: BTreeMap<Piece, Micros>,
    /// This node's oldest pieces, whose copies there have been read back.
    pub confirmed: BTreeSet<Piece>,
    pub ended: EndedEpochs,
    pub fetched: Option<(Piece, Vec<u8>)>,
    /// Of this node's pieces.
    pub unreadable: Vec<Arc<FailedRead>>,
    pub has_more: bool,
}

/// What goes wrong in the store without ending a turn.
#[derive(Clone, Copy, Default)]
pub struct Troubles {
    pub damaged_files: u64,
    pub failed_deletes: u64,
}

pub struct Turn {
    pub store: Arc<dyn Store>,
    pub local: Archive,
    pub forks: Forks,
    pub snapshots: Vec<Name>,
    /// The first of each kind that this node holds or wants.
    pub from: [u64; 3],
    pub wanted: Option<Piece>,
    /// What the folders of earlier epochs are asked for.
    pub sought: Option<Sought>,
    /// With every attempt's files.
    pub whole_store: Arc<dyn Store>,
    /// The node is waiting to discard a piece.
    pub must_confirm: bool,
    pub wait_us: Micros,
    pub now_us: Micros,
}

impl Remote {
    pub fn of(owner: Owner) -> Self {
        Self { owner, epoch: owner.history.epoch, ..Self::default() }
    }

    /// Leaves this attempt to another history.
    pub fn move_on(&mut self) {
        tracing::warn!(epoch = %self.epoch, "the store holds another history of this epoch; this one goes beside it");
        self.take_up(self.attempt + 1, self.owner.history.tag == 0);
    }

    fn take_up(&mut self, attempt: u32, has_chosen: bool) {
        *self = Self { attempt, has_chosen, has_more: true, ..Self::of(self.owner) };
    }

    fn chain<'a>(&self, turn: &'a Turn) -> OwnChain<'a> {
        OwnChain { epoch: self.epoch, local: &turn.local, forks: &turn.forks }
    }

    pub fn take_turn(&mut self, turn: &Turn) -> io::Result<()> {
        match self.work(turn) {
            Err(error) if Intruded::is(&error) => self.move_on(),
            result => result?,
        }
        Ok(())
    }

    fn work(&mut self, turn: &Turn) -> io::Result<()> {
        self.has_more = false;
        let is_stale = self.listed_us.is_some_and(|listed_us| turn.now_us >= listed_us + RELIST_EVERY_US);
        let chosen = match self.owner.history.tag {
            0 if !self.has_chosen => attempt::choose(&*turn.whole_store, self.epoch, &turn.local)?,
            // Peers may have moved on since, or the store have lost the claim.
            1.. if !self.has_chosen || is_stale => {
                self.owner.claim(&turn.whole_store, self.attempt, &turn.local)?
            }
            _ => self.attempt,
        };
        self.has_chosen = true;
        if chosen != self.attempt {
            self.take_up(chosen, true);
            return Ok(());
        }
        self.find_lacking(turn);
        let is_due = |since_us: &Micros| turn.now_us >= since_us + turn.wait_us;
        let reaches_further = turn.from.iter().zip(self.listed_from).any(|(&from, listed)| from < listed);
        if reaches_further || is_stale || self.listed_us.is_none() {
            self.list_all(turn)?;
        } else if !self.is_ours || self.since_us.values().any(is_due) {
            self.list_new(turn)?;
        }
        if self.is_anothers(turn)? {
            self.move_on();
            return Ok(());
        }
        if let Some(piece) = turn.wanted {
            self.fetched = self.fetch_ours(turn, piece)?.map(|file| (piece, file));
        }
        // Neither holds up the other: an earlier folder may be unreadable, and the keys may be only for reading.
        let tended = self.tend(turn);
        if let Some(sought) = &turn.sought {
            self.fetched =
                self.ended.fetch(&turn.whole_store, self.epoch, (&turn.local, &turn.forks), sought)?;
        }
        tended
    }

    /// Checks and uploads.
    fn tend(&mut self, turn: &Turn) -> io::Result<()> {
        let has_suspects = self.check_suspects(turn)?;
        self.find_lacking(turn);
        let is_due = |since_us: &Micros| turn.now_us >= since_us + turn.wait_us;
        let mut due: Vec<Piece> =
            self.since_us.iter().filter(|(_, at)| is_due(at)).map(|(&piece, _)| piece).collect();
        self.sort_uploads(&mut due, &turn.local);
        self.has_more = has_suspects || due.len() > UPLOADS_PER_TURN;
        due.into_iter().take(UPLOADS_PER_TURN).try_for_each(|piece| self.upload(turn, piece))?;
        self.upload_snapshots(turn)?;
        if turn.must_confirm {
            self.confirm_oldest(turn)?;
        }
        if turn.now_us >= self.scrub_us {
            let last = self.scrubbed.or_else(|| self.any_piece(turn.now_us));
            (self.scrubbed, self.scrub_us) = (self.catalog.before(last), turn.now_us + SCRUB_EVERY_US);
            self.scrubbed.map(|piece| self.fetch_ours(turn, piece)).transpose()?;
        }
        if turn.now_us >= self.snapshot_scrub_us {
            self.snapshot_scrub_us = turn.now_us + SNAPSHOT_SCRUB_EVERY_US;
            self.scrub_snapshot(turn)?;
        }
        Ok(())
    }

    /// Says whether more are left.
    fn check_suspects(&mut self, turn: &Turn) -> io::Result<bool> {
        if self.is_ours && self.suspects.is_none() {
            self.suspects = Some(chain::suspects(&self.catalog, &turn.local));
        }
        for _ in 0..UPLOADS_PER_TURN {
            let Some(piece) = self.suspects.as_mut().and_then(Vec::pop) else { return Ok(false) };
            if self.catalog.contains(piece) {
                self.fetch_ours(turn, piece)
                    .inspect_err(|_| self.suspects.get_or_insert_default().push(piece))?;
            }
        }
        Ok(true)
    }

    /// As [`Self::fetch`], and `None` if it is of an abandoned history. That is moved out of readers' sight, with the
    /// pieces around it to be checked next.
    fn fetch_ours(&mut self, turn: &Turn, piece: Piece) -> io::Result<Option<Vec<u8>>> {
        let file = self.fetch(turn, piece)?;
        if file.as_ref().is_some_and(|file| !chain::is_off_chain(&turn.local, piece, file, piece.end)) {
            return Ok(file);
        }
        if let Some(file) = file.filter(|_| self.is_ours) {
            tracing::warn!(%piece, "the store's piece is of an abandoned history, and is set aside");
            for name in
                self.snapshots.clone().into_iter().filter(|it| piece.range().contains(&it.height.number()))
            {
                self.delete_snapshot(turn, name);
            }
            turn.store.put(self.epoch, &format!("{ABANDONED}{piece}"), &mut &file[..])?;
            if !self.delete(turn, &piece.name()) {
                self.damaged.insert(piece);
            }
            self.catalog.remove(piece);
            let around =
                [Kind::Input, Kind::Records].map(|kind| Piece::new(kind, piece.start - 1..piece.end + 1));
            let around = around.into_iter().flat_map(|range| self.catalog.reaching_into(range));
            self.suspects.get_or_insert_default().extend(around.map(|(piece, _)| piece));
        }
        Ok(None)
    }

    /// Where the scrub begins. Nodes that all began at the newest would check the same pieces, after every restart.
    fn any_piece(&self, chance: u64) -> Option<Piece> {
        let mut pieces = Kind::ALL.into_iter().flat_map(|kind| self.catalog.pieces(kind));
        pieces.nth(chance.checked_rem(self.catalog.count())? as usize).map(|(piece, _)| piece)
    }

    /// A listing may be an hour old, and shows no damage. So the store's copy is read while it can still be replaced.
    fn confirm_oldest(&mut self, turn: &Turn) -> io::Result<()> {
        self.confirmed.retain(|&piece| turn.local.catalog.contains(piece) && self.catalog.covers(piece));
        let oldest =
            Kind::ALL.into_iter().flat_map(|kind| turn.local.catalog.pieces(kind).take(CONFIRMED_AHEAD));
        let mut sound = Catalog::default();
        for (piece, _) in oldest {
            if self.confirmed.contains(&piece) || !self.catalog.covers(piece) {
                continue;
            }
            for (copy, bytes) in self.catalog.reaching_into(piece).collect::<Vec<_>>() {
                if !sound.contains(copy) && self.fetch_ours(turn, copy)?.is_some() {
                    sound.insert(copy, bytes);
                }
            }
            self.has_more |= sound.covers(piece) && self.confirmed.insert(piece);
        }
        Ok(())
    }

    /// Input goes out from the epoch's first block, forward and then back. A reader can then soon tell where the
    /// epoch forked, and take the rest from the older folders.
    fn sort_uploads(&mut self, due: &mut [Piece], local: &Archive) {
        if self.first_block.is_none() && !due.is_empty() {
            let pieces: Vec<Piece> = local.catalog.pieces(Kind::Input).map(|(piece, _)| piece).collect();
            let is_older = |piece: &Piece| matches!(local.any_header(piece.end - 1), Ok(Some(header)) if header.height.epoch() < self.epoch);
            self.first_block = pieces.get(pieces.partition_point(is_older)).map(|piece| piece.start);
        }
        let first = if self.epoch == Epoch(0) { 0 } else { self.first_block.unwrap_or(u64::MAX) };
        due.sort_by_key(|piece| {
            let is_older = piece.kind == Kind::Input && piece.start < first;
            let kind = Kind::IN_ORDER_OF_WRITING.iter().position(|&kind| kind == piece.kind);
            (kind, is_older, if is_older { first - piece.start } else { piece.start })
        });
    }

    /// Whether the files are of another history. It compares the newest block that both hold, until that is of this
    /// epoch and beyond all that was there at first.
    fn is_anothers(&mut self, turn: &Turn) -> io::Result<bool> {
        if self.is_ours {
            return Ok(false);
        }
        let held = self.catalog.held(Kind::Input) | self.catalog.held(Kind::Records);
        let first_end = *self.first_end.get_or_insert(held.last().map_or(0, |last| last.end));
        let comparable = chain::newest_comparable(&self.catalog, &turn.local);
        let Some((piece, number)) = comparable.filter(|it| Some(it.1) != self.compared) else {
            return Ok(false);
        };
        let Some(file) = self.fetch(turn, piece)? else { return Ok(false) };
        self.compared = Some(number);
        let Some(theirs) = chain::header_in(piece, &file, number) else { return Ok(false) };
        let is_on_chain = chain::is_on_chain(&turn.local, theirs);
        self.is_ours =
            is_on_chain == Some(true) && theirs.height.epoch() == self.epoch && number + 1 >= first_end;
        Ok(is_on_chain == Some(false))
    }

    /// Deletes the next of the store's snapshots if it is damaged, so that a node uploads one in its place.
    fn scrub_snapshot(&mut self, turn: &Turn) -> io::Result<()> {
        let next = self.snapshots.iter().find(|&&name| Some(name) > self.scrubbed_snapshot);
        self.scrubbed_snapshot = next.or(self.snapshots.first()).copied();
        let Some(name) = self.scrubbed_snapshot else { return Ok(()) };
        match turn.store.open(self.epoch, &name.file()).and_then(check_snapshot) {
            Ok(Ok(_)) => {}
            Ok(Err(cause)) => {
                tracing::warn!(file = name.file(), %cause, "the store's copy of a snapshot is damaged");
                self.troubles.damaged_files += 1;
                self.delete_snapshot(turn, name);
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => _ = self.snapshots.remove(&name),
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn delete_snapshot(&mut self, turn: &Turn, name: Name) {
        self.snapshots.remove(&name);
        if !self.delete(turn, &name.file()) {
            self.damaged_snapshots.insert(name);
        }
    }

    /// Says whether the file is gone. Keys that may only add files must not stop the uploads.
    fn delete(&mut self, turn: &Turn, file: &str) -> bool {
        match turn.store.delete(self.epoch, file) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                tracing::warn!(file, %error, "cannot delete a bad file from the store");
                self.troubles.failed_deletes += 1;
                false
            }
            _ => true,
        }
    }

    fn find_lacking(&mut self, turn: &Turn) {
        let mut lacking = BTreeMap::new();
        for kind in Kind::ALL {
            for gap in self.catalog.held(kind).gaps(&(0..u64::MAX)) {
                for (piece, _) in turn.local.catalog.reaching_into(Piece::new(kind, gap)) {
                    lacking.insert(piece, self.since_us.get(&piece).copied().unwrap_or(turn.now_us));
                }
            }
        }
        self.since_us = lacking;
    }

    fn note(&mut self, listing: Vec<(String, u64)>) {
        for (name, bytes) in listing {
            self.snapshots.extend(Name::parse(&name).filter(|name| !self.damaged_snapshots.contains(name)));
            if let Some(piece) = Piece::parse(&name).filter(|piece| !self.damaged.contains(piece)) {
                self.catalog.insert(piece, bytes);
            }
        }
    }

    /// It leaves out most pieces that are older than any of this node's, so it takes as long at any age.
    fn list_all(&mut self, turn: &Turn) -> io::Result<()> {
        let earlier =
            |from: [u64; 3]| Kind::ALL.map(|kind| from[kind as usize].saturating_sub(longest_piece(kind)));
        let mut listing = turn.store.list(self.epoch, "snapshot", None)?;
        for (kind, start) in Kind::ALL.into_iter().zip(earlier(earlier(turn.from))) {
            let after = Piece { kind, start, end: 0 }.name();
            listing.extend(turn.store.list(self.epoch, kind.name(), Some(&after))?);
        }
        self.listed_from = earlier(turn.from);
        (self.catalog, self.snapshots, self.listed_us) =
            (Catalog::default(), BTreeSet::new(), Some(turn.now_us));
        self.ended.sought_in_vain = None;
        self.damaged_snapshots.clear();
        self.note(listing);
        Ok(())
    }

    /// Lists from where the first gap that this node could fill begins, since another may have filled it.
    fn list_new(&mut self, turn: &Turn) -> io::Result<()> {
        for kind in Kind::ALL {
            let Some(&first) = self.since_us.keys().find(|piece| piece.kind == kind) else { continue };
            let held = self.catalog.reaching_into(Piece::new(kind, 0..first.start + 1)).next_back();
            let after = held.map(|(piece, _)| piece.name());
            self.note(turn.store.list(self.epoch, kind.name(), after.as_deref())?);
        }
        Ok(())
    }

    /// `None` if the store's copy is gone or damaged. It then counts as lacking there.
    fn fetch(&mut self, turn: &Turn, piece: Piece) -> io::Result<Option<Vec<u8>>> {
        let cause = match turn.store.get(self.epoch, &piece.name()) {
            Ok(file) => match check(piece, &file) {
                Ok(()) => return self.chain(turn).check(piece, &file).map(|()| Some(file)),
                Err(cause) if Fault::of(&cause) == Fault::OtherVersion => {
                    tracing::warn!(%piece, %cause, "the store's copy of a piece is left as it is");
                    self.of_other_version.insert(piece);
                    return Ok(None);
                }
                Err(error) => error,
            },
            Err(error) if error.kind() == io::ErrorKind::NotFound => error,
            Err(error) => return Err(error),
        };
        tracing::warn!(%piece, %cause, "the store's copy of a piece is damaged or gone");
        self.troubles.damaged_files += u64::from(cause.kind() != io::ErrorKind::NotFound);
        self.catalog.remove(piece);
        self.damaged.insert(piece);
        Ok(None)
    }

    fn upload(&mut self, turn: &Turn, piece: Piece) -> io::Result<()> {
        let file = turn.local.files.read(&piece.name(), 0, usize::MAX);
        let file = match file.and_then(|file| check(piece, &file).map(|()| file)) {
            Ok(file) => file,
            Err(error) => {
                self.unreadable.push(Arc::new((piece, error)));
                return Ok(());
            }
        };
        self.chain(turn).check_name(&*turn.store, piece)?;
        turn.store.put(self.epoch, &piece.name(), &mut &file[..])?;
        self.catalog.insert(piece, file.len() as u64);
        self.since_us.remove(&piece);
        self.damaged.remove(&piece);
        // A damaged piece goes once others stand in for it, or else readers might still come upon it.
        for replaced in
            self.damaged.iter().copied().filter(|&old| self.catalog.covers(old)).collect::<Vec<_>>()
        {
            self.delete(turn, &replaced.name());
            self.damaged.remove(&replaced);
        }
        Ok(())
    }

    /// Uploads the snapshots that lie far from any that the store has, or that none of those leads to.
    fn upload_snapshots(&mut self, turn: &Turn) -> io::Result<()> {
        for &name in &turn.snapshots {
            let number = name.height.number();
            let adds = |remote: &Self| {
                remote.snapshots.iter().rfind(|held| held.height.number() <= number).is_none_or(|held| {
                    let between = Piece::new(Kind::Input, held.height.number() + 1..number + 1);
                    between.end - between.start >= KEEP_EVERY_BLOCKS || !remote.catalog.covers(between)
                })
            };
            if !self.catalog.covers(Piece::new(Kind::Input, number + 1..number + 2)) || !adds(self) {
                continue;
            }
            self.note(turn.store.list(self.epoch, "snapshot", None)?);
            if adds(self) && put_snapshot(&*turn.store, self.epoch, &*turn.local.files, name)? {
                self.snapshots.insert(name);
                self.damaged_snapshots.remove(&name);
            }
        }
        Ok(())
    }
}
