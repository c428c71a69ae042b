//! Splits the deficits that wait among their markets, once their doubt would reach a market that can liquidate.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidewater_types::{AccountId, MarketId};

use super::backers::{Search, Share};
use crate::Engine;
use crate::limits::{PLEDGING_VISITS, QUICK_SETTLING_STEPS, SPLITTING_VISITS};
use crate::settling_budget::Steps;

impl Engine {
    /// The unsettled markets that cannot liquidate now, or should first have their pledges put right.
    fn waiting_markets(&self) -> BTreeSet<MarketId> {
        let waits = |id| !self.liquidates_in(id) || self.pledges.is_provisional(id);
        self.markets.ids().filter(|&id| self.markets[id].is_unsettled && waits(id)).collect()
    }

    /// Whether doubt in a waiting market may keep an open one unsettled, or a position there from being liquidated.
    /// Until then it can simply wait too, unless deleveraging would put a share on a market that only turns back.
    pub(crate) fn does_doubt_spread(&self) -> bool {
        let waiting = self.waiting_markets();
        let open = || self.markets.ids().filter(|&id| self.liquidates_in(id));
        let are_several = waiting.len() > 1 || self.pledges.drifts.0.len() > 1;
        if waiting.iter().any(|&id| self.pledges.is_provisional(id) || are_several && self.turns_back(id)) {
            return true;
        }
        if waiting.is_empty() || open().next().is_none() {
            return false;
        }
        let mut steps = Steps::new(self.budget(QUICK_SETTLING_STEPS));
        let mut leans_on_doubt = |account| {
            let positions = || self.ledger.open_positions(account);
            let standing = self.ledger.appraise(&self.markets, account);
            let firm = self.ledger.without_doubt(&self.markets, account, standing, |_| true);
            steps.take(positions().count()).is_none()
                || firm.slack() < 0 && positions().any(|(_, it)| self.liquidates_in(it.market))
        };
        open().any(|id| self.markets[id].is_unsettled)
            || waiting.iter().any(|&id| {
                let market = &self.markets[id];
                let Some(side) = market.winners() else { return false };
                let health = i128::from(side.sign()) * market.worth() + market.unsettled_gain(-side.sign())
                    - i128::from(market.maintenance);
                self.ledger.risk_index.at_risk(id, side, [i128::MIN, health]).any(&mut leans_on_doubt)
            })
    }

    /// Pledges, provisionally, each waiting market's share of every deficit. Returns the accounts that it has read.
    pub(crate) fn back_deficits(&mut self) -> BTreeSet<AccountId> {
        let mut visits = BTreeMap::new();
        self.with_settling_steps(|engine, steps| engine.visit_losers(&mut Search::new(steps, &mut visits)));
        self.guard_accounts().into_iter().chain(visits.into_keys()).collect()
    }

    /// The losers of these markets who may be bankrupt.
    fn suspects(&mut self, markets: &BTreeSet<MarketId>, steps: &mut Steps) -> Option<BTreeSet<AccountId>> {
        let mut suspects = BTreeSet::new();
        for market in markets.iter().map(|&id| &self.markets[id]) {
            let Some(losers) = market.winners().map(|side| side.opposite()) else { continue };
            let (index, worth) = (&mut self.ledger.risk_index, i128::from(losers.sign()) * market.worth());
            let known = index.bankrupt(market.id, losers, steps.left() + 1);
            for account in known.into_iter().chain(index.at_risk(market.id, losers, [worth; 2])) {
                steps.take(1)?;
                suspects.insert(account);
            }
        }
        Some(suspects)
    }

    fn visit_losers(&mut self, search: &mut Search) -> Option<()> {
        let (waiting, mut bankrupt) = (self.waiting_markets(), Vec::new());
        for account in self.suspects(&waiting, search.steps)? {
            search.steps.take(self.ledger.review(&self.markets, account))?;
            search.visits.insert(account, 0);
            bankrupt.extend(self.ledger.accounts[account.0].is_bankrupt().then_some(account));
        }
        // Those who have backers go first, and together.
        let (mut debtors, others): (Vec<_>, _) =
            bankrupt.into_iter().partition(|&it| self.pledges.to(it) > 0);
        let (mut queued, mut turns) = (BTreeSet::from_iter(others.clone()), VecDeque::from(others));
        loop {
            self.recall_profits(&debtors, search)?;
            let mut shares = Vec::new();
            for debtor in debtors {
                let visit = *search.visits.entry(debtor).and_modify(|count| *count += 1).or_insert(1);
                search.steps.take(if visit > 1 { self.ledger.open_positions(debtor).count() } else { 0 })?;
                shares.extend(self.split_deficit(debtor, visit));
            }
            shares.retain(|share| waiting.contains(&share.market));
            self.find_backers(shares, search)?;
            for backer in std::mem::take(&mut search.backers) {
                let is_due = self.ledger.standing(&self.markets, backer).equity < 0
                    && search.visits.get(&backer) < Some(&PLEDGING_VISITS);
                turns.extend((is_due && queued.insert(backer)).then_some(backer));
            }
            let Some(next) = turns.pop_front() else { return Some(()) };
            queued.remove(&next);
            debtors = vec![next];
        }
    }

    /// By what each position has lost, and last by what is only [taken back](Self::taken_back). In a ring of hedged
    /// accounts a part of that would come back for ever, so later visits try each market in turn with all of it.
    fn split_deficit(&mut self, debtor: AccountId, visit: usize) -> Vec<Share> {
        let mut deficit = -self.ledger.standing(&self.markets, debtor).equity;
        let markets = self.ledger.open_positions(debtor).map(|(_, it)| it.market);
        let mut losses =
            Vec::from_iter(markets.map(|id| (id, -self.net_gain(debtor, id))).filter(|it| it.1 > 0));
        let rounds = if visit > SPLITTING_VISITS {
            let first = visit % losses.len().max(1);
            losses.rotate_left(first);
            losses.into_iter().map(|it| vec![it]).collect()
        } else {
            let parts = losses.into_iter().map(|(id, loss)| (id, loss, self.taken_back(debtor, id)));
            let (new, taken_back) = parts.map(|(id, loss, back)| ((id, loss - back), (id, back))).unzip();
            vec![new, taken_back]
        };
        rounds.into_iter().flat_map(|losses| Share::in_proportion(debtor, &mut deficit, losses)).collect()
    }
}
