//! What the index knows of each order, after the real engine has run it.

use tidewater_types::block::OrderRef;
use tidewater_types::label::Label;
use tidewater_types::orders::{Ladder, Placement, Predecessor, QuoteSlot};
use tidewater_types::query::past::*;
use tidewater_types::query::{Answer, Query};
use tidewater_types::stops::{Stop, Trigger};
use tidewater_types::venue::MarketSpec;
use tidewater_types::*;

use crate::venue::{ALICE, BOB, frequent};
use crate::world::{World, executor};

const MINE: AccountId = AccountId(0);
const RESTS: TimeInForce = TimeInForce::GoodTillCancelled;
const LAPSES: TimeInForce = TimeInForce::ImmediateOrCancel;

fn world() -> World {
    let mut world = World::with_venue(1, frequent());
    run(&mut world, SenderId::ORACLE, Action::Prices(vec![(MarketId(0), Price(1_000))]));
    world
}

fn run(world: &mut World, sender: SenderId, action: Action) -> Key {
    let key = world.submit(0, sender, action);
    world.run_ms(20);
    key
}

fn bid(price: u32, size: u32, time_in_force: TimeInForce) -> Order {
    Order {
        account: MINE,
        market: MarketId(0),
        side: Side::Buy,
        time_in_force,
        reduce_only: false,
        self_trade: Default::default(),
        price: Price(price),
        size: Size(size),
    }
}

/// Bob's.
fn trade(world: &mut World, side: Side, price: u32, size: u32) {
    run(world, BOB, Action::Place(Order { account: AccountId(1), side, ..bid(price, size, RESTS) }));
}

fn amend(old: Key, order: Order) -> Action {
    Placement { order, after: Some(Predecessor::Amend(old)), deadline: None }.into()
}

fn states(world: &mut World, which: Which) -> Vec<Row<OrderState>> {
    let query = PastQuery::OrderStates { account: MINE, which, span: Span::default() };
    match world.query(executor(0), ALICE, Query::Past(query)) {
        Answer::Past(PastAnswer::OrderStates(Page { rows, more: false, incomplete: false })) => rows,
        other => panic!("got {other:?}"),
    }
}

/// Its status, and how much is filled and unfilled.
fn state(world: &mut World, key: Key) -> (OrderStatus, u32, u32) {
    let rows = states(world, Which::Named(OrderRef { sender: ALICE, key }));
    let [Row { item, .. }] = rows[..] else { panic!("got {rows:?}") };
    (item.order.status, item.order.filled.0, item.unfilled.0)
}

#[test]
fn an_amendment_that_completes_its_order_at_once_is_filled() {
    for (how, offered, expected) in [
        (RESTS, 4, (OrderStatus::Filled, 4, 0)),
        (LAPSES, 4, (OrderStatus::Filled, 4, 0)),
        (LAPSES, 3, (OrderStatus::Lapsed, 3, 1)),
        (RESTS, 3, (OrderStatus::Open, 3, 1)),
    ] {
        let world = &mut world();
        // Six fill: one at once, two as it rests, and three after it has been amended.
        trade(world, Side::Sell, 990, 1);
        let old = run(world, ALICE, Action::Place(bid(990, 10, RESTS)));
        trade(world, Side::Sell, 990, 2);
        let old = run(world, ALICE, amend(old, bid(991, 10, RESTS)));
        trade(world, Side::Sell, 991, 3);
        trade(world, Side::Sell, 1_000, offered);
        // This one is amended while it is still queued.
        let old = world.submit(0, ALICE, amend(old, bid(992, 10, RESTS)));
        let new = run(world, ALICE, amend(old, bid(1_000, 10, how)));
        assert_eq!(state(world, new), expected);
    }
}

#[test]
fn an_amendment_of_a_quote_inherits_too() {
    let world = &mut world();
    let bids = vec![(Price(990), Size(10))];
    let ladder = Ladder { account: MINE, market: MarketId(0), bids, asks: Vec::new(), cancels_only: false };
    let quoted = run(world, ALICE, Action::Quote(Box::new(ladder)));
    trade(world, Side::Sell, 990, 6);
    let new =
        run(world, ALICE, amend(QuoteSlot { side: Side::Buy, number: 0 }.key(quoted), bid(990, 5, RESTS)));
    assert_eq!(state(world, new), (OrderStatus::Filled, 0, 0));
}

#[test]
fn an_amendment_that_moves_to_another_account_and_completes_is_filled() {
    let world = &mut world();
    let opening = action::Operation::OpenAccount { owner: ALICE, deposit: Money(1 << 50) };
    world.operate(opening);
    world.run_ms(20);
    let old = run(world, ALICE, Action::Place(Order { account: AccountId(2), ..bid(990, 10, RESTS) }));
    trade(world, Side::Sell, 990, 6);
    trade(world, Side::Sell, 1_000, 4);
    let new = run(world, ALICE, amend(old, bid(1_000, 10, RESTS)));
    assert_eq!(state(world, new), (OrderStatus::Filled, 4, 0));
}

