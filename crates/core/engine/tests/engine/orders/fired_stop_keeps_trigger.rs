use tidewater_types::query::Query;
use tidewater_types::stops::Trigger;
use tidewater_types::*;

use crate::script::Script;
use crate::venue::{bytes, restored};

/// The tag of `Query::FullWorkingOrders`. This file must also build on release 0.4.0, which has no name for it.
const FULL_WORKING_ORDERS: u8 = 28;

fn keeps_a_trigger(script: &mut Script) -> bool {
    bytes(&script.venue.engine.snapshot()).windows(11).any(|it| it == b"fired_stops")
}

#[test]
fn a_stop_that_has_fired_is_listed_with_its_trigger_until_it_ends() {
    for end in ["ann cancel s", "ann cancel-all", "bob buy 10 at 101 ioc"] {
        let mut script = Script::after("open ann 1000000; open bob 100000; seal");
        script.play("s: ann sell 10 at 101 stop 99; seal; mark 99; seal");
        script.venue.engine = restored(&script.venue.engine.snapshot());
        assert!(keeps_a_trigger(&mut script));
        let (ann, account) = script.trader("ann");
        let query: Query = borsh::from_slice(&codec::encode(&(FULL_WORKING_ORDERS, account, 0u8))).unwrap();
        let fired = codec::encode(&vec![(ann, script.key("s"), Trigger::stop(Price(9_900)))]);
        assert!(codec::encode(&script.venue.engine.query(ann, &query)).ends_with(&fired));
        script.play(&format!("{end}; seal"));
        assert!(!keeps_a_trigger(&mut script), "after {end}");
    }
}
