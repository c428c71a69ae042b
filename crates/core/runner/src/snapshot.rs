//! The snapshot file.
//!
//! | bytes | content |
//! |---|---|
//! | 8 | `TWSTATE` and the version, 2 or 3 |
//! | | the venue's [`Genesis`], and the [`Anchor`] that sealed the newest block |
//! | | the engine's state, in the engine's own versioned format. Version 3 has it [compressed by column](ChunkWriter) |
//! | 4 | the CRC-32 of all before |
//!
//! Its name is `snapshot-HEIGHT-ANCHOR`, with 16 decimal digits for each number. Numbers are little-endian,
//! and values are Borsh. It is written under a temporary name, synced and renamed.
//!
//! Version 3 is written from rules 7 on. Until then, a node of an earlier release may have to load the file.

use std::io::{self, BufReader, BufWriter, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_archive::{ChunkReader, ChunkWriter, Fault};
use tidewater_rules::{AnchorOfRules1, AnyEngine, Snapshot};
use tidewater_types::Height;
use tidewater_types::dag::Anchor;
use tidewater_types::seal::Rules;
use tidewater_types::venue::Genesis;

use crate::runner::Runner;

const MAGIC: [u8; 8] = *b"TWSTATE\x03";
const UNCOMPRESSED_MAGIC: [u8; 8] = *b"TWSTATE\x02";
const MAGIC_OF_RULES_1: [u8; 8] = *b"TWSTATE\x01";
/// The CRC-32 of any bytes followed by their own CRC-32.
const RESIDUE: u32 = 0x2144_df1c;
const BUFFER_BYTES: usize = 256 << 10;

/// Where in the order a snapshot was taken, which is also its file's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name {
    pub height: Height,
    pub index: u64,
}

impl Name {
    pub fn of(anchor: &Anchor) -> Self {
        Self { height: anchor.height, index: anchor.id.index }
    }

    pub fn parse(file: &str) -> Option<Self> {
        let (height, index) = file.strip_prefix("snapshot-")?.split_once('-')?;
        Some(Self { height: Height(height.parse().ok()?), index: index.parse().ok()? })
    }

    pub fn file(self) -> String {
        format!("snapshot-{:016}-{:016}", self.height.0, self.index)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    /// The bytes are not those that were written.
    #[error("it is damaged: {0}")]
    Damaged(io::Error),
    /// This says nothing of its bytes.
    #[error("it cannot be read: {0}")]
    Unreadable(io::Error),
    /// The file is whole, so discarding it would hide a mistake.
    #[error("this program cannot use it: {0}")]
    Unusable(io::Error),
}

struct Checksummed<W> {
    output: W,
    hasher: crc32fast::Hasher,
    length: u64,
}

impl<W> Checksummed<W> {
    fn new(output: W) -> Self {
        Self { output, hasher: crc32fast::Hasher::new(), length: 0 }
    }
}

impl<W: Write> Write for Checksummed<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written = self.output.write(bytes)?;
        self.hasher.update(&bytes[..written]);
        self.length += written as u64;
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

/// Returns the length of the file.
pub fn write(output: &mut dyn Write, genesis: &Genesis, anchor: &Anchor, state: Snapshot) -> io::Result<u64> {
    with_checksum(output, |file| match state {
        Snapshot::Live(state) if anchor.rules >= Rules::V7 => {
            (MAGIC, genesis, anchor).serialize(file)?;
            let mut chunks = ChunkWriter::new(file)?;
            state.write_rows(&mut |bytes, lengths| chunks.write(bytes, lengths))?;
            chunks.finish()
        }
        state => (UNCOMPRESSED_MAGIC, genesis, anchor).serialize(file).and_then(|()| state.write_to(file)),
    })
}

/// The same in version 1, for a state that is still under the rules of release 0.1.0.
pub fn write_rules_1(
    output: &mut dyn Write,
    genesis: &Genesis,
    anchor: &Anchor,
    state: &[u8],
) -> io::Result<u64> {
    with_checksum(output, |file| {
        (MAGIC_OF_RULES_1, genesis, AnchorOfRules1::from(anchor)).serialize(file)?;
        file.write_all(state)
    })
}

fn with_checksum<'a>(
    output: &'a mut dyn Write,
    content: impl FnOnce(&mut BufWriter<Checksummed<&'a mut dyn Write>>) -> io::Result<()>,
) -> io::Result<u64> {
    let mut buffered = BufWriter::with_capacity(BUFFER_BYTES, Checksummed::new(output));
    content(&mut buffered)?;
    let Checksummed { output, hasher, length } = buffered.into_inner().map_err(|error| error.into_error())?;
    output.write_all(&hasher.finalize().to_le_bytes())?;
    Ok(length + 4)
}

/// Reads the file twice, so that the engine never parses damaged bytes.
pub fn load<R: Read>(open: impl Fn() -> io::Result<R>) -> Result<(Genesis, Runner), LoadError> {
    open().and_then(check).map_err(|error| match Fault::of(&error) {
        Fault::Damaged => LoadError::Damaged(error),
        _ => LoadError::Unreadable(error),
    })?;
    parse(open().map_err(LoadError::Unreadable)?).map_err(LoadError::Unusable)
}

/// Checks every byte of a snapshot's file.
pub fn check(input: impl Read) -> io::Result<()> {
    let mut sum = Checksummed::new(io::sink());
    io::copy(&mut BufReader::with_capacity(BUFFER_BYTES, input), &mut sum)?;
    if sum.length < MAGIC.len() as u64 || sum.hasher.finalize() != RESIDUE {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "wrong checksum"));
    }
    Ok(())
}

/// Reads only the start of the file, and so checks nothing.
pub fn anchor_of(input: &mut impl Read) -> io::Result<(Genesis, Anchor)> {
    read_head(input).map(|(_, genesis, anchor)| (genesis, anchor))
}

fn read_head(input: &mut impl Read) -> io::Result<([u8; 8], Genesis, Anchor)> {
    let (magic, genesis) = <([u8; 8], Genesis)>::deserialize_reader(input)?;
    let anchor = match magic {
        MAGIC | UNCOMPRESSED_MAGIC => Anchor::deserialize_reader(input)?,
        MAGIC_OF_RULES_1 => AnchorOfRules1::deserialize_reader(input)?.into(),
        _ => return Err(io::Error::other("not a snapshot of version 1, 2 or 3")),
    };
    Ok((magic, genesis, anchor))
}

fn parse(input: impl Read) -> io::Result<(Genesis, Runner)> {
    let mut input = BufReader::with_capacity(BUFFER_BYTES, input);
    let (magic, genesis, anchor) = read_head(&mut input)?;
    tidewater_types::release::can_run(anchor.required_rules()).map_err(io::Error::other)?;
    let engine = match magic {
        MAGIC => AnyEngine::restore(&genesis, ChunkReader::new(input))?,
        _ => AnyEngine::restore(&genesis, input)?,
    };
    Ok((genesis, Runner::new(engine, Arc::new(anchor))))
}
