//! The numbers behind an outcome. They travel beside it, so that an outcome stays small enough to keep for each key.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::block::{Block, OrderRef, Record};
use crate::{Effect, MarketId, Money, Price, Rejection, Size};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Detail {
    /// What an order took at once. It has no record, since its fills say it all.
    Traded(Traded),
    /// An order was outside the band. These were the lowest price for a sell and the highest for a buy.
    Band { market: MarketId, lowest: Price, highest: Price },
    /// The account lacked this much for an order, a withdrawal or a transfer.
    Margin { lacking: Money },
    /// One of the oracle's prices was not taken. `place` is its place in the message.
    PriceRefused { place: u16, market: MarketId, reason: Rejection },
    /// What the message used of its share, if that is more than its list price or it was cut. See also [`Self::CUT`].
    Cost(u32),
    /// One that a [later release](crate::later) added.
    Unknown(crate::later::Skipped) = 255,
}

impl Detail {
    /// A take was cut short because its holder's share was spent. What it had not filled by then was dropped. Its true
    /// [`Cost`](Self::Cost) follows.
    ///
    /// Every reader of a block meets this, whoever's take it was, so it is no new variant.
    pub const CUT: Self = Self::Cost(0);
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Traded {
    pub market: MarketId,
    pub lots: u64,
    /// The sum of ticks times lots. Divided by `lots`, it is the average price.
    pub turnover: u128,
    pub fee: Money,
}

impl Traded {
    #[inline]
    pub fn add(&mut self, market: MarketId, price: Price, size: Size, fee: Money) {
        self.market = market;
        self.lots += u64::from(size.0);
        self.turnover += u128::from(u64::from(price.0) * u64::from(size.0));
        self.fee.0 += fee.0;
    }
}

impl Effect {
    /// Whether it is worth asking for its details, if none came with it. A take that did nothing may have been cut.
    /// Most were not, and their first copy would know.
    pub fn has_details(self, may_be_retry: bool) -> bool {
        may_be_retry && matches!(self, Self::Placed { resting: Size(0), .. })
            || matches!(
                self,
                Self::Placed { filled: Size(1..), .. }
                    | Self::Rejected(Rejection::Margin | Rejection::PriceBand | Rejection::Overloaded)
                    | Self::PartlyPriced { .. }
            )
    }
}

impl Block {
    /// The details of a message that ran in this block.
    pub fn details(&self, of: OrderRef) -> std::io::Result<Vec<Detail>> {
        let (mut details, mut traded) = (Vec::new(), Traded::default());
        for record in self.records() {
            match record? {
                Record::Fill(fill) if fill.taker.order == Some(of) => {
                    traded.add(fill.market, fill.price, fill.size, fill.taker.fee);
                }
                Record::Detail { message, detail } if message == of => details.push(detail),
                Record::Ran { entry, .. } if (entry.sender, entry.key) == (of.sender, of.key) => break,
                _ => {}
            }
        }
        Ok((traded.lots > 0).then_some(Detail::Traded(traded)).into_iter().chain(details).collect())
    }
}
