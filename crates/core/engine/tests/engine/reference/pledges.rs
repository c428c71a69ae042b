//! Markets in which nobody can trade, and the deficits that they may yet pay.

use std::collections::BTreeMap;

use tidewater_types::balance::Cause;
use tidewater_types::block::Record;
use tidewater_types::*;

use super::Exchange;
use super::risk::{BILLION, ceil, split};

/// The debtor, the market, the backer unless that is the cover, whether it has been paid, and its layer.
pub type Pledge = (AccountId, MarketId, Option<AccountId>, bool, u32);
pub type Pledges = BTreeMap<Pledge, i128>;

impl Exchange {
    pub fn freeze_markets(&mut self) {
        for id in self.market_ids() {
            let is_open = self.check_open().is_ok()
                && self.now >= self.controls.reopens
                && (self.market(id).delisted || self.check_trading(id).is_ok());
            let is_frozen = !is_open && self.open_interest(id) > 0;
            let market = self.market_mut(id);
            if std::mem::replace(&mut market.is_frozen, is_frozen) || is_frozen {
                market.is_unsettled = market.moved() != 0;
            }
        }
    }

    pub fn frozen_gain(&self, account: AccountId, id: MarketId) -> i128 {
        let (size, market) = (self.size(account, id), self.market(id));
        if market.is_frozen { size.abs() * ceil(size.signum() * market.moved(), BILLION) } else { 0 }
    }

    /// For each of the account's positions in a frozen market.
    fn frozen_gains(&self, account: AccountId) -> Vec<i128> {
        let markets = self.account(account).positions.keys().filter(|&&id| self.market(id).is_frozen);
        markets.map(|&id| self.frozen_gain(account, id)).collect()
    }

    pub fn frozen_profit(&self, account: AccountId) -> i128 {
        self.frozen_gains(account).into_iter().filter(|&gain| gain > 0).sum()
    }

    pub fn frozen_equity(&self, account: AccountId) -> i128 {
        self.equity(account) - self.frozen_gains(account).iter().sum::<i128>()
    }

    /// A backer's frozen loss counts only once where its debtor would give the pledge back.
    pub fn worst_equity(&self, account: AccountId) -> i128 {
        let relief = self.market_ids().into_iter().map(|id| {
            let is_due = |it: Pledge| {
                (it.1, it.2, it.3) == (id, Some(account), false) && self.frozen_gain(it.0, id) > 0
            };
            (-self.frozen_gain(account, id)).clamp(0, self.pledged(is_due))
        });
        self.frozen_equity(account).min(self.sure_equity(account, 0) + relief.sum::<i128>())
    }

    pub fn least_equity(&self, account: AccountId) -> i128 {
        self.frozen_equity(account).min(self.sure_equity(account, 0))
    }

    /// One that can pay its losses in the open markets is only closed there.
    pub fn is_bankrupt(&self, account: AccountId) -> bool {
        let is_all_frozen = self.frozen_gains(account).len() == self.account(account).positions.len();
        self.frozen_equity(account) < 0 || is_all_frozen && self.least_equity(account) < 0
    }

    fn sure_equity(&self, account: AccountId, deficits: i128) -> i128 {
        self.equity(account) - self.pledged_to(account) - self.frozen_profit(account).min(deficits)
    }

    pub fn pledged(&self, counts: impl Fn(Pledge) -> bool) -> i128 {
        self.pledges.iter().filter(|(pledge, _)| counts(**pledge)).map(|(_, amount)| amount).sum()
    }

    pub fn pledged_to(&self, account: AccountId) -> i128 {
        self.pledged(|(debtor, .., is_paid, _)| debtor == account && !is_paid)
    }

    pub fn pledged_by(&self, account: AccountId) -> i128 {
        self.pledged(|(.., backer, is_paid, _)| backer == Some(account) && !is_paid)
    }

    pub fn net_pledged(&self, account: AccountId) -> i128 {
        self.pledged_to(account) - self.pledged_by(account)
    }

    pub fn owed(&self, account: AccountId) -> i128 {
        self.pledged(|it| it.0 == account)
    }

    pub fn pledged_by_cover(&self, market: MarketId) -> i128 {
        self.pledged(|it| (it.1, it.2, it.3) == (market, None, false))
    }

    fn add(&mut self, pledge: Pledge, amount: i128) {
        *self.pledges.entry(pledge).or_default() += amount;
        self.pledges.retain(|_, amount| *amount != 0);
    }

    fn is_backer(&self, account: AccountId) -> bool {
        self.pledges.keys().any(|it| it.2 == Some(account))
    }

