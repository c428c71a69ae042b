use tidewater_types::action::Operation;

use crate::desk::A;
use crate::script::Script;

const LONG: &str = "open ann 100000; open bob 100000; seal; bob sell 10 at 100; ann buy 10 at 100; seal";

#[test]
fn a_stop_that_has_fired_sells_the_rest_though_the_mark_goes_back() {
    for (bids, is_halted) in [("bob buy 4 at 98.95", false), ("", false), ("", true)] {
        let mut script = Script::after(LONG);
        script.play(bids);
        script.play("ann sell 10 within 5% reduce-only stop 99; seal; mark 99");
        if is_halted {
            script.venue.operate(Operation::Halt { market: A });
        }
        script.play("mark 99.01; bob buy 100 at 98.95; seal");
        if is_halted {
            script.venue.operate(Operation::Resume { market: A });
            script.play("seal; bob buy 100 at 98.95; wait 2s; seal");
        }
        script.play("wait 2s; seal");
        script.assert_lots("ann", 0);
    }
}
