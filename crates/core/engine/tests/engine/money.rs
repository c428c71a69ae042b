//! The ways in which a trader once could take others' money, and the rules for prices, funding and the fund.

mod cases;
mod deficits;
mod doubt;
mod extremes;
mod funding;
mod halts;
mod invariants;
mod isolated;
mod limits;
mod oracles;
mod paths;
mod pending;
mod pledges;
mod prices;
mod rings;
mod search;
mod sharing;
mod stale;
mod top_ups;
mod wide_account;

use tidewater_types::Side::{Buy, Sell};
use tidewater_types::action::Operation;
use tidewater_types::balance::{Cause, FillKind};
use tidewater_types::block::{Record, Removal};
use tidewater_types::orders::Protection;
use tidewater_types::risk::{Control, Terms};
use tidewater_types::*;

use crate::desk::{A, B, Trader, changes};
use crate::venue::{DOLLAR, Venue, assert_conserved, audit, fills, order, post_only, restored};

const RICH: i128 = 1_000_000_000 * DOLLAR;

/// Markets `A` and `B`, an account with this deposit, and a rich one.
fn pair(dollars: i128) -> (Venue, Trader, Trader) {
    let mut venue = Venue::new();
    venue.list("B");
    let (ann, bob) = (venue.open(dollars * DOLLAR), venue.open(RICH));
    venue.seal();
    (venue, ann, bob)
}

fn terms(market: MarketId, terms: Terms) -> Operation {
    Operation::Control(Control::SetTerms { market, terms })
}

#[test]
fn no_flood_of_orders_delays_a_liquidation() {
    let (mut venue, ann, bob) = pair(1_000);
    venue.trade(A, ann, bob, 90);
    for _ in 0..20_000 {
        venue.send(ann.0, Action::Place(Order { reduce_only: true, ..post_only(ann.1, Sell, 1, 20_000) }));
        venue.send(ann.0, Action::Place(post_only(ann.1, Sell, 1, 20_000)));
    }
    venue.send(bob.0, Action::Place(post_only(bob.1, Buy, 90, 9_200)));
    venue.move_marks(&[(A, 9_300)]);
    assert_eq!((venue.lots(ann, A), venue.account(ann).open_orders), (0, 0));
}

#[test]
fn an_account_that_waits_for_liquidation_cannot_sell_its_equity_to_a_friend() {
    let (mut venue, ann, bob) = pair(1_000);
    venue.trade(A, ann, bob, 90);
    venue.move_marks(&[(A, 9_000)]);
    venue.send(bob.0, Action::Place(post_only(bob.1, Buy, 45, 8_700)));
    // She has 1.06 of equity behind each lot, and would lose 3.
    assert_eq!(
        venue.run(ann.0, Action::Place(order(ann.1, Sell, 45, 8_700))),
        Effect::Rejected(Rejection::Margin)
    );
    assert_eq!(venue.lots(ann, A), 90);
}

#[test]
fn a_position_in_a_halted_or_stale_market_shields_no_other() {
    for is_halted in [true, false] {
        let (mut venue, ann, bob) = pair(1_000);
        venue.trade(B, ann, bob, 1);
        venue.trade(A, ann, bob, 90);
        match is_halted {
            true => venue.operate(Operation::Halt { market: B }),
            false => (0..31).for_each(|_| drop(venue.move_marks(&[(A, 10_000)]))),
        }
        venue.move_marks(&[(A, 6_000)]);
        assert_eq!((venue.lots(ann, A), venue.lots(ann, B)), (0, 1));
        assert!(venue.account(ann).equity.0 >= 0);
    }
}

