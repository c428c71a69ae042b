//! Who pays when several markets move together. Each gang is alone in its markets.

use tidewater_types::Side::{Buy, Sell};
use tidewater_types::action::Operation;
use tidewater_types::risk::{Control, Terms};
use tidewater_types::*;

use super::{RICH, terms};
use crate::desk::{A, B, Trader};
use crate::venue::{DOLLAR, Venue, audit, fills, order, post_only};

pub const FUND: i128 = 1_000_000 * DOLLAR;
pub const LOTS: u32 = 10_000;

/// With markets at a leverage of 50 and without fees, and accounts with these deposits.
pub fn set_up<const N: usize>(markets: u16, dollars: [i128; N]) -> (Venue, [Trader; N]) {
    let mut venue = Venue::new();
    (1..markets).for_each(|market| venue.list(&format!("M{market}")));
    let free =
        Terms { max_leverage: Some(50), maker_fee_ppm: Some(0), taker_fee_ppm: Some(0), ..Terms::default() };
    (0..markets).for_each(|market| venue.operate(terms(MarketId(market), free)));
    let traders = dollars.map(|dollars| venue.open(dollars * DOLLAR));
    venue.fund_insurance(FUND);
    venue.seal();
    (venue, traders)
}

/// Waits out any pause and liquidation, and returns what the fund has paid.
pub fn fund_pays(venue: &mut Venue) -> i128 {
    venue.seal();
    venue.wait(2_000);
    (0..10).for_each(|_| drop(venue.seal()));
    assert_eq!(venue.engine.status().negative_equity, 0);
    FUND - audit(&venue.engine).insurance.0
}

pub fn place(
    venue: &mut Venue,
    trader: Trader,
    market: MarketId,
    side: Side,
    lots: u32,
    cents: u32,
) -> Effect {
    venue.run(trader.0, Action::Place(Order { market, ..order(trader.1, side, lots, cents) }))
}

pub fn holds_back(venue: &Venue, market: MarketId) -> bool {
    let risk = venue.risk(market);
    risk.initial_margin.0 > 2 * risk.maintenance_margin.0
}

#[test]
fn a_bankrupt_account_collects_only_what_another_can_pay() {
    for has_bystander in [false, true] {
        let (mut venue, [ann, tom, wes, bystander]) = set_up(3, [61_000, 82_000, 21_000, 500_000]);
        venue.trade(A, tom, ann, 3 * LOTS);
        venue.trade(B, wes, tom, LOTS);
        venue.trade(MarketId(2), wes, bystander, has_bystander.into());
        venue.move_marks(&[(A, 8_000), (B, 9_200)]);
        assert_eq!(fund_pays(&mut venue) + 500_000 * DOLLAR - venue.account(bystander).equity.0, 0);
    }
}

#[test]
fn a_market_that_has_come_back_bears_no_deficit() {
    let (mut venue, [ann, tom, wes]) = set_up(2, [21_000, 42_000, 21_000]);
    venue.trade(A, ann, tom, LOTS);
    venue.trade(B, tom, wes, LOTS);
    venue.operate(Operation::Control(Control::StopTrading));
    venue.move_marks(&[(A, 8_500), (B, 8_500)]);
    venue.move_marks(&[(A, 10_000)]);
    venue.operate(Operation::Control(Control::StartTrading));
    assert_eq!(fund_pays(&mut venue) + 21_000 * DOLLAR - venue.account(ann).equity.0, 0);
}

