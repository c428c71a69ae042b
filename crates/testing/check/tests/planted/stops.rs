//! Stops that fire out of turn, or that a cancel or a revocation should have ended.

use tidewater_check::Promise::{BlockOrder, CancelMissed, Revocation};
use tidewater_types::block::{Record, Removal};
use tidewater_types::later::Delimited;
use tidewater_types::orders::Sweep;
use tidewater_types::stops::{Fired, Stop, Trigger};
use tidewater_types::*;

use crate::script::*;

const T: Micros = 1000 * MS;
const SWEPT: Effect = Effect::Swept { orders: 1 };
const CANCELLED: Effect = Effect::Cancelled { market: Some(MarketId(0)), size: Size(1) };
const CANCEL_ALL: Action = Action::CancelAll { account: None, market: None, agent: None };
const REVOKE: Action = Action::Revoke { account: ACCOUNTS[0], agent: AGENT };

fn stop() -> Stop {
    Stop::new(
        *order(ACCOUNTS[0], Side::Sell, TimeInForce::ImmediateOrCancel).order().unwrap(),
        Trigger::stop(Price(1)),
    )
}

fn waiting(sender: SenderId) -> (Script, Entry) {
    let mut script = Script::new();
    let entry = script.run(T, sender, stop().into(), Effect::Done);
    (script, entry)
}

fn fire(script: &mut Script, at_us: Micros, entry: &Entry) {
    let (Stop { order, trigger, label, .. }, effect) =
        (stop(), Effect::Placed { market: MarketId(0), filled: Size(0), resting: Size(0) });
    let fired =
        Fired { name: name(entry), order, trigger, label, effect, waits_again: false, withheld: Size(0) };
    script.record(next(at_us), Record::Fired(Delimited(fired.into())));
}

#[test]
fn a_stop_fires_after_its_blocks_cancels_and_before_its_liquidations() {
    let block = |steps: [&str; 2]| {
        let (mut script, entry) = waiting(MAKER);
        let resting = script.run(T, MAKER, quote(), RESTS);
        for step in steps {
            match step {
                "cancel" => _ = script.run(2 * T, TAKER, junk_cancel(), DONE),
                "fire" => fire(&mut script, 2 * T, &entry),
                _ => script.remove(2 * T, &resting, Removal::Liquidation),
            }
        }
        script
    };
    block(["cancel", "fire"]).holds();
    block(["fire", "cancel"]).breaks(BlockOrder);
    block(["fire", "liquidate"]).holds();
    block(["liquidate", "fire"]).breaks(BlockOrder);
}

#[test]
fn a_cancelled_stop_neither_waits_nor_fires() {
    let (mut script, entry) = waiting(MAKER);
    script.run(2 * T, MAKER, Action::Cancel { order: entry.key }, CANCELLED);
    script.holds();
    fire(&mut script, 3 * T, &entry);
    script.breaks(CancelMissed);

    let (mut script, entry) = waiting(AGENT);
    script.run(2 * T, MAKER, Action::Cancel { order: entry.key }, Effect::Rejected(Rejection::OrderGone));
    script.breaks(CancelMissed);

    let (mut script, _) = waiting(MAKER);
    script.run(2 * T, MAKER, CANCEL_ALL, SWEPT);
    script.breaks(CancelMissed);
}

#[test]
fn a_stop_that_its_grant_cut_waits_again_with_all_that_did_not_fill() {
    for whole_position in [false, true] {
        let cancelled = |size| {
            let (mut script, mut stop, market) = (Script::new(), stop(), MarketId(0));
            (stop.order.size, stop.trigger.whole_position) =
                (Size(if whole_position { 0 } else { 10 }), whole_position);
            let entry = script.run(T, AGENT, stop.into(), Effect::Done);
            let fired = Fired {
                name: name(&entry),
                order: Order { size: Size(4), ..stop.order },
                trigger: stop.trigger,
                label: None,
                effect: Effect::Placed { market, filled: Size(3), resting: Size(0) },
                waits_again: true,
                withheld: Size(6),
            };
            script.record(next(2 * T), Record::Fired(Delimited(fired.into())));
            let effect = Effect::Cancelled { market: Some(market), size: Size(size) };
            script.run(3 * T, AGENT, Action::Cancel { order: entry.key }, effect);
            script
        };
        cancelled(7).holds();
        cancelled(1).breaks(CancelMissed);
    }
}

#[test]
fn a_cancel_that_overtakes_a_stop_keeps_it_from_waiting() {
    let overtaken = |effect| {
        let mut script = Script::new();
        let entry = script.entry(T, MAKER, stop().into());
        script.run(T, MAKER, Action::Cancel { order: entry.key }, DONE);
        script.run_in(next(T), T, &entry, effect);
        script
    };
    overtaken(Effect::Rejected(Rejection::CancelledFirst)).holds();
    overtaken(Effect::Done).breaks(CancelMissed);
}

#[test]
fn a_large_sweeps_record_stands_for_no_stop() {
    let sweep = |cause| {
        Record::Sweep(Sweep { sender: Some(MAKER), account: None, market: None, cause, pending: 300 })
    };
    let (mut script, entry) = waiting(MAKER);
    script.record(next(2 * T), sweep(Removal::DeadMan));
    fire(&mut script, 6 * T, &entry);
    script.holds();

    let (mut script, entry) = waiting(MAKER);
    script.record(next(2 * T), sweep(Removal::CancelAll));
    script.run(2 * T, MAKER, CANCEL_ALL, SWEPT);
    script.remove(3 * T, &entry, Removal::CancelAll);
    script.breaks(CancelMissed);
}

#[test]
fn a_stop_that_has_fired_outlives_only_a_sweep_that_cuts_risk_and_only_if_it_is_reduce_only() {
    let swept = |cause, reduce_only| {
        let (mut script, Stop { order, trigger, label, .. }) = (Script::new(), stop());
        let order = Order { reduce_only, time_in_force: TimeInForce::GoodTillCancelled, ..order };
        let entry = script.run(T, MAKER, Stop::new(order, trigger).into(), Effect::Done);
        let (name, withheld) = (name(&entry), Size(0));
        let fired = Fired { name, order, trigger, label, effect: RESTS, waits_again: false, withheld };
        script.record(next(2 * T), Record::Fired(Delimited(fired.into())));
        let sweep = Sweep { sender: Some(MAKER), account: None, market: None, cause, pending: 300 };
        script.record(next(3 * T), Record::Sweep(sweep));
        script.remove(6 * T, &entry, Removal::EXPIRED);
        script
    };
    swept(Removal::DeadMan, true).holds();
    swept(Removal::DeadMan, false).breaks(CancelMissed);
    swept(Removal::CancelAll, true).breaks(CancelMissed);
}

#[test]
fn a_revocation_ends_its_agents_stops() {
    let revoked = |is_removed: bool| {
        let (mut script, entry) = waiting(AGENT);
        if is_removed {
            script.remove(2 * T, &entry, Removal::Revoked);
        }
        script.run(2 * T, MAKER, REVOKE, SWEPT);
        script
    };
    revoked(true).holds();
    revoked(false).breaks(Revocation);
    let mut script = revoked(true);
    script.run(3 * T, AGENT, stop().into(), Effect::Done);
    script.breaks(Revocation);
}
