//! What follows trades: market-maker protection, and the trimming of reduce-only orders.

use tidewater_types::block::{OrderRef, Record, Removal};
use tidewater_types::orders::Protection;
use tidewater_types::*;

use super::trading::direction;
use super::{Exchange, Open, ensure};

#[derive(Clone, Default)]
pub struct Guard {
    set_by: Key,
    terms: Option<Protection>,
    /// Time and value.
    fills: Vec<(u64, i128)>,
    has_tripped: bool,
    is_unswept: bool,
}

impl Exchange {
    pub fn protect(&mut self, entry: &Entry, terms: Option<Protection>) -> Result<(), Rejection> {
        let is_sound =
            |terms: Protection| terms.limit.0 > 0 && terms.window_ms > 0 && terms.window_ms <= 60_000;
        ensure(terms.is_none_or(is_sound), Rejection::OutOfRange)?;
        let guard = self.guards.entry(entry.sender).or_default();
        ensure(guard.set_by <= entry.key, Rejection::Superseded)?;
        *guard = Guard { set_by: entry.key, terms, ..Guard::default() };
        Ok(())
    }

    pub fn has_tripped(&self, sender: SenderId) -> bool {
        self.guards.get(&sender).is_some_and(|guard| guard.has_tripped)
    }

    pub fn count_fill(&mut self, maker: SenderId, value: i128) {
        let Some(guard @ &mut Guard { terms: Some(terms), has_tripped: false, .. }) =
            self.guards.get_mut(&maker)
        else {
            return;
        };
        guard.fills.push((self.now, value));
        let (window, step) = (u64::from(terms.window_ms), u64::from(terms.window_ms).div_ceil(16));
        let recent = guard.fills.iter().filter(|&&(time, _)| self.now - time / step * step < step + window);
        guard.has_tripped = recent.map(|fill| fill.1).sum::<i128>() >= terms.limit.0;
        guard.is_unswept = guard.has_tripped;
    }

    pub fn follow_trades(&mut self) {
        self.follow_fills();
        for sender in self.guards.keys().copied().collect::<Vec<_>>() {
            if std::mem::take(&mut self.guards.get_mut(&sender).unwrap().is_unswept) {
                self.sweep(Removal::Protection, |open| open.name.sender == sender);
            }
        }
        self.trim_closers();
    }

    /// Cuts each reduce-only order to what those that would fill before it leave of the position.
    pub fn trim_closers(&mut self) {
        let group = |open: &Open| (open.order.account, open.order.market, open.order.side);
        let turn = |open: &Open| {
            (
                !self.exits.contains(&open.name),
                -direction(open.order.side) * i128::from(open.order.price.0),
                self.arrivals.of(open.name).place_in_queue(),
            )
        };
        let mut closers: Vec<Open> =
            self.open.iter().filter(|open| open.order.reduce_only).cloned().collect();
        closers.sort_by_key(|open| (group(open), std::cmp::Reverse(turn(open))));
        for (at, open @ &Open { name, order: Order { account, market, side, size, .. } }) in
            closers.iter().enumerate()
        {
            let from_here = closers[at..].iter().filter(|other| group(other) == group(open));
            let backing = (-direction(side) * self.size(self.holder(account, market), market)).max(0);
            let excess = from_here.map(|other| i128::from(other.order.size.0)).sum::<i128>() - backing;
            if excess >= size.0.into() {
                self.remove(name, Removal::ReduceOnly);
            } else if excess > 0 {
                self.open.iter_mut().find(|open| open.name == name).unwrap().order.size.0 -= excess as u32;
                self.cut.insert(name);
                self.records.push(Record::Reduced {
                    order: name,
                    account,
                    market,
                    size: Size(excess as u32),
                });
            }
        }
    }

    pub fn filled(&self, order: OrderRef) -> u32 {
        self.filled.get(&order).copied().unwrap_or(0)
    }

    pub fn add_filled(&mut self, order: OrderRef, size: u32) {
        self.filled.insert(order, self.filled(order).saturating_add(size));
    }

    pub fn remove(&mut self, name: OrderRef, cause: Removal) {
        let open = self.take_out(name).unwrap();
        self.note_removal(&open, cause);
    }
}
