use std::fs;

use serde_json::json;
use tidewater_check::history::{BlockRecorder, Burst, Recorder};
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
    assert_eq!(report["violations"].as_object().unwrap().len(), 13);
    assert_eq!(report["stale_fills"], json!({"0": 1, "2": 1, "5": 1, "10": 0, "25": 0}));
    assert_eq!([&report["copies_sent"], &report["executed"], &report["blocks"]], [4, 3, 900]);
    assert_eq!([&report["per_second"][1]["admitted"], &report["per_second"][2]["refused"]], [2, 1]);
    let busy = &report["groups"]["busy"];
    assert_eq!([&busy["sent"], &busy["executed"], &busy["missed"], &busy["max_blocks"]], [4, 3, 1, 2]);
    for spread in ["ack_ms", "refusal_ms", "cancel_ms", "order_ms", "burst_cancel_ms"] {
        assert_eq!(busy[spread]["p99"].as_f64().unwrap().round(), 20.0, "{spread}");
    }
    assert_eq!(busy["regions"]["0"]["cancel_ms"], busy["cancel_ms"]);
    assert!(report["groups"]["quiet"]["cancel_ms"].is_null());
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
    bytes[8] = 9;
    fs::write(folder.join("a.events"), &bytes).unwrap();
    assert!(report().unwrap_err().to_string().contains("a.events: the history has version 9"));
}

#[test]
fn the_page_shows_names_as_text() {
    let mut script = stale_fill();
    script.facts.name = "<script>".into();
    script.facts.groups[0].name = "\"><script>".into();
    script.facts.faults.push(tidewater_check::history::Fault { label: "<script>".into(), ..fault(&[0]) });
    let page = script.report().html();
    assert!(page.contains("&lt;script&gt;") && !page.contains("<script>"));
}
