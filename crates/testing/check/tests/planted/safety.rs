use tidewater_check::Promise::{
    self, BlockOrder, CancelMissed, Diverged, ExecutedTwice, Lost, RefusedButExecuted, Revocation, Unanswered,
};
use tidewater_check::history::{ConnectionId, Event, Fault, Reread};
use tidewater_types::action::Operation;
use tidewater_types::admin::Admin;
use tidewater_types::block::{BlockHeader, Record, Removal};
use tidewater_types::client::Verdict;
use tidewater_types::*;

use crate::script::*;

const T: Micros = 1000 * MS;
const CANCELLED: Effect = Effect::Cancelled { market: Some(MarketId(0)), size: Size(1) };
const OVERTOOK: Effect = Effect::Cancelled { market: None, size: Size(0) };
const CANCEL_ALL: Action = Action::CancelAll { account: None, market: None, agent: None };
const REVOKE: Action = Action::Revoke { account: ACCOUNTS[0], agent: AGENT };

/// Plants a violation where a fault has taken the quorum away, since no fault excuses one.
#[track_caller]
fn planted(promise: Promise, plant: impl FnOnce(&mut Script)) {
    let mut script = Script::new();
    script.facts.faults.push(Fault { start_us: T / 2, ..fault(&[0, 1, 2, 3]) });
    script.holds();
    plant(&mut script);
    script.breaks(promise);
}

fn look_up(script: &mut Script, entry: &Entry, fate: Fate) {
    script.events.push(Event::LookedUp { sender: entry.sender, key: entry.key, at_us: 9 * T, fate });
}

#[test]
fn an_acknowledged_key_that_never_runs_is_lost() {
    planted(Lost, |script| drop(script.refuse(T, MAKER, Verdict::Ack)));
    planted(Lost, |script| drop(script.refuse(T, MAKER, outcome(next(T), OVERTOOK))));
}

#[test]
fn an_ack_with_no_outcome_to_follow_is_lost() {
    planted(Lost, |script| {
        let entry = script.refuse(T, MAKER, Verdict::Ack);
        script.execute(next(T), &entry, OVERTOOK);
    });
}

#[test]
fn an_outcome_that_changes_is_lost() {
    planted(Lost, |script| {
        let entry = script.run(T, MAKER, quote(), RESTS);
        script.answer(2 * T, &entry, outcome(next(T), RESTS));
        script.holds();
        let outcome = Outcome { height: next(2 * T), effect: RESTS };
        look_up(script, &entry, Fate::Ran { content: entry.action.fingerprint(), outcome });
    });
}

#[test]
fn silence_on_a_connection_that_stayed_up_and_was_read_is_unanswered() {
    let mut script = Script::new();
    let entry = script.entry(T, MAKER, quote());
    script.send(T, &entry);
    script.breaks(Unanswered);
    script.facts.groups[0].reads = false;
    script.holds();
    script.facts.groups[0].reads = true;
    script.events.push(Event::Disconnected { connection: ConnectionId(0), at_us: 2 * T });
    script.holds();
}

#[test]
fn a_key_runs_only_if_some_copy_may_have_got_in() {
    let mut script = Script::new();
    let entry = script.refuse(T, MAKER, Verdict::Refused(Refusal::KeyInFuture));
    script.execute(next(T), &entry, OVERTOOK);
    script.breaks(RefusedButExecuted);
    script.answer(T, &entry, Verdict::InDoubt);
    script.holds();
    look_up(&mut script, &entry, Fate::NeverRan);
    script.breaks(RefusedButExecuted);
}

#[test]
fn a_key_that_runs_again_is_executed_twice() {
    planted(ExecutedTwice, |script| {
        let entry = script.run(T, MAKER, junk_cancel(), OVERTOOK);
        script.record(next(2 * T), Record::Duplicate { sender: entry.sender, key: entry.key });
        script.holds();
        script.execute(next(9 * T), &entry, OVERTOOK);
    });
}

#[test]
fn other_content_must_get_an_error_of_its_own() {
    planted(ExecutedTwice, |script| {
        let other = Entry { action: junk_cancel(), ..script.run(T, MAKER, quote(), RESTS) };
        script.answer(2 * T, &other, Verdict::KeyReused);
        script.holds();
        script.answer(3 * T, &other, outcome(next(T), RESTS));
    });
}

#[test]
fn another_state_hash_at_one_height_has_diverged() {
    planted(Diverged, |script| {
        let header = BlockHeader { state: Digest([1; 32]), ..script.blocks()[99].header };
        script.events.push(Event::Header {
            at_us: T,
            gateway: None,
            source: NodeId::Executor(ReplicaId(6)),
            header,
        });
    });
}

