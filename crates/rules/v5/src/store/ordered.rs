//! A set of small rows that is also read in order.

use std::collections::BTreeSet;
use std::hash::Hash;
use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Keyed, Row, Section, Table};

pub trait Member: Copy + Ord + Hash + BorshSerialize + BorshDeserialize + Send + Sync + 'static {}

impl<T: Copy + Ord + Hash + BorshSerialize + BorshDeserialize + Send + Sync + 'static> Member for T {}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Stored<T>(T);

impl<T: Member> Keyed for Stored<T> {
    type Id = T;

    fn id(&self) -> T {
        self.0
    }
}

impl<T: Member> Row for Stored<T> {}

pub struct Ordered<T> {
    table: Table<Stored<T>>,
    /// Derived.
    sorted: BTreeSet<T>,
}

impl<T> Default for Ordered<T> {
    fn default() -> Self {
        Self { table: Table::default(), sorted: BTreeSet::new() }
    }
}

impl<T> Deref for Ordered<T> {
    type Target = BTreeSet<T>;

    #[inline(always)]
    fn deref(&self) -> &BTreeSet<T> {
        &self.sorted
    }
}

impl<T: Member> Ordered<T> {
    pub fn section(&mut self) -> &mut dyn Section {
        &mut self.table
    }

    /// Call it once the section has been read.
    pub fn derive(&mut self) {
        self.sorted = self.table.sorted().map(|row| row.0).collect();
    }

    /// False if it was there already.
    pub fn insert(&mut self, row: T) -> bool {
        self.sorted.insert(row).then(|| self.table.insert(Stored(row))).is_some()
    }

    pub fn remove(&mut self, row: T) {
        if self.sorted.remove(&row) {
            self.table.take(row);
        }
    }

    pub fn pop_first_if(&mut self, is_wanted: impl FnOnce(&T) -> bool) -> Option<T> {
        self.sorted.first().copied().filter(is_wanted).inspect(|&row| self.remove(row))
    }
}
