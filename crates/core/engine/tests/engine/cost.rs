//! What messages cost, and how a take is cut when its holder cannot pay.

use tidewater_engine::limits::{STEPS_PER_SEAL, TIMER_STEPS_PER_BLOCK};
use tidewater_types::block::Record;
use tidewater_types::detail::Detail;
use tidewater_types::peer::Bill;
use tidewater_types::seal::Seal;
use tidewater_types::*;

use crate::venue::{Venue, order, post_only, restored};

const RICH: i128 = 1 << 50;

fn costs(records: &[Record]) -> Vec<u32> {
    let cost = |record: &Record| match *record {
        Record::Detail { detail: Detail::Cost(cost), .. } => Some(cost),
        _ => None,
    };
    records.iter().filter_map(cost).collect()
}

/// A book of so many asks of one lot, their maker, and two other traders.
fn book(asks: u32) -> (Venue, [(SenderId, AccountId); 3]) {
    let mut venue = Venue::new();
    let traders @ [(maker, account), ..] = [(); 3].map(|()| venue.open(RICH));
    venue.seal();
    (0..asks).for_each(|_| _ = venue.send(maker, Action::Place(post_only(account, Side::Sell, 1, 10_000))));
    assert_eq!(costs(&venue.seal()), []);
    (venue, traders)
}

fn take(venue: &mut Venue, (sender, account): (SenderId, AccountId), lots: u32) -> Key {
    let time_in_force = TimeInForce::FillOrKill;
    venue.send(sender, Action::Place(Order { time_in_force, ..order(account, Side::Buy, lots, 10_000) }))
}

#[test]
fn an_order_pays_for_what_it_meets_and_more_for_what_it_fills() {
    let (mut venue, [_, taker, _]) = book(1_000);
    for lots in [1_001, 4, 5, 100] {
        take(&mut venue, taker, lots);
    }
    assert_eq!(costs(&venue.seal()), [3_969, 9, 769]);
    let (holder, sender) = (HolderId(taker.0.0), taker.0);
    assert_eq!(
        venue.engine.take_bills(),
        [Bill { holder, sender, class: Class::Take, listed: 3, extra: 4_744 }]
    );
}

#[test]
fn neither_a_sweep_nor_its_dead_orders_cost_anything() {
    let (mut venue, [(maker, _), taker, _]) = book(10_000);
    for market in [None, Some(MarketId(0))] {
        venue.send(maker, Action::CancelAll { account: None, market, agent: None });
    }
    take(&mut venue, taker, 1);
    (0..3).for_each(|_| assert_eq!(costs(&venue.seal()), []));
    assert_eq!(venue.engine.extra_work_total(), 10_000);
}

/// So many makers have 200 asks each, and switches that fall due at the next seal. Also returns a taker.
fn switched_off(makers: usize) -> (Venue, (SenderId, AccountId)) {
    let (mut venue, [_, taker, _]) = book(0);
    let makers: Vec<_> = (0..makers).map(|_| venue.open(RICH)).collect();
    venue.seal();
    for (maker, account) in makers {
        (0..200)
            .for_each(|_| _ = venue.send(maker, Action::Place(post_only(account, Side::Sell, 1, 10_000))));
        venue.send(maker, Action::DeadMan { at: Some(venue.now + 10) });
    }
    venue.seal();
    venue.wait(20);
    (venue, taker)
}

#[test]
fn orders_that_a_timer_ends_cost_a_taker_nothing_in_that_seal() {
    let (mut venue, taker) = switched_off(40);
    take(&mut venue, taker, 1);
    assert_eq!(costs(&venue.seal()), []);
    // The take fires the timers that it meets, so only a seal without it shows that there were some.
    let (mut untaken, _) = switched_off(40);
    untaken.seal();
    assert!(untaken.engine.resting_orders() > 0);
}

#[test]
fn orders_that_a_timer_has_ended_cost_a_taker_nothing_while_they_wait_for_their_removal() {
    let (mut venue, taker) = switched_off(80);
    venue.seal();
    take(&mut venue, taker, 1);
    assert!(
        venue.engine.resting_orders() > 2 * TIMER_STEPS_PER_BLOCK,
        "some must outlast the next seal's turns"
    );
    assert_eq!(costs(&venue.seal()), []);
}

