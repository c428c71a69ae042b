//! The index in the object store's [spans](tidewater_archive::spans).
//!
//! A span has the same lists as a node's own store, and the progress as of its last block. So the maker of the next
//! span, and a node with an empty disk, both go on from there.

use std::io;
use std::ops::Range;

use borsh::BorshDeserialize;
use tidewater_archive::Ranges;
use tidewater_archive::spans::{Entry, Mark, Reading, RowsWriter, Scratch, Sorter, Unread};
use tidewater_types::block::Block;
use tidewater_types::query::market::Trade;
use tidewater_types::query::past::{PastFill, Row};
use tidewater_types::{AccountId, Height, MarketId};

use crate::activity::Doing;
use crate::endings::shorten;
use crate::index::{FLUSH_BYTES, Progress};
use crate::lists::{List, ListId};
use crate::older::extend;
use crate::packed::Group;
use crate::volumes::progress_in;
use crate::{Index, Memory, StoreKey};

/// A list's chunks are joined up to this size, which saves their keys.
const JOINED_BYTES: usize = 8 << 10;

#[derive(Clone)]
pub struct Stored {
    pub reading: Reading,
    pub span_blocks: u64,
    /// This node has read the spans back up to here.
    pub checked: Mark,
}

impl Index {
    /// The number of the block from which all its rows are on this node.
    pub fn local_from(&self) -> u64 {
        self.lists.store.local_from()
    }

    /// Lets the spans stand in for its own rows, and skips the blocks that they have. Call it after [`Self::advance`].
    pub fn give_way(&mut self, newest: Height) {
        let Some(Stored { reading, checked, .. }) = self.lists.store.stored.clone() else { return };
        let is_behind = (self.last() + 1..=newest.number()).contains(&reading.mark.number());
        let mark = if is_behind { reading.mark } else { checked };
        if self.compared >= mark.number() {
            return;
        }
        self.write_through(mark.number() + 1);
        // Only then does a restart find its progress without the object store.
        let has_gone_on = self.written() > mark.number() && self.lists.store.begins_at(mark.number() + 1);
        if self.flushed.is_some() && (is_behind || has_gone_on) {
            let result = self.give_way_to(&reading, mark);
            _ = self.unless_damaged(result);
        }
    }

    /// Spans that were made anew, after a store was lost, lack rows that this index has left to them. No page reads any span
    /// until it can say so.
    pub(crate) fn review_spans(&mut self) {
        let gaps: Ranges = self.lists.store.gaps().collect();
        let Some(Stored { reading, .. }) = &mut self.lists.store.stored else { return };
        if gaps.is_empty() || reading.mark == self.reviewed {
            return;
        }
        let Ok(theirs) = progress_at(reading, reading.mark) else {
            reading.mark = Mark::default();
            return;
        };
        let [own, lacking]: [Ranges; 2] =
            [&self.progress, &theirs].map(|it| it.holes.iter().map(|it| it.0..it.1).collect());
        let holes = &own | &(&lacking & &gaps);
        if holes != own {
            self.progress.holes = holes.into_iter().map(|hole| (hole.start, hole.end)).collect();
            self.progress.clock.lose(&theirs.clock);
        }
        self.reviewed = reading.mark;
    }

    fn give_way_to(&mut self, reading: &Reading, mark: Mark) -> io::Result<()> {
        let (theirs, end) = (progress_at(reading, mark)?, mark.number() + 1);
        let ranges = |holes: &[(u64, u64)]| -> Ranges {
            holes.iter().filter(|hole| hole.0 < end).map(|hole| hole.0..hole.1.min(end)).collect()
        };
        let holes = theirs.holes.clone();
        let is_unfilled = |known: &[(u64, u64)]| (&ranges(known) & &ranges(&holes)) == ranges(known);
        // Any span after a hole is made again when that is filled, and a newer one may have been before this node looked.
        let settled = if is_unfilled(&self.compared_holes) && is_unfilled(&self.progress.holes) {
            self.compared
        } else {
            0
        };
        // Rows outlive their blocks, so these may be the last of them.
        let mut only_here = ranges(&theirs.holes);
        ranges(&self.unlisted()).into_iter().for_each(|hole| only_here.remove(hole));
        only_here.remove(self.last().max(self.older.as_ref().map_or(0, |older| older.last())) + 1..u64::MAX);
        if only_here.is_empty()
            && (self.last() < mark.number() || ranges(&self.progress.holes) != ranges(&theirs.holes))
        {
            self.start_over()?;
            self.lists.store.begin(end);
            self.resume(theirs)?;
        } else if self.last() >= end {
            self.lists.store.remove(|it| !it.is_empty() && it.end <= end && !only_here.overlaps(it))?;
        } else {
            return Ok(());
        }
        reading.renew(settled, mark);
        (self.compared, self.compared_holes) = (mark.number(), holes);
        Ok(())
    }

