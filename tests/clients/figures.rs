//! What the operator is shown, against what clients were told.

use std::path::Path;
use std::time::Duration;

use procfs::process::all_processes;
use serde_json::{Value, json};
use tidewater_cluster::Target;
use tidewater_monitor::Dashboard;
use tidewater_types::action::Operation;
use tidewater_types::client::{Verdict, fresh_key};
use tidewater_types::orders::Ladder;
use tidewater_types::{
    Action, Effect, Entry, GatewayId, MarketId, NodeId, Price, Refusal, Rejection, Side, Size, TimeInForce,
};
use tokio::time::{Instant, sleep};

use crate::binary::Binary;
use crate::cli::{key_of, run};
use crate::support::{ALICE, BOB, MARK, Stalls, Venue, order};
use crate::{assert_says, eventually};

/// The sum of a metric over all nodes, where it has this label.
fn total(venue: &Venue, name: &str, label: (&str, &str)) -> f64 {
    let metrics = venue.cluster.statuses().into_iter().flat_map(|it| it.status.metrics);
    let has_label = |labels: &[(String, String)]| labels.iter().any(|(key, text)| (&**key, &**text) == label);
    metrics.filter(|it| it.name == name && has_label(&it.labels)).map(|it| it.value).sum()
}

fn is_stopped(venue: &Venue, node: &str) -> bool {
    let is_it = |words: Vec<String>| {
        words.iter().any(|it| it == node) && words.iter().any(|it| Path::new(it).starts_with(venue.path()))
    };
    let process = all_processes().unwrap().flatten().find(|it| it.cmdline().is_ok_and(is_it)).unwrap();
    process.tasks().unwrap().flatten().all(|task| task.stat().is_ok_and(|it| it.state == 'T'))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_trace_and_the_latency_count_the_time_in_a_stalled_gateways_socket() {
    const STALL: Duration = Duration::from_millis(500);
    let (venue, gateway) = (Venue::start().await, Target::Node(NodeId::Gateway(GatewayId(0))));
    let (mut binary, sender) = Binary::login(&venue, &venue.key("alice")).await;
    let cancel = Entry { sender, key: fresh_key(), action: Action::Cancel { order: fresh_key() } };
    venue.cluster.pause(gateway).unwrap();
    assert!(is_stopped(&venue, "gateway-0"), "a pause returned while a thread still ran");
    let (verdicts, ()) = tokio::join!(binary.submit([cancel.clone()]), async {
        sleep(STALL).await;
        venue.cluster.resume(gateway).unwrap();
    });
    assert!(matches!(verdicts[..], [Verdict::Outcome { .. }]), "{verdicts:?}");

    let trace = |flags: &str| run(venue.path(), &format!("operator trace {}{flags}", cancel.key), 0);
    let story = || serde_json::from_str::<Value>(&trace(" --json")).unwrap()[0].take();
    eventually("its block is sealed", async || !story()["arrival"].is_null()).await;
    assert!(story()["stalled_ms"].as_u64() >= Some(STALL.as_millis() as u64 - 10), "{}", story());
    assert_says(trace(""), "lay unread");
    // The gateway knows only that it came at some time in the stall.
    let latency_s = total(&venue, "gateway_latency_seconds_sum", ("class", "cancel"));
    assert!(latency_s >= 0.45 * STALL.as_secs_f64(), "{latency_s} s");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_account_and_a_time_find_a_cancel_that_a_stall_held_up_and_the_take_that_beat_it() {
    let (venue, gateway) = (Venue::start().await, Target::Node(NodeId::Gateway(GatewayId(0))));
    let ok = |line: &str| run(venue.path(), line, 0);
    let (placed, other) = (ok("place buy 0.001 BTC-PERP 49990"), ok("place buy 0.001 BTC-PERP 49000"));
    ok(&format!("cancel {}", key_of(&other)));
    let ((mut binary, sender), bob) =
        (Binary::login(&venue, &venue.key("alice")).await, venue.login("bob", 1).await);
    let action = Action::Cancel { order: key_of(&placed).parse().unwrap() };
    venue.cluster.pause(gateway).unwrap();
    eventually("the gateway has stopped", async || is_stopped(&venue, "gateway-0")).await;
    let cancel = Entry { sender, key: fresh_key(), action };
    let (_, take) = tokio::join!(binary.submit([cancel.clone()]), async {
        sleep(Duration::from_millis(50)).await;
        let take = bob.submit(order(BOB, Side::Sell, 49_990, TimeInForce::ImmediateOrCancel)).await;
        let key = take.key();
        take.await.unwrap();
        venue.cluster.resume(gateway).unwrap();
        key
    });

    let trace = |words: &str| ok(&format!("operator trace --at {} --within 60 {words}", take.created()));
    let late = || serde_json::from_str::<Value>(&trace("--account 0 --json")).unwrap()["late_cancels"].take();
    eventually("its block is sealed", async || !late()[0]["cancel"]["arrival"].is_null()).await;
    let [race] = <[Value; 1]>::try_from(late().as_array().unwrap().clone()).unwrap();
    assert_eq!(
        [&race["order"], &race["cancel"]["key"], &race["take"]["key"]],
        [key_of(&placed), &cancel.key.to_string(), &take.to_string()]
    );
    let said = trace("--account 0");
    println!("{said}");
    for words in [key_of(&other), "took 0.001 BTC-PERP at 49990", "It may have come first"] {
        assert_says(&said, words);
    }
    assert!(said.lines().any(|it| it.contains(&cancel.key.to_string()) && it.contains(&take.to_string())));
    let bobs = trace("--account 1");
    assert!(bobs.contains(&take.to_string()) && !bobs.contains(&cancel.key.to_string()), "{bobs}");
    assert_says(ok("operator trace --account 0 --at 2020-01-01T00:00:00Z"), "Nothing ran on account 0");
}

/// A maker that sends a few mass quotes at once, and counts their outcomes.
struct Maker {
    binary: Binary,
    entry: Entry,
    ran: f64,
    throttled: f64,
}

impl Maker {
    async fn join(venue: &Venue) -> Self {
        venue.operate(Operation::SetCapacity { per_second: 100 }).await;
        let (binary, sender) = Binary::login(venue, &venue.key("alice")).await;
        let bids = (1..=20).map(|step| (Price(MARK - step), Size(1))).collect();
        let ladder = Ladder { account: ALICE, market: MarketId(0), bids, asks: vec![], cancels_only: false };
        let entry = Entry { sender, key: fresh_key(), action: Action::Quote(Box::new(ladder)) };
        Self { binary, entry, ran: 0.0, throttled: 0.0 }
    }

    async fn requote(&mut self) {
        let entries = (0..12).map(|_| Entry { key: fresh_key(), ..self.entry.clone() });
        for verdict in self.binary.submit(entries).await {
            let count = match verdict {
                Verdict::Outcome { outcome, .. } => match outcome.effect {
                    Effect::Rejected(Rejection::CancelsOnly) => &mut self.throttled,
                    _ => &mut self.ran,
                },
                Verdict::Refused(Refusal::Throttled { .. }) => &mut self.throttled,
                _ => continue,
            };
            *count += f64::from(self.entry.action.cost());
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_counters_and_the_page_agree_with_the_outcomes_of_a_maker_that_bursts() {
    let venue = Venue::start().await;
    let dashboard = Dashboard::bind(venue.cluster.file().clone(), None).await.unwrap();
    let url = format!("http://{}/overview", dashboard.address().unwrap());
    tokio::spawn(dashboard.serve());
    let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
    let look = || -> Value {
        let text = tokio::task::block_in_place(|| agent.get(&url).call()?.body_mut().read_to_string());
        serde_json::from_str(&text.unwrap()).unwrap()
    };

    let mut maker = Maker::join(&venue).await;
    // When each burst began, and the maker's counts before it.
    let mut rounds = Vec::new();
    // The page averages over its last 5 s, which a stall shifts. So only a stall excuses a look that differs.
    let (stalls, mut agreeing_rounds, mut last_difference) = (Stalls::watch(), 0, String::new());
    while agreeing_rounds < 5 {
        assert!(rounds.len() < 300, "the machine keeps stalling: {last_difference}");
        let began = Instant::now();
        rounds.push((began, maker.ran, maker.throttled));
        maker.requote().await;
        agreeing_rounds += usize::from(rounds.len() > 5);
        loop {
            let view = look();
            let first = rounds.iter().find(|(began, ..)| began.elapsed() < Duration::from_secs(5));
            let (_, ran, throttled) = first.or(rounds.last()).unwrap();
            let (ran, throttled) = (maker.ran - ran, maker.throttled - throttled);
            let part = throttled / (throttled + ran);
            if shown_part(&view).is_none_or(|shown| (shown - part).abs() >= 0.25) || part.is_nan() {
                agreeing_rounds = 0;
                last_difference = format!("{part:.2} was throttled: {} {}", view["holders"], view["classes"]);
                let has_a_node_stalled = view["slow"] != json!([]) || view["ready_nodes"] != view["nodes"];
                let is_excused =
                    rounds.len() <= 5 || has_a_node_stalled || stalls.any_within(Duration::from_secs(7));
                assert!(is_excused, "the page differs from the outcomes: {last_difference}");
            }
            sleep(Duration::from_millis(200)).await;
            if began.elapsed() >= Duration::from_secs(1) {
                break;
            }
        }
    }
    assert!(maker.ran > 0.0 && maker.throttled > 0.0, "{} ran, {} throttled", maker.ran, maker.throttled);
    let counted = ["admitted", "throttled"]
        .map(|it| total(&venue, &format!("admission_{it}_total"), ("class", "make")));
    assert_eq!(counted, [maker.ran, maker.throttled]);
}

/// The part of the maker's offers that the page shows as throttled, if its class shows both throttled and admitted ones.
fn shown_part(view: &Value) -> Option<f64> {
    let per_s = |list: &str, name: &str| {
        let row = view[list].as_array()?.iter().find(|it| it["class"] == "make")?;
        row[name].as_f64().filter(|&rate| rate > 0.0)
    };
    per_s("classes", "admitted_per_s").and(per_s("classes", "throttled_per_s"))?;
    Some(per_s("holders", "throttled_per_s")? / per_s("holders", "offered_per_s")?)
}
