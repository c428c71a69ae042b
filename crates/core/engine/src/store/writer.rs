//! Hands a snapshot's bytes on in chunks, and says where its rows end, so that they can be compressed by column.

use std::io::{self, Write};

use borsh::BorshSerialize;
use tidewater_types::codec;

/// A chunk stays in a core's own cache while it is compressed.
const CHUNK_BYTES: usize = 384 << 10;

/// Takes each chunk, with the lengths of the rows that it consists of.
pub type Sink<'a> = &'a mut dyn FnMut(&[u8], &[u32]) -> io::Result<()>;

/// What goes through [`Write`] between two [rows](Self::row) counts as one more.
pub struct Writer<'a> {
    sink: Sink<'a>,
    bytes: Vec<u8>,
    lengths: Vec<u32>,
    /// Of the last row.
    end: usize,
}

impl<'a> Writer<'a> {
    pub fn run(sink: Sink<'a>, write: impl FnOnce(&mut Self) -> io::Result<()>) -> io::Result<()> {
        let mut writer = Self { sink, bytes: Vec::new(), lengths: Vec::new(), end: 0 };
        write(&mut writer)?;
        writer.end_chunk_from(1)
    }

    #[inline(always)]
    pub fn row(&mut self, row: &impl BorshSerialize) -> io::Result<()> {
        self.end_row();
        codec::append(&mut self.bytes, row);
        self.end_row();
        self.end_chunk_from(CHUNK_BYTES)
    }

    /// Two tables' rows may have one length, and would then share their columns. That matters only if they are many.
    pub fn end_section(&mut self) -> io::Result<()> {
        self.end_chunk_from(CHUNK_BYTES / 16)
    }

    #[inline(always)]
    fn end_row(&mut self) {
        if self.bytes.len() > self.end {
            self.lengths.push((self.bytes.len() - self.end) as u32);
            self.end = self.bytes.len();
        }
    }

    #[inline(always)]
    fn end_chunk_from(&mut self, least_bytes: usize) -> io::Result<()> {
        if self.bytes.len() >= least_bytes { self.end_chunk() } else { Ok(()) }
    }

    #[cold]
    fn end_chunk(&mut self) -> io::Result<()> {
        self.end_row();
        (self.sink)(&self.bytes, &self.lengths)?;
        self.bytes.clear();
        self.lengths.clear();
        self.end = 0;
        Ok(())
    }
}

impl Write for Writer<'_> {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.bytes.extend_from_slice(bytes);
        self.end_chunk_from(CHUNK_BYTES).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.end_chunk_from(1)
    }
}
