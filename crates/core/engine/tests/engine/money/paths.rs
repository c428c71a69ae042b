//! The way that prices take during a halt must not decide who pays.

use tidewater_types::action::Operation;
use tidewater_types::risk::Control;
use tidewater_types::*;

use super::deficits::{LOTS, fund_pays, holds_back, set_up};
use super::doubt::{dollars, set_cover};
use crate::desk::{A, B, Trader};
use crate::venue::{DOLLAR, Venue};

const Y: MarketId = MarketId(2);
const W: MarketId = MarketId(3);

fn halt(venue: &mut Venue, markets: &[MarketId]) {
    markets.iter().for_each(|&market| venue.operate(Operation::Halt { market }));
}

fn resume(venue: &mut Venue, markets: &[MarketId]) {
    markets.iter().for_each(|&market| venue.operate(Operation::Resume { market }));
}

/// An account that is hedged between `A` and `B`. Once both fall, it needs its profit in `A`.
fn lean_on_a(venue: &mut Venue, other: Trader) {
    let hedged = venue.open(5 * DOLLAR);
    venue.trade(A, other, hedged, 1);
    venue.trade(B, hedged, other, 1);
}

#[test]
fn a_mark_that_wobbles_leaves_an_owner_s_share_with_it() {
    let paid_after = |(halted, wobbles): (&[MarketId], usize)| {
        let (mut venue, [dee, outsider]) = set_up(2, [21_000, 3_000_000]);
        lean_on_a(&mut venue, outsider);
        venue.operate(Operation::OpenAccount { owner: dee.0, deposit: Money(17_000 * DOLLAR) });
        set_cover(&mut venue, A, 70_000);
        venue.trade(A, dee, outsider, LOTS);
        venue.trade(A, outsider, (dee.0, AccountId(3)), 8_000);
        halt(&mut venue, halted);
        venue.move_marks(&[(A, 7_000), (B, 6_650)]);
        [7_030, 7_000].repeat(wobbles).into_iter().for_each(|cents| _ = venue.move_marks(&[(A, cents)]));
        resume(&mut venue, &[A]);
        fund_pays(&mut venue) / DOLLAR
    };
    assert_eq!([(&[][..], 0), (&[A], 0), (&[A], 10)].map(paid_after), [55_800; 3]);
}

#[test]
fn a_ring_of_hedged_accounts_holds_back_no_open_market() {
    for ring in [10, 9_000] {
        let deposits = [21, 42 + 5 * ring, 5 * ring, 42, 22];
        let (mut venue, [dee, al, bo, hal, tom]) = set_up(4, deposits);
        venue.trade(A, dee, al, 10);
        venue.trade(W, al, hal, 10);
        venue.trade(B, hal, tom, 10);
        venue.trade(A, bo, al, ring as u32);
        venue.trade(Y, al, bo, ring as u32);
        halt(&mut venue, &[A, Y, W]);
        venue.move_marks(&[A, B, Y, W].map(|market| (market, if ring == 10 { 7_000 } else { 4_000 })));
        assert!(!holds_back(&venue, B), "a ring of {ring}");
    }
}

/// Al is the first winner in `A`, and all that he gives up comes back to that market. Only Hal can pass it on.
#[test]
fn a_deficit_leaves_a_ring_by_a_later_winner() {
    let (mut venue, [dee, al, bo, hal, tom]) = set_up(3, [999, 4_000, 4_000, 1_200, 600]);
    venue.trade(A, bo, al, 1_000);
    venue.trade(Y, al, bo, 1_000);
    venue.trade(A, dee, hal, 300);
    venue.trade(B, hal, tom, 300);
    halt(&mut venue, &[A, Y]);
    // Dee lacks 8,001, which is 1 more than those three have.
    venue.move_marks(&[(A, 7_000), (B, 6_600), (Y, 7_000)]);
    assert!(!holds_back(&venue, B));
}

#[test]
fn a_slow_fall_in_a_halt_makes_no_pledges_there() {
    let (mut venue, [tom]) = set_up(2, [3_000_000]);
    for at in 0..100 {
        let [long, short] = [21 + at * 37 % 100, 1_000].map(|dollars| venue.open(dollars * DOLLAR));
        venue.trade(A, long, short, 10);
    }
    lean_on_a(&mut venue, tom);
    halt(&mut venue, &[A]);
    (8_000..10_000).step_by(10).rev().for_each(|cents| _ = venue.move_marks(&[(A, cents), (B, cents - 300)]));
    assert!(venue.engine.pledges().all(|(it, _)| it.market == B) && !holds_back(&venue, B));
}

/// Dee is long `A` against Hal, and long `Y` against an outsider. Hal may be hedged in `W`. All three are halted, and `act`
/// leaves `Y` where it began. Returns what the outsider loses.
fn outsider_s_loss(is_hedged: bool, act: impl Fn(&mut Venue, Trader)) -> i128 {
    let deposits = [226_000, 42_000, 22_000, 3_000_000, 1_000];
    let (mut venue, [dee, hal, tom, outsider, other]) = set_up(5, deposits);
    venue.trade(A, dee, hal, LOTS);
    venue.trade(W, hal, tom, if is_hedged { LOTS } else { 1 });
    venue.trade(Y, dee, outsider, 10 * LOTS);
    lean_on_a(&mut venue, other);
    halt(&mut venue, &[A, Y, W]);
    act(&mut venue, hal);
    resume(&mut venue, &[A, Y, W]);
    assert_eq!(fund_pays(&mut venue), 0);
    3_000_000 - venue.account(outsider).equity.0 / DOLLAR
}

