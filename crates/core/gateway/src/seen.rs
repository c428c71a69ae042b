//! Read your writes. A connection's outcomes come from whichever executor is first, often before their block
//! is sealed. Its queries must go to a node that has run them all.

use tidewater_types::peer::Position;
use tidewater_types::{Height, NodeId};

/// The outcomes that one connection has been given.
#[derive(Clone, Copy, Default)]
pub struct Seen {
    pub newest: Height,
    /// The node that gave the last one, and the newest block of those that others gave.
    pub source: Option<NodeId>,
    elsewhere: Height,
}

impl Seen {
    pub const NOTHING: Self = Self { newest: Height(0), source: None, elsewhere: Height(0) };

    /// All that `node` had run at `position`.
    pub fn at(node: NodeId, Position { sealed, is_in_next_block }: Position) -> Self {
        let mut seen = Self::NOTHING.and_block(sealed);
        if is_in_next_block {
            seen.note(node, Height(sealed.0 + 1));
        }
        seen
    }

    #[inline]
    pub fn note(&mut self, source: NodeId, height: Height) {
        if self.source.replace(source) != Some(source) {
            self.elsewhere = self.newest;
        }
        self.newest = self.newest.max(height);
    }

    /// Adds the outcomes that another connection has been given.
    pub fn include(&mut self, other: Self) {
        *self = self.and_block(other.elsewhere);
        match other.source {
            Some(source) => self.note(source, other.newest),
            None => *self = self.and_block(other.newest),
        }
    }

    /// `node` may come back without the block that it had open.
    pub fn link_down(&mut self, node: NodeId) {
        self.source.take_if(|source| *source == node);
    }

    /// The same, and all of block `height`.
    pub fn and_block(self, height: Height) -> Self {
        Self { newest: self.newest.max(height), elsewhere: self.elsewhere.max(height), ..self }
    }

    /// Whether `node`, which has sealed block `height`, has run them all.
    pub fn is_known_to(&self, node: NodeId, height: Height) -> bool {
        height >= if self.source == Some(node) { self.elsewhere } else { self.newest }
    }
}
