//! Finds blocks by time. Times rise only within a *run*: the blocks from one set-back of the clock to the next.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_archive::spans::{Span, Unread};
use tidewater_types::UnixMillis;
use tidewater_types::block::BlockHeader;
use tidewater_types::query::past::Row;

use crate::lists::{EVERYWHERE, List, Lists, Spot, spot};

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Clock {
    /// Where each run but the first begins, and its first time. Blocks that were passed over just before are in it.
    set_backs: Vec<(u64, UnixMillis)>,
    /// For each stretch of blocks that were passed over, the earliest and the latest time that they may have.
    lost: Vec<(UnixMillis, UnixMillis)>,
    /// The newest block that was filed.
    newest: Option<Row<()>>,
}

pub struct Run {
    numbers: Range<u64>,
    /// The time of the set-back that ended it.
    pub set_back_to: Option<UnixMillis>,
}

impl Clock {
    pub fn add(&mut self, lists: &mut Lists, block: &Row<()>) {
        let before = self.newest.replace(*block);
        let (next, time) = before.map_or((1, 0), |before| (before.cursor.height.number() + 1, before.time));
        let is_set_back = block.time < time;
        if is_set_back {
            self.set_backs.push((next, block.time));
        }
        if next < block.cursor.height.number() {
            self.lost.push((time.min(block.time), time.max(block.time)));
        }
        lists.push(List::Clock, spot(block.cursor), block);
    }

    /// Counts as lost what `other` has lost too.
    pub fn lose(&mut self, other: &Self) {
        self.lost.extend(&other.lost);
    }

    pub fn set_backs(&self) -> u16 {
        u16::try_from(self.set_backs.len()).unwrap_or(u16::MAX)
    }

    /// The number at which the newest run begins.
    pub fn run_start(&self) -> u64 {
        self.set_backs.last().map_or(1, |&(number, _)| number)
    }

    /// Whether the clock may have been set back in a block that has yet to be filed. That begins an epoch.
    pub fn may_fall_by(&self, newest: BlockHeader) -> bool {
        self.newest
            .is_some_and(|it| it.cursor.height.epoch() != newest.height.epoch() || it.time > newest.time)
    }

    /// All runs up to block `last`, oldest first.
    pub fn runs(&self, last: u64) -> impl Iterator<Item = Run> {
        let starts = [1].into_iter().chain(self.set_backs.iter().map(|&(number, _)| number));
        let ends =
            self.set_backs.iter().map(|&(number, time)| (number, Some(time))).chain([(last + 1, None)]);
        starts.zip(ends).map(|(start, (end, set_back_to))| Run { numbers: start..end, set_back_to })
    }

    /// Whether a stretch of lost blocks reaches into these times.
    pub fn has_lost(&self, since: UnixMillis, until: Option<UnixMillis>) -> bool {
        self.lost.iter().any(|&(first, last)| since <= last && until.is_none_or(|until| first < until))
    }
}

impl Run {
    /// Its blocks that were sealed within these times.
    pub fn within(
        &self,
        lists: &Lists,
        since: Option<UnixMillis>,
        until: Option<UnixMillis>,
    ) -> io::Result<Range<Spot>> {
        let start = since.map_or(Ok(self.numbers.start), |time| self.number_at(lists, time))?;
        let end = until.map_or(Ok(self.numbers.end), |time| self.number_at(lists, time))?;
        Ok((start, 0)..(end, 0))
    }

    /// Bounds for [`Self::number_at`] that leave at most one of the object store's spans to be read.
    fn narrowed(&self, lists: &Lists, time: UnixMillis) -> io::Result<Range<u64>> {
        let (Range { start, end }, local) = (self.numbers.clone(), lists.store.local_from());
        let Some(stored) = lists.store.stored.as_ref().filter(|_| start < local) else {
            return Ok(start..end);
        };
        if local < end && block_from(lists, local)?.is_some_and(|block| block.time < time) {
            return Ok(local + 1..end);
        } else if stored.reading.mark.number() + 1 < local {
            return Err(Unread.into());
        }
        let is_reached =
            |span: &Span| span.numbers().end >= end || span.numbers().end > start && span.time >= time;
        let numbers = stored.reading.first_span(is_reached)?.map_or(local..end, |span| span.numbers());
        Ok(numbers.start.clamp(start, end)..numbers.end.min(end))
    }

    /// The number after its last block that was sealed before `time`.
    fn number_at(&self, lists: &Lists, time: UnixMillis) -> io::Result<u64> {
        let Range { start: mut low, end: mut high } = self.narrowed(lists, time)?;
        while low < high {
            let middle = low.midpoint(high);
            match block_from(lists, middle)? {
                Some(block) if block.time < time => low = block.cursor.height.number() + 1,
                _ => high = middle,
            }
        }
        Ok(low)
    }
}

/// The height and time of the first block that is filed, from this number on.
pub fn block_from(lists: &Lists, number: u64) -> io::Result<Option<Row<()>>> {
    Ok(lists.rows(List::Clock, &((number, 0)..EVERYWHERE.end), false, 1)?.pop())
}
