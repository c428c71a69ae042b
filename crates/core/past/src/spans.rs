//! The index in the object store's [spans](tidewater_archive::spans).
//!
//! A span has the same lists as a node's own store, and the progress as of its last block. So the maker of the next
//! span, and a node with an empty disk, both go on from there.

use std::io;

use tidewater_archive::Ranges;
use tidewater_archive::spans::{Entry, Mark, Reading, RowsWriter, Scratch, Sorter, Unread};
use tidewater_types::Height;
use tidewater_types::block::Block;

use crate::activity::Doing;
use crate::index::{FLUSH_BYTES, Progress};
use crate::lists::List;
use crate::older::extend;
use crate::packed::Group;
use crate::volumes::progress_in;
use crate::{Index, LIST_BYTES, Memory, StoreKey};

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

    fn give_way_to(&mut self, reading: &Reading, mark: Mark) -> io::Result<()> {
        let (theirs, end) = (progress_at(reading, mark)?, mark.number() + 1);
        let ranges = |holes: &[(u64, u64)]| -> Ranges {
            holes.iter().filter(|hole| hole.0 < end).map(|hole| hole.0..hole.1.min(end)).collect()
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
        self.compared = mark.number();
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

/// Makes the index of the span that follows those of `reading`, from its `blocks`. One that is `None` is gone for good.
/// `lists` gets a key for each list.
pub fn index_span(
    (reading, store): (&Reading, &dyn tidewater_archive::Store),
    blocks: impl Iterator<Item = io::Result<Option<Block>>>,
    scratch: &dyn Scratch,
    [rows, lists]: &mut [RowsWriter; 2],
) -> io::Result<()> {
    let (mut index, mut sorter) =
        (reading.patiently(store, || Index::of_spans(reading))?, Sorter::new(scratch));
    let mut blocks = blocks.peekable();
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
    let mut entries = sorter.sorted().peekable();
    while let Some((mut key, mut chunk)) = entries.next().transpose()? {
        let mut list = key;
        list[LIST_BYTES..].fill(0);
        let is_of_list =
            |next: &io::Result<Entry>| next.as_ref().is_ok_and(|it| it.0[..LIST_BYTES] == list[..LIST_BYTES]);
        // A packed chunk begins its numbers afresh.
        let is_packed =
            is_among(&key, [List::GroupBlocks(Group(0), Doing::Placing), List::GroupChanges(Group(0), 0)]);
        while let Some(Ok(next)) =
            entries.next_if(|it| !is_packed && chunk.len() < JOINED_BYTES && is_of_list(it))
        {
            key = next.0;
            chunk.extend(next.1);
        }
        rows.push(key, &chunk)?;
        if !entries.peek().is_some_and(is_of_list) {
            lists.push(list, &[])?;
        }
    }
    Ok(())
}

fn is_among(key: &StoreKey, kinds: [List; 2]) -> bool {
    kinds.iter().any(|list| list.id().has_kind_of(key))
}
