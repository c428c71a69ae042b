//! Cancels of several orders, and of other senders' orders.

use tidewater_check::Promise::{CancelMissed, Revocation};
use tidewater_types::block::{OrderRef, Record, Removal};
use tidewater_types::orders::{Ladder, Quoted, Sweep};
use tidewater_types::*;

use crate::script::*;

const T: Micros = 1000 * MS;
const SWEPT: Effect = Effect::Swept { orders: 0 };
const GONE: Effect = Effect::Rejected(Rejection::OrderGone);

fn cancel_all(account: Option<AccountId>, market: Option<MarketId>, agent: Option<SenderId>) -> Action {
    Action::CancelAll { account, market, agent }
}

/// A quote with a key from a fast clock is answered at 1.02 s, and outlives this cancel-all.
fn outliving(quoter: SenderId, sent_us: Micros, sender: SenderId, action: Action) -> Script {
    let mut script = Script::new();
    let order = script.entry(T + 900 * MS, quoter, quote());
    script.run_in(next(T), T, &order, RESTS);
    script.run(sent_us, sender, action, SWEPT);
    script
}

#[test]
fn a_cancel_all_removes_what_was_answered_before_it_was_sent_whatever_the_key() {
    let everything = || cancel_all(None, None, None);
    outliving(MAKER, T + 20 * MS, MAKER, everything()).holds();
    outliving(MAKER, T + 20 * MS + 1, MAKER, everything()).breaks(CancelMissed);
    let (at_us, own, other) = (T + 50 * MS, Some(ACCOUNTS[0]), Some(ACCOUNTS[1]));
    outliving(MAKER, at_us, MAKER, cancel_all(other, None, None)).holds();
    outliving(MAKER, at_us, MAKER, cancel_all(None, Some(MarketId(1)), None)).holds();
    outliving(MAKER, at_us, MAKER, cancel_all(own, Some(MarketId(0)), None)).breaks(CancelMissed);
    // An account's owner and the operator reach its agents. An agent reaches only its own orders.
    outliving(AGENT, at_us, MAKER, everything()).holds();
    outliving(AGENT, at_us, MAKER, cancel_all(own, None, None)).breaks(CancelMissed);
    outliving(AGENT, at_us, MAKER, cancel_all(own, None, Some(AGENT))).breaks(CancelMissed);
    outliving(AGENT, at_us, MAKER, cancel_all(own, None, Some(QUIET))).holds();
    outliving(AGENT, at_us, SenderId::OPERATOR, cancel_all(own, None, None)).breaks(CancelMissed);
    outliving(MAKER, at_us, AGENT, cancel_all(own, None, None)).holds();
}

#[test]
fn no_cancel_is_told_that_an_order_which_it_may_cancel_is_gone_while_it_rests() {
    let told = |sender, action: fn(OrderRef) -> Action, effect| {
        let mut script = Script::new();
        let resting = script.run(T, AGENT, quote(), RESTS);
        script.run(2 * T, sender, action(name(&resting)), effect);
        script
    };
    let one = |order: OrderRef| Action::Cancel { order: order.key };
    let many = |order| Action::CancelMany { orders: vec![order] };
    for sender in [AGENT, MAKER, SenderId::OPERATOR] {
        told(sender, one, GONE).breaks(CancelMissed);
        told(sender, one, DONE).breaks(CancelMissed);
        told(sender, many, SWEPT).breaks(CancelMissed);
    }
    told(TAKER, one, DONE).holds();
    told(TAKER, many, SWEPT).holds();
    let replace = |old: OrderRef| Action::Replace { old: old.key, order: *quote().order().unwrap() };
    told(AGENT, replace, RESTS).breaks(CancelMissed);
    told(AGENT, replace, Effect::Rejected(Rejection::Halted)).holds();
}

#[test]
fn an_owners_cancel_removes_its_agents_order_or_stops_it_on_the_way() {
    let mut script = Script::new();
    let resting = script.run(T, AGENT, quote(), RESTS);
    script.remove(2 * T, &resting, Removal::Cancelled);
    let cancelled = Effect::Cancelled { market: Some(MarketId(0)), size: Size(1) };
    script.run(2 * T, MAKER, Action::Cancel { order: resting.key }, cancelled);
    script.holds();
    let delayed = script.entry(3 * T, AGENT, quote());
    script.run(3 * T, MAKER, Action::Cancel { order: delayed.key }, DONE);
    script.holds();
    script.run_in(next(3 * T + 10 * MS), 3 * T, &delayed, RESTS);
    script.breaks(CancelMissed);
}

