use crate::script::Script;

const LONG: &str = "open ann 100000; open bob 100000; seal; bob sell 10 at 100; ann buy 10 at 100; seal";

#[test]
fn a_move_that_is_overtaken_leaves_the_stop_where_it_was() {
    for overtaker in ["ann sell 10 within 5% reduce-only stop 98.7 replacing b", "ann cancel b"] {
        let mut script = Script::after(LONG);
        script.play("bob buy 10 at 97.9; a: ann sell 10 within 5% reduce-only stop 98.5");
        script.play("delay b: ann sell 10 within 5% reduce-only stop 98.6 replacing a");
        script.play(overtaker);
        script.play("deliver; seal; mark 98");
        script.assert_printed("b: rejected, CancelledFirst");
        script.assert_lots("ann", 0);
    }
}
