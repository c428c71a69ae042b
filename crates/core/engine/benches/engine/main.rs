//! Times the engine alone, on one thread:
//! `MIMALLOC_PURGE_DELAY=-1 cargo bench -p tidewater-engine [-- SCENARIO...]`. It needs 4 GB, and the
//! variable keeps that memory mapped.
//!
//! Figures include duplicate checks, margin, records, notices and both hashes, but not decoding.

mod load;
mod stops;

use std::hint::black_box;
use std::mem;
use std::time::{Duration, Instant};

use load::{BLOCK_MS, Load, MAKERS, MARK};
use rand::Rng;
use tidewater_engine::Engine;
use tidewater_engine::limits::{FAR_PRICE_WAIT_MS, MAX_OPEN_ORDERS};
use tidewater_types::block::Record;
use tidewater_types::query::{Answer, Query};
use tidewater_types::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Messages in a block at 1.5 million a second.
const FULL_BLOCK: usize = 1500 * BLOCK_MS as usize;
const QUIET: usize = 55_000;
const SKEW: f64 = 1.1;

/// The scenarios that need gigabytes.
const LARGE: [&str; 7] = ["shares", "sustained", "accounts", "hot", "deep", "many-sweeps", "snapshot"];
const SCENARIOS: [(&str, fn()); 16] = [
    ("burst", burst),
    ("sustained", || mix("sustained mix", QUIET, SKEW, 8000, 1000)),
    ("accounts", || mix("mix, 600,000 accounts", 595_000, SKEW, 8000, 300)),
    ("hot", || mix("mix, one hot market", QUIET, 6.0, 8000, 300)),
    ("deep", || mix("mix, a book of a million", QUIET, 6.0, 25_000, 300)),
    ("calm", calm),
    ("takes", takes),
    ("shares", shares),
    ("sweeps", sweeps),
    ("large-sweeps", large_sweeps),
    ("many-sweeps", || [0, 500].into_iter().for_each(many_sweeps)),
    ("crash", || [4_000, 40_000].into_iter().for_each(|it| crash(it, false))),
    ("isolated", || [4_000, 40_000].into_iter().for_each(|it| crash(it, true))),
    ("stops", stops::stops),
    ("snapshot", snapshot),
    ("queries", queries),
];

fn main() {
    let chosen: Vec<String> = std::env::args().skip(1).filter(|word| !word.starts_with('-')).collect();
    // The first touch of fresh memory can cost a virtual machine milliseconds, which is not the engine's doing.
    let is_large = chosen.is_empty() || chosen.iter().any(|word| LARGE.contains(&word.as_str()));
    drop(black_box((0..if is_large { 3000 } else { 600 }).map(|_| vec![1u8; 1 << 20]).collect::<Vec<_>>()));
    println!(
        "{:34}{:>11}{:>9}{:>9}{:>15}{:>14}",
        "", "count", "ns each", "in seal", "longest batch", "longest seal"
    );
    for (name, scenario) in SCENARIOS {
        if chosen.is_empty() || chosen.iter().any(|word| word == name) {
            scenario();
        }
    }
}

fn millis(time: Duration) -> String {
    format!("{:.3} ms", time.as_secs_f64() * 1e3)
}

/// Prints the engine's time in `work`, for each of the things that it counts, or else for each message.
fn measure(name: &str, load: &mut Load, work: impl FnOnce(&mut Load) -> Option<usize>) {
    load.timing = Default::default();
    let counted = work(load);
    let timing = mem::take(&mut load.timing);
    let count = counted.unwrap_or(timing.messages);
    let each = |time: Duration| time.as_nanos() / count as u128;
    let (batch, seal) = (millis(timing.longest_batch), millis(timing.longest_seal));
    let (all, sealing) = (each(timing.applying + timing.sealing), each(timing.sealing));
    println!("{name:34}{count:>11}{all:>9}{sealing:>9}{batch:>15}{seal:>14}");
}

fn messages(name: &str, load: &mut Load, blocks: usize, count: usize, message: impl FnMut(&mut Load)) {
    measure(name, load, |load| {
        load.run(blocks, count, message);
        None
    });
}

fn once<T>(name: &str, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    println!("{name:34}{:>20}", millis(start.elapsed()));
    result
}

/// Books as they stand after a second of trading.
fn warm(quiet: usize, skew: f64, each_maker: usize) -> Load {
    let mut load = Load::new(quiet, skew);
    load.rest(each_maker);
    load.run(70, FULL_BLOCK, Load::mixed);
    load
}

fn any_maker(load: &mut Load) -> usize {
    load.rng.random_range(0..MAKERS)
}

fn burst() {
    let mut load = warm(QUIET, SKEW, 8000);
    for _ in 0..3 {
        load.run(30, 1200, Load::mixed);
        messages("cancel burst", &mut load, 15, 20_000, |load| {
            let maker = any_maker(load);
            load.cancel(maker);
        });
        messages("quotes after it", &mut load, 200, 1500, |load| {
            let maker = any_maker(load);
            load.quote(maker, None);
        });
    }
}

