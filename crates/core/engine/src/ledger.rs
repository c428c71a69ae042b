//! Money and positions, with each account's margin and liquidation triggers kept up to date.
//!
//! Every open position of a sound account has a *trigger*, chosen so that the account would still meet
//! its maintenance margin if all of its markets stood at their triggers at once. It therefore needs no
//! attention until one of them passes its trigger, or a trade or payment breaks that rule.

use std::collections::BTreeSet;

use tidewater_types::{AccountId, MarketId, Price, Rejection, SenderId, Side};

use crate::account::{Account, Position, Standing};
use crate::market::{Market, Markets};
use crate::store::{Pages, Slot, Table, prefetch};
use crate::watch::Watch;

/// What every order reads of its account: one cache line.
#[derive(Clone, Default)]
#[repr(align(64))]
struct Tally {
    /// Exact if `epoch` is that of the markets.
    standing: Standing,
    epoch: u64,
}

#[derive(Clone, Default)]
struct Holdings {
    /// Equity less maintenance margin with every market at its trigger. Unused while distressed.
    slack_at_triggers: i128,
    /// In order of market. Some may be blank.
    positions: Vec<(MarketId, Slot)>,
}

/// An account's number is its slot.
#[derive(Default)]
pub struct Ledger {
    pub accounts: Table<Account>,
    pub positions: Table<Position>,
    pub watch: Watch,
    pub distressed: BTreeSet<AccountId>,
    tallies: Pages<Tally>,
    holdings: Pages<Holdings>,
}

impl Ledger {
    pub fn restore(markets: &Markets, accounts: Table<Account>, positions: &Table<Position>) -> Self {
        let mut ledger = Self::default();
        markets.ids().for_each(|_| ledger.watch.add_market());
        for (_, account) in accounts.iter() {
            ledger.tallies.push(Tally { epoch: u64::MAX, ..Tally::default() });
            ledger.holdings.push(Holdings { slack_at_triggers: account.cash, positions: Vec::new() });
            ledger.distressed.extend(account.distressed.then_some(account.id));
        }
        ledger.accounts = accounts;
        for (_, saved) in positions.iter() {
            let slot = ledger.position(saved.account, saved.market);
            ledger.store(&markets[saved.market], slot, *saved);
            ledger.watch.catch_up(usize::MAX);
        }
        ledger
    }

    pub fn open(&mut self, owner: SenderId) -> AccountId {
        let id = AccountId(self.accounts.len() as u32);
        self.accounts.insert(Account { id, owner, cash: 0, distressed: false });
        self.tallies.push(Tally::default());
        self.holdings.push(Holdings::default());
        id
    }

    pub fn owner(&self, account: AccountId) -> Result<SenderId, Rejection> {
        self.accounts.get(account.0).map(|account| account.owner).ok_or(Rejection::UnknownAccount)
    }

    /// The account's position in the market, which is made blank if it has none.
    pub fn position(&mut self, account: AccountId, market: MarketId) -> Slot {
        self.positions.find((account, market)).unwrap_or_else(|| {
            let slot = self.positions.insert(Position { account, market, ..Position::default() });
            let held = &mut self.holdings[account.0].positions;
            held.insert(held.partition_point(|&(other, _)| other < market), (market, slot));
            slot
        })
    }

    /// Drops the position in this slot, if it is blank and no order is behind it.
    pub fn drop_if_idle(&mut self, slot: Slot) {
        if self.positions.get(slot).is_some_and(|position| position.worst_lots() == 0) {
            let Position { account, .. } = self.positions.remove(slot);
            self.holdings[account.0].positions.retain(|&(_, held)| held != slot);
        }
    }

    /// In order of market.
    pub fn open_positions(&self, account: AccountId) -> impl Iterator<Item = (Slot, &Position)> {
        let held = self.holdings[account.0].positions.iter();
        held.map(|&(_, slot)| (slot, &self.positions[slot])).filter(|(_, position)| position.lots != 0)
    }

    /// Deposits less withdrawals, with realised profit, fees and funding.
    pub fn balance(&self, markets: &Markets, account: AccountId) -> i128 {
        let funding =
            |(_, position): (_, &Position)| i128::from(position.lots) * markets[position.market].funding;
        self.accounts[account.0].cash - self.open_positions(account).map(funding).sum::<i128>()
    }

    /// Costs a pass over the account's positions only on the first call after a price has changed.
    #[inline]
    pub fn standing(&mut self, markets: &Markets, account: AccountId) -> Standing {
        if self.tallies[account.0].epoch != markets.epoch() {
            let standing = self.appraise(markets, account);
            let tally = &mut self.tallies[account.0];
            (tally.standing, tally.epoch) = (standing, markets.epoch());
        }
        self.tallies[account.0].standing
    }

    /// The account's standing, worked out from its positions.
    pub fn appraise(&self, markets: &Markets, account: AccountId) -> Standing {
        let held = &self.holdings[account.0].positions;
        held.iter().for_each(|&(_, slot)| self.positions.prefetch_row(slot));
        let mut standing = Standing { equity: self.accounts[account.0].cash, ..Standing::default() };
        for &(market, slot) in held {
            standing += self.positions[slot].standing(&markets[market]);
        }
        standing
    }

