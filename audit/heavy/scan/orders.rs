//! What an order, a cancel or a revocation may do, and what a take costs.

use crate::chain::{Chain, Step};
use crate::wire::*;

const FREE_STEPS: u32 = 32;
const STEPS_PER_FILL: u32 = 8;
const MOST_MET: u32 = 4096;

/// What has happened on behalf of the message whose `Ran` or `Fired` is to come.
#[derive(Debug, Default)]
pub struct Work {
    pub met: u32,
    pub cost: u32,
    pub is_cut: bool,
    fills: u32,
    lots: Size,
    opened: i64,
    last_price: Option<Price>,
}

impl Work {
    pub fn fill(&mut self, fill: &Fill, opened: i64) {
        (self.fills, self.met, self.lots) = (self.fills + 1, self.met + 1, self.lots + fill.size);
        (self.opened, self.last_price) = (self.opened + opened, Some(fill.price));
    }
}

/// What stops orders that are still on their way.
#[derive(Default)]
pub struct Bars {
    /// By sender and any account, the greatest key of a cancel-all.
    swept: Table<(SenderId, Option<AccountId>), Key>,
    /// By agent and account, the last block in which it may not trade.
    revoked: Table<(SenderId, AccountId), Height>,
}

impl Chain {
    pub fn trader_ran(&mut self, entry: &Entry, effect: &Effect) {
        let name @ (sender, key) = entry.name();
        match (&entry.action, effect) {
            (Action::Cancel { order }, Effect::Rejected(Rejection::OrderGone)) => {
                self.require_gone((sender, *order))
            }
            (_, Effect::Rejected(why)) => {
                self.found.count("rejected as overloaded", *why == Rejection::Overloaded);
                self.found.require(self.work.lots == 0, "matching", || {
                    format!("{} filled, and got {why:?}", show(name))
                });
            }
            (Action::Cancel { order }, Effect::Cancelled { size, .. }) => {
                self.enter(Step::Cancels);
                let target = (sender, *order);
                let truth = self.keys.entry(target).or_default();
                truth.is_cancelled = true;
                // If no such key of the sender's ran, it may have named its agent's order, which has a record.
                let is_own = truth.has_run;
                let had_it = self.stops.remove(target) || self.books.remove(target) == *size;
                self.found.require(had_it || !is_own, "cancel_missed", || {
                    format!("{} got {effect:?}", show(target))
                });
            }
            (Action::CancelMany { orders }, _) => {
                self.enter(Step::Cancels);
                orders.iter().filter(|it| it.sender == sender).for_each(|it| self.require_gone(it.name()));
            }
            (&Action::CancelAll { account, market: None, agent: None }, _) => {
                let greatest = self.bars.swept.entry((sender, account)).or_default();
                *greatest = key.max(*greatest);
                self.require_none(sender, account, "cancel_missed");
            }
            (&Action::Revoke { account, agent }, _) => {
                self.bars.revoked.insert((agent, account), Height::MAX);
                self.require_none(agent, Some(account), "revocation");
            }
            (&Action::Grant { account, agent, .. }, _) => {
                self.bars.revoked.entry((agent, account)).and_modify(|it| *it = self.found.height.min(*it));
            }
            (Action::PlaceStop(stop), _) => {
                self.require_allowed(name, &stop.order);
                self.stops.place(name, stop, &self.marks, &mut self.found);
            }
            (action, &Effect::Placed { filled, resting, .. }) => {
                let order = action.order().expect("only an order is placed");
                let is_plain = matches!(action, Action::Place(_));
                if order.may_take() {
                    self.enter(Step::Takes);
                    self.took(name, order, is_plain && filled + resting < order.size);
                }
                self.placed(name, order, (filled, resting), !is_plain);
            }
            _ => {}
        }
    }

    pub fn fired(&mut self, fired: &Fired) {
        self.enter(Step::Stops);
        self.stops.fire(fired, self.work.lots, &self.marks, self.now, &mut self.found);
        if let Effect::Placed { filled, resting, .. } = fired.effect {
            self.placed(fired.name.name(), &fired.order, (filled, resting), false);
        }
        self.work = Work::default();
    }

    pub fn quoted(&mut self, name: Name, order: &Order) {
        self.found.require(!self.books.meets(order), "matching", || {
            format!("{order:?} was quoted across the book")
        });
        self.books.rest(name, order, order.size, self.now, true);
    }

    fn require_gone(&mut self, name: Name) {
        let is_live = self.books.living.contains_key(&name) || self.stops.has(name);
        self.found.require(!is_live, "cancel_missed", || format!("{} outlived its cancel", show(name)));
    }

    fn require_none(&mut self, sender: SenderId, account: Option<AccountId>, check: &'static str) {
        self.enter(Step::Cancels);
        let holds = self.books.holds(sender, account) || self.stops.holds(sender, account);
        self.found.require(!holds, check, || format!("sender {sender} keeps orders on {account:?}"));
    }

    fn require_allowed(&mut self, name: Name, order: &Order) {
        let is_swept = |account| self.bars.swept.get(&(name.0, account)).is_some_and(|key| name.1 < *key);
        let is_stopped = self.keys.get(&name).is_some_and(|it| it.is_cancelled)
            || is_swept(None)
            || is_swept(Some(order.account));
        self.found.require(!is_stopped, "cancel_missed", || format!("{} ran after its cancel", show(name)));
        let may = self.bars.revoked.get(&(name.0, order.account)).is_none_or(|it| *it < self.found.height);
        self.found.require(may, "revocation", || format!("{} ran with no grant", show(name)));
    }

    fn placed(&mut self, name: Name, order: &Order, (filled, resting): (Size, Size), inherits: bool) {
        self.require_allowed(name, order);
        let is_within = |price: Price| order.side.sign() * (i64::from(order.price) - i64::from(price)) >= 0;
        let work = &self.work;
        let is_right = filled == work.lots
            && filled + resting <= order.size
            && (filled == 0 || order.may_take())
            && (work.opened == 0 || !order.reduce_only)
            && (order.time_in_force == TimeInForce::Market || work.last_price.is_none_or(is_within))
            && (resting == 0 || !self.books.meets(order));
        self.found.require(is_right, "matching", || {
            format!("{order:?} filled {filled}, rests {resting}, after {work:?}")
        });
        if resting > 0 {
            self.books.rest(name, order, resting, self.now, inherits);
        }
    }

    fn took(&mut self, name: Name, order: &Order, dropped_some: bool) {
        let (work, found) = (&self.work, &mut self.found);
        // A take may also stop at one order of its own account.
        let [least, most] =
            [work.fills, work.met + 1].map(|it| 1 + (STEPS_PER_FILL * it).saturating_sub(FREE_STEPS));
        let is_right = if order.is_closing() {
            work.cost == 0 && !work.is_cut
        } else {
            (least..=most).contains(&work.cost.max(1))
        };
        found.require(is_right, "cost", || format!("{} is {order:?}, and had {work:?}", show(name)));
        let has_a_cause = work.is_cut
            || work.met >= MOST_MET
            || order.reduce_only
            || order.self_trade != SelfTrade::CancelResting
            || order.time_in_force == TimeInForce::Market
            || self.isolated.has(order);
        found.require(!dropped_some || has_a_cause || !self.books.meets(order), "silent_cut", || {
            format!("{} is {order:?}, and stopped after {work:?}", show(name))
        });
        found.count("takes that were cut", work.is_cut);
        found.count("closing orders of over 4 fills", order.is_closing() && least > 1);
    }
}
