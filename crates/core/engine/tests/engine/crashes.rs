//! Liquidation and funding at a size at which their budgets bind.

use tidewater_engine::limits::*;
use tidewater_types::action::Operation;
use tidewater_types::balance::Cause;
use tidewater_types::block::Record;
use tidewater_types::risk::Control;
use tidewater_types::*;

use crate::desk::{A, B, Trader, changes};
use crate::venue::{DOLLAR, Venue, assert_conserved, audit, fills, order, restored};

const RICH: i128 = 1_000_000_000 * DOLLAR;

/// Opens accounts that are each long 9 lots of `market` on this deposit, against `shorts` rich ones.
fn lever_up(
    venue: &mut Venue,
    market: MarketId,
    dollars: i128,
    accounts: usize,
    shorts: usize,
) -> Vec<Trader> {
    let shorts: Vec<_> = (0..shorts).map(|_| venue.open(RICH)).collect();
    let longs: Vec<_> = (0..accounts).map(|_| venue.open(dollars * DOLLAR)).collect();
    longs.iter().zip(shorts.iter().cycle()).for_each(|(&long, &short)| venue.cross(market, long, short, 9));
    venue.engine.seal(Venue::SEAL, &mut |_, _| {});
    longs
}

#[test]
fn a_crash_of_40000_accounts_takes_few_bounded_blocks_and_conserves_money() {
    let mut venue = Venue::new();
    lever_up(&mut venue, A, 100, 40_000, 1000);
    assert_eq!(venue.open_interest(A), 360_000);
    venue.move_marks(&[(A, 5_000)]);
    let mut replica = restored(&venue.engine.snapshot());
    for block in 0.. {
        assert!(block < 30, "liquidation is slow");
        assert!(fills(&venue.seal()).len() <= MAX_LIQUIDATION_STEPS / 2);
        assert_eq!(replica.seal(Venue::SEAL, &mut |_, _| {}).header, venue.engine.header());
        if venue.open_interest(A) == 0 {
            break;
        }
    }
    assert_conserved(&venue.engine, venue.deposits);
    assert!(audit(&venue.engine).accounts.iter().all(|(balance, _)| balance.0 >= 0));
}

#[test]
fn a_busy_block_liquidates_less_and_the_worst_go_first() {
    let mut venue = Venue::new();
    lever_up(&mut venue, A, 110, 3_000, 1);
    let worst = lever_up(&mut venue, A, 100, 3_000, 1);
    let first = fills(&venue.move_marks(&[(A, 5_000)]));
    (0..40_000).for_each(|_| _ = venue.send(worst[0].0, Action::DeadMan { at: None }));
    let second = fills(&venue.seal());
    assert!((1..=MIN_LIQUIDATION_STEPS / 4).contains(&second.len()) && first.len() > 4 * second.len());
    assert!(first.iter().chain(&second).all(|fill| fill.taker.account >= worst[0].1));
}

#[test]
fn a_lone_bankrupt_among_600000_is_closed_at_once_whatever_else_moves() {
    let mut venue = Venue::new();
    ["B", "C"].into_iter().for_each(|symbol| venue.list(symbol));
    let (crashes, dips, quiet) = (A, B, MarketId(2));
    lever_up(&mut venue, crashes, 100, 300_000, 1000);
    // A dip of 11.5% passes the trigger of each of these, and leaves them sound.
    lever_up(&mut venue, dips, 150, 300_000, 1000);
    let lone = [dips, quiet].map(|market| (lever_up(&mut venue, market, 100, 1, 1)[0], market));
    venue.move_marks(&[(crashes, 5_000), (dips, 8_850), (quiet, 8_850)]);
    assert_eq!(lone.map(|(trader, market)| venue.lots(trader, market)), [0, 0]);
    assert_eq!(venue.open_interest(dips), 9 * 300_000);
}

#[test]
fn a_lone_bankrupt_that_waited_out_a_pause_is_not_behind_another_market_s_crash() {
    let mut venue = Venue::new();
    venue.list("B");
    lever_up(&mut venue, A, 100, 30_000, 100);
    let lone = lever_up(&mut venue, B, 100, 1, 1)[0];
    venue.operate(Operation::Control(Control::Reopen { in_ms: 5_000 }));
    venue.move_marks(&[(A, 5_000), (B, 8_850)]);
    (0..30).for_each(|_| drop(venue.seal()));
    assert_eq!(venue.engine.status().negative_equity, 30_001);
    venue.wait(5_000);
    venue.seal();
    assert_eq!(venue.lots(lone, B), 0);
    (0..20).for_each(|_| drop(venue.seal()));
    assert_eq!(venue.open_interest(A), 0);
}

#[test]
fn a_lone_bankrupt_is_not_behind_accounts_that_take_many_fills() {
    let mut venue = Venue::new();
    venue.list("B");
    for _ in 0..10 {
        let whale = venue.open(50_000 * DOLLAR);
        for _ in 0..MAX_MATCHES {
            let short = venue.open(RICH);
            venue.cross(A, whale, short, 1);
        }
    }
    let lone = lever_up(&mut venue, B, 100, 1, 1)[0];
    venue.move_marks(&[(A, 5_000), (B, 8_850)]);
    assert_eq!((venue.lots(lone, B), venue.open_interest(A)), (0, 6 * MAX_MATCHES as u64));
}

