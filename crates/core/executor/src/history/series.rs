//! One item for each height: the newest in memory, and older ones on a shelf.

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::block::Block;
use tidewater_types::disk::{Disk, Ticket};
use tidewater_types::peer::{Replay, Step};
use tidewater_types::{Height, Micros, codec};

use super::Shelf;

/// Memory holds a little in any case, more if readers are expected, more while the disk catches up,
/// and most for a reader that is behind.
const IDLE_BYTES: usize = 2 << 20;
const RECENT_BYTES: usize = 24 << 20;
const UNWRITTEN_BYTES: usize = 96 << 20;
const PINNED_BYTES: usize = 512 << 20;

pub trait Item: BorshSerialize + BorshDeserialize + Clone + Send + 'static {
    fn height(&self) -> Height;

    /// About its size, in memory or encoded.
    fn bytes(&self) -> usize;
}

impl Item for Block {
    fn height(&self) -> Height {
        self.header.height
    }

    fn bytes(&self) -> usize {
        size_of::<Self>() + self.body.len()
    }
}

impl Item for Arc<Replay> {
    fn height(&self) -> Height {
        self.header.height
    }

    fn bytes(&self) -> usize {
        size_of::<Replay>()
            + size_of_val(&self.anchor.cut.0[..])
            + size_of_val(&self.steps[..])
            + self.steps.iter().map(Step::bytes).sum::<usize>()
    }
}

pub struct Series<T> {
    pub shelf: Shelf,
    /// Consecutive heights, each with the total size of the series before it.
    recent: VecDeque<(T, usize)>,
    total_bytes: usize,
    recent_bytes: usize,
}

impl<T: Item> Series<T> {
    pub fn new(shelf: Shelf) -> Self {
        Self { shelf, recent: VecDeque::new(), total_bytes: 0, recent_bytes: IDLE_BYTES }
    }

    pub fn expect_readers(&mut self) {
        self.recent_bytes = RECENT_BYTES;
    }

    /// Adds the newest item. A reader is still to be sent those from `pinned` on.
    pub fn push(&mut self, item: T, pinned: Option<Height>) {
        if self.recent.back().is_some_and(|(last, _)| last.height().0 + 1 != item.height().0) {
            self.recent.clear();
        }
        let before = self.total_bytes;
        self.total_bytes += item.bytes();
        self.recent.push_back((item, before));
        // A few at a time, so that the end of a long backlog is not one long pause.
        for _ in 0..4 {
            let height = self.recent[0].0.height();
            let room_bytes = match height.0 >= self.shelf.stored_end() {
                true if self.shelf.is_lossless() => usize::MAX,
                _ if pinned.is_some_and(|pinned| pinned <= height) => PINNED_BYTES,
                true => UNWRITTEN_BYTES,
                false => self.recent_bytes,
            };
            if self.bytes_from(1) <= room_bytes {
                break;
            }
            if height.0 >= self.shelf.end() {
                self.shelf.note_skipped(1, self.recent[0].0.bytes());
            }
            self.recent.pop_front();
        }
    }

    pub fn recent(&self, height: Height) -> Option<&T> {
        let place = height.0.checked_sub(self.recent.front()?.0.height().0)?;
        self.recent.get(place as usize).map(|(item, _)| item)
    }

    /// The item from memory, or else from the disk.
    pub fn get(&self, disk: &dyn Disk, height: Height) -> Option<T> {
        self.recent(height)
            .cloned()
            .or_else(|| borsh::from_slice(&self.shelf.read(disk, height.0, |start| height.0 - start)?).ok())
    }

    pub fn poll(&mut self, disk: &mut dyn Disk, completed: Ticket, now_us: Micros) {
        self.shelf.settle(disk, completed, now_us);
        if self.shelf.is_rested(now_us)
            && self.bytes_from(self.place(self.shelf.end())) >= self.shelf.file_bytes()
        {
            self.write_file(disk, now_us);
        }
    }

    pub fn flush(&mut self, disk: &mut dyn Disk, now_us: Micros) {
        while self.write_file(disk, now_us) && self.shelf.is_lossless() {}
    }

    pub fn is_backed_up(&self) -> bool {
        self.shelf.is_lossless() && self.bytes_from(self.place(self.shelf.stored_end())) > UNWRITTEN_BYTES
    }

    /// Writes the oldest items that are not on the shelf, and says whether there were any.
    fn write_file(&mut self, disk: &mut dyn Disk, now_us: Micros) -> bool {
        let first = self.place(self.shelf.end());
        let Some((oldest, before)) = self.recent.get(first) else { return false };
        let items: Vec<T> = (self.recent.range(first..))
            .take_while(|(_, total)| total - before < self.shelf.file_bytes())
            .map(|(item, _)| item.clone())
            .collect();
        let heights = oldest.height().0..oldest.height().0 + items.len() as u64;
        let bytes = self.bytes_from(first) - self.bytes_from(first + items.len());
        self.shelf.put(disk, heights, bytes, now_us, move || items.iter().map(codec::encode).collect());
        true
    }

    /// The place in memory of the first item at or above `height`.
    fn place(&self, height: u64) -> usize {
        self.recent.front().map_or(0, |(first, _)| height.saturating_sub(first.height().0) as usize)
    }

    fn bytes_from(&self, place: usize) -> usize {
        self.recent.get(place).map_or(0, |(_, before)| self.total_bytes - before)
    }
}
