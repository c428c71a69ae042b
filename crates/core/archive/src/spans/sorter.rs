//! Sorts more entries than fit in memory.

use std::io;

use itertools::Itertools;
use tidewater_types::codec;

use super::scratch::Checked;
use super::{Entry, RowKey, Scratch};

/// The merge holds this much of each run.
const PART_BYTES: usize = 256 << 10;

pub struct Sorter<'a> {
    scratch: &'a dyn Scratch,
    runs: Vec<Vec<Checked>>,
    open: Vec<Checked>,
    part: Vec<u8>,
}

impl<'a> Sorter<'a> {
    pub fn new(scratch: &'a dyn Scratch) -> Self {
        Self { scratch, runs: Vec::new(), open: Vec::new(), part: Vec::new() }
    }

    /// A run's entries come in order of key.
    pub fn push(&mut self, key: RowKey, value: &[u8]) -> io::Result<()> {
        codec::append(&mut self.part, &(key, value));
        if self.part.len() >= PART_BYTES { self.end_part() } else { Ok(()) }
    }

    fn end_part(&mut self) -> io::Result<()> {
        self.open.push(Checked::new(self.scratch, &self.part)?);
        self.part.clear();
        Ok(())
    }

    pub fn end_run(&mut self) -> io::Result<()> {
        self.end_part()?;
        self.runs.push(std::mem::take(&mut self.open));
        Ok(())
    }

    /// Of the runs that have ended. It frees their room as it goes.
    pub fn sorted(self) -> impl Iterator<Item = io::Result<Entry>> + use<> {
        let read = |part: Checked| codec::sequence(&part.read()?).collect::<io::Result<Vec<Entry>>>();
        let runs = self.runs.into_iter().map(move |run| run.into_iter().map(read).flatten_ok());
        merge(runs).map_ok(|(_, entry)| entry)
    }
}

/// Each entry with the place of its run. Those of one key come in the order of their runs.
pub fn merge<I: Iterator<Item = io::Result<Entry>>>(
    runs: impl Iterator<Item = I>,
) -> impl Iterator<Item = io::Result<(usize, Entry)>> {
    let placed = runs.enumerate().map(|(place, run)| run.map_ok(move |entry| (place, entry)));
    let order = |it: &io::Result<(usize, Entry)>| it.as_ref().ok().map(|&(place, (key, _))| (key, place));
    placed.kmerge_by(move |a: &_, b: &_| order(a) < order(b))
}
