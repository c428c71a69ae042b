//! An open market makes up at once what an account could pay only from a halted one, and gets it back if that pays.

use tidewater_types::Side::{Buy, Sell};
use tidewater_types::action::Operation;
use tidewater_types::*;

use super::deficits::{FUND, fund_pays, holds_back, place, set_up};
use super::doubt::{dollars, set_cover};
use crate::desk::{A, B, Trader};
use crate::venue::{DOLLAR, Venue, audit, restored};

/// Ann lacks 28 in a halted market with this cover. Tom is her other side, and has lost as much to Wes as he won there.
fn small_chain(cover: i128) -> (Venue, [Trader; 4]) {
    let (mut venue, traders @ [ann, tom, wes, _]) = set_up(2, [2, 4, 2, 100]);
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
fn what_deleveraging_took_is_given_back_as_far_as_the_halted_market_pays() {
    for (cover, equities) in [(30, [0, 4, 32]), (25, [0, 1, 32]), (10, [0, 0, 18])] {
        let (mut venue, [ann, tom, wes, _]) = small_chain(cover);
        venue.engine = restored(&venue.engine.snapshot());
        assert_eq!((pledged(&venue), dollars(&venue, [ann, tom, wes])), ([0, 26], [-28, 30, 6]));
        assert_eq!((audit(&venue.engine).insurance.0, venue.engine.status().negative_equity), (FUND, 1));
        venue.operate(Operation::Resume { market: A });
        assert_eq!(fund_pays(&mut venue), cover.min(28) * DOLLAR);
        assert_eq!(
            (pledged(&venue), dollars(&venue, [ann, tom, wes]), venue.lots(ann, A)),
            ([0, 0], equities, 0)
        );
    }
}

/// The same, but Ann can pay, and the open market has a cover of 10. Tom lacks 26 until the halt ends.
fn hedged() -> (Venue, [Trader; 3]) {
    let (mut venue, traders @ [ann, tom, wes]) = set_up(2, [100, 4, 2]);
    set_cover(&mut venue, B, 10);
    venue.trade(A, ann, tom, 1);
    venue.trade(B, tom, wes, 1);
    venue.operate(Operation::Halt { market: A });
    venue.move_marks(&[(A, 7_000), (B, 7_000)]);
    venue.engine = restored(&venue.engine.snapshot());
    (venue, traders)
}

#[test]
fn the_cover_pledges_first_and_a_winner_the_rest() {
    let (mut venue, traders @ [_, tom, wes]) = hedged();
    assert_eq!((pledged(&venue), dollars(&venue, traders), venue.lots(tom, B)), ([10, 16], [70, 30, 16], 0));
    let withdraw =
        |(_, account): Trader, dollars| Action::Withdraw { account, amount: Money(dollars * DOLLAR) };
    assert_eq!(venue.account(tom).initial_margin.0, 26 * DOLLAR + venue.risk(A).initial_margin.0);
    assert_eq!(venue.run(wes.0, withdraw(wes, 16)), Effect::Done);
    venue.operate(Operation::Resume { market: A });
    assert_eq!((fund_pays(&mut venue), pledged(&venue), dollars(&venue, traders)), (0, [0, 0], [70, 4, 16]));
}

#[test]
fn a_pledge_is_given_back_as_its_debtor_recovers() {
    let (mut venue, [_, tom, wes]) = hedged();
    for (deposit, left) in [(2, [10, 14]), (15, [9, 0]), (19, [0, 0])] {
        venue.operate(Operation::Deposit { account: tom.1, amount: Money(deposit * DOLLAR) });
        venue.seal();
        assert_eq!(pledged(&venue), left);
    }
    assert_eq!((dollars(&venue, [tom, wes]), venue.risk(B).cover.0), ([40, 32], 10 * DOLLAR));
}

#[test]
fn no_later_price_changes_a_pledge() {
    let (mut venue, [_, _, wes]) = hedged();
    set_cover(&mut venue, B, 1_000);
    for cents in (6_000..7_000).step_by(25).rev().chain([10_000, 5_000]) {
        venue.move_marks(&[(A, cents), (B, cents)]);
        assert_eq!((pledged(&venue), dollars(&venue, [wes])), ([10, 16], [16]));
    }
}

#[test]
fn a_small_deficit_costs_a_hedged_account_no_more_than_itself() {
    let (mut venue, [ann, tom, dee]) = set_up(2, [4_200, 100_000, 3]);
    venue.trade(A, tom, ann, 1_000);
    venue.trade(A, dee, tom, 1);
    venue.trade(B, ann, tom, 1_000);
    place(&mut venue, tom, B, Buy, 1_000, 9_000);
    venue.operate(Operation::Halt { market: A });
    venue.move_marks(&[(A, 9_000), (B, 9_000)]);
    assert_eq!((pledged(&venue), holds_back(&venue, B)), ([0, 5_800], false));
    venue.operate(Operation::Resume { market: A });
    // Dee lacks 7.
    assert_eq!((fund_pays(&mut venue), dollars(&venue, [ann, tom, dee])), (0, [4_193, 100_010, 0]));
}

#[test]
fn nobody_joins_the_winners_of_a_halt_before_it_is_settled() {
    let (mut venue, [_, tom, _, newcomer]) = small_chain(25);
    venue.operate(Operation::Resume { market: A });
    venue.operate(Operation::Deposit { account: tom.1, amount: Money(100 * DOLLAR) });
    place(&mut venue, newcomer, A, Sell, 1, 7_000);
    assert_eq!(place(&mut venue, tom, A, Buy, 1, 7_000), Effect::Rejected(Rejection::OpenInterest));
}

/// Debtors take turns to give back what they can spare, and here a block has time for one.
#[test]
fn a_debtor_cannot_spend_a_pledge_that_it_has_yet_to_give_back() {
    let (mut venue, [ann, bob, tom, wes]) = set_up(2, [4, 4, 100, 100]);
    for debtor in [ann, bob] {
        venue.trade(A, tom, debtor, 1);
        venue.trade(B, debtor, wes, 1);
    }
    venue.operate(Operation::Halt { market: A });
    venue.move_marks(&[(A, 7_000), (B, 7_000)]);
    venue.engine.halve_budgets(12);
    venue.operate(Operation::Deposit { account: bob.1, amount: Money(20 * DOLLAR) });
    let withdraw = Action::Withdraw { account: bob.1, amount: Money(DOLLAR) };
    assert_eq!((venue.run(bob.0, withdraw), pledged(&venue)), (Effect::Rejected(Rejection::Margin), [0, 52]));
}

/// A search has 64 steps here. With its real budget that is like tens of thousands of bankrupt accounts.
#[test]
fn no_number_of_deficits_lets_a_halt_hold_back_an_open_market() {
    let (mut venue, [tom, wes]) = set_up(2, [160, 80]);
    for _ in 0..40 {
        let debtor = venue.open(2 * DOLLAR);
        venue.trade(A, debtor, tom, 1);
    }
    venue.trade(B, tom, wes, 40);
    venue.engine.halve_budgets(12);
    venue.operate(Operation::Halt { market: A });
    venue.move_marks(&[(A, 7_000), (B, 7_000)]);
    (0..500).for_each(|_| drop(venue.seal()));
    assert!(!holds_back(&venue, B), "a halt with too many deficits holds back an open market");
}

/// Wes has pledged for Tom's loss. A newcomer takes over his other 100 lots, but for those that he `keeps`, and `B` takes a
/// path back to that price. Tom's hedge then comes to nothing. Returns what the two are left with.
fn winners_after(keeps: u32, path: &[u32]) -> [i128; 2] {
    let (mut venue, [ann, tom, wes, newcomer]) = set_up(2, [19_000, 420, 3_000, 5_000]);
    venue.trade(A, ann, tom, 100);
    venue.trade(B, tom, wes, 100);
    venue.trade(B, ann, wes, 100);
    venue.operate(Operation::Halt { market: A });
    venue.move_marks(&[(A, 6_000), (B, 8_000)]);
    assert_eq!(pledged(&venue), [0, 1_580]);
    place(&mut venue, newcomer, B, Sell, 100 - keeps, 8_000);
    place(&mut venue, wes, B, Buy, 100 - keeps, 8_000);
    let before = Vec::from_iter(venue.engine.pledges());
    for &cents in path {
        venue.move_marks(&[(A, 6_000), (B, cents)]);
        venue.engine = restored(&venue.engine.snapshot());
        assert_eq!(Vec::from_iter(venue.engine.pledges()), before);
    }
    assert_eq!([wes, newcomer].map(|it| -venue.lots(it, B)), [keeps, 100 - keeps].map(i64::from));
    venue.move_marks(&[(A, 10_000), (B, 8_000)]);
    resume(&mut venue, &[A]);
    dollars(&venue, [wes, newcomer])
}

/// The fund must pay nothing, and every pledge must end.
fn resume(venue: &mut Venue, markets: &[MarketId]) {
    markets.iter().for_each(|&market| venue.operate(Operation::Resume { market }));
    assert_eq!((fund_pays(venue), venue.engine.pledges().count()), (0, 0));
}

#[test]
fn jitter_moves_no_pledge_to_a_later_winner() {
    for (step, keeps) in [(30, 0), (30, 1), (1_500, 0), (1_500, 50)] {
        assert_eq!(winners_after(keeps, &[8_000 - step / 2, 8_000 - step, 8_000].repeat(10)), [5_420, 5_000]);
    }
}

#[test]
fn a_rise_and_a_fall_move_no_pledge_to_a_later_winner() {
    for keeps in [0, 1, 50] {
        assert_eq!(winners_after(keeps, &[9_000, 8_000]), [5_420, 5_000]);
    }
}

const CALM: MarketId = MarketId(2);

/// Tim and Wes have pledged for Tom in `B`, and are still short there against Ann: Tim one lot, with 7 behind it, and Wes 100.
/// Wes also holds a market that never moves. Returns Ann, Tim and Wes.
fn two_backers() -> (Venue, [Trader; 3]) {
    let (mut venue, [ann, tom, tim, wes]) = set_up(3, [19_000, 420, 3, 1_500]);
    venue.trade(A, ann, tom, 100);
    venue.trade(B, tom, tim, 1);
    venue.trade(B, tom, wes, 99);
    venue.trade(B, ann, wes, 100);
    venue.trade(CALM, wes, ann, 100);
    venue.operate(Operation::Halt { market: A });
    venue.move_marks(&[(A, 8_000), (B, 8_000)]);
    place(&mut venue, tim, B, Sell, 1, 8_000);
    place(&mut venue, ann, B, Buy, 1, 8_000);
    assert_eq!((pledged(&venue), venue.engine.pledges().count()), ([0, 1_580], 2));
    assert_eq!([tim, wes].map(|it| venue.lots(it, B)), [-1, -100]);
    (venue, [ann, tim, wes])
}

/// `B` has risen to 103.50, which bankrupts Tim. Wes would be bankrupt too if that rise or his pledge counted twice.
fn assert_wes_is_made_whole(venue: &mut Venue, [_, tim, wes]: [Trader; 3], halted: &[MarketId]) {
    let state = |venue: &Venue| (dollars(venue, [wes]), venue.lots(wes, B), venue.lots(wes, CALM));
    let his = venue.engine.pledges().filter(|(it, _)| it.backer == Some(wes.1)).map(|it| it.1 / DOLLAR);
    assert_eq!((state(venue), Vec::from_iter(his)), (([1_565], -100, 100), vec![1_564]));
    resume(venue, halted);
    assert_eq!((state(venue), venue.lots(tim, B)), (([1_500 + 99 * 20 - 350], -100, 100), 0));
}

#[test]
fn a_rebound_costs_a_backer_nothing() {
    let (mut venue, traders @ [_, tim, _]) = two_backers();
    venue.move_marks(&[(A, 8_000), (B, 10_350)]);
    assert_eq!(venue.lots(tim, B), 0);
    assert_wes_is_made_whole(&mut venue, traders, &[A]);
}

#[test]
fn a_rebound_in_a_halt_counts_only_once_against_a_backer() {
    let (mut venue, traders) = two_backers();
    venue.operate(Operation::Halt { market: B });
    venue.move_marks(&[(A, 8_000), (B, 10_350)]);
    assert_wes_is_made_whole(&mut venue, traders, &[A, B]);
}

/// A block has time for only a few of the accounts that the rebound bankrupts.
#[test]
fn no_backlog_gets_a_sound_backer_closed() {
    let (mut venue, traders @ [ann, ..]) = two_backers();
    for _ in 0..400 {
        let short = venue.open(23 * DOLLAR);
        place(&mut venue, short, B, Sell, 1, 8_000);
        place(&mut venue, ann, B, Buy, 1, 8_000);
    }
    venue.engine.halve_budgets(5);
    venue.move_marks(&[(A, 8_000), (B, 10_350)]);
    assert!(venue.open_interest(B) > 400);
    (0..50).for_each(|_| drop(venue.seal()));
    assert_eq!(venue.open_interest(B), 100);
    assert_wes_is_made_whole(&mut venue, traders, &[A]);
}

/// Tim's one lot keeps the resumed market unsettled for a moment, so Tom still has what he owes to Wes.
#[test]
fn a_debtor_cannot_lose_what_it_owes_to_a_friend() {
    let (mut venue, [friend, tom, wes, tim]) = set_up(2, [9_000, 420, 5_000, 3]);
    venue.trade(A, friend, tom, 100);
    venue.trade(B, tom, wes, 100);
    venue.trade(A, tim, wes, 1);
    venue.operate(Operation::Halt { market: A });
    venue.move_marks(&[(A, 8_800), (B, 7_000)]);
    venue.operate(Operation::Resume { market: A });
    place(&mut venue, friend, A, Sell, 100, 8_890);
    place(&mut venue, tom, A, Buy, 100, 8_890);
    fund_pays(&mut venue);
    assert!(dollars(&venue, [friend])[0] <= 9_000 - 1_200, "the friend has what Wes was owed");
}

/// Tom's 1,300 is all that either winner can get.
#[test]
fn losses_in_two_markets_and_a_rebound_in_one_cost_neither_winner_its_deposit() {
    let (mut venue, [ann, tom, wes, cat]) = set_up(3, [20_000, 1_300, 5_000, 5_000]);
    let other = MarketId(2);
    venue.trade(A, ann, tom, 400);
    venue.trade(B, tom, wes, 100);
    venue.trade(other, tom, cat, 100);
    venue.operate(Operation::Halt { market: A });
    for marks in [[8_000, 8_000, 10_000], [8_000; 3], [8_000, 10_000, 8_000], [10_000, 10_000, 8_000]] {
        venue.move_marks(&[(A, marks[0]), (B, marks[1]), (other, marks[2])]);
    }
    venue.operate(Operation::Resume { market: A });
    fund_pays(&mut venue);
    assert_eq!(dollars(&venue, [wes, cat]), [6_300, 5_000]);
}

/// Wes is hedged between two open markets, and pledges for Tom in one. The other drifts on over a deep book, and Tom's hedge comes to nothing.
#[test]
fn a_pledge_is_no_margin_for_its_backer() {
    let (mut venue, [ann, tom, wes]) = set_up(3, [50_000, 420, 420]);
    let other = MarketId(2);
    set_cover(&mut venue, other, 1_000);
    venue.trade(A, ann, tom, 100);
    venue.trade(B, tom, wes, 100);
    venue.trade(other, wes, ann, 100);
    venue.operate(Operation::Halt { market: A });
    venue.move_marks(&[A, B, other].map(|market| (market, 9_200)));
    assert_eq!(pledged(&venue), [0, 380]);
    for cents in [9_170, 9_140, 9_110] {
        place(&mut venue, ann, other, Buy, 100, cents - 1);
        venue.move_marks(&[(other, cents)]);
        venue.run(ann.0, Action::CancelAll { account: None, market: None, agent: None });
    }
    venue.move_marks(&[(A, 10_000)]);
    venue.operate(Operation::Resume { market: A });
    assert_eq!((fund_pays(&mut venue).max(0), venue.lots(wes, other)), (0, 0));
}
