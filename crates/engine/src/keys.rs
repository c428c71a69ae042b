//! What became of every recent key, in buckets by creation time.
//!
//! Nearly all traffic falls in the newest bucket or two, which stay in cache, and forgetting a bucket
//! costs nothing per key.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::mem;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use tidewater_types::action::Fingerprint;
use tidewater_types::key::KEY_LIFETIME_MS;
use tidewater_types::{Fate, Height, Key, Outcome, SenderId, UnixMillis};

use crate::key_row::{KeyRow, Name, Stage};
use crate::limits::KEY_GRACE_MS;
use crate::store::{Frozen, Index, Pages, Slot, Sum, prefetch};

/// A power of two.
pub const BUCKET_MS: u64 = 32;
/// The most keys that a new bucket makes room for at once.
const MAX_PRESIZE: usize = 1 << 17;

#[inline(always)]
fn bucket_number(key: Key) -> u64 {
    key.created() / BUCKET_MS
}

struct Bucket {
    /// The block that was open when the bucket was made.
    first_height: Height,
    /// In large pages, since a snapshot pays for each page and old rows seldom change.
    rows: Pages<KeyRow, 8192>,
    index: Index,
    sum: Sum,
}

impl Bucket {
    fn new(first_height: Height, expected_keys: usize) -> Self {
        let index = Index::with_capacity(expected_keys.min(MAX_PRESIZE));
        Self { first_height, rows: Pages::default(), index, sum: Sum::default() }
    }

    #[inline(always)]
    fn find(&self, name: Name) -> Option<Slot> {
        self.index.find(self.index.hash(name), |slot| self.rows[slot].name() == name)
    }

    fn fate(&self, sender: SenderId, key: Key) -> Option<Fate> {
        self.rows[self.find(Name::new(sender, key))?].fate(self.first_height)
    }

    #[inline(always)]
    fn push(&mut self, row: KeyRow) -> Slot {
        self.sum.add(row.sum());
        let slot = self.rows.push(row);
        self.index.insert(self.index.hash(row.name()), slot);
        slot
    }

    #[inline(always)]
    fn update(&mut self, slot: Slot, change: impl FnOnce(KeyRow) -> KeyRow) {
        let row = &mut self.rows[slot];
        self.sum.subtract(row.sum());
        *row = change(*row);
        self.sum.add(row.sum());
    }
}

/// A key that is committed and has no outcome yet. Good until the end of the open block.
#[derive(Clone, Copy)]
pub struct Ticket {
    bucket: u64,
    slot: Slot,
}

#[derive(Default)]
pub struct Keys {
    buckets: HashMap<u64, Bucket>,
    numbers: BTreeSet<u64>,
    /// Keys created before this have left memory.
    horizon: UnixMillis,
    retired: Vec<RetiredKeys>,
}

impl Keys {
    pub fn fate(&self, sender: SenderId, key: Key, now: UnixMillis) -> Fate {
        let known = self.buckets.get(&bucket_number(key)).and_then(|bucket| bucket.fate(sender, key));
        known.unwrap_or(match key {
            _ if key.created() < self.horizon => Fate::TooOld,
            _ if key.deadline() < now => Fate::NeverRan,
            _ => Fate::Unseen,
        })
    }

    /// Claims the key for this copy, unless another copy has it or its deadline has passed.
    #[inline(always)]
    pub fn claim(
        &mut self,
        sender: SenderId,
        key: Key,
        content: Fingerprint,
        now: UnixMillis,
        height: Height,
    ) -> Option<Ticket> {
        if key.deadline() < now {
            return None;
        }
        let (number, name) = (bucket_number(key), Name::new(sender, key));
        let bucket = match self.buckets.get_mut(&number) {
            Some(bucket) => bucket,
            None => self.open(number, height),
        };
        let slot = match bucket.find(name) {
            None => bucket.push(KeyRow::new(name, Stage::Queued, content)),
            Some(slot) if bucket.rows[slot].stage() == Stage::Awaited => {
                bucket.update(slot, |_| KeyRow::new(name, Stage::QueuedAndCancelled, content));
                slot
            }
            Some(_) => return None,
        };
        Some(Ticket { bucket: number, slot })
    }

    #[inline(always)]
    pub fn settle(&mut self, ticket: Ticket, outcome: Outcome) {
        let bucket = self.buckets.get_mut(&ticket.bucket).expect("buckets retire only between blocks");
        // A bucket lives for seconds, and 2^32 blocks take more than a year.
        let blocks = (outcome.height.0 - bucket.first_height.0) as u32;
        bucket.update(ticket.slot, |row| row.ran(blocks, outcome.effect));
    }

    #[inline]
    pub fn is_cancelled(&self, ticket: Ticket) -> bool {
        self.buckets[&ticket.bucket].rows[ticket.slot].stage() == Stage::QueuedAndCancelled
    }

    /// Remembers a cancel of a key that may still run. False if it cannot, or was cancelled before.
    pub fn cancel(&mut self, sender: SenderId, key: Key, now: UnixMillis, height: Height) -> bool {
        let (number, name, in_time) = (bucket_number(key), Name::new(sender, key), key.deadline() >= now);
        let bucket = match self.buckets.get_mut(&number) {
            Some(bucket) => bucket,
            None if in_time => self.open(number, height),
            None => return false,
        };
        match bucket.find(name) {
            // A queued key runs even if its deadline passes before the seal.
            Some(slot) if bucket.rows[slot].stage() == Stage::Queued => {
                bucket.update(slot, |row| KeyRow::new(name, Stage::QueuedAndCancelled, row.content()));
            }
            None if in_time => _ = bucket.push(KeyRow::new(name, Stage::Awaited, Fingerprint::default())),
            _ => return false,
        }
        true
    }

