use tidewater_types::action::Operation;
use tidewater_types::operators::{OperatorKey, Role};
use tidewater_types::risk::{Control, Terms};
use tidewater_types::*;

use crate::venue::*;

#[test]
fn a_delisting_away_from_the_mark_and_a_change_of_cover_need_a_second_key() {
    let (mut venue, market) = (Venue::new(), MarketId(0));
    let [(long, longs), (short, shorts)] = [(); 2].map(|()| venue.open(10_000 * DOLLAR));
    let [ann, bob] = [0, 1].map(|number| {
        let (name, public_key) = (format!("key {number}").parse().unwrap(), public_key(100 + number));
        venue.operate(
            OperatorKey { name, public_key, roles: vec![Role::Markets], daily_limit: Money(0) }.into(),
        );
        SenderId(operators::NUMBERS.start + number)
    });
    venue.seal();
    venue.run(short, Action::Place(order(shorts, Side::Sell, 10, 10_000)));
    venue.run(long, Action::Place(order(longs, Side::Buy, 10, 10_000)));
    let terms = Terms { cover: Some(Money(DOLLAR)), ..Terms::default() };
    for control in
        [Control::SetTerms { market, terms }, Control::Delist { market, price: Some(Price(9_900)) }]
    {
        let action = Action::Operate(Operation::Control(control).into());
        assert_eq!(venue.run(ann, action.clone()), Effect::Rejected(Rejection::AwaitsApproval));
        assert_eq!(venue.run(bob, action), Effect::Done);
    }
    venue.list("EMPTY");
    venue.seal();
    let unheld = Control::Delist { market: MarketId(1), price: Some(Price(9_900)) };
    assert_eq!(venue.run(ann, Action::Operate(Operation::Control(unheld).into())), Effect::Done);
}

fn set_terms(venue: &mut Venue, limit: i128, terms: Terms) -> Effect {
    let (name, public_key) = ("ann".parse().unwrap(), public_key(100));
    venue.operate(
        OperatorKey { name, public_key, roles: vec![Role::Markets], daily_limit: Money(limit) }.into(),
    );
    let control = Operation::Control(Control::SetTerms { market: MarketId(0), terms });
    venue.run(SenderId(operators::NUMBERS.start), Action::Operate(control.into()))
}

/// One account is long with an eighth of its position's value, which is returned.
fn with_positions() -> (Venue, i128) {
    let mut venue = Venue::new();
    let held = 10 * 10_000 * spec("").tick_value().unwrap().0;
    let [(long, longs), (short, shorts)] = [held / 8, held].map(|deposit| venue.open(deposit));
    venue.seal();
    venue.run(short, Action::Place(order(shorts, Side::Sell, 10, 10_000)));
    venue.run(long, Action::Place(order(longs, Side::Buy, 10, 10_000)));
    (venue, held)
}

#[test]
fn a_rise_in_fees_and_a_change_of_leverage_count_by_the_positions_that_are_held() {
    let (none, old, (_, held)) = (Terms::default(), spec(""), with_positions());
    let rebate =
        Terms { taker_fee_ppm: Some(old.taker_fee_ppm + 10_000), maker_fee_ppm: Some(-10_000), ..none };
    let cut = Terms { max_leverage: Some(1), ..none };
    for (terms, amount) in [(rebate, held / 100), (cut, held - held / i128::from(old.max_leverage))] {
        let venue = &mut with_positions().0;
        assert_eq!(set_terms(venue, amount - 1, terms), Effect::Rejected(Rejection::AwaitsApproval));
        assert_eq!(set_terms(venue, amount, terms), Effect::Done);
    }
    assert_eq!(set_terms(&mut with_positions().0, 0, Terms { taker_fee_ppm: Some(0), ..none }), Effect::Done);
}

#[test]
fn renewing_a_spent_cover_counts_in_full() {
    let (mut venue, held) = with_positions();
    let (fund, cover) = (held / 25, |amount| Terms { cover: Some(Money(amount)), ..Terms::default() });
    venue.operate(Operation::FundInsurance { amount: Money(fund) });
    venue.operate(Operation::Control(Control::SetTerms { market: MarketId(0), terms: cover(fund) }));
    for _ in 0..8 {
        venue.run(SenderId::ORACLE, Action::Prices([(MarketId(0), Price(8_000))].into()));
        venue.wait(600);
    }
    let left = fund * 3 / 4;
    assert_eq!(audit(&venue.engine).insurance, Money(left));
    assert_eq!(set_terms(&mut venue, left - 1, cover(left)), Effect::Rejected(Rejection::AwaitsApproval));
    assert_eq!(set_terms(&mut venue, left - 1, cover(0)), Effect::Rejected(Rejection::AwaitsApproval));
    assert_eq!(set_terms(&mut venue, left, cover(left)), Effect::Done);
}