#[test]
fn profit_that_waits_for_deleveraging_cannot_be_lost_to_a_friend_elsewhere() {
    for is_bankrupt_real in [true, false] {
        let mut venue = Venue::new();
        venue.list("B");
        let [winner, friend] = [(); 2].map(|()| venue.open(2_100 * DOLLAR));
        let loser = venue.open(1_100 * DOLLAR);
        venue.fund_insurance(100_000 * DOLLAR);
        venue.trade(A, winner, loser, 100);
        venue.trade(B, winner, friend, 100);
        venue.operate(Operation::Halt { market: A });
        venue.move_marks(&[(A, 20_000)]);
        venue.move_marks(&[(A, 20_000), (B, 3_000)]);

        // Its friend gets only what the winner could pay without the halt. The winner owes it the rest.
        assert_eq!((venue.lots(winner, A), venue.lots(winner, B)), (100, 0));
        let withdraw =
            |trader: Trader, dollars| Action::Withdraw { account: trader.1, amount: Money(dollars * DOLLAR) };
        assert_eq!(venue.run(friend.0, withdraw(friend, 4_201)), Effect::Rejected(Rejection::Margin));
        assert_eq!(venue.account(winner).initial_margin.0 / DOLLAR, 2_000 + 10_000 + 4_910);

        if is_bankrupt_real {
            venue.operate(Operation::Resume { market: A });
            (0..3).for_each(|_| drop(venue.move_marks(&[(A, 20_000), (B, 3_000)])));
            let equities = [winner, friend, loser].map(|trader| venue.account(trader).equity.0);
            assert!(equities.iter().all(|&equity| equity >= 0), "{equities:?}");
            assert!(equities.iter().sum::<i128>() <= 5_300 * DOLLAR, "{equities:?}");
        } else {
            assert_eq!(venue.run(friend.0, withdraw(friend, 4_180)), Effect::Done);
            venue.operate(Operation::Deposit { account: loser.1, amount: Money(20_000 * DOLLAR) });
            venue.operate(Operation::Resume { market: A });
            venue.seal();
            assert_eq!(venue.run(friend.0, withdraw(friend, 4_910)), Effect::Done);
            assert_eq!(venue.account(winner).initial_margin.0, 2_000 * DOLLAR);
        }
    }
}

#[test]
fn an_order_in_pieces_buys_no_more_leverage_than_whole() {
    let (mut venue, ann, bob) = pair(1_000);
    let whole = Action::Place(post_only(ann.1, Buy, 95, 10_500));
    assert_eq!(venue.run(ann.0, whole), Effect::Rejected(Rejection::Margin));
    (0..95).for_each(|_| _ = venue.send(ann.0, Action::Place(post_only(ann.1, Buy, 1, 10_500))));
    venue.send(bob.0, Action::Place(order(bob.1, Sell, 95, 10_500)));
    venue.seal();
    // A lot needs 10 of margin and loses 5.
    assert_eq!(venue.lots(ann, A), 66);
}

#[test]
fn a_flat_pair_gains_nothing_from_the_fund_by_any_move() {
    for cents in [9_900, 9_300, 8_900, 5_000, 100] {
        let (mut venue, ann, bob) = pair(1_000);
        venue.fund_insurance(100_000 * DOLLAR);
        venue.trade(A, ann, bob, 99);
        venue.send(bob.0, Action::Place(post_only(bob.1, Buy, 99, cents * 955 / 1000)));
        venue.move_marks(&[(A, cents)]);
        let equities = [ann, bob].map(|trader| venue.account(trader).equity.0);
        assert!(
            equities[0] >= 0 && equities[0] + equities[1] <= RICH + 1_000 * DOLLAR,
            "{cents}: {equities:?}"
        );
    }
}

#[test]
fn a_market_draws_at_most_a_quarter_of_the_fund_however_many_fail() {
    let (mut venue, _, bob) = pair(0);
    venue.fund_insurance(4_000 * DOLLAR);
    venue.operate(terms(A, Terms { cover: Some(Money(RICH)), ..Terms::default() }));
    for _ in 0..20 {
        let long = venue.open(1_000 * DOLLAR);
        venue.trade(A, long, bob, 90);
    }
    venue.move_marks(&[(A, 8_500)]);
    assert_eq!(audit(&venue.engine).insurance.0, 3_000 * DOLLAR);
    assert_eq!(venue.engine.status().negative_equity, 0);
    assert_conserved(&venue.engine, venue.deposits);
}