    pub fn note_paid(&mut self, debtor: AccountId, market: MarketId, backer: Option<AccountId>, paid: i128) {
        if self.is_backer(debtor) || !self.frozen_gains(debtor).is_empty() {
            self.add((debtor, market, backer, true, 0), paid.max(0));
        }
    }

    pub fn frozen_deficits(&self) -> i128 {
        let holders = self
            .account_ids()
            .into_iter()
            .filter(|&it| !self.frozen_gains(it).is_empty() && self.is_bankrupt(it));
        holders.map(|it| (-self.sure_equity(it, 0)).max(0)).sum()
    }

    pub fn may_be_spared(&self, account: AccountId, deficits: i128) -> bool {
        !self.frozen_gains(account).is_empty()
            && self.frozen_equity(account) < self.pledged_to(account)
            && self.sure_equity(account, deficits) >= 0
    }

    pub fn is_carried(&self, account: AccountId, deficits: i128) -> bool {
        self.may_be_spared(account, deficits)
            && self.frozen_equity(account) >= 0
            && self.sure_equity(account, deficits) >= self.maintenance(account)
    }

    pub fn saved_by_rebounds(&self, accounts: &[AccountId]) -> Vec<AccountId> {
        let (trial, changes) = self.after_rebounds(accounts);
        let is_due = |account| changes.iter().any(|(it, _)| it.2 == Some(account));
        accounts.iter().copied().filter(|&it| is_due(it) && trial.frozen_equity(it) >= 0).collect()
    }

    fn after_rebounds(&self, accounts: &[AccountId]) -> (Self, Vec<(Pledge, i128)>) {
        let (mut trial, mut changes) = (self.clone(), vec![]);
        for debtor in self.account_ids() {
            if self.pledged(|it| it.0 == debtor && !it.3 && it.2.is_some_and(|by| accounts.contains(&by))) > 0
            {
                for (pledge, share) in trial.shares_back(debtor, trial.frozen_equity(debtor), false) {
                    trial.add(pledge, -share);
                    changes.push((pledge, -share));
                }
            }
        }
        (trial, changes)
    }

    pub fn carry(&mut self, accounts: &[AccountId], deficits: i128) -> bool {
        let (mut trial, mut changes) = self.after_rebounds(accounts);
        let mut matched = BTreeMap::new();
        for &debtor in Vec::from_iter(accounts.iter().filter(|&&it| trial.may_be_spared(it, deficits))) {
            if !trial.back(debtor, &mut changes, &mut matched) {
                return false;
            }
        }
        let held = trial.markets_to_hold();
        let can_pay = |account| trial.equity_holding(account, &held) >= 0;
        let stands = |&((debtor, market, backer, ..), amount): &(Pledge, i128)| {
            (amount < 0 || !held.contains(&market)) && can_pay(debtor) && backer.is_none_or(can_pay)
        };
        if !changes.is_empty() && changes.iter().all(stands) {
            *self = trial;
            self.settle_markets();
            return true;
        }
        false
    }

    /// `matched` counts each winner's lots that have taken their part. Says whether all backers stay sound.
    fn back(
        &mut self,
        debtor: AccountId,
        changes: &mut Vec<(Pledge, i128)>,
        matched: &mut BTreeMap<(AccountId, MarketId), i128>,
    ) -> bool {
        let (is_first, mut deficit) = (self.pledged_to(debtor) == 0, -self.frozen_equity(debtor));
        let layer = self.pledges.keys().filter(|it| it.0 == debtor).map(|it| it.4 + 1).max().unwrap_or(0);
        let losses = Vec::from_iter(self.market_ids().into_iter().map(|id| (id, self.loss(debtor, id))));
        for (at, &(market, loss)) in losses.iter().enumerate() {
            let mut wanted = split(deficit, loss, losses[at..].iter().map(|it| it.1).sum());
            deficit -= wanted;
            let (sign, mut lots) = (self.size(debtor, market).signum(), self.size(debtor, market).abs());
            let own = self.account_ids().into_iter().filter(|&it| self.owner(it) == self.owner(debtor));
            let others = self.by_entry(market, -sign).into_iter().map(Some);
            for backer in Vec::from_iter(own.map(Some).chain(is_first.then_some(None)).chain(others)) {
                let amount = match backer {
                    _ if wanted == 0 => 0,
                    None => self.cover(market).min(wanted),
                    Some(it) => {
                        let matched = matched.entry((it, market)).or_default();
                        let taken = (-sign * self.size(it, market) - *matched).clamp(0, lots);
                        (*matched, lots) = (*matched + taken, lots - taken);
                        ceil(wanted * taken, lots + taken)
                    }
                };
                if amount > 0 {
                    wanted -= amount;
                    self.add((debtor, market, backer, false, layer), amount);
                    changes.push(((debtor, market, backer, false, layer), amount));
                    if backer.is_some_and(|it| self.worst_equity(it) < self.maintenance(it)) {
                        return false;
                    }
                }
            }
            if wanted > 0 {
                return false;
            }
        }
        let shares = |at: u32| {
            let all = self.pledged(|it| it.0 == debtor && it.4 == at);
            let its = self.pledges.iter().filter(|(it, _)| it.0 == debtor && it.4 == at);
            Vec::from_iter(its.map(|(it, &amount)| ((it.1, it.2, it.3), amount * 1_000_000 / all, amount)))
        };
        let (old, new) = (shares(layer.wrapping_sub(1)), shares(layer));
        if old.len() == new.len() && old.iter().zip(&new).all(|(a, b)| a.0 == b.0 && (a.1 - b.1).abs() <= 10)
        {
            for ((market, backer, _), _, amount) in new {
                self.add((debtor, market, backer, false, layer), -amount);
                self.add((debtor, market, backer, false, layer - 1), amount);
            }
        }
        true
    }

