//! Work that the engine neither charges for nor bounds, as `docs/known-issues.md` describes. Each test is expected to fail.
//!
//! Where nothing else shows the work, the bytes that it allocates do. So these tests have a program of their own.

#[expect(dead_code, reason = "the other tests use the rest")]
#[path = "engine/venue.rs"]
mod venue;

use tidewater_engine::limits::{MAX_STOPS_PER_POSITION, TIMER_STEPS_PER_BLOCK};
use tidewater_types::block::Record;
use tidewater_types::orders::{ClientSwitch, MAX_CLIENT_SWITCHES};
use tidewater_types::query::{Answer, Query};
use tidewater_types::stops::{Stop, Trigger};
use tidewater_types::*;
use venue::{DOLLAR, Venue, bytes, open_orders, order, post_only};

const RICH: i128 = 1_000_000_000 * DOLLAR;

struct Work {
    allocated_bytes: u64,
    /// In steps or rows.
    charged: u64,
}

impl Work {
    /// Either it takes at most twice the work of the `light` case, or it is charged more.
    fn assert_is_charged(&self, light: &Self, what: &str) {
        assert!(
            self.allocated_bytes <= 2 * light.allocated_bytes || self.charged > light.charged,
            "{what}: {} bytes instead of {}, for the same charge",
            self.allocated_bytes,
            light.allocated_bytes
        );
    }
}

fn work_of_query(venue: &Venue, asker: SenderId, query: &Query) -> Work {
    let answer = || assert!(!matches!(venue.engine.query(asker, query), None | Some(Answer::Error(_))));
    let allocated_bytes = allocation_counter::measure(answer).bytes_total;
    Work { allocated_bytes, charged: venue.engine.rows_to_read(asker, query) as u64 }
}

fn with_markets(markets: u16) -> Venue {
    let mut venue = Venue::new();
    (1..markets).for_each(|number| venue.list(&format!("M{number}")));
    venue.seal();
    venue
}

/// Of the seal at which a switch fires and removes nothing, since all of its sender's orders are stops that have fired.
fn work_of_a_switch(rounds_of_stops: usize) -> Work {
    let mut venue = Venue::new();
    let [(holder, long), (other, short)] = [(); 2].map(|()| venue.open(RICH));
    venue.seal();
    venue.send(other, Action::Place(post_only(short, Side::Sell, 10_000, 10_000)));
    venue.send(holder, Action::Place(order(long, Side::Buy, 10_000, 10_000)));
    venue.seal();
    let exit = Order { reduce_only: true, ..order(long, Side::Sell, 1, 10_900) };
    for mark in (10_001..).take(rounds_of_stops).map(Price) {
        for _ in 0..MAX_STOPS_PER_POSITION {
            venue.send(holder, Stop::new(exit, Trigger::take_profit(mark)).into());
        }
        venue.seal();
        venue.wait(10);
        venue.send(SenderId::ORACLE, Action::Prices(vec![(MarketId(0), mark)]));
        venue.seal();
    }
    venue.send(holder, Action::DeadMan { at: Some(venue.now + 1) });
    venue.seal();
    venue.wait(2);
    let before = venue.engine.extra_work_total();
    let allocated_bytes = allocation_counter::measure(|| drop(venue.seal())).bytes_total;
    assert_eq!(open_orders(&venue, long).len(), rounds_of_stops * MAX_STOPS_PER_POSITION);
    Work { allocated_bytes, charged: venue.engine.extra_work_total() - before }
}

#[test]
#[should_panic(expected = "the switch read every fired stop")]
fn known_issue_a_switch_does_not_read_the_fired_stops_that_it_spares() {
    work_of_a_switch(100).assert_is_charged(&work_of_a_switch(1), "the switch read every fired stop");
}

