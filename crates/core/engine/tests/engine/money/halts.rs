//! What a halt lets a group of hedged accounts take from the fund.

use tidewater_types::Side::Buy;
use tidewater_types::action::Operation;
use tidewater_types::risk::Terms;
use tidewater_types::*;

use super::deficits::{LOTS, fund_pays, set_up};
use super::{RICH, terms};
use crate::desk::{A, B, Trader};
use crate::venue::{DOLLAR, Venue, audit, post_only};

/// The market in which outsiders trade.
const MAIN: MarketId = B;

/// As if outsiders had paid 70,000 of fees there.
fn cover_main(venue: &mut Venue) {
    venue.operate(terms(MAIN, Terms { cover: Some(Money(70_000 * DOLLAR)), ..Terms::default() }));
}

fn dollars(venue: &Venue, group: &[Trader]) -> i128 {
    group.iter().map(|&it| venue.account(it).equity.0).sum::<i128>() / DOLLAR
}

#[test]
fn a_gain_in_a_halt_does_not_make_an_account_look_safe_from_liquidation() {
    let (mut venue, [dee, hal, tom]) = set_up(2, [RICH / DOLLAR, 42_000, RICH / DOLLAR]);
    venue.trade(A, dee, hal, LOTS);
    venue.trade(MAIN, hal, tom, LOTS);
    venue.operate(Operation::Halt { market: A });
    let spare = |venue: &Venue| {
        let view = venue.account(hal);
        (view.equity.0 - view.maintenance_margin.0) / DOLLAR
    };
    assert_eq!(spare(&venue), 22_000);
    venue.move_marks(&[(A, 9_000)]);
    assert_eq!((dollars(&venue, &[hal]), spare(&venue)), (142_000, 22_000));
}

#[test]
fn a_market_that_only_drifted_pays_nothing_for_a_halted_one() {
    let (mut venue, [dee, hal, tom, maker]) = set_up(2, [21_000, 42_000, 22_000, RICH / DOLLAR]);
    cover_main(&mut venue);
    venue.trade(A, dee, hal, LOTS);
    venue.trade(MAIN, hal, tom, LOTS);
    venue.operate(Operation::Halt { market: A });
    venue.move_marks(&[(A, 9_000)]);
    for cents in (9_000..10_000).step_by(40).rev() {
        venue.run(maker.0, Action::CancelAll { account: None, market: None, agent: None });
        venue.run(
            maker.0,
            Action::Place(Order { market: MAIN, ..post_only(maker.1, Buy, 2 * LOTS, cents - 1) }),
        );
        venue.move_marks(&[(A, 9_000), (MAIN, cents)]);
    }
    venue.operate(Operation::Resume { market: A });
    let paid = fund_pays(&mut venue) / DOLLAR;
    assert!(paid <= 0, "a market that only drifted pays for a halted one: {paid}");
}

#[test]
fn pledges_take_at_most_a_quarter_of_the_fund() {
    let mut venue = Venue::new();
    venue.list("MAIN");
    let free =
        Terms { max_leverage: Some(50), maker_fee_ppm: Some(0), taker_fee_ppm: Some(0), ..Terms::default() };
    [A, MAIN].into_iter().for_each(|market| venue.operate(terms(market, free)));
    venue.fund_insurance(40_000 * DOLLAR);
    cover_main(&mut venue);
    for lots in [1_666, 1_400, 1_177, 990, 832] {
        let [dee, hal, tom] = [21, 42, 21].map(|dimes| venue.open(i128::from(lots) * dimes * DOLLAR / 10));
        venue.seal();
        venue.trade(A, dee, hal, lots);
        venue.trade(MAIN, hal, tom, lots);
        for cents in [9_000, 10_000] {
            venue.move_marks(&[(A, cents), (MAIN, cents)]);
            (0..10).for_each(|_| drop(venue.seal()));
        }
    }
    let paid = 40_000 - audit(&venue.engine).insurance.0 / DOLLAR;
    // With some slack: plain deficits of the same size stop at a little over 10,000.
    assert!(paid <= 11_500, "pledges take more than a quarter of the fund: {paid}");
}

#[test]
fn a_pledge_ends_with_the_loss_that_it_was_for() {
    let z = MarketId(2);
    let (mut venue, [dee, hal, zed, outsider]) = set_up(3, [21_000, 62_000, 21_000, 3_000_000]);
    cover_main(&mut venue);
    venue.trade(A, dee, hal, LOTS);
    venue.trade(z, hal, zed, LOTS);
    venue.trade(MAIN, hal, outsider, LOTS);
    venue.operate(Operation::Halt { market: A });
    venue.move_marks(&[(A, 9_000), (MAIN, 9_000)]);
    venue.move_marks(&[(A, 9_000), (MAIN, 10_000), (z, 9_000)]);
    venue.operate(Operation::Resume { market: A });
    fund_pays(&mut venue);
    let gain = dollars(&venue, &[dee, hal, zed]) - 104_000;
    assert!(gain <= 0, "a pledge outlives its loss: the group gains {gain}");
}
