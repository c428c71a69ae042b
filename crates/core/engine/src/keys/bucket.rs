//! The keys that were created in one short span of time.

use std::io::{self, Read};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{Fate, Height, Key, Outcome, SenderId, UnixMillis};

use super::index::{KeyIndex, Vacancy};
use super::name_id;
use super::row::{KeyRow, Name};
use crate::store::{Frozen, FrozenSection, Pages, Reader, Section, Sum, Writer, or_hash_of};

/// A power of two.
pub const BUCKET_MS: u64 = 32;

#[inline(always)]
pub fn bucket_number(key: Key) -> u64 {
    key.created() / BUCKET_MS
}

pub struct Bucket {
    pub number: u64,
    /// The block that was open when the bucket was made.
    pub first_height: Height,
    /// The first block of each epoch that has begun since. It is derived.
    pub epoch_starts: Vec<Height>,
    pub rows: Pages<KeyRow>,
    pub index: KeyIndex,
    pub sum: Sum,
}

impl Bucket {
    pub fn new(number: u64, first_height: Height, expected_keys: usize) -> Self {
        let index = KeyIndex::with_capacity(expected_keys);
        Self {
            number,
            first_height,
            epoch_starts: Vec::new(),
            rows: Pages::default(),
            index,
            sum: Sum::default(),
        }
    }

    #[inline(always)]
    pub fn find(&self, sender: SenderId, key: Key) -> Result<u32, Vacancy> {
        self.find_by(0, sender, key)
    }

    /// `hash` is that of its [`name_id`], or 0.
    #[inline(always)]
    pub fn find_by(&self, hash: u32, sender: SenderId, key: Key) -> Result<u32, Vacancy> {
        let is_it = |slot: u32| self.rows[slot].name() == Name::new(sender, key);
        self.index.find(or_hash_of(hash, name_id(sender, key)), is_it)
    }

    /// See [`Keys::opening`](super::Keys::opening).
    #[inline(always)]
    pub fn opening(&self, key: Key, hash: u32, now: UnixMillis) -> Option<Vacancy> {
        (key.deadline() >= now).then_some(())?;
        self.index.find(hash, |_| true).err()
    }

    fn find_row(&self, row: &KeyRow) -> Result<u32, Vacancy> {
        let (sender, key) = row.name().expand(Key::new(self.number.wrapping_mul(BUCKET_MS), 0));
        self.find(sender, key)
    }

    pub fn fate(&self, sender: SenderId, key: Key) -> Option<Fate> {
        self.fate_of(&self.rows[self.find(sender, key).ok()?])
    }

    pub fn fate_of(&self, row: &KeyRow) -> Option<Fate> {
        let mut fate = row.fate(self.first_height)?;
        if let Fate::Ran { outcome: Outcome { height, .. }, .. } = &mut fate {
            *height = self.height_of(row);
        }
        Some(fate)
    }

    /// Of a key that ran. A row has too few bits for a leap of 1,024 epochs, so the number of its block says which epoch it is of.
    #[inline]
    pub fn height_of(&self, row: &KeyRow) -> Height {
        let height = row.height(self.first_height);
        let start = self.epoch_starts.iter().rfind(|it| it.number() <= height.number());
        start.map_or(height, |start| height.in_epoch(start.epoch()))
    }

    #[inline(always)]
    pub fn push(&mut self, vacancy: Vacancy, row: KeyRow) -> u32 {
        self.sum.add(row.sum());
        let slot = self.rows.push(row);
        self.index.insert(vacancy, slot);
        slot
    }

    /// A queued row adds nothing to the sum.
    #[inline(always)]
    pub fn settle(&mut self, slot: u32, outcome: Outcome) {
        let row = &mut self.rows[slot];
        assert!(row.is_queued(), "a key has one outcome");
        *row = row.ran(outcome.height.since(self.first_height), outcome.effect);
        self.sum.add(row.sum());
    }

    #[inline(always)]
    pub fn update(&mut self, slot: u32, change: impl FnOnce(KeyRow) -> KeyRow) {
        let row = &mut self.rows[slot];
        self.sum.subtract(row.sum());
        *row = change(*row);
        self.sum.add(row.sum());
    }
}

struct FrozenBucket {
    number: u64,
    first_height: Height,
    rows: Frozen<KeyRow>,
}

/// Encoded as a `Vec`.
struct FrozenBuckets(Vec<FrozenBucket>);

impl FrozenSection for FrozenBuckets {
    fn write(&self, writer: &mut Writer) -> io::Result<()> {
        (self.0.len() as u32).serialize(writer)?;
        for FrozenBucket { number, first_height, rows } in &self.0 {
            (number, first_height, rows.len() as u32).serialize(writer)?;
            rows.iter().try_for_each(|row| writer.row(row))?;
        }
        Ok(())
    }
}

impl BorshDeserialize for Bucket {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (number, first_height, rows) = <(u64, Height, u32)>::deserialize_reader(reader)?;
        let mut bucket = Self::new(number, first_height, rows as usize);
        for _ in 0..rows {
            let row = KeyRow::deserialize_reader(reader)?;
            let Err(vacancy) = bucket.find_row(&row) else {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "the snapshot repeats a key"));
            };
            bucket.push(vacancy, row);
        }
        Ok(bucket)
    }
}

impl Section for Vec<Bucket> {
    fn sum(&mut self) -> Sum {
        let mut sum = Sum::default();
        self.iter().for_each(|bucket| sum.add(Sum::of(&(bucket.number, bucket.first_height, bucket.sum))));
        sum
    }

    fn freeze(&mut self) -> Arc<dyn FrozenSection> {
        let freeze = |&mut Bucket { number, first_height, ref mut rows, .. }| FrozenBucket {
            number,
            first_height,
            rows: rows.freeze(),
        };
        Arc::new(FrozenBuckets(self.iter_mut().map(freeze).collect()))
    }

    fn read(&mut self, reader: &mut Reader) -> io::Result<()> {
        *self = Self::deserialize_reader(reader)?;
        if !self.is_sorted_by(|one, next| one.number < next.number) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the snapshot's keys are out of order"));
        }
        Ok(())
    }
}
