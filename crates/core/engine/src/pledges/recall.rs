//! Keeps a deficit off a halted market that only takes back what it gave in the same halt.
//!
//! A halted market settles as it moves, so profit there can pay for a loss in another. If that profit goes again, the
//! deficit still belongs to the other market. Its winners are then asked for profit that was settled earlier in the halt.
//! Such a pledge stands at once, so it takes only what they can spare.

use tidewater_types::{AccountId, MarketId};

use super::backers::{Search, Share};
use crate::Engine;
use crate::limits::RECALLED_CHAIN;
use crate::market::BILLION;

impl Engine {
    /// Whether no position in the market can change.
    pub(super) fn is_frozen(&self, market: MarketId) -> bool {
        let market = &self.markets[market];
        !market.delisted && (self.is_trading_stopped() || market.check_trading(self.now).is_err())
    }

    /// Call it at every seal and before trading is halted or stopped, so that a drift spans no trade.
    pub(crate) fn end_drifts(&mut self) {
        let mut drifts = std::mem::take(&mut self.pledges.drifts);
        drifts.0.retain(|&market, _| self.is_frozen(market));
        self.pledges.drifts = drifts;
    }

    /// Call it before the market is settled.
    pub(crate) fn follow_drift(&mut self, market: MarketId) {
        if self.is_frozen(market) {
            self.pledges.drifts.add(market, self.markets[market].unsettled_move());
        }
    }

    pub(super) fn turns_back(&self, market: MarketId) -> bool {
        self.pledges.drifts.of(market).signum() * self.markets[market].unsettled_move() < 0
    }

    /// What the position has gained by the market's drift, and by that with its unsettled move.
    fn gains_in_halt(&self, account: AccountId, market: MarketId) -> [i128; 2] {
        let lots = self.ledger.positions.by_id((account, market)).map_or(0, |it| it.lots);
        let settled = (i128::from(lots) * self.pledges.drifts.of(market)).div_euclid(BILLION);
        [settled, settled + self.markets[market].unsettled_gain(lots)]
    }

    /// The part of the position's unsettled loss that only takes back its profit from the same halt.
    pub(super) fn taken_back(&self, account: AccountId, market: MarketId) -> i128 {
        let profit = self.gains_in_halt(account, market)[0] - self.pledges.backings.of((account, market));
        profit.min(-self.net_gain(account, market)).max(0)
    }

    /// Has the debtors' other halted markets pledge what they lack only because profit is [taken back](Self::taken_back).
    pub(super) fn recall_profits(&mut self, debtors: &[AccountId], search: &mut Search) -> Option<()> {
        let mut shares = Vec::new();
        for &debtor in debtors {
            let taken_back: i128 =
                self.ledger.open_positions(debtor).map(|(_, it)| self.taken_back(debtor, it.market)).sum();
            if taken_back > 0 {
                let [at_marks, settled] = [false, true].map(|all| self.settled_equity(debtor, |_| all));
                shares.extend(self.split_recall(debtor, (taken_back - settled).min(-at_marks)));
            }
        }
        search.recalling = Some(Vec::new());
        self.find_backers(shares, search)?;
        search.recalling.take().map(drop)
    }

    /// By what each position has lost in its halt, beyond what is pledged for it.
    fn split_recall(&self, debtor: AccountId, wanted: i128) -> Vec<Share> {
        let unbacked = |id| {
            let [settled, at_mark] = self.gains_in_halt(debtor, id);
            (id, -settled.max(at_mark) - self.pledges.debts.of((debtor, id)))
        };
        let losses = self.ledger.open_positions(debtor).map(|(_, it)| unbacked(it.market));
        Share::in_proportion(debtor, &mut { wanted }, losses.collect())
    }

    /// What a winner can pledge towards `share` from its earlier profit. If it has lost that in other halted markets and
    /// `may_pass_on`, their winners are asked first.
    pub(super) fn recallable(
        &mut self,
        winner: AccountId,
        share: &Share,
        may_pass_on: bool,
        search: &mut Search,
    ) -> Option<i128> {
        search.steps.take(self.ledger.open_positions(winner).count())?;
        let [settled, at_mark] = self.gains_in_halt(winner, share.market);
        let profit = settled.min(at_mark) - self.pledges.backings.of((winner, share.market));
        // A deficit of its own is passed on too, so that must not be one from an open market.
        let is_all_frozen = self.ledger.open_positions(winner).all(|(_, it)| self.is_frozen(it.market));
        let (spare, chain) = (self.spare(winner), search.recalling.as_mut()?);
        if may_pass_on
            && (spare >= 0 || is_all_frozen)
            && chain.len() < RECALLED_CHAIN
            && !chain.contains(&winner)
        {
            chain.push(winner);
            self.find_backers(self.split_recall(winner, profit.min(share.wanted) - spare), search)?;
            search.recalling.as_mut()?.pop();
        }
        let profit = settled.min(at_mark) - self.pledges.backings.of((winner, share.market));
        Some(profit.min(self.spare(winner)))
    }
}
