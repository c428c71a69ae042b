//! What the reference model is too small to reach: limits, long lists and the bounds on work.

use rand::prelude::*;
use rand_xoshiro::Xoshiro256PlusPlus;
use tidewater_engine::Engine;
use tidewater_engine::limits::*;
use tidewater_types::action::Operation;
use tidewater_types::block::{Record, Removal};
use tidewater_types::query::{Answer, Query};
use tidewater_types::risk::{Control, Terms};
use tidewater_types::seal::Seal;
use tidewater_types::venue::MarketSpec;
use tidewater_types::*;

use crate::admin::run;
use crate::venue::{DOLLAR, Venue, assert_conserved, audit, open_orders, order, restored};

const RICH: i128 = 1_000_000_000 * DOLLAR;

fn all_open_orders(venue: &Venue, account: AccountId) -> Vec<Key> {
    open_orders(venue, account).iter().map(|open| open.order.key).collect()
}

#[test]
fn orders_that_arrive_in_any_order_are_paged_by_key_and_all_swept() {
    let mut venue = Venue::new();
    venue.list("OTHER");
    let (sender, account) = venue.open(RICH);
    let mut entries: Vec<Entry> = (0..60_000)
        .map(|n| {
            let order =
                Order { market: MarketId((n % 2) as u16), ..order(account, Side::Buy, 1, 9000 + n % 700) };
            venue.entry(sender, Action::Place(order))
        })
        .collect();
    let mut keys: Vec<Key> = entries.iter().map(|entry| entry.key).collect();
    let mut sweep = entries.remove(40_000);
    sweep.action = Action::CancelAll { account: None, market: None, agent: None };
    keys.remove(40_000);
    entries.shuffle(&mut Xoshiro256PlusPlus::seed_from_u64(1));
    entries.into_iter().for_each(|entry| _ = venue.commit(entry));
    venue.seal();
    assert_eq!(all_open_orders(&venue, account), keys);

    for order in keys.extract_if(.., |key| key.as_u128() % 3 == 0) {
        venue.send(sender, Action::Cancel { order });
    }
    assert_eq!(all_open_orders(&venue, account), keys);
    let key = venue.commit(sweep);
    assert_eq!(venue.effect(sender, key), Effect::Swept { orders: keys.len() as u32 });
    assert_eq!(all_open_orders(&venue, account), []);
}

#[test]
fn an_account_rests_a_bounded_number_of_orders_and_one_order_meets_a_bounded_number() {
    let mut venue = Venue::new();
    let ((maker, bids), (taker, sells)) = (venue.open(RICH), venue.open(RICH));
    let keys: Vec<Key> = (0..=MAX_OPEN_ORDERS)
        .map(|_| venue.send(maker, Action::Place(order(bids, Side::Buy, 1, 10_000))))
        .collect();
    let sweep = venue.send(taker, Action::Place(order(sells, Side::Sell, 10_000, 10_000)));
    venue.engine.seal(Seal::default(), &mut |_, _| {});
    assert_eq!(
        venue.effect(maker, keys[keys.len() - 2]),
        Effect::Placed { market: MarketId(0), filled: Size(0), resting: Size(1) }
    );
    assert_eq!(venue.effect(maker, keys[keys.len() - 1]), Effect::Rejected(Rejection::TooManyOrders));
    assert_eq!(
        venue.effect(taker, sweep),
        Effect::Placed { market: MarketId(0), filled: Size(MAX_MATCHES as u32), resting: Size(0) }
    );
}

