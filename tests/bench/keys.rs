use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewater_check::History;
use tidewater_check::history::Event;
use tidewater_types::block::{Block, Record, Removal};
use tidewater_types::{Action, Effect, Rejection};
use tidewater_workload::{Member, Population, Schedule, Workload};

use crate::{Bench, count, room_for_a_venue};

const EVERY_KEY: &str = r#"
name = "every-key"
seed = 5
seconds = 3
venue = { markets = 4, accounts = 200, market_skew = 1.0, topology = "local", capacity = 50000, capacity_floor = 40000, workers = 3 }

[[group]]
name = "agents"
senders = 5
role = "agent"
rate = 300
mix = { quote = 4, cancel = 3, replace = 1, flash = 1 }
skew = 1.0
accounts_each = 3
markets_each = 2
resting_each = 30
region = "all"
connections_each = 3
weight = 2
shard = 1
retry = { after_ms = 20, copies = 2, to = "other", until = "always" }
failover = false

[[group]]
name = "minters"
senders = 4
role = "owner"
rate = 200
mix = { quote = 4, limit = 4, take = 4, cancel = 4, junk_cancel = 1, probe = 1, mass_quote = 0.2, mass_pull = 0.1, cancel_many = 0.2, grant = 0.2, cancel_all = 1 }
accounts_each = 2
minted_agents = 3
connections_each = 2
senders_per_connection = 2
api = "websocket"
feed = true
region = 2
retry = { after_ms = 100, copies = 1, to = "same", until = "ack" }
failover = false

[[group]]
name = "leveraged"
senders = 20
role = "owner"
rate = 0
mix = { take = 1 }
leverage = 20
gateway = 4
failover = false

[[group]]
name = "deaf"
senders = 2
role = "owner"
rate = 100
mix = { quote = 1 }
reads = false
expect = "throttled"

[[event]]
at = 0.5
do = "burst"
group = "leveraged"
messages = 40
over_ms = 100
every = 0.25
times = 2

[[event]]
at = 1.0
do = "revoke"
group = "agents"
senders = 1

[[event]]
at = 1.2
do = "revoke"
group = "minters"
senders = 4

[[event]]
at = 1.5
do = "reconnect"
group = "minters"

[[event]]
at = 2.0
do = "price_jump"
percent = -10
markets = 4
"#;

/// How many messages the schedule holds for each group.
pub fn scheduled(text: &str, seed: u64) -> BTreeMap<String, u64> {
    let population = Arc::new(Population::new(Workload { seed, ..Workload::parse("", text).unwrap() }));
    let members: Vec<Member> = population.members().collect();
    let mut counts = BTreeMap::new();
    for intent in Schedule::new(population.clone(), &members) {
        let name = population.group(members[intent.sender]).name.clone();
        *counts.entry(name).or_default() += u64::from(intent.kind.messages());
    }
    counts
}

/// As many messages, spread over a longer time.
fn slowed(factor: f64) -> String {
    let scaled = |line: &str| match line.split_once(" = ").map(|(key, value)| (key, value.parse::<f64>())) {
        Some((key @ ("seconds" | "at"), Ok(value))) => format!("{key} = {}\n", value * factor),
        Some(("rate", Ok(value))) => format!("rate = {}\n", value / factor),
        _ => format!("{line}\n"),
    };
    EVERY_KEY.lines().map(scaled).collect()
}

#[test]
fn every_key_and_event_does_what_it_says() {
    let _turn = room_for_a_venue();
    // In a busy machine's long blocks, a revocation or a cancel-all can overtake every message of a kind.
    if let Err(unmet) = play(EVERY_KEY) {
        println!("{unmet}");
        play(&slowed(10.0)).unwrap();
    }
}