#[test]
fn accounts_that_cannot_be_closed_do_not_starve_the_rest() {
    let mut venue = Venue::new();
    venue.list("B");
    lever_up(&mut venue, A, 100, 10_000, 1);
    lever_up(&mut venue, B, 100, 10, 1);
    venue.operate(Operation::Halt { market: A });
    venue.move_marks(&[(A, 5_000), (B, 9_200)]);
    (0..10).for_each(|_| drop(venue.seal()));
    assert_eq!((venue.open_interest(B), venue.engine.status().negative_equity), (90, 10_000));
    // Those in B were below maintenance with no bid to sell to, and are now bankrupt.
    venue.move_marks(&[(B, 8_500)]);
    assert_eq!((venue.open_interest(A), venue.open_interest(B)), (90_000, 0));
}

#[test]
fn one_large_account_is_deleveraged_over_several_blocks() {
    let mut venue = Venue::new();
    let whale = venue.open(125_000 * DOLLAR);
    for _ in 0..10_000 {
        let short = venue.open(RICH);
        venue.cross(A, whale, short, 1);
        venue.send(whale.0, Action::Place(order(whale.1, Side::Sell, 1, 20_000)));
    }
    venue.seal();
    let blocks = [venue.move_marks(&[(A, 5_000)]), venue.seal(), venue.seal()];
    assert_eq!(
        blocks.map(|records| fills(&records).len()),
        [MAX_MATCHES, MAX_MATCHES, 10_000 - 2 * MAX_MATCHES]
    );
    assert!((0..100 * DOLLAR).contains(&venue.account(whale).balance.0));
    assert_conserved(&venue.engine, venue.deposits);
}

#[test]
fn funding_for_60000_accounts_is_spread_over_blocks_and_nobody_can_trade_out_of_it() {
    let mut venue = Venue::new();
    let longs = lever_up(&mut venue, A, 1_000, 60_000, 1);
    let (last, other) = (longs[59_999], longs[59_998]);
    venue.wait(3_600_000);
    venue.send(SenderId::ORACLE, Action::Prices(vec![(A, Price(10_000))]));
    let mut blocks: Vec<Vec<Record>> = vec![venue.seal()];
    let mut replica = restored(&venue.engine.snapshot());
    std::mem::swap(&mut replica, &mut venue.engine);
    venue.cross(A, other, last, 9);
    blocks.push(venue.seal());
    assert_conserved(&venue.engine, venue.deposits);
    blocks.extend((0..60).map(|_| venue.seal()));

    let mut paid = Vec::new();
    for records in &blocks {
        let before = paid.len();
        let payments = changes(records).filter(|change| matches!(change.cause, Cause::Funding { .. }));
        paid.extend(payments.map(|change| change.amount.0));
        assert!(paid.len() - before <= FUNDING_STEPS_PER_BLOCK + 2);
    }
    // One sample of 5 s is a rate of 17 billionths. On 900 that is 15.3 millionths.
    assert_eq!((paid[0], &paid[1..]), (918_000, &[-16; 60_000][..]));
    assert_conserved(&venue.engine, venue.deposits);
}

#[test]
fn an_owner_that_holds_both_sides_in_two_accounts_gains_nothing_from_a_jump() {
    for (mark, hedged_lots) in [(8_000, 100), (12_000, 100), (8_000, 50)] {
        let mut venue = Venue::new();
        let (long @ (owner, _), others) = (venue.open(1_020 * DOLLAR), [(); 4].map(|()| venue.open(RICH)));
        venue.operate(Operation::OpenAccount { owner, deposit: Money(1_020 * DOLLAR) });
        venue.seal();
        let (short, [ann, bob, cat, dan]) = ((owner, AccountId(5)), others);
        // The others' entry prices put one of them first in line for deleveraging, on either side.
        let trades = [(ann, bob, 100, 10_100), (cat, dan, 100, 9_900), (long, short, hedged_lots, 10_000)];
        for (buyer, seller, lots, cents) in trades.into_iter().chain([(long, bob, 100 - hedged_lots, 10_000)])
        {
            venue.send(seller.0, Action::Place(order(seller.1, Side::Sell, lots, cents)));
            venue.send(buyer.0, Action::Place(order(buyer.1, Side::Buy, lots, cents)));
            venue.seal();
        }
        for _ in 0..3 {
            venue.send(SenderId::ORACLE, Action::Prices(vec![(A, Price(mark))]));
            venue.wait(1_100);
            venue.seal();
        }
        let accounts = audit(&venue.engine).accounts;
        assert!(accounts[0].1.is_empty() && accounts[5].1.is_empty(), "{accounts:?}");
        let left = accounts[0].0.0 + accounts[5].0.0;
        // With half of it hedged, the other half has lost what it had: half of the long's deposit.
        let due = if hedged_lots == 100 { 2_040 } else { 1_530 } * DOLLAR;
        assert!((due - 10 * DOLLAR..due).contains(&left), "{left} is left at a mark of {mark}");
    }
}
