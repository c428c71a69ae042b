//! What a piece is called, and how a new one is made.

use std::fmt;
use std::io::{self, Write};
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::UnixMillis;
use tidewater_types::block::Block;
use tidewater_types::peer::{Notice, Replay};

use crate::fates::RanKeys;
use crate::table::Tags;
use crate::{Input, Ranges, fates, records, table};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Kind {
    /// By blocks' numbers.
    Input,
    /// By blocks' numbers.
    Records,
    /// By keys' creation times.
    Fates,
}

impl Kind {
    pub const ALL: [Self; 3] = [Self::Input, Self::Records, Self::Fates];
    /// Copies are made in this order too, so that whoever has a block's records has the rest.
    pub const IN_ORDER_OF_WRITING: [Self; 3] = [Self::Input, Self::Fates, Self::Records];

    pub fn name(self) -> &'static str {
        ["input", "records", "fates"][self as usize]
    }
}

/// A file that holds all that there is of one kind from `start` up to, but without, `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Piece {
    pub kind: Kind,
    pub start: u64,
    pub end: u64,
}

impl Piece {
    pub fn new(kind: Kind, range: Range<u64>) -> Self {
        Self { kind, start: range.start, end: range.end }
    }

    /// Accepts only what [`Self::name`] gives.
    pub fn parse(name: &str) -> Option<Self> {
        let mut words = name.split('-');
        let kind = words.next().and_then(|word| Kind::ALL.into_iter().find(|kind| kind.name() == word))?;
        let piece = Self { kind, start: words.next()?.parse().ok()?, end: words.next()?.parse().ok()? };
        (piece.start < piece.end && piece.name() == name).then_some(piece)
    }

    pub fn name(self) -> String {
        self.to_string()
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.kind == other.kind && self.start < other.end && other.start < self.end
    }

    pub fn range(self) -> Range<u64> {
        self.start..self.end
    }
}

impl fmt::Display for Piece {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:016}-{:016}", self.kind.name(), self.start, self.end)
    }
}

/// Called between the steps of long work, which it may hold up.
pub(crate) type Pause<'a> = &'a mut dyn FnMut() -> io::Result<()>;

type Parts = Box<dyn FnOnce(Pause) -> io::Result<Vec<Vec<u8>>> + Send>;

/// A piece that has yet to be written. Making one is cheap: [`Self::write`] does all the work.
pub struct NewPiece {
    pub piece: Piece,
    parts: Parts,
    tags: Tags,
}

impl NewPiece {
    /// The input of one or more consecutive blocks.
    pub fn input(replays: Vec<Arc<Replay>>) -> Self {
        Self::joined(vec![Input::new(replays)])
    }

    /// The same, from stretches that follow each other.
    pub fn joined(stretches: Vec<Input>) -> Self {
        let piece = of_heights(Kind::Input, stretches.iter().flat_map(|input| input.piece.range()));
        let tags = stretches.iter().flat_map(|input| &input.tags).copied().collect();
        let parts = move |pause: Pause| {
            let mut parts = Vec::new();
            for input in &stretches {
                pause()?;
                parts.extend_from_slice(input.compress()?);
            }
            Ok(parts)
        };
        Self { piece, parts: Box::new(parts), tags }
    }

    /// One or more consecutive blocks. One that comes with its input takes far less room, and can be read
    /// only where that input is archived too.
    pub fn records(blocks: Vec<(Block, Option<Arc<Replay>>)>) -> Self {
        let piece = of_heights(Kind::Records, blocks.iter().map(|(block, _)| block.header.height.number()));
        let tags = tags_of(blocks.iter().filter_map(|(_, replay)| replay.as_ref()));
        Self { piece, parts: Box::new(move |pause| records::encode(&blocks, pause)), tags }
    }

    /// One or more consecutive blocks whose input was not kept.
    pub fn records_alone(blocks: Vec<Block>) -> Self {
        Self::records(blocks.into_iter().map(|block| (block, None)).collect())
    }

    /// Every key that ran and was created in `times`, of which there are about `count`. One that ran in one of
    /// `blocks` takes far less room, and can be read only where that block is archived too. `keys` is called by
    /// [`Self::write`].
    pub fn fates(
        times: Range<UnixMillis>,
        keys: impl FnOnce() -> Vec<Box<dyn RanKeys>> + Send + 'static,
        count: usize,
        blocks: Ranges,
    ) -> Self {
        Self {
            piece: Piece::new(Kind::Fates, times),
            parts: Box::new(move |pause| fates::encode(&keys(), count, &blocks, pause)),
            tags: Tags::new(),
        }
    }

    /// Says which blocks settled these fates.
    pub fn settled_by<'a>(self, replays: impl IntoIterator<Item = &'a Arc<Replay>>) -> Self {
        Self { tags: tags_of(replays), ..self }
    }

    /// The same, for keys whose blocks may not have been kept.
    pub fn fates_alone(times: Range<UnixMillis>, keys: Vec<Notice>) -> Self {
        let count = keys.len();
        Self::fates(times, || vec![Box::new(keys)], count, Ranges::new())
    }

    /// Returns the length of the file. It flushes `output` about every millisecond, so that it can be held up.
    pub fn write(self, output: &mut dyn Write) -> io::Result<u64> {
        let parts = (self.parts)(&mut || output.flush())?;
        table::write(output, self.piece, &parts, &self.tags)
    }
}

pub(crate) fn tags_of<'a>(replays: impl IntoIterator<Item = &'a Arc<Replay>>) -> Tags {
    replays.into_iter().map(|replay| replay.anchor.epoch_tag()).filter(|it| it.tag != 0).collect()
}

pub(crate) fn of_heights(kind: Kind, mut heights: impl Iterator<Item = u64>) -> Piece {
    let start = heights.next().expect("a piece holds a block");
    let end = heights.fold(start + 1, |next, height| {
        assert_eq!(height, next, "a piece's blocks are consecutive");
        next + 1
    });
    Piece { kind, start, end }
}
