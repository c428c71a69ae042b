//! The parts in which state is hashed and stored. Each owner lists its own once, by a name that is stored.

use std::io::{self, BufReader, BufWriter, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashSet;

use super::{Change, Keyed, Row, Rows, Sum, Table};

pub type Reader<'a> = BufReader<&'a mut dyn Read>;
pub type Writer<'a> = BufWriter<&'a mut dyn Write>;
/// What an owner calls with each of its sections.
pub type Visit<'a> = dyn FnMut(&'static str, &mut dyn Section) + 'a;

pub trait Section {
    /// Covers all that is stored.
    fn sum(&mut self) -> Sum;

    fn freeze(&mut self) -> Arc<dyn FrozenSection>;

    /// Takes in what a frozen one wrote. The bytes may be damaged, so nothing is derived from them yet.
    fn read(&mut self, reader: &mut Reader) -> io::Result<()>;

    /// A section that can grow large lists its changes row by row, and has this and the next two. See [`crate::Watch`].
    fn watch(&mut self, _is_on: bool) {}

    fn changes(&mut self) -> Option<Change> {
        None
    }

    /// Takes in a change that another engine has listed. As with `read`, nothing is derived.
    fn follow(&mut self, change: Change) -> io::Result<()> {
        let Change::Whole(bytes) = change else { return Err(io::ErrorKind::Unsupported.into()) };
        self.read(&mut BufReader::new(&mut bytes.as_slice()))
    }

    fn encode(&mut self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.freeze().write(&mut BufWriter::new(&mut bytes)).expect("writing to memory cannot fail");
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

    fn watch(&mut self, is_on: bool) {
        self.pages().watch(is_on);
    }

    fn changes(&mut self) -> Option<Change> {
        Some(Change::Table(Rows::take(self.pages(), |slot| slot.as_ref().filter(|row| !row.is_blank()))))
    }

    /// A row that changes keeps its slot, which may be its number.
    fn follow(&mut self, change: Change) -> io::Result<()> {
        let Rows { begins_anew, gone, come } = change.into_rows()?;
        if begins_anew {
            *self = Self::default();
        }
        let come = come.iter().map(|it| T::try_from_slice(it)).collect::<io::Result<Vec<T>>>()?;
        let staying = HashSet::from_iter(come.iter().map(Keyed::id));
        for bytes in gone {
            let id = T::try_from_slice(&bytes)?.id();
            if !staying.contains(&id) {
                self.take(id).ok_or(io::ErrorKind::NotFound)?;
            }
        }
        for row in come {
            match self.find(row.id()) {
                Some(slot) => self.update(slot, |it| *it = row),
                None => _ = self.insert(row),
            }
        }
        Ok(())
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
