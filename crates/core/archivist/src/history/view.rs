//! All of the past that this node had at one moment, for another thread to read.

use std::collections::VecDeque;
use std::sync::mpsc::SyncSender;
use std::sync::{Arc, Mutex};

use tidewater_archive::spans::{Mark, Reading};
use tidewater_archive::{Archive, Filed, Kind, Piece, ReadError, fate_in};
use tidewater_past::{Blocks, Stored};
use tidewater_types::block::{Block, BlockHeader};
use tidewater_types::key::shift;
use tidewater_types::peer::Replay;
use tidewater_types::query::QueryError;
use tidewater_types::{Fate, Height, Key, SenderId};

use super::run::Run;
use super::{FailedRead, Item};
use crate::watched::may_pass;

/// A client that comes back asks about many keys of a few blocks.
const SEARCHED_BLOCKS: usize = 4;
/// A certificate takes the input of its key's block, and of a few on each side.
const SEARCHED_REPLAYS: usize = 8;

/// The last blocks in which keys were sought, newest first. All views share them.
#[derive(Default)]
pub(super) struct Searched {
    blocks: Mutex<VecDeque<Block>>,
    replays: Mutex<VecDeque<Arc<Replay>>>,
}

fn kept_or_read<T: Item>(
    (kept, most): (&Mutex<VecDeque<T>>, usize),
    height: Height,
    read: impl FnOnce() -> Result<T, QueryError>,
) -> Result<T, QueryError> {
    let mut kept = kept.lock().unwrap_or_else(std::sync::PoisonError::into_inner);
    let place = kept.iter().position(|it| it.height().number() == height.number());
    let found = place.and_then(|at| kept.remove(at)).map_or_else(read, Ok)?;
    kept.push_front(found.clone());
    kept.truncate(most);
    Ok(found)
}

/// Blocks are found by their numbers, whatever the epoch.
pub struct View {
    pub sound: Archive,
    pub stored: Option<Stored>,
    /// Other nodes read from the store what this one lacks.
    pub is_stored_elsewhere: bool,
    /// Whether a piece that the disk will not give is expected back.
    pub awaits_unread: bool,
    pub(super) newest: BlockHeader,
    pub(super) damaged: Archive,
    pub(super) unwritten: Vec<Run>,
    pub(super) unindexed: imbl::Vector<Block>,
    /// What to say of a block or a key that is not here.
    pub(super) lacking: QueryError,
    /// Only fates below this can be known to be gone.
    pub(super) fates_sought_below: u64,
    pub(super) damage: SyncSender<FailedRead>,
    pub(super) searched: Arc<Searched>,
}

impl View {
    /// Takes an earlier block for the newest, if that can be read.
    pub fn end_at(&mut self, height: Height) {
        self.newest = self.block(height).map_or(self.newest, |block| block.header);
    }

    pub fn block(&self, height: Height) -> Result<Block, QueryError> {
        let unwritten = self.unwritten(height, |run| &run.blocks).or_else(|| find(&self.unindexed, height));
        unwritten.map_or_else(|| self.read(Kind::Records, height.number(), |it| it.block(height)), Ok)
    }

    pub fn header(&self, height: Height) -> Result<BlockHeader, QueryError> {
        let unwritten = self.unwritten(height, |run| &run.replays).map(|replay| replay.header);
        unwritten.map_or_else(|| self.read(Kind::Records, height.number(), |it| it.header(height)), Ok)
    }

    pub fn replay(&self, height: Height) -> Result<Arc<Replay>, QueryError> {
        let unwritten = self.unwritten(height, |run| &run.replays);
        unwritten
            .map_or_else(|| self.read(Kind::Input, height.number(), |it| it.replay(height)).map(Arc::new), Ok)
    }

    /// Of a key that the engine has retired. It may have run before or after each time that the clock was set back.
    /// It is too old only if it is gone for good. While it is on its way back, this is an error.
    pub fn fate(&self, sender: SenderId, key: Key) -> Result<Fate, QueryError> {
        let retired = self.unwritten.iter().flat_map(|run| &run.retired);
        let filed = self.sound.catalog.held(Kind::Fates).last().map(|times| times.end);
        let stored = self.stored.as_ref().map(|it| it.reading.mark.fates_end);
        let end =
            retired.clone().map(|keys| keys.created().end).chain(filed).chain(stored).max().unwrap_or(0);
        let at = |place: u64| match retired.clone().find(|keys| keys.created().contains(&place)) {
            Some(keys) => Ok(keys.get(sender, key).unwrap_or(Fate::NeverRan)),
            None => match self.archived_fate(place, sender, key) {
                Err(QueryError::TooOld) if place < self.fates_sought_below && !self.is_stored_elsewhere => {
                    Ok(Fate::TooOld)
                }
                Err(QueryError::TooOld) => Err(QueryError::Unavailable),
                found => found,
            },
        };
        let mut later =
            (1..).map(|set_backs| shift(set_backs) + key.created()).take_while(|&place| place < end);
        later.try_fold(
            at(key.created())?,
            |fate, place| if fate == Fate::NeverRan { at(place) } else { Ok(fate) },
        )
    }

