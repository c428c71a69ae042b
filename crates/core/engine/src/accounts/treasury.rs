//! The insurance fund, and the bounded part of it that each market may draw on.
//!
//! Whoever holds both sides of a market gains whatever the fund pays there, and the venue can't tell who
//! does. So a market's *cover* is only what its own traders have paid in fees and penalties, unless the
//! operator sets more.

use std::ops::{Index, IndexMut};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::balance::Cause;
use tidewater_types::block::Record;
use tidewater_types::{AccountId, MarketId, Money};

use crate::Engine;
use crate::limits::FUND_PARTS;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Cover {
    markets: Vec<i128>,
    /// For a deficit with no position behind it: one part of all that the fund has received.
    reserve: i128,
}

impl Cover {
    pub fn add_market(&mut self) {
        self.markets.push(0);
    }
}

impl Index<MarketId> for Cover {
    type Output = i128;

    fn index(&self, market: MarketId) -> &i128 {
        &self.markets[usize::from(market.0)]
    }
}

impl IndexMut<MarketId> for Cover {
    fn index_mut(&mut self, market: MarketId) -> &mut i128 {
        &mut self.markets[usize::from(market.0)]
    }
}

impl Engine {
    pub(crate) fn add_to_fund(&mut self, amount: i128) {
        self.totals.insurance += amount;
        self.totals.cover.reserve += amount / FUND_PARTS;
    }

    /// The most that the fund would pay now towards the market's deficits.
    pub(crate) fn cover(&self, market: MarketId) -> i128 {
        self.totals.cover[market].min(self.totals.insurance / FUND_PARTS).max(0)
    }

    pub(crate) fn charge_penalty(&mut self, account: AccountId, market: MarketId, amount: i128) {
        self.add_to_fund(amount);
        self.totals.cover[market] += amount;
        self.book_insurance(account, -amount, Cause::Penalty);
    }

    /// Pays what the market's cover allows of `deficit`, and returns that.
    pub(crate) fn draw_cover(&mut self, account: AccountId, market: MarketId, deficit: i128) -> i128 {
        let paid = deficit.min(self.cover(market));
        if paid > 0 {
            // Cut to what was available, or else each payment would find a new part of the fund.
            self.totals.cover[market] = self.cover(market) - paid;
            self.totals.insurance -= paid;
            self.book_insurance(account, paid, Cause::Insurance);
            self.note_paid(account, market, None, paid);
        }
        paid
    }

    pub(crate) fn refund_cover(&mut self, account: AccountId, market: MarketId, amount: i128) {
        self.totals.cover[market] += amount;
        self.totals.insurance += amount;
        self.book_insurance(account, -amount, Cause::Insurance);
    }

    /// One account gives a pledge back to another, which leaves the fund as it was.
    pub(crate) fn pass_through_fund(&mut self, from: AccountId, to: AccountId, amount: i128) {
        self.book_insurance(from, -amount, Cause::Insurance);
        self.book_insurance(to, amount, Cause::Insurance);
    }

    pub(crate) fn draw_reserve(&mut self, account: AccountId, deficit: i128) {
        let paid = deficit.min(self.totals.cover.reserve).min(self.totals.insurance);
        self.totals.cover.reserve -= paid;
        self.totals.insurance -= paid;
        self.book_insurance(account, paid, Cause::Insurance);
    }

    fn book_insurance(&mut self, account: AccountId, amount: i128, cause: Cause) {
        if amount != 0 {
            self.block.record(&Record::Insurance { account, amount: Money(amount) });
            self.credit(account, amount, cause);
        }
    }
}
