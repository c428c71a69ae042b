//! What stops cost while they wait, and when one price fires them all.

use tidewater_types::block::Record;
use tidewater_types::stops::{Stop, Trigger};
use tidewater_types::*;

use crate::load::{Load, MAKERS, MARK};
use crate::{QUIET, SKEW, count_records, measure};

const STOPS: usize = 100_000;
const LOTS: u32 = 100;
const FALLEN: u32 = MARK - 500;

fn order(load: &mut Load, trader: usize, side: Side, price: u32, lots: u32) -> Order {
    let (market, price, size) = (MarketId(0), Price(price), Size(lots));
    Order { market, side, price, size, ..load.order(trader, TimeInForce::GoodTillCancelled) }
}

/// Its slippage is more than its account can afford, which is the slowest way to fire.
fn place_stop(load: &mut Load, trader: usize) {
    let order = Order {
        time_in_force: TimeInForce::Market,
        reduce_only: true,
        ..order(load, trader, Side::Sell, 1000, LOTS)
    };
    let trigger = Trigger::stop(Price(FALLEN + trader as u32 % 400));
    load.send(load.traders[trader].sender, Stop::new(order, trigger).into());
}

fn prices(name: &str, load: &mut Load) {
    measure(name, load, |load| {
        for block in 0..1000 {
            load.set_marks(MARK + block % 2);
            load.block();
        }
        None
    });
}

pub fn stops() {
    let mut load = Load::new(QUIET, SKEW);
    let deposit = i128::from(MARK) * i128::from(LOTS) * 100 / 20;
    let traders = Vec::from_iter((0..2 * STOPS).map(|_| load.add_trader(1, vec![MarketId(0)], deposit)));
    load.block();
    for (&trader, side) in traders.iter().zip([Side::Buy, Side::Sell].into_iter().cycle()) {
        let order = order(&mut load, trader, side, MARK, LOTS);
        load.send(load.traders[trader].sender, Action::Place(order));
    }
    load.run(100, 0, |_| {});
    prices("a block of prices, no stops", &mut load);
    measure("placing a stop", &mut load, |load| {
        traders.iter().step_by(2).for_each(|&trader| place_stop(load, trader));
        Some(count_records(load, |it| matches!(it, Record::Ran { effect: Effect::Done, .. })))
    });
    prices("a block of prices that fires none", &mut load);

    for bid in 0..STOPS {
        let order = order(&mut load, bid % MAKERS, Side::Buy, FALLEN - bid as u32 % 50, LOTS);
        load.send(load.traders[bid % MAKERS].sender, Action::Place(order));
    }
    load.block();
    load.set_marks(FALLEN);
    let first = load.engine.header().height.0;
    measure("firing a stop", &mut load, |load| {
        let fired = std::iter::repeat_with(|| count_records(load, |it| matches!(it, Record::Fired(_))));
        Some(fired.take_while(|&fired| fired > 0).sum())
    });
    println!("{:34}{:>11}", "  blocks until all have fired", load.engine.header().height.0 - first - 1);

    for stop in 0..MAKERS * 1000 {
        let order = Order { side: Side::Sell, ..load.order(stop % MAKERS, TimeInForce::ImmediateOrCancel) };
        load.send(
            load.traders[stop % MAKERS].sender,
            Stop::new(order, Trigger::stop(Price(1 + stop as u32))).into(),
        );
    }
    (0..MAKERS).for_each(|maker| _ = load.send(load.traders[maker].sender, cancel_all(Some(MarketId(0)))));
    load.run(200, 0, |_| {});
    measure("sweeping a stop", &mut load, |load| {
        (0..MAKERS).for_each(|maker| _ = load.send(load.traders[maker].sender, cancel_all(None)));
        Some(count_records(load, |it| matches!(it, Record::Removed { .. })))
    });
}

fn cancel_all(market: Option<MarketId>) -> Action {
    Action::CancelAll { account: None, market, agent: None }
}
