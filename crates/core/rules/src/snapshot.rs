//! Each engine's state as it is stored. It begins with `TWSN` and a `u32` version, which says whose it is.

use std::io::{self, Read, Write};
use std::ops::Range;

use borsh::BorshDeserialize;
use tidewater_engine::Engine;
use tidewater_rules_v1 as v1;
use tidewater_rules_v3 as v3;
use tidewater_rules_v5 as v5;
use tidewater_types::UnixMillis;
use tidewater_types::peer::Notice;
use tidewater_types::venue::Genesis;

use crate::engine::Kind;
use crate::{AnyEngine, transcode};

/// The state after one block. It shares memory with its engine, so write it soon.
pub enum Snapshot {
    V3(Box<v3::Snapshot>),
    V5(Box<v5::Snapshot>),
    Live(Box<tidewater_engine::Snapshot>),
}

impl Snapshot {
    pub fn write_to(self, writer: &mut dyn Write) -> io::Result<()> {
        match self {
            Self::V3(snapshot) => snapshot.write_to(writer),
            Self::V5(snapshot) => snapshot.write_to(writer),
            Self::Live(snapshot) => snapshot.write_to(writer),
        }
    }
}

/// A state under rules 1, and the keys that it leaves to the archive.
pub struct SnapshotOfRules1 {
    pub state: Vec<u8>,
    /// The creation times of the keys that have retired since the engine was loaded, and those of them that ran.
    pub retired: (Range<UnixMillis>, Vec<Notice>),
}

impl AnyEngine {
    /// Call it between blocks. `None` under rules 1, whose keys do not reach the archive block by block.
    pub fn snapshot(&mut self) -> Option<Snapshot> {
        match &mut self.kind {
            Kind::V1(_) => None,
            Kind::V3(engine) => Some(Snapshot::V3(Box::new(engine.snapshot()))),
            Kind::V5(engine) => Some(Snapshot::V5(Box::new(engine.snapshot()))),
            Kind::Live(engine) => Some(Snapshot::Live(Box::new(engine.snapshot()))),
        }
    }

    /// `None` under any other rules.
    pub fn snapshot_of_rules_1(&mut self) -> Option<SnapshotOfRules1> {
        let Kind::V1(engine) = &mut self.kind else { return None };
        let (retired, mut state) = (transcode(&engine.take_retired()), Vec::new());
        engine.write(&mut state).expect("writing to memory cannot fail");
        Some(SnapshotOfRules1 { state, retired })
    }

    /// Reads a state of the venue with this `genesis`, and refuses it unless it has the hash in its header.
    pub fn restore(genesis: &Genesis, mut reader: impl Read) -> io::Result<Self> {
        let start = <[u8; 8]>::deserialize_reader(&mut reader)?;
        let whole = &mut start.chain(reader);
        let engine = Self::of(match <([u8; 4], u32)>::try_from_slice(&start)?.1 {
            3 => Kind::V1(Box::new(v1::Engine::restore(whole)?)),
            4 | 5 => Kind::V3(Box::new(v3::Engine::restore(whole)?)),
            // Rules 4 share this version with later ones.
            6 => {
                let mut peeked = Peeked { reader: whole, bytes: Vec::new() };
                let has_rules_4 = v5::Engine::has_rules_4(&mut peeked)?;
                let whole = &mut peeked.bytes.as_slice().chain(peeked.reader);
                match has_rules_4 {
                    true => Kind::V5(Box::new(v5::Engine::restore(whole)?)),
                    false => Kind::Live(Box::new(Engine::restore(whole)?)),
                }
            }
            _ => Kind::Live(Box::new(Engine::restore(whole)?)),
        });
        // Which rules begin a venue is up to its first anchor, whichever release stored the genesis.
        Ok(if engine.header().height.0 == 0 { Self::new(genesis) } else { engine })
    }
}

/// Keeps what has been read through it, so that the same can be read again.
struct Peeked<R> {
    reader: R,
    bytes: Vec<u8>,
}

impl<R: Read> Read for Peeked<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.reader.read(buffer).inspect(|&read| self.bytes.extend_from_slice(&buffer[..read]))
    }
}
