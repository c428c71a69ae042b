//! The state hash, and snapshots of the state that it covers.
//!
//! A snapshot is, in Borsh: the magic `TWSN`, a `u32` version, the newest header, each of [`Engine::sections`], and last the
//! digest of the header. A table is a `u32` count and its rows. The order of rows may differ between replicas, so compare
//! snapshots by their headers and not by their bytes.

use std::io::{self, BufReader, BufWriter, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::block::BlockHeader;
use tidewater_types::{Digest, codec};

use crate::Engine;
use crate::store::FrozenSection;

const MAGIC: [u8; 4] = *b"TWSN";
const VERSION: u32 = 6;
const BUFFER_BYTES: usize = 1 << 16;

/// The state after one block. It shares memory with the engine, which copies a row before changing
/// it, so write it soon.
#[derive(Clone)]
pub struct Snapshot {
    header: BlockHeader,
    sections: Vec<Arc<dyn FrozenSection>>,
}

impl Snapshot {
    pub fn header(&self) -> BlockHeader {
        self.header
    }

    /// Each section is dropped as soon as it is written.
    pub fn write_to(self, writer: &mut dyn Write) -> io::Result<()> {
        let writer = &mut BufWriter::with_capacity(BUFFER_BYTES, writer);
        (MAGIC, VERSION, self.header).serialize(writer)?;
        self.sections.into_iter().try_for_each(|section| section.write(writer))?;
        self.header.digest().serialize(writer)?;
        writer.flush()
    }
}

fn invalid(reason: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason)
}

impl Engine {
    pub(crate) fn state_hash(&mut self) -> Digest {
        let mut state = codec::encode(&(self.header().height, self.header().time));
        self.sections(&mut |_, section| codec::append(&mut state, &section.sum()));
        Digest::of(&state)
    }

    /// Costs a pointer for each page of state, and copies nothing.
    ///
    /// # Panics
    /// If anything has been applied since the last seal.
    pub fn snapshot(&mut self) -> Snapshot {
        let is_between_blocks =
            self.block.is_empty() && self.queues.iter().all(|(_, claim)| claim.has_waited);
        assert!(is_between_blocks, "a snapshot is taken between blocks");
        let mut sections = Vec::new();
        self.sections(&mut |_, section| sections.push(section.freeze()));
        Snapshot { header: self.header(), sections }
    }

    /// Reads a snapshot, and refuses it unless its content has the state hash in its header. It may
    /// read past the snapshot's end.
    pub fn restore(reader: &mut dyn Read) -> io::Result<Self> {
        let reader = &mut BufReader::with_capacity(BUFFER_BYTES, reader);
        match BorshDeserialize::deserialize_reader(reader)? {
            (MAGIC, VERSION) => {}
            (MAGIC, version) => {
                return Err(invalid(format!(
                    "the snapshot has version {version}; this build reads {VERSION}"
                )));
            }
            _ => return Err(invalid("the data is not a snapshot".into())),
        }
        let header = BlockHeader::deserialize_reader(reader)?;
        let (mut engine, mut result) = (Self::empty(header), Ok(()));
        engine.sections(&mut |_, section| {
            if result.is_ok() {
                result = section.read(reader);
            }
        });
        result?;
        // Checked before anything is derived, since rows of a damaged snapshot may name rows that are missing.
        if Digest::deserialize_reader(reader)? != header.digest() || engine.state_hash() != header.state {
            return Err(invalid("the snapshot is damaged: its content does not match its hash".into()));
        }
        engine
            .derive()
            .ok_or_else(|| invalid("the snapshot is damaged: an order that waits has lost its key".into()))
    }
}
