//! Room for bytes that can be had again.

use std::io;

use crate::table::invalid;

/// Nothing here outlasts the process. Every call blocks.
pub trait Scratch: Send + Sync {
    fn keep(&self, bytes: &[u8]) -> io::Result<Box<dyn Kept>>;
}

/// Dropping it frees its room.
pub trait Kept: Send + Sync {
    fn read(&self) -> io::Result<Vec<u8>>;
}

/// For a node without a real disk.
pub struct InMemory;

impl Scratch for InMemory {
    fn keep(&self, bytes: &[u8]) -> io::Result<Box<dyn Kept>> {
        Ok(Box::new(bytes.to_vec()))
    }
}

impl Kept for Vec<u8> {
    fn read(&self) -> io::Result<Vec<u8>> {
        Ok(self.clone())
    }
}

/// With a checksum that stays in memory.
pub(super) struct Checked(Box<dyn Kept>, u32);

impl Checked {
    pub fn new(scratch: &dyn Scratch, bytes: &[u8]) -> io::Result<Self> {
        Ok(Self(scratch.keep(bytes)?, crc32fast::hash(bytes)))
    }

    pub fn read(&self) -> io::Result<Vec<u8>> {
        let bytes = self.0.read()?;
        if crc32fast::hash(&bytes) == self.1 { Ok(bytes) } else { Err(invalid("a scratch file is damaged")) }
    }
}