#[test]
fn searches_are_paid_for() {
    let (mut venue, [(maker, account), ..]) = book(10_240);
    venue.list("EBB");
    let agents = [(); 40].map(|()| venue.onboard());
    venue.seal();
    venue.send(maker, Action::CancelAll { account: None, market: Some(MarketId(1)), agent: None });
    assert_eq!(costs(&venue.seal()), [9]);
    for agent in agents {
        venue.send(maker, Action::Grant { account, agent, markets: Vec::new(), expires: None });
    }
    venue.seal();
    venue.send(maker, Action::Cancel { order: Key::new(venue.now, 1 << 40) });
    assert_eq!(costs(&venue.seal()), [9]);
}

/// The terms of a venue whose regions are near each other.
fn terms(capacity: u32) -> Seal {
    Seal { capacity: Some(capacity), outage_ms: 250, ..Venue::SEAL }
}

/// From now on the venue admits so much a second, and a holder that is alone may owe a tenth of that.
fn limit(venue: &mut Venue, capacity: u32) {
    for _ in 0..20 {
        venue.seal_on(terms(capacity));
        venue.wait(100);
    }
}

fn buy(venue: &mut Venue, (sender, account): (SenderId, AccountId), lots: u32, reduce_only: bool) -> Key {
    venue.send(sender, Action::Place(Order { reduce_only, ..order(account, Side::Buy, lots, 10_000) }))
}

fn filled(lots: u32) -> Effect {
    Effect::Placed { market: MarketId(0), filled: Size(lots), resting: Size(0) }
}

#[test]
fn a_take_is_cut_when_its_holders_share_is_spent_and_nobody_elses_is() {
    let (mut venue, [_, greedy, quiet]) = book(1_000);
    limit(&mut venue, 10_000);
    let keys = [buy(&mut venue, greedy, 500, false), buy(&mut venue, greedy, 500, false)];
    let (probe, quiets) = (take(&mut venue, greedy, 500), buy(&mut venue, quiet, 30, false));
    let records = venue.seal_on(terms(10_000));
    assert_eq!(costs(&records), [0, 1_009, 0, 1, 0, 1, 209]);
    assert_eq!(keys.map(|key| venue.effect(greedy.0, key)), [filled(130), filled(4)]);
    assert_eq!(venue.effect(greedy.0, probe), Effect::Rejected(Rejection::Overloaded));
    assert_eq!(venue.effect(quiet.0, quiets), filled(30));
    assert_eq!(venue.engine.resting_orders(), 1_000 - 164);
    let told = [(); 2].map(|()| venue.engine.take_cut_level_per_s());
    assert!(matches!(told, [Some(9_999..=10_000), None]), "{told:?}");

    // The debt outlasts a restore, and is paid off with time.
    venue.engine = restored(&venue.engine.snapshot());
    for (wait_ms, lots) in [(0, 4), (300, 100)] {
        venue.wait(wait_ms);
        let key = buy(&mut venue, greedy, 100, false);
        venue.seal_on(terms(10_000));
        assert_eq!(venue.effect(greedy.0, key), filled(lots));
    }
}

#[test]
fn an_idle_venue_cuts_nothing_within_half_its_capacity() {
    let (mut venue, [_, prober, _]) = book(4_000);
    for _ in 0..30 {
        venue.wait(100);
        (0..6).for_each(|_| _ = take(&mut venue, prober, 5_000));
        assert_eq!(costs(&venue.seal_on(terms(2_000_000))), [15_969; 6]);
    }
}

#[test]
fn a_thousand_holders_that_probe_at_once_cost_under_half_a_second_of_the_capacity() {
    let (mut venue, _) = book(4_000);
    let probers = Vec::from_iter((0..1_000).map(|_| venue.open(RICH)));
    limit(&mut venue, 2_000_000);
    probers.into_iter().for_each(|prober| _ = take(&mut venue, prober, 5_000));
    let costs = costs(&venue.seal_on(terms(2_000_000)));
    assert_eq!(costs.iter().filter(|&&cost| cost > 0).count(), 1_000);
    assert!(costs.iter().sum::<u32>() < 1_000_000);
}

