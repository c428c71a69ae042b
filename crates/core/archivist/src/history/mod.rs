//! The past: every block, its input, and the outcomes of keys that the engine has forgotten.
//!
//! | module | job |
//! |---|---|
//! | `writer`, `run` | from memory into the archive |
//! | `tail` | onto the disk meanwhile |
//! | `local` | which pieces are on the disk, and which are damaged |
//! | `stored` | which the store stands in for |
//! | `unindexed` | what the index has yet to read |
//! | `view` | reading, on another thread |
//!
//! | when | what happens |
//! |---|---|
//! | A burst | Pieces stand still, for a second at most |
//! | No block comes for a second | All that is in memory becomes pieces |
//! | 512 MiB wait in memory | The venue admits less, if that is so on four replicas |
//! | 1 GiB waits in memory | The oldest records and fates are left out. They are fetched or replayed once 10 s have passed without that |
//! | 1 GiB of input waits | This executor waits for its disk, and gateways move to another |
//! | The disk takes no input for 10 s | The node is not ready, and waits so once 128 MiB are in memory |
//! | A node jumped by a snapshot, or lost its disk | It trades at once, and fetches what it lacks: from its peers, then from the store, then by replay |
//! | A piece is damaged | Likewise. Each read is checked, and so are all pieces in turn, at up to 8 MB/s |
//! | A read fails for a cause that may pass | The reader is told `unavailable`, and the piece stays |
//! | A file is of a history that an epoch undid | It is found at the start, and renamed to `undone-NAME` |
//! | A piece is of an unknown version | The node stops, and the piece stays |
//! | An old snapshot is damaged | One is checked every 30 s. The genesis is made again, and any other gives way to a peer's nearest before it |
//!
//! A look-up says "never ran" only when the node holds every key that was created at that time.

mod item;
mod local;
mod run;
mod stored;
mod tail;
mod unindexed;
mod view;
mod writer;

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use tidewater_archive::spans::Mark;
use tidewater_archive::{Archive, Catalog, Fault, Kind, Piece, Ranges, UnknownLayout, cut};
use tidewater_runner::Sealed;
use tidewater_types::block::BlockHeader;
use tidewater_types::disk::{Disk, Ticket};
use tidewater_types::machine::{Halt, Status};
use tidewater_types::query::QueryError;
use tidewater_types::{Height, Micros};

pub use self::item::Item;
use self::local::LocalPieces;
pub use self::run::Run;
use self::stored::StoredPast;
use self::unindexed::Unindexed;
pub use self::view::View;
pub use self::writer::Backlog;
use self::writer::Writer;
use crate::epochs::Forks;
use crate::watched::Watched;

/// Further reports are dropped, and made again by the next reader.
const MOST_DAMAGE_REPORTS: usize = 64;
/// How far the archive may outgrow the operator's limit while it waits for the index, which may be stuck.
const MOST_BYTES_HELD_FOR_INDEX: u64 = 32_000_000;

pub type FailedRead = (Piece, io::Error);

pub struct History {
    pub writer: Writer,
    pub unindexed: Unindexed,
    local: LocalPieces,
    pub stored: StoredPast,
    /// Of the newest block's chain.
    pub forks: Forks,
    /// Until the [survey](crate::survey) has ended.
    pub is_partial: bool,
    /// For all that may wait: records, fates, repairs and checks.
    pub background: Box<dyn Disk>,
    limit_bytes: Option<u64>,
    /// No block from this number on is discarded.
    pub kept_from: u64,
    /// A restart would file later blocks again, so they wait for the index.
    pub index_written: Option<u64>,
    /// The last block of a piece that waits so, or 0.
    pub awaited_of_index: u64,
    has_discarded: bool,
    damage: (SyncSender<FailedRead>, Receiver<FailedRead>),
    /// Why the node must stop, once it has met a piece of another release.
    refusal: Option<String>,
    damaged_total: u64,
    /// The damaged pieces that the disk would not give. That may pass.
    unread: VecDeque<Piece>,
    searched: Arc<view::Searched>,
    /// Whether what is lacking may yet be fetched or made again.
    pub is_repairing: bool,
    /// The same, apart from the records that were left out under load, which are always made again.
    pub is_fetching: bool,
    /// Whether a peer that has yet to say so may have some of it.
    pub may_get_more: bool,
    /// The gaps that every peer denied in the last round of repairs.
    pub denied: Vec<Piece>,
    /// Where the fates end of the last snapshot that the engine was loaded from. Later ones are pushed here.
    pub loaded_fates_end: u64,
    /// The last round of repairs looked for the fates below this.
    pub fates_sought_below: u64,
    /// Since this was last cleared.
    pub has_new_loss: bool,
    pub losses: u64,
}

