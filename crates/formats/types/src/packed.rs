//! A batch as it travels between workers and lies in their logs.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use lz4_flex::block::{compress_prepend_size, decompress_size_prepended};

use crate::batch::Batch;

/// Its body is a `u32` length and an LZ4 block. Its author packs it once, and seven disks and six links carry about half
/// the bytes (`journal/packed-batches.md`). Its digest is that of the unpacked body.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PackedBatch(pub Batch);

impl PackedBatch {
    pub fn of(batch: &Batch) -> Self {
        Self(Batch { body: compress_prepend_size(&batch.body).into(), ..*batch })
    }

    pub fn unpack(&self) -> io::Result<Batch> {
        let body = decompress_size_prepended(&self.0.body);
        Ok(Batch {
            body: body.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?.into(),
            ..self.0
        })
    }
}
