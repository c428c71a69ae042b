//! Reads blocks, their input and the outcomes of old keys from pieces.

use std::io;
use std::sync::Arc;

use tidewater_types::block::{Block, BlockHeader};
use tidewater_types::disk::Files;
use tidewater_types::peer::Replay;
use tidewater_types::seal::Rules;
use tidewater_types::{Fate, Height, Key, SenderId};

use crate::table::Table;
use crate::{Catalog, Filed, InputBytes, Kind, Piece, Ranges, fates, input, records};

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error("no {} piece holds {}", .0.name(), .1)]
    Missing(Kind, u64),
    #[error("{0} cannot be read: {1}")]
    Damaged(Piece, io::Error),
}

/// The pieces that were in a folder or a store at one moment. Every read blocks. A block is found by its
/// [`Height::number`], whatever the epoch.
#[derive(Clone)]
pub struct Archive {
    pub files: Arc<dyn Files>,
    pub catalog: Catalog,
}

impl Archive {
    pub fn open(files: Arc<dyn Files>) -> io::Result<Self> {
        Ok(Self { catalog: Catalog::of(&files.list()?), files })
    }

    /// Reads that piece alone, whatever others overlap it.
    pub fn of_one(files: Arc<dyn Files>, piece: Piece) -> Self {
        Self { files, catalog: Catalog::of(&[(piece.name(), 0)]) }
    }

    pub fn replay(&self, height: Height) -> Result<Replay, ReadError> {
        self.read(Kind::Input, height.number(), input::decode)
    }

    pub fn header(&self, height: Height) -> Result<BlockHeader, ReadError> {
        Ok(self.read(Kind::Records, height.number(), records::head)?.header)
    }

    pub fn block(&self, height: Height) -> Result<Block, ReadError> {
        self.read(Kind::Records, height.number(), |table, place| {
            let head = records::head(table, place)?;
            match head
                .needs_entries
                .then(|| self.read(Kind::Input, height.number(), input::entries))
                .transpose()
            {
                Ok(entries) => records::decode(table, place, &head, &entries.unwrap_or_default()).map(Ok),
                Err(of_input) => Ok(Err(of_input)),
            }
        })?
    }

    /// [`Fate::Ran`] or [`Fate::NeverRan`], for a key that the engine has retired.
    pub fn fate(&self, sender: SenderId, key: Key) -> Result<Fate, ReadError> {
        Ok(match self.filed(key.created(), sender, key)? {
            Filed::Whole(fate) => fate,
            Filed::In(height) => fates::fate_in(&self.block(height)?, height, sender, key),
        })
    }

    /// `place` is the key's creation time, plus its [`shift`](tidewater_types::key::shift).
    pub fn filed(&self, place: u64, sender: SenderId, key: Key) -> Result<Filed, ReadError> {
        self.read(Kind::Fates, place, |table, _| fates::find(table, sender, key))
    }

    /// The newest block in which a key of that piece of fates ran.
    pub fn last_block_in(&self, fates: Piece) -> Result<Height, ReadError> {
        self.read(Kind::Fates, fates.start, |table, _| fates::last_block(table))
    }

    pub fn input_bytes(&self, height: Height) -> Result<InputBytes, ReadError> {
        self.read(Kind::Input, height.number(), input::stored_bytes)
    }

    /// Where a reader of the whole archive begins, if the blocks that it can read are `held` and it ends at `last`.
    /// Release 0.1.0 skipped blocks, so it begins after those gaps. Any other gap is an error.
    pub fn first_to_read(&self, held: &Ranges, last: u64) -> Result<u64, ReadError> {
        let run = held.get(&last).ok_or(ReadError::Missing(Kind::Records, last))?;
        let before = held.overlapping(0..run.start).next_back().map(|before| before.end - 1);
        match before.map(|before| self.replay(Height(before))).transpose() {
            Ok(Some(replay)) if replay.anchor.rules != Rules::V1 => {
                Err(ReadError::Missing(Kind::Records, replay.header.height.number() + 1))
            }
            Ok(_) | Err(ReadError::Missing(..)) => Ok(run.start),
            Err(damaged) => Err(damaged),
        }
    }

    /// `decode` is given the piece that holds `point`, and how far that is from the piece's start.
    pub(crate) fn read<T>(
        &self,
        kind: Kind,
        point: u64,
        decode: impl FnOnce(&Table, u64) -> io::Result<T>,
    ) -> Result<T, ReadError> {
        let piece = self.catalog.covering(kind, point).ok_or(ReadError::Missing(kind, point))?;
        Table::open(&*self.files, piece)
            .and_then(|table| decode(&table, point - piece.start))
            .map_err(|error| ReadError::Damaged(piece, error))
    }
}
