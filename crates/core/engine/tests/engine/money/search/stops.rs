//! The usual course, with stops and take-profits at every distance, and books for them to hit.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use rand::prelude::*;
use tidewater_types::TimeInForce::{GoodTillCancelled, ImmediateOrCancel, Market, PostOnly};
use tidewater_types::block::Record;
use tidewater_types::stops::{Stop, Trigger, TriggerKind};
use tidewater_types::*;

use super::{FEW, Search, Verdict, assert_nothing_found};
use crate::venue::order;

impl Search {
    /// A friend may wait for it at a bad price.
    fn place_stop(&mut self) {
        let [trader, friend] = self.gang.choose_multiple_array(&mut self.rng).unwrap();
        let market = self.held_by(trader.1).unwrap_or(MarketId(0));
        let (held, mark) = (self.watch.held(trader.1, market), i64::from(self.watch.mark(market).0));
        let side = if held > 0 { Side::Sell } else { Side::Buy };
        let worse = |thousandths: i64| {
            (mark + side.sign() * (mark * thousandths / 1000 + thousandths.signum())).max(1) as u32
        };
        let away = self.pick(&[3, 3, 14, 40, 90, -3, -40]);
        let (time_in_force, limit) = (
            self.pick(&[Market, Market, GoodTillCancelled, ImmediateOrCancel]),
            away + self.pick(&[0, 10, 200]),
        );
        let (reduce_only, lots) =
            (held != 0 && self.rng.random_ratio(5, 6), held.unsigned_abs().clamp(1, u32::MAX.into()) as u32);
        let whole_position = reduce_only && self.rng.random();
        let size = if whole_position { 0 } else { lots.div_ceil(self.pick(&[1, 1, 2])) };
        let price = if time_in_force == Market { self.pick(&[10, 1_000]) } else { worse(limit) };
        let kind = if away > 0 { TriggerKind::Stop } else { TriggerKind::TakeProfit };
        let trigger = Trigger { kind, whole_position, ..Trigger::stop(Price(worse(away))) };
        let terms = Order { market, time_in_force, reduce_only, ..order(trader.1, side, size, price) };
        self.venue.send(trader.0, Stop::new(terms, trigger).into());
        if self.rng.random_ratio(2, 3) {
            let price = worse(away + self.pick(&[0, 5, 15, 60]));
            self.place(friend, market, -side.sign() * i64::from(lots), price, PostOnly);
        }
    }

    pub(super) fn run_stops(&mut self) -> Verdict {
        if self.seed.is_multiple_of(2) {
            self.isolate_some();
            self.block(20)?;
        }
        self.play(8)?;
        for _ in 0..self.rng.random_range(4..16) {
            (0..3).for_each(|_| self.place_stop());
            self.step()?;
            self.jump();
            (0..2).try_for_each(|_| self.block(1_100))?;
            (0..2).try_for_each(|_| self.step())?;
        }
        self.finish()
    }
}

#[test]
fn no_gang_gains_by_stops() {
    assert_nothing_found(FEW, 2, Search::run_stops);
}

#[test]
fn its_stops_often_trade_in_a_block_that_deleverages() {
    static BLOCKS: AtomicUsize = AtomicUsize::new(0);
    fn count(records: &mut [Record]) {
        let has_traded =
            records.iter().any(|it| matches!(it, Record::Fired(it) if it.0.result().0 > Size(0)));
        let deleverages = records.iter().any(|it| matches!(it, Record::Fill(it) if it.maker.order.is_none()));
        BLOCKS.fetch_add(usize::from(has_traded && deleverages), Relaxed);
    }
    (0..200).for_each(|seed| _ = Search { plant: count, ..Search::new(&FEW, seed) }.run_stops());
    assert!(BLOCKS.load(Relaxed) >= 10, "only {BLOCKS:?}");
}