impl History {
    pub fn open(
        disk: &dyn Disk,
        listing: &[(String, u64)],
        limit_mb: Option<u64>,
        loaded_fates_end: u64,
        forks: Forks,
    ) -> Self {
        Self {
            forks,
            writer: Writer::new(disk),
            unindexed: Unindexed::default(),
            local: LocalPieces { sound: Catalog::of(listing), damaged: Catalog::default() },
            stored: StoredPast {
                files: listing.iter().filter_map(|(name, _)| Mark::parse(name)).collect(),
                ..StoredPast::default()
            },
            is_partial: true,
            background: disk.background_queue(),
            limit_bytes: limit_mb.map(|mb| mb.saturating_mul(1_000_000)),
            damage: sync_channel(MOST_DAMAGE_REPORTS),
            kept_from: u64::MAX,
            index_written: None,
            awaited_of_index: 0,
            has_discarded: false,
            may_get_more: true,
            denied: Vec::new(),
            refusal: None,
            damaged_total: 0,
            unread: VecDeque::new(),
            searched: Arc::default(),
            is_repairing: true,
            is_fetching: true,
            loaded_fates_end,
            fates_sought_below: 0,
            has_new_loss: false,
            losses: 0,
        }
    }

    /// Takes the catalog of the whole folder, and adds what has been stored since it was made, if that `is_true`.
    pub fn count_all(&mut self, mut catalog: Catalog, is_true: impl Fn(Piece) -> bool) {
        for kind in Kind::ALL {
            self.local.damaged.pieces(kind).for_each(|(piece, _)| catalog.remove(piece));
            let sound = self.local.sound.pieces(kind).filter(|&(piece, _)| is_true(piece));
            sound.for_each(|(piece, bytes)| _ = catalog.insert(piece, bytes));
        }
        (self.local.sound, self.is_partial) = (catalog, false);
        self.recall_mark();
    }

    pub fn catalog(&self) -> &Catalog {
        &self.local.sound
    }

    pub fn archive(&self) -> Archive {
        Archive { files: self.background.files(), catalog: self.local.sound.clone() }
    }

    pub fn view(&self, newest: BlockHeader) -> View {
        let first_kept = self.local.sound.held(Kind::Fates).first().filter(|_| self.is_full());
        View {
            fates_sought_below: self
                .fates_sought_below
                .max(first_kept.map_or(0, |first| first.start))
                .max(self.stored.mark.fates_end),
            newest,
            stored: self.stored.open(&self.forks),
            is_stored_elsewhere: self.stored.is_elsewhere,
            awaits_unread: true,
            sound: self.archive(),
            damaged: Archive { files: self.background.files(), catalog: self.local.damaged.clone() },
            unwritten: self.writer.runs().cloned().collect(),
            unindexed: self.unindexed.blocks.clone(),
            lacking: if self.is_repairing || self.writer.has_given_up {
                QueryError::Unavailable
            } else {
                QueryError::TooOld
            },
            damage: self.damage.0.clone(),
            searched: self.searched.clone(),
        }
    }

    pub fn push(&mut self, disk: &mut dyn Disk, sealed: Sealed, now_us: Micros) {
        // An epoch that an earlier release began gets its tag at the upgrade.
        let history = sealed.replay.anchor.epoch_tag();
        if history.tag != 0 && !self.forks.tags.contains(&history) {
            self.forks.tags.push(history);
        }
        self.unindexed.push(sealed.block.clone());
        self.writer.push(disk, &self.local.sound, sealed, now_us);
    }