/// Each key has one order, whose removal shows that its turn has come.
#[test]
#[should_panic(expected = "one block disarmed 12800 switches")]
fn known_issue_each_of_a_keys_switches_counts_as_a_step() {
    let mut venue = Venue::new();
    let keys = [(); 200].map(|()| venue.open(RICH));
    venue.seal();
    let at = Some(venue.now + 100);
    for (sender, account) in keys {
        venue.send(sender, Action::Place(post_only(account, Side::Buy, 1, 9_900)));
        for client in 1..=MAX_CLIENT_SWITCHES as u32 {
            let key = venue.send(sender, ClientSwitch { client, at }.into());
            assert_eq!(venue.effect(sender, key), Effect::Done);
        }
    }
    venue.seal();
    venue.wait(101);
    let turns = venue.seal().iter().filter(|it| matches!(it, Record::Removed { .. })).count();
    let disarmed = turns * MAX_CLIENT_SWITCHES;
    assert!(
        disarmed <= TIMER_STEPS_PER_BLOCK + MAX_CLIENT_SWITCHES,
        "one block disarmed {disarmed} switches"
    );
}

/// Each leaves a row in the state until its key's deadline.
#[test]
#[should_panic(expected = "one block cleared 100% of them")]
fn known_issue_cancel_alls_that_expire_together_are_cleared_in_slices() {
    const MARKETS: u16 = 500;
    let mut venue = with_markets(MARKETS);
    let holders = [(); 100].map(|()| venue.open(RICH));
    venue.seal();
    for (sender, _) in holders {
        for market in (0..MARKETS).map(MarketId).map(Some) {
            venue.send(sender, Action::CancelAll { account: None, market, agent: None });
        }
    }
    venue.seal();
    venue.wait(Key::new(venue.now, 0).deadline() - venue.now);
    let [before, after_one, after_all] = [(0, 1), (1, 1), (0, 100)].map(|(wait_ms, blocks)| {
        venue.wait(wait_ms);
        (0..blocks).for_each(|_| drop(venue.seal()));
        bytes(&venue.engine.snapshot()).len()
    });
    assert!(before - after_all >= size_of::<Key>() * holders.len() * usize::from(MARKETS));
    let percent = (100.0 * (before - after_one) as f64 / (before - after_all) as f64).round();
    assert!(percent <= 50.0, "one block cleared {percent}% of them");
}

#[test]
#[should_panic(expected = "an empty page read what the agents had left")]
fn known_issue_a_page_of_orders_is_charged_for_the_agents_that_once_traded() {
    const MARKETS: u16 = 128;
    let [light, heavy] = [1, 20].map(|agents| {
        let mut venue = with_markets(MARKETS);
        let (owner, account) = venue.open(RICH);
        let agents = Vec::from_iter((0..agents).map(|_| venue.onboard()));
        venue.seal();
        // An account's first sender has all of its orders in one basket, which would leave only one row.
        let first = venue.send(owner, Action::Place(post_only(account, Side::Buy, 1, 9_900)));
        for agent in agents {
            venue.send(owner, Action::Grant { account, agent, markets: Vec::new(), expires: None });
            venue.seal();
            let bid = |market| Action::Place(Order { market, ..order(account, Side::Buy, 1, 9_900) });
            let keys = Vec::from_iter((0..MARKETS).map(|market| venue.send(agent, bid(MarketId(market)))));
            venue.seal();
            assert_eq!(open_orders(&venue, account).len(), 1 + keys.len());
            keys.into_iter().for_each(|order| _ = venue.send(agent, Action::Cancel { order }));
            venue.seal();
        }
        venue.send(owner, Action::Cancel { order: first });
        venue.seal();
        assert_eq!(open_orders(&venue, account), []);
        work_of_query(&venue, owner, &Query::OpenOrders { account, after: None })
    });
    heavy.assert_is_charged(&light, "an empty page read what the agents had left");
}

#[test]
#[should_panic(expected = "the list read the maker's orders")]
fn known_issue_a_list_of_accounts_is_charged_for_their_orders() {
    let [light, heavy] = [1, 128].map(|markets| {
        let mut venue = with_markets(markets);
        let (maker, account) = venue.open(RICH);
        venue.seal();
        for market in (0..markets).map(MarketId) {
            for (side, cents) in [(Side::Buy, 9_900), (Side::Sell, 10_100)] {
                venue.send(maker, Action::Place(Order { market, ..post_only(account, side, 1, cents) }));
            }
        }
        venue.seal();
        assert_eq!(open_orders(&venue, account).len(), 2 * usize::from(markets));
        work_of_query(&venue, maker, &Query::Accounts { after: None })
    });
    heavy.assert_is_charged(&light, "the list read the maker's orders");
}