#[test]
fn profit_is_in_doubt_while_liquidation_is_behind() {
    let (mut venue, [ann, tom, wes, rich]) = set_up(2, [22_000, 42_000, 30_000, RICH / DOLLAR]);
    venue.trade(A, ann, tom, LOTS);
    venue.trade(B, tom, wes, LOTS);
    // These are worse off than Ann, and their short is ahead of Tom.
    venue.send(rich.0, Action::Place(post_only(rich.1, Sell, 4_000, 10_001)));
    let crowd: Vec<_> = (0..4_000).map(|_| venue.open(2_020_000)).collect();
    crowd.iter().for_each(|it| _ = venue.send(it.0, Action::Place(order(it.1, Buy, 1, 10_001))));
    venue.run(wes.0, Action::Place(Order { market: B, ..post_only(wes.1, Buy, LOTS, 9_000) }));
    venue.move_marks(&[(A, 9_000), (B, 9_000)]);
    assert_ne!(venue.lots(ann, A), 0);
    place(&mut venue, tom, B, Sell, LOTS, 9_000);
    assert_eq!(fund_pays(&mut venue), 0);
}

/// Ann is long a market against the first Tom, who is long the next against the second, and so on. All fall, while the
/// first few are halted.
fn chain(halted: u16) -> (Venue, MarketId, Trader, Trader) {
    let stakes = [21_000, 42_000, 42_000, 42_000, 42_000, 42_000, 21_000, 400_000];
    let (mut venue, [links @ .., outsider]) = set_up(6, stakes);
    (0..).zip(links.windows(2)).for_each(|(market, it)| venue.trade(MarketId(market), it[0], it[1], LOTS));
    (0..halted).for_each(|market| venue.operate(Operation::Halt { market: MarketId(market) }));
    venue.move_marks(&Vec::from_iter((0..6).map(|market| (MarketId(market), 7_000))));
    (venue, MarketId(5), links[6], outsider)
}

#[test]
fn doubt_runs_the_whole_chain_and_its_last_winner_cannot_hand_over_to_an_outsider() {
    let play = |halted| {
        let (mut venue, last, wes, outsider) = chain(halted);
        venue.operate(Operation::Resume { market: last });
        // Where the chain is open, it has been deleveraged at once.
        let is_held = halted == 6;
        assert_eq!(holds_back(&venue, last), is_held);
        place(&mut venue, outsider, last, Sell, LOTS, 7_000);
        let exit = place(&mut venue, wes, last, Buy, LOTS, 7_000);
        assert_eq!(exit == Effect::Rejected(Rejection::OpenInterest), is_held);
        (0..halted).for_each(|market| venue.operate(Operation::Resume { market: MarketId(market) }));
        fund_pays(&mut venue) + 400_000 * DOLLAR - venue.account(outsider).equity.0
    };
    assert_eq!(play(1), 0);
    assert_eq!(play(6), 0);
}

#[test]
fn a_deficit_from_funding_comes_out_of_that_funding_to_the_last_unit() {
    assert_eq!(fund_a_deficit(&[(A, Price(9_800)), (B, Price(10_000))]), 0);
}

/// The winner then also gets what the debtor had left, but for one unit. The stale market's funding waits for its price.
#[test]
fn so_it_does_while_the_debtor_s_other_market_is_stale() {
    assert_eq!(fund_a_deficit(&[(A, Price(9_800))]), 2 * DOLLAR - 1);
}

/// Returns what the winner gains.
fn fund_a_deficit(prices: &[(MarketId, Price)]) -> i128 {
    let (mut venue, [ann, wes, bystander]) = set_up(2, [20_002, 20_000, 2]);
    venue.trade(A, ann, wes, LOTS - 1);
    venue.trade(B, ann, bystander, 1);
    venue.run(ann.0, Action::Withdraw { account: ann.1, amount: Money(2 * DOLLAR) });
    // That leaves her 2, and the book is empty.
    venue.move_marks(&[(A, 9_800)]);
    let before = [ann, wes, bystander].map(|it| venue.account(it).equity);
    let mut records = Vec::new();
    for _ in 0..720 {
        venue.wait(5_000);
        venue.send(SenderId::ORACLE, Action::Prices(prices.to_vec()));
        records.extend(venue.seal());
    }
    let fill = fills(&records)[0];
    assert!((fill.price, fill.size.0) == (Price(9_800), LOTS - 1) && fill.maker.fee.0 > 12 * DOLLAR);
    let gain = venue.account(wes).equity.0 - before[1].0;
    let is_stale = prices.len() == 1;
    assert!(venue.account(bystander).equity >= before[2] && (is_stale || venue.account(ann).equity.0 >= 0));
    venue.move_marks(&[(A, 9_800), (B, 10_000)]);
    assert_eq!(fund_pays(&mut venue), 0);
    assert!(venue.account(bystander).equity >= before[2] && venue.account(ann).equity.0 >= 0);
    gain
}