fn mix(name: &str, quiet: usize, skew: f64, each_maker: usize, blocks: usize) {
    messages(name, &mut warm(quiet, skew, each_maker), blocks, FULL_BLOCK, Load::mixed);
}

fn calm() {
    let mut load = warm(QUIET, SKEW, 8000);
    messages("mix at 80,000 a second", &mut load, 1000, 1200, Load::mixed);
    measure("an empty block", &mut load, |load| {
        load.run(200, 0, Load::mixed);
        Some(200)
    });
}

fn count_records(load: &mut Load, is_counted: fn(&Record) -> bool) -> usize {
    load.block().records().flatten().filter(is_counted).count()
}

fn is_fill(record: &Record) -> bool {
    matches!(record, Record::Fill(_))
}

/// Seals blocks until every dead order is cleared, and counts the removals.
fn count_removals(load: &mut Load) -> usize {
    let block = || count_records(load, |record| matches!(record, Record::Removed { .. }));
    std::iter::repeat_with(block).take_while(|&removals| removals > 0).sum()
}

fn takes() {
    measure("takes, for each fill", &mut warm(QUIET, SKEW, 8000), |load| {
        let block = |_| {
            for _ in 0..1000 {
                let trader = load.rng.random_range(0..load.traders.len());
                let order = load.order(trader, TimeInForce::ImmediateOrCancel);
                load.send(load.traders[trader].sender, Action::Place(order));
            }
            count_records(load, is_fill)
        };
        Some((0..100).map(block).sum())
    });
}

/// Each row offers 1.5 million messages a second. The ledger sleeps at the first capacity, and at the last it refuses nearly all.
fn shares() {
    let rows = [
        ("mix, ledger asleep", QUIET, 2_000_000, Load::mixed as fn(&mut Load)),
        ("mix, a tenth refused", QUIET, 1_350_000, Load::mixed),
        ("quotes of 600,000, asleep", 595_000, 2_000_000, anyones_quote),
        ("quotes of 600,000, overloaded", 595_000, 1_350_000, anyones_quote),
        ("refusals", QUIET, 1_000, |load| {
            let maker = any_maker(load);
            load.quote(maker, None);
        }),
    ];
    for (name, quiet, per_second, message) in rows {
        let mut load = warm(quiet, SKEW, 8000);
        load.operate(action::Operation::SetCapacity { per_second });
        load.run(130, 0, message);
        load.attempt = Some(Default::default());
        load.run(40, FULL_BLOCK, message);
        messages(name, &mut load, 100, FULL_BLOCK, message);
    }
}

fn anyones_quote(load: &mut Load) {
    let trader = load.rng.random_range(0..load.traders.len());
    load.quote(trader, None);
}

fn sweeps() {
    let mut load = warm(QUIET, SKEW, 8000);
    let cancel_all = Action::CancelAll { account: None, market: None, agent: None };
    measure("cancel-all, for each order", &mut load, |load| {
        let sweep = |maker: usize| {
            load.send(load.traders[maker].sender, cancel_all.clone());
            count_removals(load)
        };
        Some((0..MAKERS / 2).map(sweep).sum())
    });
    measure("revocation, for each order", &mut load, |load| {
        let revoke = |maker: usize| {
            for (account, owner) in load.traders[maker].accounts.clone() {
                load.send(owner, Action::Revoke { account, agent: load.traders[maker].sender });
            }
            count_removals(load)
        };
        Some((MAKERS / 2..MAKERS - 1).map(revoke).sum())
    });
    let (busy, unused) = (load.traders[MAKERS - 1].sender, Some(MarketId(load::MARKETS - 1)));
    messages("cancel-all that finds nothing", &mut load, 20, 1500, |load| {
        load.send(busy, Action::CancelAll { account: None, market: unused, agent: None });
    });
}

/// Forty traders each cancel the most orders that they may have, which they placed side by side. Then so many
/// `takers` look for more than the books hold.
fn many_sweeps(takers: usize) {
    let mut load = warm(QUIET, SKEW, 8000);
    let traders = [(); 40].map(|()| load.add_trader(1, (0..30).map(MarketId).collect(), 1 << 60));
    load.block();
    load.run(200, MAX_OPEN_ORDERS as usize / 200, |load| traders.iter().for_each(|&it| load.quote(it, None)));
    for trader in traders {
        load.send(
            load.traders[trader].sender,
            Action::CancelAll { account: None, market: None, agent: None },
        );
    }
    for taker in MAKERS..MAKERS + takers {
        let order = Order { size: Size(1_000_000), ..load.order(taker, TimeInForce::FillOrKill) };
        load.send(load.traders[taker].sender, Action::Place(order));
    }
    measure(&format!("40 cancel-alls, {takers} takes, an order"), &mut load, |load| {
        Some(count_removals(load))
    });
}

