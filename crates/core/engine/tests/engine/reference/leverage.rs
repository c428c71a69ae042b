//! Chosen leverage, tiers and isolated margin.
//!
//! Here an isolated position belongs to a hidden account, its *pocket*, to which the rules for accounts then apply.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_types::Rejection::*;
use tidewater_types::TimeInForce::*;
use tidewater_types::block::{Fill, Party, Record, Removal};
use tidewater_types::later::Delimited;
use tidewater_types::margin::*;
use tidewater_types::*;

use super::risk::ceil;
use super::trading::direction;
use super::{Account, Exchange, ensure};

const FIRST_POCKET: u32 = 1 << 24;
const UNLIMITED: i128 = 1_000;

#[derive(Clone, Default)]
pub struct Leverages {
    /// The leverage, whether it is isolated, and the greatest key that chose those.
    choices: BTreeMap<(AccountId, MarketId), (Option<u16>, bool, Key)>,
    pub pockets: BTreeMap<AccountId, Account>,
    /// The leverage of each position's tier.
    held: BTreeMap<(AccountId, MarketId), i128>,
    tiers: BTreeMap<MarketId, Vec<Tier>>,
    pub reduce_only: BTreeSet<MarketId>,
}

/// A position as it was before a fill.
#[derive(Clone, Copy)]
pub struct Earlier {
    size: i128,
    balance: i128,
    equity: i128,
    leverage: i128,
}

fn pocket(account: AccountId, market: MarketId) -> AccountId {
    AccountId(FIRST_POCKET + account.0 * 1024 + u32::from(market.0))
}

/// The account that records name.
pub fn parent(holder: AccountId) -> AccountId {
    holder.0.checked_sub(FIRST_POCKET).map_or(holder, |it| AccountId(it / 1024))
}

fn market_of(holder: AccountId) -> Option<MarketId> {
    (holder != parent(holder)).then_some(MarketId((holder.0 % 1024) as u16))
}

impl Exchange {
    fn choice(&self, holder: AccountId, market: MarketId) -> (Option<u16>, bool, Key) {
        self.leverages.choices.get(&(parent(holder), market)).copied().unwrap_or_default()
    }

    /// The account or pocket that has the account's position in this market.
    pub fn holder(&self, account: AccountId, market: MarketId) -> AccountId {
        if self.choice(account, market).1 { pocket(account, market) } else { account }
    }

    pub fn account_mut(&mut self, holder: AccountId) -> &mut Account {
        self.leverages.pockets.get_mut(&holder).unwrap_or_else(|| &mut self.accounts[holder.0 as usize])
    }

    fn listed_tier(&self, market: MarketId, size: i128) -> i128 {
        let tiers = self.leverages.tiers.get(&market).into_iter().flatten();
        tiers
            .filter(|it| size.abs() > it.above.into())
            .map(|it| it.max_leverage.into())
            .fold(UNLIMITED, i128::min)
    }

    fn tier(&self, holder: AccountId, market: MarketId) -> i128 {
        self.leverages.held.get(&(holder, market)).copied().unwrap_or(UNLIMITED)
    }

    fn leverage(&self, holder: AccountId, market: MarketId, size: i128) -> i128 {
        let chosen = self.choice(holder, market).0.map_or(UNLIMITED, i128::from);
        chosen.min(self.listed_tier(market, size))
    }

    /// That at which an isolated position last brought its margin.
    fn had_leverage(&self, holder: AccountId, market: MarketId) -> i128 {
        self.leverage(holder, market, 0).min(self.tier(holder, market))
    }

    /// Whatever leverage was chosen.
    pub fn lot_initial(&self, holder: AccountId, market: MarketId) -> i128 {
        let listed = self.listed_tier(market, self.size(holder, market));
        self.market(market).initial_at(listed)
    }

    pub fn lot_maintenance(&self, holder: AccountId, market: MarketId) -> i128 {
        self.market(market).maintenance_at(self.tier(holder, market))
    }

    pub fn maintenance_in(&self, holder: AccountId, id: MarketId, price: i128) -> i128 {
        let market = self.market(id);
        self.size(holder, id).abs() * market.maintenance_of(price * market.tick(), self.tier(holder, id))
    }