    /// Follows a change in the resting orders behind a position.
    #[inline(always)]
    pub fn expose(&mut self, markets: &Markets, slot: Slot, side: Side, lots: i64) {
        let position = self.positions.derived_mut(slot);
        let before = position.worst_lots();
        position.open_lots[side as usize] += lots;
        let tally = &mut self.tallies[position.account.0];
        if tally.epoch == markets.epoch() {
            let per_lot = markets[position.market].initial;
            tally.standing.initial += i128::from(position.worst_lots() - before) * i128::from(per_lot);
        }
    }

    /// Pays `amount` to the account, or takes it if negative.
    pub fn credit(&mut self, markets: &Markets, account: AccountId, amount: i128) {
        self.accounts.update(account.0, |account| account.cash += amount);
        let tally = &mut self.tallies[account.0];
        if tally.epoch == markets.epoch() {
            tally.standing.equity += amount;
        }
        let holdings = &mut self.holdings[account.0];
        holdings.slack_at_triggers += amount;
        if holdings.slack_at_triggers < 0 && !self.accounts[account.0].distressed {
            self.review(markets, account);
        }
    }

    /// Books one side of a fill.
    pub fn trade(&mut self, markets: &Markets, slot: Slot, side: Side, lots: u32, price: Price, fee: i128) {
        let before = self.positions[slot];
        let (account, market) = (before.account, &markets[before.market]);
        let mut after = before;
        let profit = after.trade(market, side, lots, price);
        if after.side() != before.side() {
            let room = (!self.accounts[account.0].distressed).then_some(i128::MAX);
            set_trigger(&mut after, market, room);
        }
        self.store(market, slot, after);
        let tally = &mut self.tallies[account.0];
        if tally.epoch == markets.epoch() {
            tally.standing -= before.standing(market);
            tally.standing += after.standing(market);
        }
        let funding_so_far = i128::from(after.lots - before.lots) * market.funding;
        self.credit(markets, account, profit + funding_so_far - fee);
    }

    /// Gives the account new triggers, or marks it distressed. Returns the work done, in positions.
    pub fn review(&mut self, markets: &Markets, account: AccountId) -> usize {
        let slack = self.standing(markets, account).slack();
        let open: Vec<Slot> = self.open_positions(account).map(|(slot, _)| slot).collect();
        let distressed = slack < 0;
        if distressed != self.accounts[account.0].distressed {
            self.accounts.update(account.0, |account| account.distressed = distressed);
            match distressed {
                true => self.distressed.insert(account),
                false => self.distressed.remove(&account),
            };
        }
        for &slot in &open {
            let mut position = self.positions[slot];
            // Half of the slack is kept back, so that the next trades rarely force another review.
            let room =
                (!distressed).then(|| slack / (2 * open.len() as i128 * i128::from(position.lots.abs())));
            let market = &markets[position.market];
            set_trigger(&mut position, market, room);
            self.store(market, slot, position);
        }
        open.len().max(1)
    }

    fn store(&mut self, market: &Market, slot: Slot, after: Position) {
        let before = self.positions.update(slot, |position| std::mem::replace(position, after));
        self.watch.update(market, slot, &before, &after);
        self.holdings[after.account.0].slack_at_triggers +=
            after.slack_at_trigger() - before.slack_at_trigger();
    }

    /// Whether [`standing`](Self::standing) would have to appraise the account.
    #[inline(always)]
    pub fn is_stale(&self, markets: &Markets, account: AccountId) -> bool {
        self.tallies.get(account.0).is_some_and(|tally| tally.epoch != markets.epoch())
    }

    /// Starts loading step number `stage`, from 1 to 3, of what an appraisal will read.
    pub fn prefetch_appraisal(&self, account: AccountId, stage: usize) {
        let held = || &self.holdings[account.0].positions;
        match stage {
            1 => self.prefetch_account(account),
            2 => held().iter().step_by(8).for_each(|item| prefetch(item)),
            _ => held().iter().for_each(|&(_, slot)| self.positions.prefetch_row(slot)),
        }
    }

    /// Starts loading what a fill changes in an account.
    pub fn prefetch_account(&self, account: AccountId) {
        self.prefetch_tally(account);
        self.accounts.prefetch_row(account.0);
        self.holdings.prefetch(account.0);
    }

    #[inline(always)]
    pub fn prefetch_tally(&self, account: AccountId) {
        self.tallies.prefetch(account.0);
    }
}

/// Lets a lot lose up to `room`, and at most half of its value, before the trigger. `None` unwatches it.
fn set_trigger(position: &mut Position, market: &Market, room: Option<i128>) {
    let half = market.lot_value(market.mark) / 2;
    let trigger = position.side().zip(room).map(|(side, room)| market.health(side) - room.min(half));
    (position.watched, position.trigger) = (trigger.is_some(), trigger.unwrap_or(0));
}
