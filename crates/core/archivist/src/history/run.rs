//! Consecutive blocks on their way into the archive.

use std::sync::Arc;

use tidewater_archive::{Catalog, Kind, NewPiece, Piece, RanKeys};
use tidewater_rules::RetiredKeys;
use tidewater_runner::Sealed;
use tidewater_types::block::Block;
use tidewater_types::peer::{Notice, Replay};
use tidewater_types::{Height, Key, SenderId};

use super::Item;

/// About what a retired key takes in memory.
const KEY_BYTES: usize = 48;

/// Never empty once it is cut. A clone shares its blocks.
#[derive(Clone, Default)]
pub struct Run {
    pub replays: imbl::Vector<Arc<Replay>>,
    /// One for each replay, or none at all once they have been given up.
    pub blocks: imbl::Vector<Block>,
    /// In order of time, with no gaps.
    pub retired: imbl::Vector<Arc<RetiredKeys>>,
    pub input_bytes: usize,
    pub derived_bytes: usize,
}

impl Run {
    pub fn push(&mut self, Sealed { replay, block, retired }: Sealed) {
        self.input_bytes += replay.bytes();
        self.derived_bytes +=
            block.bytes() + retired.iter().map(|keys| keys.len() * KEY_BYTES).sum::<usize>();
        self.replays.push_back(replay);
        self.blocks.push_back(block);
        self.retired.extend(retired);
    }

    /// Whether `sealed` leaves no gap, in the blocks or in the times of their keys.
    pub fn leads_to(&self, sealed: &Sealed) -> bool {
        let ends = self.retired.back().zip(sealed.retired.first());
        self.replays.back().is_none_or(|last| sealed.replay.height().follows(last.height()))
            && ends.is_none_or(|(last, next)| last.created().end == next.created().start)
    }

    pub fn bytes(&self) -> usize {
        self.input_bytes + self.derived_bytes
    }

    /// Keeps only the input.
    pub fn give_up_derived(&mut self) {
        *self = Self { replays: self.replays.clone(), input_bytes: self.input_bytes, ..Self::default() };
    }

    /// What it holds of a kind.
    pub fn piece(&self, kind: Kind) -> Option<Piece> {
        let range = match kind {
            Kind::Records if self.blocks.is_empty() => return None,
            Kind::Input | Kind::Records => {
                self.replays.front()?.height().number()..self.replays.back()?.height().number() + 1
            }
            Kind::Fates => self.retired.front()?.created().start..self.retired.back()?.created().end,
        };
        Some(Piece::new(kind, range))
    }

    /// `None` if `catalog` has all of them, as when blocks run again after a restart.
    pub fn new_records(&self, catalog: &Catalog) -> Option<NewPiece> {
        self.piece(Kind::Records).filter(|&piece| !catalog.covers(piece))?;
        Some(NewPiece::records(
            self.blocks.iter().cloned().zip(self.replays.iter().cloned().map(Some)).collect(),
        ))
    }

    /// Likewise.
    pub fn new_fates(&self, catalog: &Catalog) -> Option<NewPiece> {
        let piece = self.piece(Kind::Fates).filter(|&piece| !catalog.covers(piece))?;
        let retired: Vec<_> = self.retired.iter().cloned().collect();
        let (count, mut blocks) =
            (retired.iter().map(|keys| keys.len()).sum(), catalog.held(Kind::Records).clone());
        blocks.extend(self.piece(Kind::Records).map(Piece::range));
        let keys = || retired.into_iter().map(ran_keys).collect();
        Some(NewPiece::fates(piece.range(), keys, count, blocks).settled_by(&self.replays))
    }
}

fn ran_keys(keys: Arc<RetiredKeys>) -> Box<dyn RanKeys> {
    match keys.live() {
        Some(_) => Box::new(Live(keys)),
        None => Box::new(Vec::from_iter(keys.iter().map(|(sender, key, fate)| Notice { sender, key, fate }))),
    }
}

/// Keys of the live engine, which are read where they lie.
struct Live(Arc<RetiredKeys>);

impl RanKeys for Live {
    fn each(&self, visit: &mut dyn FnMut(u32, SenderId, Key, Height)) {
        self.0.live().inspect(|keys| keys.each_height(visit));
    }

    fn notice(&self, place: u32) -> Notice {
        let (sender, key, fate) = self.0.live().and_then(|keys| keys.at(place)).expect("that key ran");
        Notice { sender, key, fate }
    }
}