#[test]
fn a_supervisor_is_not_told_that_an_order_is_cancelled_if_it_rests_then_or_later() {
    for placed_at in [2 * T, 4 * T] {
        let (mut script, supervisor) =
            (Script::new(), orders::Supervisor { account: ACCOUNTS[0], agent: TAKER });
        script.run(T, MAKER, supervisor.into(), Effect::Done);
        let resting = script.run(placed_at, AGENT, quote(), RESTS);
        script.run(
            3 * T,
            TAKER,
            Action::Cancel { order: resting.key },
            Effect::Rejected(Rejection::Ambiguous),
        );
        script.holds();
        script.run(3 * T, TAKER, Action::Cancel { order: resting.key }, DONE);
        script.breaks(CancelMissed);
    }
}

#[test]
fn one_record_may_stand_for_a_sweep_if_the_others_follow_within_2_s() {
    let revoke = Action::Revoke { account: ACCOUNTS[0], agent: AGENT };
    for (sender, action, cause, promise) in [
        (MAKER, revoke, Removal::Revoked, Revocation),
        (AGENT, cancel_all(None, None, None), Removal::CancelAll, CancelMissed),
    ] {
        let swept = |market, then: &dyn Fn(&mut Script, &Entry)| {
            let mut script = Script::new();
            let resting = script.run(T, AGENT, quote(), RESTS);
            let sweep = Sweep { sender: Some(AGENT), account: None, market, cause, pending: 1 };
            script.record(next(2 * T), Record::Sweep(sweep));
            script.run(2 * T, sender, action.clone(), Effect::Swept { orders: 1 });
            script.run(
                2 * T,
                AGENT,
                Action::Cancel { order: resting.key },
                if market.is_none() { GONE } else { Effect::Rejected(Rejection::Halted) },
            );
            then(&mut script, &resting);
            script
        };
        let removed_at =
            |at_us| move |script: &mut Script, resting: &Entry| script.remove(at_us, resting, cause);
        swept(None, &removed_at(4 * T)).holds();
        swept(None, &removed_at(4 * T + 10 * MS)).breaks(promise);
        swept(None, &|_, _| ()).breaks(promise);
        swept(None, &|script, resting| script.take(3 * T, resting)).breaks(promise);
        assert!(swept(Some(MarketId(1)), &removed_at(3 * T)).report().violations[&promise] > 0);
        // Time in which no block was made does not count.
        let mut script = swept(None, &removed_at(3 * T));
        script.outage = (next(2 * T + 500 * MS), 5000);
        script.holds();
    }
}

#[test]
fn a_mass_quotes_order_goes_by_the_key_of_its_message() {
    let quoted_with_key_of = |key_us| {
        let mut script = Script::new();
        script.run(2 * T, MAKER, cancel_all(None, None, None), SWEPT);
        let order = *quote().order().unwrap();
        let (account, market, asks) = (order.account, order.market, vec![(order.price, order.size)]);
        let ladder = Ladder { account, market, bids: Vec::new(), asks, cancels_only: false };
        let message = script.entry(key_us, MAKER, Action::Quote(Box::new(ladder)));
        let placed = Entry { key: Key::new(0, 7), ..message.clone() };
        script.record(next(3 * T), Record::Quoted(Quoted { name: name(&placed), order, rejection: None }));
        script.run_in(next(3 * T), 3 * T, &message, Effect::Quoted { bids: 0, asks: 1 });
        script.take(4 * T, &placed);
        script
    };
    quoted_with_key_of(3 * T).holds();
    quoted_with_key_of(T).breaks(CancelMissed);
}

#[test]
fn a_post_only_order_may_rest_earlier_in_the_block_of_its_revocation_but_not_fill() {
    let revoked = |quote_is_first: bool| {
        let mut script = Script::new();
        let (resting, revoke) =
            (script.entry(T, AGENT, quote()), Action::Revoke { account: ACCOUNTS[0], agent: AGENT });
        if !quote_is_first {
            script.run(T, MAKER, revoke.clone(), SWEPT);
        }
        script.run_in(next(T), T, &resting, RESTS);
        script.remove(T, &resting, Removal::Revoked);
        if quote_is_first {
            script.run(T, MAKER, revoke, SWEPT);
        }
        script
    };
    revoked(true).holds();
    revoked(false).breaks(Revocation);
}
