//! Finds backers for the deficits that wait, once their doubt would reach a market that can liquidate.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidewater_types::{AccountId, MarketId};

use super::Pledge;
use crate::Engine;
use crate::limits::{MAX_OWN_ACCOUNTS, MAX_PLEDGES, PLEDGING_VISITS, QUICK_SETTLING_STEPS};
use crate::liquidation::part_of;
use crate::settling_budget::Steps;

/// The first of a market's winners, best entry price first.
#[derive(Default)]
struct Winners {
    listed: Vec<AccountId>,
    /// How many have nothing more to give: while they stay solvent, and at all.
    passed: [usize; 2],
}

impl Engine {
    /// The unsettled markets that cannot liquidate now, or should first have their pledges put right.
    fn waiting_markets(&self) -> BTreeSet<MarketId> {
        let waits = |id| !self.liquidates_in(id) || self.pledges.is_provisional(id);
        self.markets.ids().filter(|&id| self.markets[id].is_unsettled && waits(id)).collect()
    }

    /// Whether doubt in a waiting market may keep an open one unsettled, or a position there from being liquidated.
    /// Until then it can simply wait too.
    pub(crate) fn does_doubt_spread(&self) -> bool {
        let waiting = self.waiting_markets();
        let open = || self.markets.ids().filter(|&id| self.liquidates_in(id));
        if waiting.iter().any(|&id| self.pledges.is_provisional(id)) {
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
        self.with_settling_steps(|engine, steps| engine.visit_losers(&mut visits, steps));
        self.guard_accounts().into_iter().chain(visits.into_keys()).collect()
    }

    fn visit_losers(&mut self, visits: &mut BTreeMap<AccountId, usize>, steps: &mut Steps) -> Option<()> {
        let (waiting, mut suspects) = (self.waiting_markets(), BTreeSet::new());
        for market in waiting.iter().map(|&id| &self.markets[id]) {
            let Some(losers) = market.winners().map(|side| side.opposite()) else { continue };
            let (index, worth) = (&mut self.ledger.risk_index, i128::from(losers.sign()) * market.worth());
            let known = index.bankrupt(market.id, losers, steps.left() + 1);
            for account in known.into_iter().chain(index.at_risk(market.id, losers, [worth; 2])) {
                steps.take(1)?;
                suspects.insert(account);
            }
        }
        let (mut turns, mut winners) = (VecDeque::new(), BTreeMap::new());
        for account in suspects {
            steps.take(self.ledger.review(&self.markets, account))?;
            visits.insert(account, 0);
            turns.extend(self.ledger.accounts[account.0].is_bankrupt().then_some(account));
        }
        while let Some(debtor) = turns.pop_front() {
            let visit = visits.entry(debtor).or_insert(0);
            *visit += 1;
            steps.take(if *visit > 1 { self.ledger.open_positions(debtor).count() } else { 0 })?;
            if *visit > PLEDGING_VISITS {
                continue;
            }
            let markets = self.ledger.open_positions(debtor).map(|(_, it)| it.market);
            let losses =
                Vec::from_iter(markets.map(|id| (id, -self.net_gain(debtor, id))).filter(|it| it.1 > 0));
            let mut all: i128 = losses.iter().map(|(_, loss)| loss).sum();
            let mut deficit = -self.ledger.standing(&self.markets, debtor).equity;
            for (market, loss) in losses {
                let share = part_of(deficit.max(0), loss, all).min(loss);
                (deficit, all) = (deficit - share, all - loss);
                if share > 0 && waiting.contains(&market) {
                    let queue = winners.entry(market).or_default();
                    for backer in self.find_backers(market, debtor, share, queue, steps)? {
                        turns.extend(
                            (self.ledger.standing(&self.markets, backer).equity < 0).then_some(backer),
                        );
                    }
                }
            }
        }
        Some(())
    }

    /// Takes `wanted` from the owner's other accounts, the cover, the winners who stay solvent, and last from those who
    /// don't. Returns the accounts that gave.
    fn find_backers(
        &mut self,
        market: MarketId,
        debtor: AccountId,
        mut wanted: i128,
        winners: &mut Winners,
        steps: &mut Steps,
    ) -> Option<Vec<AccountId>> {
        let mut backers = Vec::new();
        let mut take = |engine: &mut Self, steps: &mut Steps, wanted: &mut i128, backer, most: i128| {
            let (amount, pledges) = (most.min(*wanted), &engine.pledges);
            if amount > 0 {
                steps.take(1)?;
                (pledges.each.0.len() + pledges.provisional.0.len() < engine.budget(MAX_PLEDGES))
                    .then_some(())?;
                engine.pledge_provisionally(Pledge { market, debtor, backer }, amount);
                backers.extend(backer);
                *wanted -= amount;
            }
            Some(())
        };
        let side = self.markets[market].winners()?;
        let owner = self.ledger.owner(debtor).expect("it has a position");
        for other in Vec::from_iter(self.registry.accounts(owner).take(MAX_OWN_ACCOUNTS)) {
            if self.ledger.positions.by_id((other, market)).is_some_and(|it| it.side() == Some(side)) {
                steps.take(1)?;
                take(self, steps, &mut wanted, Some(other), self.net_gain(other, market))?;
            }
        }
        let freed = (-self.pledges.provisional_covers.of(market)).max(0);
        take(self, steps, &mut wanted, None, self.cover(market) + freed)?;
        for (pass, may_bankrupt) in [false, true].into_iter().enumerate() {
            while wanted > 0 {
                let at = winners.passed[pass];
                if at == winners.listed.len() {
                    winners.listed = self.ledger.risk_index.by_entry(market, side, 2 * at + 1);
                }
                let Some(&other) = winners.listed.get(at) else { break };
                if !self.pledges.unguarded.contains(&other) {
                    steps.take(self.ledger.open_positions(other).count())?;
                }
                let equity = self.ledger.standing(&self.markets, other).equity;
                let most = self.net_gain(other, market).min(if may_bankrupt { i128::MAX } else { equity });
                winners.passed[pass] += usize::from(most <= wanted);
                take(self, steps, &mut wanted, Some(other), most)?;
            }
        }
        // Funding is rounded against both sides, so the winners may have gained a few units less than was lost.
        if (1..=self.ledger.accounts.len() as i128).contains(&wanted) {
            steps.take(winners.listed.len())?;
            let backer =
                winners.listed.iter().copied().find(|&it| self.settled_equity(it, |_| true) >= wanted);
            backer.inspect(|_| self.pledge(Pledge { market, debtor, backer }, wanted));
            backers.extend(backer);
        }
        Some(backers)
    }
}