    /// Call once what could be read of the last run's `tail` is a piece.
    pub fn inherit_tail(&mut self, tail: &[Piece]) {
        self.writer.tail.inherit(tail, &self.local.sound);
    }

    /// See [`Writer::save_tail`].
    pub fn save_tail(&mut self, wait_us: Micros, now_us: Micros) -> io::Result<Micros> {
        self.writer.save_tail(&self.local.sound, wait_us, now_us)
    }

    /// The header of a block that the pieces hold. It blocks.
    pub fn archived_header(&self, number: u64) -> Option<BlockHeader> {
        self.archive().any_header(number).ok().flatten()
    }

    /// Queues the input that is only in memory. This must come before each snapshot, which waits for `disk`.
    pub fn flush(&mut self, disk: &mut dyn Disk) {
        self.writer.cut(disk, &self.local.sound);
    }

    /// Stores a piece from elsewhere.
    pub fn adopt_file(&mut self, piece: Piece, file: Vec<u8>) {
        self.writer.derived.start_file(&mut *self.background, piece, file);
    }

    /// Counts a piece that is on the disk.
    pub fn note_stored(&mut self, piece: Piece, bytes: u64) {
        for spare in self.local.add(piece, bytes) {
            self.remove(spare);
        }
    }

    /// Call at the first block of an epoch, before it is pushed. A forced start may have undone blocks that are
    /// archived here. They go, with the fates from `retired_until` on, before `disk` takes any of the new epoch.
    ///
    /// If a read fails it does nothing and returns false, unless this `is_last` attempt must do without that.
    pub fn begin_epoch(
        &mut self,
        disk: &mut dyn Disk,
        first: Height,
        retired_until: u64,
        is_last: bool,
    ) -> io::Result<bool> {
        let (files, end) = (Watched::new(disk.files()), first.number());
        let archive = Archive { files: files.clone(), catalog: self.local.sound.clone() };
        let later = [Kind::Input, Kind::Records]
            .into_iter()
            .flat_map(|kind| archive.catalog.reaching_into(Piece::new(kind, end..u64::MAX)));
        // A damaged piece shows nothing, so the next is asked.
        let numbers = BTreeSet::from_iter(later.map(|(piece, _)| piece.start.max(end)));
        let next = numbers.into_iter().find_map(|number| archive.any_header(number).ok().flatten());
        let mut undone = Vec::new();
        if next.is_some_and(|header| header.height.epoch() < first.epoch()) {
            undone.extend(disk.list()?.into_iter().filter_map(|(name, _)| Piece::parse(&name)));
            undone.retain(|piece| piece.end > if piece.kind == Kind::Fates { retired_until } else { end });
        }
        let across = undone.iter().filter(|piece| piece.kind != Kind::Fates && piece.start < end);
        let starts = Vec::from_iter(across.filter_map(|&piece| cut(&*files, piece, end).ok()));
        if files.has_failed() && !is_last {
            return Ok(false);
        }

        self.undo_mark(first);
        self.writer.tail.undo_from(end);
        starts.into_iter().for_each(|(piece, file)| self.writer.input.start_file(disk, piece, file));
        if !undone.is_empty() {
            tracing::warn!(%first, "removing the archived blocks that the new epoch has undone");
            self.note_loss();
        }
        for piece in undone {
            self.local.sound.remove(piece);
            self.local.damaged.remove(piece);
            disk.remove(&piece.name());
        }
        Ok(true)
    }

    /// Stores the records and fates that a replay has made again.
    pub fn adopt_run(&mut self, run: Run) {
        self.writer.write_derived(&mut *self.background, &self.local.sound, run);
    }

    /// The node has just come to lack something.
    pub fn note_loss(&mut self) {
        (self.is_repairing, self.has_new_loss) = (true, true);
        self.is_fetching = true;
        self.losses += 1;
    }

