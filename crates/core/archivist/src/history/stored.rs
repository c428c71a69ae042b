//! How far the store's spans stand in for this node's pieces.

use std::sync::Arc;

use tidewater_archive::spans::{Cache, Mark, Reading};
use tidewater_archive::{Kind, Piece, Ranges};
use tidewater_past::Stored;
use tidewater_types::Height;
use tidewater_types::key::shift;

use super::History;
use crate::epochs::Forks;
use crate::spans::SETTLED_MS;

/// Spans that are further behind are still being made of an archive from before there were any.
const MOST_SPANS_BEHIND: u64 = 2;
/// So many times fewer of the newest blocks than a span has stay on the disk. By default that is about 100 s.
const RECENT_PARTS: u64 = 4;

#[derive(Default)]
pub struct StoredPast {
    /// With a span's length in blocks. `None` on a node that has no store, or that keeps everything.
    pub cache: Option<(Arc<Cache>, u64)>,
    /// Nothing before this is missed or fetched.
    pub mark: Mark,
    /// This node has read the spans back up to here.
    pub checked: Mark,
    /// The end of a span in which a reader has met damage.
    pub suspect: Option<Mark>,
    /// The store's copies are damaged, so peers are asked for them.
    pub wanted: Vec<Piece>,
    /// The first block of the fullest archive follower.
    pub archive_from: Option<u64>,
    /// Whether peers read spans that this node does not.
    pub is_elsewhere: bool,
    /// The number of the newest mark whose span the store has lost. Peers may still name it.
    pub lost_until: u64,
    /// Whether fetching more would leave the disk nearly full.
    pub lacks_room: bool,
    /// Whether it is so already, and nothing is fetched.
    pub is_disk_low: bool,
    /// The marks in the data folder.
    pub(super) files: Vec<Mark>,
}

impl StoredPast {
    /// For one reader.
    pub fn open(&self, forks: &Forks) -> Option<Stored> {
        let (cache, span_blocks) = self.cache.clone()?;
        Some(Stored {
            reading: Reading::new(cache, self.mark).on_chain(&forks.tags),
            span_blocks,
            checked: self.checked,
        })
    }
}

impl History {
    /// Takes up the newest mark in the folder that the pieces bear out.
    pub(super) fn recall_mark(&mut self) {
        let is_true = |mark: &Mark| self.archived_header(mark.number()).is_some_and(|it| mark.is_at(&it));
        let marks = self.stored.files.iter().copied().filter(|_| self.stored.cache.is_some());
        self.stored.mark = marks.filter(is_true).max().unwrap_or_default();
    }

    /// A node that keeps everything may have a replica's mark, from a restore. Once it has those blocks, that would only excuse their loss.
    pub fn drop_needless_marks(&mut self) {
        let StoredPast { cache: None, files, .. } = &mut self.stored else { return };
        for mark in files.extract_if(.., |mark| mark.is_covered_by(&self.local.sound)) {
            self.background.remove(&mark.name());
        }
    }

    /// `mark` must be on this node's chain.
    pub fn adopt_mark(&mut self, mark: Mark) {
        if self.stored.cache.is_none() {
            self.stored.is_elsewhere = true;
        } else if mark.number() > self.stored.mark.number() {
            self.set_mark(mark);
        }
    }

    /// The store has lost the spans after `mark`.
    pub fn go_back_to(&mut self, mark: Mark) {
        let stored = &mut self.stored;
        tracing::warn!(from = %stored.mark.height, to = %mark.height, "the store has lost its newest spans");
        (stored.lost_until, stored.checked) =
            (stored.lost_until.max(stored.mark.number()), stored.checked.min(mark));
        (stored.suspect, stored.wanted) = (None, Vec::new());
        self.set_mark(mark);
        self.note_loss();
    }

    fn set_mark(&mut self, mark: Mark) {
        self.stored.mark = mark;
        self.background.put(&mark.name(), Box::new(|_| Ok(())));
        for old in std::mem::replace(&mut self.stored.files, vec![mark]).iter().filter(|&&it| it != mark) {
            self.background.remove(&old.name());
        }
    }

    /// Spans are made oldest first, and only they free the room for more.
    pub fn wants_oldest_first(&self) -> bool {
        self.stored.cache.is_some() && self.limit_bytes.is_none()
    }

    /// Whether it has no room to fetch more just now, and has the blocks of the next spans, which will make some.
    pub fn awaits_spans(&self, newest: u64) -> bool {
        let Some((_, span_blocks)) = self.stored.cache.as_ref().filter(|_| self.stored.lacks_room) else {
            return false;
        };
        let (gaps, mark) = (self.gaps(newest), self.stored.mark);
        let oldest = |kind| gaps.iter().rfind(|gap| gap.kind == kind).map(|gap| gap.start);
        let last = mark.number() + 2 * span_blocks;
        let lacks_fates =
            |from| self.archived_header(last).is_none_or(|it| from % shift(1) + SETTLED_MS < it.time);
        oldest(Kind::Input) > Some(last)
            && oldest(Kind::Records) > Some(last)
            && !oldest(Kind::Fates).is_some_and(lacks_fates)
    }

