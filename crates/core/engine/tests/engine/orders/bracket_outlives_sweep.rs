use tidewater_types::stops::{Stop, Trigger};
use tidewater_types::*;

use crate::desk::B;
use crate::script::Script;
use crate::venue::order;

#[test]
fn a_liquidation_leaves_the_exit_of_an_entry_that_it_leaves() {
    let mut script =
        Script::after("open ann 1000; open bob 100000; seal; bob sell 95 at 100; ann buy 95 at 100; seal");
    let (ann, bob) = (script.trader("ann"), script.trader("bob"));
    let ten = |account, side, cents| Order { market: B, ..order(account, side, 10, cents) };
    script.venue.list("B");
    script.venue.seal();
    let entry = Stop::new(ten(ann.1, Side::Buy, 10_100), Trigger::stop(Price(10_100)));
    let trigger =
        Trigger { entry: Some(script.venue.send(ann.0, entry.into())), ..Trigger::stop(Price(10_000)) };
    let exit = Order { reduce_only: true, ..ten(ann.1, Side::Sell, 9_900) };
    assert_eq!(script.venue.run(ann.0, Stop::new(exit, trigger).into()), Effect::Done);
    script.play("bob buy 95 at 94; seal; mark 94");

    let venue = &mut script.venue;
    assert!(venue.lots(ann, MarketId(0)) < 95);
    venue.operate(action::Operation::Deposit { account: ann.1, amount: Money(1 << 32) });
    venue.send(bob.0, Action::Place(ten(bob.1, Side::Sell, 10_100)));
    venue.send(bob.0, Action::Place(ten(bob.1, Side::Buy, 9_900)));
    let lots = [10_100, 9_900].map(|cents| {
        venue.move_marks(&[(B, cents)]);
        venue.lots(ann, B)
    });
    assert_eq!(lots, [10, 0]);
}