    /// An index of nothing but the spans.
    fn of_spans(reading: &Reading) -> io::Result<Self> {
        let (mut index, mark) = (Self::new(Box::new(Memory::default())), reading.mark);
        if mark != Mark::default() {
            index.lists.store.stored =
                Some(Stored { reading: reading.clone(), span_blocks: 1, checked: mark });
            index.lists.store.begin(mark.number() + 1);
            index.resume(progress_in(|keys| reading.scan(mark, keys))?.ok_or(Unread)?)?;
        }
        Ok(index)
    }
}

/// It reads all that [`Index::resume`] will, so that cannot fail afterwards.
fn progress_at(reading: &Reading, mark: Mark) -> io::Result<Progress> {
    let mut reading = reading.clone();
    reading.mark = mark;
    Index::of_spans(&reading).map(|index| index.progress)
}

/// The numbers of the blocks that were gone when the spans were made.
pub fn holes_in_spans(reading: &Reading) -> io::Result<Vec<Range<u64>>> {
    let progress: Progress = progress_in(|keys| reading.scan(reading.mark, keys))?.ok_or(Unread)?;
    Ok(progress.holes.into_iter().map(|(start, end)| start..end).collect())
}

/// Makes the index of the span that follows those of `reading`, from its `blocks`. One that is `None` is gone for good.
/// The second of the `writers` gets a key for each list.
pub fn index_span(
    (reading, store): (&Reading, &dyn tidewater_archive::Store),
    blocks: impl Iterator<Item = io::Result<Option<Block>>>,
    scratch: &dyn Scratch,
    writers: &mut [RowsWriter; 2],
) -> io::Result<()> {
    let (mut index, mut sorter) =
        (reading.patiently(store, || Index::of_spans(reading))?, Sorter::new(scratch));
    let (first, mut blocks) = (index.last() + 1, blocks.peekable());
    index.is_of_a_span = true;
    while let Some(block) = blocks.next() {
        let number = index.last() + 1;
        match block? {
            Some(block) => index.file(&block),
            None => extend(&mut index.progress.holes, number..number + 1),
        }
        index.progress.last = number;
        let is_last = blocks.peek().is_none();
        if is_last || index.lists.pending_bytes() >= FLUSH_BYTES {
            index.take_batch().each_chunk(|key, chunk| {
                let is_outdated = !is_last && is_among(&key, [List::Progress, List::Successions]);
                if is_outdated { Ok(()) } else { sorter.push(key, chunk) }
            })?;
            sorter.end_run()?;
        }
    }
    write_lists(sorter.sorted(), first..index.last() + 1, writers)
}

/// Writes the chunks of the blocks `numbers` as small as they go.
fn write_lists(
    entries: impl Iterator<Item = io::Result<Entry>>,
    numbers: Range<u64>,
    [rows, lists]: &mut [RowsWriter; 2],
) -> io::Result<()> {
    let mut entries = entries.peekable();
    while let Some((mut key, mut chunk)) = entries.next().transpose()? {
        let list = ListId::of(&key);
        let is_of_list = |next: &io::Result<Entry>| next.as_ref().is_ok_and(|it| ListId::of(&it.0) == list);
        if is_among(&key, [List::GroupChanges(Group(0), 0)]) {
            let mut chunks = vec![chunk];
            while let Some(Ok((_, next))) = entries.next_if(is_of_list) {
                chunks.push(next);
            }
            // Its endings are the next list.
            let both = [list, ListId(list.0 + 1)].into_iter().zip(shorten(&chunks, &numbers)?);
            for (list, chunk) in both.filter(|(_, chunk)| !chunk.is_empty()) {
                rows.push(list.key((numbers.end - 1, u32::MAX)), &chunk)?;
                lists.push(list.key((0, 0)), &[])?;
            }
            continue;
        }
        // A packed chunk begins its numbers afresh.
        let is_packed = is_among(&key, [List::GroupBlocks(Group(0), Doing::Placing)]);
        while let Some(Ok(next)) =
            entries.next_if(|it| !is_packed && chunk.len() < JOINED_BYTES && is_of_list(it))
        {
            key = next.0;
            chunk.extend(next.1);
        }
        if is_among(&key, [List::Fills(AccountId(0))]) {
            rows.push_rows(key, split::<Row<PastFill>>(&chunk))?;
        } else if is_among(&key, [List::Trades(MarketId(0))]) {
            rows.push_rows(key, split::<Row<Trade>>(&chunk))?;
        } else {
            rows.push(key, &chunk)?;
        }
        if !entries.peek().is_some_and(is_of_list) {
            lists.push(list.key((0, 0)), &[])?;
        }
    }
    Ok(())
}

/// What does not parse is one row.
fn split<T: BorshDeserialize>(mut chunk: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let mut rest = chunk;
        let length = T::deserialize(&mut rest).map_or(chunk.len(), |_| chunk.len() - rest.len());
        chunk.split_off(..length).filter(|row| !row.is_empty())
    })
}

fn is_among<const N: usize>(key: &StoreKey, kinds: [List; N]) -> bool {
    kinds.iter().any(|list| list.id().has_kind_of(key))
}
