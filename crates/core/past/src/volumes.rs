//! Where the rows of each block are: in a *volume* on this node, or else in the object store's spans.
//!
//! A node without such a store has one volume. Any other begins one with each span, so that it can drop that whole.

use std::ops::Range;
use std::sync::Arc;
use std::{io, iter};

use borsh::BorshDeserialize;
use tidewater_archive::spans::{Reading, Span, Unread};

use crate::lists::{EVERYWHERE, List, Spot};
use crate::{Batch, Entries, Store, Stored};

struct Volume {
    /// The blocks whose rows it has been given.
    numbers: Range<u64>,
    store: Box<dyn Store>,
}

pub struct Volumes {
    /// Oldest first. The first begins at block 1, and stays in the list when it is emptied.
    volumes: Vec<Volume>,
    /// For the read that is under way.
    pub stored: Option<Stored>,
}

/// The start of the last row of [`List::Progress`].
pub fn progress_in<'a, T: BorshDeserialize>(
    scan: impl FnOnce(std::ops::RangeInclusive<crate::StoreKey>) -> Entries<'a>,
) -> io::Result<Option<T>> {
    let key = List::Progress.id().key(EVERYWHERE.start);
    scan(key..=key).next_back().map(|row| T::deserialize(&mut &row?[..])).transpose()
}

impl Volumes {
    pub fn new(store: Box<dyn Store>) -> Self {
        Self { volumes: vec![Volume { numbers: 1..1, store }], stored: None }
    }

    /// Finds what the last run left.
    pub fn open(&mut self) -> io::Result<()> {
        self.volumes.truncate(1);
        let mut firsts = self.volumes[0].store.volumes()?;
        firsts.sort_unstable();
        for first in firsts {
            self.volumes.push(Volume { numbers: first..first, store: self.volumes[0].store.volume(first) });
        }
        for Volume { numbers, store } in &mut self.volumes {
            numbers.end = progress_in(|keys| store.scan(keys))?.map_or(numbers.start, |last: u64| last + 1);
        }
        self.remove(Range::is_empty)
    }

    pub fn progress<T: BorshDeserialize>(&self) -> io::Result<Option<T>> {
        progress_in(|keys| self.volumes[self.volumes.len() - 1].store.scan(keys))
    }

    /// The blocks whose rows are left to the spans.
    pub fn gaps(&self) -> impl DoubleEndedIterator<Item = Range<u64>> {
        self.volumes
            .windows(2)
            .map(|pair| pair[0].numbers.end..pair[1].numbers.start)
            .filter(|gap| !gap.is_empty())
    }

    /// The block from which all rows are on this node.
    pub fn local_from(&self) -> u64 {
        self.gaps().next_back().map_or(1, |gap| gap.end)
    }

    /// Makes the next write begin a volume, at the block `first`.
    pub fn begin(&mut self, first: u64) {
        self.volumes.push(Volume { numbers: first..first, store: self.volumes[0].store.volume(first) });
    }

    pub fn begins_at(&self, first: u64) -> bool {
        self.volumes.iter().any(|volume| volume.numbers.start == first)
    }

    /// As [`Store::write`], for the blocks that follow the last write's.
    pub fn write(&mut self, batch: Arc<Batch>, numbers: Range<u64>, begins_span: bool) -> io::Result<()> {
        if let Some(last) = self.volumes.last_mut().filter(|last| begins_span && !last.numbers.is_empty()) {
            last.store.finish_write()?;
            self.begin(numbers.start);
        }
        let volume = self.volumes.last_mut().expect("there is a first");
        assert_eq!(volume.numbers.end, numbers.start, "a volume has no gap");
        volume.numbers.end = numbers.end;
        volume.store.write(batch)
    }

    pub fn has_written(&mut self) -> io::Result<bool> {
        self.volumes.last_mut().expect("there is a first").store.has_written()
    }

    /// Newest first, so that a kill leaves none that follows a gap which the spans may not fill.
    pub fn remove(&mut self, may_go: impl Fn(&Range<u64>) -> bool) -> io::Result<()> {
        for place in (0..self.volumes.len()).rev() {
            let Volume { numbers, store } = &mut self.volumes[place];
            if may_go(numbers) {
                store.clear()?;
                if place == 0 { *numbers = 1..1 } else { drop(self.volumes.remove(place)) }
            }
        }
        Ok(())
    }

    pub fn clear(&mut self) -> io::Result<()> {
        self.remove(|_| true)
    }

    pub fn may_pass(&self, error: &io::Error) -> bool {
        self.volumes[0].store.may_pass(error)
    }

    pub fn recover(&mut self, from: &io::Error) -> io::Result<()> {
        if !self.may_pass(from) {
            return self.clear();
        }
        self.volumes.iter_mut().try_for_each(|volume| volume.store.recover(from))
    }

    /// The chunks whose last rows lie from `first` to `last`. Each volume or span is read only once it is reached.
    pub fn scan(&self, list: List, first: Spot, last: Spot) -> Entries<'_> {
        Box::new((0..self.volumes.len()).flat_map(move |place| [(place, false), (place, true)]).flat_map(
            move |(place, is_volume)| -> Entries {
                let Volume { numbers, store } = &self.volumes[place];
                let gap =
                    place.checked_sub(1).map_or(1, |before| self.volumes[before].numbers.end)..numbers.start;
                let part = if is_volume { numbers } else { &gap };
                match &self.stored {
                    _ if part.is_empty() || part.end <= first.0 => Box::new(iter::empty()),
                    _ if is_volume => store.scan(list.id().key(first)..=list.id().key(last)),
                    Some(stored) => scan_spans(&stored.reading, gap, list, first, last),
                    None => Box::new(iter::once(Err(Unread.into()))),
                }
            },
        ))
    }
}

/// As [`Volumes::scan`], in the spans of the blocks `gap`.
fn scan_spans(reading: &Reading, gap: Range<u64>, list: List, first: Spot, last: Spot) -> Entries<'_> {
    let keys = list.id().key(first)..=list.id().key(last);
    let mut numbers = gap.start.max(first.0)..last.0.saturating_add(1).clamp(gap.start, gap.end);
    // A candle has the spot of its first trade, and is filed when the next one begins.
    if let List::Candles(..) = list {
        let later = list.id().key((last.0, last.1.saturating_add(1)))..=list.id().key((u64::MAX, u32::MAX));
        let has_later =
            |span: Span| Ok(reading.scan(span.until, later.clone()).next().transpose()?.and(Some(span)));
        match reading
            .spans_with(*keys.start(), numbers.end..gap.end)
            .find_map(|span| span.and_then(has_later).transpose())
        {
            Some(Err(error)) => return Box::new(iter::once(Err(error))),
            Some(Ok(span)) => numbers.end = span.numbers().end,
            None => numbers.end = gap.end,
        }
    }
    reading.ahead(reading.spans_with(*keys.start(), numbers).flat_map(move |span| match span {
        Ok(span) if gap.start <= span.numbers().start && span.numbers().end <= gap.end => {
            reading.scan(span.until, keys.clone())
        }
        Ok(_) => {
            Box::new(iter::once(Err(io::Error::other("its volumes were cut for spans of another length"))))
        }
        Err(error) => Box::new(iter::once(Err(error))),
    }))
}
