//! Messages that lift a breach, or have the venue close positions.

use tidewater_types::grants::{Closure, DEFAULT_SLIPPAGE_BPS, Dismissal, Lift};
use tidewater_types::{AccountId, Effect, Key, Rejection, SenderId};

use crate::Engine;

impl Engine {
    /// With no breach it changes nothing, so that one which is sent again can't wipe out a day's loss.
    pub(super) fn lift_breach(
        &mut self,
        sender: SenderId,
        Lift { account, agent }: Lift,
    ) -> Result<(), Rejection> {
        self.accounts.check_owner(sender, account)?;
        self.access.check_unfrozen(account)?;
        self.access.grants().terms(account, agent).filter(|it| !it.supervises()).ok_or(Rejection::NoGrant)?;
        if self.access.grants().losses().is_breached(account, agent) {
            let equity = self.accounts.equity(&self.markets, account);
            self.access.lift_breach((account, agent), equity, self.clock.now());
            self.books.stop_closing(account, agent);
        }
        Ok(())
    }

    /// A supervisor can't trade, so it must not be able to give a position away either.
    fn check_closer(&self, sender: SenderId, account: AccountId, slippage_bps: u16) -> Result<(), Rejection> {
        if !self.access.supervises(sender, account) {
            return self.accounts.check_owner(sender, account);
        }
        if slippage_bps <= DEFAULT_SLIPPAGE_BPS { Ok(()) } else { Err(Rejection::GrantLimit) }
    }

    pub(super) fn close_positions(&mut self, sender: SenderId, closure: &Closure) -> Result<(), Rejection> {
        let &Closure { account, max_slippage_bps, .. } = closure;
        self.check_closer(sender, account, max_slippage_bps)?;
        self.access.check_unfrozen(account)?;
        let mut markets = closure.markets.clone();
        markets.iter().try_for_each(|&market| self.markets.get(market).map(drop))?;
        markets.sort_unstable();
        let positions =
            self.accounts.lots_in(account, |it| markets.is_empty() || markets.binary_search(&it).is_ok());
        self.block.meter.steps += positions.len();
        self.books.begin_closing((account, None), &positions, max_slippage_bps);
        Ok(())
    }

    pub(super) fn revoke_and_close(
        &mut self,
        sender: SenderId,
        key: Key,
        Dismissal { account, agent, max_slippage_bps }: Dismissal,
    ) -> Result<Effect, Rejection> {
        self.check_closer(sender, account, max_slippage_bps)?;
        let terms = self.access.grants().terms(account, agent).filter(|it| !it.supervises());
        let terms = terms.ok_or(Rejection::NoGrant)?;
        let positions = self.accounts.lots_in(account, |market| terms.covers(market));
        let effect = self.revoke(sender, key, account, agent)?;
        self.block.meter.steps += positions.len();
        self.books.begin_closing((account, Some(agent)), &positions, max_slippage_bps);
        Ok(effect)
    }
}
