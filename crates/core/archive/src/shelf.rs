//! Where a node's older pieces lie. Its data folder holds only the newest, so that a start lists as much at any age.

use crate::{Kind, Piece};

/// The folder of all shelves, within the data folder.
pub const SHELVES: &str = "pieces";

impl Piece {
    /// The folder that it moves to, with the others of its kind from the same hour or so.
    pub fn shelf(self) -> String {
        let span = if self.kind == Kind::Fates { 1_000_000 } else { 100_000 };
        format!("{SHELVES}/{}-{:016}", self.kind.name(), self.start - self.start % span)
    }
}

/// All of the pieces among `names` but the newest `kept` of each kind.
pub fn to_shelve<'a>(names: impl Iterator<Item = &'a String>, kept: usize) -> Vec<Piece> {
    let mut pieces: Vec<Piece> = names.filter_map(|name| Piece::parse(name)).collect();
    pieces.sort_unstable();
    let kinds = pieces.chunk_by(|a, b| a.kind == b.kind);
    kinds.flat_map(|kind| &kind[..kind.len().saturating_sub(kept)]).copied().collect()
}