    /// What its positions in stale markets lose at a price of 0, or of ten times the mark.
    pub fn stale_value(&self, account: AccountId) -> i128 {
        let positions = self.account(account).positions.iter().map(|(&id, it)| (self.market(id), it.0));
        positions
            .filter(|it| it.0.was_stale && !it.0.delisted)
            .map(|it| it.1.max(-9 * it.1) * it.0.lot())
            .sum()
    }

    /// How many ticks a closing order may lose, whatever stale markets its account is in.
    fn thrift(&self, id: MarketId) -> i128 {
        ceil(self.market(id).maintenance_at(UNLIMITED), 2 * self.market(id).tick())
    }

    /// What the account lacks for its initial margin, with this order open and after this loss.
    fn lacks_with(&self, order: Order, loss: i128) -> i128 {
        let Order { account, market, side, size, .. } = order;
        let added = self.initial_with(account, market, direction(side) * i128::from(size.0))
            - self.initial_in(account, market);
        self.initial(account) + added - (self.equity(account) - loss)
    }

    pub fn initial_in(&self, whose: AccountId, market: MarketId) -> i128 {
        self.initial_with(whose, market, 0)
    }

    /// With one more order, which would have `bought` so much.
    fn initial_with(&self, whose: AccountId, market: MarketId, bought: i128) -> i128 {
        let (account, terms) = (parent(whose), self.market(market));
        let holder = self.holder(account, market);
        let size = self.size(holder, market);
        let each = |size| terms.initial_at(self.leverage(holder, market, size));
        let long = size + self.open_size(account, market, Side::Buy) + bought.max(0);
        let short = size - self.open_size(account, market, Side::Sell) + bought.min(0);
        let (worst, opening) = (long.abs().max(short.abs()), (long - size.max(0)).max(size.min(0) - short));
        match (whose == account, whose == holder) {
            (true, true) => worst * each(worst),
            (true, false) if opening > 0 => {
                (size.abs() + opening) * each(worst)
                    - size.abs() * terms.initial_at(self.had_leverage(holder, market))
            }
            (false, true) => size.abs() * each(size),
            _ => 0,
        }
    }

    pub fn set_tiers(
        &mut self,
        MarketTiers { market, tiers }: MarketTiers,
        key: Key,
    ) -> Result<(), Rejection> {
        self.check_listed(market)?;
        let mut last = (0, self.market(market).spec.max_leverage);
        for &Tier { above, max_leverage } in &tiers {
            ensure(
                last.0 < above && above < 10u64.pow(12) && 0 < max_leverage && max_leverage < last.1,
                BadTiers,
            )?;
            last = (above, max_leverage);
        }
        ensure(tiers.len() <= 16, BadTiers)?;
        self.decide(format!("tiers {market}"), key)?;
        self.leverages.tiers.insert(market, tiers);
        for holder in self.account_ids() {
            let listed = self.listed_tier(market, self.size(holder, market));
            self.leverages.held.insert((holder, market), self.tier(holder, market).max(listed));
        }
        Ok(())
    }

    fn check_chooser(&self, sender: SenderId, account: AccountId, market: MarketId) -> Result<(), Rejection> {
        self.check_trader(sender, &Order { market, ..crate::venue::order(account, Side::Buy, 1, 1) })?;
        let limits = self.limits.get(&(account, sender)).copied().unwrap_or_default();
        ensure(
            limits.max_order_value != Some(Money(0)) && limits.max_position_value != Some(Money(0)),
            GrantLimit,
        )
    }

    pub fn choose(&mut self, entry: &Entry, choice: LeverageChoice) -> Result<(), Rejection> {
        let LeverageChoice { account, market, leverage, isolated } = choice;
        self.check_chooser(entry.sender, account, market)?;
        self.check_listed(market)?;
        ensure(leverage != Some(0) && leverage <= Some(self.market(market).spec.max_leverage), BadLeverage)?;
        let (old, holder) = (self.choice(account, market), self.holder(account, market));
        if let Err(rejection) = self.check_may_set_leverage((account, entry.sender)) {
            let most = self.market(market).spec.max_leverage;
            return ensure(
                (old.0.unwrap_or(most).min(most), old.1) == (leverage.unwrap_or(most), isolated),
                rejection,
            );
        }
        // A key from the future overtakes nothing.
        let newest =
            if old.2.created() > self.now.saturating_add(1_000) { entry.key } else { entry.key.max(old.2) };
        ensure(newest == entry.key || (old.0, old.1) == (leverage, isolated), Superseded)?;
        let size = self.size(holder, market);
        let has_orders = self.open.iter().any(|it| (it.order.account, it.order.market) == (account, market));
        ensure(
            old.1 == isolated || size == 0 && !has_orders && !self.has_stop(account, market),
            MarginModeLocked,
        )?;

        let mut new = self.clone();
        new.leverages.choices.insert((account, market), (leverage, isolated, newest));
        let empty = Account { balance: 0, positions: BTreeMap::new(), ..self.account(account).clone() };
        match isolated {
            true => _ = new.leverages.pockets.entry(pocket(account, market)).or_insert(empty),
            false => _ = new.leverages.pockets.remove(&pocket(account, market)),
        }
        for whose in [holder, account].into_iter().filter(|_| old.1 == isolated) {
            self.lacking = new.initial(whose) - new.equity(whose);
            ensure(self.lacking <= 0 || new.initial(whose) <= self.initial(whose), Margin)?;
        }
        *self = new;
        Ok(())
    }

