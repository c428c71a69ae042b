//! Margin, insurance and liquidation.

use std::collections::BTreeSet;

use tidewater_types::action::SelfTrade;
use tidewater_types::balance::FillKind::{self, Deleveraging, Liquidation, Settlement};
use tidewater_types::balance::{BalanceChange, Cause};
use tidewater_types::block::{Fill, Party, Record, Removal};
use tidewater_types::*;

use super::leverage::parent;
use super::trading::{Take, direction};
use super::{Account, Exchange, Market};

pub const BILLION: i128 = 1_000_000_000;

/// A position, and how many of its lots are kept.
type Part = (AccountId, MarketId, i128);

pub fn ceil(a: i128, b: i128) -> i128 {
    a / b + i128::from(a % b > 0)
}

pub fn floor(a: i128, b: i128) -> i128 {
    a / b - i128::from(a % b < 0)
}

/// The part of `amount` that falls to a loss of `own` among `all`.
pub fn split(amount: i128, own: i128, all: i128) -> i128 {
    ceil(amount.max(0) * ceil(own * 1_000_000, all.max(1)), 1_000_000).min(own)
}

/// `equity` in millionths of `maintenance`.
fn ratio(equity: i128, maintenance: i128) -> i128 {
    floor(equity * 1_000_000, maintenance.max(1)).clamp(i32::MIN.into(), i32::MAX.into())
}

impl Market {
    pub fn tick(&self) -> i128 {
        i128::from(self.spec.tick_micros) * i128::from(self.spec.lot_micros) / 1_000_000
    }

    pub fn lot(&self) -> i128 {
        self.mark * self.tick()
    }

    /// The price that funding is charged on.
    pub fn firm_price(&self) -> i128 {
        let highest = ((1 << 48) / self.tick()).min(u32::MAX.into());
        if self.is_frozen { (self.settled / BILLION / self.tick()).clamp(1, highest) } else { self.mark }
    }

    fn margined_lot(&self) -> i128 {
        self.mark.max(self.firm_price()) * self.tick()
    }

    pub fn maintenance_at(&self, leverage: i128) -> i128 {
        self.maintenance_of(self.margined_lot(), leverage)
    }

    pub fn maintenance_of(&self, lot: i128, leverage: i128) -> i128 {
        if self.delisted { 0 } else { ceil(lot, 2 * self.leverage.min(leverage)) }
    }

    pub fn initial_at(&self, leverage: i128) -> i128 {
        ceil(self.margined_lot(), leverage.min(self.spec.max_leverage.into()))
            + self.pending_move().abs()
            + ceil(self.doubted_move().abs(), BILLION)
    }

    pub fn moved(&self) -> i128 {
        self.lot() * BILLION - self.settled
    }

    /// What a long lot has gained that is in doubt, or a short one if negative, in billionths.
    pub fn doubted_move(&self) -> i128 {
        if self.is_unsettled { self.moved() } else { 0 }
    }
}

impl Exchange {
    pub fn market(&self, market: MarketId) -> &Market {
        &self.markets[usize::from(market.0)]
    }

    pub fn account(&self, account: AccountId) -> &Account {
        self.leverages.pockets.get(&account).unwrap_or_else(|| &self.accounts[account.0 as usize])
    }

    pub fn market_ids(&self) -> Vec<MarketId> {
        (0..self.markets.len() as u16).map(MarketId).collect()
    }

    /// Each with its pockets after it.
    pub fn account_ids(&self) -> Vec<AccountId> {
        (0..self.accounts.len() as u32)
            .map(AccountId)
            .flat_map(|it| [it].into_iter().chain(self.pockets_of(it)))
            .collect()
    }

    pub fn is_stale(&self, market: MarketId) -> bool {
        self.market(market).is_stale(self.now)
    }

    pub fn size(&self, account: AccountId, market: MarketId) -> i128 {
        self.account(account).positions.get(&market).map_or(0, |&(size, _)| size)
    }

