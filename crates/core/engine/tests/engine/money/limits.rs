//! What no rule can prevent, since an account cannot lose more than it has. Each test shows the bound.

use tidewater_types::Side::Buy;
use tidewater_types::action::Operation;
use tidewater_types::*;

use super::deficits::{LOTS, fund_pays, place, set_up};
use super::doubt::dollars;
use crate::desk::{A, B, Trader};
use crate::venue::{DOLLAR, Venue};

const C: MarketId = MarketId(2);
const RICH: i128 = 1_000_000;

/// Another account of the same owner, which must be the venue's next.
fn add_account(venue: &mut Venue, (owner, _): Trader, account: u32, dollars: i128) -> Trader {
    venue.operate(Operation::OpenAccount { owner, deposit: Money(dollars * DOLLAR) });
    (owner, AccountId(account))
}

/// The pair's short and the outsider are alike in all that the venue can see, so they must end alike. The long's
/// deficit is missing whatever the rule. The pair's gain is thus the outsiders' part of it.
#[test]
fn two_owners_on_opposite_sides_gain_the_outsiders_share_of_the_deficit_and_no_more() {
    for (cents, deficit) in [(9_850, 0), (9_800, 0), (9_000, 80_000), (7_000, 280_000)] {
        for outside in [0, 1, 3] {
            let (mut venue, [long, short, outsider, bob]) = set_up(1, [20_000, 20_000, RICH, RICH]);
            venue.trade(A, long, short, LOTS);
            venue.trade(A, bob, outsider, outside * LOTS);
            venue.move_marks(&[(A, cents)]);
            assert_eq!(fund_pays(&mut venue), 0);
            let [long, short, outsider] = dollars(&venue, [long, short, outsider]);
            let (outside, profit) = (i128::from(outside), i128::from(10_000 - cents) * 100);
            assert_eq!(long + short - 40_000, deficit * outside / (outside + 1));
            assert_eq!(outsider - RICH, outside * (short - 20_000));
            assert!((0..=profit).contains(&(short - 20_000)));
        }
    }
}

/// The hedge might as well be at another exchange, where no rule could see it.
#[test]
fn one_owner_that_is_hedged_across_two_accounts_and_markets_gains_the_deficit_and_no_more() {
    let (mut venue, [long, outsider, bob]) = set_up(2, [20_000, RICH, RICH]);
    let short = add_account(&mut venue, long, 3, 20_000);
    venue.trade(A, long, outsider, LOTS);
    venue.trade(B, bob, short, LOTS);
    venue.move_marks(&[(A, 7_000), (B, 7_000)]);
    assert_eq!(fund_pays(&mut venue), 0);
    assert_eq!(dollars(&venue, [long, short, outsider]), [0, 40_000 + 280_000, RICH + 20_000]);
}

/// The owner's short in `B` is spent on a pledge for one of its accounts, before another's deficit can fall on it.
#[test]
fn a_halt_lets_an_owner_put_an_account_s_deficit_on_an_outsider_and_no_more() {
    let outsider_bears = |is_halted: bool| {
        let (mut venue, [ann, outsider, first]) = set_up(3, [RICH, RICH, 5_251]);
        let [second, third, fourth] = [(3, 7_351), (4, 8_401), (5, 2_101)]
            .map(|(account, dollars)| add_account(&mut venue, first, account, dollars));
        venue.trade(B, first, outsider, 2_000);
        venue.trade(A, ann, second, 1_000);
        venue.trade(A, ann, third, 1_000);
        let within = [
            (C, third, fourth, 1_000),
            (B, third, second, 1_000),
            (C, second, third, 1_000),
            (C, second, first, 500),
        ];
        for (market, long, short, lots) in within {
            venue.trade(market, long, ann, lots);
            venue.trade(market, ann, short, lots);
        }
        if is_halted {
            venue.operate(Operation::Halt { market: A });
        }
        venue.move_marks(&[A, B, C].map(|market| (market, 7_000)));
        venue.operate(Operation::Resume { market: A });
        assert_eq!(fund_pays(&mut venue), 0);
        RICH + 60_000 - dollars(&venue, [outsider])[0]
    };
    // `first` lacks 39,749, and the outsider's profit is 60,000.
    assert_eq!([false, true].map(outsider_bears), [14_633, 39_750]);
}

/// Wes has `deposit`, and is short `B` against Tom and long `C`, over a bid 0.3 below the mark. Tom is hedged in `A` if he
/// `is_hedged`, and `A` may be halted. All fall by 8. Returns what Wes loses of his deposit.
fn hedged_winner_loses(deposit: i128, is_hedged: bool, halted: &[MarketId]) -> i128 {
    let (mut venue, [ann, tom, wes, bidder]) =
        set_up(3, [5_000, if is_hedged { 420 } else { 200 }, deposit, 5_000]);
    venue.trade(A, ann, tom, if is_hedged { 100 } else { 0 });
    venue.trade(B, tom, wes, 100);
    venue.trade(C, wes, ann, 100);
    place(&mut venue, bidder, C, Buy, 100, 9_170);
    halted.iter().for_each(|&market| venue.operate(Operation::Halt { market }));
    venue.move_marks(&[A, B, C].map(|market| (market, 9_200)));
    venue.seal();
    venue.operate(Operation::Resume { market: A });
    assert!(fund_pays(&mut venue) <= 0);
    deposit - dollars(&venue, [wes])[0]
}

/// Tom lacks 600, and Wes is all that there is of the other side. What he gives up was to pay for his loss in `C`.
#[test]
fn a_hedged_winner_loses_no_more_than_the_deficit_or_all_that_it_has() {
    assert_eq!(
        [420, 600, 700, 5_000].map(|deposit| hedged_winner_loses(deposit, false, &[])),
        [420, 600, 600, 600]
    );
}

/// Tom lacks 380 until the halt ends. That leaves Wes 40, which is below the 92 of maintenance margin in `C`.
#[test]
fn a_hedged_backer_gets_its_pledge_back_and_loses_only_what_its_liquidation_cost() {
    assert_eq!(hedged_winner_loses(420, true, &[]), 0);
    assert_eq!([420, 471, 472].map(|deposit| hedged_winner_loses(deposit, true, &[A])), [40, 76, 0]);
}