    pub fn move_margin(&mut self, sender: SenderId, it: MarginMove) -> Result<(), Rejection> {
        let MarginMove { account, market, amount: Money(amount) } = it;
        self.check_chooser(sender, account, market)?;
        self.check_unbreached((account, sender))?;
        self.check_open()?;
        let holder = self.holder(account, market);
        ensure(holder != account && self.size(holder, market) != 0, NotIsolated)?;
        let limits = self.limits.get(&(account, sender)).copied().unwrap_or_default();
        let margins = [0, amount].map(|it| self.account(holder).balance.saturating_add(it));
        ensure(limits.max_order_value.is_none_or(|most| amount.saturating_abs() <= most.0), GrantLimit)?;
        ensure(
            limits.max_position_value.is_none_or(|most| margins.iter().all(|&it| it <= most.0)),
            GrantLimit,
        )?;
        self.check_spare(if amount > 0 { account } else { holder }, amount.saturating_abs())?;
        self.fund_pocket(holder, amount);
        Ok(())
    }

    /// Does nothing for an account. With no amount, it only records the pocket's balance.
    pub fn fund_pocket(&mut self, holder: AccountId, amount: i128) {
        if let Some(market) = market_of(holder) {
            self.account_mut(parent(holder)).balance -= amount;
            self.account_mut(holder).balance += amount;
            let (moved, margin) = (Money(amount), Money(self.account(holder).balance));
            let change = MarginChange { account: parent(holder), market, moved, margin };
            self.records.push(Record::IsolatedMargin(Delimited(change)));
        }
    }

    pub fn empty_pocket(&mut self, holder: AccountId) {
        if self.account(holder).positions.is_empty() && self.account(holder).balance > 0 {
            self.fund_pocket(holder, -self.account(holder).balance);
        }
    }

    pub fn pockets_of(&self, account: AccountId) -> impl Iterator<Item = AccountId> {
        self.leverages.pockets.keys().copied().filter(move |&it| parent(it) == account)
    }

    pub fn whole_balance(&self, account: AccountId) -> i128 {
        self.pockets_of(account).chain([account]).map(|it| self.account(it).balance).sum()
    }

    /// Removes the orders that would trade for the holder.
    pub fn sweep_holder(&mut self, holder: AccountId) {
        let account = parent(holder);
        let is_active = |it| {
            let has_orders =
                self.open.iter().any(|open| self.holder(open.order.account, open.order.market) == it);
            has_orders || !self.account(it).positions.is_empty()
        };
        if !self.pockets_of(account).any(is_active) {
            self.sweep(Removal::Liquidation, |open| open.order.account == account);
        }
        for market in self.market_ids() {
            if self.holder(account, market) == holder {
                self.sweep(Removal::Liquidation, |open| {
                    (open.order.account, open.order.market) == (account, market)
                });
            }
        }
    }

    pub fn earlier(&self, holder: AccountId, market: MarketId) -> Earlier {
        let (size, leverage) = (self.size(holder, market), self.had_leverage(holder, market));
        Earlier { size, balance: self.account(holder).balance, equity: self.equity(holder), leverage }
    }