    pub fn open_size(&self, account: AccountId, market: MarketId, side: Side) -> i128 {
        let orders = self.open.iter().map(|open| open.order);
        let its = orders.filter(|order| (order.account, order.market, order.side) == (account, market, side));
        its.map(|order| i128::from(order.size.0)).sum()
    }

    pub fn equity(&self, account: AccountId) -> i128 {
        let Account { balance, positions, .. } = self.account(account);
        balance
            + positions
                .iter()
                .map(|(&market, (size, cost))| size * self.market(market).lot() - cost)
                .sum::<i128>()
    }

    pub fn initial(&self, account: AccountId) -> i128 {
        let margin = |market| self.initial_in(account, market);
        self.market_ids().into_iter().map(margin).sum::<i128>() + self.owed(account)
    }

    pub fn maintenance(&self, account: AccountId) -> i128 {
        let positions = self.account(account).positions.iter();
        positions.map(|(&market, (size, _))| size.abs() * self.lot_maintenance(account, market)).sum()
    }

    pub fn slack(&self, account: AccountId) -> i128 {
        self.equity(account) - self.maintenance(account)
    }

    pub fn open_interest(&self, market: MarketId) -> i128 {
        self.account_ids().into_iter().map(|account| self.size(account, market).max(0)).sum()
    }

    pub fn position_margin(&self, account: AccountId) -> i128 {
        let positions = self.account(account).positions.iter();
        positions.map(|(&market, (size, _))| size.abs() * self.lot_initial(account, market)).sum::<i128>()
            + self.owed(account)
    }

    /// What the position has gained since its market was settled, if that is not yet, and it is not frozen.
    fn gain(&self, account: AccountId, market: MarketId) -> i128 {
        let moved = if self.market(market).is_frozen { 0 } else { self.market(market).doubted_move() };
        floor(self.size(account, market) * moved, BILLION)
    }

    pub fn loss(&self, account: AccountId, market: MarketId) -> i128 {
        (-self.gain(account, market)).max(0)
    }

    pub fn is_winner(&self, account: AccountId, market: MarketId) -> bool {
        !self.market(market).is_frozen && self.size(account, market) * self.market(market).doubted_move() > 0
    }

    fn has_doubt(&self, account: AccountId) -> bool {
        self.market_ids().into_iter().any(|id| self.is_winner(account, id))
    }

    /// Equity without the doubted or frozen profit in the markets that `counts`.
    pub fn firm_equity(&self, account: AccountId, counts: impl Fn(MarketId) -> bool) -> i128 {
        let frozen = self
            .market_ids()
            .into_iter()
            .filter(|&id| counts(id))
            .map(|id| self.frozen_gain(account, id).max(0));
        self.equity(account) - frozen.sum::<i128>() - self.doubt(account, &counts)
    }

    fn doubt(&self, account: AccountId, counts: impl Fn(MarketId) -> bool) -> i128 {
        self.market_ids().into_iter().filter(|&id| counts(id)).map(|id| self.gain(account, id).max(0)).sum()
    }

    pub fn settled_equity(&self, account: AccountId) -> i128 {
        self.frozen_equity(account)
            - self.market_ids().into_iter().map(|id| self.gain(account, id)).sum::<i128>()
    }

    /// With the markets in `held` at their settled values.
    fn equity_holding(&self, account: AccountId, held: &BTreeSet<MarketId>) -> i128 {
        let held = held.iter().filter(|&&id| !self.market(id).is_frozen);
        self.frozen_equity(account) + held.map(|&id| self.unheld_loss(account, id)).sum::<i128>()
    }

    pub fn unheld_loss(&self, account: AccountId, id: MarketId) -> i128 {
        -floor(self.size(account, id) * self.market(id).moved(), BILLION)
    }

    /// The other markets in which accounts have lost that cannot pay without their profit in those in `held`.
    fn unpayable(&self, held: &BTreeSet<MarketId>) -> Vec<MarketId> {
        let (mut accounts, mut markets) = (self.account_ids(), self.market_ids());
        let won = |it| held.iter().copied().filter(|&id| self.unheld_loss(it, id) <= 0).collect();
        accounts.retain(|&it| self.equity_holding(it, &won(it)) < 0);
        markets.retain(|&id| !held.contains(&id) && accounts.iter().any(|&it| self.unheld_loss(it, id) > 0));
        markets
    }

