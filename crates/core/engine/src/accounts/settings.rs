//! What an account has chosen for a market: its leverage, and whether its position is isolated.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{AccountId, Key, MarketId};

use super::Accounts;
use super::account::Position;
use super::pool::Pool;
use crate::markets::{Leverage, Markets};
use crate::store::{Keyed, Row};

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Setting {
    pub account: AccountId,
    pub market: MarketId,
    pub leverage: Leverage,
    pub is_isolated: bool,
    /// The greatest key that has set those two.
    pub by: Key,
    /// Of the isolated pool.
    pub(super) margin: i128,
    pub(super) distress: Option<i32>,
}

impl Keyed for Setting {
    type Id = (AccountId, MarketId);

    fn id(&self) -> Self::Id {
        (self.account, self.market)
    }
}

impl Row for Setting {}

impl Accounts {
    #[inline]
    pub fn setting(&self, account: AccountId, market: MarketId) -> Setting {
        let stored = self.settings.by_id((account, market)).copied();
        stored.unwrap_or_else(|| Setting { account, market, ..Setting::default() })
    }

    /// A copy, which is blank if the account has no position there.
    #[inline]
    pub fn position_in(&self, account: AccountId, market: MarketId) -> Position {
        self.positions.by_id((account, market)).copied().unwrap_or_else(|| self.blank(account, market))
    }

    #[inline]
    pub(super) fn blank(&self, account: AccountId, market: MarketId) -> Position {
        let blank = Position { account, market, ..Position::default() };
        if self.is_plain(account) {
            return blank;
        }
        let Setting { leverage, is_isolated, .. } = self.setting(account, market);
        Position { leverage, is_isolated, ..blank }
    }

    /// Those in which the account has a leverage of its own, or isolation.
    pub fn chosen_markets(&self, account: AccountId) -> impl Iterator<Item = MarketId> {
        let ids = self.set_markets.range((account, MarketId(0))..=(account, MarketId(u16::MAX)));
        ids.map(|id| id.1).filter(move |&market| !self.blank(account, market).is_plain())
    }

    /// If so, all of its positions are [plain](Position::is_plain). It may say no although they are.
    #[inline(always)]
    pub fn is_plain(&self, account: AccountId) -> bool {
        !self.unusual.contains(account.0)
    }

    /// It may say yes although none of its positions is isolated any longer.
    #[inline(always)]
    pub fn may_isolate(&self, account: AccountId) -> bool {
        self.isolating.contains(account.0)
    }

    pub(super) fn change_setting(
        &mut self,
        account: AccountId,
        market: MarketId,
        change: impl FnOnce(&mut Setting),
    ) {
        let slot = self.settings.find((account, market)).unwrap_or_else(|| {
            self.set_markets.insert((account, market));
            self.unusual.insert(account.0);
            self.settings.insert(self.setting(account, market))
        });
        self.settings.update(slot, change);
        if self.settings[slot].is_isolated {
            self.isolating.insert(account.0);
        }
    }

    pub(super) fn derive_settings(&mut self) {
        for &saved in std::mem::take(&mut self.settings).sorted() {
            let Setting { account, market, margin, distress, .. } = saved;
            self.change_setting(account, market, |it| *it = saved);
            self.holdings[account.0].set_aside += margin;
            self.holdings[account.0].slack_at_prices -= margin;
            self.list_distress(Pool { account, isolated: Some(market) }, distress);
        }
    }

    /// Fails with the margin that a lower leverage lacks. Isolation may change only with no position, order or margin there.
    ///
    /// The position also takes its tier anew, if that has become easier.
    pub fn choose(
        &mut self,
        markets: &Markets,
        (account, id): (AccountId, MarketId),
        (leverage, is_isolated): (Leverage, bool),
        by: Key,
    ) -> Result<(), i128> {
        let (market, before) = (&markets[id], self.position_in(account, id));
        let after = Position { leverage, is_isolated, tier: before.tier_with(market, before.lots), ..before };
        let own = after.standing(market).initial - before.standing(market).initial;
        let cross = after.cross_initial(market) - before.cross_initial(market);
        for (pool, more) in [(after.pool(), own), (account.into(), cross)] {
            let free = self.standing(markets, pool).free() - self.debtors().owed_by(pool, self, markets);
            if more > free.max(0) {
                return Err(more - free);
            }
        }
        self.change_setting(account, id, |it| *it = Setting { leverage, is_isolated, by, ..*it });
        if let Some(slot) = self.positions.find((account, id)) {
            self.store(market, slot, after);
            self.margins[account.0].follow(markets, &before, &after);
        }
        Ok(())
    }
}