#[test]
fn a_body_or_a_parent_that_does_not_match_has_diverged() {
    let script = Script::new();
    let mut blocks = script.blocks();
    blocks[9].body = codec::encode(&Record::Duplicate { sender: MAKER, key: Key::default() }).into();
    assert_breaks_only(&script.report_on(&blocks), Diverged);
    let mut blocks = script.blocks();
    blocks[9].header.parent = Digest([1; 32]);
    assert_breaks_only(&script.report_on(&blocks), Diverged);
}

#[test]
fn a_cancel_or_an_exit_after_a_take_breaks_the_block_order() {
    let swept = Effect::Swept { orders: 0 };
    for (action, effect) in [(junk_cancel(), OVERTOOK), (CANCEL_ALL, swept), (REVOKE, swept)] {
        planted(BlockOrder, |script| {
            let resting = script.run(T, MAKER, quote(), RESTS);
            script.take(2 * T, &resting);
            script.holds();
            script.run(2 * T, MAKER, action, effect);
        });
    }
}

#[test]
fn a_fill_after_a_cancel_is_a_missed_cancel() {
    planted(CancelMissed, |script| {
        let resting = script.run(T, MAKER, quote(), RESTS);
        script.run(2 * T, MAKER, Action::Cancel { order: resting.key }, CANCELLED);
        script.holds();
        script.take(3 * T, &resting);
    });
}

#[test]
fn an_order_that_rests_after_its_cancel_overtook_it_is_a_missed_cancel() {
    for effect in [Effect::Rejected(Rejection::CancelledFirst), RESTS] {
        let mut script = Script::new();
        let order = script.entry(T, MAKER, quote());
        script.run(T, MAKER, Action::Cancel { order: order.key }, OVERTOOK);
        script.run_in(next(T + 10 * MS), T, &order, effect);
        if effect == RESTS { script.breaks(CancelMissed) } else { script.holds() }
    }
}

#[test]
fn a_cancel_all_covers_smaller_keys_whether_they_rest_or_are_on_the_way() {
    planted(CancelMissed, |script| {
        script.run(T, MAKER, quote(), RESTS);
        script.run(2 * T, MAKER, CANCEL_ALL, Effect::Swept { orders: 0 });
    });
    planted(CancelMissed, |script| {
        let (resting, delayed) = (script.run(T, MAKER, quote(), RESTS), script.entry(T, MAKER, quote()));
        script.remove(2 * T, &resting, Removal::CancelAll);
        script.run(2 * T, MAKER, CANCEL_ALL, Effect::Swept { orders: 1 });
        script.run(3 * T, MAKER, quote(), RESTS);
        script.holds();
        script.run_in(next(3 * T), T, &delayed, RESTS);
    });
}

#[test]
fn a_revocation_must_clear_the_book_in_its_own_block() {
    planted(Revocation, |script| {
        let resting = script.run(T, AGENT, quote(), RESTS);
        script.run(2 * T, MAKER, REVOKE, Effect::Swept { orders: 1 });
        script.remove(2 * T + 10 * MS, &resting, Removal::Revoked);
    });
}

#[test]
fn a_revoked_agent_trades_only_after_a_newer_grant() {
    let revoked_until = |granted: &dyn Fn(&mut Script, Entry)| {
        let mut script = Script::new();
        let older = script.entry(T, MAKER, grant());
        script.run(T, MAKER, REVOKE, Effect::Swept { orders: 0 });
        granted(&mut script, older);
        script.run(3 * T, AGENT, quote(), RESTS);
        script
    };
    revoked_until(&|script, _| drop(script.run(2 * T, MAKER, grant(), Effect::Done))).holds();
    revoked_until(&|_, _| ()).breaks(Revocation);
    revoked_until(&|script, older| script.run_in(next(T), T, &older, Effect::Done)).breaks(Revocation);
    revoked_until(&|script, _| drop(script.run(3 * T, MAKER, grant(), Effect::Done))).breaks(Revocation);
}

#[test]
fn a_grant_must_take_effect() {
    planted(Revocation, |script| {
        drop(script.run(T, AGENT, quote(), Effect::Rejected(Rejection::NotAuthorised)))
    });
}

/// The taker is long one lot, and has paid 7 of funding and withdrawn 50.
fn trade(script: &mut Script) {
    let resting = script.run(T, MAKER, quote(), RESTS);
    script.take(2 * T, &resting);
    let (market, rate_ppb) = (MarketId(0), 7_000_000);
    script.record(next(3 * T), Record::FundingRate { market, rate_ppb, price: Price(500) });
    for (account, size) in ACCOUNTS.into_iter().zip([-1, 1]) {
        script.credit(3 * T, account, (-7 * size).into(), balance::Cause::Funding { market, size, rate_ppb });
    }
    script.run(4 * T, TAKER, Action::Withdraw { account: ACCOUNTS[1], amount: Money(50) }, Effect::Done);
    script.credit(4 * T, ACCOUNTS[1], -50, balance::Cause::Withdrawal { number: 1 });
    script.holds();
}

