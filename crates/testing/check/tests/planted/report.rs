use std::fs;

use serde_json::json;
use tidewater_check::history::{BlockRecorder, Burst, CopyId, Event, Fault, Host, Recorder};
use tidewater_check::{History, check};
use tidewater_types::*;

use crate::script::*;

const T: Micros = 1000 * MS;

/// A quote is hit 7 ms after its cancel was sent.
fn stale_fill() -> Script {
    let mut script = Script::new();
    let resting = script.run(T, MAKER, quote(), RESTS);
    let cancel = script.entry(2 * T, MAKER, Action::Cancel { order: resting.key });
    script.take(2 * T + 7 * MS, &resting);
    script.run_in(next(2 * T + 10 * MS), 2 * T, &cancel, Effect::Rejected(Rejection::OrderGone));
    script
}

#[test]
fn the_report_counts_keys_and_times_them_from_their_due_time() {
    let mut script = stale_fill();
    script.facts.start_us = T;
    script.facts.bursts.push(Burst { start_us: 1800 * MS, end_us: 1901 * MS, cancels: true });
    let refused = script.refuse(3 * T, MAKER, client::Verdict::Refused(Refusal::KeyInFuture));
    script.answer(11 * T, &refused, client::Verdict::Refused(Refusal::KeyInFuture));
    let report = serde_json::to_value(script.report()).unwrap();
    assert_eq!(report["ok"], true);
    assert_eq!(report["violations"].as_object().unwrap().len(), 17);
    assert_eq!(report["stale_fills"], json!({"0": 1, "2": 1, "5": 1, "10": 0, "25": 0}));
    assert_eq!([&report["copies_sent"], &report["executed"], &report["blocks"]], [4, 3, 900]);
    assert_eq!([&report["per_second"][1]["admitted"], &report["per_second"][2]["refused"]], [2, 1]);
    let busy = &report["groups"]["busy"];
    assert_eq!([&busy["sent"], &busy["executed"], &busy["missed"], &busy["max_blocks"]], [4, 3, 1, 2]);
    for spread in ["ack_ms", "refusal_ms", "cancel_ms", "order_ms", "quote_ms", "take_ms", "burst_cancel_ms"]
    {
        assert_eq!(busy[spread]["p99"].as_f64().unwrap().round(), 20.0, "{spread}");
    }
    assert_eq!(busy["regions"]["0"]["cancel_ms"], busy["cancel_ms"]);
    assert!(report["groups"]["quiet"]["cancel_ms"].is_null());
}

#[test]
fn stale_fills_by_arrival_count_only_cancels_within_their_share() {
    let mut script = stale_fill();
    assert_eq!(script.report().stale_fills_by_arrival, None);
    let within = script.run(5 * T, MAKER, junk_cancel(), DONE);
    burst(&mut script, 5 * T, MAKER, 100);
    let beyond = script.run(5 * T, MAKER, junk_cancel(), DONE);
    script.events.push(Event::Overtaken(vec![(name(&within), 2), (name(&within), 10), (name(&beyond), 30)]));
    assert_eq!(
        script.report().stale_fills_by_arrival,
        Some([(0, 2), (2, 2), (5, 1), (10, 1), (25, 0)].into())
    );
}

#[test]
fn cancel_alls_and_revocations_are_counted_apart() {
    let mut script = Script::new();
    let cancel_all = Action::CancelAll { account: None, market: None, agent: None };
    script.run(T, MAKER, quote(), RESTS);
    let entry = script.entry(2 * T, MAKER, Action::Revoke { account: ACCOUNTS[0], agent: AGENT });
    script.run_in(height(2 * T + 20 * MS), 2 * T, &entry, Effect::Swept { orders: 0 });
    let entry = script.entry(3 * T, MAKER, cancel_all);
    let throttled = Refusal::Throttled { class: Class::Exit, rate_per_s: 1, retry_after_ms: 1 };
    script.answer(3 * T, &entry, client::Verdict::Refused(throttled));
    let report = serde_json::to_value(script.report()).unwrap();
    assert_eq!(report["revocations"], json!({"sent": 1, "throttled": 0, "max_blocks": 2}));
    assert_eq!(report["groups"]["busy"]["cancel_alls"], json!({"sent": 1, "throttled": 1, "max_blocks": 0}));
}

