//! Profit that deleveraging may yet take back.
//!
//! While a bankrupt account waits in a market that can't liquidate, the other side's recent profit there is *in
//! doubt*. Were a winner to lose it in a second market, that market's winners could leave with money that nobody has.
//! So an account that needs such profit to be solvent counts as bankrupt in all but one way: it is not liquidated
//! for that. It can't close its other positions, and their markets hold back their own winners' profit in turn.
//!
//! Until the market liquidates again, or the bankrupt account is paid up, this holds of such profit:
//!
//! - It is left out of the share of equity that closing another position may lose, by an order or by
//!   liquidation.
//! - A position with such profit is blamed for a deficit only beyond the recent losses of the account's
//!   others.
//! - An account that is solvent only with it counts as bankrupt. So its other markets hold back their recent
//!   marks, and their winners' profit is in doubt too. It keeps its positions while its whole equity covers
//!   its maintenance margin.

use std::collections::BTreeSet;

use tidewater_types::{AccountId, MarketId, Side};

use crate::Engine;
use crate::account::{Position, Standing};
use crate::distress::Rank;
use crate::ledger::Ledger;
use crate::limits::DOUBT_PASSES;
use crate::market::{Market, Markets};

impl Market {
    /// What is in doubt of one lot held on `side`: its gain since its worst recent mark.
    #[inline]
    pub fn doubt(&self, side: Side) -> i128 {
        if self.is_in_doubt[side as usize] { self.recent_loss(side.opposite()) } else { 0 }
    }
}

impl Position {
    pub fn doubt(&self, market: &Market) -> i128 {
        self.side().map_or(0, |side| i128::from(self.lots.abs()) * market.doubt(side))
    }
}

impl Ledger {
    /// `standing` without the account's profit that is in doubt, in the markets that `counts` picks.
    pub fn without_doubt(
        &self,
        markets: &Markets,
        account: AccountId,
        standing: Standing,
        counts: impl Fn(MarketId) -> bool,
    ) -> Standing {
        let positions = self.open_positions(account).map(|(_, position)| position);
        let in_doubt: i128 = positions
            .filter(|position| counts(position.market))
            .map(|it| it.doubt(&markets[it.market]))
            .sum();
        Standing { equity: standing.equity - in_doubt, ..standing }
    }
}

impl Engine {
    /// As [`Self::find_distressed`], and again whenever what it found changes whose profit is in doubt.
    pub(crate) fn find_distressed_and_doubts(&mut self, budget: usize) -> BTreeSet<Rank> {
        let mut found = self.find_distressed(budget);
        for _ in 0..DOUBT_PASSES {
            if !self.update_doubts() {
                break;
            }
            let earlier = std::mem::replace(&mut found, self.find_distressed(budget));
            let rank_now = |&(_, account): &Rank| Some((self.ledger.accounts[account.0].distress?, account));
            found.extend(earlier.iter().filter_map(rank_now));
        }
        found
    }

    /// Says whether any changed. Where nobody has to wait, deleveraging settles all doubt by itself.
    fn update_doubts(&mut self) -> bool {
        let mut doubts = Vec::new();
        for id in self.markets.ids() {
            let (market, risk_index) = (&self.markets[id], &mut self.ledger.risk_index);
            let mut sides = [false; 2];
            for side in [Side::Buy, Side::Sell] {
                sides[side as usize] = risk_index.may_hold_bankrupt_on(market, side.opposite());
            }
            doubts.push((id, sides));
        }
        let is_waiting = doubts.iter().any(|&(id, sides)| sides.contains(&true) && !self.liquidates_in(id));
        let mut has_changed = false;
        for (id, sides) in doubts {
            let sides = sides.map(|is_in_doubt| is_in_doubt && is_waiting);
            if self.markets[id].is_in_doubt != sides {
                self.markets.change(id, |market| market.is_in_doubt = sides);
                has_changed = true;
            }
        }
        has_changed
    }
}