/// One message that removes all of an agent's orders on one account, up to the most that it may have.
fn large_sweeps() {
    let mut load = warm(QUIET, SKEW, 8000);
    for orders in [1_000, 10_000, MAX_OPEN_ORDERS as usize] {
        for name in ["cancel-all", "revocation"] {
            let trader = load.add_trader(1, (0..30).map(MarketId).collect(), 1 << 60);
            load.block();
            load.run(10, orders / 10, |load| load.quote(trader, None));
            load.run(5, FULL_BLOCK, |load| {
                let maker = any_maker(load);
                load.cancel(maker);
                load.quote(maker, None);
            });
            let (agent, (account, owner)) = (load.traders[trader].sender, load.traders[trader].accounts[0]);
            match name {
                "cancel-all" => {
                    load.send(agent, Action::CancelAll { account: None, market: None, agent: None })
                }
                _ => load.send(owner, Action::Revoke { account, agent }),
            };
            measure(&format!("one {name}, for each order"), &mut load, |load| Some(count_removals(load)));
        }
    }
}

/// Accounts at 20 times leverage go under water, with an empty book and no insurance.
fn crash(accounts: usize, isolated: bool) {
    let mut load = Load::new(QUIET, SKEW);
    let value = i128::from(MARK) * 100 * 100;
    let traders: Vec<usize> =
        (0..2 * accounts).map(|_| load.add_trader(1, vec![MarketId(0)], value / 20)).collect();
    load.block();
    if isolated {
        for &trader in &traders {
            let Order { account, market, .. } = load.order(trader, TimeInForce::GoodTillCancelled);
            load.send(
                load.traders[trader].sender,
                margin::LeverageChoice { account, market, leverage: None, isolated }.into(),
            );
        }
        measure("a choice of leverage", &mut load, |load| Some(count_records(load, |_| true)));
    }
    for (&trader, side) in traders.iter().zip([Side::Buy, Side::Sell].into_iter().cycle()) {
        let order = Order {
            side,
            price: Price(MARK),
            size: Size(100),
            ..load.order(trader, TimeInForce::GoodTillCancelled)
        };
        load.send(load.traders[trader].sender, Action::Place(order));
    }
    measure("opening, for each fill", &mut load, |load| Some(count_records(load, is_fill)));
    // The next block still has work from so many fills at once.
    load.block();
    measure("crash, for each fill", &mut load, |load| {
        let (mut fills, latest) = (0, load.engine.header().time + 2 * FAR_PRICE_WAIT_MS);
        while fills == 0 {
            assert!(load.engine.header().time < latest, "the fall acts");
            load.timing = Default::default();
            load.set_marks(MARK * 8 / 10);
            fills = count_records(load, is_fill);
        }
        let rest = Vec::from_iter(
            std::iter::repeat_with(|| count_records(load, is_fill)).take_while(|&fills| fills > 0),
        );
        println!("{:34}{:>11}", "blocks until all are closed", 1 + rest.len());
        Some(fills + rest.iter().sum::<usize>())
    });
}

fn snapshot() {
    for (name, each_maker, blocks) in
        [("450,000 orders", 8000, 0), ("a million orders, 18M keys", 22_000, 800)]
    {
        let mut load = warm(QUIET, SKEW, each_maker);
        load.run(blocks, FULL_BLOCK, Load::mixed);
        println!("snapshot of {name}");
        drop(once("  the first pause", || load.engine.snapshot()));
        load.run(20, FULL_BLOCK, Load::mixed);
        let snapshot = once("  a later pause", || load.engine.snapshot());
        for _ in 0..3 {
            messages("  the next 1,500 messages", &mut load, 1, 1500, Load::mixed);
        }
        messages("  the next 10 full blocks", &mut load, 10, FULL_BLOCK, Load::mixed);
        // A buffer that grew meanwhile would be timed for its page faults.
        let mut bytes = black_box(vec![1; 640 << 20]);
        bytes.clear();
        once("  writing it, on another thread", || snapshot.write_to(&mut bytes))
            .expect("memory takes any write");
        once("  restoring it", || Engine::restore(&mut bytes.as_slice())).expect("the snapshot is sound");
        println!("{:34}{:>17} MB", "  its size", bytes.len() >> 20);
    }
}

fn queries() {
    let mut load = warm(QUIET, SKEW, 8000);
    let trader = load.add_trader(1, vec![MarketId(0), MarketId(1)], 1 << 60);
    load.block();
    load.run(5, 20_000, |load| load.quote(trader, None));
    let (account, sender) = (load.traders[trader].accounts[0].0, load.traders[trader].sender);
    let after = Some(block::OrderRef { sender, key: load.traders[trader].live[50_000] });
    for (name, query) in [
        ("query: markets", Query::Markets),
        ("query: a book", Query::Book { market: MarketId(0), depth: 100 }),
        ("query: an account", Query::Account { account: AccountId(0) }),
        ("query: a page of 100,000 orders", Query::OpenOrders { account, after }),
        ("query: audit", Query::Audit),
    ] {
        let answer = once(name, || load.engine.query(SenderId::OPERATOR, &query));
        assert!(!matches!(answer, None | Some(Answer::Error(_))));
    }
}
