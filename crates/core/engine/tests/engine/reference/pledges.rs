//! Money that is set aside for deficits that wait.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidewater_types::balance::Cause;
use tidewater_types::block::Record;
use tidewater_types::*;

use super::Exchange;
use super::risk::{BILLION, floor, split};

/// The market, the debtor, and the backer unless that is the cover.
pub type Pledge = (MarketId, AccountId, Option<AccountId>);
pub type Pledges = BTreeMap<Pledge, i128>;

/// The market, the debtor, and what it still needs.
type Share = (MarketId, AccountId, i128);

#[derive(Default)]
struct Search {
    visits: BTreeMap<AccountId, usize>,
    passed: BTreeMap<(MarketId, bool), [usize; 3]>,
    backers: BTreeSet<AccountId>,
    /// In a recall, the winners who are passing it on.
    chain: Option<Vec<AccountId>>,
}

/// What the pledges in the markets that `counts` add to the account's equity.
pub fn net(pledges: &Pledges, account: AccountId, counts: impl Fn(MarketId) -> bool) -> i128 {
    let sign = |debtor, backer| i128::from(debtor == account) - i128::from(backer == Some(account));
    let counted = pledges.iter().filter(|(pledge, _)| counts(pledge.0));
    counted.map(|(&(_, debtor, backer), amount)| sign(debtor, backer) * amount).sum()
}

pub fn add(pledges: &mut Pledges, pledge: Pledge, amount: i128) {
    *pledges.entry(pledge).or_default() += amount;
    pledges.retain(|_, amount| *amount != 0);
}

/// The sum of the positive amounts that `counts`.
fn sum(pledges: &Pledges, counts: impl Fn(Pledge) -> bool) -> i128 {
    pledges.iter().filter(|(pledge, _)| counts(**pledge)).map(|(_, &amount)| amount.max(0)).sum()
}

fn share_out(debtor: AccountId, deficit: &mut i128, mut losses: Vec<(MarketId, i128)>) -> Vec<Share> {
    losses.retain(|it| it.1 > 0);
    let mut shares = vec![];
    for (at, &(market, loss)) in losses.iter().enumerate() {
        let share = split(*deficit, loss, losses[at..].iter().map(|it| it.1).sum());
        *deficit -= share;
        shares.extend((share > 0).then_some((market, debtor, share)));
    }
    shares
}

impl Exchange {
    pub fn is_frozen(&self, id: MarketId) -> bool {
        let market = self.market(id);
        !market.delisted && (self.controls.stopped || market.halted || market.is_stale(self.now))
    }

    pub fn end_drifts(&mut self) {
        self.drifts = self.drifts.clone().into_iter().filter(|it| self.is_frozen(it.0)).collect();
    }

    fn drift(&self, id: MarketId) -> i128 {
        self.drifts.get(&id).copied().unwrap_or(0)
    }

    /// By the drift, and with the unsettled move too.
    fn gains_in_halt(&self, account: AccountId, id: MarketId) -> [i128; 2] {
        let settled = floor(self.size(account, id) * self.drift(id), BILLION);
        [settled, settled - self.unheld_loss(account, id)]
    }

    fn backing(&self, account: AccountId, id: MarketId) -> i128 {
        sum(&self.pledges, |it| (it.0, it.2) == (id, Some(account)))
    }

    fn taken_back(&self, account: AccountId, id: MarketId) -> i128 {
        (self.gains_in_halt(account, id)[0] - self.backing(account, id))
            .min(-self.net_gain(account, id))
            .max(0)
    }

    fn spare(&self, account: AccountId) -> i128 {
        self.equity(account).min(self.settled_equity(account))
    }

    fn split_recall(&self, debtor: AccountId, mut wanted: i128) -> Vec<Share> {
        let unbacked = |id| {
            let gain = self.gains_in_halt(debtor, id).into_iter().max().unwrap();
            (id, -gain - sum(&self.pledges, |it| (it.0, it.1) == (id, debtor)))
        };
        share_out(debtor, &mut wanted, self.market_ids().into_iter().map(unbacked).collect())
    }

