//! The entries that this shard's batches hold, so that a retry costs no share and no batch space.
//!
//! It is only a filter. A gateway insists on a copy whose original does not commit, and the engine has
//! the last word on duplicates.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use hashbrown::hash_table::{Entry, HashTable};
use tidewater_types::batch::Routed;
use tidewater_types::key::{KEY_FUTURE_MS, KEY_LIFETIME_MS};
use tidewater_types::{Key, SenderId, UnixMillis};

/// Keys are grouped by creation time, so the table in use stays in the cache and old ones go whole.
const BUCKET_MS: u64 = 4;
const BUCKETS: usize = ((KEY_LIFETIME_MS + 2 * KEY_FUTURE_MS) / BUCKET_MS) as usize;
const FILLING_BUCKETS: usize = 8;
/// The low bits of a print, which come from the content but for its marks. The others name the sender and the key.
const CONTENT_BITS: u32 = 24;
/// The marks: see [`Removed`].
const OWN: u64 = 1;
const TURNED_AWAY: u64 = 2;
/// How many further attempts of it batches hold, up to 63.
const DUPLICATE: u64 = 4;
const DUPLICATES: u64 = 63 * DUPLICATE;
const MARKS: u64 = OWN | TURNED_AWAY | DUPLICATES;

/// What was known of a key.
#[derive(Default)]
pub struct Removed {
    /// It was this worker that first took it.
    pub is_own: bool,
    /// A copy was called a duplicate for it.
    pub has_turned_away: bool,
}

/// The bits of a print that name its key, at both ends, since a table uses the lowest and the highest.
#[inline]
fn name(print: u64) -> u64 {
    print >> CONTENT_BITS ^ print >> CONTENT_BITS << CONTENT_BITS
}

/// A key has one print, that of its first content.
type Bucket = HashTable<u64>;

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

    /// Names an encoded [`Routed`] by its content too: a key reused for other content must reach the engine.
    #[inline]
    pub fn print(&self, key: Key, routed: &[u8]) -> u64 {
        let (sender, content) = Routed::content(routed);
        self.print_of_key(sender, key) | xxhash_rust::xxh3::xxh3_64(content) >> (64 - CONTENT_BITS) & !MARKS
    }

    #[inline]
    fn print_of_key(&self, sender: SenderId, key: Key) -> u64 {
        FixedState::with_seed(self.seed).hash_one((sender, key.as_u128())) << CONTENT_BITS
    }

    /// Forgets the keys whose deadline has passed.
    pub fn advance(&mut self, venue_time: UnixMillis) {
        let first = (venue_time.saturating_sub(KEY_LIFETIME_MS) / BUCKET_MS).max(self.first);
        self.buckets.drain(..((first - self.first) as usize).min(self.buckets.len()));
        self.buckets.resize_with(BUCKETS, Bucket::default);
        self.first = first;
    }

    pub fn turns_away(&mut self, key: Key, print: u64) -> bool {
        self.bucket(key).is_some_and(|bucket| {
            let held = bucket.find_mut(name(print), |&held| held & !MARKS == print);
            held.map(|held| *held |= TURNED_AWAY).is_some()
        })
    }

    /// How many attempts of that entry batches hold, but for those that were refused.
    pub fn attempts(&mut self, key: Key, print: u64) -> u64 {
        let held = self.bucket(key).and_then(|it| it.find(name(print), |&held| held & !MARKS == print));
        held.map_or(0, |held| 1 + (held & DUPLICATES) / DUPLICATE)
    }

    /// If a batch holds that entry already, says whether this worker was the first to take it.
    #[inline]
    pub fn insert(&mut self, key: Key, print: u64, is_own: bool) -> Option<bool> {
        match self.bucket(key)?.entry(name(print), |&held| name(held) == name(print), |&held| name(held)) {
            Entry::Occupied(held) => {
                let held = Some(held.into_mut()).filter(|held| **held & !MARKS == print)?;
                *held += if *held & DUPLICATES == DUPLICATES { 0 } else { DUPLICATE };
                Some(*held & OWN != 0)
            }
            Entry::Vacant(place) => {
                place.insert(print | if is_own { OWN } else { 0 });
                None
            }
        }
    }

    /// Takes one attempt out. The key goes with the last, since any other may have run.
    pub fn remove(&mut self, sender: SenderId, key: Key) -> Removed {
        let wanted = name(self.print_of_key(sender, key));
        let Some(bucket) = self.bucket(key) else { return Removed::default() };
        let held = match bucket.find_entry(wanted, |&held| name(held) == wanted) {
            Ok(last) if last.get() & DUPLICATES == 0 => last.remove().0,
            Ok(mut several) => {
                *several.get_mut() -= DUPLICATE;
                0
            }
            Err(_) => 0,
        };
        Removed { is_own: held & OWN != 0, has_turned_away: held & TURNED_AWAY != 0 }
    }

    #[inline]
    fn bucket(&mut self, key: Key) -> Option<&mut Bucket> {
        let place = (key.created() / BUCKET_MS).wrapping_sub(self.first) as usize;
        if self.buckets.get(place)?.capacity() == 0 {
            self.open(place);
        }
        self.buckets.get_mut(place)
    }

    /// A table that had to grow would cost twice as much, so it begins at the size of the largest of those before. The
    /// nearest are not full yet, since other regions' keys come later.
    #[cold]
    fn open(&mut self, place: usize) {
        let before = self.buckets.range(place.saturating_sub(FILLING_BUCKETS)..place).map(Bucket::len);
        self.buckets[place] = Bucket::with_capacity(before.fold(1, usize::max));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_free_again_only_once_each_of_its_attempts_is_refused() {
        let (mut filter, sender, key) = (DuplicateFilter::new(1), SenderId(2), Key::new(50_000, 1));
        filter.advance(50_000);
        let print = filter.print_of_key(sender, key);
        for attempts in 1..=64 {
            (0..attempts).for_each(|_| _ = filter.insert(key, print, false));
            for left in (0..attempts).rev() {
                assert!(filter.turns_away(key, print), "with {} of {attempts} left", left + 1);
                assert_eq!(filter.remove(sender, key).has_turned_away, left == 0);
            }
            assert!(!filter.turns_away(key, print));
        }
    }
}
