//! The outcomes of keys that the engine has retired.
//!
//! A file holds every key that ran and was created in its range of times, so a key that is absent from
//! it never ran. Outside the files' ranges nothing is known. The parts of a file are hash buckets of
//! encoded [`Notice`]s.

use std::collections::VecDeque;
use std::sync::Arc;

use tidewater_engine::RetiredKeys;
use tidewater_types::disk::{Disk, Ticket};
use tidewater_types::peer::Notice;
use tidewater_types::{Fate, Key, Micros, SenderId, codec};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Shelf;

/// The size of a typical encoded notice.
const KEY_BYTES: usize = 42;
const KEYS_PER_PART: usize = 64;
/// Keys that may wait in memory for the disk.
const UNWRITTEN_KEYS: usize = 2_000_000;

fn place(sender: SenderId, key: Key) -> u64 {
    xxh3_64_with_seed(&key.0, sender.0.into())
}

pub struct KeyArchive {
    pub shelf: Shelf,
    /// In order of time. They stay until their file is written.
    waiting: VecDeque<Arc<RetiredKeys>>,
    waiting_keys: usize,
}

impl KeyArchive {
    pub fn new(shelf: Shelf) -> Self {
        Self { shelf, waiting: VecDeque::new(), waiting_keys: 0 }
    }

    pub fn push(&mut self, keys: RetiredKeys) {
        self.waiting_keys += keys.len();
        self.waiting.push_back(Arc::new(keys));
        while !self.shelf.is_lossless()
            && self.waiting_keys > UNWRITTEN_KEYS
            && let Some(dropped) = self.waiting.pop_front()
        {
            self.waiting_keys -= dropped.len();
            if dropped.created().end > self.shelf.end() {
                self.shelf.note_skipped(dropped.len(), dropped.len() * KEY_BYTES);
            }
        }
    }

    /// The fate of a key that the engine has retired.
    pub fn fate(&self, disk: &dyn Disk, sender: SenderId, key: Key) -> Fate {
        if let Some(keys) = self.waiting.iter().find(|keys| keys.created().contains(&key.created())) {
            return keys.get(sender, key).unwrap_or(Fate::NeverRan);
        }
        let Some(part) = self.shelf.read(disk, key.created(), |_| place(sender, key)) else {
            return Fate::TooOld;
        };
        codec::sequence::<Notice>(&part)
            .find_map(|notice| match notice {
                Ok(notice) => ((notice.sender, notice.key) == (sender, key)).then_some(notice.fate),
                Err(_) => Some(Fate::TooOld),
            })
            .unwrap_or(Fate::NeverRan)
    }

    pub fn poll(&mut self, disk: &mut dyn Disk, completed: Ticket, now_us: Micros) {
        self.shelf.settle(disk, completed, now_us);
        // One at a time, since freeing a busy bucket takes a while.
        if let Some(written) = self.waiting.pop_front_if(|keys| keys.created().end <= self.shelf.stored_end())
        {
            self.waiting_keys -= written.len();
        } else if self.shelf.is_rested(now_us) && self.waiting_keys >= self.file_keys() {
            self.write_file(disk, now_us);
        }
    }

    pub fn flush(&mut self, disk: &mut dyn Disk, now_us: Micros) {
        while self.write_file(disk, now_us) && self.shelf.is_lossless() {}
    }

    pub fn is_backed_up(&self) -> bool {
        self.shelf.is_lossless() && self.waiting_keys > UNWRITTEN_KEYS
    }

    fn file_keys(&self) -> usize {
        self.shelf.file_bytes() / KEY_BYTES
    }

    /// Writes the oldest unbroken run of times that is not on the shelf, and says whether there was one.
    fn write_file(&mut self, disk: &mut dyn Disk, now_us: Micros) -> bool {
        let mut unwritten = self.waiting.iter().filter(|keys| keys.created().end > self.shelf.end()).cloned();
        let Some(first) = unwritten.next() else { return false };
        let (mut times, mut count) = (first.created(), first.len());
        let mut run = vec![first];
        for keys in unwritten {
            if keys.created().start != times.end || count >= self.file_keys() {
                break;
            }
            (times.end, count) = (keys.created().end, count + keys.len());
            run.push(keys);
        }
        times.start = times.start.max(self.shelf.end());
        self.shelf.put(disk, times, count * KEY_BYTES, now_us, move || {
            let mut parts = vec![Vec::new(); count / KEYS_PER_PART + 1];
            for (sender, key, fate) in run.iter().flat_map(|keys| keys.iter()) {
                let number = (place(sender, key) % parts.len() as u64) as usize;
                codec::append(&mut parts[number], &Notice { sender, key, fate });
            }
            parts
        });
        true
    }
}
