//! What was last read from the store, up to a set size.

use std::sync::{Arc, Mutex, MutexGuard};

use hashlink::LruCache;

use super::scratch::Checked;
use super::{InMemory, Mark, Scratch};
use crate::Extent;

/// A file takes whole blocks of a disk.
const BLOCK_BYTES: u64 = 4 << 10;
const MOST_BYTES_IN_MEMORY: u64 = 32 << 20;

pub struct Cache {
    pub scratch: Box<dyn Scratch>,
    limit_bytes: u64,
    held: Mutex<Held>,
}

struct Held {
    extents: LruCache<Extent, (Arc<Checked>, u64)>,
    bytes: u64,
    /// How often manifests have been renewed.
    renewals: u64,
}

impl Cache {
    pub fn new(scratch: Box<dyn Scratch>, limit_bytes: u64) -> Self {
        Self {
            scratch,
            limit_bytes,
            held: Mutex::new(Held { extents: LruCache::new_unbounded(), bytes: 0, renewals: 0 }),
        }
    }

    pub fn bytes(&self) -> u64 {
        self.held().bytes
    }

    pub(super) fn get(&self, extent: &Extent) -> Option<Vec<u8>> {
        let kept = self.held().extents.get(extent)?.0.clone();
        kept.read().ok()
    }

    pub(super) fn renewals(&self) -> u64 {
        self.held().renewals
    }

    /// While the disk has no room, it keeps a little in memory, and gives the rest up.
    pub fn insert(&self, extent: Extent, content: &[u8]) {
        self.insert_as_of(self.renewals(), extent, content);
    }

    /// A manifest that was asked for before the last renewal is not kept.
    pub(super) fn insert_as_of(&self, renewals: u64, extent: Extent, content: &[u8]) {
        let (kept, limit_bytes) = match Checked::new(&*self.scratch, content) {
            Ok(kept) => (kept, self.limit_bytes),
            Err(_) => {
                let kept = Checked::new(&InMemory, content).expect("memory refuses nothing");
                (kept, self.limit_bytes.min(MOST_BYTES_IN_MEMORY))
            }
        };
        let bytes = (content.len() as u64).max(1).next_multiple_of(BLOCK_BYTES);
        // They are freed once the lock is.
        let mut leaving = Vec::new();
        let mut held = self.held();
        if held.renewals != renewals && Mark::height_of_manifest(&extent.name).is_some() {
            return;
        }
        held.bytes += bytes;
        let mut next = held.extents.insert(extent, (kept.into(), bytes));
        loop {
            held.bytes -= next.as_ref().map_or(0, |(_, bytes)| *bytes);
            leaving.push(next);
            if held.bytes <= limit_bytes {
                return;
            }
            next = held.extents.remove_lru().map(|(_, oldest)| oldest);
        }
    }

    pub(super) fn renew(&self, is_stale: impl Fn(&Extent) -> bool) {
        let mut held = self.held();
        held.renewals += 1;
        let stale =
            Vec::from_iter(held.extents.iter().map(|(extent, _)| extent).filter(|it| is_stale(it)).cloned());
        drop(held);
        stale.iter().for_each(|extent| self.forget(extent));
    }

    pub(super) fn forget(&self, extent: &Extent) {
        let mut held = self.held();
        held.bytes -= held.extents.remove(extent).map_or(0, |(_, bytes)| bytes);
    }

    fn held(&self) -> MutexGuard<'_, Held> {
        self.held.lock().expect("no reader has panicked")
    }
}
