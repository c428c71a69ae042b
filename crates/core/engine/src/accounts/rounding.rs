//! What a fill pays for rounding, where funding has left its market's settled value between two units of money.
//!
//! Each position is then worth that value rounded up, as its funding was, so the venue holds the units that deleveraging at
//! that value pays out. A fill that splits positions may round them up by one unit more, which nobody has paid.

use tidewater_types::block::Fill;

use super::ledger::Ledger;
use crate::store::Slot;

#[derive(Default)]
pub(super) struct Rounding {
    /// What the fill adds to the two sides' worth at the settled value, if anything. Its fees must hold that.
    pub added: i128,
    /// What the maker and the taker pay beyond their fees, if those do not.
    pub charged: [i128; 2],
}

impl Ledger<'_> {
    /// The side that is charged has gained at least as much at the settled value, so it can pay.
    #[inline]
    pub(super) fn rounding(&self, fill: &Fill, [maker, taker]: [Slot; 2]) -> Rounding {
        let market = &self.markets[fill.market];
        if !market.is_unsettled {
            return Rounding::default();
        }
        let taken = fill.taker_side.sign() * i64::from(fill.size.0);
        let gains = [(maker, -taken, fill.maker), (taker, taken, fill.taker)].map(|(slot, bought, party)| {
            let lots = self.accounts.positions[slot].lots;
            let at_mark = i128::from(bought) * (market.worth() - market.lot_value(fill.price)) - party.fee.0;
            at_mark + market.unsettled_gain(lots) - market.unsettled_gain(lots + bought)
        });
        let together = gains[0] + gains[1];
        Rounding {
            added: (together + fill.maker.fee.0 + fill.taker.fee.0).max(0),
            charged: gains.map(|gain| if gain > 0 { together.max(0) } else { 0 }),
        }
    }
}
