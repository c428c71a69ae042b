//! A busy venue is overloaded for a while, and must then become as quick as before by itself.
//!
//! It is `peak-hour` at a fortieth: each gateway has as many logins as it has messages in 0.7 s, and the executors are
//! busy for two thirds of the time. So any reaction to slowness that adds much load keeps the venue slow.

use rand::SeedableRng;
use tidewater_config::Topology;
use tidewater_gateway::ConnectionId;
use tidewater_types::action::Operation;
use tidewater_types::retention::Retention;
use tidewater_types::{Digest, Entry, Micros, NodeId, PublicKey, REPLICAS, ReplicaId, Shard};

use super::Story;
use crate::clients::{Kind, Traders};
use crate::node::Program;
use crate::scenario::{Profile, Scenario, pick};
use crate::world::World;
use crate::{MS, Random};

const PER_MS: u32 = 20;
const ENTRY_US: f64 = 33.0;
const LOGINS: u32 = 2_000;
const OVERLOAD_MS: u64 = 1_000;
const RECOVERY_MS: u64 = 4_000;

/// For so many of the executors an entry takes longer, and the traffic grows.
struct Overload {
    executors: usize,
    slower: f64,
    traffic: u32,
}

/// Returns each cancel's ticket, and when it was sent.
pub(super) fn trade(
    world: &mut World,
    traders: &mut Traders,
    per_ms: u32,
    span_ms: u64,
) -> Vec<(usize, Micros)> {
    let mut cancels = Vec::new();
    for _ in 0..span_ms {
        for _ in 0..per_ms {
            let kind = pick(&mut world.random, &[Kind::Cancel, Kind::Cancel, Kind::Quote, Kind::Take]);
            let (now_us, clients) = (world.now_us(), &mut world.clients);
            let key = clients.key(now_us, 0);
            let (sender, action) = traders.harmless(kind, key);
            let ticket = clients.submit(now_us, Entry { sender, key, action }, None, 0);
            cancels.extend((kind == Kind::Cancel).then_some((ticket, now_us)));
        }
        world.run_for(MS).unwrap();
    }
    cancels
}

/// One that has no outcome waits for ever.
pub(super) fn p99_us(world: &World, cancels: &[(usize, Micros)]) -> Micros {
    let wait_us = |&(ticket, sent_us): &(usize, _)| {
        world.clients.intents[ticket].answered_us.map_or(Micros::MAX, |at_us| at_us - sent_us)
    };
    let mut waits_us = Vec::from_iter(cancels.iter().map(wait_us));
    *waits_us.select_nth_unstable(cancels.len() * 99 / 100).1
}

pub(super) fn set_entry_us(world: &mut World, executors: usize, entry_us: f64) {
    for replica in ReplicaId::all().take(executors) {
        let index = world.index(NodeId::Executor(replica));
        world.efforts[index].entry_us = entry_us;
    }
}

fn log_a_crowd_in(story: &mut Story) {
    let keys = (0..LOGINS).map(|number| PublicKey(Digest::of(&number.to_le_bytes()).0));
    let onboard = |public_key| Operation::Onboard { public_key, weight: 1 };
    story.operate("a crowd", keys.clone().map(onboard).collect()).unwrap();
    let (now_us, connection) = (story.world.now_us(), ConnectionId(u64::MAX));
    for node in &mut story.world.nodes {
        let now = node.now(now_us);
        if let Some(Program::Gateway(gateway)) = &mut node.program {
            gateway.open(now, connection);
            keys.clone().for_each(|key| gateway.vouch(now, connection, key));
        }
    }
}

/// The venue that `tidewater bench` starts on `continental`.
pub(super) fn one_gateway_each(random: &mut Random) -> Scenario {
    let mut scenario = Scenario {
        retention: Retention::default(),
        homes: ReplicaId::all().collect(),
        followers: 0,
        ..Scenario::draw(0, Profile::Calm, random)
    };
    scenario.set_topology(Topology::Continental);
    (scenario.layout.shards, scenario.layout.pace_us) = (1, 2 * MS);
    scenario
}

fn assert_recovers(Overload { executors, slower, traffic }: Overload) {
    let mut random = Random::seed_from_u64(0);
    let scenario = one_gateway_each(&mut random);
    let mut story = Story::new(&scenario, random);
    story.found().unwrap();
    log_a_crowd_in(&mut story);
    let world = &mut story.world;
    let traders = &mut Traders::new(0, &scenario, &mut world.random);
    set_entry_us(world, REPLICAS, ENTRY_US);
    trade(world, traders, PER_MS, 1_000);
    let before = trade(world, traders, PER_MS, 400);
    trade(world, traders, PER_MS, 100);

    set_entry_us(world, executors, slower * ENTRY_US);
    let during = trade(world, traders, traffic * PER_MS, OVERLOAD_MS);
    set_entry_us(world, REPLICAS, ENTRY_US);
    trade(world, traders, PER_MS, RECOVERY_MS);
    let after = trade(world, traders, PER_MS, 500);
    trade(world, traders, PER_MS, 200);

    let [before_us, during_us, after_us] = [before, during, after].map(|cancels| p99_us(world, &cancels));
    assert!(during_us > 2 * before_us, "that was no overload: a p99 of {before_us} us became {during_us}");
    assert!(after_us <= before_us * 5 / 4, "a p99 of {before_us} us is still {after_us}");
}

#[test]
fn after_twice_the_traffic() {
    assert_recovers(Overload { executors: 0, slower: 1.0, traffic: 2 });
}

#[test]
fn after_all_executors_were_slow() {
    assert_recovers(Overload { executors: REPLICAS, slower: 4.0, traffic: 1 });
}

/// Their gateways crowd on to the rest.
#[test]
fn after_a_regions_executors_were_slow() {
    assert_recovers(Overload { executors: 3, slower: 4.0, traffic: 1 });
}

/// They take time to read what gathered meanwhile, but that is no lasting queue.
#[test]
fn one_pause_of_workers_lowers_no_capacity() {
    for (workers, pause_ms) in [(1, 700), (4, 700), (REPLICAS, 700)] {
        let mut random = Random::seed_from_u64(0);
        let scenario = Scenario { capacity: 2_000_000, ..one_gateway_each(&mut random) };
        let mut story = Story::new(&scenario, random);
        story.found().unwrap();
        story.measured.start = story.world.now_us();
        let world = &mut story.world;
        let traders = &mut Traders::new(0, &scenario, &mut world.random);
        for replica in ReplicaId::all() {
            let index = world.index(NodeId::Worker(replica, Shard(0)));
            world.efforts[index].byte_us = 0.7;
        }
        trade(world, traders, 5, 500);
        for replica in ReplicaId::all().take(workers) {
            let index = world.index(NodeId::Worker(replica, Shard(0)));
            world.nodes[index].paused_until_us = world.now_us() + pause_ms * MS;
        }
        trade(world, traders, 5, pause_ms + 1_500);
        story.stop_trading();
        story.demand_progress().and_then(|()| story.close_books()).unwrap();
        let report = story.judge(None).report.unwrap();
        let least = report.timeline.iter().map(|step| step.capacity).min();
        assert_eq!(least, Some(2_000_000), "after {workers} were paused for {pause_ms} ms");
    }
}