    pub fn note_failed_read(&mut self, (piece, error): FailedRead) {
        match Fault::of(&error) {
            Fault::Passing => {
                tracing::warn!(%piece, %error, "a piece of the archive cannot be read just now")
            }
            Fault::OtherVersion => {
                let advice = "Start the release that wrote it. If none did, it is damaged: remove it";
                self.refusal = Some(format!("{piece} cannot be read: {error}. {advice}"));
            }
            Fault::Damaged | Fault::Lost if self.local.note_damage(piece) => {
                tracing::warn!(%piece, %error, "a piece of the archive is damaged");
                self.unread.extend((Fault::of(&error) == Fault::Lost).then_some(piece));
                if let Ok(UnknownLayout(file)) = error.downcast() {
                    self.keep_copy(piece, file);
                }
                self.damaged_total += 1;
                self.note_loss();
                if self.local.take_if_spare(piece) {
                    self.remove(piece);
                }
            }
            Fault::Damaged | Fault::Lost => {}
        }
    }

    /// The next of the pieces that could not be read, and that nothing has replaced.
    pub fn next_unread(&mut self) -> Option<Piece> {
        self.unread.retain(|&piece| self.local.damaged.contains(piece));
        self.unread.pop_front().inspect(|&piece| self.unread.push_back(piece))
    }

    /// All of that piece has been read, and is sound.
    pub fn note_sound(&mut self, piece: Piece, bytes: u64) {
        if self.unread.contains(&piece) && self.local.damaged.contains(piece) {
            self.note_stored(piece, bytes);
        }
    }

    /// Notes finished writes, and starts those that are due. While `is_surging`, none starts and all stand still.
    pub fn poll(&mut self, disk: &mut dyn Disk, completed: Ticket, is_surging: bool) -> Result<(), Halt> {
        disk.hold(is_surging);
        self.background.hold(is_surging);
        let done = self.background.completed()?;
        while let Some((piece, bytes)) =
            self.writer.input.next_done(completed).or_else(|| self.writer.derived.next_done(done))
        {
            self.note_stored(piece, bytes);
        }
        self.writer.settle_derived(done, &mut *self.background);
        if !is_surging {
            self.writer.settle_input(completed, &mut *self.background, &self.local.sound);
            if self.writer.is_due() {
                self.flush(disk);
            }
        }
        while let Ok(failed) = self.damage.1.try_recv() {
            self.note_failed_read(failed);
        }
        self.refusal.take().map_or(Ok(()), |cause| Err(Halt::Unsafe(cause)))
    }

    /// Nothing proves that no later release wrote it, so its bytes outlive its replacement, which is on the same queue.
    fn keep_copy(&mut self, piece: Piece, file: Vec<u8>) {
        self.background.put(&format!("unknown-{piece}"), Box::new(move |copy| copy.write_all(&file)));
    }

    fn remove(&mut self, piece: Piece) {
        // The removal could land after a write of the same name, and the piece would be listed but gone.
        if !self.writer.input.contains(piece) && !self.writer.derived.contains(piece) {
            self.background.remove(&piece.name());
        }
    }

    /// Obeys the operator's limit, if there is one, with the pieces that `may_go`.
    pub fn discard(&mut self, mut may_go: impl FnMut(Piece) -> bool) {
        self.awaited_of_index = 0;
        let Some(limit) = self.limit_bytes() else { return };
        loop {
            let may_wait = self.local.bytes() <= limit.saturating_add(MOST_BYTES_HELD_FOR_INDEX);
            let may_go = |piece: Piece| {
                let (has_blocks, last) = (piece.kind != Kind::Fates, piece.end.saturating_sub(1));
                if has_blocks && may_wait && self.index_written.is_some_and(|written| written < last) {
                    self.awaited_of_index = last;
                    return false;
                }
                (!has_blocks || last < self.kept_from) && may_go(piece)
            };
            let Some(piece) = self.local.next_to_discard(limit, may_go) else { return };
            self.has_discarded = true;
            self.remove(piece);
        }
    }

