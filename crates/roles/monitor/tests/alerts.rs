//! The alert rules, run by Prometheus's `promtool`.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;
use std::time::Instant;

use serde_json::{Value, json};
use tidewater_cluster::Report;
use tidewater_config::NodeName;
use tidewater_monitor::{Sample, Verdict};
use tidewater_types::NodeId;
use tidewater_types::machine::Status;

const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../deploy");

fn promtool(tests: &Path) {
    let output = Command::new("promtool").args(["test", "rules"]).arg(tests).output();
    let output = output.expect("promtool is in Debian's package prometheus");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
}

#[test]
fn every_alert_fires_at_the_default_scrape_interval() {
    let path = Path::new(DEPLOY).join("alerts.test.yml");
    promtool(&path);
    let tests = std::fs::read_to_string(path).unwrap();
    for line in include_str!("../../../../deploy/alerts.yml").lines() {
        assert!(
            line.split_once("- alert: ").is_none_or(|(_, name)| tests.contains(name)),
            "untested: {line}"
        );
    }
}

/// The last good scrape is at 18 s, and the next fails only after its timeout of 2 s.
#[test]
fn an_outage_pages_within_ten_seconds_though_its_cause_changes_and_a_blip_does_not() {
    let series =
        |name: &str, values: &str| json!({ "series": format!("tidewater_{name}"), "values": values });
    let mut input = vec![series("taking_traders{node='gateway-0'}", "1x3 0 1x5 stale")];
    for replica in 0..4 {
        input.push(series(&format!("ready{{node='primary-{replica}'}}"), "1x11 0x9"));
        input.push(series(&format!("serving{{node='executor-{replica}'}}"), "1x20"));
        input.push(series(&format!("markets_open{{node='executor-{replica}'}}"), "1x20"));
    }
    let expr = "count(count_over_time(ALERTS{alertname='OrdersCannotRun', alertstate='firing'}[1m]))";
    let checks = json!([
        { "eval_time": "20s", "expr": expr },
        { "eval_time": "26s", "expr": expr, "exp_samples": [{ "value": 1 }] },
    ]);
    run_rules("2s", json!([{ "interval": "2s", "input_series": input, "promql_expr_test": checks }]));
}

fn run_rules(every: &str, tests: Value) {
    let (file, rules) = (tempfile::NamedTempFile::new().unwrap(), [format!("{DEPLOY}/alerts.yml")]);
    serde_json::to_writer(
        &file,
        &json!({ "rule_files": rules, "evaluation_interval": every, "tests": tests }),
    )
    .unwrap();
    promtool(file.path());
}

/// A venue whose first `replicas` serve with these metrics. The others are behind, and know nothing.
fn venue(replicas: u8, gateway_is_ready: bool, metrics: &[(&str, f64)]) -> Sample {
    let mut reports = BTreeMap::new();
    let mut add = |name: String, is_ready: bool, metrics: &[(&str, f64)]| {
        let mut status = Status { waiting_for: (!is_ready).then(String::new), ..Status::default() };
        metrics.iter().for_each(|&(name, value)| status.add(name, &[], value));
        let node: NodeName = name.parse().unwrap();
        reports.insert(
            node.0,
            Report { node, venue: String::new(), responsive: true, status, usage: Default::default() },
        );
    };
    for replica in 0..7 {
        let serves = replica < replicas;
        let behind = [("serving", 0.0), ("markets_open", 9.0), ("trading_stopped", 1.0)];
        add(format!("primary-{replica}"), serves, &[]);
        add(
            format!("executor-{replica}"),
            serves,
            &if serves { [&[("serving", 1.0)], metrics].concat() } else { behind.into() },
        );
    }
    add("gateway-0".into(), gateway_is_ready, &[("taking_traders", gateway_is_ready.into())]);
    add("gateway-1".into(), true, &[]);
    Sample { taken: Instant::now(), unix_s: 0.0, reports, silent: BTreeMap::new() }
}

/// Of shard 1, only the first `workers` run.
fn with_workers(mut sample: Sample, workers: u8) -> Sample {
    for (node, report) in &mut sample.reports {
        if let NodeId::Primary(replica) = node {
            report.status.add("worker_up", &[("shard", "0")], 1.0);
            report.status.add("worker_up", &[("shard", "1")], (replica.0 < workers).into());
        }
    }
    sample
}

