//! A long stream of rows, compressed a chunk at a time. Snapshots are stored so.
//!
//! Each chunk is a `u32` length, and so many bytes of [`columns`]. A length of 0 ends the stream.

use std::io::{self, Cursor, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::columns::{self, Compressor, Rows};

pub struct ChunkWriter<W> {
    output: W,
    rows: Rows,
    compressor: Compressor,
}

impl<W: Write> ChunkWriter<W> {
    pub fn new(output: W) -> io::Result<Self> {
        Ok(Self { output, rows: Rows::default(), compressor: Compressor::new()? })
    }

    /// `lengths` are those of the rows that `bytes` consists of.
    pub fn write(&mut self, bytes: &[u8], lengths: &[u32]) -> io::Result<()> {
        self.rows.extend(bytes, lengths);
        self.rows.compress(&mut self.compressor)?.serialize(&mut self.output)
    }

    pub fn finish(mut self) -> io::Result<()> {
        0u32.serialize(&mut self.output)
    }
}

/// Gives the rows back, laid end to end.
pub struct ChunkReader<R> {
    /// `None` after the last chunk.
    input: Option<R>,
    rows: Cursor<Vec<u8>>,
}

impl<R: Read> ChunkReader<R> {
    pub fn new(input: R) -> Self {
        Self { input: Some(input), rows: Cursor::default() }
    }
}

impl<R: Read> Read for ChunkReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.rows.position() == self.rows.get_ref().len() as u64
            && let Some(input) = &mut self.input
        {
            match Vec::<u8>::deserialize_reader(input)?.as_slice() {
                [] => self.input = None,
                chunk => self.rows = Cursor::new(columns::decompress(chunk)?),
            }
        }
        self.rows.read(buffer)
    }
}
