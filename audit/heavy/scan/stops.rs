//! A stop fires when the mark reaches it and not before, for no more than its size, and never once it has ended.

use crate::books::Books;
use crate::findings::Findings;
use crate::marks::Mark;
use crate::money::Ledgers;
use crate::wire::*;

/// How long a market may trade beyond a trigger before the stop's turn must have come. Tries are up to 1.6 s apart.
const PATIENCE: (Time, Height) = (2000, 100);
/// A stop that has been due for so many blocks has its turn, and keeps it wherever the mark goes.
const NOTICED_BLOCKS: Height = 8;
/// After a longer time with no fill, the market may have been closed. A stop then awaits its trigger again.
const CLOSED_MS: Time = 1000;
const AFFORDABLE_BPS: u32 = 30;

#[derive(Debug)]
struct Waiting {
    stop: Stop,
    left: Size,
    has_fired: bool,
    /// A stop whose turn is put off fires wherever the mark has gone since.
    may_be_triggered: bool,
    has_protected: bool,
    /// It has had no position since its entry first filled, and so may await another fill.
    may_be_disarmed: bool,
    due_since: Option<(Time, Height)>,
    has_turn: bool,
}

/// What this block has sold of one account.
#[derive(Default)]
struct Liquidation {
    /// What a taker would have paid for the same fills.
    fees: Money,
    /// A fill that one of its stops could have had at no loss against the mark.
    at_no_loss: Option<String>,
    /// One that a stop's own limit allowed.
    within_limit: Option<String>,
}

#[derive(Default)]
pub struct Stops {
    waiting: Table<Name, Waiting>,
    by_sender: Table<SenderId, Vec<Key>>,
    /// The orders that have had a fill, and so have armed any stop whose entry they are.
    traded: Table<Name, ()>,
    /// The markets in which an order has filled in this block, so that stops could fire there.
    trading: Table<MarketId, ()>,
    liquidated: Table<AccountId, Liquidation>,
    traded_at: Table<MarketId, Time>,
    /// The blocks have shown rules 5, under which a stop that has fired is tried again wherever the mark is.
    pub must_finish: bool,
}

impl Waiting {
    fn is_armed(&self, sender: SenderId, traded: &Table<Name, ()>) -> bool {
        self.stop.trigger.entry.is_none_or(|key| traded.contains_key(&(sender, key)))
    }

    /// A reduce-only stop's try leaves no record unless it fills. It surely would if this order did.
    fn closing(&self, affordable_bps: u32, mark: &Mark) -> Option<Order> {
        let order = &self.stop.order;
        let is_market = order.time_in_force == TimeInForce::Market;
        let bps = if is_market { order.price.min(affordable_bps) } else { affordable_bps };
        let slippage = mark.least / 10_000 * bps;
        let price = if order.side == Side::Buy { mark.least + slippage } else { mark.most - slippage };
        order.reduce_only.then(|| Order { price, ..order.clone() })
    }

    fn is_due(&self, sender: SenderId, traded: &Table<Name, ()>, mark: &Mark, must_finish: bool) -> bool {
        let Stop { order, trigger, .. } = &self.stop;
        let is_triggered = if self.has_fired { must_finish } else { mark.reaches(&order.side, trigger).1 };
        is_triggered && !self.may_be_disarmed && self.is_armed(sender, traded)
    }
}

impl Stops {
    pub fn place(&mut self, name: Name, stop: &Stop, marks: &[Mark], found: &mut Findings) {
        let mark = &marks[usize::from(stop.order.market)];
        let is_reached = mark.reaches(&stop.order.side, &stop.trigger).1 && stop.trigger.entry.is_none();
        found.require(!is_reached, "stops", || format!("{stop:?} was accepted at {mark:?}"));
        found.count("stops placed", true);
        self.by_sender.entry(name.0).or_default().push(name.1);
        let left = stop.order.size;
        self.waiting.insert(
            name,
            Waiting {
                stop: stop.clone(),
                left,
                has_fired: false,
                may_be_triggered: false,
                has_protected: false,
                may_be_disarmed: false,
                due_since: None,
                has_turn: false,
            },
        );
    }

    pub fn has(&self, name: Name) -> bool {
        self.waiting.contains_key(&name)
    }

    pub fn holds(&mut self, sender: SenderId, account: Option<AccountId>) -> bool {
        let Some(keys) = self.by_sender.get_mut(&sender) else { return false };
        keys.retain(|key| self.waiting.contains_key(&(sender, *key)));
        keys.iter().any(|key| account.is_none_or(|it| it == self.waiting[&(sender, *key)].stop.order.account))
    }

    pub fn remove(&mut self, name: Name) -> bool {
        self.waiting.remove(&name).is_some()
    }

    pub fn reduce(&mut self, name: Name, by: Size) -> bool {
        self.waiting.get_mut(&name).map(|it| it.left = it.left.saturating_sub(by)).is_some()
    }

    pub fn trade(&mut self, name: Name, market: MarketId) {
        self.trading.insert(market, ());
        self.traded.insert(name, ());
    }