/// It panics at anything wrong. An error says only that something never happened.
fn play(workload: &str) -> Result<(), String> {
    let bench = Bench::new(workload);
    let report = bench.run_safely(&["--history", "history", "--seed", "9", "--html", "page.html"]);
    let mut scheduled = scheduled(workload, 9);
    // They are their own agents' owners, so the revocations are theirs too.
    scheduled.entry("minters".into()).and_modify(|messages| *messages += 4 * 2);
    for (name, &messages) in &scheduled {
        assert_eq!(count(&report["groups"][name]["sent"]), messages, "{name}");
        assert!(count(&report["groups"][name]["executed"]) > 0, "{name}");
    }
    assert_eq!(report["capacity"], 50_000);
    assert_eq!(report["ok"], false, "nobody throttles 100 messages a second, so an `expect` is unmet");
    assert!(std::fs::read_to_string(bench.path("page.html")).unwrap().contains("<svg"));

    let history = History::open(&bench.path("history")).unwrap();
    assert_eq!(history.blocks.len(), 8);
    let facts = &history.facts;
    let group_of: BTreeMap<_, _> = facts.senders.iter().map(|sender| (sender.id, sender.group)).collect();
    let agents = facts.senders.iter().filter(|sender| sender.group == Some(0));
    assert!(
        agents
            .clone()
            .all(|agent| agent.holder.shard(3).0 == 1 && facts.weights.contains(&(agent.holder, 2)))
    );

    let (mut gateways, mut disconnections) = (BTreeMap::<_, BTreeSet<u16>>::new(), 0);
    let (mut reread, mut certified) = (0, 0);
    let mut dues_us = BTreeMap::<_, Vec<_>>::new();
    for stream in &history.events {
        let note = |event| {
            match event {
                Event::Sent(sent) => {
                    gateways.entry(group_of[&sent.entry.sender]).or_default().insert(sent.gateway.0);
                    dues_us.entry((sent.entry.sender, sent.entry.key)).or_default().push(sent.due_us);
                }
                Event::Certified { sample: Some(_), .. } => certified += 1,
                Event::Reread { block: Some(_), .. } => reread += 1,
                Event::Disconnected { at_us, .. } if at_us < facts.end_us => disconnections += 1,
                _ => {}
            }
            Ok(())
        };
        stream.read(note).unwrap();
    }
    assert_eq!(gateways[&Some(0)].len(), 7);
    assert_eq!((&gateways[&Some(1)], &gateways[&Some(2)]), (&[5, 6].into(), &[4].into()));
    assert!(disconnections >= 4 && certified > 0 && report["stale_fills_by_arrival"].is_object());
    assert!(reread > count(&report["blocks"]), "set-up's blocks are read again too");

    // The last keys' retries are due after the measured time, so the history has them and the report does not.
    let is_measured = |due_us: &&u64| (facts.start_us..facts.end_us).contains(*due_us);
    dues_us.retain(|_, dues_us| dues_us.iter().min().is_some_and(|first| is_measured(&first)));
    let of_agents = dues_us.iter().filter(|((sender, _), _)| group_of[sender] == Some(0));
    assert_eq!(of_agents.clone().count() as u64, scheduled["agents"]);
    assert!(of_agents.clone().all(|(_, dues_us)| dues_us.len() == 3), "each key is sent three times");
    assert_eq!(report["copies_sent"], dues_us.values().flatten().filter(is_measured).count());

    let (mut revocations, mut revoked_orders, mut unauthorised, mut liquidated) = (0, 0, 0, BTreeSet::new());
    let (mut probes, mut large) = (0, [0; 3]);
    let note = |block: Block| {
        for record in block.records() {
            match record? {
                Record::Ran { effect: Effect::Rejected(Rejection::NotAuthorised), .. } => unauthorised += 1,
                Record::Ran { effect: Effect::Rejected(Rejection::CannotFill), .. } => probes += 1,
                Record::Ran { entry, .. } if matches!(entry.action, Action::Revoke { .. }) => {
                    revocations += 1
                }
                Record::Ran { effect: Effect::Quoted { bids: u32::MAX, asks: u32::MAX }, .. } => {
                    large[0] += 1
                }
                Record::Ran { entry, effect: Effect::Swept { .. } | Effect::Done, .. } => {
                    match entry.action {
                        Action::CancelMany { orders } if orders.len() == 200 => large[1] += 1,
                        Action::Grant { markets, .. } if markets.len() == 1000 => large[2] += 1,
                        _ => {}
                    }
                }
                Record::Removed { cause: Removal::Revoked, .. } => revoked_orders += 1,
                Record::Fill(fill) if fill.taker.order.is_none() => {
                    liquidated.insert(fill.taker.account);
                }
                _ => {}
            }
        }
        Ok(())
    };
    history.blocks.last().unwrap().read(note).unwrap();
    assert_eq!(revocations, 3 + 4 * 2);
    assert_eq!(liquidated.len(), 10, "a fall of 10% ruins the longs at 20 times leverage, and only them");
    let small = [revoked_orders, unauthorised, probes];
    if small.contains(&0) || large.contains(&0) {
        return Err(format!(
            "{small:?} orders were revoked, unauthorised and unfillable; {large:?} mass quotes, cancels of many and grants ran"
        ));
    }
    Ok(())
}