/// Replicas 0 to 2 do not answer, and the others say whether their primaries and their workers reach them.
fn out_of_sight(mut sample: Sample, [primaries, workers]: [bool; 2]) -> Sample {
    sample.reports.retain(|node, _| node.replica().is_none_or(|it| it.0 >= 3));
    let blank = Report { status: Status::default(), ..sample.reports.values().next().unwrap().clone() };
    for (name, is_linked) in [("primary-3", primaries), ("worker-3-0", true), ("worker-3-1", workers)] {
        let node: NodeName = name.parse().unwrap();
        let report = sample.reports.entry(node.0).or_insert(Report { node, ..blank.clone() });
        for replica in ["0", "1", "2"] {
            report.status.add("linked", &[("replica", replica)], is_linked.into());
        }
    }
    sample
}

#[test]
fn reduce_only_markets_are_not_called_open() {
    let text =
        |count| Verdict::of(&venue(7, true, &[("markets_open", 3.0), ("markets_reduce_only", count)])).text;
    assert_eq!(text(1.0), "Orders can run in 2 of 3 markets: 0 halted, 0 with a stale price, 1 reduce-only");
    assert!(text(3.0).starts_with("Only closing orders can run"));
}

#[test]
fn a_shard_without_a_quorum_is_named_whatever_it_does_to_replicas_and_gateways() {
    for (replicas, gateway_is_ready) in [(7, true), (7, false), (0, true), (0, false)] {
        let Verdict { text, .. } = Verdict::of(&with_workers(venue(replicas, gateway_is_ready, &[]), 3));
        assert!(text.contains("no quorum in shard 1. 3 of its workers run"), "{text}");
    }
}

#[test]
fn the_alert_gives_the_same_cause_as_status_and_the_page() {
    let (open, none) = (("markets_open", 3.0), ("markets_open", 0.0));
    let cases = [
        (venue(4, true, &[open, ("markets_stale", 1.0)]), Value::Null),
        (venue(3, false, &[open]), json!("no_quorum")),
        (with_workers(venue(7, true, &[open]), 4), Value::Null),
        (with_workers(venue(7, true, &[open]), 3), json!("no_quorum")),
        (with_workers(venue(7, true, &[none, ("markets_stale", 2.0)]), 0), json!("no_quorum")),
        (with_workers(venue(7, false, &[open]), 3), json!("no_quorum")),
        (with_workers(venue(0, true, &[open]), 0), json!("no_quorum")),
        (out_of_sight(with_workers(venue(7, true, &[open]), 6), [true, true]), Value::Null),
        (out_of_sight(with_workers(venue(7, true, &[open]), 6), [true, false]), json!("no_quorum")),
        (out_of_sight(with_workers(venue(7, true, &[open]), 6), [false, true]), json!("no_quorum")),
        (venue(7, false, &[none]), json!("no_gateway")),
        (venue(6, true, &[open, ("trading_disks_full", 1.0), ("trading_stopped", 1.0)]), json!("disks_full")),
        (
            venue(6, true, &[none, ("trading_unconfirmed_clock", 1.0), ("trading_stopped", 1.0)]),
            json!("unconfirmed_clock"),
        ),
        (venue(6, true, &[none, ("trading_stopped", 1.0)]), json!("stopped")),
        (venue(6, true, &[none, ("markets_stale", 2.0), ("trading_reopening", 1.0)]), json!("stale_oracle")),
        (venue(6, true, &[none, ("markets_halted", 2.0)]), json!("no_market")),
        (venue(6, true, &[open, ("trading_reopening", 1.0)]), json!("reopening")),
    ];
    let tests = cases.map(|(sample, cause)| {
        let verdict = Verdict::of(&sample);
        assert_eq!((json!(verdict.cause), verdict.can_run), (cause.clone(), Some(cause.is_null())));
        let mut series = Vec::new();
        for (node, Report { status, .. }) in &sample.reports {
            let metrics = status.metrics.iter().map(|metric| (metric.name.as_str(), &metric.labels[..], metric.value));
            for (name, labels, value) in metrics.chain([("ready", &[][..], status.waiting_for.is_none().into())]) {
                let labels: String = labels.iter().map(|(key, value)| format!(",{key}='{value}'")).collect();
                series.push(json!({ "series": format!("tidewater_{name}{{node='{node}'{labels}}}"), "values": format!("{value}x5") }));
            }
        }
        let firing = cause.as_str().map(|cause| json!({ "labels": format!("{{cause='{cause}'}}"), "value": 1 }));
        let expr = "count by (cause) (ALERTS{alertname='OrdersCannotRun', alertstate='firing'})";
        let check = json!({ "eval_time": "3m", "expr": expr, "exp_samples": Vec::from_iter(firing) });
        json!({ "interval": "1m", "input_series": series, "promql_expr_test": [check] })
    });
    run_rules("1m", json!(tests));
}
