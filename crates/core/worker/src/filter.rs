//! The entries that this shard's batches hold, so that a retry costs no share and no batch space.
//!
//! It is only a filter. A gateway insists on a copy whose original does not commit, and the engine has
//! the last word on duplicates.

use std::collections::VecDeque;

use hashbrown::HashTable;
use tidewater_types::key::{KEY_FUTURE_MS, KEY_LIFETIME_MS};
use tidewater_types::{Key, UnixMillis};

/// Keys are grouped by creation time, so the table in use stays in the cache and old ones go whole.
const BUCKET_MS: u64 = 4;
const BUCKETS: usize = ((KEY_LIFETIME_MS + 2 * KEY_FUTURE_MS) / BUCKET_MS) as usize;
/// The most that one look-up has to index, however many keys claim the same moment.
const MAX_UNINDEXED: usize = 8_192;

/// Most entries come from other replicas, after the last fresh key of their moment has been looked up.
/// So they are only listed, and indexed if a retry comes.
#[derive(Default)]
struct Bucket {
    indexed: HashTable<u64>,
    listed: Vec<u64>,
}

impl Bucket {
    fn index(&mut self) {
        self.indexed.reserve(self.listed.len(), |&held| held);
        for print in self.listed.drain(..) {
            self.indexed.entry(print, |&held| held == print, |&held| held).or_insert(print);
        }
    }
}

pub struct DuplicateFilter {
    /// Unknown to clients, who could otherwise make every entry fall in one place of a table.
    seed: u64,
    first: u64,
    buckets: VecDeque<Bucket>,
}

impl DuplicateFilter {
    pub fn new(seed: u64) -> Self {
        Self { seed, first: 0, buckets: VecDeque::new() }
    }

    /// Names an entry by all of its bytes: a key reused for other content must reach the engine.
    #[inline]
    pub fn print(&self, encoded_entry: &[u8]) -> u64 {
        xxhash_rust::xxh3::xxh3_64_with_seed(encoded_entry, self.seed)
    }

    /// Forgets the keys whose deadline has passed.
    pub fn advance(&mut self, venue_time: UnixMillis) {
        let first = (venue_time.saturating_sub(KEY_LIFETIME_MS) / BUCKET_MS).max(self.first);
        self.buckets.drain(..((first - self.first) as usize).min(self.buckets.len()));
        self.buckets.resize_with(BUCKETS, Bucket::default);
        self.first = first;
    }

    pub fn contains(&mut self, key: Key, print: u64) -> bool {
        self.bucket(key).is_some_and(|bucket| {
            bucket.index();
            bucket.indexed.find(print, |&held| held == print).is_some()
        })
    }

    #[inline]
    pub fn insert(&mut self, key: Key, print: u64) {
        if let Some(bucket) = self.bucket(key) {
            bucket.listed.push(print);
            if bucket.listed.len() == MAX_UNINDEXED {
                bucket.index();
            }
        }
    }

    pub fn remove(&mut self, key: Key, print: u64) {
        let Some(bucket) = self.bucket(key) else { return };
        bucket.index();
        if let Ok(entry) = bucket.indexed.find_entry(print, |&held| held == print) {
            entry.remove();
        }
    }

    #[inline]
    fn bucket(&mut self, key: Key) -> Option<&mut Bucket> {
        self.buckets.get_mut((key.created() / BUCKET_MS).wrapping_sub(self.first) as usize)
    }
}