#[test]
fn a_chain_of_reduce_only_amendments_inherits_its_fills_and_not_its_cuts() {
    for (size, expected) in [(4, (OrderStatus::Filled, 1, 0)), (5, (OrderStatus::Lapsed, 1, 1))] {
        let world = &mut world();
        trade(world, Side::Sell, 1_000, 9);
        run(world, ALICE, Action::Place(bid(1_000, 9, LAPSES)));
        let ask = |price, size, how| Order { side: Side::Sell, reduce_only: true, ..bid(price, size, how) };
        let old = run(world, ALICE, Action::Place(ask(1_010, 50, RESTS)));
        trade(world, Side::Buy, 1_010, 1);
        let old = run(world, ALICE, amend(old, ask(1_009, 50, RESTS)));
        trade(world, Side::Buy, 1_009, 2);
        trade(world, Side::Buy, 1_000, 1);
        let new = run(world, ALICE, amend(old, ask(1_000, size, LAPSES)));
        assert_eq!(state(world, new), expected);
        let inherited = states(world, Which::All).into_iter().map(|row| row.item.inherited.0);
        assert_eq!(Vec::from_iter(inherited), [0, 0, 1, 3]);
    }
}

#[test]
fn a_reduce_only_order_has_the_size_that_rests_and_the_time_of_its_last_change() {
    let world = &mut world();
    trade(world, Side::Sell, 1_000, 5);
    run(world, ALICE, Action::Place(bid(1_000, 5, LAPSES)));
    let ask = |price, size, how| Order { side: Side::Sell, ..bid(price, size, how) };
    let key = run(world, ALICE, Action::Place(Order { reduce_only: true, ..ask(1_010, 50, RESTS) }));
    assert_eq!(state(world, key), (OrderStatus::Open, 0, 5));
    trade(world, Side::Buy, 1_000, 3);
    run(world, ALICE, Action::Place(ask(1_000, 3, LAPSES)));
    assert_eq!(state(world, key), (OrderStatus::Open, 0, 2));
    trade(world, Side::Buy, 1_010, 2);
    assert_eq!(state(world, key), (OrderStatus::Filled, 2, 0));

    let fills = PastQuery::Fills { account: MINE, span: Span::default() };
    let Answer::Past(PastAnswer::Fills(fills)) = world.query(executor(0), ALICE, Query::Past(fills)) else {
        panic!()
    };
    let row = states(world, Which::All)[1];
    assert!(row.time < row.item.changed && row.item.changed == fills.rows[2].time);
}

#[test]
fn an_old_order_of_a_busy_account_is_on_the_first_page_by_its_name_or_label() {
    let (world, label) = (&mut world(), "mine".parse::<Label>().unwrap());
    let placement = Placement { order: bid(990, 1, LAPSES), after: None, deadline: None };
    let mut keys = Vec::new();
    for _ in 0..2 {
        keys.push(run(world, ALICE, placement.labelled(Some(label))));
        world.trade_ms(13_000, 1);
    }
    let found = states(world, Which::Labelled { sender: ALICE, label });
    assert_eq!(found.iter().map(|row| row.item.order.name.key).collect::<Vec<_>>(), keys);
    assert_eq!(state(world, keys[0]), (OrderStatus::Lapsed, 0, 1));
    assert_eq!(states(world, Which::Labelled { sender: BOB, label }), []);
    let bobs = world.place(0, BOB, Side::Sell);
    world.run_ms(20);
    assert_eq!(states(world, Which::Named(OrderRef { sender: BOB, key: bobs })), []);
}

#[test]
fn sums_of_a_stops_fills_stop_at_the_largest_size() {
    const PIECE: u32 = 2_200_000_000;
    let world = &mut world();
    let market = MarketSpec {
        symbol: "DUST".into(),
        tick_micros: 1,
        lot_micros: 1_000_000,
        min_size: Size(1),
        band_bps: 1_000,
        max_leverage: 10,
        maker_fee_ppm: 0,
        taker_fee_ppm: 0,
        price: Price(1_000),
    };
    world.operate(action::Operation::ListMarket(market));
    for owner in [ALICE, BOB] {
        world.operate(action::Operation::OpenAccount { owner, deposit: Money(5_000_000_000_000) });
    }
    let (market, mine) = (MarketId(1), AccountId(2));
    let order = |account, side, price, size, how| Order { account, market, side, ..bid(price, size, how) };
    run(world, SenderId::ORACLE, Action::Prices(vec![(market, Price(1_000))]));
    for _ in 0..3 {
        run(world, BOB, Action::Place(order(AccountId(3), Side::Sell, 1_000, PIECE, RESTS)));
        run(world, ALICE, Action::Place(order(mine, Side::Buy, 1_000, PIECE, LAPSES)));
    }
    let exit = |size| Order { reduce_only: true, ..order(mine, Side::Sell, 990, size, LAPSES) };
    let trigger = Trigger { whole_position: true, ..Trigger::stop(Price(998)) };
    let stop =
        run(world, ALICE, Stop::new(Order { time_in_force: TimeInForce::Market, ..exit(0) }, trigger).into());
    for _ in 0..2 {
        run(world, BOB, Action::Place(order(AccountId(3), Side::Buy, 997, PIECE, RESTS)));
        for _ in 0..100 {
            run(world, SenderId::ORACLE, Action::Prices(vec![(market, Price(998))]));
        }
    }
    run(world, ALICE, amend(stop, exit(PIECE)));
    let query = PastQuery::FullOrders { account: mine, which: Which::All, span: Span::default() };
    let answer = world.query(executor(0), ALICE, Query::Past(query));
    let Answer::Past(PastAnswer::FullOrders(page)) = answer else { panic!("got {answer:?}") };
    let filled = Vec::from_iter(page.rows.iter().map(|row| row.item.order.filled.0));
    assert_eq!(filled, [PIECE, PIECE, PIECE, u32::MAX, 0]);
    assert_eq!(page.rows[4].item.inherited, Size(u32::MAX));
}
