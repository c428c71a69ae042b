//! An account's leverage in a market, and the margin of its isolated positions.

use tidewater_types::margin::{LeverageChoice, MarginMove};
use tidewater_types::{AccountId, Key, MarketId, Money, Rejection, SenderId};

use crate::Engine;
use crate::scope::Scope;

impl Engine {
    /// Whoever may place an order there, which an agent with a limit of 0 may not.
    fn check_trader(&self, sender: SenderId, account: AccountId, market: MarketId) -> Result<(), Rejection> {
        let limits = self.access.authorise(&self.accounts, sender, account, market)?;
        self.markets.get(market)?;
        let only_reads =
            limits.is_some_and(|it| [it.max_order_value, it.max_position_value].contains(&Some(Money(0))));
        if only_reads { Err(Rejection::GrantLimit) } else { Ok(()) }
    }

    /// Bots repeat their choice before each order, so that succeeds whatever the account holds.
    pub(super) fn set_leverage(
        &mut self,
        sender: SenderId,
        key: Key,
        LeverageChoice { account, market, leverage, isolated }: LeverageChoice,
    ) -> Result<(), Rejection> {
        self.check_trader(sender, account, market)?;
        let choice = (self.markets.listed(market)?.check_leverage(leverage)?, isolated);
        let old = self.accounts.setting(account, market);
        let is_overtaken = self.clock.is_overtaken(key, old.by);
        if is_overtaken && choice != (old.leverage, old.is_isolated) {
            return Err(Rejection::Superseded);
        }
        self.trading().fire_overdue_in(Scope::of_account(account));
        let position = self.accounts.position_in(account, market);
        let has_margin = position.is_isolated && self.accounts.funds(position.pool()) != 0;
        if isolated != old.is_isolated && (position.worst_lots() > 0 || has_margin) {
            return Err(Rejection::MarginModeLocked);
        }
        let by = if is_overtaken { old.by } else { key };
        let chosen = self.accounts.choose(&self.markets, (account, market), choice, by);
        chosen.map_err(|lacking| self.block.lacks_margin(lacking))
    }

    pub(super) fn move_margin(&mut self, sender: SenderId, it: MarginMove) -> Result<(), Rejection> {
        self.check_margin_move(sender, it)?;
        self.ledger().set_aside(it.account, it.market, it.amount.0);
        Ok(())
    }

    /// Either way it may take what a withdrawal from that pool could.
    pub(crate) fn check_margin_move(
        &mut self,
        sender: SenderId,
        MarginMove { account, market, amount: Money(amount) }: MarginMove,
    ) -> Result<(), Rejection> {
        self.check_trader(sender, account, market)?;
        self.controls.check_open()?;
        let position = self.accounts.position_in(account, market);
        if !position.is_isolated || position.lots == 0 {
            return Err(Rejection::NotIsolated);
        }
        self.check_free(
            if amount > 0 { account.into() } else { position.pool() },
            Money(amount.saturating_abs()),
        )
    }
}
