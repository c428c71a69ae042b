//! What messages cost, and the turns that costly takes get.

use tidewater_engine::limits::TIMER_STEPS_PER_BLOCK;
use tidewater_types::block::Record;
use tidewater_types::detail::Detail;
use tidewater_types::peer::Bill;
use tidewater_types::seal::Seal;
use tidewater_types::*;

use crate::venue::{Venue, order, post_only, restored};

const RICH: i128 = 1 << 50;
const CANNOT_FILL: Effect = Effect::Rejected(Rejection::CannotFill);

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

#[test]
fn costly_takes_delay_only_their_own_holder_and_are_rejected_after_a_second() {
    let (mut venue, [_, prober, quiet]) = book(258);
    let terms = Seal { capacity: Some(1_000_000), ..Venue::SEAL };
    let probes: Vec<Key> = (0..4_000).map(|_| take(&mut venue, prober, 2_000)).collect();
    let quiets = [(); 2].map(|()| take(&mut venue, quiet, 2_000));
    venue.wait(20);
    let records = venue.seal_on(terms);
    assert!(records.contains(&Record::Capacity { per_s: Some(1_000_000) }));
    // The capacity allows 60,000 in this block, and the other holder has its quantum of 15,000 on top.
    assert_eq!(costs(&records), [1_001; 62]);
    assert_eq!(quiets.map(|key| venue.effect(quiet.0, key)), [CANNOT_FILL; 2]);

    venue.engine = restored(&venue.engine.snapshot());
    venue.send(prober.0, Action::Cancel { order: probes[3_999] });
    for block in 1..=50 {
        assert!(
            matches!(venue.engine.fate(prober.0, probes[3_998]), Fate::Committed { .. }),
            "in block {block}"
        );
        venue.wait(20);
        venue.seal_on(terms);
    }
    assert_eq!(venue.effect(prober.0, probes[3_000]), CANNOT_FILL);
    assert_eq!(venue.effect(prober.0, probes[3_998]), Effect::Rejected(Rejection::Overloaded));
    assert_eq!(venue.effect(prober.0, probes[3_999]), Effect::Rejected(Rejection::CancelledFirst));
}