    fn markets_to_hold(&self) -> BTreeSet<MarketId> {
        let has_bankrupt = |id| {
            self.account_ids().into_iter().any(|it| self.is_bankrupt(it) && self.unheld_loss(it, id) > 0)
        };
        let mut held = BTreeSet::from_iter(self.market_ids());
        held.retain(|&id| self.market(id).is_frozen || has_bankrupt(id));
        while let more @ [_, ..] = &self.unpayable(&held)[..] {
            held.extend(more);
        }
        held
    }

    pub fn settle_markets(&mut self) {
        let held = self.markets_to_hold();
        for id in Vec::from_iter(self.market_ids().into_iter().filter(|&id| !self.market(id).is_frozen)) {
            let market = self.market_mut(id);
            market.is_unsettled = held.contains(&id);
            market.settled = market.lot() * BILLION - market.doubted_move();
        }
    }

    /// The most that closing `size` lots may lose, if the account is short of initial margin: by the marks, and by the pending
    /// prices.
    pub fn share(&self, account: AccountId, market: MarketId, size: i128) -> Option<[i128; 2]> {
        self.share_of(
            [self.firm_equity(account, |other| other != market), self.maintenance(account)],
            account,
            market,
            size,
        )
    }

    fn pending_gain(&self, account: AccountId, is_ignored: impl Fn(&Market) -> bool) -> i128 {
        let gain = |id| {
            let gain = self.size(account, id) * self.market(id).pending_move();
            if is_ignored(self.market(id)) { gain.min(0) } else { gain }
        };
        self.market_ids().into_iter().map(gain).sum()
    }

    fn share_of(
        &self,
        [equity, maintenance]: [i128; 2],
        account: AccountId,
        market: MarketId,
        size: i128,
    ) -> Option<[i128; 2]> {
        let then = equity - self.owed(account) + self.pending_gain(account, |it| it.is_frozen);
        let equity = Some(equity).filter(|&it| it >= 0).map(|it| (it - self.owed(account)).max(0))?;
        let released = size * self.lot_maintenance(account, market);
        let share = |equity| released * ratio(equity, maintenance).min(2_000_000) / 1_000_000;
        let spare = share(then).max(then - maintenance + released).max(0);
        let forgone = self.size(account, market).signum() * size * self.market(market).pending_move();
        Some([share(equity), spare - forgone])
    }

    pub fn credit(&mut self, account: AccountId, amount: i128, cause: Cause) {
        self.account_mut(account).balance += amount;
        if let Cause::Deposit | Cause::Withdrawal { .. } | Cause::Transfer { .. } = cause {
            *self.budgets.paid_in.entry(account).or_default() += amount;
        }
        let is_fill = matches!(cause, Cause::Fill { .. });
        if amount != 0 || is_fill {
            let (amount, balance) = (Money(amount), Money(self.whole_balance(parent(account))));
            self.records.push(Record::Balance(BalanceChange {
                account: parent(account),
                amount,
                balance,
                cause,
            }));
        }
        if amount != 0 && !is_fill {
            self.fund_pocket(account, 0);
        }
    }

    pub fn pay_from_fund(&mut self, account: AccountId, amount: i128) {
        self.insurance -= amount;
        self.records.extend(
            (amount != 0).then_some(Record::Insurance { account: parent(account), amount: Money(amount) }),
        );
        self.credit(account, amount, if amount < 0 { Cause::Penalty } else { Cause::Insurance });
    }

    pub fn cover(&self, market: MarketId) -> i128 {
        self.market(market).cover.min(self.insurance / 4).max(0)
    }

    /// Follows a payment into the fund.
    pub fn share_out(&mut self, amount: i128) {
        self.reserve += amount / 4;
        for market in &mut self.markets {
            let back = market.cut_cover.min(amount / 4);
            (market.cover, market.cut_cover) = (market.cover + back, market.cut_cover - back);
        }
    }

