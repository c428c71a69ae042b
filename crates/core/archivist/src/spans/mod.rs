//! Hands the past over to the store's [spans](tidewater_archive::spans), so that this node's disk stays flat.
//!
//! 1. Once a span is over, one node **makes** it: it reads the store's pieces, checks their chain of hashes, indexes them and
//!    writes the manifest. That is the node which made the last one. Another takes over once the span is its rank in spans overdue.
//! 2. Every node **adopts** it, when it finds the manifest that its own header names or hears of it from a peer. From then on it
//!    does not miss those blocks.
//! 3. Every node **reads back** the part of it that is on its own disk, and only then removes that. If any is damaged, it makes
//!    the span again. So does a node whose reader finds damage.
//! 4. Nodes take turns to **scrub** an old span with each new one, so that damage is found while it can be mended.
//!
//! If the store loses the newest spans, a node goes back to the last that is left. It then misses the later blocks again, and fetches
//! them. What nobody has is gone, until it turns up in the store.
//!
//! An archive of an earlier release goes the same way from its first block, and a kill loses one span's work at most.

mod losses;
mod making;
mod mending;
mod remaking;
mod sources;
mod spill;
mod turn;

use std::sync::Arc;

use tidewater_archive::spans::{Cache, Mark};
use tidewater_archive::{Kind, Ranges, Store};
use tidewater_types::disk::Disk;
use tidewater_types::machine::Status;
use tidewater_types::{Height, Micros};

pub use self::turn::SETTLED_MS;
use self::turn::{Outcome, Turn};
use crate::history::History;
use crate::repair::Mirror;
use crate::snapshot::Snapshots;
use crate::task::{Pending, finished};

/// Or as long as the last turn took, if that failed.
const REST_US: Micros = 500_000;
const WARN_EVERY_US: Micros = 30_000_000;

pub struct Keeper {
    store: Arc<dyn Store>,
    cache: Arc<Cache>,
    queue: Box<dyn Disk>,
    span_blocks: u64,
    rank: u64,
    has_made_the_last: bool,
    /// The newest block's number when this node began to wait for the next span.
    waiting_since: Option<u64>,
    /// What has been read back, and the part of that which the spans hold.
    examined: [Ranges; 3],
    confirmed: [Ranges; 3],
    turn: Option<Pending<Outcome>>,
    /// When the turn began, or the next may.
    turn_us: Micros,
    warn_us: Micros,
    has_failed: bool,
    /// The span that waits for a peer's pieces, and when to look whether another node has mended it.
    unmended: Option<(Mark, Micros)>,
    again_from: Option<u64>,
    made_total: u64,
}

impl Keeper {
    pub fn new(
        store: Arc<dyn Store>,
        cache: Arc<Cache>,
        queue: Box<dyn Disk>,
        span_blocks: u64,
        rank: u64,
    ) -> Self {
        Self {
            store,
            cache,
            queue,
            span_blocks,
            rank,
            has_made_the_last: false,
            waiting_since: None,
            examined: Default::default(),
            confirmed: Default::default(),
            turn: None,
            turn_us: 0,
            warn_us: 0,
            has_failed: false,
            unmended: None,
            again_from: None,
            made_total: 0,
        }
    }

