use std::collections::{BTreeMap, BTreeSet};

use serde_json::Value;
use tidewater_check::History;
use tidewater_check::history::Event;
use tidewater_types::Action;

use crate::{Bench, count, room_for_a_venue};

const LOAD: &str = r#"
name = "faults"
seed = 1
venue = { markets = 5, accounts = 100, topology = "metro" }

[[group]]
name = "retriers"
senders = 12
role = "agent"
rate = 600
mix = { quote = 40, cancel = 35, replace = 10, take = 10, flash = 5 }
resting_each = 20
retry = { after_ms = 200, copies = 3, to = "other", until = "outcome" }

[[group]]
name = "askers"
senders = 30
role = "owner"
rate = 300
mix = { limit = 40, cancel = 35, take = 24, cancel_all = 1 }
senders_per_connection = 2
"#;

fn survive(seconds: u32, events: &[&str]) -> Value {
    let _turn = room_for_a_venue();
    let list: Vec<String> = events.iter().map(|event| format!("{{ {event} }}")).collect();
    let report =
        Bench::new(&format!("seconds = {seconds}\nevent = [{}]\n{LOAD}", list.join(", "))).run_safely(&[]);
    assert_eq!(report["faults"].as_array().unwrap().len(), events.len());
    report
}

#[test]
fn pauses_cuts_and_lag_break_no_safety_promise() {
    survive(
        6,
        &[
            r#"at = 0.5, do = "pause", target = "leader", for_ms = 1000"#,
            r#"at = 1.0, do = "lag", target = "worker:3.0", for_ms = 2000, delay_ms = 500"#,
            r#"at = 2.0, do = "isolate", target = "leader", for_ms = 1000, direction = "out""#,
            r#"at = 3.5, do = "isolate", target = "region:1", for_ms = 1000, direction = "in""#,
            r#"at = 4.0, do = "pause", target = "gateway:5", for_ms = 1000"#,
        ],
    );
}

/// Each bound is one that the fault itself enforces, so a busy machine cannot break it.
#[test]
fn slow_and_half_broken_parts_are_felt_and_break_no_safety_promise() {
    let report = survive(
        9,
        &[
            r#"at = 0.5, do = "deafen", target = "all", for_ms = 700"#,
            r#"at = 2.0, do = "limp", target = "all", for_ms = 1000, run_ms = 20, stop_ms = 200"#,
            r#"at = 4.0, do = "slow_disk", target = "all", for_ms = 1000, delay_ms = 100"#,
            r#"at = 6.0, do = "partition", replicas = [0, 3, 4], for_ms = 1500"#,
            r#"at = 8.0, do = "limp", target = "executor:5", for_ms = 500, run_ms = 10, stop_ms = 60"#,
        ],
    );
    for (fault, least_ms) in [(0, 500.0), (1, 150.0), (2, 100.0)] {
        let fault = &report["faults"][fault];
        assert!(fault["cancel_ms"]["max"].as_f64().unwrap() > least_ms, "{fault}");
    }
    let partition = &report["faults"][3];
    assert!(count(&partition["affected"]["sent"]) > 0 && count(&partition["gateway_failed"]["sent"]) == 0);
}

