use crate::script::Script;

const LONG: &str = "open ann 100000; open bob 100000; seal; bob sell 30 at 100; ann buy 30 at 100; seal";

#[test]
fn an_amendment_includes_what_a_stop_filled_before_it_waited_again() {
    let mut script = Script::after(LONG);
    script.play("bob buy 6 at 98.9; s: ann sell 10 within 0.5% reduce-only stop 99; seal; mark 99");
    script.play("bob buy 30 at 97; ann sell 10 at 97 reduce-only amending s; seal");
    script.assert_lots("ann", 20);
}

#[test]
fn the_piece_of_a_stop_that_rests_carries_the_fills_of_those_before() {
    let mut script = Script::after(LONG);
    script.play("agent bot; ann limit bot to 0.5%; seal; s: bot sell 10 at 98 reduce-only stop 99 for ann");
    script.play("bob buy 6 at 98.9; seal; mark 99; mark 98.2");
    script.assert_printed("s: fired with limit 98, filled 0, left 4, Open");
    script.play("bob buy 30 at 97.9; bot sell 10 at 97.9 reduce-only amending s for ann; seal");
    script.assert_lots("ann", 20);
}
