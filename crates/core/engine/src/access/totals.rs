//! Lets an order show that it is within its grant's total value, without reading a position. All of this is derived.
//!
//! An account that has such a grant keeps a bound on the value of its positions and orders. Every order adds to the bound, whoever
//! sends it, and nothing is taken off. `books::total_value` counts it again once it is in the way.

use std::collections::BTreeSet;

use tidewater_types::{AccountId, Money, SenderId};

use crate::markets::Markets;
use crate::store::{Bits, prefetch};

#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct Bound {
    most: i64,
    /// The markets' bounds within which that holds. They are never 0.
    bounded_since: u64,
    /// Among the account's grants.
    least_limit: i64,
}

#[derive(Default)]
pub struct Totals {
    limits: BTreeSet<(AccountId, i64, SenderId)>,
    limited: Bits,
    /// By account.
    bounds: Vec<Bound>,
}

/// Cut down to fit, and below a bound that has overflowed.
fn narrow(Money(limit): Money) -> i64 {
    limit.min(i128::from(i64::MAX - 1)) as i64
}

impl Totals {
    pub(super) fn insert(&mut self, account: AccountId, agent: SenderId, limit: Money) {
        self.limits.insert((account, narrow(limit), agent));
        self.bounds.resize(self.bounds.len().max(account.0 as usize + 1), Bound::default());
        self.follow(account);
    }

    pub(super) fn remove(&mut self, account: AccountId, agent: SenderId, limit: Money) {
        self.limits.remove(&(account, narrow(limit), agent));
        self.follow(account);
    }

    fn follow(&mut self, account: AccountId) {
        match self.limits.range((account, i64::MIN, SenderId(0))..).next().filter(|it| it.0 == account) {
            Some(&(_, least_limit, _)) => {
                self.limited.insert(account.0);
                self.bounds[account.0 as usize] = Bound { least_limit, ..Bound::default() };
            }
            None => self.limited.remove(account.0),
        }
    }

    #[inline(always)]
    pub fn has_limit(&self, account: AccountId) -> bool {
        self.limited.contains(account.0)
    }

    #[inline(always)]
    pub fn prefetch(&self, account: AccountId) {
        if self.has_limit(account) {
            prefetch(self.bounds.as_ptr().wrapping_add(account.0 as usize));
        }
    }

    /// Counts an order, and says whether the account is then surely within all of its limits. It must have one.
    #[inline(always)]
    pub fn add(&mut self, markets: &Markets, account: AccountId, most_value: i64) -> bool {
        let bound = &mut self.bounds[account.0 as usize];
        bound.most = bound.most.saturating_add(most_value);
        (bound.bounded_since == markets.bounded_since()) & (bound.most <= bound.least_limit)
    }

    /// Whether the account is surely within this limit, with so much more.
    pub fn is_within(&self, markets: &Markets, account: AccountId, more: i64, limit: Money) -> bool {
        let bound = &self.bounds[account.0 as usize];
        bound.bounded_since == markets.bounded_since() && bound.most.saturating_add(more) <= narrow(limit)
    }

    pub fn set(&mut self, markets: &Markets, account: AccountId, most: i128) {
        let bound = &mut self.bounds[account.0 as usize];
        (bound.most, bound.bounded_since) = (most.try_into().unwrap_or(i64::MAX), markets.bounded_since());
    }
}
