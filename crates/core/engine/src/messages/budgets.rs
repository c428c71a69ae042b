//! Messages that lift a breach, or have the venue close positions.

use tidewater_types::grants::{Closure, DEFAULT_SLIPPAGE_BPS, Dismissal, Lift};
use tidewater_types::{AccountId, Effect, Key, Rejection, SenderId};

use crate::Engine;
use crate::books::Slippage;

impl Engine {
    /// With no breach it leaves the count, so that one which is sent again can't wipe out a day's loss.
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
        }
        self.block.meter.steps += self.books.revise_closings(account, agent, None);
        Ok(())
    }

    /// A supervisor can't trade, so it must not be able to give a position away either.
    fn check_closer(&self, sender: SenderId, account: AccountId, bps: u16) -> Result<Slippage, Rejection> {
        if !self.access.supervises(sender, account) {
            return self.accounts.check_owner(sender, account).map(|()| Slippage::Exactly(bps));
        }
        if bps <= DEFAULT_SLIPPAGE_BPS { Ok(Slippage::AtLeast(bps)) } else { Err(Rejection::GrantLimit) }
    }

    pub(super) fn close_positions(&mut self, sender: SenderId, closure: &Closure) -> Result<(), Rejection> {
        let &Closure { account, max_slippage_bps, .. } = closure;
        let slippage = self.check_closer(sender, account, max_slippage_bps)?;
        self.access.check_unfrozen(account)?;
        let mut markets = closure.markets.clone();
        markets.iter().try_for_each(|&market| self.markets.get(market).map(drop))?;
        markets.sort_unstable();
        let positions =
            self.accounts.lots_in(account, |it| markets.is_empty() || markets.binary_search(&it).is_ok());
        self.block.meter.steps += positions.len();
        // A supervisor's closing is apart from the owner's, whose slippage it could otherwise have for more lots.
        let supervisor = self.access.supervises(sender, account).then_some(sender);
        self.trading().begin_closing((account, supervisor), &positions, slippage);
        Ok(())
    }

    pub(super) fn revoke_and_close(
        &mut self,
        sender: SenderId,
        key: Key,
        Dismissal { account, agent, max_slippage_bps }: Dismissal,
    ) -> Result<Effect, Rejection> {
        let slippage = self.check_closer(sender, account, max_slippage_bps)?;
        let terms = self.access.grants().terms(account, agent).filter(|it| !it.supervises());
        let terms = terms.ok_or(Rejection::NoGrant)?;
        let positions = self.accounts.lots_in(account, |market| terms.covers(market));
        let effect = self.revoke(sender, key, account, agent)?;
        self.block.meter.steps += positions.len();
        self.trading().begin_closing((account, Some(agent)), &positions, slippage);
        Ok(effect)
    }
}
