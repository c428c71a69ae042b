//! What the outcomes of the takes that filled leave out. They lie in the keys' buckets of time, so that only the newest are
//! written to, and a bucket retires at no cost for each.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::io::{self, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use tidewater_types::{AccountId, Key, SenderId, Side};

use super::bucket::bucket_number;
use crate::store::{FrozenSection, Reader, Section, Sum};

type Rows = HashMap<(Key, SenderId), (AccountId, Side)>;

#[derive(Clone, Default)]
pub struct Takes {
    /// A snapshot shares them, and the few that change meanwhile are copied.
    buckets: BTreeMap<u64, (Arc<Rows>, Sum)>,
    sum: Sum,
}

impl Takes {
    /// False, with nothing done, if the take is there already.
    pub fn insert(&mut self, row @ (key, sender, account, side): (Key, SenderId, AccountId, Side)) -> bool {
        let number = bucket_number(key);
        if !self.buckets.contains_key(&number) {
            // The one just before may still be filling.
            let expected = self.buckets.get(&number.wrapping_sub(2)).map_or(0, |(rows, _)| rows.len());
            let rows = Rows::with_capacity_and_hasher(expected, Default::default());
            self.buckets.insert(number, (rows.into(), Sum::default()));
        }
        let (rows, sum) = self.buckets.get_mut(&number).expect("it has been added");
        let Entry::Vacant(vacancy) = Arc::make_mut(rows).entry((key, sender)) else { return false };
        vacancy.insert((account, side));
        let added = Sum::of(&row);
        sum.add(added);
        self.sum.add(added);
        true
    }

    pub fn get(&self, key: Key, sender: SenderId) -> Option<(AccountId, Side)> {
        self.buckets.get(&bucket_number(key))?.0.get(&(key, sender)).copied()
    }

    pub fn retire(&mut self, first_kept: u64) {
        while let Some(oldest) = self.buckets.first_entry().filter(|it| *it.key() < first_kept) {
            self.sum.subtract(oldest.remove().1);
        }
    }
}

/// As a table is encoded.
impl BorshSerialize for Takes {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.buckets.values().map(|(rows, _)| rows.len()).sum::<usize>() as u32).serialize(writer)?;
        self.buckets.values().flat_map(|(rows, _)| rows.iter()).try_for_each(|row| row.serialize(writer))
    }
}

impl Section for Takes {
    fn sum(&mut self) -> Sum {
        self.sum
    }

    fn freeze(&mut self) -> Arc<dyn FrozenSection> {
        Arc::new(self.clone())
    }

    fn read(&mut self, reader: &mut Reader) -> io::Result<()> {
        *self = Self::default();
        for _ in 0..u32::deserialize_reader(reader)? {
            if !self.insert(BorshDeserialize::deserialize_reader(reader)?) {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "the snapshot repeats a take"));
            }
        }
        Ok(())
    }
}