    fn recall_profits(&mut self, debtors: &[AccountId], search: &mut Search) {
        let shares = Vec::from_iter(debtors.iter().flat_map(|&debtor| {
            let taken_back: i128 = self.market_ids().into_iter().map(|id| self.taken_back(debtor, id)).sum();
            self.split_recall(debtor, (taken_back - self.settled_equity(debtor)).min(-self.equity(debtor)))
        }));
        search.chain = Some(vec![]);
        self.back(shares, search);
        search.chain = None;
    }

    fn recallable(
        &mut self,
        winner: AccountId,
        (id, _, wanted): Share,
        pass: usize,
        search: &mut Search,
    ) -> i128 {
        let profit =
            |it: &Self| it.gains_in_halt(winner, id).into_iter().min().unwrap() - it.backing(winner, id);
        let is_all_frozen = self.account(winner).positions.keys().all(|&id| self.is_frozen(id));
        let chain = search.chain.clone().unwrap();
        if pass == 1 && (self.spare(winner) >= 0 || is_all_frozen) && !chain.contains(&winner) {
            search.chain = Some([&chain[..], &[winner]].concat());
            self.back(self.split_recall(winner, profit(self).min(wanted) - self.spare(winner)), search);
            search.chain = Some(chain);
        }
        profit(self).min(self.spare(winner))
    }

    pub fn pledged(&self, counts: impl Fn(Pledge) -> bool) -> i128 {
        sum(&self.pledges, &counts) + sum(&self.provisional, &counts)
    }

    pub fn net_pledged(&self, account: AccountId) -> i128 {
        net(&self.pledges, account, |_| true) + net(&self.provisional, account, |_| true)
    }

    fn provisional_cover(&self, market: MarketId) -> i128 {
        self.provisional
            .iter()
            .filter(|(it, _)| (it.0, it.2) == (market, None))
            .map(|(_, amount)| amount)
            .sum()
    }

    pub fn pledged_by_cover(&self, market: MarketId) -> i128 {
        sum(&self.pledges, |it| (it.0, it.2) == (market, None)) + self.provisional_cover(market).max(0)
    }

    /// The position's loss, after what it gets back of its own pledges, unless its share has just been pledged.
    pub fn net_loss(&self, account: AccountId, market: MarketId) -> i128 {
        let is_backed = sum(&self.provisional, |it| (it.0, it.1) == (market, account)) > 0;
        if is_backed { 0 } else { (-self.net_gain(account, market)).max(0) }
    }

    fn is_provisional(&self, market: MarketId) -> bool {
        self.provisional.keys().any(|it| it.0 == market)
    }

    fn net_gain(&self, account: AccountId, market: MarketId) -> i128 {
        net(&self.provisional, account, |id| id == market) - self.unheld_loss(account, market)
    }

    fn waits(&self, market: MarketId) -> bool {
        self.market(market).is_unsettled && (!self.liquidates_in(market) || self.is_provisional(market))
    }

    pub fn does_doubt_spread(&self) -> bool {
        let (markets, is_open) = (self.market_ids(), |id| self.liquidates_in(id));
        let leans = |account| {
            (self.equity(account) >= 0 && self.firm_equity(account, |_| true) < self.maintenance(account))
                && markets.iter().any(|&id| self.waits(id) && self.is_winner(account, id))
                && self.account(account).positions.keys().any(|&id| is_open(id))
        };
        let is_held = markets.iter().any(|&id| is_open(id) && self.market(id).is_unsettled);
        let spreads = is_held || self.account_ids().into_iter().any(leans);
        let are_several = markets.iter().filter(|&&id| self.waits(id)).count() > 1
            || self.drifts.values().filter(|&&it| it != 0).count() > 1;
        let turns_back = |id| are_several && self.drift(id).signum() * self.market(id).moved() < 0;
        markets.iter().any(|&id| self.waits(id) && (spreads || self.is_provisional(id) || turns_back(id)))
    }

