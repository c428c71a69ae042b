//! An isolated position's margin.

use tidewater_check::Promise;
use tidewater_types::block::Record;
use tidewater_types::later::Delimited;
use tidewater_types::margin::{LeverageChoice, MarginChange, MarginMove};
use tidewater_types::*;

use crate::script::*;

const T: Micros = 1000 * MS;

fn change(script: &mut Script, at_us: Micros, moved: i128, margin: i128) {
    let change = MarginChange {
        account: ACCOUNTS[1],
        market: MarketId(0),
        moved: Money(moved),
        margin: Money(margin),
    };
    script.record(next(at_us), Record::IsolatedMargin(Delimited(change)));
}

/// The taker opens an isolated position with a margin of 20, after a fee of 3, and adds 5.
fn open(script: &mut Script) {
    let (account, market) = (ACCOUNTS[1], MarketId(0));
    script.run(
        T,
        TAKER,
        LeverageChoice { account, market, leverage: None, isolated: true }.into(),
        Effect::Done,
    );
    let resting = script.run(T, MAKER, quote(), RESTS);
    script.take(2 * T, &resting);
    change(script, 2 * T, 23, 20);
    change(script, 3 * T, 5, 25);
    script.run(3 * T, TAKER, MarginMove { account, market, amount: Money(5) }.into(), Effect::Done);
    script.holds();
}

#[test]
fn margin_that_is_taken_unasked_or_does_not_add_up_is_caught() {
    for (moved, margin) in [(1, 26), (-1, 25), (0, 26)] {
        let mut script = Script::new();
        open(&mut script);
        change(&mut script, 4 * T, moved, margin);
        script.breaks(Promise::Money);
    }
}
