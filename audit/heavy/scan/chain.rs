//! Follows the blocks record by record, and objects where the manual forbids one.

use crate::books::Books;
use crate::findings::Findings;
use crate::isolated::Isolated;
use crate::marks::Mark;
use crate::money::Ledgers;
use crate::orders::{Bars, Work};
use crate::stops::Stops;
use crate::wire::*;

const DEADLINE_MS: Time = 10_000;

/// What the blocks say of one key.
#[derive(Clone, Copy, Default)]
pub struct Truth {
    pub has_run: bool,
    pub is_cancelled: bool,
    pub is_cut: bool,
    pub content: u32,
    pub outcome: u32,
    /// 0 for its list price.
    pub cost: u32,
}

/// The steps of a block whose order is promised.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub enum Step {
    #[default]
    Cancels,
    Stops,
    Liquidations,
    Takes,
}

#[derive(Default)]
pub struct Chain {
    pub found: Findings,
    pub keys: Table<Name, Truth>,
    pub headers: Vec<BlockHeader>,
    pub money: Ledgers,
    pub books: Books,
    pub stops: Stops,
    pub isolated: Isolated,
    pub marks: Vec<Mark>,
    pub bars: Bars,
    pub work: Work,
    pub now: Time,
    pub total_weight: u32,
    pub least_capacity: Option<u32>,
    step: Step,
}

impl Chain {
    pub fn block(&mut self, header: &BlockHeader, records: &[Record]) {
        self.found.height = header.height;
        self.found.require(header.time >= self.now, "clock", || "it went back".to_owned());
        (self.now, self.step) = (header.time, Step::Cancels);
        records.iter().for_each(|record| self.record(record));
        self.books.seal(&mut self.found);
        self.isolated.seal(&self.money, &mut self.found);
        self.stops.seal(&self.books, &self.marks, &self.money, self.now, &mut self.found);
        self.marks.iter_mut().for_each(|it| it.exact = None);
        self.headers.push(header.clone());
        self.found.count("blocks", true);
    }

    pub fn enter(&mut self, step: Step) {
        let before = std::mem::replace(&mut self.step, step);
        self.found.require(before <= step, "block_order", || format!("{step:?} follow {before:?}"));
    }

    fn record(&mut self, record: &Record) {
        match record {
            Record::Ran { entry, effect, .. } => self.ran(entry, effect),
            Record::Fill(fill) => self.fill(fill),
            Record::Fired(fired) => self.fired(fired),
            Record::Quoted(Quoted { name, order, rejection: None }) => self.quoted(name.name(), order),
            Record::Removed { order, size, cause, .. } => {
                self.work.met +=
                    u32::from(matches!(cause, Removal::SelfTrade | Removal::ReduceOnly | Removal::Margin));
                let had_it = self.stops.remove(order.name()) || self.books.remove(order.name()) == *size;
                self.found.require(had_it, "matching", || format!("that did not rest: {record:?}"));
            }
            Record::Reduced { order, size, .. } => {
                let had_it = self.stops.reduce(order.name(), *size) || self.books.reduce(order.name(), *size);
                self.found.require(had_it, "matching", || format!("that did not rest: {record:?}"));
            }
            Record::Sweep(sweep) if sweep.pending > 0 => {
                self.found.count("large sweeps", true);
                self.books.sweep(sweep);
            }
            Record::Level { market, side, price, size } => {
                self.books.publish((*market, side.sign(), *price), *size)
            }
            Record::Mark(mark) => {
                self.marks[usize::from(mark.market)].learn(mark.price, &mut self.found);
                self.stops.must_finish = true;
            }
            Record::Balance(change) => self.balance(change),
            Record::IsolatedMargin(change) => self.isolated.change(change, &mut self.found),
            Record::Detail { detail: Detail::Cost(0), .. } => self.work.is_cut = true,
            Record::Detail { detail: Detail::Cost(cost), .. } => self.work.cost = *cost,
            Record::Capacity { per_s: Some(per_s) } => self.lower_capacity(*per_s),
            Record::Duplicate { .. } => self.found.count("duplicates in blocks", true),
            _ => {}
        }
    }

    fn lower_capacity(&mut self, per_s: u32) {
        self.least_capacity = Some(self.least_capacity.map_or(per_s, |it| it.min(per_s)));
    }

    fn balance(&mut self, change: &BalanceChange) {
        self.money.book(change, &mut self.found);
        self.isolated.book(change, &mut self.found);
        if change.cause == Cause::Penalty {
            self.stops.penalise(change.account, -change.amount, &mut self.found);
        }
    }

    fn fill(&mut self, fill: &Fill) {
        let (mark, found) = (&self.marks[usize::from(fill.market)], &mut self.found);
        let bought = fill.taker_side.sign() * i64::from(fill.size);
        let [_, opened] = [(&fill.maker, -bought), (&fill.taker, bought)].map(|(party, bought)| {
            let opened = self.money.trade(
                party.account,
                fill.market,
                bought,
                Money::from(fill.price) * mark.tick_value,
            );
            self.isolated.fill(party, fill, opened, mark, found);
            opened
        });
        found.count("fills", true);
        if let Some(maker) = &fill.maker.order {
            self.books.fill(maker.name(), fill, found);
            if fill.taker.order.is_none() {
                self.stops.before_liquidating(fill, &self.marks, found);
            }
            self.stops.trade(maker.name(), fill.market);
        }
        if let Some(taker) = &fill.taker.order {
            self.stops.trade(taker.name(), fill.market);
            self.work.fill(fill, opened);
        } else {
            found.count(
                if fill.maker.order.is_some() { "liquidating fills" } else { "deleveraging fills" },
                true,
            );
            self.enter(Step::Liquidations);
        }
    }

    fn ran(&mut self, entry: &Entry, effect: &Effect) {
        let (name, found) = (entry.name(), &mut self.found);
        let truth = self.keys.entry(name).or_default();
        found.require(!truth.has_run, "executed_twice", || show(name));
        let is_in_time =
            self.headers.last().is_none_or(|before| before.time <= created(&name.1) + DEADLINE_MS);
        found.require(is_in_time, "deadline", || format!("{} got {effect:?}", show(name)));
        found.count("keys that ran", true);
        (truth.has_run, truth.is_cut, truth.cost) = (true, self.work.is_cut, self.work.cost);
        (truth.content, truth.outcome) = (entry.action.content(), fingerprint((found.height, effect)));
        self.trader_ran(entry, effect);
        if !matches!(effect, Effect::Rejected(_)) {
            self.setting(entry);
        }
        self.work = Work::default();
    }

    fn setting(&mut self, entry: &Entry) {
        match &entry.action {
            Action::SetLeverage(choice) => self.isolated.choose(choice, &self.money, &mut self.found),
            Action::MoveMargin(request) => self.isolated.asked(Some(request), &mut self.found),
            Action::Prices(prices) => {
                for (market, price) in prices {
                    self.marks[usize::from(*market)].price(*price, created(&entry.key), self.now);
                }
            }
            Action::Operate(Operation::ListMarket(spec)) => self.marks.push(Mark::new(spec)),
            Action::Operate(Operation::FundInsurance { amount }) => self.money.fund_insurance(*amount),
            Action::Operate(Operation::SetCapacity { per_second }) => self.lower_capacity(*per_second),
            Action::Operate(
                Operation::Onboard { weight, .. } | Operation::Admin(Admin::Enrol { weight, .. }),
            ) => {
                self.total_weight += weight;
            }
            _ => {}
        }
    }
}
