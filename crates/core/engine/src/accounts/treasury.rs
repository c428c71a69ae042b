//! The venue's own money: its fees, the insurance fund, and the bounded part of it that each market may draw on.
//!
//! Whoever holds both sides of a market gains whatever the fund pays there, and the venue can't tell who
//! does. So a market's *cover* is only what its own traders have paid in fees and penalties, unless the
//! operator sets more.

use std::collections::BTreeMap;
use std::mem;
use std::ops::{Index, IndexMut};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::balance::{Cause, Transfer};
use tidewater_types::block::Record;
use tidewater_types::{AccountId, MarketId, Money, Rejection};

use super::ledger::Ledger;
use super::pool::Pool;
use crate::limits::{FUND_PARTS, MAX_DEPOSITS, in_range};
use crate::store::{Visit, Whole};

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Treasury {
    deposits: i128,
    fees: i128,
    insurance: i128,
    /// How many there have been.
    withdrawals: u64,
    cover: Cover,
    /// What markets had beyond their part of the fund when they drew on it. None is 0.
    #[borsh(skip)]
    cut_covers: BTreeMap<MarketId, i128>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Cover {
    markets: Vec<i128>,
    /// For a deficit with no position behind it: one part of all that the fund has received.
    reserve: i128,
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

impl Treasury {
    pub(super) fn sections(&mut self, visit: &mut Visit) {
        let mut cut_covers = mem::take(&mut self.cut_covers);
        visit("treasury", &mut Whole(self));
        visit("cut_covers", &mut Whole(&mut cut_covers));
        self.cut_covers = cut_covers;
    }

    pub(super) fn add_market(&mut self) {
        self.cover.markets.push(0);
    }

    /// Deposits, also to the insurance fund, less withdrawals.
    pub fn deposits(&self) -> i128 {
        self.deposits
    }

    pub fn fees(&self) -> i128 {
        self.fees
    }

    pub fn insurance(&self) -> i128 {
        self.insurance
    }

    pub(super) fn own_money(&self) -> i128 {
        self.fees + self.insurance
    }

    pub fn check_receivable(&self, amount: Money) -> Result<(), Rejection> {
        in_range((0..=MAX_DEPOSITS - self.deposits).contains(&amount.0))
    }

    fn receive(&mut self, amount: Money) -> Result<(), Rejection> {
        self.check_receivable(amount)?;
        self.deposits += amount.0;
        Ok(())
    }

    pub fn fund_insurance(&mut self, amount: Money) -> Result<(), Rejection> {
        self.receive(amount).map(|()| self.add_to_fund(amount.0))
    }

    #[inline]
    pub(super) fn earn_fees(&mut self, market: MarketId, fees: i128) {
        self.fees += fees;
        self.cover[market] += fees;
    }

    /// Money that no market has earned.
    pub(super) fn add_to_fees(&mut self, amount: i128) {
        self.fees += amount;
    }

    pub fn pay_fees(&mut self, Money(amount): Money, to_insurance: bool) -> Result<(), Rejection> {
        in_range((1..=self.fees.min(self.deposits)).contains(&amount))?;
        self.fees -= amount;
        if to_insurance {
            self.add_to_fund(amount);
        } else {
            self.deposits -= amount;
        }
        Ok(())
    }

    fn add_to_fund(&mut self, amount: i128) {
        self.insurance += amount;
        self.cover.reserve += amount / FUND_PARTS;
        self.cut_covers.retain(|&market, cut| {
            let returned = (amount / FUND_PARTS).clamp(0, *cut);
            self.cover[market] += returned;
            *cut -= returned;
            *cut > 0
        });
    }

    /// The most that the fund would pay now towards the market's deficits.
    pub fn cover(&self, market: MarketId) -> i128 {
        self.cover[market].min(self.insurance / FUND_PARTS).max(0)
    }

    /// What it would be if the fund were large enough.
    pub fn unspent_cover(&self, market: MarketId) -> i128 {
        self.cover[market]
    }

    /// With what returns as the fund receives money.
    pub fn whole_cover(&self, market: MarketId) -> i128 {
        self.cover[market] + self.cut_covers.get(&market).unwrap_or(&0)
    }

    pub fn set_cover(&mut self, market: MarketId, cover: Money) {
        self.cover[market] = cover.0;
        self.cut_covers.remove(&market);
    }
}

impl Ledger<'_> {
    pub fn deposit(&mut self, account: AccountId, amount: Money) -> Result<(), Rejection> {
        self.accounts.owner(account)?;
        self.accounts.treasury.receive(amount)?;
        self.credit(account, amount.0, Cause::Deposit);
        Ok(())
    }

    /// Pays money out of the venue. The caller has checked that the account can spare it.
    pub fn pay_out(&mut self, account: AccountId, amount: Money, cause: Cause) {
        self.accounts.treasury.deposits -= amount.0;
        self.credit(account, -amount.0, cause);
    }

    /// Likewise, with the next number.
    pub fn withdraw(&mut self, account: AccountId, amount: Money) {
        self.accounts.treasury.withdrawals += 1;
        self.pay_out(account, amount, Cause::Withdrawal { number: self.accounts.treasury.withdrawals });
    }

    pub fn transfer(&mut self, Transfer { from, to, amount }: Transfer) {
        self.credit(from, -amount.0, Cause::Transfer { other: to });
        self.credit(to, amount.0, Cause::Transfer { other: from });
    }

    pub fn charge_penalty(&mut self, pool: Pool, market: MarketId, amount: i128) {
        self.accounts.treasury.add_to_fund(amount);
        self.accounts.treasury.cover[market] += amount;
        self.book_insurance(pool, -amount, Cause::Penalty);
    }

    /// Pays what the market's cover allows of `deficit`, and returns that.
    pub fn draw_cover(&mut self, pool: Pool, market: MarketId, deficit: i128) -> i128 {
        let treasury = &mut self.accounts.treasury;
        let available = treasury.cover(market);
        let paid = deficit.min(available);
        if paid > 0 {
            // Cut to what was available, or else each payment would find a new part of the fund.
            let cut = mem::replace(&mut treasury.cover[market], available - paid) - available;
            if cut > 0 {
                *treasury.cut_covers.entry(market).or_default() += cut;
            }
            treasury.insurance -= paid;
            self.book_insurance(pool, paid, Cause::Insurance);
        }
        paid
    }

    pub fn refund_cover(&mut self, account: AccountId, market: MarketId, amount: i128) {
        self.accounts.treasury.cover[market] += amount;
        self.accounts.treasury.insurance += amount;
        self.book_insurance(account.into(), -amount, Cause::Insurance);
    }

    /// One account gives a pledge back to another, which leaves the fund as it was.
    pub fn pass_through_fund(&mut self, from: AccountId, to: AccountId, amount: i128) {
        self.book_insurance(from.into(), -amount, Cause::Insurance);
        self.book_insurance(to.into(), amount, Cause::Insurance);
    }

    pub fn draw_reserve(&mut self, pool: Pool, deficit: i128) {
        let paid = deficit.min(self.accounts.treasury.cover.reserve).min(self.accounts.treasury.insurance);
        self.accounts.treasury.cover.reserve -= paid;
        self.accounts.treasury.insurance -= paid;
        self.book_insurance(pool, paid, Cause::Insurance);
    }

    fn book_insurance(&mut self, pool: Pool, amount: i128, cause: Cause) {
        if amount != 0 {
            self.block.record(&Record::Insurance { account: pool.account, amount: Money(amount) });
            self.credit(pool, amount, cause);
        }
    }
}