    /// Those that liquidation will look at.
    pub fn distressed(&self) -> Vec<AccountId> {
        let firm = |it| self.equity(it) - self.frozen_profit(it);
        self.account_ids()
            .into_iter()
            .filter(|&it| self.is_liquidating() && firm(it) < self.maintenance(it))
            .collect()
    }

    pub fn liquidate(&mut self, accounts: Vec<AccountId>) {
        let mut unfinished = BTreeSet::new();
        self.take_turns(accounts, &mut unfinished);
        self.spent.clear();
        for account in unfinished {
            for id in self.market_ids() {
                if self.liquidates_in(id) && !self.market(id).is_unsettled {
                    self.make_up(account, id, 0, 0);
                }
            }
        }
        if self.markets.iter().all(|it| it.is_frozen || it.moved() == 0) {
            self.cut_accounts.clear();
        }
        for id in self.market_ids() {
            if !self.liquidates_in(id) || self.market(id).is_frozen || self.market(id).moved() == 0 {
                self.controls.waits.remove(&id);
            }
        }
        self.tend_pledges();
        for id in self.market_ids() {
            if self.market(id).delisted && !self.controls.disks_full {
                self.settle(id);
            }
        }
    }

    fn waited(&mut self, account: AccountId) -> u64 {
        let its = Vec::from_iter(self.market_ids().into_iter().filter(|&id| self.loss(account, id) > 0));
        its.into_iter()
            .map(|id| self.now - *self.controls.waits.entry(id).or_insert(self.now))
            .fold(0, u64::max)
    }

    fn take_turns(&mut self, mut accounts: Vec<AccountId>, unfinished: &mut BTreeSet<AccountId>) {
        if accounts.is_empty() {
            return;
        }
        accounts.sort_by_key(|&account| {
            let equity = self.worst_equity(account);
            (
                equity >= 0,
                equity < 0 && self.has_doubt(account),
                ratio(equity, self.worst_maintenance(account)),
            )
        });
        let (bankrupt, mut solvent): (Vec<_>, Vec<_>) =
            accounts.iter().partition(|&&it| self.worst_equity(it) < 0);
        let (has_both, before) = (!bankrupt.is_empty() && !solvent.is_empty(), self.clone());
        self.close_in_turn(bankrupt, unfinished);
        if has_both {
            self.settle_markets();
            let is_freed = |id| before.market(id).is_unsettled && !self.market(id).is_unsettled;
            solvent.retain(|&it| {
                !self.market_ids().into_iter().any(|id| is_freed(id) && self.has_ready_stop(it, id))
            });
        }
        self.close_in_turn(solvent, unfinished);
        self.settle_markets();
    }

    fn close_in_turn(&mut self, mut accounts: Vec<AccountId>, unfinished: &mut BTreeSet<AccountId>) {
        while !accounts.is_empty() {
            accounts = accounts
                .into_iter()
                .flat_map(|it| {
                    let bankrupted = self.liquidate_account(it, unfinished);
                    self.empty_pocket(it);
                    bankrupted
                })
                .collect();
            accounts.sort_by_key(|&it| (parent(it), it));
            accounts.dedup();
        }
    }

    fn settle(&mut self, market: MarketId) {
        for taker in [Side::Sell, Side::Buy] {
            while let Some(at) = self.best_against(market, taker) {
                self.drop_order(at, Removal::Delisted);
            }
        }
        self.clear_stops(market);
        while self.liquidates_in(market)
            && !self.market(market).is_unsettled
            && let Some(&long) = self.holders(market, 1).first()
        {
            let short = self.holders(market, -1)[0];
            self.close_against(long, short, market, 0, Some(0), [Settlement; 2]);
        }
    }

