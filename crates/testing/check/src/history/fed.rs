//! What is recorded of a feed's update.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::block::Record;
use tidewater_types::client::{Topic, Update};
use tidewater_types::{Digest, Height, Price, Size, codec};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Fed {
    pub height: Height,
    pub topic: Topic,
    /// The subscriber's update before this one, unless it has started afresh.
    pub after: Option<Height>,
    content: Digest,
}

impl Fed {
    /// Each fill is its place in the block, its price and its size.
    pub fn of_fills(
        topic: Topic,
        after: Option<Height>,
        height: Height,
        fills: impl Iterator<Item = (u32, Price, Size)>,
    ) -> Self {
        Self { height, topic, after, content: Digest::of(&codec::encode(&Vec::from_iter(fills))) }
    }

    /// `None` for what the chain cannot show. Of an account's records only the fills count.
    pub fn new(topic: Topic, after: Option<Height>, height: Height, update: &Update) -> Option<Self> {
        let encoded = match update {
            Update::BookSnapshot(_) | Update::Levels(_) | Update::Trades(_) => codec::encode(update),
            Update::Account(records) => {
                let fill = |record: &Record| match record {
                    Record::Fill(fill) => Some((fill.market, fill.price, fill.size)),
                    _ => None,
                };
                codec::encode(&Vec::from_iter(records.iter().filter_map(fill)))
            }
            Update::Fills(rows) => {
                return Some(Self::of_fills(
                    topic,
                    after,
                    height,
                    rows.iter().map(|it| (it.cursor.place, it.item.price, it.item.size)),
                ));
            }
            _ => return None,
        };
        Some(Self { height, topic, after, content: Digest::of(&encoded) })
    }
}