/// Takes `A` with `W`, `B` and `Y` through these prices.
fn walk(venue: &mut Venue, path: &[[u32; 3]]) {
    path.iter().for_each(|&[a, b, y]| _ = venue.move_marks(&[(A, a), (B, b), (Y, y), (W, a)]));
}

#[test]
fn a_halted_market_that_ends_where_it_began_bears_no_deficit() {
    for (is_hedged, b) in [(false, 7_000), (false, 10_000), (true, 7_000), (true, 10_000)] {
        let (down, both, up) = ([7_000, b, 10_000], [7_000, b, 10_080], [10_000, 10_000, 10_080]);
        for path in [&[down, both, down][..], &[up, both, down], &[up, down]] {
            assert_eq!(outsider_s_loss(is_hedged, |venue, _| walk(venue, path)), 0, "{is_hedged}, {path:?}");
        }
    }
}

#[test]
fn no_spending_in_a_halt_moves_a_deficit_to_another_market() {
    let lost = outsider_s_loss(false, |venue, hal| {
        let (open, friend) = (MarketId(4), venue.open(21_000 * DOLLAR));
        venue.trade(open, hal, friend, LOTS);
        walk(venue, &[[7_000, 7_000, 10_080]]);
        venue.move_marks(&[(open, 6_800)]);
        walk(venue, &[[7_000, 7_000, 10_000]]);
    });
    assert_eq!(lost, 0, "profit that is spent in a halt leaves its deficit to another market");
}

#[test]
fn no_debtor_withdraws_profit_that_its_halted_market_takes_back() {
    let (mut venue, [dee, friend, outsider]) = set_up(3, [200_000, 200_000, 100_000]);
    venue.trade(A, dee, outsider, LOTS);
    venue.trade(Y, dee, friend, LOTS);
    halt(&mut venue, &[A, Y]);
    venue.move_marks(&[(A, 9_000), (Y, 11_000)]);
    venue.run(dee.0, Action::Withdraw { account: dee.1, amount: Money(150_000 * DOLLAR) });
    venue.move_marks(&[(A, 9_000), (Y, 10_000)]);
    resume(&mut venue, &[A, Y]);
    fund_pays(&mut venue);
    let kept = venue.account(outsider).equity.0 / DOLLAR;
    assert_eq!(kept, 200_000, "a debtor withdraws profit that its halted market takes back");
}

/// Hal's profit in the halted market would pay for his loss in the open one, but it goes again.
#[test]
fn winning_back_a_loss_in_a_halt_costs_no_deposit() {
    let (mut venue, [outsider, hal, friend]) = set_up(2, [500_000, 42_000, 21_000]);
    venue.trade(A, outsider, hal, LOTS);
    venue.trade(B, hal, friend, LOTS);
    halt(&mut venue, &[A]);
    venue.move_marks(&[(A, 7_000), (B, 7_000)]);
    assert_eq!((venue.lots(hal, B), holds_back(&venue, B)), (0, false));
    venue.move_marks(&[(A, 10_000)]);
    resume(&mut venue, &[A]);
    assert_eq!((fund_pays(&mut venue), dollars(&venue, [outsider, hal, friend])), (0, [500_000, 0, 63_000]));
}

#[test]
fn an_uptick_in_a_stop_or_a_reopening_moves_no_deficit() {
    let reopen = |in_ms| Control::Reopen { in_ms };
    for [begin, end] in [[Control::StopTrading, Control::StartTrading], [reopen(60_000), reopen(0)]] {
        let (mut venue, [dee, hal, outsider]) = set_up(3, [226_000, 42_000, 3_000_000]);
        venue.trade(A, dee, hal, LOTS);
        venue.trade(Y, dee, outsider, 10 * LOTS);
        venue.operate(Operation::Control(begin));
        [10_080, 10_000].into_iter().for_each(|cents| _ = venue.move_marks(&[(A, 7_000), (Y, cents)]));
        venue.operate(Operation::Control(end));
        assert_eq!((fund_pays(&mut venue), dollars(&venue, [outsider, hal])), (0, [3_000_000, 268_000]));
    }
}

#[test]
fn a_price_in_a_halt_sets_no_funding() {
    let balance_after = |cents| {
        let (mut venue, [ann, wes]) = set_up(1, [500_000; 2]);
        venue.trade(A, ann, wes, LOTS);
        (0..50).for_each(|_| _ = venue.move_marks(&[(A, 10_000)]));
        halt(&mut venue, &[A]);
        venue.move_marks(&[(A, cents)]);
        venue.wait(3_600_000);
        venue.seal();
        venue.account(ann).balance.0
    };
    assert!(balance_after(10_000) < 500_000 * DOLLAR);
    assert_eq!(balance_after(50_000), balance_after(10_000));
}

#[test]
fn a_price_in_a_halt_frees_no_margin() {
    let (mut venue, [ann, wes]) = set_up(1, [2_000_000, 20_000]);
    venue.trade(A, ann, wes, LOTS);
    halt(&mut venue, &[A]);
    venue.move_marks(&[(A, 100)]);
    let withdrawal = Action::Withdraw { account: wes.1, amount: Money(DOLLAR) };
    assert_eq!(venue.run(wes.0, withdrawal), Effect::Rejected(Rejection::Margin));
}
