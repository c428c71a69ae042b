//! The only ways in which a balance changes. Each writes a record, so an account's records add up to it.

use tidewater_types::balance::{BalanceChange, Cause, FillKind};
use tidewater_types::block::{Fill, Mark, Party, Record};
use tidewater_types::later::Delimited;
use tidewater_types::{AccountId, Money};

use super::Accounts;
use super::pool::Pool;
use super::rounding::Rounding;
use crate::block::OpenBlock;
use crate::markets::Markets;
use crate::store::Slot;

/// The accounts, with what a change of a balance needs.
pub struct Ledger<'a> {
    pub accounts: &'a mut Accounts,
    pub markets: &'a Markets,
    pub block: &'a mut OpenBlock,
}

impl Ledger<'_> {
    /// Pays `amount` to the pool, or takes it if negative.
    pub(super) fn credit(&mut self, pool: impl Into<Pool>, amount: i128, cause: Cause) {
        let pool = pool.into();
        if amount != 0 {
            self.accounts.credit(self.markets, pool, amount);
            self.record_balance(pool.account, amount, cause);
            pool.isolated.inspect(|&market| self.record_margin(pool.account, market, 0));
        }
    }

    #[inline]
    fn record_balance(&mut self, account: AccountId, amount: i128, cause: Cause) {
        let (amount, balance) = (Money(amount), Money(self.accounts.balance(account)));
        self.block.balance(&BalanceChange { account, amount, balance, cause });
    }

    /// Moves the lots and money of a fill between two positions. `kind` is the taker's, and so is the fee that it returns.
    pub fn settle(&mut self, mut fill: Fill, maker: Slot, taker: Slot, kind: FillKind) -> Money {
        let Fill { market, price, size, taker_side, .. } = fill;
        assert!(size.0 > 0 && maker != taker, "a fill moves lots between two positions");
        self.pay_funding(maker);
        self.pay_funding(taker);
        let Rounding { added, charged } = self.rounding(&fill, [maker, taker]);
        fill.maker.fee.0 += charged[0];
        fill.taker.fee.0 += charged[1];
        if kind == FillKind::Liquidation {
            self.block.record(&Record::Mark(Delimited(Mark { market, price: self.markets[market].mark })));
        }
        self.block.fill(&fill);
        let maker_kind = match kind {
            FillKind::Liquidation if fill.maker.order.is_some() => FillKind::Trade,
            FillKind::Liquidation => FillKind::Deleveraging,
            kind => kind,
        };
        let sides = [
            (maker, taker_side.opposite(), fill.maker, charged[0], maker_kind),
            (taker, taker_side, fill.taker, charged[1], kind),
        ];
        let moves = sides.map(|(slot, side, Party { account, fee, .. }, rounding, kind)| {
            let (profit, moved) =
                self.accounts.trade(self.markets, slot, (side, size.0, price), (fee.0, rounding), kind);
            self.record_balance(account, profit - fee.0, Cause::Fill { market, kind, profit: Money(profit) });
            moved.map(|moved| (account, moved))
        });
        moves.into_iter().flatten().for_each(|(account, moved)| self.record_margin(account, market, moved));
        let fees = fill.maker.fee.0 + fill.taker.fee.0;
        // A forced fill's are only rounding, which the next may take back.
        let is_forced = fill.maker.order.is_none();
        let rounding = if is_forced { fees } else { added };
        self.accounts.treasury.add_to_fees(rounding);
        self.accounts.treasury.earn_fees(market, fees - rounding);
        fill.taker.fee
    }
}
