//! Whether an engine skips work that it has shown to be needless. It is a local choice, and changes no result.

use crate::limits::sized;

/// The most entries that are loaded together. All that they touch fits in the processor's second cache.
pub const MOST_IN_PIECE: usize = 128;

/// A node takes every shortcut. Tests compare it with an engine that takes none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shortcuts {
    are_on: bool,
    piece: usize,
}

impl Default for Shortcuts {
    fn default() -> Self {
        Self { are_on: true, piece: sized(MOST_IN_PIECE, 5) }
    }
}

impl Shortcuts {
    /// Each entry is loaded alone, and goes through every check.
    pub const NONE: Self = Self { are_on: false, piece: 1 };

    /// Loads so many entries together.
    pub fn with_piece(self, entries: usize) -> Self {
        Self { piece: entries.clamp(1, MOST_IN_PIECE), ..self }
    }

    #[inline(always)]
    pub(crate) fn are_on(self) -> bool {
        self.are_on
    }

    pub(crate) fn piece(self) -> usize {
        self.piece
    }
}