#[test]
fn a_sender_rests_a_bounded_number_of_orders_over_all_its_accounts() {
    let mut venue = Venue::new();
    let (agent, owners) = (venue.onboard(), [venue.open(RICH), venue.open(RICH)]);
    for (owner, account) in owners {
        venue.send(owner, Action::Grant { account, agent, markets: Vec::new(), expires: None });
    }
    venue.seal();
    let bid = |n: u32| Action::Place(order(owners[n as usize % 2].1, Side::Buy, 1, 9_000));
    let keys: Vec<Key> = (0..=MAX_OPEN_ORDERS).map(|n| venue.send(agent, bid(n))).collect();
    let own = venue.send(owners[0].0, bid(0));
    venue.seal();
    assert_eq!(venue.effect(agent, keys[keys.len() - 1]), Effect::Rejected(Rejection::TooManyOrders));
    assert!(matches!(venue.effect(owners[0].0, own), Effect::Placed { .. }));
    venue.send(agent, Action::Cancel { order: keys[0] });
    let again = venue.send(agent, bid(1));
    venue.seal();
    assert!(matches!(venue.effect(agent, again), Effect::Placed { .. }));
}

#[test]
fn switches_and_grants_that_end_together_are_spread_over_blocks() {
    for cause in [Removal::DeadMan, Removal::GrantExpired] {
        let mut venue = Venue::new();
        let ((owner, account), at) = (venue.open(RICH), Some(venue.now + 1000));
        let agents: Vec<_> = (0..3 * TIMER_STEPS_PER_BLOCK / 2).map(|_| venue.onboard()).collect();
        for &agent in &agents {
            let [dead_man, expires] = if cause == Removal::DeadMan { [at, None] } else { [None, at] };
            venue.send(owner, Action::Grant { account, agent, markets: Vec::new(), expires });
            venue.send(agent, Action::DeadMan { at: dead_man });
        }
        venue.seal();
        agents
            .iter()
            .for_each(|&agent| _ = venue.send(agent, Action::Place(order(account, Side::Buy, 1, 9_000))));
        venue.seal();
        venue.wait(1001);
        for _ in 0..3 {
            let is_removal =
                |record: &Record| matches!(record, Record::Removed { cause: its, .. } if *its == cause);
            assert_eq!(venue.seal().into_iter().filter(is_removal).count(), TIMER_STEPS_PER_BLOCK / 2);
        }
        assert_eq!(all_open_orders(&venue, account), []);
    }
}

/// Each of 800 accounts quotes once in every market, and takes its quotes away again.
#[test]
fn rows_that_outlast_their_orders_are_bounded_and_dropping_them_changes_nothing() {
    let mut venue = Venue::new();
    (1..MAX_MARKETS).for_each(|market| venue.list(&format!("M{market}")));
    let traders: Vec<_> = (0..800).map(|_| venue.open(RICH)).collect();
    venue.seal();
    let quote = |venue: &mut Venue, (sender, account), side| {
        for market in (0..MAX_MARKETS as u16).map(MarketId) {
            venue.send(sender, Action::Place(Order { market, ..order(account, side, 1, 10_000) }));
        }
        venue.engine.seal(Seal::default(), &mut |_, _| {});
    };
    // These end with a position and an order in each market, which must all stay.
    for (trader, side) in [(0, Side::Sell), (1, Side::Buy), (0, Side::Buy), (0, Side::Buy), (1, Side::Buy)] {
        quote(&mut venue, traders[trader], side);
    }
    for &trader in traders[2..].iter().chain(&traders[2..20]) {
        quote(&mut venue, trader, Side::Buy);
        let margin = initial_margin(&venue.engine, trader.1);
        assert_eq!(margin, MAX_MARKETS as i128 * 10 * DOLLAR);
        let key = venue.send(trader.0, Action::CancelAll { account: None, market: None, agent: None });
        assert_eq!(venue.effect(trader.0, key), Effect::Swept { orders: MAX_MARKETS as u32 });
    }
    assert!(
        venue.engine.derived_rows().iter().all(|&rows| rows < 540_000),
        "{:?}",
        venue.engine.derived_rows()
    );
    assert_eq!(all_open_orders(&venue, traders[0].1).len(), 2 * MAX_MARKETS);
    assert_eq!(audit(&venue.engine).accounts[1].1.len(), MAX_MARKETS);
    venue.seal();
    assert_eq!(restored(&venue.engine.snapshot()).header(), venue.engine.header());
}