    /// Forgets a mark that the epoch which begins at `first` has undone.
    pub(super) fn undo_mark(&mut self, first: Height) {
        let height = self.stored.mark.height;
        if height.number() >= first.number() && height.epoch() < first.epoch() {
            self.stored.mark = Mark::default();
            self.note_loss();
        }
    }

    /// The first block or time that this node should hold. It keeps the mark's own block, which vouches for the mark.
    pub(super) fn first_to_hold(&self, kind: Kind) -> u64 {
        let number = self.stored.mark.number().max(1);
        match kind {
            Kind::Fates => self.stored.mark.fates_end,
            Kind::Records => number,
            Kind::Input => self.catalog().covering(Kind::Records, number).map_or(number, |it| it.start),
        }
    }

    /// The operator's limit. Spans make it needless, except while they have yet to reach what was discarded before.
    pub fn limit_bytes(&self) -> Option<u64> {
        let (held, next) = (self.catalog().held(Kind::Input), self.stored.mark.number() + 1);
        let is_far_ahead = |(_, span_blocks): &(_, u64)| {
            held.first().is_some_and(|run| run.start > next)
                && held.last().is_some_and(|run| run.end > next + MOST_SPANS_BEHIND * span_blocks)
        };
        self.limit_bytes.filter(|_| !self.is_partial && self.stored.cache.as_ref().is_none_or(is_far_ahead))
    }

    /// What this node lacks and will not get: it has discarded that, or every peer has denied it.
    pub fn gone(&self, kind: Kind) -> Ranges {
        let denied =
            self.denied.iter().filter(|gap| gap.kind == kind && !self.is_repairing).map(|gap| gap.range());
        let discarded = self.held(kind).first().filter(|_| self.is_full()).map(|first| 0..first.start);
        denied.chain(discarded).filter(|range| !range.is_empty()).collect()
    }

    /// What this node lacks, and has no room to fetch.
    pub fn unfetched(&self, kind: Kind, newest: u64) -> Ranges {
        let gaps = if self.stored.is_disk_low { self.gaps(newest) } else { Vec::new() };
        gaps.into_iter().filter(|gap| gap.kind == kind).map(Piece::range).collect()
    }

    pub fn on_disk(&self, kind: Kind) -> Ranges {
        self.local.sound.held(kind) | self.local.damaged.held(kind)
    }

    /// The first block and the first fate that stay while there is room, so that a retry does not need the store. `None`
    /// if that block cannot be read just now.
    fn start_of_recent_past(&self, newest: u64) -> Option<(u64, u64)> {
        let StoredPast { cache, mark, lacks_room, .. } = &self.stored;
        let kept =
            cache.as_ref().filter(|_| !lacks_room).map_or(0, |(_, span_blocks)| span_blocks / RECENT_PARTS);
        let number = newest.saturating_sub(kept).min(mark.number());
        let is_held = number < mark.number() && self.archive().numbers().contains(&number);
        let header = if is_held { Some(self.archived_header(number)?) } else { None };
        let shifted = mark.fates_end - mark.fates_end % shift(1);
        Some((number, header.map_or(u64::MAX, |it| shifted + it.time.saturating_sub(SETTLED_MS))))
    }

    /// Removes the pieces that lie within what is `confirmed` to be in the store. It keeps the blocks after the number
    /// `restart`, and all while a gap may need a replay. No replay gets past a gap in the input, whose filling may need the room.
    pub fn release(&mut self, confirmed: &[Ranges; 3], restart: u64, newest: u64) {
        if self
            .gaps(newest)
            .iter()
            .find(|gap| !self.denied.contains(gap))
            .is_some_and(|it| it.kind != Kind::Input)
        {
            return;
        }
        let Some((blocks_end, fates_end)) = self.start_of_recent_past(newest) else { return };
        // Records rest on their input.
        for kind in [Kind::Fates, Kind::Records, Kind::Input] {
            let end = if kind == Kind::Fates { fates_end } else { blocks_end.min(restart + 1) };
            let may_go = |piece: &Piece| {
                piece.end <= end
                    && confirmed[kind as usize].gaps(&piece.range()).next().is_none()
                    && !(kind == Kind::Input && self.catalog().held(Kind::Records).overlaps(&piece.range()))
            };
            let Some(last) = confirmed[kind as usize].last() else { continue };
            let pieces = [&self.local.sound, &self.local.damaged]
                .map(|it| it.reaching_into(Piece::new(kind, 0..last.end)));
            for piece in
                pieces.into_iter().flatten().map(|(piece, _)| piece).filter(may_go).collect::<Vec<_>>()
            {
                self.local.sound.remove(piece);
                self.local.damaged.remove(piece);
                self.remove(piece);
            }
        }
    }

    /// Whether this block's input is absent by design.
    pub fn has_shed(&self, number: u64) -> bool {
        let is_before_all = self.catalog().held(Kind::Input).first().is_some_and(|run| number < run.start);
        is_before_all && (self.is_full() || number <= self.stored.checked.number())
    }
}
