//! Markets in which nobody can trade, and the deficits that they may yet pay.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_types::balance::Cause;
use tidewater_types::block::Record;
use tidewater_types::*;

use super::risk::{BILLION, ceil, split};
use super::{Exchange, Market};

/// The debtor, the market, and the backer unless that is the cover.
pub type Pledge = (AccountId, MarketId, Option<AccountId>);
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

    pub fn worst_equity(&self, account: AccountId) -> i128 {
        self.frozen_equity(account).min(self.equity(account))
    }

    /// What that must be, for the account to be sound both at the marks and with frozen markets at their settled values.
    pub fn worst_maintenance(&self, account: AccountId) -> i128 {
        let at = |price: fn(&Market) -> i128| -> i128 {
            let markets = self.account(account).positions.keys();
            markets.map(|&id| self.maintenance_in(account, id, price(self.market(id)))).sum()
        };
        let slack = (self.equity(account) - at(|it| it.mark))
            .min(self.frozen_equity(account) - at(Market::firm_price));
        self.worst_equity(account) - slack
    }

    /// At its best marks of the last second.
    pub fn was_sound(&self, account: AccountId, by_newest: bool) -> bool {
        let best = |id, is_settled: bool| {
            let market = self.market(id);
            let at = |mark| {
                self.size(account, id) * (mark - market.mark) * market.tick()
                    - self.maintenance_in(account, id, mark)
            };
            match is_settled && market.is_frozen {
                true => {
                    -self.frozen_gain(account, id) - self.maintenance_in(account, id, market.firm_price())
                }
                false if by_newest => {
                    at(market.pending.filter(|_| !market.is_silent(self.now)).unwrap_or(market.mark))
                }
                false => market.marks(self.now).map(at).max().unwrap(),
            }
        };
        let slack = |is_settled| {
            self.equity(account) + self.market_ids().into_iter().map(|id| best(id, is_settled)).sum::<i128>()
        };
        slack(false) >= 0 && slack(true) >= 0
    }

    /// One that can pay its losses in the open markets is only closed there.
    pub fn is_bankrupt(&self, account: AccountId) -> bool {
        let is_all_frozen = self.frozen_gains(account).len() == self.account(account).positions.len();
        self.frozen_equity(account) < 0 || is_all_frozen && self.equity(account) < 0
    }

    pub fn owed(&self, account: AccountId) -> i128 {
        self.pledges.iter().filter(|(it, _)| it.0 == account).map(|(_, amount)| amount).sum()
    }

    fn add(&mut self, pledge: Pledge, amount: i128) {
        *self.pledges.entry(pledge).or_default() += amount;
        self.pledges.retain(|_, amount| *amount != 0);
    }

    fn is_backer(&self, account: AccountId) -> bool {
        self.pledges.keys().any(|it| it.2 == Some(account))
    }

    pub fn note_paid(&mut self, debtor: AccountId, market: MarketId, backer: Option<AccountId>, paid: i128) {
        let may_win =
            self.market_ids().into_iter().any(|id| id != market && self.is_about_to_win(debtor, id));
        if may_win || self.is_backer(debtor) || !self.frozen_gains(debtor).is_empty() {
            self.add((debtor, market, backer.map(super::leverage::parent)), paid.max(0));
        }
    }

    fn shares_back(&self, owed: &Pledges, debtor: AccountId, mut amount: i128) -> Pledges {
        let mut pledges = Vec::from_iter(owed.clone());
        pledges.retain(|&(it, left)| it.0 == debtor && left > 0);
        let rank = |it: Pledge| it.2.map_or(1, |by| if self.owner(by) == self.owner(debtor) { 2 } else { 0 });
        pledges.sort_by_key(|it| rank(it.0));
        for at in 0..pledges.len() {
            let all =
                pledges[at..].iter().filter(|it| rank(it.0) == rank(pledges[at].0)).map(|it| it.1).sum();
            pledges[at].1 = split(amount, pledges[at].1, all);
            amount -= pledges[at].1;
        }
        pledges.into_iter().filter(|it| it.1 > 0).collect()
    }

    fn book(&mut self, account: AccountId, amount: i128) {
        self.insurance -= amount;
        self.records.push(Record::Insurance { account, amount: Money(amount) });
        self.credit(account, amount, Cause::Insurance);
    }

    fn give_back(&mut self, pledge @ (debtor, market, backer): Pledge, amount: i128) {
        self.add(pledge, -amount);
        self.book(debtor, -amount);
        match backer {
            Some(backer) => self.book(backer, amount),
            None => self.market_mut(market).cover += amount,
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
            for (pledge, share) in self.round(debtor) {
                self.give_back(pledge, share);
            }
            for (pledge, share) in self.shares_back(&self.pledges, debtor, self.spare(debtor)) {
                self.give_back(pledge, share);
            }
            let mut sources = BTreeSet::new();
            for _ in self.account_ids() {
                let leads_here = |it: &&Pledge| it.2.is_some_and(|by| by == debtor || sources.contains(&by));
                sources = self.pledges.keys().filter(leads_here).map(|it| it.0).collect();
            }
            let dust = if sources.insert(debtor) { 0 } else { 1_000 };
            let mut markets = sources.iter().flat_map(|&it| self.account(it).positions.keys());
            let waits = markets.any(|&id| {
                !self.liquidates_in(id)
                    || self.market(id).is_frozen
                    || self.market(id).is_unsettled
                    || self.market(id).pending.is_some()
            });
            let can_pay = sources.iter().any(|&it| self.spare(it) > 0 && !self.is_backer(it));
            if !waits && !can_pay && sources.iter().map(|&it| self.spare(it)).sum::<i128>() <= dust {
                self.pledges.retain(|it, _| !sources.contains(&it.0));
            }
        }
    }

    fn spare(&self, debtor: AccountId) -> i128 {
        self.settled_equity(debtor).min(self.frozen_equity(debtor)).max(0)
    }

    /// The most that `first` can give back when it counts what returns to it, found by halving.
    fn round(&self, first: AccountId) -> Pledges {
        let (spare, mut best) = (self.spare(first), Pledges::new());
        let (mut low, mut high, mut amount) = (spare, self.owed(first), self.owed(first));
        while spare > 0 && low < high {
            let (mut owed, mut paid, mut means) = (self.pledges.clone(), Pledges::new(), spare);
            let (mut hands, mut payers) = (BTreeMap::from([(first, amount)]), Vec::new());
            while !hands.is_empty() {
                for (payer, held) in std::mem::take(&mut hands) {
                    payers.push(payer);
                    let is_tired = payers.iter().filter(|&&it| it == payer).count() > 64;
                    for (pledge, share) in self.shares_back(&owed, payer, if is_tired { 0 } else { held }) {
                        *owed.get_mut(&pledge).unwrap() -= share;
                        *paid.entry(pledge).or_default() += share;
                        pledge.2.into_iter().for_each(|it| *hands.entry(it).or_default() += share);
                    }
                    means += hands.remove(&first).unwrap_or(0);
                }
            }
            if amount <= means {
                (low, best) = (amount, paid)
            } else {
                high = means
            }
            amount = (low + high + 1) / 2;
        }
        best
    }
}