    pub fn back_deficits(&mut self) {
        let (markets, mut search) = (self.market_ids(), Search::default());
        let waiting = Vec::from_iter(markets.iter().copied().filter(|&id| self.waits(id)));
        let mut bankrupt = self.account_ids();
        bankrupt.retain(|&it| self.equity(it) < 0 && waiting.iter().any(|&id| self.unheld_loss(it, id) > 0));
        let (backed, others): (Vec<_>, _) =
            bankrupt.into_iter().partition(|&it| self.pledges.keys().any(|pledge| pledge.1 == it));
        let mut turns =
            VecDeque::from_iter([backed].into_iter().chain(others.into_iter().map(|it| vec![it])));
        while let Some(debtors) = turns.pop_front() {
            self.recall_profits(&debtors, &mut search);
            let mut shares = vec![];
            for debtor in debtors {
                let visit = *search.visits.entry(debtor).and_modify(|count| *count += 1).or_insert(1);
                let mut losses = Vec::from_iter(markets.iter().map(|&id| (id, -self.net_gain(debtor, id))));
                losses.retain(|it| it.1 > 0);
                let (mut deficit, first) = (-self.equity(debtor), visit % losses.len().max(1));
                if visit > 8 {
                    losses.rotate_left(first);
                    shares
                        .extend(losses.into_iter().flat_map(|it| share_out(debtor, &mut deficit, vec![it])));
                } else {
                    let new = losses.iter().map(|&(id, loss)| (id, loss - self.taken_back(debtor, id)));
                    shares.extend(share_out(debtor, &mut deficit, new.collect()));
                    let back = losses.iter().map(|&(id, _)| (id, self.taken_back(debtor, id)));
                    shares.extend(share_out(debtor, &mut deficit, back.collect()));
                }
            }
            shares.retain(|it| waiting.contains(&it.0));
            self.back(shares, &mut search);
            for backer in std::mem::take(&mut search.backers) {
                let is_due = self.equity(backer) < 0 && search.visits.get(&backer) < Some(&256);
                turns.extend(Some(vec![backer]).filter(|it| is_due && !turns.contains(it)));
            }
        }
    }

    fn back(&mut self, mut shares: Vec<Share>, search: &mut Search) {
        for share in &mut shares {
            let (market, debtor, _) = *share;
            for other in self.account_ids() {
                if self.size(other, market) * self.size(debtor, market) < 0
                    && self.is_own((market, debtor, Some(other)))
                {
                    self.ask(share, Some(other), 1, search);
                }
            }
            self.ask(share, None, 0, search);
            for (_, _, backer) in
                self.pledges.clone().into_keys().filter(|it| (it.0, it.1) == (market, debtor))
            {
                backer.inspect(|_| _ = self.ask(share, backer, 0, search));
            }
        }
        for mut share @ (market, debtor, _) in shares {
            let winners = self.by_entry(market, -self.size(debtor, market).signum());
            let mut passed = search.passed.remove(&(market, search.chain.is_some())).unwrap_or_default();
            for (pass, at) in passed.iter_mut().enumerate() {
                while let Some(&other) = winners.get(*at).filter(|_| share.2 > 0) {
                    *at += usize::from(self.ask(&mut share, Some(other), pass, search));
                }
            }
            search.passed.insert((market, search.chain.is_some()), passed);
            let rounding = if search.chain.is_none() { share.2 } else { 0 };
            if let Some(other) =
                winners.into_iter().find(|&it| rounding > 0 && self.settled_equity(it) >= rounding)
            {
                add(&mut self.pledges, (market, debtor, Some(other)), rounding);
                search.backers.insert(other);
            }
        }
    }