    pub fn fire(&mut self, fired: &Fired, filled: Size, marks: &[Mark], now: Time, found: &mut Findings) {
        let name = fired.name.name();
        let Some(mut waiting) = self.waiting.remove(&name) else {
            return found.require(false, "cancel_missed", || format!("{} had ended, and fired", show(name)));
        };
        let (Stop { order, trigger, expires, .. }, mark) =
            (&waiting.stop, &marks[usize::from(fired.order.market)]);
        let terms = |it: &Order| (it.account, it.market, it.side.sign(), it.reduce_only);
        let is_right = (waiting.may_be_triggered || mark.reaches(&order.side, trigger).0)
            && waiting.is_armed(name.0, &self.traded)
            && terms(order) == terms(&fired.order)
            && expires.is_none_or(|it| now <= it)
            && (trigger.whole_position || filled <= waiting.left)
            && (order.time_in_force == TimeInForce::Market
                || order.side.sign() * (i64::from(order.price) - i64::from(fired.order.price)) >= 0);
        found.require(is_right, "stops", || format!("{waiting:?} at {mark:?} gave {fired:?}"));
        found.count("stops fired", true);
        found.count("stops that filled", filled > 0);
        found.count("stops fired at a known mark", mark.least == mark.most);
        if fired.waits_again {
            (waiting.left, waiting.has_fired) = (waiting.left.saturating_sub(filled), true);
            waiting.due_since = None;
            self.waiting.insert(name, waiting);
        }
    }

    pub fn before_liquidating(&mut self, fill: &Fill, marks: &[Mark], found: &mut Findings) {
        let mark = &marks[usize::from(fill.market)].now();
        let sold = self.liquidated.entry(fill.taker.account).or_default();
        sold.fees += mark.taker_fee(fill);
        for (name, waiting) in &self.waiting {
            let own @ Order { account, market, side, .. } = &waiting.stop.order;
            if (*account, *market, side) != (fill.taker.account, fill.market, &fill.taker_side)
                || !waiting.is_due(name.0, &self.traded, mark, self.must_finish)
            {
                continue;
            }
            found.count("liquidating fills beside a stop that was due", true);
            let allows = |order: &Order| side.sign() * (i64::from(order.price) - i64::from(fill.price)) >= 0;
            let allows_within = |bps| waiting.closing(bps, mark).is_some_and(|order| allows(&order));
            let is_within_limit = match own.time_in_force {
                TimeInForce::Market => allows_within(own.price),
                _ => own.reduce_only && allows(own),
            };
            let how = Some(format!("{fill:?} came before {waiting:?}"));
            if allows_within(0) {
                sold.at_no_loss = how;
            } else if is_within_limit && mark.has_no_pending_price() {
                sold.within_limit = how;
            }
        }
    }

    /// A stop may lose what a liquidation may, less its fee. A penalty is paid from what that left, so any penalty shows
    /// that the account was solvent, and one above the fees that its stop could afford the price.
    pub fn penalise(&self, account: AccountId, penalty: Money, found: &mut Findings) {
        let Some(sold) = self.liquidated.get(&account) else { return };
        let how = sold.at_no_loss.as_ref().or(sold.within_limit.as_ref().filter(|_| penalty > sold.fees));
        found.require(how.is_none(), "stop_missed", || format!("{how:?}"));
    }

    pub fn seal(&mut self, books: &Books, marks: &[Mark], money: &Ledgers, now: Time, found: &mut Findings) {
        self.liquidated.clear();
        let trading = std::mem::take(&mut self.trading);
        for (name, waiting) in &mut self.waiting {
            let Order { account, market, reduce_only, ref side, .. } = waiting.stop.order;
            let mark = &marks[usize::from(market)];
            waiting.may_be_triggered |= mark.reaches(side, &waiting.stop.trigger).0;
            if !trading.contains_key(&market) {
                continue;
            }
            let protects = reduce_only && money.position(account, market) * side.sign() < 0;
            let entry_rests =
                waiting.stop.trigger.entry.is_some_and(|key| books.living.contains_key(&(name.0, key)));
            found.require(protects || entry_rests || !waiting.has_protected, "stops", || {
                format!("{} outlived its position: {waiting:?}", show(*name))
            });
            let is_armed = waiting.is_armed(name.0, &self.traded);
            waiting.may_be_disarmed |= is_armed && reduce_only && !protects;
            waiting.has_protected = is_armed && protects;
            let was_open = self.traded_at.get(&market).is_some_and(|it| now < it + CLOSED_MS);
            waiting.has_turn &= was_open;
            let is_due = waiting.has_turn
                || waiting.is_due(name.0, &self.traded, mark, self.must_finish)
                    && waiting.closing(AFFORDABLE_BPS, mark).is_none_or(|order| books.meets(&order));
            waiting.due_since = is_due.then(|| waiting.due_since.unwrap_or((now, found.height)));
            waiting.has_turn =
                !reduce_only && waiting.due_since.is_some_and(|it| found.height >= it.1 + NOTICED_BLOCKS);
            let is_overdue = |(time, height)| now > time + PATIENCE.0 && found.height > height + PATIENCE.1;
            found.require(!waiting.due_since.is_some_and(is_overdue), "stop_missed", || {
                format!("{} has not fired by {now}: {waiting:?}", show(*name))
            });
        }
        self.traded_at.extend(trading.into_keys().map(|market| (market, now)));
    }
}
