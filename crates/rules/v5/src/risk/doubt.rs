//! Profit that the other side may not be able to pay.
//!
//! Beside its mark, each market has a *settled value* for a lot. One rule keeps the venue whole:
//!
//! > With every market at its settled value, and all funding paid, no pool has negative equity.
//!
//! A seal moves the settled values to the marks wherever that keeps the rule, which is nearly always. Elsewhere the
//! market is *unsettled*, and what its winners have gained since is *in doubt*. Nothing else can break the rule:
//!
//! - Funding moves the settled value by what it charges a lot.
//! - Initial margin holds back the distance between the two, and a closing trade may not spend profit in doubt.
//! - Deleveraging closes between the two, and only as many lots as the bankrupt account can pay for.
//! - Money moves between an account's pools only as far as it leaves initial margin.
//!
//! So a deficit can always be made up from profit in doubt in the markets that moved. Nobody may add to
//! the winning side of an unsettled market, so those who give that profit back are those who made it.
//!
//! Doubt only ever holds money back, and ends when the deficit is made up. It never waits for a market in which nobody can
//! trade: see `frozen`.

use std::collections::BTreeSet;

use tidewater_types::{MarketId, Side};

use super::RiskPass;
use super::settling_budget::Steps;
use crate::accounts::Pool;
use crate::markets::Basis;

impl RiskPass<'_> {
    /// The account's equity with all funding paid. Frozen markets, and those that `counts` picks, are at their settled values.
    pub(super) fn settled_equity(&self, pool: Pool, counts: impl Fn(MarketId) -> bool) -> i128 {
        let positions = self.accounts.positions_in(pool).map(|(_, it)| (&self.markets[it.market], it.lots));
        let picked = positions.filter(|(market, _)| !market.is_frozen() && counts(market.id));
        let swing = self.accounts.swing(self.markets, pool);
        self.accounts.appraise(self.markets, pool).equity + swing.losses
            - swing.gains
            - self.accounts.debtors().owed_by(pool, self.accounts, self.markets)
            - picked.map(|(market, lots)| market.unsettled_gain(lots)).sum::<i128>()
    }

    pub fn settle_markets(&mut self) {
        let held = self.markets_to_hold();
        for id in self.markets.ids() {
            let (market, is_unsettled) = (&self.markets[id], held.contains(&id));
            let basis = if is_unsettled { market.basis } else { Basis::at(market.worth()) };
            if !market.is_frozen() && (market.basis, market.is_unsettled) != (basis, is_unsettled) {
                self.markets.change(id, |market| (market.basis, market.is_unsettled) = (basis, is_unsettled));
            }
        }
    }

    /// A frozen market can't be settled, nor one that may hold a bankrupt loser. Nor can one whose losers need profit from
    /// such a market, and so on. If that search runs out of steps, none can.
    fn markets_to_hold(&mut self) -> BTreeSet<MarketId> {
        let (markets, index) = (&*self.markets, self.accounts.index_mut());
        let mut held = BTreeSet::from_iter(markets.ids().filter(|&id| markets[id].is_frozen()));
        index.catch_up(usize::MAX);
        let mut moved = Vec::new();
        for (market, winners) in markets.iter().filter_map(|it| Some((it, it.winners()?))) {
            moved.push(market.id);
            held.extend(index.may_hold_bankrupt_on(market, winners.opposite()).then_some(market.id));
        }
        self.with_settling_steps(|pass, steps| {
            while moved.iter().any(|id| !held.contains(id)) {
                match pass.find_unpayable(&held, steps) {
                    Some(more) if more.is_empty() => break,
                    more => held.extend(more.as_ref().unwrap_or(&moved)),
                }
            }
        });
        held
    }

    /// The other markets in which accounts have lost that need profit from those in `held` to pay all their losses. That is
    /// all of them, since which ones share a deficit must not depend on others' deficits. `None` if `steps` run out. The liquidation
    /// index must have caught up.
    fn find_unpayable(&self, held: &BTreeSet<MarketId>, steps: &mut Steps) -> Option<Vec<MarketId>> {
        let mut at_risk = BTreeSet::new();
        for market in self.markets.iter() {
            for side in [Side::Buy, Side::Sell] {
                let withheld =
                    if held.contains(&market.id) { market.unsettled_gain(-side.sign()) } else { 0 };
                let least = i128::from(side.sign()) * market.worth() + withheld
                    - self.accounts.debtors().most_owed(market, side);
                for account in self.accounts.index().at_risk(market.id, side, [least; 2]) {
                    let pool = self.accounts.pool_of(account, market.id);
                    if at_risk.insert(pool) {
                        steps.take(self.accounts.positions_in(pool).count())?;
                    }
                }
            }
        }
        let mut unpayable = Vec::new();
        for pool in at_risk {
            let positions = self.accounts.positions_in(pool).map(|(_, it)| it);
            let losing = positions.filter(|it| it.unsettled_loss(&self.markets[it.market]) > 0);
            let losing = Vec::from_iter(losing.map(|it| it.market));
            if self.settled_equity(pool, |it| held.contains(&it) && losing.binary_search(&it).is_err()) < 0 {
                unpayable.extend(losing.into_iter().filter(|it| !held.contains(it)));
            }
        }
        if !unpayable.is_empty() {
            steps.take(self.markets.len())?;
        }
        Some(unpayable)
    }
}
