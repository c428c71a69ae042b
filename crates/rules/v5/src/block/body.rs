//! The records of the open block, hashed as they gather so that a seal has little left to do.

use std::io::{self, Write};
use std::mem;

use borsh::BorshSerialize;
use tidewater_types::Digest;
use tidewater_types::quick::{Cursor, MOST_BYTES};

/// BLAKE3 is fastest on whole powers of two, and this much is still in cache.
const HASH_STEP_BYTES: usize = 1 << 16;
const GROWTH_BYTES: usize = 1 << 12;

#[derive(Default)]
pub struct Body {
    /// Longer than `len`. It becomes the block's body, so that a seal copies nothing.
    buffer: Vec<u8>,
    len: usize,
    hasher: blake3::Hasher,
}

impl Body {
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    #[inline(never)]
    pub fn append(&mut self, record: &impl BorshSerialize) {
        record.serialize(self).expect("writing to memory cannot fail");
    }

    /// Appends what `write` writes, if it gives a length.
    #[inline(always)]
    pub fn try_append(&mut self, write: impl FnOnce(Cursor) -> Option<usize>) -> bool {
        if self.len + MOST_BYTES > self.buffer.len() {
            self.grow(self.len + MOST_BYTES);
        }
        let room = self.buffer[self.len..].first_chunk_mut().expect("there is room");
        write(Cursor::new(room)).map(|length| self.len += length).is_some()
    }

    /// Hashes the whole steps that have gathered.
    #[inline]
    pub fn catch_up(&mut self) {
        let (hashed, whole) = (self.hasher.count() as usize, self.len - self.len % HASH_STEP_BYTES);
        if hashed < whole {
            self.hasher.update(&self.buffer[hashed..whole]);
        }
    }

    /// Takes the bytes and their hash, and starts again.
    pub fn finish(&mut self) -> (Vec<u8>, Digest) {
        let len = mem::take(&mut self.len);
        let mut bytes = mem::replace(&mut self.buffer, Vec::with_capacity(len + len / 2));
        bytes.truncate(len);
        bytes.shrink_to_fit();
        let digest = self.hasher.update(&bytes[self.hasher.count() as usize..]).finalize();
        self.hasher.reset();
        (bytes, Digest(digest.into()))
    }

    #[cold]
    fn grow(&mut self, least: usize) {
        self.buffer.resize(least + GROWTH_BYTES, 0);
    }
}

/// Unlike a `Vec`'s, these writes are always inlined, so that a field is one move.
impl Write for Body {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline(always)]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        let (start, end) = (self.len, self.len + bytes.len());
        if end > self.buffer.len() {
            self.grow(end);
        }
        self.buffer[start..end].copy_from_slice(bytes);
        self.len = end;
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
