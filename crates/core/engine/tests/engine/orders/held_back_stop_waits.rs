use tidewater_types::Money;
use tidewater_types::action::Operation;
use tidewater_types::risk::{Control, Terms};

use crate::desk::A;
use crate::script::Script;

const LONG: &str = "open ann 100000; open bob 100000; seal; bob sell 10 at 100; ann buy 10 at 100; seal";

#[test]
fn a_limit_that_a_grant_cuts_is_tried_again() {
    for time_in_force in ["ioc", "gtc"] {
        let mut script = Script::after(LONG);
        script.play("agent bot; ann limit bot to 0.5%; bob buy 10 at 98.2; seal");
        script.play(&format!("bot sell 10 at 94.05 {time_in_force} reduce-only stop 99 for ann; mark 99"));
        script.assert_lots("ann", 10);
        script.play("mark 98.3");
        script.assert_lots("ann", 0);
    }
}

#[test]
fn a_limit_that_margin_cuts_is_tried_again() {
    let mut script =
        Script::after("open ann 1010; open bob 100000; seal; bob sell 100 at 100; ann buy 100 at 100; seal");
    script.play("bob buy 100 at 89.5; ann sell 100 at 89.2 ioc reduce-only stop 99; seal; mark 98.9");
    script.assert_lots("ann", 100);
    script.play("bob buy 100 at 98.8; seal; wait 1s; seal");
    script.assert_lots("ann", 0);
}

#[test]
fn a_whole_position_that_is_too_large_for_one_order_is_closed_in_several() {
    let mut script = Script::after("open ann 1000000000000; open bob 1000000000000; seal");
    let terms = Terms { max_open_interest: Some(Money(1 << 70)), ..Terms::default() };
    script.venue.operate(Operation::Control(Control::SetTerms { market: A, terms }));
    script.play(
        &"bob sell 3000000000 at 100; ann buy 3000000000 at 100; seal; bob buy 3000000000 at 99;".repeat(2),
    );
    script.assert_lots("ann", 6_000_000_000);
    script.play("ann sell all at 98 reduce-only stop 99; seal; mark 99; wait 1s; seal");
    script.assert_lots("ann", 0);
}

#[test]
fn so_does_one_that_cannot_rest_since_nearer_orders_cover_its_position() {
    let mut script =
        Script::after("open ann 1000; open bob 9000; seal; bob sell 10 at 100; ann buy 10 at 100; seal");
    script
        .play("ann sell 10 at 98.6 reduce-only; s: ann sell 10 at 98.7 reduce-only stop 99; seal; mark 98.9");
    script.play("ann dead-man 1s; wait 2s; seal; wait 2s; seal; bob buy 10 at 98.7 ioc; seal");
    script.assert_lots("ann", 0);
}