    /// Returns the accounts that were deleveraged against and have negative equity.
    fn liquidate_account(
        &mut self,
        account: AccountId,
        unfinished: &mut BTreeSet<AccountId>,
    ) -> Vec<AccountId> {
        let mut markets: Vec<MarketId> = self.account(account).positions.keys().copied().collect();
        let is_flat = markets.is_empty();
        markets.retain(|&market| self.liquidates_in(market));
        if self.worst_equity(account) >= self.worst_maintenance(account) || markets.is_empty() && !is_flat {
            return vec![];
        }
        if self.was_sound(account, false)
            && (self.worst_equity(account) >= 0
                || self.waited(account) < 4_000
                || self.was_sound(account, true))
        {
            return vec![];
        }
        self.sweep_holder(account);
        if self.worst_equity(account) >= 0 {
            markets.into_iter().for_each(|market| self.reduce(account, market));
            return vec![];
        }
        let gain = self.pending_gain(account, |it| it.is_frozen || it.is_silent(self.now));
        let rebounds = |id| self.loss(account, id) > 0 && self.is_about_to_win(account, id);
        if (self.worst_equity(account) + gain >= 0 || gain > 0 && self.market_ids().into_iter().any(rebounds))
            && self.waited(account) < 2_000
        {
            return vec![];
        }
        let is_back = self.has_doubt(account) && !self.cut_accounts.insert(account);
        let lost_on_a_lot =
            |it, id| if self.loss(it, id) > 0 { ceil(self.market(id).moved().abs(), BILLION) } else { 0 };
        let is_spent =
            |it| self.market_ids().into_iter().any(|id| self.frozen_equity(it) < lost_on_a_lot(it, id));
        self.spent = self.cut_accounts.iter().copied().filter(|&it| is_back && is_spent(it)).collect();
        if self.has_doubt(account) {
            unfinished.insert(account);
            markets.sort_by_key(|&id| -self.loss(account, id));
        }
        markets.retain(|&id| !self.is_winner(account, id));
        let mut losses: i128 = self.market_ids().into_iter().map(|id| self.loss(account, id)).sum();
        let has_others =
            |id| self.account_ids().iter().any(|&it| self.is_winner(it, id) && !self.spent.contains(&it));
        let mut last = markets.clone();
        last.retain(|&id| self.loss(account, id) > 0 && !has_others(id));
        markets.sort_by_key(|id| last.contains(id));
        let (spared, mut bankrupted) = (last.iter().map(|&id| self.loss(account, id)).sum::<i128>(), vec![]);
        for market in markets {
            let among = if last.contains(&market) { losses } else { losses - spared };
            let loss = -self.gain(account, market);
            let deficit = -self.frozen_equity(account);
            bankrupted.extend(self.deleverage(account, market, split(deficit, loss, among)));
            losses -= loss;
        }
        if self.account(account).positions.is_empty() {
            let paid = (-self.equity(account)).clamp(0, self.reserve.min(self.insurance));
            self.reserve -= paid;
            self.pay_from_fund(account, paid);
        }
        bankrupted
    }

    /// Returns the size filled, and what the account gained by it.
    fn offer(
        &mut self,
        (account, market, kept): Part,
        loss_per_lot: i128,
        removes_winners: bool,
    ) -> (i128, i128) {
        let (size, before, terms) = (self.size(account, market), self.equity(account), self.market(market));
        if terms.delisted {
            return (0, 0);
        }
        let (side, size) = (if size > 0 { Side::Sell } else { Side::Buy }, size.abs() - kept);
        let limit = terms.mark + direction(side) * floor(loss_per_lot, terms.tick());
        let self_trade = SelfTrade::CancelResting;
        let (filled, _) = self.take(&Take {
            name: None,
            account: parent(account),
            market,
            side,
            limit,
            size,
            self_trade,
            is_liquidation: true,
            removes_winners,
            only_closes: false,
        });
        self.follow_trades();
        (filled, self.equity(account) - before)
    }

    fn reduce(&mut self, account: AccountId, market: MarketId) {
        let (equity, needed) = (self.worst_equity(account), self.worst_maintenance(account));
        if equity < needed
            && !self.is_winner(account, market)
            && let (firm, size) = (equity - self.doubt(account, |_| true), self.size(account, market).abs())
            && let Some([share, _]) = self.share_of([firm, needed], account, market, 1)
            && let Some([_, most]) = self.share_of([firm, needed], account, market, size)
        {
            let (share, maintenance) = (share.min(floor(most, size)), self.lot_maintenance(account, market));
            let (filled, gain) = self.offer((account, market, 0), share, true);
            let penalty = (filled * maintenance / 2).min(filled * share + gain);
            self.market_mut(market).cover += penalty;
            self.share_out(penalty);
            self.pay_from_fund(account, -penalty);
        }
    }

