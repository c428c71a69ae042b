//! The keys whose outcome was given ahead of their block. Until that is published, no height shows that a retry came later.
//!
//! In a burst they outgrow the processor's cache, and nearly every new copy has a newer key than all of its sender's that
//! were answered. So they are only listed, until a copy comes that may be a retry.

use foldhash::fast::FixedState;
use tidewater_types::{Height, Key, SenderId};

use crate::Map;

pub struct Answered {
    listed: Vec<((SenderId, Key), Height)>,
    indexed: Map<(SenderId, Key), Height>,
    /// Each sender's highest key, and its newest block.
    highest: Map<SenderId, (Key, Height)>,
    published: Height,
}

impl Answered {
    pub fn new(hasher: &FixedState) -> Self {
        let (indexed, highest) = (Map::with_hasher(hasher.clone()), Map::with_hasher(hasher.clone()));
        Self { listed: Vec::new(), indexed, highest, published: Height::default() }
    }

    #[inline]
    pub fn note(&mut self, sender: SenderId, key: Key, block: Height, published: Height) {
        if std::mem::replace(&mut self.published, published) != published {
            self.listed.retain(|&(_, block)| block > published);
            self.indexed.retain(|_, block| *block > published);
            self.highest.retain(|_, &mut (_, block)| block > published);
        }
        if block > published {
            self.listed.push(((sender, key), block));
            let highest = self.highest.entry(sender).or_insert((key, block));
            *highest = (key.max(highest.0), block.max(highest.1));
        }
    }

    /// The block of a key that was answered. It may have been published since.
    #[inline]
    pub fn block_of(&mut self, sender: SenderId, key: Key) -> Option<Height> {
        self.highest.get(&sender).filter(|&&(highest, _)| key <= highest)?;
        self.indexed.extend(self.listed.drain(..));
        self.indexed.get(&(sender, key)).copied()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_knows_every_key_whose_block_is_unpublished(
            steps in prop::collection::vec((0..3u32, 0..6u64, 0..3u64, any::<bool>()), 0..60),
        ) {
            let (mut answered, mut all) = (Answered::new(&FixedState::default()), Map::default());
            let mut published = Height(0);
            for (sender, time, ahead, is_answer) in steps {
                let (sender, key) = (SenderId(sender), Key::new(time, 0));
                if is_answer {
                    published.0 += u64::from(ahead == 0);
                    let block = *all.entry((sender, key)).or_insert(Height(published.0 + ahead));
                    answered.note(sender, key, block, published);
                } else {
                    let is_ahead = |block: &Height| *block > published;
                    let expected = all.get(&(sender, key)).copied().filter(is_ahead);
                    prop_assert_eq!(answered.block_of(sender, key).filter(is_ahead), expected);
                }
            }
        }
    }
}
