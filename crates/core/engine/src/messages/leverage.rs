//! An account's leverage in a market, and the margin of its isolated positions.

use tidewater_types::margin::{LeverageChoice, MarginMove};
use tidewater_types::{AccountId, Key, MarketId, Money, Rejection, SenderId};

use crate::Engine;
use crate::scope::Scope;

impl Engine {
    /// Whoever may place an order there, which an agent with a limit of 0 may not. Returns its limits on the value of an
    /// order and of the position.
    fn check_trader(
        &self,
        sender: SenderId,
        account: AccountId,
        market: MarketId,
    ) -> Result<[i128; 2], Rejection> {
        self.access.authorise(&self.accounts, sender, account, market)?;
        let limits = self.access.grants().terms(account, sender).and_then(|it| it.limits.as_deref());
        self.markets.get(market)?;
        let most = limits.map_or([None; 2], |it| [it.max_order_value, it.max_position_value]);
        let most = most.map(|value| value.map_or(i128::MAX, |it| it.0));
        if most.contains(&0) { Err(Rejection::GrantLimit) } else { Ok(most) }
    }

    fn check_unbreached(&self, sender: SenderId, account: AccountId) -> Result<(), Rejection> {
        if self.access.grants().losses().is_breached(account, sender) {
            Err(Rejection::LossLimit)
        } else {
            Ok(())
        }
    }

    /// Bots repeat their choice before each order, so that succeeds whatever the account holds and its grant allows.
    pub(super) fn set_leverage(
        &mut self,
        sender: SenderId,
        key: Key,
        LeverageChoice { account, market, leverage, isolated }: LeverageChoice,
    ) -> Result<(), Rejection> {
        self.check_trader(sender, account, market)?;
        let choice = (self.markets.listed(market)?.check_leverage(leverage)?, isolated);
        let old = self.accounts.setting(account, market);
        let may_choose = match self.access.grants().terms(account, sender) {
            Some(terms) if !terms.may_set_leverage() => Err(Rejection::LeverageNotGranted),
            _ => self.check_unbreached(sender, account),
        };
        if may_choose.is_err() {
            let [was, is] = [old.leverage, choice.0].map(|it| self.markets[market].leverage_within(it));
            return if (was, old.is_isolated) == (is, isolated) { Ok(()) } else { may_choose };
        }
        let is_overtaken = self.clock.is_overtaken(key, old.by);
        if is_overtaken && choice != (old.leverage, old.is_isolated) {
            return Err(Rejection::Superseded);
        }
        self.trading().release_overdue_in(Scope::of_account(account));
        self.trading().net(account);
        let position = self.accounts.position_in(account, market);
        let has_margin = position.is_isolated && self.accounts.funds(position.pool()) != 0;
        let has_stop = || self.books.has_stop(account, market, self.clock.now());
        if isolated != old.is_isolated && (position.worst_lots() > 0 || has_margin || has_stop()) {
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

    /// Either way it may take what a withdrawal from that pool could. An agent's limits bound the move and the margin, as
    /// they do an order and the position.
    pub(crate) fn check_margin_move(
        &mut self,
        sender: SenderId,
        MarginMove { account, market, amount: Money(amount) }: MarginMove,
    ) -> Result<(), Rejection> {
        let [most_moved, most_held] = self.check_trader(sender, account, market)?;
        self.check_unbreached(sender, account)?;
        self.controls.check_open()?;
        let position = self.accounts.position_in(account, market);
        if !position.is_isolated || position.lots == 0 {
            return Err(Rejection::NotIsolated);
        }
        let greater_margin = self.accounts.funds(position.pool()).saturating_add(amount.max(0));
        if amount.saturating_abs() > most_moved || greater_margin > most_held {
            return Err(Rejection::GrantLimit);
        }
        self.check_free(
            if amount > 0 { account.into() } else { position.pool() },
            Money(amount.saturating_abs()),
        )
    }
}