/// Tests are built with overflow checks, so reaching the end is part of the proof.
#[test]
fn the_largest_positions_in_every_market_survive_the_largest_moves() {
    let mut venue = Venue::new();
    let markets: Vec<MarketId> = (1..MAX_MARKETS as u16).map(MarketId).collect();
    for market in markets.iter().chain([&MarketId(u16::MAX)]) {
        venue.list_with(MarketSpec {
            symbol: format!("M{market}"),
            tick_micros: 1 << 16,
            lot_micros: 1_000_000,
            min_size: Size(1),
            band_bps: MAX_BAND_BPS,
            max_leverage: MAX_LEVERAGE,
            maker_fee_ppm: MAX_FEE_PPM,
            taker_fee_ppm: MAX_FEE_PPM,
            price: Price(1),
        });
        let terms = Terms { max_open_interest: Some(Money(MAX_DEPOSITS)), ..Terms::default() };
        venue.operate(Operation::Control(Control::SetTerms { market: *market, terms }));
    }
    let ((maker, short), (taker, long)) = (venue.open(1 << 70), venue.open(MAX_DEPOSITS - (1 << 70)));
    for &market in &markets {
        for _ in 0..=MAX_POSITION_LOTS / u64::from(u32::MAX) {
            for (sender, account, side) in [(maker, short, Side::Sell), (taker, long, Side::Buy)] {
                venue.send(sender, Action::Place(Order { market, ..order(account, side, u32::MAX, 1) }));
            }
        }
    }
    venue.seal();
    assert_eq!(audit(&venue.engine).markets.len(), MAX_MARKETS);
    assert_eq!(
        venue.open_interest(MarketId(1)),
        MAX_POSITION_LOTS / u64::from(u32::MAX) * u64::from(u32::MAX)
    );
    for price in [u32::MAX, 1, u32::MAX] {
        venue.wait(FUNDING_INTERVAL_MS);
        let prices: Vec<_> = markets.iter().map(|&market| (market, price)).collect();
        // The first ends the markets' staleness, and the last comes after liquidation's pause.
        (0..3).for_each(|_| drop(venue.move_marks(&prices)));
        assert_conserved(&venue.engine, venue.deposits);
    }
    assert_eq!(venue.open_interest(MarketId(1)), 0);
}

#[test]
fn an_agent_sees_its_own_grant_however_many_come_before_it() {
    let mut venue = Venue::new();
    let (owner, account) = venue.open(RICH);
    let agents: Vec<_> = (0..PAGE + 2).map(|_| venue.onboard()).collect();
    for &agent in &agents {
        venue.send(owner, Action::Grant { account, agent, markets: Vec::new(), expires: None });
    }
    venue.seal();
    let shown = |asker| match venue.engine.query(asker, &Query::Account { account }) {
        Some(Answer::Account(view)) => Vec::from_iter(view.grants.iter().map(|grant| grant.agent)),
        other => panic!("{other:?}"),
    };
    assert_eq!(shown(owner), agents[..PAGE]);
    assert_eq!(shown(agents[PAGE - 1]), agents[..PAGE]);
    assert_eq!(shown(agents[PAGE + 1]), [&agents[..PAGE], &agents[PAGE + 1..]].concat());
}

fn initial_margin(engine: &Engine, account: AccountId) -> i128 {
    let Some(Answer::Account(view)) = engine.query(SenderId::OPERATOR, &Query::Account { account }) else {
        panic!()
    };
    view.initial_margin.0
}

