//! Margin, insurance and liquidation.

use std::collections::BTreeSet;

use tidewater_types::action::SelfTrade;
use tidewater_types::balance::FillKind::{self, Deleveraging, Liquidation, Settlement};
use tidewater_types::balance::{BalanceChange, Cause};
use tidewater_types::block::{Fill, Party, Record, Removal};
use tidewater_types::*;

use super::trading::{Take, direction};
use super::{Account, Exchange, Market};

pub const BILLION: i128 = 1_000_000_000;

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

    pub fn maintenance(&self) -> i128 {
        ceil(self.margined_lot(), 2 * self.leverage)
    }

    pub fn initial(&self) -> i128 {
        let pending = self.far.last().map_or(0, |price| (price - self.mark).abs());
        ceil(self.margined_lot(), self.spec.max_leverage.into())
            + pending * self.tick()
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
        &self.accounts[account.0 as usize]
    }

    pub fn market_ids(&self) -> Vec<MarketId> {
        (0..self.markets.len() as u16).map(MarketId).collect()
    }

    pub fn account_ids(&self) -> Vec<AccountId> {
        (0..self.accounts.len() as u32).map(AccountId).collect()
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
        let margin = |market| {
            let size = self.size(account, market);
            let long = size + self.open_size(account, market, Side::Buy);
            let short = size - self.open_size(account, market, Side::Sell);
            long.abs().max(short.abs()) * self.market(market).initial()
        };
        self.market_ids().into_iter().map(margin).sum::<i128>() + self.owed(account)
    }

    pub fn maintenance(&self, account: AccountId) -> i128 {
        let positions = self.account(account).positions.iter();
        positions.map(|(&market, (size, _))| size.abs() * self.market(market).maintenance()).sum()
    }

    pub fn slack(&self, account: AccountId) -> i128 {
        self.equity(account) - self.maintenance(account)
    }

    pub fn open_interest(&self, market: MarketId) -> i128 {
        self.account_ids().into_iter().map(|account| self.size(account, market).max(0)).sum()
    }

    pub fn position_margin(&self, account: AccountId) -> i128 {
        let positions = self.account(account).positions.iter();
        positions.map(|(&market, (size, _))| size.abs() * self.market(market).initial()).sum::<i128>()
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

    /// `equity` in millionths of maintenance margin.
    fn ratio(&self, account: AccountId, equity: i128) -> i128 {
        floor(equity * 1_000_000, self.maintenance(account).max(1)).max(i32::MIN.into())
    }

    /// The most that closing `size` lots may lose, if the account is short of initial margin.
    pub fn share(&self, account: AccountId, market: MarketId, size: i128) -> Option<i128> {
        self.share_of(self.firm_equity(account, |other| other != market), account, market, size)
    }

    fn share_of(&self, equity: i128, account: AccountId, market: MarketId, size: i128) -> Option<i128> {
        let equity = if equity > 0 { (equity - self.owed(account)).max(0) } else { equity };
        let ratio = Some(self.ratio(account, equity).min(2_000_000)).filter(|&ratio| ratio >= 0)?;
        Some(size * self.market(market).maintenance() * ratio / 1_000_000)
    }

    pub fn credit(&mut self, account: AccountId, amount: i128, cause: Cause) {
        self.accounts[account.0 as usize].balance += amount;
        if amount != 0 || matches!(cause, Cause::Fill { .. }) {
            let (amount, balance) = (Money(amount), Money(self.account(account).balance));
            self.records.push(Record::Balance(BalanceChange { account, amount, balance, cause }));
        }
    }

    pub fn pay_from_fund(&mut self, account: AccountId, amount: i128) {
        self.insurance -= amount;
        self.records.extend((amount != 0).then_some(Record::Insurance { account, amount: Money(amount) }));
        self.credit(account, amount, if amount < 0 { Cause::Penalty } else { Cause::Insurance });
    }

    pub fn cover(&self, market: MarketId) -> i128 {
        self.market(market).cover.min(self.insurance / 4).max(0)
    }

    pub fn liquidate(&mut self) {
        self.settle_markets();
        let (mut accounts, mut unfinished) = (self.account_ids(), BTreeSet::new());
        let firm = |it| self.equity(it) - self.frozen_profit(it);
        accounts.retain(|&it| self.is_liquidating() && firm(it) < self.maintenance(it));
        self.take_turns(accounts, &mut unfinished);
        for account in unfinished {
            for id in self.market_ids() {
                if self.liquidates_in(id) && !self.market(id).is_unsettled {
                    self.make_up(account, id, 0, 0);
                }
            }
        }
        self.tend_pledges();
        for id in self.market_ids() {
            if self.market(id).delisted && !self.controls.disks_full {
                self.settle(id);
            }
        }
    }

    fn take_turns(&mut self, mut accounts: Vec<AccountId>, unfinished: &mut BTreeSet<AccountId>) {
        if accounts.is_empty() {
            return;
        }
        accounts.sort_by_key(|&account| {
            let equity = self.worst_equity(account);
            (equity >= 0, equity < 0 && self.has_doubt(account), self.ratio(account, equity))
        });
        while !accounts.is_empty() {
            accounts = accounts.into_iter().flat_map(|it| self.liquidate_account(it, unfinished)).collect();
            accounts.sort();
            accounts.dedup();
        }
        self.settle_markets();
    }

    fn settle(&mut self, market: MarketId) {
        for taker in [Side::Sell, Side::Buy] {
            while let Some(at) = self.best_against(market, taker) {
                self.drop_order(at, Removal::Delisted);
            }
        }
        while self.liquidates_in(market)
            && !self.market(market).is_unsettled
            && let Some(long) = self.most_profitable(market, 1)
        {
            let short = self.most_profitable(market, -1).unwrap();
            self.close_against(long, short, market, 0, Some(self.market(market).mark), [Settlement; 2]);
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
        if self.worst_equity(account) >= self.maintenance(account) || markets.is_empty() && !is_flat {
            return vec![];
        }
        self.sweep(Removal::Liquidation, |open| open.order.account == account);
        if self.worst_equity(account) >= 0 {
            markets.into_iter().for_each(|market| self.reduce(account, market));
            return vec![];
        }
        if self.has_doubt(account) {
            unfinished.insert(account);
            markets.sort_by_key(|&id| -self.loss(account, id));
        }
        markets.retain(|&id| !self.is_winner(account, id));
        let mut losses: i128 = self.market_ids().into_iter().map(|id| self.loss(account, id)).sum();
        let mut bankrupted = vec![];
        for market in markets {
            let loss = -self.gain(account, market);
            let deficit = -self.frozen_equity(account);
            bankrupted.extend(self.deleverage(account, market, split(deficit, loss, losses)));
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
        account: AccountId,
        market: MarketId,
        kept: i128,
        loss_per_lot: i128,
    ) -> (i128, i128) {
        let (size, before, terms) = (self.size(account, market), self.equity(account), self.market(market));
        if terms.delisted {
            return (0, 0);
        }
        let (side, size) = (if size > 0 { Side::Sell } else { Side::Buy }, size.abs() - kept);
        let limit =
            (terms.mark + direction(side) * floor(loss_per_lot, terms.tick())).clamp(1, u32::MAX.into());
        let self_trade = SelfTrade::CancelResting;
        let (filled, _) = self.take(&Take { name: None, account, market, side, limit, size, self_trade });
        self.follow_trades();
        (filled, self.equity(account) - before)
    }

    fn reduce(&mut self, account: AccountId, market: MarketId) {
        let equity = self.worst_equity(account);
        if equity < self.maintenance(account)
            && !self.is_winner(account, market)
            && let Some(share) = self.share_of(equity - self.doubt(account, |_| true), account, market, 1)
        {
            let (filled, gain) = self.offer(account, market, 0, share);
            let penalty = (filled * self.market(market).maintenance() / 2).min(filled * share + gain);
            self.market_mut(market).cover += penalty;
            self.reserve += penalty / 4;
            self.pay_from_fund(account, -penalty);
        }
    }

    /// The price at which all but `kept` lots gain `amount` over the mark. `None` if that is past the settled value.
    fn price_to_gain(&self, account: AccountId, market: MarketId, kept: i128, amount: i128) -> Option<i128> {
        let (size, terms) = (self.size(account, market), self.market(market));
        let ticks = ceil(amount, (size.abs() - kept).max(1) * terms.tick());
        (ticks * terms.tick() * BILLION <= terms.doubted_move().abs())
            .then(|| terms.mark + size.signum() * ticks)
    }

    /// Closes all but `kept` lots against those whom `next` names. Returns those that this bankrupts.
    fn force(
        &mut self,
        (account, market, kept): (AccountId, MarketId, i128),
        price: Option<i128>,
        next: impl Fn(&Self) -> Option<AccountId>,
    ) -> Vec<AccountId> {
        let mut bankrupted = vec![];
        while self.size(account, market).abs() > kept
            && let Some(other) = next(self)
        {
            let before = self.equity(account);
            self.close_against(account, other, market, kept, price, [Deleveraging, Liquidation]);
            self.note_paid(account, market, Some(other), self.equity(account) - before);
            bankrupted.extend((self.worst_equity(other) < 0).then_some(other));
        }
        bankrupted
    }

    fn draw_cover(&mut self, account: AccountId, market: MarketId, deficit: i128) -> i128 {
        let paid = deficit.clamp(0, self.cover(market));
        if paid > 0 {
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
        let goal = self.equity(account) + deficit;
        let mut bankrupted =
            self.make_up(account, market, kept, deficit.min(loss - ceil(kept * moved, BILLION)));
        let left = goal - self.equity(account);
        if kept > 0 && self.draw_cover(account, market, left) < left {
            let price = self.price_to_gain(account, market, kept - 1, ceil(moved, BILLION));
            let next = |it: &Self| it.most_profitable(market, -size.signum());
            bankrupted.extend(self.force((account, market, kept - 1), price, next));
        }
        bankrupted
    }

    fn make_up(&mut self, account: AccountId, market: MarketId, kept: i128, deficit: i128) -> Vec<AccountId> {
        let (part, sign) = ((account, market, kept), self.size(account, market).signum());
        let is_own =
            |it: &Self, other| it.owner(other) == it.owner(account) && it.size(other, market) * sign < 0;
        let (before, price) = (self.equity(account), self.price_to_gain(account, market, kept, deficit));
        let mut bankrupted =
            self.force(part, price, |it| it.account_ids().into_iter().find(|&other| is_own(it, other)));
        let (deficit, size) =
            ((deficit + before - self.equity(account)).max(0), self.size(account, market).abs() - kept);
        if size > 0 {
            let (_, gain) =
                self.offer(account, market, kept, -ceil((deficit - self.cover(market)).max(0), size));
            let deficit = (deficit - gain).max(0);
            let paid = self.draw_cover(account, market, deficit);
            let price = self.price_to_gain(account, market, kept, deficit - paid);
            bankrupted.extend(self.force(part, price, |it| it.most_profitable(market, -sign)));
        }
        bankrupted
    }

    fn most_profitable(&self, market: MarketId, sign: i128) -> Option<AccountId> {
        let holders = self.account_ids().into_iter().filter(|&other| self.size(other, market) * sign > 0);
        holders.min_by_key(|&other| {
            let (held, cost) = self.account(other).positions[&market];
            sign * (cost / held / self.market(market).tick())
        })
    }

    /// With no price, each side gives back its unsettled gain, and what a tick cannot express is its fee.
    fn close_against(
        &mut self,
        account: AccountId,
        other: AccountId,
        market: MarketId,
        kept: i128,
        price: Option<i128>,
        kinds: [FillKind; 2],
    ) {
        let (size, terms) = (self.size(account, market), self.market(market));
        let lots = (size.abs() - kept).min(self.size(other, market).abs()).min(u32::MAX.into());
        let paid_at = price.unwrap_or(terms.mark - terms.doubted_move() / BILLION / terms.tick());
        let fee = |party| {
            let held = self.size(party, market);
            let left = floor((held - held.signum() * lots) * terms.doubted_move(), BILLION);
            let rest = self.gain(party, market) - left
                + held.signum() * lots * (paid_at - terms.mark) * terms.tick();
            Money(if price.is_none() { rest } else { 0 })
        };
        let fill = Fill {
            market,
            price: Price(paid_at as u32),
            size: Size(lots as u32),
            taker_side: if size > 0 { Side::Sell } else { Side::Buy },
            maker: Party { account: other, order: None, fee: fee(other) },
            taker: Party { account, order: None, fee: fee(account) },
        };
        self.fill(fill, kinds);
    }
}