    fn shares_back(&self, debtor: AccountId, mut amount: i128, paid_too: bool) -> Vec<(Pledge, i128)> {
        let mut pledges = Vec::from_iter(self.pledges.clone());
        pledges.retain(|(it, _)| it.0 == debtor && (paid_too || !it.3));
        let kind = |it: Pledge| it.2.map_or(1, |by| if self.owner(by) == self.owner(debtor) { 2 } else { 0 });
        let is_frozen = !self.frozen_gains(debtor).is_empty();
        let rank = |it: Pledge| (if is_frozen { -i64::from(it.4) } else { 0 }, kind(it));
        pledges.sort_by_key(|it| rank(it.0));
        for at in 0..pledges.len() {
            let all =
                pledges[at..].iter().filter(|it| rank(it.0) == rank(pledges[at].0)).map(|it| it.1).sum();
            pledges[at].1 = split(amount, pledges[at].1, all);
            amount -= pledges[at].1;
        }
        pledges.retain(|it| it.1 > 0);
        pledges
    }

    fn book(&mut self, account: AccountId, amount: i128) {
        self.insurance -= amount;
        self.records.push(Record::Insurance { account, amount: Money(amount) });
        self.credit(account, amount, Cause::Insurance);
    }

    fn give_back(&mut self, pledge @ (debtor, market, backer, is_paid, _): Pledge, amount: i128) {
        self.add(pledge, -amount);
        if is_paid {
            self.book(debtor, -amount);
            match backer {
                Some(backer) => self.book(backer, amount),
                None => self.market_mut(market).cover += amount,
            }
        }
    }

    pub fn tend_pledges(&mut self) {
        if self.check_open().is_err() || self.now < self.controls.reopens {
            return;
        }
        for debtor in self.account_ids() {
            if self.owed(debtor) == 0 {
                continue;
            }
            let spare = self.settled_equity(debtor).min(self.frozen_equity(debtor));
            let mut markets = self.account(debtor).positions.keys().map(|&id| self.market(id));
            let waits = markets.any(|it| it.is_frozen || it.is_unsettled);
            if spare > 0 || !waits {
                self.cancel_ring(debtor);
            }
            for (pledge, share) in self.shares_back(debtor, spare, true) {
                self.give_back(pledge, share);
            }
            if waits || self.is_backer(debtor) {
                continue;
            }
            for (pledge, amount) in self.pledges.clone().into_iter().filter(|(it, _)| it.0 == debtor) {
                if let (_, market, backer, false, _) = pledge {
                    match backer {
                        Some(backer) => self.book(backer, -amount),
                        None => self.cut_cover(market, amount),
                    }
                    self.book(debtor, amount);
                }
                self.pledges.remove(&pledge);
            }
        }
    }

    /// Each path runs from a backer down to a pledge to `first`.
    fn cancel_ring(&mut self, first: AccountId) {
        let (mut paths, mut at): (Vec<Vec<Pledge>>, _) = (vec![vec![]], 0);
        while let Some(path) = paths.get(at).cloned() {
            let debtor = path.first().map_or(Some(first), |it| it.2);
            for pledge in self.pledges.clone().into_keys().filter(|it| Some(it.0) == debtor) {
                let longer = [&[pledge], &path[..]].concat();
                if pledge.2 == Some(first) {
                    let least = longer.iter().map(|it| self.pledges[it]).min().unwrap();
                    return longer.into_iter().for_each(|it| self.give_back(it, least));
                }
                if paths[1..].iter().all(|it| it[0].2 != pledge.2) {
                    paths.push(longer);
                }
            }
            at += 1;
        }
    }
}
