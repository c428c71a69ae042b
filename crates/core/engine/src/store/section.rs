//! The parts in which state is hashed and stored. Each owner lists its own once, by a name that is stored.

use std::io::{self, BufReader, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Row, Sum, Table, Writer};

pub type Reader<'a> = BufReader<&'a mut dyn Read>;
/// What an owner calls with each of its sections.
pub type Visit<'a> = dyn FnMut(&'static str, &mut dyn Section) + 'a;

pub trait Section {
    /// Covers all that is stored.
    fn sum(&mut self) -> Sum;

    fn freeze(&mut self) -> Arc<dyn FrozenSection>;

    /// Takes in what a frozen one wrote. The bytes may be damaged, so nothing is derived from them yet.
    fn read(&mut self, reader: &mut Reader) -> io::Result<()>;

    fn encode(&mut self) -> Vec<u8> {
        let mut bytes = Vec::new();
        let sink = &mut |chunk: &[u8], _: &[u32]| bytes.write_all(chunk);
        Writer::run(sink, |writer| self.freeze().write(writer)).expect("writing to memory cannot fail");
        bytes
    }
}

pub trait FrozenSection: Send + Sync {
    fn write(&self, writer: &mut Writer) -> io::Result<()>;
}

impl<T: BorshSerialize + Send + Sync> FrozenSection for T {
    fn write(&self, writer: &mut Writer) -> io::Result<()> {
        self.serialize(writer)
    }
}

impl<T: Row + Send + Sync + 'static> Section for Table<T> {
    fn sum(&mut self) -> Sum {
        Table::sum(self)
    }

    fn freeze(&mut self) -> Arc<dyn FrozenSection> {
        Arc::new(Table::freeze(self))
    }

    fn read(&mut self, reader: &mut Reader) -> io::Result<()> {
        Self::deserialize_reader(reader).map(|table| *self = table)
    }
}

/// State that is small enough to hash whole at each seal, and to clone for a snapshot.
pub struct Whole<'a, T>(pub &'a mut T);

impl<T: Clone + BorshSerialize + BorshDeserialize + Send + Sync + 'static> Section for Whole<'_, T> {
    fn sum(&mut self) -> Sum {
        Sum::of(self.0)
    }

    fn freeze(&mut self) -> Arc<dyn FrozenSection> {
        Arc::new(self.0.clone())
    }

    fn read(&mut self, reader: &mut Reader) -> io::Result<()> {
        T::deserialize_reader(reader).map(|value| *self.0 = value)
    }
}