/// The engine tidies up after a cancel only later, and after the first few hundred at once.
#[test]
fn cancels_free_their_margin_at_once_and_leave_the_queue_in_order() {
    for cancelled in [100, 900] {
        let mut venue = Venue::new();
        // Margin for 1,000 lots, and for the fee on as many.
        let ((maker, bids), (taker, sells)) = (venue.open(10_050 * DOLLAR), venue.open(RICH));
        let bid = |lots| Action::Place(order(bids, Side::Buy, lots, 10_000));
        let mut keys: Vec<Key> = (0..1000).map(|_| venue.send(maker, bid(1))).collect();
        venue.seal();
        keys.shuffle(&mut Xoshiro256PlusPlus::seed_from_u64(1));
        keys.drain(..cancelled).for_each(|order| _ = venue.send(maker, Action::Cancel { order }));
        keys.sort();
        venue.seal();
        for engine in [&restored(&venue.engine.snapshot()), &venue.engine] {
            assert_eq!(initial_margin(engine, bids), keys.len() as i128 * 10 * DOLLAR);
        }
        assert_eq!(all_open_orders(&venue, bids), keys);

        keys.push(venue.send(maker, bid(cancelled as u32)));
        let too_much = venue.send(maker, bid(6));
        venue.send(taker, Action::Place(order(sells, Side::Sell, 1000, 10_000)));
        let filled = venue.seal().into_iter().filter_map(|record| match record {
            Record::Fill(fill) => Some(fill.maker.order?.key),
            _ => None,
        });
        assert_eq!(filled.collect::<Vec<_>>(), keys);
        assert_eq!(venue.effect(maker, too_much), Effect::Rejected(Rejection::Margin));
    }
}

#[test]
fn more_accounts_buy_an_owner_no_more_grants() {
    let mut venue = Venue::new();
    let [(owner, _), (other, others)] = [(); 2].map(|()| venue.open(0));
    let agents: Vec<SenderId> = (0..=MAX_GRANTS_PER_OWNER / 50).map(|_| venue.onboard()).collect();
    venue.seal();
    (0..50).for_each(|_| _ = venue.send(owner, Action::AddAccount));
    venue.seal();
    let grant = |account, agent| Action::Grant { account, agent, markets: Vec::new(), expires: None };
    let (&last, agents) = agents.split_last().unwrap();
    for account in (2..52).map(AccountId) {
        agents.iter().for_each(|&agent| _ = venue.send(owner, grant(account, agent)));
    }
    venue.seal();
    venue.engine = restored(&venue.engine.snapshot());
    let account = AccountId(2);
    assert_eq!(run(&mut venue, owner, grant(account, last)), Effect::Rejected(Rejection::OutOfRange));
    assert_eq!(run(&mut venue, owner, grant(account, agents[0])), Effect::Done);
    assert_eq!(run(&mut venue, other, grant(others, last)), Effect::Done);
    run(&mut venue, owner, Action::Revoke { account: AccountId(3), agent: agents[0] });
    assert_eq!(run(&mut venue, owner, grant(account, last)), Effect::Done);
}

/// A holder of weight 100 may have ten times as many.
#[test]
#[should_panic(expected = "10000 stops were removed at once")]
fn known_issue_a_large_sweep_removes_its_stops_in_slices() {
    use tidewater_types::stops::{Stop, Trigger, TriggerKind};

    let mut venue = Venue::new();
    (1..500).for_each(|number| venue.list(&format!("M{number}")));
    let (owner, account) = (SenderId(2), AccountId(0));
    venue.operate(Operation::Onboard { public_key: crate::venue::public_key(owner.0), weight: 10 });
    venue.operate(Operation::OpenAccount { owner, deposit: Money(RICH) });
    venue.seal();
    let trigger = Trigger {
        kind: TriggerKind::Stop,
        price: Price(10_500),
        entry: None,
        pair: None,
        whole_position: false,
    };
    for market in (0..500).cycle().take(10_000).map(MarketId) {
        venue
            .send(owner, Stop::new(Order { market, ..order(account, Side::Buy, 1, 10_500) }, trigger).into());
    }
    venue.seal();
    venue.send(owner, Action::CancelAll { account: None, market: None, agent: None });
    let removed = venue.seal().iter().filter(|it| matches!(it, Record::Removed { .. })).count();
    assert!(removed <= CLEARED_PER_BLOCK, "{removed} stops were removed at once");
}