/// So many holders that are each short of so many lots, and a book of single lots from which all can buy them back.
fn shorts(holders: u32, lots: u32) -> (Venue, Vec<(SenderId, AccountId)>) {
    let (mut venue, _) = book(0);
    let shorts = Vec::from_iter((0..holders).map(|_| venue.open(RICH)));
    let makers = Vec::from_iter((0..10).map(|_| venue.open(RICH)));
    venue.seal();
    for (&(sender, account), &(maker, makers)) in shorts.iter().zip(makers.iter().cycle()) {
        venue.send(maker, Action::Place(post_only(makers, Side::Buy, lots, 9_999)));
        venue.send(sender, Action::Place(order(account, Side::Sell, lots, 9_999)));
        (0..lots)
            .for_each(|_| _ = venue.send(maker, Action::Place(post_only(makers, Side::Sell, 1, 10_000))));
    }
    limit(&mut venue, 100_000);
    (venue, shorts)
}

#[test]
fn twenty_thousand_closing_orders_go_through_dust_uncut_at_list_price_and_in_their_order() {
    let (mut venue, shorts) = shorts(20_000, 20);
    let keys = Vec::from_iter(shorts.into_iter().map(|short| (short.0, buy(&mut venue, short, 20, true))));
    assert_eq!(costs(&venue.seal_on(terms(100_000))), []);
    let has_run = |&(sender, key): &(_, _)| matches!(venue.engine.fate(sender, key), Fate::Ran { .. });
    let (first, rest) = keys.split_at(STEPS_PER_SEAL as usize / (20 * 8 - 32));
    assert!(first.iter().all(has_run) && !rest.iter().any(has_run));

    venue.engine = restored(&venue.engine.snapshot());
    for _ in 0..2 {
        venue.wait(25);
        assert_eq!(costs(&venue.seal_on(terms(100_000))), []);
    }
    assert!(keys.into_iter().all(|(sender, key)| venue.effect(sender, key) == filled(20)));
}

#[test]
fn a_reduce_only_order_that_is_fill_or_kill_is_no_closing_order() {
    let (mut venue, shorts) = shorts(1, 4_000);
    let ((sender, account), time_in_force) = (shorts[0], TimeInForce::FillOrKill);
    let order = Order { time_in_force, reduce_only: true, ..order(account, Side::Buy, 4_000, 10_000) };
    let key = venue.send(sender, Action::Place(order));
    venue.seal_on(terms(100_000));
    assert_eq!(venue.effect(sender, key), Effect::Rejected(Rejection::Overloaded));
}

#[test]
fn closing_orders_that_open_interest_rejects_cannot_use_up_a_seals_steps() {
    let (mut venue, [_, (short, account), _]) = book(4_000);
    let (long, longs) = venue.open(41_000_000_000);
    venue.seal();
    venue.send(short, Action::Place(post_only(account, Side::Sell, 4_000, 9_999)));
    venue.send(long, Action::Place(order(longs, Side::Buy, 4_000, 9_999)));
    venue.seal();
    venue.operate(action::Operation::Halt { market: MarketId(0) });
    for _ in 0..10 {
        venue.wait(500);
        venue.send(SenderId::ORACLE, Action::Prices(vec![(MarketId(0), Price(8_900))]));
        venue.seal();
    }
    let (maker, makers) = venue.open(RICH);
    venue.operate(action::Operation::Resume { market: MarketId(0) });
    venue.seal();
    (0..4_000).for_each(|_| _ = venue.send(maker, Action::Place(post_only(makers, Side::Sell, 1, 9_000))));
    let close = Action::Place(Order { reduce_only: true, ..order(account, Side::Buy, 4_000, 9_000) });
    let keys = Vec::from_iter((0..1_000).map(|_| venue.send(short, close.clone())));
    venue.seal();
    assert!(
        keys.into_iter().all(|key| venue.effect(short, key) == Effect::Rejected(Rejection::OpenInterest))
    );
}