    /// What each of all but `kept` lots must gain over the mark, for `amount`. `None` if the next tick is past the settled value.
    fn relief_for(&self, account: AccountId, market: MarketId, kept: i128, amount: i128) -> Option<i128> {
        let (size, terms) = (self.size(account, market), self.market(market));
        let ticks = ceil(amount, (size.abs() - kept).max(1) * terms.tick());
        (ticks * terms.tick() * BILLION <= terms.doubted_move().abs())
            .then(|| ceil(amount, (size.abs() - kept).max(1)))
    }

    /// Closes all but `kept` lots against `other`, as far as it holds the opposite. Returns it if that bankrupts it.
    fn force(
        &mut self,
        (account, market, kept): Part,
        relief: Option<i128>,
        other: AccountId,
    ) -> Vec<AccountId> {
        let mut bankrupted = vec![];
        while self.size(account, market).abs() > kept
            && self.size(account, market) * self.size(other, market) < 0
        {
            let before = self.equity(account);
            self.close_against(account, other, market, kept, relief, [Deleveraging, Liquidation]);
            self.note_paid(account, market, Some(other), self.equity(account) - before);
            bankrupted.extend((self.worst_equity(other) < 0).then_some(other));
        }
        bankrupted
    }

    /// Shares all but `kept` lots among the opposite holders. Each share is rounded where it ends, counted from a drawn lot.
    fn deal(&mut self, (account, market, kept): Part, relief: Option<i128>) -> Vec<AccountId> {
        let (mut bankrupted, sign) = (vec![], self.size(account, market).signum());
        for passes_spent in [true, false] {
            let mut holders = self.holders(market, -sign);
            holders.retain(|it| !(passes_spent && self.spent.contains(it)));
            let all: i128 = holders.iter().map(|&it| self.size(it, market).abs()).sum();
            let lots = (self.size(account, market).abs() - kept).min(all);
            let drawn = self.draw.wrapping_add(parent(account).0.into()).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let mut place = (i128::from(drawn) * all) >> 64;
            for other in holders {
                let end = place + self.size(other, market).abs();
                let left = self.size(account, market).abs() - (end * lots / all - place * lots / all);
                bankrupted.extend(self.force((account, market, left), relief, other));
                place = end;
            }
        }
        bankrupted
    }

    /// Whether only spent accounts stand where the account's deficit could go.
    fn is_in_closed_ring(&self, account: AccountId) -> bool {
        let losses = |it| Vec::from_iter(self.market_ids().into_iter().filter(|&id| self.loss(it, id) > 0));
        let winners = |id| self.account_ids().into_iter().filter(move |&it| self.is_winner(it, id));
        let mut ring = BTreeSet::from([account]);
        for _ in self.account_ids() {
            ring.extend(ring.clone().into_iter().flat_map(losses).flat_map(winners));
        }
        let is_closed = |id| self.cover(id) == 0 && self.liquidates_in(id);
        ring.into_iter().all(|it| self.spent.contains(&it) && losses(it).into_iter().all(is_closed))
    }

    fn draw_cover(&mut self, account: AccountId, market: MarketId, deficit: i128) -> i128 {
        let paid = deficit.clamp(0, self.cover(market));
        if paid > 0 {
            self.market_mut(market).cut_cover += self.market(market).cover - self.cover(market);
            self.market_mut(market).cover = self.cover(market) - paid;
            self.pay_from_fund(account, paid);
            self.note_paid(account, market, None, paid);
        }
        paid
    }

