//! Rows found by id or by slot, and the running hash of those that are state.

use std::hash::Hash;
use std::io::{self, Read, Write};
use std::ops::{Deref, Index as IndexOp, IndexMut};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::codec;
use xxhash_rust::xxh3::xxh3_128;

use super::index::Index;
use super::{Frozen, NONE, Pages, Slot};

pub trait Keyed: Clone {
    type Id: Copy + Eq + Hash;

    fn id(&self) -> Self::Id;
}

/// A piece of state. Its encoding is what is hashed and what a snapshot stores, so fields that Borsh
/// skips are derived.
pub trait Row: Keyed + BorshSerialize + BorshDeserialize {
    /// Whether the row means the same as no row. It is then neither hashed nor stored.
    fn is_blank(&self) -> bool {
        false
    }

    /// Covers every field that is stored.
    fn sum(&self) -> Sum {
        if self.is_blank() { Sum::default() } else { Sum::of(self) }
    }
}

/// The sum of the XXH3-128 hashes of a set of values. It does not depend on their order, and a change
/// costs two hashes. It detects faults; it would not withstand a replica that lies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct Sum(u128);

impl Sum {
    #[inline(always)]
    pub fn of(value: &impl BorshSerialize) -> Self {
        Self(codec::with_encoding(value, xxh3_128))
    }

    /// For the rows that every message changes. Whole words go from registers to the hash, where the
    /// small fields of an encoding would stall the processor on their way through memory.
    #[inline(always)]
    pub fn of_words<const N: usize>(words: [u64; N]) -> Self {
        Self(xxh3_128(words.map(u64::to_le_bytes).as_flattened()))
    }

    #[inline(always)]
    pub fn add(&mut self, other: Self) {
        self.0 = self.0.wrapping_add(other.0);
    }

    #[inline(always)]
    pub fn subtract(&mut self, other: Self) {
        self.0 = self.0.wrapping_sub(other.0);
    }
}

/// The hash of an id, and a guess at its slot.
#[derive(Clone, Copy)]
pub struct Sighting {
    pub slot: Slot,
    pub hash: u32,
}

/// While nothing has been removed, slots count up from 0.
pub struct Slab<T> {
    rows: Pages<Option<T>>,
    free: Vec<Slot>,
    index: Index,
    len: usize,
}

impl<T> Default for Slab<T> {
    fn default() -> Self {
        Self { rows: Pages::default(), free: Vec::new(), index: Index::default(), len: 0 }
    }
}

impl<T: Keyed> Slab<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    /// One more than the highest slot that was ever used.
    pub fn slots(&self) -> usize {
        self.rows.len()
    }

    #[inline(always)]
    pub fn get(&self, slot: Slot) -> Option<&T> {
        self.rows.get(slot)?.as_ref()
    }

    #[inline(always)]
    pub fn hash(&self, id: T::Id) -> u32 {
        self.index.hash(id)
    }

    #[inline(always)]
    pub fn find(&self, id: T::Id) -> Option<Slot> {
        self.index.find(self.hash(id), |slot| self[slot].id() == id)
    }

    /// With a good guess it needs no hash, and nothing that follows waits for the index.
    #[inline(always)]
    pub fn find_near(&self, id: T::Id, guess: Slot) -> Option<(Slot, &T)> {
        let guessed = self.get(guess).filter(|row| row.id() == id).map(|row| (guess, row));
        guessed.or_else(|| self.search(id))
    }

    #[inline(never)]
    fn search(&self, id: T::Id) -> Option<(Slot, &T)> {
        self.find(id).map(|slot| (slot, &self[slot]))
    }

    pub fn by_id(&self, id: T::Id) -> Option<&T> {
        self.find(id).map(|slot| &self[slot])
    }

    /// In order of slot.
    pub fn iter(&self) -> impl Iterator<Item = (Slot, &T)> {
        (0..).zip(self.rows.iter()).filter_map(|(slot, row)| Some((slot, row.as_ref()?)))
    }

    /// The row's id must be new.
    #[inline(always)]
    pub fn insert(&mut self, row: T) -> Slot {
        let hash = self.hash(row.id());
        let slot = self.free.pop().unwrap_or_else(|| self.rows.push(None));
        self.rows[slot] = Some(row);
        self.index.insert(hash, slot);
        self.len += 1;
        slot
    }

    #[inline(always)]
    pub fn remove(&mut self, slot: Slot) -> T {
        let row = self.rows[slot].take().expect("the slot holds a row");
        self.index.take(self.hash(row.id()), |held| held == slot).expect("every row is in its index");
        self.len -= 1;
        self.free.push(slot);
        row
    }

    #[inline(always)]
    pub fn prefetch_index(&self, hash: u32) {
        self.index.prefetch(hash);
    }

    #[inline(always)]
    pub fn prefetch_insertion(&self, id: T::Id) {
        self.index.prefetch_insertion(self.hash(id));
    }

    /// Starts loading the slot that will be reused after `others` have been.
    #[inline(always)]
    pub fn prefetch_free(&self, others: usize) {
        if let Some(&slot) = self.free.iter().nth_back(others) {
            self.prefetch_row(slot);
        }
    }

    /// The slot that most likely has this hash, found without reading any row.
    #[inline(always)]
    pub fn guess(&self, hash: u32) -> Option<Slot> {
        self.index.find(hash, |_| true)
    }

    #[inline(always)]
    pub fn prefetch_row(&self, slot: Slot) {
        self.rows.prefetch(slot);
    }
}