#[test]
fn a_deficit_stays_in_the_market_that_moved() {
    let (mut venue, ann, bob) = pair(20_000);
    let bystander = venue.open(10_100 * DOLLAR);
    // An old loss in B, made on purpose, draws no blame there.
    venue.send(bob.0, Action::Place(post_only(bob.1, Sell, 100, 11_000)));
    venue.send(ann.0, Action::Place(order(ann.1, Buy, 100, 11_000)));
    venue.trade(B, ann, bystander, 1_000);
    venue.trade(A, bob, ann, 700);
    let before = venue.account(bystander).equity;
    venue.move_marks(&[(A, 40_000)]);
    assert_eq!((venue.lots(ann, A), venue.lots(ann, B)), (0, 0));
    assert_eq!(venue.account(bystander).equity, before);
    assert!(venue.account(bob).equity.0 <= RICH + 20_000 * DOLLAR);
}

#[test]
fn a_move_that_the_account_had_survived_draws_no_blame() {
    let (mut venue, ann, bob) = pair(20_000);
    let bystander = venue.open(10_000 * DOLLAR);
    venue.trade(B, ann, bystander, 100);
    venue.trade(A, bob, ann, 700);
    venue.move_marks(&[(B, 8_000)]);
    let before = venue.account(bystander).equity;
    venue.move_marks(&[(A, 40_000)]);
    assert_eq!((venue.lots(ann, B), venue.account(bystander).equity), (0, before));
}

#[test]
fn open_interest_stops_at_its_limit_and_positions_can_still_change_hands() {
    let (mut venue, ann, bob) = pair(100_000);
    let cat = venue.open(RICH);
    venue.operate(terms(A, Terms { max_open_interest: Some(Money(10_000 * DOLLAR)), ..Terms::default() }));
    venue.trade(A, ann, bob, 100);
    venue.send(bob.0, Action::Place(post_only(bob.1, Sell, 1, 10_001)));
    let buy = |size, cents| Action::Place(order(cat.1, Buy, size, cents));
    assert_eq!(venue.run(cat.0, buy(1, 10_001)), Effect::Rejected(Rejection::OpenInterest));
    venue.trade(A, cat, ann, 60);
    assert_eq!([ann, bob, cat].map(|trader| venue.lots(trader, A)), [40, -100, 60]);
    assert_eq!(venue.risk(B).max_open_interest.0, RICH);
}

#[test]
fn one_wrong_price_moves_nothing_however_long_it_stands_or_often_it_is_named() {
    for cents in [1, 9_000, 1_000_000] {
        let (mut venue, ann, bob) = pair(1_000);
        venue.trade(A, ann, bob, 99);
        venue.send(SenderId::ORACLE, Action::Prices(vec![(A, Price(cents)); 3]));
        for _ in 0..40 {
            venue.wait(500);
            assert_eq!(fills(&venue.seal()), []);
        }
        assert_eq!(venue.risk(A).pending_price, Some(Price(cents)));
        venue.move_marks(&[(A, 10_000)]);
        assert_eq!((venue.lots(ann, A), venue.risk(A).pending_price), (99, None));
    }
}

#[test]
fn a_crash_is_followed_in_a_second_and_only_as_far_as_two_prices_agree() {
    let (mut venue, ann, bob) = pair(100_000);
    venue.trade(A, ann, bob, 10);
    let mut marks = Vec::new();
    for cents in [7_000, 7_000, 1, 7_000, 7_010] {
        venue.run(SenderId::ORACLE, Action::Prices(vec![(A, Price(cents))]));
        marks.push(audit(&venue.engine).markets[0].mark.0);
        venue.wait(500);
    }
    assert_eq!(marks, [10_000, 10_000, 7_000, 7_000, 7_010]);
}

#[test]
fn what_a_pending_price_would_take_can_neither_leave_nor_back_an_order() {
    let (mut venue, ann, bob) = pair(4_000);
    venue.trade(A, ann, bob, 100);
    venue.run(SenderId::ORACLE, Action::Prices(vec![(A, Price(7_000))]));
    let bid = Action::Place(Order { market: B, ..order(ann.1, Buy, 1, 9_000) });
    for action in [bid, Action::Withdraw { account: ann.1, amount: Money(DOLLAR) }] {
        assert_eq!(venue.run(ann.0, action), Effect::Rejected(Rejection::Margin));
    }
}

