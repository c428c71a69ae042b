//! The newest blocks or replays, kept in memory for the streams that follow the present.

use std::collections::VecDeque;

use tidewater_archivist::Item;
use tidewater_types::Height;

/// Memory holds a little in any case, more if readers are expected, and most for a reader that is behind.
const IDLE_BYTES: usize = 2 << 20;
const EXPECTED_BYTES: usize = 24 << 20;
const PINNED_BYTES: usize = 512 << 20;

pub struct Recent<T> {
    /// Of consecutive blocks.
    items: VecDeque<T>,
    bytes: usize,
    room_bytes: usize,
}

impl<T> Default for Recent<T> {
    fn default() -> Self {
        Self { items: VecDeque::new(), bytes: 0, room_bytes: IDLE_BYTES }
    }
}

impl<T: Item> Recent<T> {
    pub fn expect_readers(&mut self) {
        self.room_bytes = EXPECTED_BYTES;
    }

    /// Adds the newest item. A reader is still to be sent those from `pinned` on.
    pub fn push(&mut self, item: T, pinned: Option<Height>) {
        if self.items.back().is_some_and(|last| !item.height().follows(last.height())) {
            self.items.clear();
            self.bytes = 0;
        }
        self.bytes += item.bytes();
        self.items.push_back(item);
        // A few at a time, so that the end of a long backlog is not one long pause.
        for _ in 0..4 {
            let oldest = &self.items[0];
            let is_pinned = pinned.is_some_and(|pinned| pinned.number() <= oldest.height().number());
            if self.bytes - oldest.bytes() <= if is_pinned { PINNED_BYTES } else { self.room_bytes } {
                break;
            }
            self.bytes -= oldest.bytes();
            self.items.pop_front();
        }
    }

    /// By its number, whatever the epoch.
    pub fn get(&self, height: Height) -> Option<&T> {
        self.items.get(height.number().checked_sub(self.items.front()?.height().number())? as usize)
    }
}