    pub fn poll(
        &mut self,
        history: &mut History,
        snapshots: &Snapshots,
        mirror: &mut Mirror,
        newest: Height,
        now_us: Micros,
    ) {
        if let Some(outcome) = finished(&mut self.turn) {
            mirror.troubles.damaged_files += outcome.mended;
            mirror.troubles.failed_deletes += outcome.failed_deletes;
            mirror.intruded = outcome.intruded.or(mirror.intruded);
            self.collect(outcome, history, now_us);
        }
        let mark = history.stored.mark;
        // After a restart, a forced start may yet undo the blocks that have not run again.
        if self.turn.is_some() || now_us < self.turn_us || mark.number() > newest.number() {
            return;
        }
        let snapshots = snapshots.names();
        // A start may have to fall back on this one.
        let restart = snapshots.iter().rev().nth(1).map_or(0, |name| name.height.number());
        history.release(&self.confirmed, restart, newest.number());

        let unread = Kind::ALL.map(|kind| {
            let unexamined = self.examined[kind as usize].gaps(&(0..mark.end(kind))).collect();
            &history.on_disk(kind) & &unexamined
        });
        let overdue = self.unmended.filter(|&(_, due_us)| now_us >= due_us);
        history.stored.suspect = history.stored.suspect.or(overdue.map(|(span, _)| span));
        let next_end = (mark.number() + 1).next_multiple_of(self.span_blocks);
        let has_unread = unread.iter().any(|ranges| !ranges.is_empty());
        let again_from = self.again_from.take().filter(|&number| number <= mark.number());
        if !has_unread
            && again_from.is_none()
            && next_end > newest.number()
            && history.stored.suspect.is_none()
        {
            self.turn_us = now_us + REST_US;
            return;
        }
        let since = next_end.max(*self.waiting_since.get_or_insert(newest.number()));
        let turn = Turn {
            store: self.store.clone(),
            cache: self.cache.clone(),
            folder: mirror.folder(),
            local: history.archive(),
            forks: history.forks.clone(),
            snapshots,
            gone: Kind::ALL.map(|kind| history.gone(kind)),
            archive_from: history.stored.archive_from,
            span_blocks: self.span_blocks,
            rank: self.rank,
            mark,
            newest,
            may_make: self.has_made_the_last || newest.number() >= since + self.rank * self.span_blocks,
            unread,
            checked: history.stored.checked,
            suspect: history.stored.suspect.take().into(),
            failed_deletes: 0.into(),
            lacked: None.into(),
            again_from,
            lost_until: history.stored.lost_until,
            unfetched: Kind::ALL.map(|kind| history.unfetched(kind, newest.number())),
        };
        (self.turn, self.turn_us) = (Some(Pending::start(&mut *self.queue, move || turn.run())), now_us);
    }

    fn collect(&mut self, outcome: Outcome, history: &mut History, now_us: Micros) {
        let rest_us = match outcome.failure {
            Some(_) => REST_US.max(now_us - self.turn_us),
            None if outcome.next.is_some() || outcome.checked.is_some() => 0,
            None => REST_US,
        };
        (self.turn_us, self.has_failed) = (now_us + rest_us, outcome.failure.is_some());
        if let Some(error) = outcome.failure {
            // Nobody else could have made the span while the store was down.
            self.waiting_since.take_if(|_| outcome.is_store_down);
            if now_us >= self.warn_us {
                self.warn_us = now_us + WARN_EVERY_US;
                tracing::warn!(%error, "the past cannot be handed over to the store, so this disk grows");
            }
        }
        if let Some((mark, is_own)) = outcome.next {
            history.adopt_mark(mark);
            (self.has_made_the_last, self.waiting_since) = (is_own, None);
            self.made_total += u64::from(is_own);
        }
        if let Some(span) = outcome.looked_at
            && (!outcome.wanted.is_empty() || self.unmended.is_some_and(|(unmended, _)| unmended == span))
        {
            self.unmended = (!outcome.wanted.is_empty()).then_some((span, now_us + WARN_EVERY_US));
            history.stored.wanted.clone_from(&outcome.wanted);
        }
        if let Some(checked) = outcome.checked {
            history.stored.checked = history.stored.checked.max(checked.until);
            self.examined.iter_mut().zip(checked.examined).for_each(|(all, new)| all.extend(new));
            self.confirmed.iter_mut().zip(checked.confirmed).for_each(|(all, new)| all.extend(new));
        }
        self.again_from = outcome.again_from;
        if let Some(mark) = outcome.back_to {
            history.go_back_to(mark);
            (self.examined, self.confirmed, self.unmended) = Default::default();
        }
        // Each is then read back when it comes, which mends the span.
        for piece in outcome.wanted {
            [&mut self.examined, &mut self.confirmed]
                .into_iter()
                .for_each(|it| it[piece.kind as usize].remove(piece.range()));
        }
        self.has_failed |= !history.stored.wanted.is_empty();
    }

    pub fn describe(&self, status: &mut Status) {
        status.add("archive_store_failing", &[], f64::from(u8::from(self.has_failed)));
        status.add("archive_spans_made_total", &[], self.made_total as f64);
        status.add("archive_cache_bytes", &[], self.cache.bytes() as f64);
    }
}