#[test]
fn a_key_from_the_future_is_rejected_and_silences_nothing() {
    let mut venue = Venue::new();
    let key = Key::new(venue.now + 10 * 365 * 86_400_000, 0);
    let halt = Action::Operate(Operation::Resume { market: A }.into());
    for (sender, action) in
        [(SenderId::ORACLE, Action::Prices(vec![(A, Price(10_001))])), (SenderId::OPERATOR, halt)]
    {
        venue.commit(Entry { sender, key, action });
        venue.seal();
        assert_eq!(venue.effect(sender, key), Effect::Rejected(Rejection::KeyInFuture));
    }
    venue.move_marks(&[(A, 10_002)]);
    assert_eq!(audit(&venue.engine).markets[0].mark, Price(10_002));
}

#[test]
fn a_bad_price_is_named_and_stops_no_other() {
    let (mut venue, ..) = pair(0);
    let prices = vec![(A, Price(0)), (MarketId(9), Price(5)), (B, Price(10_050))];
    let key = venue.send(SenderId::ORACLE, Action::Prices(prices));
    venue.seal();
    venue.engine = restored(&venue.engine.snapshot());
    let named = Effect::PartlyPriced { refused: 2, market: A, reason: Rejection::OutOfRange };
    assert_eq!(venue.effect(SenderId::ORACLE, key), named);
    assert_eq!(audit(&venue.engine).markets[1].mark, Price(10_050));
}

#[test]
fn a_liquidation_pays_no_rebate() {
    let (mut venue, ann, bob) = pair(1_000);
    venue.operate(terms(A, Terms { maker_fee_ppm: Some(-500), ..Terms::default() }));
    venue.trade(A, ann, bob, 90);
    venue.send(bob.0, Action::Place(post_only(bob.1, Buy, 90, 9_300)));
    let records = venue.move_marks(&[(A, 9_300)]);
    assert_eq!(fills(&records).iter().map(|fill| fill.maker.fee.0).collect::<Vec<_>>(), [0]);
    assert_eq!(audit(&venue.engine).fees.0, 0);
}

#[test]
fn protection_pulls_a_maker_s_orders_between_one_liquidation_and_the_next() {
    let mut venue = Venue::new();
    venue.list("B");
    let [ann, cat, bob] = [1_000 * DOLLAR, 1_000 * DOLLAR, RICH].map(|deposit| venue.open(deposit));
    for (market, long) in [(A, ann), (B, cat)] {
        venue.trade(market, long, bob, 90);
        venue.send(bob.0, Action::Place(Order { market, ..post_only(bob.1, Buy, 90, 9_300) }));
    }
    let protection = Protection { limit: Money(500 * DOLLAR), window_ms: 10_000 };
    venue.send(bob.0, Action::Protect(Some(protection.into())));
    assert_eq!(fills(&venue.move_marks(&[(A, 9_300), (B, 9_300)])).len(), 1);
}

/// Keeps the market priced for `seconds`, then goes on to the hour, and returns what the long pays.
fn funding_after(venue: &mut Venue, long: Trader, cents: u32, seconds: u64) -> i128 {
    let mut records = Vec::new();
    for _ in 0..seconds / 5 {
        venue.wait(5_000);
        venue.send(SenderId::ORACLE, Action::Prices(vec![(A, Price(cents))]));
        records.extend(venue.seal());
    }
    venue.wait(3_600_000 - seconds * 1000);
    records.extend(venue.seal());
    let paid =
        changes(&records).filter(|it| it.account == long.1 && matches!(it.cause, Cause::Funding { .. }));
    -paid.map(|change| change.amount.0).sum::<i128>()
}

#[test]
fn funding_is_exact_on_a_small_lot() {
    let (mut venue, ann, bob) = pair(100_000);
    venue.move_marks(&[(A, 1)]);
    venue.send(bob.0, Action::Place(post_only(bob.1, Sell, 1_000_001, 1)));
    venue.run(ann.0, Action::Place(order(ann.1, Buy, 1_000_001, 1)));
    // A lot of 0.01 owes an eighth of a millionth.
    assert_eq!(funding_after(&mut venue, ann, 1, 3_600), 125_001);
    assert_eq!(venue.risk(A).funding_rate_ppb, 12_500);
    assert_conserved(&venue.engine, venue.deposits);
}

