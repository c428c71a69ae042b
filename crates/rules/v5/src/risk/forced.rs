//! Closing a position by force, against an account that holds the opposite.

use tidewater_types::balance::FillKind;
use tidewater_types::block::{Fill, Party};
use tidewater_types::{AccountId, Money, Price, Size};

use super::RiskPass;
use crate::accounts::Position;
use crate::store::Slot;

/// What a lot changes hands for when a position is closed by force.
#[derive(Clone, Copy)]
pub enum ForcedPrice {
    At(Price),
    /// The market's settled value, which funding has left beyond this tick. The rest is booked as the two sides' fees.
    Settled(Price),
    /// This much beyond a price, and booked likewise. It is negative where a whole tick would give more than the deficit, and
    /// positive if funding has taken the settled value past the last price that there is.
    Beyond(Price, i128),
}

impl RiskPass<'_> {
    /// Closes what one fill can of `most` lots of a position, against an account that holds the opposite. The venue takes
    /// no fee.
    pub fn close_against(
        &mut self,
        slot: Slot,
        most: u64,
        other: AccountId,
        at: ForcedPrice,
        kind: FillKind,
    ) {
        let position = self.accounts.positions()[slot];
        let (market, taker_side) = (position.market, position.closing_side());
        let other_slot = self.accounts.position(other, market);
        let lots = most.min(self.accounts.positions()[other_slot].lots.unsigned_abs());
        let size = Size(lots.try_into().unwrap_or(u32::MAX));
        let (ForcedPrice::At(price) | ForcedPrice::Settled(price) | ForcedPrice::Beyond(price, _)) = at;
        let [maker, taker] = [(other_slot, taker_side.opposite()), (slot, taker_side)].map(|(slot, side)| {
            let Position { account, lots, .. } = self.accounts.positions()[slot];
            let (market, bought) = (&self.markets[market], side.sign() * i64::from(size.0));
            let fee = match at {
                ForcedPrice::At(_) => 0,
                ForcedPrice::Beyond(_, each) => {
                    i128::from(size.0) * if side == taker_side { -each } else { each }
                }
                ForcedPrice::Settled(_) => {
                    let by_price = i128::from(bought) * (market.lot_value(price) - market.worth());
                    market.unsettled_gain(lots) - market.unsettled_gain(lots + bought) - by_price
                }
            };
            Party { account, order: None, fee: Money(fee) }
        });
        self.trading().settle(Fill { market, price, size, taker_side, maker, taker }, other_slot, slot, kind);
    }
}