    #[cold]
    fn open(&mut self, number: u64, height: Height) -> &mut Bucket {
        // The one just before is still filling, with the messages that take longest to be ordered.
        let before = (number.saturating_sub(2)..number).filter_map(|before| self.buckets.get(&before));
        let bucket = Bucket::new(height, before.map(|bucket| bucket.rows.len()).max().unwrap_or(0));
        self.numbers.insert(number);
        self.buckets.entry(number).or_insert(bucket)
    }

    /// Call only between blocks, when no key is queued.
    pub fn retire(&mut self, now: UnixMillis) {
        let first_kept = now.saturating_sub(KEY_LIFETIME_MS + KEY_GRACE_MS) / BUCKET_MS;
        for number in self.numbers.extract_if(..first_kept, |_| true) {
            let end = (number + 1) * BUCKET_MS;
            let created = mem::replace(&mut self.horizon, end)..end;
            self.retired.push(RetiredKeys { created, bucket: self.buckets.remove(&number) });
        }
        let end = first_kept * BUCKET_MS;
        if self.horizon < end {
            self.retired
                .push(RetiredKeys { created: mem::replace(&mut self.horizon, end)..end, bucket: None });
        }
    }

    pub fn take_retired(&mut self) -> Vec<RetiredKeys> {
        mem::take(&mut self.retired)
    }

    pub fn sum(&self) -> Sum {
        let mut sum = Sum::default();
        for (number, bucket) in &self.buckets {
            sum.add(Sum::of(&(number, bucket.first_height, bucket.sum)));
        }
        sum
    }

    pub fn freeze(&mut self) -> Vec<FrozenBucket> {
        let freeze = |&number| {
            let bucket = self.buckets.get_mut(&number).expect("it is listed");
            FrozenBucket { number, first_height: bucket.first_height, rows: bucket.rows.freeze() }
        };
        self.numbers.iter().map(freeze).collect()
    }

    #[inline(always)]
    pub fn prefetch(&self, sender: SenderId, key: Key) {
        if let Some(bucket) = self.buckets.get(&bucket_number(key)) {
            bucket.index.prefetch(bucket.index.hash(Name::new(sender, key)));
        }
    }

    /// For a key whose cell of the index is on its way.
    pub fn prefetch_row(&self, sender: SenderId, key: Key) {
        if let Some(bucket) = self.buckets.get(&bucket_number(key))
            && let Some(slot) = bucket.index.find(bucket.index.hash(Name::new(sender, key)), |_| true)
        {
            prefetch(&bucket.rows[slot]);
        }
    }

    #[inline(always)]
    pub fn prefetch_ticket(&self, ticket: Ticket) {
        prefetch(&self.buckets[&ticket.bucket].rows[ticket.slot]);
    }
}

/// A `Vec` of these is decoded as [`Keys`].
pub struct FrozenBucket {
    number: u64,
    first_height: Height,
    rows: Frozen<KeyRow>,
}

impl BorshSerialize for FrozenBucket {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.number, self.first_height, self.rows.iter().count() as u32).serialize(writer)?;
        self.rows.iter().try_for_each(|row| row.serialize(writer))
    }
}

impl BorshDeserialize for Keys {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut keys = Self::default();
        for _ in 0..u32::deserialize_reader(reader)? {
            let (number, first_height, rows) = <(u64, Height, u32)>::deserialize_reader(reader)?;
            let mut bucket = Bucket::new(first_height, rows as usize);
            for _ in 0..rows {
                let row = KeyRow::deserialize_reader(reader)?;
                if bucket.find(row.name()).is_some() {
                    return Err(io::Error::new(io::ErrorKind::InvalidData, "the snapshot repeats a key"));
                }
                bucket.push(row);
            }
            keys.numbers.insert(number);
            keys.buckets.insert(number, bucket);
        }
        Ok(keys)
    }
}

/// All the keys that ever ran of those created in one span of time. Each span begins where the last ended.
pub struct RetiredKeys {
    created: Range<UnixMillis>,
    /// The span's last bucket. The others were empty.
    bucket: Option<Bucket>,
}

impl RetiredKeys {
    pub fn created(&self) -> Range<UnixMillis> {
        self.created.clone()
    }

    /// At least the number of keys that ran: it also counts those that only a cancel named.
    pub fn len(&self) -> usize {
        self.bucket.as_ref().map_or(0, |bucket| bucket.rows.len())
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// [`Fate::Ran`], if the key is here.
    pub fn get(&self, sender: SenderId, key: Key) -> Option<Fate> {
        let bucket = self.bucket.as_ref().filter(|_| bucket_number(key) == bucket_number(self.last_key()))?;
        bucket.fate(sender, key)
    }

    /// Each key that ran, with its [`Fate::Ran`].
    pub fn iter(&self) -> impl Iterator<Item = (SenderId, Key, Fate)> {
        self.bucket.iter().flat_map(move |bucket| {
            bucket.rows.iter().filter_map(move |row| {
                let (sender, key) = row.name().expand(self.last_key());
                Some((sender, key, row.fate(bucket.first_height)?))
            })
        })
    }

    fn last_key(&self) -> Key {
        Key::new(self.created.end - 1, u128::MAX)
    }
}