#[test]
fn funding_follows_depth_and_the_time_that_the_market_was_open() {
    // 20 lots are the impact size. With fewer, the rate is that of interest alone.
    for (bid_lots, seconds, rate_ppb) in [(19, 3_600, 12_500), (20, 3_600, 5_000_000), (20, 35, 48_611)] {
        let (mut venue, ann, bob) = pair(100_000);
        venue.trade(A, ann, bob, 1_000);
        venue.send(bob.0, Action::Place(post_only(bob.1, Buy, bid_lots, 10_500)));
        assert_eq!(funding_after(&mut venue, ann, 10_000, seconds), rate_ppb * 100);
    }
}

#[test]
fn a_cut_in_leverage_binds_orders_at_once_and_positions_after_an_hour() {
    let (mut venue, ann, bob) = pair(1_000);
    venue.trade(A, ann, bob, 50);
    venue.send(bob.0, Action::Place(post_only(bob.1, Buy, 50, 10_000)));
    venue.operate(terms(A, Terms { max_leverage: Some(2), ..Terms::default() }));
    assert_eq!(
        venue.run(ann.0, Action::Place(order(ann.1, Buy, 1, 9_000))),
        Effect::Rejected(Rejection::Margin)
    );
    for (wait_ms, lots) in [(3_590_000, 50), (9_000, 0)] {
        venue.wait(wait_ms);
        (0..3).for_each(|_| drop(venue.move_marks(&[(A, 10_000)])));
        assert_eq!(venue.lots(ann, A), lots);
    }
}

#[test]
fn a_later_change_of_leverage_does_not_put_off_a_cut() {
    for (second, dollars) in [(2, [10, 25]), (8, [6, 6])] {
        let mut venue = Venue::new();
        for max_leverage in [5, second].map(Some) {
            venue.operate(terms(A, Terms { max_leverage, ..Terms::default() }));
            venue.seal();
            venue.wait(1_800_000);
        }
        for dollars in dollars {
            venue.seal();
            venue.engine = restored(&venue.engine.snapshot());
            assert_eq!(venue.risk(A).maintenance_margin.0 / DOLLAR, dollars);
            venue.wait(1_800_000);
        }
    }
}

#[test]
fn a_delisted_market_is_cleared_over_blocks_and_its_deficit_stays_in_it() {
    let (mut venue, ann, bob) = pair(850);
    venue.trade(A, ann, bob, 84);
    let longs: Vec<_> = (0..1_500).map(|_| venue.open(1_000 * DOLLAR)).collect();
    longs.iter().for_each(|&long| venue.trade(A, long, bob, 1));
    (0..1_500).for_each(|_| _ = venue.send(bob.0, Action::Place(post_only(bob.1, Buy, 1, 9_900))));
    venue.operate(terms(A, Terms { band_bps: Some(2_000), ..Terms::default() }));
    let delist = |cents| Operation::Control(Control::Delist { market: A, price: Some(Price(cents)) });
    let mut run = |operation: Operation| venue.run(SenderId::OPERATOR, Action::Operate(operation.into()));
    assert_eq!(run(delist(800)), Effect::Rejected(Rejection::PriceBand));
    venue.operate(delist(8_000));
    let records: Vec<Record> = (0..3).flat_map(|_| venue.seal()).collect();

    let is_settled = |cause| matches!(cause, Cause::Fill { kind: FillKind::Settlement, .. });
    assert_eq!(changes(&records).filter(|change| is_settled(change.cause)).count(), 3_000);
    let is_removed = |record: &&Record| matches!(record, Record::Removed { cause: Removal::Delisted, .. });
    assert_eq!(records.iter().filter(is_removed).count(), 1_500);
    assert_eq!(venue.account(longs[0]).balance.0, 979_950_000);
    assert!(audit(&venue.engine).accounts.iter().all(|(balance, held)| balance.0 >= 0 && held.is_empty()));
    assert_conserved(&venue.engine, venue.deposits);
    let resume = Action::Operate(Operation::Resume { market: A }.into());
    for (sender, action) in
        [(bob.0, Action::Place(order(bob.1, Buy, 1, 8_000))), (SenderId::OPERATOR, resume)]
    {
        assert_eq!(venue.run(sender, action), Effect::Rejected(Rejection::Delisted));
    }
}