    /// Whether the operator's limit leaves no room for anything older than what is here.
    pub fn is_full(&self) -> bool {
        self.limit_bytes().is_some_and(|limit| self.has_discarded || self.local.bytes() >= limit - limit / 10)
    }

    /// The number of the newest block up to `last` whose input is not on the disk, or 0. What the operator's limit
    /// has discarded does not count.
    pub fn newest_unarchived(&self, last: u64) -> u64 {
        let held = self.local.sound.held(Kind::Input);
        let lacking = held.get(&last).map_or(last, |run| run.start - 1);
        let is_discarded = self.is_full() && held.first().is_none_or(|first| lacking < first.start);
        if is_discarded || lacking <= self.stored.mark.number() { 0 } else { lacking }
    }

    /// The ranges that are neither on the disk nor on their way there, newest first in each kind. `newest` is
    /// the number of the newest block.
    pub fn gaps(&self, newest: u64) -> Vec<Piece> {
        let mut gaps = Vec::new();
        for kind in Kind::IN_ORDER_OF_WRITING {
            let held = self.held(kind);
            let end = match kind {
                Kind::Fates => held.last().map_or(0, |last| last.end).max(self.loaded_fates_end),
                Kind::Input | Kind::Records => newest + 1,
            };
            let kept_from = if self.is_full() { held.first().map_or(end, |first| first.start) } else { 0 };
            let start = self.first_to_hold(kind).max(kept_from);
            let first = gaps.len();
            gaps.extend(held.gaps(&(start..end.max(start))).map(|gap| Piece::new(kind, gap)));
            gaps[first..].reverse();
        }
        gaps
    }

    /// What is stored, or about to be.
    pub fn held(&self, kind: Kind) -> Ranges {
        let mut held = self.local.sound.held(kind).clone();
        let coming = self.writer.runs().filter_map(|run| run.piece(kind));
        held.extend(coming.filter(|piece| piece.start < piece.end).map(Piece::range));
        held
    }

    pub fn describe(&self, newest: u64, status: &mut Status) {
        if self.writer.is_hung {
            status.waiting_for = Some("its archive's disk, whose writes hang".to_owned());
        }
        let gaps = self.gaps(newest);
        for kind in Kind::ALL {
            let label = [("kind", kind.name())];
            status.add("history_bytes", &label, self.local.sound.bytes(kind) as f64);
            status.add("archive_gaps", &label, gaps.iter().filter(|gap| gap.kind == kind).count() as f64);
        }
        let oldest = self.held(Kind::Records).first().map_or(newest + 1, |first| first.start);
        status.add("archive_oldest_block", &[], oldest as f64);
        status.add("archive_stored_block", &[], self.stored.mark.number() as f64);
        // Records can be made again from the input, and most cannot be read without it.
        let unbroken = self.held(Kind::Input).get(&newest).map_or(newest + 1, |run| run.start);
        status.add("archive_whole_from_block", &[], unbroken.max(oldest) as f64);
        let awaits_input =
            (self.is_repairing || self.may_get_more) && gaps.iter().any(|gap| gap.kind == Kind::Input);
        status.add("archive_awaits_input", &[], f64::from(u8::from(awaits_input)));
        let is_fetching = awaits_input || (self.is_fetching || self.may_get_more) && !gaps.is_empty();
        status.add("archive_fetching", &[], f64::from(u8::from(is_fetching)));
        let damaged: usize = Kind::ALL.map(|kind| self.local.damaged.pieces(kind).count()).iter().sum();
        let waiting_ms =
            self.writer.unarchived().filter_map(|run| run.replays.front().zip(run.replays.back()));
        let waiting_ms: u64 = waiting_ms.map(|(a, b)| b.header.time.saturating_sub(a.header.time)).sum();
        status.add("archive_lag_seconds", &[], waiting_ms as f64 / 1e3);
        status.add("archive_backlog_bytes", &[], self.writer.bytes() as f64);
        status.add("archive_deferred_blocks_total", &[], self.writer.given_up as f64);
        status.add("archive_damaged_pieces", &[], damaged as f64);
        status.add("archive_damage_found_total", &[], self.damaged_total as f64);
    }
}
