//! A message that pays only its list price must read no more rows of a large venue than of a small one. Nor must a block.

use rand::prelude::*;
use rand_xoshiro::Xoshiro256PlusPlus;
use tidewater_types::action::Operation;
use tidewater_types::orders::Ladder;
use tidewater_types::risk::Control;
use tidewater_types::*;

use crate::store::READS;
use crate::venue::{DOLLAR, Venue, order, post_only};

const RICH: i128 = 1 << 50;
const ALL: Action = Action::CancelAll { account: None, market: None, agent: None };

type Round = Box<dyn FnMut(&mut Venue)>;

/// `set_up` makes a venue of some size, and a round of messages to repeat in one block. The first rounds may do more.
fn assert_bounded(set_up: impl Fn(&mut Venue, usize) -> Round) {
    let [small, large] = [10, 30].map(|size| {
        let mut venue = Venue::new();
        venue.list("OTHER");
        let mut round = set_up(&mut venue, size);
        (0..2).for_each(|_| round(&mut venue));
        READS.set(0);
        (0..4).for_each(|_| round(&mut venue));
        READS.get()
    });
    assert!(large <= small + 20, "{small} rows were read of the small venue, and {large} of the large");
}

fn bid(account: AccountId, size: u32) -> Action {
    Action::Place(post_only(account, Side::Buy, size, 9_900))
}

/// So many traders, each with three bids.
fn bidders(venue: &mut Venue, traders: usize) -> Vec<(SenderId, AccountId)> {
    let traders: Vec<_> = (0..traders).map(|_| venue.open(RICH)).collect();
    venue.seal();
    traders
        .iter()
        .cycle()
        .take(3 * traders.len())
        .for_each(|&(owner, account)| _ = venue.send(owner, bid(account, 1)));
    traders
}

/// An account on which so many agents have a bid each.
fn agents_bid(venue: &mut Venue, agents: usize) -> (SenderId, AccountId) {
    let (owner, account) = venue.open(RICH);
    let agents: Vec<_> = (0..agents).map(|_| venue.onboard()).collect();
    for &agent in &agents {
        venue.send(owner, Action::Grant { account, agent, markets: Vec::new(), expires: None });
    }
    venue.seal();
    agents.into_iter().for_each(|agent| _ = venue.send(agent, bid(account, 1)));
    (owner, account)
}

#[test]
fn an_order_that_keeps_its_place_at_the_front_of_a_long_queue() {
    assert_bounded(|venue, size| {
        let [(owner, account), (sweeper, other)] = [(); 2].map(|()| venue.open(RICH));
        venue.seal();
        let (mut old, mut lots) = (venue.send(owner, bid(account, 100)), 100);
        bidders(venue, size);
        (0..3).for_each(|_| _ = venue.send(sweeper, bid(other, 1)));
        venue.send(sweeper, ALL);
        Box::new(move |venue| {
            lots -= 1;
            old =
                venue.send(owner, Action::Replace { old, order: post_only(account, Side::Buy, lots, 9_900) });
            venue.send(owner, Action::Place(post_only(account, Side::Sell, 1, 9_900)));
        })
    });
}

#[test]
fn a_cancel_all_in_a_market_where_the_account_has_nothing() {
    assert_bounded(|venue, size| {
        let (owner, account) = agents_bid(venue, size);
        let action = Action::CancelAll { account: Some(account), market: Some(MarketId(1)), agent: None };
        Box::new(move |venue| _ = venue.send(owner, action.clone()))
    });
}

#[test]
fn a_cancel_all_again_and_an_order_that_lacks_margin() {
    assert_bounded(|venue, size| {
        let (owner, account) = agents_bid(venue, size);
        let action = Action::CancelAll { account: Some(account), market: Some(MarketId(0)), agent: None };
        Box::new(move |venue| {
            venue.send(owner, bid(account, 1));
            venue.send(owner, action.clone());
            venue.send(owner, bid(account, u32::MAX));
        })
    });
}