    /// Closes the lots that the account can pay for without doubted profit, and one more if the deficit needs it.
    fn deleverage(&mut self, account: AccountId, market: MarketId, deficit: i128) -> Vec<AccountId> {
        let (size, moved) = (self.size(account, market), self.market(market).doubted_move().abs());
        let (means, loss) = (deficit + self.settled_equity(account).max(0), -self.gain(account, market));
        let kept = if means >= loss { 0 } else { size.abs() - means * BILLION / moved };
        if deficit > 0 && self.is_in_closed_ring(account) {
            let relief = self.relief_for(account, market, size.abs() - 1, ceil(moved, BILLION));
            return self.deal((account, market, 0), relief);
        }
        let goal = self.equity(account) + deficit;
        let mut bankrupted =
            self.make_up(account, market, kept, deficit.min(loss - ceil(kept * moved, BILLION)));
        let left = goal - self.equity(account);
        if kept > 0 && self.draw_cover(account, market, left) < left {
            let relief = self.relief_for(account, market, kept - 1, ceil(moved, BILLION));
            bankrupted.extend(self.deal((account, market, kept - 1), relief));
        }
        bankrupted
    }

    pub fn is_about_to_win(&self, account: AccountId, id: MarketId) -> bool {
        self.size(account, id) * self.market(id).pending_move() > 0 && !self.market(id).is_silent(self.now)
    }

    fn make_up(&mut self, account: AccountId, market: MarketId, kept: i128, deficit: i128) -> Vec<AccountId> {
        let is_about_to_win = self.is_about_to_win(account, market);
        if is_about_to_win && self.loss(account, market) == 0 {
            return vec![];
        }
        let (part, sign) = ((account, market, kept), self.size(account, market).signum());
        let mut own = self.holders(market, -sign);
        own.retain(|&other| self.account(other).owner == self.account(account).owner);
        let (before, relief) = (self.equity(account), self.relief_for(account, market, kept, deficit));
        let mut bankrupted =
            Vec::from_iter(own.into_iter().flat_map(|other| self.force(part, relief, other)));
        let (deficit, size) =
            ((deficit + before - self.equity(account)).max(0), self.size(account, market).abs() - kept);
        if size > 0 {
            let each = ceil((deficit - self.cover(market)).max(0), size);
            let gain = if is_about_to_win { 0 } else { self.offer(part, -each, false).1 };
            let deficit = (deficit - gain).max(0);
            let paid = self.draw_cover(account, market, deficit);
            let relief = self.relief_for(account, market, kept, deficit - paid);
            bankrupted.extend(self.deal(part, relief));
        }
        bankrupted
    }

    fn holders(&self, market: MarketId, sign: i128) -> Vec<AccountId> {
        self.account_ids().into_iter().filter(|&it| self.size(it, market) * sign > 0).collect()
    }

    /// With no relief, each side gives back its unsettled gain. What a tick cannot express is its fee.
    fn close_against(
        &mut self,
        account: AccountId,
        other: AccountId,
        market: MarketId,
        kept: i128,
        relief: Option<i128>,
        kinds: [FillKind; 2],
    ) {
        let (size, terms) = (self.size(account, market), self.market(market));
        let lots = (size.abs() - kept).min(self.size(other, market).abs()).min(u32::MAX.into());
        let ticks = relief.map(|each| size.signum() * ceil(each, terms.tick()));
        let paid_at = terms.mark + ticks.unwrap_or(-terms.doubted_move() / BILLION / terms.tick());
        let fee = |party| {
            let held = self.size(party, market);
            let left = floor((held - held.signum() * lots) * terms.doubted_move(), BILLION);
            let due =
                relief.map_or(left - self.gain(party, market), |each| (held * size).signum() * lots * each);
            Money(held.signum() * lots * (paid_at - terms.mark) * terms.tick() - due)
        };
        let fill = Fill {
            market,
            price: Price(paid_at as u32),
            size: Size(lots as u32),
            taker_side: if size > 0 { Side::Sell } else { Side::Buy },
            maker: Party { account: parent(other), order: None, fee: fee(other) },
            taker: Party { account: parent(account), order: None, fee: fee(account) },
        };
        self.fill(fill, kinds);
    }
}
