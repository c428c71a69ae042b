//! Which pieces a folder or a store holds.

use std::ops::Range;
use std::sync::Arc;

use imbl::OrdMap;

use crate::{Kind, Piece};

pub type Ranges = rangemap::RangeSet<u64>;

/// A clone costs next to nothing, however many pieces there are, so each reader takes one of its own.
#[derive(Clone, Default)]
pub struct Catalog {
    /// With their lengths. None lies within another, so ends rise as starts do.
    pieces: OrdMap<Piece, u64>,
    held: [Arc<Ranges>; 3],
    bytes: [u64; 3],
}

impl Catalog {
    /// Passes over files that are not pieces.
    pub fn of(listing: &[(String, u64)]) -> Self {
        let mut catalog = Self::default();
        for (piece, bytes) in listing.iter().filter_map(|(name, bytes)| Some((Piece::parse(name)?, *bytes))) {
            catalog.insert(piece, bytes);
        }
        catalog
    }

    /// Adds a piece. Returns those that lie within another, and so are not listed: it may be one of them.
    pub fn insert(&mut self, piece: Piece, bytes: u64) -> Vec<Piece> {
        match self.covering(piece.kind, piece.start) {
            Some(held) if held == piece => return Vec::new(),
            Some(held) if held.end >= piece.end => return vec![piece],
            _ => {}
        }
        let within = |other: &Piece| piece.start <= other.start && other.end <= piece.end;
        let spare: Vec<Piece> = self.reaching_into(piece).map(|(other, _)| other).filter(within).collect();
        spare.iter().for_each(|&other| self.remove(other));
        self.pieces.insert(piece, bytes);
        self.bytes[piece.kind as usize] += bytes;
        Arc::make_mut(&mut self.held[piece.kind as usize]).insert(piece.range());
        spare
    }

    pub fn remove(&mut self, piece: Piece) {
        let Some(bytes) = self.pieces.remove(&piece) else { return };
        self.bytes[piece.kind as usize] -= bytes;
        let neighbours: Vec<Range<u64>> = self.reaching_into(piece).map(|(other, _)| other.range()).collect();
        let held = Arc::make_mut(&mut self.held[piece.kind as usize]);
        held.remove(piece.range());
        held.extend(neighbours);
    }

    /// The piece that holds this block's number or this time, and the most after it.
    pub fn covering(&self, kind: Kind, point: u64) -> Option<Piece> {
        let (&piece, _) = self.pieces.get_prev(&Piece { kind, start: point, end: u64::MAX })?;
        (piece.kind == kind && point < piece.end).then_some(piece)
    }

    /// The pieces that hold some of `range`, in order and with their lengths.
    pub fn reaching_into(&self, range: Piece) -> impl DoubleEndedIterator<Item = (Piece, u64)> + '_ {
        let before = self.pieces.range(..Piece { end: 0, ..range }).rev().map(|(&piece, _)| piece);
        let first = before.take_while(|piece| piece.kind == range.kind && piece.end > range.start).last();
        let ends = Piece { start: range.end, end: 0, ..range };
        let pieces = self.pieces.range(first.unwrap_or(Piece { end: 0, ..range }).min(ends)..ends);
        pieces.map(|(&piece, &bytes)| (piece, bytes))
    }

    /// Every piece of a kind, in order and with its length.
    pub fn pieces(&self, kind: Kind) -> impl DoubleEndedIterator<Item = (Piece, u64)> + '_ {
        self.reaching_into(Piece::new(kind, 0..u64::MAX))
    }

    /// The piece before this one in the order of kinds and starts, going round.
    pub fn before(&self, piece: Option<Piece>) -> Option<Piece> {
        let earlier = piece.and_then(|piece| self.pieces.range(..piece).next_back().map(|(&piece, _)| piece));
        earlier.or(self.pieces.get_max().map(|&(piece, _)| piece))
    }

    pub fn count(&self) -> u64 {
        self.pieces.len() as u64
    }

    pub fn contains(&self, piece: Piece) -> bool {
        self.pieces.contains_key(&piece)
    }

    /// The blocks' numbers or the times that are held.
    pub fn held(&self, kind: Kind) -> &Ranges {
        &self.held[kind as usize]
    }

    /// Whether all of `range` is held, in one piece or in several.
    pub fn covers(&self, range: Piece) -> bool {
        range.start >= range.end
            || self.held(range.kind).get(&range.start).is_some_and(|run| range.end <= run.end)
    }

    pub fn bytes(&self, kind: Kind) -> u64 {
        self.bytes[kind as usize]
    }
}