#[test]
fn the_rounding_of_each_fill_s_fee_leaves_no_debt() {
    let (mut venue, [ann, wes]) = set_up(1, [0, 1_000]);
    // Selling two lots at 98.01 loses 3.98. The fee is 196.02 millionths, which is 197 at once and 198 in two fills.
    venue.operate(Operation::Deposit { account: ann.1, amount: Money(4 * DOLLAR) });
    venue.trade(A, ann, wes, 2);
    venue.operate(terms(A, Terms { max_leverage: Some(200), taker_fee_ppm: Some(1), ..Terms::default() }));
    venue.run(ann.0, Action::Withdraw { account: ann.1, amount: Money(20_000 - 197) });
    (0..2).for_each(|_| _ = place(&mut venue, wes, A, Buy, 1, 9_801));
    place(&mut venue, ann, A, Sell, 2, 9_801);
    assert_eq!(fund_pays(&mut venue), 0);
}

#[test]
fn a_maker_s_fee_cannot_be_paid_with_profit_in_doubt() {
    let (mut venue, [ann, tom, wes]) = set_up(2, [2, 4, 1_000]);
    venue.trade(A, ann, tom, 1);
    let fees = Terms { maker_fee_ppm: Some(50_000), ..Terms::default() };
    venue.operate(terms(B, fees));
    venue.operate(Operation::Halt { market: A });
    venue.move_marks(&[(A, 7_000)]);
    // Tom has 34, of which 30 is in doubt. He needs 31.4 of margin there and 2 here, and the fee is 5.
    assert!(matches!(place(&mut venue, tom, B, Buy, 1, 10_000), Effect::Placed { .. }));
    place(&mut venue, wes, B, Sell, 1, 10_000);
    assert_eq!((venue.lots(tom, B), venue.account(tom).open_orders), (0, 0));
}

#[test]
fn liquidation_hands_no_profit_in_doubt_to_a_maker() {
    let (mut venue, [ann, tom, wes, weak, maker]) = set_up(3, [2, 22, 9_000, 22, 9_000]);
    venue.trade(A, ann, tom, 1);
    venue.trade(B, tom, wes, 10);
    venue.trade(B, maker, weak, 1);
    // So `weak` has too small a part of the other side to be dealt one of Tom's lots.
    venue.trade(B, maker, wes, 1_000);
    venue.trade(MarketId(2), weak, wes, 10);
    place(&mut venue, maker, B, Sell, 1, 9_710);
    venue.operate(Operation::Halt { market: A });
    let fall = Action::Prices(vec![(A, Price(7_000)), (B, Price(9_700)), (MarketId(2), Price(9_820))]);
    venue.run(SenderId::ORACLE, fall.clone());
    venue.wait(1_000);
    venue.send(SenderId::ORACLE, fall);
    // Tom waits for this rebound, so the profit is in doubt during the turn of `weak`.
    venue.run(SenderId::ORACLE, Action::Prices(vec![(B, Price(10_000))]));
    let view = venue.account(weak);
    assert!(view.equity < view.maintenance_margin);
    assert_eq!([tom, weak, maker].map(|it| venue.lots(it, B)), [10, -1, 1_001]);
    venue.move_marks(&[(B, 9_700)]);
    assert_eq!([tom, weak, maker].map(|it| venue.lots(it, B)), [0, 0, 1_000]);
}
