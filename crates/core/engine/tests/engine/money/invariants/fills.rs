//! What `docs/risk.md` says of each fill on the book, and of money that leaves an account.

use tidewater_types::balance::{BalanceChange, Cause};
use tidewater_types::block::{Fill, Party};
use tidewater_types::query::FullMarket;
use tidewater_types::risk::MarketRisk;
use tidewater_types::*;

use super::soundness::leverage;
use super::{TICK_VALUE, Verdict, ceil, ensure, value};

/// A unit for each fee of one order.
const ROUNDING: i128 = 4_096;

/// A cross pool, just after a fill or a payment.
pub struct Pool<'a> {
    pub markets: &'a [FullMarket],
    pub equity: i128,
    pub lots: &'a dyn Fn(MarketId) -> i128,
}

impl Pool<'_> {
    fn initial_margin(&self) -> i128 {
        let margin = |it: &FullMarket| {
            let lots = (self.lots)(it.view.id).abs();
            lots * ceil(value(it.view.mark), leverage(it, lots))
        };
        self.markets.iter().map(margin).sum()
    }

    /// What its positions in stale markets would lose at a price of 0, or of ten times the mark.
    fn stale_loss(&self) -> i128 {
        let stale = self.markets.iter().filter(|it| it.view.stale);
        stale.map(|it| (self.lots)(it.view.id) * value(it.view.mark)).map(|worth| worth.max(-9 * worth)).sum()
    }

    /// For a party that has `bought` so many lots by an order of its own.
    pub fn check_fill(&self, fill: &Fill, party: Party, bought: i128, risk: &MarketRisk) -> Verdict {
        let view = &self.markets[usize::from(fill.market.0)].view;
        ensure(!view.halted && !view.stale, "a market that is halted, delisted or stale trades")?;
        let free = self.equity + party.fee.0.max(0) + ROUNDING - self.initial_margin();
        if (self.lots)(fill.market) * bought > 0 {
            ensure(free >= 0, "a fill that opens lots does not leave initial margin")?;
            return ensure(free >= self.stale_loss(), "a fill spends what a stale position may have lost");
        }
        let lost = bought.signum() * (value(fill.price) - value(view.mark));
        let is_near = lost < ceil(risk.maintenance_margin.0, 2) + TICK_VALUE;
        ensure(
            is_near || free.max(0) >= self.stale_loss(),
            "a stale position's pool closes far from the mark",
        )
    }

    pub fn check_payment(&self, change: &BalanceChange) -> Verdict {
        if change.amount.0 < 0 && matches!(change.cause, Cause::Withdrawal { .. }) {
            ensure(self.stale_loss() == 0, "money leaves from behind a stale position")?;
            ensure(self.equity >= self.initial_margin(), "a withdrawal does not leave initial margin")?;
        }
        Ok(())
    }
}