    /// Gives a position that has just traded its tier, and moves its margin unless it is being liquidated. The cross pool pays no
    /// more than the `planned` fee.
    pub fn follow_fill(
        &mut self,
        fill: &Fill,
        (party, planned): (Party, Money),
        was: Earlier,
        is_liquidated: bool,
    ) {
        let (market, holder) = (fill.market, self.holder(party.account, fill.market));
        let (size, held) = (self.size(holder, market), self.tier(holder, market));
        let kept = if size * was.size > 0 { size.abs().min(was.size.abs()) } else { 0 };
        let (opened, listed) = (size.abs() - kept, self.listed_tier(market, size));
        let tier = if opened > 0 { listed } else { held.max(listed) };
        self.leverages.held.insert((holder, market), tier);

        let (terms, balance) = (self.market(market), self.account(holder).balance);
        let moved = if is_liquidated || holder == party.account {
            0
        } else if opened > 0 {
            let cost =
                size.signum() * opened * (i128::from(fill.price.0) - terms.mark) * terms.tick() + planned.0;
            let more = size.abs() * terms.initial_at(self.leverage(holder, market, size))
                - kept * terms.initial_at(was.leverage);
            let stays = if kept > 0 { was.balance } else { 0 };
            more + cost.max(0) - (balance + party.fee.0 - stays)
        } else {
            let share = was.equity - was.equity * i128::from(fill.size.0) / was.size.abs();
            -(self.equity(holder) - share.max(self.position_margin(holder))).min(balance).max(0)
        };
        self.fund_pocket(holder, moved);
    }

    /// What so many lots of the order lose at its limit, and then with their fees rounded up as often as they can be.
    pub fn losses(&self, order: &Order, limit: i128, size: i128) -> [i128; 2] {
        let terms = self.market(order.market);
        let own = self.rates_of(order.account).map_or(i32::MAX, |it| it.taker_fee_ppm);
        let ppm = if order.time_in_force == PostOnly { 0 } else { terms.spec.taker_fee_ppm.min(own) };
        let loss = (direction(order.side) * (limit - terms.mark)).max(0) * size * terms.tick()
            + self.fee(order.market, limit, size, ppm);
        let rounding = if self.choice(order.account, order.market).1 { size } else { size.min(4096) - 1 };
        [loss, loss + if ppm > 0 { rounding } else { 0 }]
    }

    /// What the position's holder lacks to close so many lots at `limit`.
    pub fn lacks_to_close(&self, order: &Order, limit: i128, size: i128) -> i128 {
        let (market, holder) = (order.market, self.holder(order.account, order.market));
        let (terms, loss) = (self.market(market), self.losses(order, limit, size)[1]);
        let won = (direction(order.side) * (terms.mark - limit)).max(0) * size * terms.tick();
        if self.share(holder, market, size).is_some_and(|[now, then]| loss <= now && loss - won <= then) {
            return 0;
        }
        self.position_margin(holder) - size * self.lot_initial(holder, market) - (self.equity(holder) - loss)
    }

    fn lacks_to_grow(&self, holder: AccountId, market: MarketId, by: i128) -> i128 {
        let size = self.size(holder, market).abs();
        let reached = self.listed_tier(market, size + by);
        let had = self.had_leverage(holder, market).min(self.market(market).spec.max_leverage.into());
        size * self.market(market).maintenance_at(reached.max(had)) - self.equity(holder)
    }

    /// The limit of an order that would close a position, as near the mark as its margin needs.
    pub fn afforded(&self, order: &Order, limit: i128) -> i128 {
        let (holder, sign) = (self.holder(order.account, order.market), direction(order.side));
        let size = (-sign * self.size(holder, order.market)).min(order.size.0.into());
        let (mark, rests) =
            (self.market(order.market).mark, matches!(order.time_in_force, GoodTillCancelled | PostOnly));
        if size <= 0 || rests || sign * (limit - mark) <= 0 {
            return limit;
        }
        let closing = Order { size: Size(size as u32), reduce_only: true, ..*order };
        let mut trial = self.clone();
        (0..32).rev().fold(mark, |afforded, bit| {
            let further = afforded + (sign << bit);
            if sign * (limit - further) >= 0 && trial.check_margin(closing, further).is_ok() {
                further
            } else {
                afforded
            }
        })
    }

