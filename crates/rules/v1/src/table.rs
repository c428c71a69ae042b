//! Rows in order of id, with the sum of their hashes.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::codec;
use xxhash_rust::xxh3::xxh3_128;

pub fn hash(value: &impl BorshSerialize) -> u128 {
    xxh3_128(&codec::encode(value))
}

pub trait Row: BorshSerialize + BorshDeserialize {
    type Id: Copy + Ord;

    fn id(&self) -> Self::Id;

    fn hash(&self) -> u128 {
        hash(self)
    }
}

pub struct Table<T: Row> {
    rows: BTreeMap<T::Id, T>,
    pub(crate) sum: u128,
}

impl<T: Row> Default for Table<T> {
    fn default() -> Self {
        Self { rows: BTreeMap::new(), sum: 0 }
    }
}

impl<T: Row> Deref for Table<T> {
    type Target = BTreeMap<T::Id, T>;

    fn deref(&self) -> &Self::Target {
        &self.rows
    }
}

impl<T: Row> Table<T> {
    /// Returns the row that it replaces.
    pub(crate) fn put(&mut self, row: T) -> Option<T> {
        self.sum = self.sum.wrapping_add(row.hash());
        self.rows.insert(row.id(), row).inspect(|old| self.sum = self.sum.wrapping_sub(old.hash()))
    }

    pub(crate) fn take(&mut self, id: T::Id) -> Option<T> {
        self.rows.remove(&id).inspect(|old| self.sum = self.sum.wrapping_sub(old.hash()))
    }

    pub(crate) fn update<R>(&mut self, id: T::Id, change: impl FnOnce(&mut T) -> R) -> R {
        let row = self.rows.get_mut(&id).expect("the row exists");
        let before = row.hash();
        let result = change(row);
        self.sum = self.sum.wrapping_sub(before).wrapping_add(row.hash());
        result
    }

    pub(crate) fn remove_if(&mut self, is_over: impl Fn(&T) -> bool) {
        let over = self.rows.extract_if(.., |_, row| is_over(row));
        self.sum = over.fold(self.sum, |sum, (_, row)| sum.wrapping_sub(row.hash()));
    }
}

impl<T: Row> BorshSerialize for Table<T> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.rows.values().collect::<Vec<_>>().serialize(writer)
    }
}

impl<T: Row> BorshDeserialize for Table<T> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut table = Self::default();
        for _ in 0..u32::deserialize_reader(reader)? {
            table.put(T::deserialize_reader(reader)?);
        }
        Ok(table)
    }
}
