//! The only ways in which a balance changes. Each writes a record, so an account's records add up to it.

use tidewater_types::balance::{BalanceChange, Cause, FillKind};
use tidewater_types::block::{Fill, Party, Record};
use tidewater_types::{AccountId, Money, Price, Size};

use crate::Engine;
use crate::account::Position;
use crate::store::Slot;

/// What a lot changes hands for when a position is closed by force.
#[derive(Clone, Copy)]
pub enum ForcedPrice {
    At(Price),
    /// The market's settled value, which funding has left beyond this tick. The rest is booked as the two sides' fees.
    Settled(Price),
    /// This much beyond the last price that there is, if funding has taken the settled value so far. It is booked likewise.
    Beyond(Price, i128),
}

impl Engine {
    /// Pays `amount` to the account, or takes it if negative.
    pub(crate) fn credit(&mut self, account: AccountId, amount: i128, cause: Cause) {
        if amount != 0 {
            self.ledger.credit(&self.markets, account, amount);
            self.record_balance(account, amount, cause);
        }
    }

    #[inline]
    pub(crate) fn record_balance(&mut self, account: AccountId, amount: i128, cause: Cause) {
        let (amount, balance) = (Money(amount), Money(self.ledger.balance(account)));
        let change = BalanceChange { account, amount, balance, cause };
        if !self.block.body.try_append(|cursor| cursor.balance(&change)) {
            self.block.record(&Record::Balance(change));
        }
    }

    /// Moves the lots and money of a fill between two positions. `kind` is the taker's.
    pub(crate) fn settle(&mut self, fill: Fill, maker: Slot, taker: Slot, kind: FillKind) {
        let Fill { market, price, size, taker_side, .. } = fill;
        self.pay_funding(maker);
        self.pay_funding(taker);
        if !self.block.body.try_append(|cursor| cursor.fill(&fill)) {
            self.block.record(&Record::Fill(fill));
        }
        let maker_kind = match kind {
            FillKind::Liquidation if fill.maker.order.is_some() => FillKind::Trade,
            FillKind::Liquidation => FillKind::Deleveraging,
            kind => kind,
        };
        let sides =
            [(maker, taker_side.opposite(), fill.maker, maker_kind), (taker, taker_side, fill.taker, kind)];
        for (slot, side, Party { account, fee, .. }, kind) in sides {
            let profit = self.ledger.trade(&self.markets, slot, side, size.0, price, fee.0);
            self.reduce_only.note_trade(account, market, side);
            self.record_balance(account, profit - fee.0, Cause::Fill { market, kind, profit: Money(profit) });
        }
        let fees = fill.maker.fee.0 + fill.taker.fee.0;
        self.totals.fees += fees;
        self.totals.cover[market] += fees;
    }

    /// The holder of the opposite position with the best entry price.
    pub(crate) fn first_opposite(&mut self, slot: Slot) -> AccountId {
        let position = &self.ledger.positions[slot];
        self.ledger
            .risk_index
            .most_profitable(position.market, position.closing_side())
            .expect("longs equal shorts")
    }

    /// Closes what one fill can of `most` lots of a position, against an account that holds the opposite. The venue takes
    /// no fee.
    pub(crate) fn close_against(
        &mut self,
        slot: Slot,
        most: u64,
        other: AccountId,
        at: ForcedPrice,
        kind: FillKind,
    ) {
        let position = self.ledger.positions[slot];
        let (market, taker_side) = (position.market, position.closing_side());
        let other_slot = self.ledger.position(other, market);
        let lots = most.min(self.ledger.positions[other_slot].lots.unsigned_abs());
        let size = Size(lots.try_into().unwrap_or(u32::MAX));
        let (ForcedPrice::At(price) | ForcedPrice::Settled(price) | ForcedPrice::Beyond(price, _)) = at;
        let [maker, taker] = [(other_slot, taker_side.opposite()), (slot, taker_side)].map(|(slot, side)| {
            let Position { account, lots, .. } = self.ledger.positions[slot];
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
        self.settle(Fill { market, price, size, taker_side, maker, taker }, other_slot, slot, kind);
    }
}
