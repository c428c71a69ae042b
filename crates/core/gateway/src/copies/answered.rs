//! Keys whose outcome was given ahead of their block. Until it is published, no height shows that a retry came after it.

use foldhash::fast::FixedState;
use tidewater_types::{Height, Key, SenderId};

use crate::Map;

pub struct Answered {
    blocks: Map<(SenderId, Key), Height>,
    published: Height,
}

impl Answered {
    pub fn new(hasher: FixedState) -> Self {
        Self { blocks: Map::with_hasher(hasher), published: Height::default() }
    }

    #[inline]
    pub fn note(&mut self, sender: SenderId, key: Key, block: Height, published: Height) {
        if std::mem::replace(&mut self.published, published) != published {
            self.blocks.retain(|_, block| *block > published);
        }
        if block > published {
            self.blocks.insert((sender, key), block);
        }
    }

    #[inline]
    pub fn has(&self, sender: SenderId, key: Key) -> bool {
        self.blocks.contains_key(&(sender, key))
    }
}