    /// The order has the size that it may trade, and is not yet open.
    pub fn check_margin(&mut self, order: Order, limit: i128) -> Result<(), Rejection> {
        let (Order { account, market, side, .. }, size) = (order, i128::from(order.size.0));
        let holder = self.holder(account, market);
        let against = -direction(side) * self.size(holder, market);
        let only_closes = order.reduce_only || self.open_size(account, market, side) + size <= against;
        let mut loss = self.losses(&order, limit, size)[0];
        if holder != account {
            let closed = against.clamp(0, size);
            self.lacking = match closed {
                0 => self.lacks_to_grow(holder, market, size),
                _ => self.lacks_to_close(&order, limit, closed),
            };
            if only_closes || self.lacking > 0 {
                return ensure(self.lacking <= 0, Margin);
            }
            let ppm =
                if order.time_in_force == PostOnly { self.market(market).spec.maker_fee_ppm } else { 0 };
            loss = self.losses(&order, limit, size - closed)[1]
                + self.fee(market, limit, size - closed, ppm.max(0));
        }
        self.lacking = self.lacks_with(order, loss);
        ensure(self.lacking <= 0 || only_closes && self.lacks_to_close(&order, limit, size) <= 0, Margin)?;
        let (stale, lost) = (self.stale_value(account), direction(side) * (limit - self.market(market).mark));
        ensure(
            stale == 0 || self.lacking + stale <= 0 || only_closes && lost <= self.thrift(market),
            StaleOracle,
        )
    }

    /// Whether the fill that has turned `before` into this was safe for its maker.
    pub fn was_safe(&self, before: &Self, fill: &Fill) -> bool {
        let (market, account, size) = (fill.market, fill.maker.account, i128::from(fill.size.0));
        let holder = self.holder(account, market);
        let against = direction(fill.taker_side) * before.size(holder, market);
        let moved = if holder == account { 0 } else { before.equity(account) - self.equity(account) };
        let left = self.equity(holder) - moved;
        let is_fair = size <= against
            && before
                .share(holder, market, size)
                .is_some_and(|[now, then]| before.equity(holder) - left <= now.min(then));
        let stale = self.stale_value(account);
        if holder == account {
            let lost = direction(fill.taker_side) * (self.market(market).mark - i128::from(fill.price.0));
            let kept = if size <= against && lost <= self.thrift(market) { 0 } else { stale };
            let has_margin = left + fill.maker.fee.0.max(0) >= self.position_margin(account) + kept;
            return is_fair && kept == 0
                || has_margin && self.slack(account) >= 0 && self.firm_equity(account, |_| true) >= 0;
        }
        let pocket_can_pay = match against {
            ..=0 => before.lacks_to_grow(holder, market, size) <= 0,
            _ if against < size => {
                let (held, cost) = before.account(holder).positions[&market];
                before.account(holder).balance + held * i128::from(fill.price.0) * self.market(market).tick()
                    >= cost
            }
            _ => is_fair || left >= self.position_margin(holder),
        };
        pocket_can_pay && (moved <= 0 || self.equity(account) >= self.position_margin(account) + stale)
    }

    /// It has no liquidation prices.
    pub fn margin_view(&self, account: AccountId, height: Height) -> MarginView {
        let position = |market| {
            let ((leverage, isolated, _), holder) =
                (self.choice(account, market), self.holder(account, market));
            let (size, cost) = self.account(holder).positions.get(&market).copied().unwrap_or_default();
            let (terms, limit) = (self.market(market), self.leverage(holder, market, size));
            (size != 0 || isolated || leverage.is_some()).then(|| PositionMargin {
                market,
                size: size as i64,
                cost: Money(cost),
                mark: Price(terms.mark as u32),
                liquidation_price: None,
                leverage: terms.spec.max_leverage.min(limit as u16),
                initial_margin: Money(size.abs() * terms.initial_at(limit)),
                maintenance_margin: Money(self.maintenance_in(holder, market, terms.mark)),
                isolated_margin: isolated.then(|| Money(self.account(holder).balance)),
            })
        };
        let (equity, balance) = (self.equity(account), self.whole_balance(account));
        let is_barred = self.check_open().is_err() || self.stale_value(account) > 0;
        let spare = (equity - self.initial(account)).min(self.account(account).balance);
        MarginView {
            account,
            height,
            balance: Money(balance),
            equity: Money(equity),
            initial_margin: Money(self.initial(account)),
            maintenance_margin: Money(self.worst_maintenance(account) + equity - self.worst_equity(account)),
            withdrawable: Money(if is_barred { 0 } else { spare.min(balance).min(self.deposits).max(0) }),
            positions: self.market_ids().into_iter().filter_map(position).collect(),
        }
    }
}