#[test]
fn one_unit_of_money_or_one_lot_out_of_place_is_caught() {
    let spoilers: [fn(&mut query::Audit); 3] = [
        |audit| audit.fees.0 += 1,
        |audit| audit.accounts[0].1[0].size -= 1,
        |audit| {
            audit.accounts[0].0.0 += 1;
            audit.accounts[1].0.0 -= 1;
        },
    ];
    for spoil in spoilers {
        planted(Promise::Money, |script| {
            trade(script);
            spoil(&mut script.audit);
        });
    }
}

#[test]
fn a_ledger_line_that_is_missing_wrong_or_out_of_turn_is_caught() {
    let spoilers: [fn(&mut balance::BalanceChange); 3] = [
        |line| (line.amount.0, line.balance.0) = (0, line.balance.0 + 50),
        |line| line.amount.0 += 1,
        |line| line.cause = balance::Cause::Withdrawal { number: 2 },
    ];
    for spoil in spoilers {
        planted(Promise::Money, |script| {
            trade(script);
            let Some(Record::Balance(line)) = script.records.get_mut(&next(4 * T)).unwrap().last_mut() else {
                panic!("the withdrawal has a line")
            };
            spoil(line);
        });
    }
}

#[test]
fn credits_reversals_and_fees_paid_out_move_money_in_and_out() {
    planted(Promise::Money, |script| {
        trade(script);
        let (account, amount, reference) = (ACCOUNTS[0], Money(9), String::from("wire"));
        script.operate(
            5 * T,
            Operation::Admin(Admin::Credit { account, amount, reference: reference.clone() }),
        );
        script.credit(5 * T, account, 9, balance::Cause::Deposit);
        script.holds();
        script.operate(6 * T, Operation::Admin(Admin::Reverse { reference: reference.clone() }));
        script.credit(6 * T, account, -9, balance::Cause::Reversal);
        script.holds();
        script.operate(
            7 * T,
            Operation::Admin(Admin::PayFees { amount: Money(2), to_insurance: false, reference }),
        );
        script.audit.fees.0 -= 2;
        script.holds();
        script.audit.insurance.0 += 2;
    });
}

#[test]
fn a_history_of_version_2_has_no_ledger_and_pays_funding_by_the_lot() {
    let mut script = Script::new();
    let resting = script.run(T, MAKER, quote(), RESTS);
    script.take(2 * T, &resting);
    script.record(next(3 * T), Record::Funding { market: MarketId(0), per_lot: Money(7) });
    script.records.values_mut().for_each(|records| records.retain(|it| !matches!(it, Record::Balance(_))));
    script.breaks(Promise::Money);
    script.facts.has_no_ledger = true;
    script.breaks(Promise::Money);
    script.audit.accounts[0].0.0 += 7;
    script.audit.accounts[1].0.0 -= 7;
    script.holds();
}

#[test]
fn negative_equity_at_a_fresh_price_is_caught() {
    // The maker is short one lot from 100, which is worth 2 for each tick, and has 1,000,000.
    let at_mark = |mark, stale| {
        let mut script = Script::new();
        let resting = script.run(T, MAKER, quote(), RESTS);
        script.take(2 * T, &resting);
        (script.audit.markets[0].mark, script.audit.markets[0].stale) = (Price(mark), stale);
        script
    };
    at_mark(500_100, false).holds();
    at_mark(500_101, false).breaks(Promise::Money);
    at_mark(500_101, true).holds();
}

#[test]
fn a_block_that_is_missing_or_changed_after_the_run_is_forgotten() {
    let reread = |spoil: fn(&mut Vec<(Height, Option<Reread>)>)| {
        let mut script = Script::new();
        let mut read = script.blocks().iter().map(|it| (it.header.height, Some(Reread::of(it)))).collect();
        spoil(&mut read);
        script.events.extend(read.into_iter().map(|(height, block)| Event::Reread { height, block }));
        script
    };
    reread(|_| ()).holds();
    reread(|read| _ = read.remove(0)).breaks(Promise::Forgotten);
    reread(|read| read[500].1 = None).breaks(Promise::Forgotten);
    reread(|read| read[500].1 = read[499].1).breaks(Promise::Forgotten);
    reread(|read| read[500].1.as_mut().unwrap().body = Digest([1; 32])).breaks(Promise::Forgotten);
    let stopped_short = reread(|read| *read = vec![read[0], (Height(BLOCKS), None)]);
    assert_eq!(stopped_short.report().violations[&Promise::Forgotten], BLOCKS - 1);
}