#[test]
fn a_history_without_an_audit_does_not_pass() {
    let mut script = Script::new();
    script.audit.height = Height(BLOCKS + 1);
    let report = script.report();
    assert!(!report.ok && report.unmet[0].contains("audit"));
}

#[test]
fn files_give_the_same_report_and_damaged_ones_are_refused_by_name() {
    let (script, folder) = (stale_fill(), tempfile::tempdir().unwrap());
    let folder = folder.path();
    script.write(
        &script.blocks(),
        Recorder::create(folder, "a").unwrap(),
        BlockRecorder::create(folder, "a").unwrap(),
    );
    script.facts.save(folder).unwrap();
    let report = || History::open(folder).and_then(|history| check(&history));
    assert_eq!(
        serde_json::to_value(report().unwrap()).unwrap(),
        serde_json::to_value(script.report()).unwrap()
    );

    let mut bytes = fs::read(folder.join("a.events")).unwrap();
    fs::write(folder.join("a.events"), &bytes[..bytes.len() - 4]).unwrap();
    assert!(report().unwrap_err().to_string().ends_with("a.events: the file is cut short"));
    assert_eq!(bytes[8], 5);
    let facts = fs::read_to_string(folder.join("facts.json")).unwrap();
    assert!(facts.contains(r#""version":5"#));
    fs::write(folder.join("facts.json"), facts.replace(r#""version":5"#, r#""version":3"#)).unwrap();
    for released in [2, 3, 4] {
        bytes[8] = released;
        fs::write(folder.join("a.events"), &bytes).unwrap();
        assert!(report().unwrap().ok, "the released versions are still read");
    }
    bytes[8] = 9;
    fs::write(folder.join("a.events"), &bytes).unwrap();
    assert!(report().unwrap_err().to_string().contains("a.events: the history has version 9"));
}

#[test]
fn the_page_shows_names_as_text() {
    let mut script = stale_fill();
    script.facts.name = "<script>".into();
    script.facts.groups[0].name = "\"><script>".into();
    script.facts.faults.push(Fault { label: "<script>".into(), ..fault(&[0]) });
    let page = script.report().html();
    assert!(page.contains("&lt;script&gt;") && !page.contains("<script>"));
}

/// Sends a cancel that takes this long, and has this effect.
fn cancel(script: &mut Script, at_us: Micros, sender: SenderId, wait_us: Micros, effect: Effect) -> CopyId {
    let entry = script.entry(at_us, sender, junk_cancel());
    let copy = script.send(at_us, &entry);
    let verdict = outcome(next(at_us), effect);
    script.events.push(Event::Replied { copy, at_us: at_us + wait_us, arrived: height(at_us), verdict });
    script.execute(next(at_us), &entry, effect);
    copy
}

const GONE: Effect = Effect::Rejected(Rejection::OrderGone);

#[test]
fn the_headline_covers_the_bursts_cancels_that_were_within_their_share() {
    let mut script = Script::new();
    let burst = |start_us| Burst { start_us, end_us: start_us + 200 * MS, cancels: true };
    script.facts.bursts.extend([burst(2 * T), burst(2 * T + 50 * MS), burst(8 * T)]);
    script.facts.hosts = [0.5, 3.0].map(|it| Host { stolen_percent: Some(it), ..Host::default() }).into();
    let resting = script.run(T, MAKER, quote(), RESTS);
    let removed = Effect::Cancelled { market: Some(MarketId(0)), size: Size(1) };
    script.run(2 * T, MAKER, Action::Cancel { order: resting.key }, removed);
    // The maker's share is 23 at once. Those beyond it are slow.
    for number in 1..99 {
        cancel(&mut script, 2 * T, MAKER, if number < 23 { 20 * MS } else { 500 * MS }, GONE);
    }
    cancel(&mut script, 2 * T + 340 * MS, QUIET, 30 * MS, GONE);
    cancel(&mut script, 5 * T, QUIET, 90 * MS, GONE);
    let report = script.report();
    let p99 = |cancels: tidewater_check::report::Cancels| cancels.cancel_ms.unwrap().p99.round();
    assert_eq!((report.burst_cancels.sent, p99(report.burst_cancels)), (24, 30.0));
    assert_eq!((report.cancels.sent, p99(report.cancels)), (25, 90.0));
    let removed: Vec<_> = report.bursts.iter().map(|burst| burst.cancels.removed_percent).collect();
    assert_eq!((removed, report.stolen_percent), (vec![Some(1.0), None], Some(3.0)));
}

#[test]
fn a_faults_figures_set_apart_the_senders_whose_gateway_failed() {
    let mut script = Script::new();
    script.facts.faults.push(Fault {
        gateways: vec![GatewayId(1)],
        affected: vec![GatewayId(0)],
        ..fault(&[])
    });
    script.facts.takeovers_us = Some(vec![3 * T, 4500 * MS, 9 * T]);
    cancel(&mut script, 6 * T, QUIET, 40 * MS, GONE);
    cancel(&mut script, 8 * T, QUIET, 800 * MS, GONE);
    cancel(&mut script, 4100 * MS, QUIET, 20 * MS, GONE);
    let copy = cancel(&mut script, 4200 * MS, QUIET, 700 * MS, GONE);
    script.events.insert(script.events.len() - 1, Event::Diverted { copy, from: GatewayId(1) });
    script.refuse(4300 * MS, QUIET, client::Verdict::Refused(Refusal::Unavailable));
    cancel(&mut script, 5000 * MS, QUIET, 900 * MS, GONE);
    let fault = &serde_json::to_value(script.report()).unwrap()["faults"][0];
    let p99 = |of: &serde_json::Value| of["cancel_ms"]["p99"].as_f64().unwrap().round();
    assert_eq!([fault, &fault["gateway_lived"], &fault["gateway_failed"]].map(p99), [700.0, 20.0, 700.0]);
    assert_eq!([&fault["gateway_lived"]["missed"], &fault["gateway_failed"]["missed"]], [1, 0]);
    assert_eq!(
        [&fault["affected"], &fault["settled"], &fault["settled_affected"]].map(p99),
        [20.0, 40.0, 40.0]
    );
    assert_eq!(fault["last_takeover_s"], 0.5);
}

#[test]
fn a_failed_run_gives_its_cause_first_on_the_page_and_last_in_the_text() {
    let mut script = stale_fill();
    let entry = script.entry(T, QUIET, junk_cancel());
    script.run_in(height(T + 40 * MS), T, &entry, GONE);
    script.facts.faults = [5000, 5010, 5020, 7000].map(|ms| Fault { start_us: ms * MS, ..fault(&[]) }).into();
    let report = script.report();
    assert_eq!(
        (report.cause.as_deref(), report.late_at_gateway, report.late_at_client),
        (Some("late 1"), 1, 1)
    );
    let (text, page) = (report.to_string(), report.html());
    assert!(text.ends_with("FAILED, with no safety promise broken: late 1"), "{text}");
    assert!(text.len() - text.find("script: 10.0 s").unwrap() < 2000);
    let opening = &page[..page.find("<figure>").unwrap()];
    assert!(opening.contains("late 1") && opening.contains("in-share cancels in all: p99 20.0 ms"));
    assert!(page.contains(">1-3</text>") && page.contains(">4</text>"));
}

#[test]
fn each_second_shows_the_capacity_that_was_committed_in_it() {
    let mut script = Script::new();
    let at_us = script.facts.start_us + 2_000 * MS;
    script.record(height(at_us), tidewater_types::block::Record::Capacity { per_s: Some(600) });
    let seconds = script.report().per_second;
    assert_eq!([seconds[0].capacity, seconds[3].capacity], [1_000, 600]);
}

#[test]
fn a_lost_regions_orders_are_reported_and_held_to_a_quarter_of_a_second() {
    for (wait_ms, keeps_a_second, primaries, broken) in
        [(240, true, &[5, 6][..], 0), (260, true, &[5, 6], 1), (260, false, &[5, 6], 0), (260, true, &[], 0)]
    {
        let mut script = Script::new();
        script.facts.groups[1].failover = keeps_a_second;
        script.facts.gateways.push(tidewater_check::history::Gateway { id: GatewayId(1), region: 1 });
        script.facts.faults.push(Fault { gateways: vec![GatewayId(1)], ..fault(primaries) });
        // The prompt cancels of other senders must not hide it.
        burst(&mut script, 4100 * MS, QUIET, 200);
        let (sent_us, entry) = (4200 * MS, script.entry(4200 * MS, QUIET, quote()));
        let (copy, at_us) = (script.send(sent_us, &entry), sent_us + wait_ms * MS);
        let replied =
            Event::Replied { copy, at_us, arrived: height(sent_us), verdict: outcome(next(sent_us), RESTS) };
        script.events.extend([Event::Diverted { copy, from: GatewayId(1) }, replied]);
        script.execute(next(sent_us), &entry, RESTS);
        let report = script.report();
        let orders = report.faults[0].gateway_failed_orders;
        assert_eq!((orders.sent, orders.order_ms.unwrap().p99.round()), (1, wait_ms as f64));
        assert_eq!(report.violations[&tidewater_check::Promise::SlowFailover], broken, "{report}");
    }
}

#[test]
fn one_slow_order_among_hundreds_is_a_slow_failover_whatever_else_has_failed() {
    for others in [vec![], vec![fault(&[0])]] {
        let mut script = Script::new();
        script.facts.groups[1].failover = true;
        script.facts.gateways.push(tidewater_check::history::Gateway { id: GatewayId(1), region: 1 });
        script.facts.faults.push(Fault { gateways: vec![GatewayId(1)], ..fault(&[5, 6]) });
        script.facts.faults.extend(others);
        for (sent_ms, wait_ms) in (4100..4300).map(|it| (it, 20)).chain([(4300, 260)]) {
            let (sent_us, entry) = (sent_ms * MS, script.entry(sent_ms * MS, QUIET, quote()));
            let (copy, at_us) = (script.send(sent_us, &entry), sent_us + wait_ms * MS);
            let verdict = outcome(next(sent_us), RESTS);
            script.events.push(Event::Replied { copy, at_us, arrived: height(sent_us), verdict });
            script.execute(next(sent_us), &entry, RESTS);
        }
        assert_eq!(script.report().violations[&tidewater_check::Promise::SlowFailover], 1);
    }
}

#[test]
fn a_killed_replica_must_be_ready_in_time_and_leave_cancels_as_quick_as_before() {
    let unmet = |ready_us, slow_us| {
        let mut script = Script::new();
        script.run(T, MAKER, junk_cancel(), Effect::Rejected(Rejection::OrderGone));
        script.run(slow_us, MAKER, junk_cancel(), Effect::Rejected(Rejection::OrderGone));
        let Some(Event::Replied { at_us, .. }) = script.events.last_mut() else { panic!("no reply") };
        *at_us += 20 * MS;
        let (start_us, end_us, ready_by_us) = (2 * T, Some(3 * T), Some(6 * T));
        script.facts.faults.push(Fault { start_us, end_us, ready_by_us, ready_us, ..fault(&[4]) });
        script.report().unmet.concat()
    };
    assert_eq!(unmet(Some(5 * T), 4 * T), "");
    assert!(unmet(None, 4 * T).ends_with("were not ready at 6.0 s"));
    assert!(unmet(Some(5 * T), 7 * T).ends_with("40 ms in second 7"));
}