impl<T> IndexOp<Slot> for Slab<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, slot: Slot) -> &T {
        self.rows[slot].as_ref().expect("the slot holds a row")
    }
}

impl<T: Clone> IndexMut<Slot> for Slab<T> {
    #[inline(always)]
    fn index_mut(&mut self, slot: Slot) -> &mut T {
        self.rows[slot].as_mut().expect("the slot holds a row")
    }
}

/// A slab of state. Every change goes through here, so the sum is always that of the rows.
pub struct Table<T> {
    slab: Slab<T>,
    sum: Sum,
}

impl<T> Default for Table<T> {
    fn default() -> Self {
        Self { slab: Slab::default(), sum: Sum::default() }
    }
}

impl<T> Deref for Table<T> {
    type Target = Slab<T>;

    #[inline(always)]
    fn deref(&self) -> &Slab<T> {
        &self.slab
    }
}

impl<T: Row> Table<T> {
    pub fn sum(&self) -> Sum {
        self.sum
    }

    #[inline(always)]
    pub fn insert(&mut self, row: T) -> Slot {
        self.sum.add(row.sum());
        self.slab.insert(row)
    }

    #[inline(always)]
    pub fn remove(&mut self, slot: Slot) -> T {
        let row = self.slab.remove(slot);
        self.sum.subtract(row.sum());
        row
    }

    /// Takes the row with this id out, if there is one.
    pub fn take(&mut self, id: T::Id) -> Option<T> {
        self.find(id).map(|slot| self.remove(slot))
    }

    /// The slot of the row with this id. With a good guess, nothing that follows waits for the index.
    #[inline(always)]
    pub fn locate(&self, id: T::Id, Sighting { slot, hash }: Sighting) -> Option<(Sighting, &T)> {
        let guessed = self.get(slot).filter(|row| row.id() == id && !row.is_blank()).map(|row| (slot, row));
        let (slot, row) = guessed.or_else(|| self.search(id))?;
        Some((Sighting { slot, hash }, row))
    }

    /// Takes a row that was just located out of the state, but leaves it in its slot until
    /// [`release`](Self::release). The caller must make it blank, so that no snapshot stores it.
    #[inline(always)]
    pub fn unlist(&mut self, Sighting { slot, hash }: Sighting) -> &mut T {
        let Self { slab: Slab { rows, index, len, .. }, sum } = self;
        index.take(hash, |held| held == slot).expect("every row is in its index");
        *len -= 1;
        let row = rows[slot].as_mut().expect("the slot holds a row");
        sum.subtract(row.sum());
        row
    }

    /// For an id that has not been looked for yet.
    #[inline(always)]
    pub fn sight(&self, id: T::Id) -> Sighting {
        Sighting { slot: NONE, hash: self.hash(id) }
    }

    /// Frees the slot of a row that was unlisted.
    #[inline(always)]
    pub fn release(&mut self, slot: Slot) {
        self.slab.rows[slot] = None;
        self.slab.free.push(slot);
    }

    /// `change` must keep the row's id.
    pub fn update<R>(&mut self, slot: Slot, change: impl FnOnce(&mut T) -> R) -> R {
        let row = &mut self.slab[slot];
        self.sum.subtract(row.sum());
        let result = change(row);
        self.sum.add(row.sum());
        result
    }

    /// For changing derived fields only.
    #[inline(always)]
    pub fn derived_mut(&mut self, slot: Slot) -> &mut T {
        &mut self.slab[slot]
    }

    pub fn freeze(&mut self) -> FrozenTable<T> {
        FrozenTable(self.slab.rows.freeze())
    }
}

/// Encoded as a `u32` count and the rows in order of slot, and decoded as a [`Table`].
#[derive(Clone)]
pub struct FrozenTable<T>(Frozen<Option<T>>);

impl<T: Row> FrozenTable<T> {
    /// In order of slot.
    pub fn rows(&self) -> impl Iterator<Item = &T> {
        self.0.iter().flatten()
    }
}

impl<T: Row> BorshSerialize for FrozenTable<T> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut rows = self.0.iter().flatten().filter(|row| !row.is_blank());
        (rows.clone().count() as u32).serialize(writer)?;
        rows.try_for_each(|row| row.serialize(writer))
    }
}

impl<T: Row> BorshDeserialize for Table<T> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut table = Self::default();
        for _ in 0..u32::deserialize_reader(reader)? {
            let row = T::deserialize_reader(reader)?;
            if table.find(row.id()).is_some() {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "the snapshot repeats a row"));
            }
            table.insert(row);
        }
        Ok(table)
    }
}
