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
