//! Margin pools. A *pool* is money, and the positions that share it: one isolated position, or all of an account's others.
//!
//! Margin, liquidation and deficits go by pool. Orders, fills and the ledger go by account, whose balance is the money of all
//! its pools together.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{AccountId, MarketId};

use super::Accounts;
use super::account::{Guard, Position};
use crate::store::Slot;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Pool {
    pub account: AccountId,
    /// `None` is the account's *cross* pool.
    pub isolated: Option<MarketId>,
}

/// Its cross pool.
impl From<AccountId> for Pool {
    #[inline(always)]
    fn from(account: AccountId) -> Self {
        Self { account, isolated: None }
    }
}

impl Pool {
    pub fn is_cross(self) -> bool {
        self.isolated.is_none()
    }
}

impl Position {
    #[inline(always)]
    pub fn pool(&self) -> Pool {
        Pool { account: self.account, isolated: self.is_isolated.then_some(self.market) }
    }
}

impl Accounts {
    /// The one that a position in this market is in, or would be.
    pub fn pool_of(&self, account: AccountId, market: MarketId) -> Pool {
        Pool { account, isolated: self.setting(account, market).is_isolated.then_some(market) }
    }

    /// Its open positions, in order of market.
    pub fn positions_in(&self, pool: Pool) -> impl Iterator<Item = (Slot, &Position)> {
        let held = &self.holdings[pool.account.0].positions[..];
        let only =
            |market| held.binary_search_by_key(&market, |it| it.0).map_or(&[][..], |at| &held[at..=at]);
        let rows = pool.isolated.map_or(held, only).iter().map(|&(_, slot)| (slot, &self.positions[slot]));
        rows.filter(move |(_, it)| it.lots != 0 && it.pool() == pool)
    }

    /// Its part of the account's balance.
    pub fn funds(&self, Pool { account, isolated }: Pool) -> i128 {
        match isolated {
            Some(market) => self.setting(account, market).margin,
            None => self.balance(account) - self.holdings[account.0].set_aside,
        }
    }

    /// The most that may leave it, however much margin is free. Open profit is never paid out, also where funding has taken an
    /// isolated position's margin below zero.
    pub(super) fn spendable(&self, pool: Pool) -> i128 {
        if pool.is_cross() { self.funds(pool).min(self.balance(pool.account)) } else { self.funds(pool) }
    }

    /// Its [`Standing::ratio_ppm`](super::Standing::ratio_ppm), if it was below maintenance margin when last reviewed.
    #[inline]
    pub fn distress(&self, Pool { account, isolated }: Pool) -> Option<i32> {
        isolated.map_or_else(|| self[account].distress, |market| self.setting(account, market).distress)
    }

    #[inline]
    pub(super) fn guard(&self, pool: Pool) -> Guard {
        Guard::of(self.distress(pool))
    }

    pub(super) fn set_distress(&mut self, pool: Pool, distress: Option<i32>) {
        let before = self.distress(pool);
        if before != distress {
            before.inspect(|&ratio| _ = self.distressed.remove(&(ratio, pool)));
            self.bankrupt -= u32::from(Guard::of(before) == Guard::Nothing);
            self.list_distress(pool, distress);
            match pool.isolated {
                Some(market) => self.change_setting(pool.account, market, |it| it.distress = distress),
                None => self.accounts.update(pool.account.0, |it| it.distress = distress),
            }
        }
    }

    pub(super) fn list_distress(&mut self, pool: Pool, distress: Option<i32>) {
        self.distressed.extend(distress.map(|ratio| (ratio, pool)));
        self.bankrupt += u32::from(Guard::of(distress) == Guard::Nothing);
    }

    /// The markets whose orders would trade in the pool. `None` stands for all.
    pub fn markets_of(&self, pool: Pool) -> Vec<Option<MarketId>> {
        if !pool.is_cross() {
            return vec![pool.isolated];
        }
        let held = self.holdings[pool.account.0].positions.iter().map(|&(_, slot)| &self.positions[slot]);
        let active = held.filter(|it| it.worst_lots() > 0);
        match active.clone().any(|it| it.is_isolated) {
            true => active.filter(|it| !it.is_isolated).map(|it| Some(it.market)).collect(),
            false => vec![None],
        }
    }
}
