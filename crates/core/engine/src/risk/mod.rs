//! What the venue does by itself at each seal: funding, liquidation, deleveraging, loss limits, and settling its markets.
//!
//! `docs/risk.md` has the rules. The checks that each order passes are in `accounts::margin`.

mod budgets;
mod delisting;
mod distress;
mod doubt;
mod forced;
mod frozen;
mod funding;
mod liquidation;
mod pledges;
mod settling_budget;

use std::collections::BTreeMap;

use tidewater_types::{MarketId, Price, UnixMillis};

use self::distress::Turns;
use self::liquidation::CutAccounts;
pub use self::liquidation::Distressed;
pub use self::pledges::Pledge;
use self::pledges::Pledges;
use self::settling_budget::SettlingBudget;
use crate::access::Access;
use crate::accounts::{Accounts, Ledger};
use crate::block::OpenBlock;
use crate::books::{Books, Trading};
use crate::controls::Controls;
use crate::fences::Fences;
use crate::markets::Markets;
use crate::store::{Visit, Whole};

/// All of it is of the whole venue.
#[derive(Default)]
pub struct Risk {
    // State.
    pledges: Pledges,
    settling: SettlingBudget,
    turns: Turns,
    cut: CutAccounts,
    /// When the first of each unsettled market's bankrupt losers began to wait for prices.
    waits: BTreeMap<MarketId, UnixMillis>,

    // Derived.
    /// As the last seal left them.
    marks: Vec<Price>,

    // Local to this engine.
    liquidations: u64,
    budget_halvings: u32,
}

impl Risk {
    pub fn sections(&mut self, visit: &mut Visit) {
        visit("pledges", &mut self.pledges);
        visit("settling", &mut Whole(&mut self.settling));
        visit("liquidation_turns", &mut Whole(&mut self.turns));
        visit("cut_accounts", &mut Whole(&mut self.cut));
        visit("waits_by_market", &mut Whole(&mut self.waits));
    }

    pub fn derive(&mut self, accounts: &mut Accounts, markets: &Markets) {
        self.marks = markets.iter().map(|market| market.mark).collect();
        self.pledges().for_each(|(it, amount)| accounts.owe(markets, it.debtor, amount));
    }

    pub fn pledges(&self) -> impl Iterator<Item = (Pledge, i128)> {
        self.pledges.iter()
    }

    pub fn liquidations(&self) -> u64 {
        self.liquidations
    }

    pub fn halve_budgets(&mut self, times: u32) {
        self.budget_halvings = times;
    }
}

/// [`Risk`], with all that it reads and changes in a seal.
pub struct RiskPass<'a> {
    pub now: UnixMillis,
    pub controls: &'a Controls,
    pub markets: &'a mut Markets,
    pub accounts: &'a mut Accounts,
    pub access: &'a mut Access,
    pub fences: &'a mut Fences,
    pub books: &'a mut Books,
    pub risk: &'a mut Risk,
    pub block: &'a mut OpenBlock,
}

impl RiskPass<'_> {
    fn trading(&mut self) -> Trading<'_> {
        let Self { now, controls, markets, accounts, access, fences, books, block, .. } = self;
        Trading { now: *now, controls, markets, accounts, access, fences, books, block }
    }

    fn ledger(&mut self) -> Ledger<'_> {
        Ledger { accounts: self.accounts, markets: self.markets, block: self.block }
    }

    fn budget(&self, steps: usize) -> usize {
        (steps >> self.risk.budget_halvings).max(1)
    }

    fn is_matching(&self) -> bool {
        self.controls.is_matching(self.now)
    }

    fn is_liquidating(&self) -> bool {
        self.controls.is_liquidating(self.now)
    }

    /// Whether positions in this market may be closed by force.
    fn liquidates_in(&self, market: MarketId) -> bool {
        let market = &self.markets[market];
        let has_price = market.delisted || market.check_trading(self.now).is_ok();
        self.is_liquidating() && has_price && self.now >= market.liquidates_from
    }
}
