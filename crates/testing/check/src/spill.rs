//! Buckets of records that many threads fill. Past a fixed amount they go to a temporary file.

use std::fs::File;
use std::io;
use std::marker::PhantomData;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{OnceLock, RwLock};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::codec;

const MEMORY_BYTES: u64 = 2 << 30;
const CHUNK_BYTES: usize = 64 * 1024;

pub(crate) struct Spill<T> {
    buckets: Vec<RwLock<Vec<Chunk>>>,
    memory_bytes: u64,
    stored_bytes: AtomicU64,
    file: OnceLock<io::Result<File>>,
    record: PhantomData<fn(T) -> T>,
}

enum Chunk {
    Memory(Box<[u8]>),
    File { offset: u64, length: usize },
}

impl<T: BorshSerialize + BorshDeserialize> Spill<T> {
    pub fn new(buckets: usize) -> Self {
        Self::with_memory(buckets, MEMORY_BYTES)
    }

    fn with_memory(buckets: usize, memory_bytes: u64) -> Self {
        Self {
            buckets: (0..buckets).map(|_| RwLock::default()).collect(),
            memory_bytes,
            stored_bytes: AtomicU64::new(0),
            file: OnceLock::new(),
            record: PhantomData,
        }
    }

    pub fn buckets(&self) -> usize {
        self.buckets.len()
    }

    pub fn writer(&self) -> SpillWriter<'_, T> {
        SpillWriter { spill: self, buffers: vec![Vec::new(); self.buckets.len()] }
    }

    /// Visits a bucket's records in no particular order. A bucket past the last is empty.
    pub fn read(&self, bucket: usize, mut visit: impl FnMut(T)) -> io::Result<()> {
        let Some(chunks) = self.buckets.get(bucket) else { return Ok(()) };
        let mut buffer = Vec::new();
        for chunk in chunks.read().expect("no holder panics").iter() {
            let bytes = match *chunk {
                Chunk::Memory(ref bytes) => bytes,
                Chunk::File { offset, length } => {
                    buffer.resize(length, 0);
                    self.file()?.read_exact_at(&mut buffer, offset)?;
                    &buffer[..]
                }
            };
            codec::sequence(bytes).try_for_each(|record| record.map(&mut visit))?;
        }
        Ok(())
    }

    fn store(&self, bucket: usize, bytes: &[u8]) -> io::Result<()> {
        let before = self.stored_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        let chunk = match before.checked_sub(self.memory_bytes) {
            None => Chunk::Memory(bytes.into()),
            Some(offset) => {
                self.file()?.write_all_at(bytes, offset).map_err(|error| temporary(&error))?;
                Chunk::File { offset, length: bytes.len() }
            }
        };
        self.buckets[bucket].write().expect("no holder panics").push(chunk);
        Ok(())
    }

    fn file(&self) -> io::Result<&File> {
        self.file.get_or_init(tempfile::tempfile).as_ref().map_err(temporary)
    }
}

fn temporary(error: &io::Error) -> io::Error {
    let folder = std::env::temp_dir();
    io::Error::new(error.kind(), format!("the checker's temporary file in {}: {error}", folder.display()))
}

pub(crate) struct SpillWriter<'a, T> {
    spill: &'a Spill<T>,
    buffers: Vec<Vec<u8>>,
}

impl<T: BorshSerialize + BorshDeserialize> SpillWriter<'_, T> {
    pub fn buckets(&self) -> usize {
        self.buffers.len()
    }

    pub fn push(&mut self, bucket: usize, record: &T) -> io::Result<()> {
        let buffer = &mut self.buffers[bucket];
        codec::append(buffer, record);
        if buffer.len() >= CHUNK_BYTES {
            self.spill.store(bucket, buffer)?;
            buffer.clear();
        }
        Ok(())
    }

    pub fn finish(self) -> io::Result<()> {
        let mut filled = self.buffers.iter().enumerate().filter(|(_, buffer)| !buffer.is_empty());
        filled.try_for_each(|(bucket, buffer)| self.spill.store(bucket, buffer))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_survive_the_trip_through_the_file() {
        let spill = Spill::<u64>::with_memory(3, 100_000);
        let mut writer = spill.writer();
        (0..90_000).for_each(|number| writer.push(number as usize % 3, &number).unwrap());
        writer.finish().unwrap();
        let mut read = Vec::new();
        spill.read(1, |number| read.push(number)).unwrap();
        assert!(spill.file.get().is_some());
        assert_eq!(read, (1..90_000).step_by(3).collect::<Vec<_>>());
    }
}
