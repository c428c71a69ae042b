use crate::script::Script;

#[test]
fn a_bracket_that_has_partly_filled_stays_armed_however_its_moves_arrive() {
    let stop = "ann sell 20 within 5% reduce-only stop 98.4 entry f";
    for moves in [
        format!("f: ann buy 20 at 97 amending e; {stop} replacing s"),
        format!("f: ann buy 20 at 97 replacing e; {stop} replacing s"),
        format!("f: ann buy 20 at 97 replacing e; seal; {stop} replacing s"),
        format!("delay f: ann buy 20 at 97 amending e; {stop} replacing s"),
        format!("ann cancel s; delay f: ann buy 20 at 97 amending e; {stop}; seal; deliver"),
    ] {
        let mut script = Script::after("open ann 100000; open bob 100000; seal; e: ann buy 20 at 100");
        script.play("s: ann sell 20 within 5% reduce-only stop 90 entry e; bob sell 10 at 100; seal");
        script.play(&moves);
        script.play("bob buy 20 at 97.9; seal; mark 98");
        script.assert_lots("ann", 0);
    }
}
