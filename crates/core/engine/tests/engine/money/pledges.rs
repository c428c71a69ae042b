//! A deficit that waits in a halted market is pledged, so that the other markets go on as if it had been made up.

use tidewater_types::Side::{Buy, Sell};
use tidewater_types::action::Operation;
use tidewater_types::seal::Rules;
use tidewater_types::*;

use super::deficits::{FUND, fund_pays, holds_back, place, set_up};
use super::doubt::{dollars, set_cover};
use crate::desk::{A, B, Trader};
use crate::venue::{DOLLAR, Venue, audit, restored};

/// Ann lacks 28 in a halted market with this cover. Tom is her other side, and has lost as much to Wes as he won there.
fn small_chain(cover: i128) -> (Venue, [Trader; 4]) {
    let (mut venue, traders @ [ann, tom, wes, _]) = set_up(Rules::CURRENT, 2, [2, 4, 2, 100]);
    set_cover(&mut venue, A, cover);
    venue.trade(A, ann, tom, 1);
    venue.trade(B, tom, wes, 1);
    venue.operate(Operation::Halt { market: A });
    venue.move_marks(&[(A, 7_000), (B, 7_000)]);
    (venue, traders)
}

/// By the cover, and by accounts.
fn pledged(venue: &Venue) -> [i128; 2] {
    [false, true].map(|is_account| {
        let pledges = venue.engine.pledges().filter(|(it, _)| it.backer.is_some() == is_account);
        pledges.map(|(_, amount)| amount).sum::<i128>() / DOLLAR
    })
}

#[test]
fn a_halt_holds_back_no_open_market_that_has_no_cover() {
    let (mut venue, [_, _, wes, newcomer]) = small_chain(0);
    assert!(!holds_back(&venue, B));
    place(&mut venue, newcomer, B, Sell, 1, 7_000);
    place(&mut venue, wes, B, Buy, 1, 7_000);
    assert_eq!(venue.lots(newcomer, B), -1);
}

#[test]
fn the_cover_pledges_first_and_a_winner_the_rest() {
    for (cover, equities, lots) in [(30, [-28, 4, 32], 1), (25, [-28, 4, 32], 1), (10, [-28, 18, 18], 0)] {
        let (mut venue, [ann, tom, wes, _]) = small_chain(cover);
        venue.engine = restored(&venue.engine.snapshot());
        assert_eq!(pledged(&venue), [cover.min(28), 28 - cover.min(28)]);
        assert_eq!((dollars(&venue, [ann, tom, wes]), venue.lots(tom, B)), (equities, lots));
        assert_eq!((audit(&venue.engine).insurance.0, venue.engine.status().negative_equity), (FUND, 1));
        venue.operate(Operation::Resume { market: A });
        assert_eq!(fund_pays(&mut venue), cover.min(28) * DOLLAR);
        assert_eq!((pledged(&venue), dollars(&venue, [ann]), venue.lots(ann, A)), ([0, 0], [0], 0));
    }
}

#[test]
fn a_pledge_is_given_back_as_its_debtor_recovers() {
    let (mut venue, [ann, tom, ..]) = small_chain(25);
    venue.operate(Operation::Deposit { account: ann.1, amount: Money(2 * DOLLAR) });
    venue.seal();
    assert_eq!(pledged(&venue), [25, 1]);
    venue.move_marks(&[(A, 7_100), (B, 7_000)]);
    assert_eq!(pledged(&venue), [25, 0]);
    venue.move_marks(&[(A, 10_000), (B, 10_000)]);
    venue.operate(Operation::Resume { market: A });
    assert_eq!((fund_pays(&mut venue), venue.risk(A).cover.0), (0, 25 * DOLLAR));
    assert_eq!((dollars(&venue, [ann, tom]), venue.lots(ann, A)), ([4, 4], 1));
}

#[test]
fn a_small_deficit_gets_no_hedged_account_liquidated_on_the_book() {
    let (mut venue, [ann, tom, dee]) = set_up(Rules::CURRENT, 2, [4_200, 100_000, 3]);
    venue.trade(A, tom, ann, 1_000);
    venue.trade(A, dee, tom, 1);
    venue.trade(B, ann, tom, 1_000);
    place(&mut venue, tom, B, Buy, 1_000, 9_000);
    venue.operate(Operation::Halt { market: A });
    venue.move_marks(&[(A, 9_000), (B, 9_000)]);
    assert_eq!((venue.lots(ann, B), pledged(&venue), holds_back(&venue, B)), (1_000, [0, 7], false));
}

#[test]
fn nobody_joins_a_market_whose_pledges_still_wait() {
    let (mut venue, [_, tom, _, newcomer]) = small_chain(25);
    venue.operate(Operation::Resume { market: A });
    venue.operate(Operation::Deposit { account: tom.1, amount: Money(100 * DOLLAR) });
    place(&mut venue, newcomer, A, Sell, 1, 7_000);
    assert_eq!(place(&mut venue, tom, A, Buy, 1, 7_000), Effect::Rejected(Rejection::OpenInterest));
}

/// Debtors take turns to give back what they can spare, and here a block has time for one.
#[test]
fn a_debtor_cannot_spend_a_pledge_that_it_has_yet_to_give_back() {
    let (mut venue, [ann, bob, tom, wes]) = set_up(Rules::CURRENT, 2, [2, 2, 8, 4]);
    [ann, bob].into_iter().for_each(|debtor| venue.trade(A, debtor, tom, 1));
    venue.trade(B, tom, wes, 2);
    venue.operate(Operation::Halt { market: A });
    venue.move_marks(&[(A, 7_000), (B, 7_000)]);
    venue.engine.halve_budgets(12);
    venue.operate(Operation::Deposit { account: bob.1, amount: Money(20 * DOLLAR) });
    let withdraw = Action::Withdraw { account: bob.1, amount: Money(DOLLAR) };
    assert_eq!((venue.run(bob.0, withdraw), pledged(&venue)), (Effect::Rejected(Rejection::Margin), [0, 56]));
}

/// A search has 64 steps here. With its real budget this takes tens of thousands of bankrupt accounts.
#[test]
#[should_panic(expected = "known issue: a halt with too many deficits holds back an open market")]
fn known_issue_no_number_of_deficits_lets_a_halt_hold_back_an_open_market() {
    let (mut venue, [tom, wes]) = set_up(Rules::CURRENT, 2, [160, 80]);
    for _ in 0..40 {
        let debtor = venue.open(2 * DOLLAR);
        venue.trade(A, debtor, tom, 1);
    }
    venue.trade(B, tom, wes, 40);
    venue.engine.halve_budgets(12);
    venue.operate(Operation::Halt { market: A });
    venue.move_marks(&[(A, 7_000), (B, 7_000)]);
    (0..500).for_each(|_| drop(venue.seal()));
    assert!(!holds_back(&venue, B), "known issue: a halt with too many deficits holds back an open market");
}
