use tidewater_types::stops::{Stop, Trigger};
use tidewater_types::*;

use crate::desk::{A, B};
use crate::script::Script;
use crate::venue::{order, restored};

const LONG: &str = "open ann 100000; open bob 100000; seal; bob sell 50 at 100; ann buy 50 at 100; seal";

#[test]
fn an_entry_that_turns_out_to_be_on_its_stops_side_arms_nothing() {
    for arrival in ["deliver; seal; bob buy 1 at 100.1", "bob buy 1 at 100.1; seal; deliver"] {
        let mut script = Script::after(LONG);
        script.play("bob buy 100 at 99; delay e: ann sell 2 at 100.1; s: ann sell all within 5% reduce-only stop 102 entry e");
        script.play(arrival);
        script.play("seal; seal");
        script.assert_lots("ann", 49);
        script.assert_printed("s: 0 removed, Entry(Delimited(()))");
    }
}

#[test]
fn an_entry_that_filled_on_arrival_must_have_opened_the_stops_own_position() {
    let mut script = Script::after(LONG);
    script.play("open cat 100000; seal; cat grant ann");
    let [ann, bob, cat] = ["ann", "bob", "cat"].map(|name| script.trader(name));
    let venue = &mut script.venue;
    venue.list("B");
    let entries =
        [(ann.1, A, Side::Buy), (ann.1, B, Side::Buy), (cat.1, A, Side::Buy), (ann.1, A, Side::Sell)];
    let effects = entries.map(|(account, market, side)| {
        venue.run(bob.0, Action::Place(Order { market, ..order(bob.1, side.opposite(), 1, 10_000) }));
        let entry = venue.send(ann.0, Action::Place(Order { market, ..order(account, side, 1, 10_000) }));
        venue.seal();
        venue.engine = restored(&venue.engine.snapshot());
        let exit = Order { reduce_only: true, ..order(ann.1, Side::Sell, 1, 9_000) };
        venue
            .run(ann.0, Stop::new(exit, Trigger { entry: Some(entry), ..Trigger::stop(Price(9_500)) }).into())
    });
    let refused = Effect::Rejected(Rejection::NotLinkable);
    assert_eq!(effects, [Effect::Done, refused, refused, refused]);
}
