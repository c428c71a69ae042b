//! Money and positions. An account is reviewed when a market passes one of its triggers, or when it would
//! no longer meet its maintenance margin with all of its markets at their triggers.

use std::collections::BTreeSet;

use tidewater_types::block::{Fill, Record};
use tidewater_types::{AccountId, MarketId, Rejection, Side};

use crate::{Engine, Market, Position};

/// Open positions, in the orders in which liquidation looks for them.
#[derive(Default)]
pub struct Watch {
    pub by_trigger: BTreeSet<(MarketId, Side, i128, AccountId)>,
    /// By cost per lot in ticks, which is negative for shorts: the most profitable come first.
    pub by_entry: BTreeSet<(MarketId, Side, i64, AccountId)>,
    pub distressed: BTreeSet<AccountId>,
}

/// An account's equity less its initial margin, and less its maintenance margin.
#[derive(Clone, Copy)]
pub struct Standing {
    pub equity: i128,
    pub free: i128,
    pub slack: i128,
}

/// How many lots an order on `side` can trade before it stops reducing a position of `lots`.
pub fn closable(lots: i64, side: Side) -> u64 {
    (-side.sign() * lots).max(0) as u64
}

impl Position {
    pub(super) fn side(&self) -> Option<Side> {
        (self.lots != 0).then_some(if self.lots > 0 { Side::Buy } else { Side::Sell })
    }

    /// The largest that it could become if the orders of one side all filled.
    pub(super) fn worst_lots(&self) -> i64 {
        (self.lots + self.open_lots[0]).abs().max((self.lots - self.open_lots[1]).abs())
    }

    /// Lets a lot lose up to `room`, and at most half of its value. `None` unwatches it.
    fn set_trigger(&mut self, market: &Market, room: Option<i128>) {
        let half = market.lot_value(market.mark) / 2;
        let trigger = self.side().zip(room).map(|(side, room)| market.health(side) - room.min(half));
        (self.watched, self.trigger) = (trigger.is_some(), trigger.unwrap_or(0));
    }
}

impl Engine {
    pub(super) fn market(&self, market: MarketId) -> Result<&Market, Rejection> {
        self.state.markets.get(&market).ok_or(Rejection::UnknownMarket)
    }

    pub(super) fn position(&self, account: AccountId, market: MarketId) -> Position {
        let held = self.state.positions.get(&(account, market)).copied();
        held.unwrap_or(Position { account, market, ..Position::default() })
    }

    /// In order of market.
    pub(super) fn open_positions(&self, account: AccountId) -> Vec<Position> {
        self.state.positions_of(account).filter(|position| position.lots != 0).copied().collect()
    }

    pub(crate) fn put_position(&mut self, after: Position) {
        let Position { account, market, .. } = after;
        let tick_value = i128::from(self.state.markets[&market].tick_value);
        let entry = |it: &Position| (it.cost / (i128::from(it.lots.abs()) * tick_value)) as i64;
        if let Some(before) = self.state.positions.put(after)
            && let Some(side) = before.side()
        {
            self.watch.by_trigger.remove(&(market, side, before.trigger, account));
            self.watch.by_entry.remove(&(market, side, entry(&before), account));
        }
        if let Some(side) = after.side() {
            self.watch.by_trigger.extend(after.watched.then_some((market, side, after.trigger, account)));
            self.watch.by_entry.insert((market, side, entry(&after), account));
        }
    }

    pub(super) fn standing(&self, account: AccountId) -> Standing {
        let (mut equity, mut initial, mut maintenance) = (self.state.accounts[&account].cash, 0, 0);
        for position in self.state.positions_of(account) {
            let market = &self.state.markets[&position.market];
            equity += i128::from(position.lots) * market.worth() - position.cost;
            initial += i128::from(position.worst_lots()) * i128::from(market.initial);
            maintenance += i128::from(position.lots.abs()) * i128::from(market.maintenance);
        }
        Standing { equity, free: equity - initial, slack: equity - maintenance }
    }

    /// Pays `amount` to the account, or takes it if negative.
    pub(super) fn credit(&mut self, account: AccountId, amount: i128) {
        self.state.accounts.update(account, |row| row.cash += amount);
        let at_triggers =
            self.state.positions_of(account).map(|it| i128::from(it.lots.abs()) * it.trigger - it.cost);
        let row = &self.state.accounts[&account];
        if !row.distressed && row.cash + at_triggers.sum::<i128>() < 0 {
            self.review(account);
        }
    }

    /// Moves the lots and money of a fill between its two parties, and records it.
    pub(super) fn settle(&mut self, fill: Fill) {
        for (party, side) in [(fill.maker, fill.taker_side.opposite()), (fill.taker, fill.taker_side)] {
            let (before, market) =
                (self.position(party.account, fill.market), &self.state.markets[&fill.market]);
            let (lots, sign) = (i128::from(fill.size.0), i128::from(side.sign()));
            let (closed, lot_value) =
                (lots.min(closable(before.lots, side).into()), market.lot_value(fill.price));
            let released = (before.cost * closed).checked_div(before.lots.abs().into()).unwrap_or(0);
            let mut after = before;
            after.cost += sign * (lots - closed) * lot_value - released;
            after.lots += (sign * lots) as i64;
            if after.side() != before.side() {
                after.set_trigger(
                    market,
                    (!self.state.accounts[&party.account].distressed).then_some(i128::MAX),
                );
            }
            let (profit, funding_so_far) =
                (-sign * closed * lot_value - released, sign * lots * market.funding);
            self.put_position(after);
            self.credit(party.account, profit + funding_so_far - party.fee.0);
            self.state.totals.fees += party.fee.0;
        }
        self.record(&Record::Fill(fill));
    }

    /// Gives the account new triggers, or marks it distressed. Returns the work done, in positions.
    pub(super) fn review(&mut self, account: AccountId) -> usize {
        let (slack, open) = (self.standing(account).slack, self.open_positions(account));
        self.state.accounts.update(account, |row| row.distressed = slack < 0);
        self.watch.distressed.remove(&account);
        self.watch.distressed.extend((slack < 0).then_some(account));
        for mut position in open.iter().copied() {
            let room = slack / (2 * open.len() as i128 * i128::from(position.lots.abs()));
            position.set_trigger(&self.state.markets[&position.market], (slack >= 0).then_some(room));
            self.put_position(position);
        }
        open.len().max(1)
    }
}
