use crate::script::Script;

const LONG: &str = "open ann 100000; open bob 100000; seal; bob sell 10 at 100; ann buy 10 at 100; seal";

#[test]
fn only_one_of_a_pair_fills_after_its_stop_is_replaced_by_a_plain_order() {
    let mut script = Script::after(LONG);
    script.play("t: ann sell 10 at 101; s: ann sell 10 within 5% reduce-only stop 99 pair t; bob buy 10 at 99.9; seal");
    script.play("ann sell 10 at 99.9 reduce-only replacing s; seal; bob buy 10 at 101 ioc; seal");
    script.assert_lots("ann", 0);
}
