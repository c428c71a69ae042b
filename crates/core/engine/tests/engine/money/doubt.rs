//! Doubt holds money back where it must, and moves none. What is taken from anyone is a deficit at the marks.

use tidewater_types::action::Operation;
use tidewater_types::risk::Terms;
use tidewater_types::*;

use super::deficits::{LOTS, fund_pays, holds_back, set_up};
use super::terms;
use crate::desk::{A, B, Trader};
use crate::venue::{DOLLAR, Venue};

const C: MarketId = MarketId(2);

pub fn dollars<const N: usize>(venue: &Venue, traders: [Trader; N]) -> [i128; N] {
    traders.map(|it| venue.account(it).equity.0 / DOLLAR)
}

pub fn set_cover(venue: &mut Venue, market: MarketId, dollars: i128) {
    venue.operate(terms(market, Terms { cover: Some(Money(dollars * DOLLAR)), ..Terms::default() }));
}

#[test]
fn an_outsider_pays_only_the_deficit_when_the_bankrupt_s_counterparty_is_hedged() {
    let (mut venue, [short, long, bob, hal]) = set_up(2, [500_000, 500_000, 42_000, 42_000]);
    venue.trade(B, long, short, LOTS);
    venue.trade(A, hal, bob, LOTS);
    venue.trade(B, bob, hal, LOTS);
    venue.move_marks(&[(A, 8_425), (B, 8_000)]);
    assert_eq!((venue.lots(bob, A), venue.lots(bob, B), holds_back(&venue, A)), (0, 0, false));
    // Bob lacked 500, which the two share. A tick on each lot that made it up is 21 at most.
    let [short, hal] = dollars(&venue, [short, hal]);
    assert!((699_739..=699_750).contains(&short) && (84_239..=84_250).contains(&hal), "{short}, {hal}");
}

#[test]
fn a_solvent_account_keeps_nothing_that_it_was_given_for_its_profit_in_a_halted_market() {
    // The second is below maintenance margin. Each is left its equity at the marks, less the 8 that Dee lacks.
    for (stake, hedged, left) in [(42_000, LOTS, 41_994), (36_000, LOTS * 8 / 10, 13_983)] {
        let (mut venue, [ann, tom, wes, dee]) = set_up(3, [stake + 2, 200_000, 21_000, 3]);
        set_cover(&mut venue, B, 70_000);
        venue.trade(A, tom, ann, hedged);
        venue.trade(A, dee, tom, 1);
        venue.trade(B, ann, wes, LOTS);
        venue.trade(C, ann, tom, u32::from(hedged < LOTS));
        venue.operate(Operation::Halt { market: A });
        venue.move_marks(&[(A, 8_900), (B, 8_900), (C, 8_900)]);
        venue.operate(Operation::Resume { market: A });
        assert_eq!((fund_pays(&mut venue), dollars(&venue, [ann, wes])), (0, [left, 131_000]));
    }
}

#[test]
fn a_thin_market_does_not_make_a_small_account_hold_back_another() {
    let (mut venue, [hal, dee, tom]) = set_up(3, [50, 3, 1_000]);
    venue.trade(A, tom, hal, 10);
    venue.trade(A, dee, tom, 1);
    venue.trade(B, hal, tom, 10);
    venue.trade(C, hal, tom, 1);
    venue.operate(Operation::Halt { market: A });
    venue.move_marks(&[(A, 9_000), (B, 9_000), (C, 9_000)]);
    assert!(!holds_back(&venue, C));
}

#[test]
fn no_number_of_solvent_accounts_lets_a_halt_hold_back_other_markets() {
    let (mut venue, [dee, tom]) = set_up(2, [3, 1_000_000]);
    venue.trade(A, dee, tom, 1);
    for _ in 0..20 {
        let trader = venue.open(300 * DOLLAR);
        venue.trade(A, tom, trader, 100);
        venue.trade(B, trader, tom, 20);
    }
    venue.engine.halve_budgets(12);
    venue.operate(Operation::Halt { market: A });
    venue.move_marks(&[(A, 9_000), (B, 9_000)]);
    (0..100).for_each(|_| drop(venue.seal()));
    venue.move_marks(&[(A, 9_000), (B, 8_999)]);
    assert!(!holds_back(&venue, B));
}