    fn archived_fate(&self, place: u64, sender: SenderId, key: Key) -> Result<Fate, QueryError> {
        let height = match self.read(Kind::Fates, place, |it| it.filed(place, sender, key))? {
            Filed::Whole(fate) => return Ok(fate),
            Filed::In(height) => height,
        };
        Ok(fate_in(&self.searched_block(height)?, height, sender, key))
    }

    /// As [`Self::block`], for one that may soon be searched again.
    pub fn searched_block(&self, height: Height) -> Result<Block, QueryError> {
        kept_or_read((&self.searched.blocks, SEARCHED_BLOCKS), height, || self.block(height))
    }

    /// The same for [`Self::replay`].
    pub fn searched_replay(&self, height: Height) -> Result<Arc<Replay>, QueryError> {
        kept_or_read((&self.searched.replays, SEARCHED_REPLAYS), height, || self.replay(height))
    }

    fn unwritten<T: Item>(&self, height: Height, items: fn(&Run) -> &imbl::Vector<T>) -> Option<T> {
        self.unwritten.iter().map(items).find_map(|items| find(items, height))
    }

    fn spans_at(&self, kind: Kind, point: u64) -> Option<&Reading> {
        self.stored
            .as_ref()
            .map(|it| &it.reading)
            .filter(|it| (Mark::default().end(kind)..it.mark.end(kind)).contains(&point))
    }

    /// Reads what lies at `point` from this node's pieces, or else from the store's.
    fn read<T>(
        &self,
        kind: Kind,
        point: u64,
        read: impl Fn(&Archive) -> Result<T, ReadError>,
    ) -> Result<T, QueryError> {
        self.read_here(&read).or_else(|error| {
            let stored = self.spans_at(kind, point).ok_or(error)?.read_pieces(kind, point, read);
            stored.map_err(|_| QueryError::Unavailable)?.ok_or(QueryError::TooOld)
        })
    }

    /// Reports a piece that fails, and tries the parts that are left of those known to be damaged.
    fn read_here<T>(&self, read: impl Fn(&Archive) -> Result<T, ReadError>) -> Result<T, QueryError> {
        read(&self.sound).or_else(|error| match error {
            ReadError::Damaged(piece, error) => {
                let _ = self.damage.try_send((piece, error));
                Err(QueryError::Unavailable)
            }
            ReadError::Missing(..) => {
                // A block may need a piece of records and one of input.
                let (mut patched, mut found) = (self.sound.clone(), Err(error));
                while let Err(ReadError::Missing(kind, point)) = found
                    && let Some(piece) = self.damaged.catalog.covering(kind, point)
                    && patched.catalog.covering(kind, point).is_none()
                {
                    patched.catalog.insert(piece, 0);
                    found = read(&patched);
                }
                found.map_err(|error| match error {
                    ReadError::Damaged(_, error) if self.awaits_unread && may_pass(&error) => {
                        QueryError::Unavailable
                    }
                    _ => self.lacking,
                })
            }
        })
    }
}

fn find<T: Item>(items: &imbl::Vector<T>, height: Height) -> Option<T> {
    items.get(height.number().checked_sub(items.front()?.height().number())? as usize).cloned()
}

impl Blocks for View {
    fn newest(&self) -> BlockHeader {
        self.newest
    }

    fn block(&self, number: u64) -> Result<Block, QueryError> {
        Self::block(self, Height(number))
    }

    fn stored(&self) -> Option<Stored> {
        self.stored.clone()
    }

    fn first_from(&self, number: u64) -> Option<u64> {
        if self.spans_at(Kind::Records, number).is_some() {
            return Some(number);
        }
        let stored = self.sound.catalog.held(Kind::Records).overlapping(number..u64::MAX).next().cloned();
        let unwritten = self.unwritten.iter().filter_map(|run| run.piece(Kind::Records)).map(Piece::range);
        unwritten.chain(stored).filter(|run| number < run.end).map(|run| run.start.max(number)).min()
    }
}