    /// In pass 0 an account stays solvent, and pass 1 spares those in a ring. Says whether it has no more to give.
    fn ask(
        &mut self,
        share: &mut Share,
        backer: Option<AccountId>,
        pass: usize,
        search: &mut Search,
    ) -> bool {
        let (market, debtor, wanted) = *share;
        let is_recall = search.chain.is_some();
        let most = match backer {
            None if is_recall => self.cover(market),
            Some(it) if is_recall => self.recallable(it, *share, pass, search),
            None => self.cover(market) - self.provisional_cover(market).min(0),
            Some(it) if pass == 0 => self.net_gain(it, market).min(self.equity(it)),
            Some(it) if pass == 1 && search.visits.get(&it) > Some(&32) => 0,
            Some(it) => self.net_gain(it, market),
        };
        let amount = most.clamp(0, wanted);
        add(
            if is_recall { &mut self.pledges } else { &mut self.provisional },
            (market, debtor, backer),
            amount,
        );
        search.backers.extend(backer.filter(|_| amount > 0));
        share.2 -= amount;
        amount >= most
    }

    fn is_own(&self, (_, debtor, backer): Pledge) -> bool {
        backer.is_some_and(|it| self.owner(it) == self.owner(debtor))
    }

    /// Each market with a debtor there.
    fn debts(&self) -> Vec<(MarketId, AccountId)> {
        let mut debts = Vec::from_iter(self.pledges.keys().map(|it| (it.0, it.1)));
        debts.dedup();
        debts
    }

    fn shares_back(&self, debt: (MarketId, AccountId), mut amount: i128) -> Vec<(Pledge, i128)> {
        let mut pledges =
            Vec::from_iter(self.pledges.clone().into_iter().filter(|(it, _)| (it.0, it.1) == debt));
        let rank = |it: Pledge| (!self.is_own(it), it.2.is_some());
        pledges.sort_by_key(|it| rank(it.0));
        for at in (0..pledges.len()).rev() {
            let all =
                pledges[..=at].iter().filter(|it| rank(it.0) == rank(pledges[at].0)).map(|it| it.1).sum();
            pledges[at].1 = split(amount, pledges[at].1, all);
            amount -= pledges[at].1;
        }
        pledges
    }

    pub fn follow_rebounds(&mut self) {
        for debt @ (market, debtor) in self.debts() {
            let own =
                self.pledges.clone().into_iter().filter(|it| (it.0.0, it.0.1) == debt && self.is_own(it.0));
            for (pledge, amount) in Vec::from_iter(own) {
                self.give_back(pledge, self.net_gain(debtor, market).clamp(0, amount));
            }
            for (pledge, share) in self.shares_back(debt, self.net_gain(debtor, market)) {
                self.give_back(pledge, if self.is_own(pledge) { 0 } else { share });
            }
        }
    }

    fn give_back(&mut self, pledge: Pledge, most: i128) {
        let lost = pledge.2.map_or(most, |backer| -self.net_gain(backer, pledge.0));
        add(&mut self.provisional, pledge, -lost.clamp(0, most));
    }

    pub fn tend_pledges(&mut self) {
        let mut debts = self.debts();
        debts.sort_by_key(|&(_, debtor)| debtor);
        for debt @ (market, debtor) in debts {
            for (pledge, share) in self.shares_back(debt, self.spare(debtor)) {
                add(&mut self.pledges, pledge, -share);
            }
            if self.size(debtor, market) == 0 && self.is_liquidating() && !self.market(market).is_unsettled {
                for (pledge, amount) in self.pledges.clone().into_iter().filter(|it| (it.0.0, it.0.1) == debt)
                {
                    match pledge.2 {
                        Some(backer) => {
                            self.insurance += amount;
                            self.records.push(Record::Insurance { account: backer, amount: Money(-amount) });
                            self.credit(backer, -amount, Cause::Insurance);
                        }
                        None => self.cut_cover(market, amount),
                    }
                    self.pay_from_fund(debtor, amount);
                    self.pledges.remove(&pledge);
                }
            }
        }
    }
}
