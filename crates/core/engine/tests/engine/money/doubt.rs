//! Doubt holds money back where it must, and moves none. What is taken from anyone is a deficit at the marks.

use tidewater_types::action::Operation;
use tidewater_types::risk::{Control, Terms};
use tidewater_types::seal::Rules;
use tidewater_types::*;

use super::deficits::{FUND, LOTS, fund_pays, holds_back, set_up};
use super::terms;
use crate::desk::{A, B, Trader};
use crate::venue::{DOLLAR, Venue, audit, restored};

const C: MarketId = MarketId(2);

fn dollars<const N: usize>(venue: &Venue, traders: [Trader; N]) -> [i128; N] {
    traders.map(|it| venue.account(it).equity.0 / DOLLAR)
}

fn set_cover(venue: &mut Venue, market: MarketId, dollars: i128) {
    venue.operate(terms(market, Terms { cover: Some(Money(dollars * DOLLAR)), ..Terms::default() }));
}

#[test]
fn an_outsider_pays_only_the_deficit_when_the_bankrupt_s_counterparty_is_hedged() {
    let (mut venue, [short, long, bob, hal]) = set_up(Rules::CURRENT, 2, [500_000, 500_000, 42_000, 42_000]);
    venue.trade(B, long, short, LOTS);
    venue.trade(A, hal, bob, LOTS);
    venue.trade(B, bob, hal, LOTS);
    venue.move_marks(&[(A, 8_425), (B, 8_000)]);
    assert_eq!((venue.lots(bob, A), venue.lots(bob, B), holds_back(&venue, A)), (0, 0, false));
    // Bob lacked 500. A tick on each lot that made it up is 21 at most.
    let [short, hal] = dollars(&venue, [short, hal]);
    assert!((699_479..=699_500).contains(&short) && hal == 84_500, "{short}, {hal}");
}

#[test]
fn a_solvent_account_is_neither_closed_nor_paid_for_its_profit_in_a_halted_market() {
    // The second is below maintenance margin.
    for (stake, hedged) in [(42_000, LOTS), (36_000, LOTS * 8 / 10)] {
        let (mut venue, [ann, tom, wes, dee]) = set_up(Rules::CURRENT, 3, [stake + 2, 200_000, 21_000, 3]);
        set_cover(&mut venue, B, 70_000);
        venue.trade(A, tom, ann, hedged);
        venue.trade(A, dee, tom, 1);
        venue.trade(B, ann, wes, LOTS);
        venue.trade(C, ann, tom, u32::from(hedged < LOTS));
        venue.operate(Operation::Halt { market: A });
        venue.move_marks(&[(A, 8_900), (B, 8_900), (C, 8_900)]);
        assert_eq!((venue.lots(ann, B), audit(&venue.engine).insurance.0), (LOTS.into(), FUND));
        assert_eq!(dollars(&venue, [wes]), [131_000]);
    }
}

/// Ann is bankrupt in a halted market. Tom is her other side, and without that profit lacks 26 for his loss to Wes.
fn small_chain(cover: i128) -> (Venue, [Trader; 3]) {
    let (mut venue, [ann, tom, wes]) = set_up(Rules::CURRENT, 2, [2, 4, 2]);
    set_cover(&mut venue, B, cover);
    venue.trade(A, ann, tom, 1);
    venue.trade(B, tom, wes, 1);
    venue.operate(Operation::Halt { market: A });
    venue.move_marks(&[(A, 7_000), (B, 7_000)]);
    (venue, [ann, tom, wes])
}

#[test]
fn a_small_account_that_waits_for_a_halted_market_keeps_no_other_unsettled() {
    for (cover, is_held) in [(25, true), (26, false)] {
        let (venue, [_, tom, wes]) = small_chain(cover);
        assert_eq!((holds_back(&venue, B), venue.lots(tom, A), venue.lots(tom, B)), (is_held, -1, 1));
        assert_eq!((dollars(&venue, [tom, wes]), audit(&venue.engine).insurance.0), ([4, 32], FUND));
    }
}

#[test]
fn a_pledge_survives_a_restart_and_is_paid_only_towards_a_deficit() {
    for (deposit, paid) in [(0, 24), (28, 0)] {
        let (mut venue, [ann, tom, _]) = small_chain(30);
        venue.engine = restored(&venue.engine.snapshot());
        assert_eq!((venue.engine.pledged_to(tom.1), venue.risk(B).cover.0), (26 * DOLLAR, 4 * DOLLAR));
        venue.operate(Operation::Deposit { account: ann.1, amount: Money(deposit * DOLLAR) });
        venue.operate(Operation::Resume { market: A });
        assert_eq!((fund_pays(&mut venue), venue.risk(B).cover.0), (paid * DOLLAR, (30 - paid) * DOLLAR));
    }
}

#[test]
fn a_thin_market_does_not_make_a_small_account_hold_back_another() {
    let (mut venue, [hal, dee, tom]) = set_up(Rules::CURRENT, 3, [50, 3, 1_000]);
    venue.trade(A, tom, hal, 10);
    venue.trade(A, dee, tom, 1);
    venue.trade(B, hal, tom, 10);
    venue.trade(C, hal, tom, 1);
    venue.operate(Operation::Halt { market: A });
    venue.move_marks(&[(A, 9_000), (B, 9_000), (C, 9_000)]);
    assert!(!holds_back(&venue, C));
}

/// Nobody but the market's winners could then bear the loss.
#[test]
#[should_panic(expected = "known issue: a halt holds back an open market that has no cover")]
fn known_issue_a_halt_holds_back_no_open_market_that_has_no_cover() {
    assert!(
        !holds_back(&small_chain(0).0, B),
        "known issue: a halt holds back an open market that has no cover"
    );
}

#[test]
fn no_number_of_solvent_accounts_lets_a_halt_hold_back_other_markets() {
    let (mut venue, [dee, tom]) = set_up(Rules::CURRENT, 2, [3, 1_000_000]);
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
    assert!(holds_back(&venue, A) && !holds_back(&venue, B));
}

#[test]
fn an_upgrade_after_a_rebound_makes_up_the_deficits_on_both_sides() {
    let (mut venue, [ann, tom, dee]) = set_up(Rules::V2, 2, [21_000, 22_000, 50]);
    venue.trade(A, ann, tom, LOTS);
    venue.trade(B, dee, tom, 20);
    venue.trade(A, tom, dee, 1);
    venue.operate(Operation::Control(Control::StopTrading));
    venue.move_marks(&[(A, 8_000), (B, 9_000)]);
    venue.move_marks(&[(A, 9_500)]);
    venue.engine.adopt(Rules::V3);
    venue.operate(Operation::Control(Control::StartTrading));
    assert_eq!((fund_pays(&mut venue), venue.lots(ann, A), venue.lots(dee, B)), (0, 0, 0));
}