#[test]
fn two_cancel_alls_that_share_their_orders_by_turns() {
    assert_bounded(|venue, size| {
        let (owner, account) = agents_bid(venue, size);
        Box::new(move |venue| {
            for market in [None, Some(MarketId(0))] {
                venue.send(owner, bid(account, 1));
                venue.send(owner, Action::CancelAll { account: Some(account), market, agent: None });
            }
        })
    });
}

#[test]
fn an_order_that_fails_while_many_others_sweep() {
    assert_bounded(|venue, size| {
        let (owner, account) = venue.open(1);
        bidders(venue, size).into_iter().for_each(|(sender, _)| _ = venue.send(sender, ALL));
        Box::new(move |venue| _ = venue.send(owner, bid(account, 1)))
    });
}

#[test]
fn a_mass_quote_after_many_that_were_swept() {
    assert_bounded(|venue, size| {
        let (owner, account) = bidders(venue, 1)[0];
        let bids = vec![(Price(9_900), Size(1))];
        let ladder = Ladder { account, market: MarketId(0), bids, asks: Vec::new(), cancels_only: false };
        let round = move |venue: &mut Venue| {
            venue.send(owner, Action::Quote(ladder.clone().into()));
            venue.send(owner, ALL);
        };
        (0..size).for_each(|_| round(venue));
        Box::new(round)
    });
}

#[test]
fn a_change_of_rules() {
    assert_bounded(|venue, size| {
        bidders(venue, size);
        venue.seal();
        Box::new(|venue| venue.engine.adopt(seal::Rules::V5))
    });
}

/// The rows that a block reads on average, while a bankrupt account waits at the head of a chain of hedged ones, and a
/// crowd that can pay in cash holds its other side.
fn reads_in_a_halt(seed: u64, crowd: usize) -> usize {
    let rng = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
    let (mut venue, links) = (Venue::new(), rng.random_range(1..12));
    (1..=links + 1).for_each(|market| venue.list(&format!("M{market}")));
    let (rich, main) = (venue.open(RICH), MarketId(links + 1));
    let trade = |venue: &mut Venue, (owner, account), market, side: Side, lots| {
        venue.send(
            rich.0,
            Action::Place(Order { market, ..post_only(rich.1, side.opposite(), lots, 10_000) }),
        );
        venue.send(owner, Action::Place(Order { market, ..order(account, side, lots, 10_000) }));
        venue.seal();
    };
    let (first, lots) = (venue.open(11 * DOLLAR), rng.random_range(1..10));
    trade(&mut venue, first, MarketId(0), Side::Buy, 1);
    let chain = (0..links).map(|link| (21, MarketId(link), MarketId(link + 1), lots));
    for (order_group, short, long, lots) in
        chain.chain(std::iter::repeat_n((35, MarketId(0), main, 1), crowd))
    {
        let trader = venue.open(order_group * i128::from(lots) * DOLLAR);
        trade(&mut venue, trader, short, Side::Sell, lots);
        trade(&mut venue, trader, long, Side::Buy, lots);
    }
    let pauses = [Operation::Halt { market: MarketId(0) }, Operation::Control(Control::StopTrading)];
    venue.operate(pauses.into_iter().choose(rng).unwrap());
    let mut play = |blocks: u32| {
        READS.set(0);
        for block in 0..blocks {
            let prices = (0..=main.0).map(|market| (MarketId(market), Price(7_000 - block % 2)));
            venue.send(SenderId::ORACLE, Action::Prices(prices.collect()));
            venue.wait(100);
            venue.seal();
        }
        READS.get() / blocks as usize
    };
    play(200);
    play(50)
}

#[test]
fn a_block_in_a_long_halt() {
    for seed in 0..20 {
        let [small, large] = [40, 160].map(|crowd| reads_in_a_halt(seed, crowd));
        assert!(
            large <= small + small / 4,
            "seed {seed}: a block read {small} rows, and with a larger crowd {large}"
        );
    }
}