#[test]
fn senders_turn_from_a_deaf_gateway_and_send_little_again() {
    let _turn = room_for_a_venue();
    let bench = Bench::new(
        r#"name = "deaf"
        seed = 1
        seconds = 4
        venue = { markets = 2, accounts = 10, topology = "metro" }
        group = [{ name = "near", senders = 10, role = "owner", rate = 1000, mix = { flash = 1 }, gateway = 5 }]
        event = [{ at = 1.0, do = "deafen", target = "gateway:5", for_ms = 3000 }]"#,
    );
    let report = bench.run_safely(&["--history", "history"]);
    let failed = &report["faults"][0]["gateway_failed"];
    assert!(count(&failed["sent"]) > 0 && count(&report["groups"]["near"]["missed"]) == 0, "{failed}");

    let (mut copies, mut diverted, mut stalls) = (BTreeMap::<_, Vec<_>>::new(), 0, Vec::new());
    for stream in History::open(&bench.path("history")).unwrap().events {
        let mut in_order = Vec::new();
        let note = |event| {
            match event {
                Event::Sent(sent) => {
                    let is_cancel = matches!(sent.entry.action, Action::Cancel { .. });
                    let copy = (sent.gateway.0, sent.sent_us);
                    copies.entry((sent.entry.key, is_cancel)).or_default().push(copy);
                    in_order.push(copy);
                }
                Event::Replied { copy, at_us, .. } => {
                    let (gateway, sent_us) = in_order[copy.0 as usize];
                    stalls.extend(
                        (gateway != 5 && at_us > sent_us + 250_000).then_some((gateway, sent_us..at_us)),
                    );
                }
                Event::Diverted { .. } => diverted += 1,
                _ => {}
            }
            Ok(())
        };
        stream.read(note).unwrap();
    }
    let hedged =
        |(&(_, is_cancel), sent): (&(_, bool), &Vec<_>)| is_cancel && matches!(sent[..], [(5, _), (0..5, _)]);
    assert!(diverted > 0 && copies.iter().any(hedged));
    // A third copy needs a second gateway to have failed, which a busy machine can cause. It is left a second later.
    for sent in copies.values() {
        let mut failed = BTreeSet::new();
        for (nth, (_, sent_us)) in sent.iter().enumerate().skip(2) {
            let near = stalls.iter().filter(|(_, it)| (it.start..it.end + 1_000_000).contains(sent_us));
            let slow = BTreeSet::from_iter(near.map(|it| it.0));
            assert!(!slow.is_empty(), "{sent:?}");
            failed.extend(sent[..nth].iter().map(|it| it.0).filter(|it| slow.contains(it)));
        }
        // Each that failed this key can send it back to the deaf one, and on from there.
        assert!(sent.len() <= 2 + 2 * failed.len(), "{sent:?}, though only {failed:?} were slow");
    }
}

#[test]
fn old_wiped_and_destroyed_disks_lose_nothing() {
    survive(
        7,
        &[
            r#"at = 1.0, do = "kill", target = "leader", for_ms = 300, disk = "old""#,
            r#"at = 3.0, do = "kill", target = "region:2", for_ms = 300, disk = "empty""#,
            r#"at = 6.0, do = "kill", target = "leader", disk = "empty""#,
        ],
    );
}

#[test]
fn killing_everything_loses_nothing() {
    let report = survive(5, &[r#"at = 1.5, do = "kill", target = "all", for_ms = 500"#]);
    let after_restart = &report["per_second"].as_array().unwrap()[2..];
    assert!(after_restart.iter().any(|second| count(&second["executed"]) > 0));
}

#[test]
fn losing_a_region_and_one_more_replica_loses_nothing() {
    survive(
        5,
        &[
            r#"at = 1.0, do = "kill", target = "region:0", for_ms = 2000"#,
            r#"at = 1.5, do = "kill", target = "replica:3", for_ms = 1500"#,
        ],
    );
}

#[test]
fn restarts_wait_for_each_other_and_are_held_to_the_usual_latency() {
    let report = survive(
        4,
        &[
            r#"at = 0.5, do = "restart", target = "leader", for_ms = 1000"#,
            r#"at = 0.6, do = "restart", target = "gateway:0", for_ms = 1000"#,
        ],
    );
    let seconds = |fault: usize, key| report["faults"][fault][key].as_f64().unwrap();
    assert!(seconds(0, "end_s") <= seconds(1, "start_s") || seconds(1, "end_s") <= seconds(0, "start_s"));
    // No whole second comes before the first, unless the machine was too busy to begin it on time.
    let is_unknown = report["unmet"].to_string().contains("the usual p99 is unknown");
    assert_eq!(is_unknown, seconds(0, "start_s").min(seconds(1, "start_s")) < 1.0);
}
