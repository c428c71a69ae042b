use tidewater_engine::limits::{SMALL_SWEEP, TIMER_STEPS_PER_BLOCK};
use tidewater_types::*;

use crate::script::Script;
use crate::venue::{open_orders, restored};

const LONG: &str = "open ann 1000000; open bob 100000; seal; bob sell 10 at 100; ann buy 10 at 100; seal";

const FIRED: &str = "s: ann sell 10 at 98.9 reduce-only stop 99; seal; mark 99";

#[test]
fn a_switch_and_protection_leave_a_stop_that_has_fired_however_many_orders_they_end() {
    let switch = "ann dead-man 1s; wait 2s; seal";
    let protection = "ann protect 1 1s; ann sell 1 at 98.8 post-only; bob buy 1 at 98.8; seal";
    for (sweep, bids) in [switch, protection].into_iter().flat_map(|it| [(it, 1), (it, 20 * SMALL_SWEEP)]) {
        let mut script = Script::after(LONG);
        script.play(FIRED);
        script.play(&"ann buy 1 at 90 post-only;".repeat(bids as usize));
        script.play(sweep);
        script.venue.engine = restored(&script.venue.engine.snapshot());
        let open = open_orders(&script.venue, script.trader("ann").1);
        assert_eq!(Vec::from_iter(open.iter().map(|it| it.order.key)), [script.key("s")]);
        script.play("bob buy 10 at 99 ioc; seal");
        script.assert_lots("ann", 0);
    }
}

#[test]
fn it_is_listed_and_fills_while_its_switch_waits_for_its_turn() {
    let mut script = Script::after("");
    let others = Vec::from_iter((0..3 * TIMER_STEPS_PER_BLOCK).map(|_| script.venue.onboard()));
    script.play(LONG);
    script.play(FIRED);
    let at = Some(script.venue.now + 1);
    others.into_iter().for_each(|sender| _ = script.venue.send(sender, Action::DeadMan { at }));
    script.play("ann buy 1 at 90 post-only; ann dead-man 1s; wait 2s; seal");
    assert_eq!(open_orders(&script.venue, script.trader("ann").1).len(), 1);
    assert_eq!(script.venue.engine.resting_orders(), 2);
    script.play("bob buy 10 at 99 ioc; seal");
    script.assert_lots("ann", 0);
}

#[test]
fn a_cancel_all_still_ends_it() {
    let mut script = Script::after(LONG);
    script.play(FIRED);
    script.play("ann cancel-all; seal");
    script.assert_printed("s: 10 removed, CancelAll");
}
