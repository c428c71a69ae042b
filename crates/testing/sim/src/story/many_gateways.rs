//! Times takes while other tenants steal the gateways' processors. Every seal waits for every gateway, and among hundreds one is
//! always standing still. The replicas' own machines are perfect, so all the growth with the number of gateways is the seals'.

use rand::{Rng, SeedableRng};
use tidewater_config::Topology;
use tidewater_types::retention::Retention;
use tidewater_types::{Entry, Micros, NodeId, REPLICAS, ReplicaId};

use super::Story;
use crate::clients::{Kind, Traders};
use crate::scenario::{Profile, Scenario, pick};
use crate::world::World;
use crate::{MS, Random};

const WARM_UP_MS: u64 = 1_500;
const MEASURED_MS: u64 = 3_000;
const MESSAGES_PER_MS: u32 = 8;

/// How a gateway's host stalls. Most stalls are short, and one in `(length / SHORTEST_STALL_US)²` lasts over that length.
const STALLS_PER_MS: f64 = 0.012;
const SHORTEST_STALL_US: f64 = 2_000.0;
const LONGEST_STALL_US: Micros = 60 * MS;

fn steal(world: &mut World) {
    let now_us = world.now_us();
    for node in world.nodes.iter_mut().filter(|it| matches!(it.id, NodeId::Gateway(_))) {
        if node.paused_until_us < now_us && world.random.random_bool(STALLS_PER_MS) {
            let stall_us = SHORTEST_STALL_US / world.random.random::<f64>().sqrt();
            node.paused_until_us = now_us + (stall_us as Micros).min(LONGEST_STALL_US);
        }
    }
}

/// Returns the median wait of a take. Every promise must hold.
pub fn median_take_us(gateways: usize, seed: u64) -> Micros {
    let mut random = Random::seed_from_u64(seed);
    let mut scenario = Scenario {
        retention: Retention::default(),
        homes: (0..gateways).map(|it| ReplicaId((it % REPLICAS) as u8)).collect(),
        followers: 0,
        is_strict: false,
        gateways_time_their_input: true,
        ..Scenario::draw(seed, Profile::Calm, &mut random)
    };
    scenario.set_topology(Topology::Continental);
    (scenario.layout.shards, scenario.layout.pace_us) = (1, 2 * MS);
    let mut story = Story::new(&scenario, random);
    story.found().unwrap();
    story.wait_until_ready().unwrap();

    let world = &mut story.world;
    let mut traders = Traders::new(0, &scenario, &mut world.random);
    let (start_us, mut sent, mut first) = (world.now_us(), Vec::new(), 0);
    for ms in 0..WARM_UP_MS + MEASURED_MS {
        steal(world);
        for _ in 0..MESSAGES_PER_MS {
            let kind = pick(&mut world.random, &[Kind::Cancel, Kind::Quote, Kind::Take]);
            let (now_us, clients) = (world.now_us(), &mut world.clients);
            let key = clients.key(now_us, 0);
            let (sender, action) = traders.harmless(kind, key);
            let ticket = clients.submit(now_us, Entry { sender, key, action }, None, 0);
            sent.extend((ms >= WARM_UP_MS && kind == Kind::Take).then_some((ticket, now_us)));
        }
        first = if ms == WARM_UP_MS { world.witness.newest.height.0 } else { first };
        world.run_for(MS).unwrap();
    }
    let blocks = world.witness.newest.height.0 - first;
    story.measured = start_us..world.now_us();
    story.wait_until_ready().unwrap();
    story.close_books().unwrap();

    let intents = &story.world.clients.intents;
    let mut waits_us =
        Vec::from_iter(sent.iter().map(|&(it, at_us)| intents[it].answered_us.unwrap() - at_us));
    waits_us.sort_unstable();
    let [median_us, p99_us] = [50, 99].map(|percent| waits_us[waits_us.len() * percent / 100]);
    let outcome = story.judge(None);
    let report = outcome.report.as_ref().unwrap();
    println!(
        "{gateways} gateways: takes {median_us} / {p99_us} us, a block every {} ms, {} late at the gateway and {} at the client",
        MEASURED_MS / blocks,
        report.late_at_gateway,
        report.late_at_client,
    );
    assert_eq!(outcome.failure, None);
    median_us
}
