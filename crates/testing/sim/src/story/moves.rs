//! When the whole venue slows down, no route is better than a gateway's own. It should stay, and send nothing twice.

use rand::SeedableRng;
use tidewater_types::{NodeId, ReplicaId};

use super::Story;
use super::recovery::{one_gateway_each, p99_us, trade};
use crate::clients::Traders;
use crate::world::World;
use crate::{MS, Random};

const PER_MS: u32 = 2;
const SLOW_MS: u64 = 4_000;

/// The sum of one of the gateways' metrics.
pub(super) fn total(world: &mut World, name: &str) -> u64 {
    let now_us = world.now_us();
    let gateways = world.nodes.iter_mut().filter(|node| matches!(node.id, NodeId::Gateway(_)));
    let metrics = gateways.filter_map(|node| node.status(now_us)).flat_map(|status| status.metrics);
    metrics.filter(|it| it.name.ends_with(name)).map(|it| it.value as u64).sum()
}

/// How often gateways moved, and how many copies they sent again, in so long after `harm`.
fn reaction(seed: u64, span_ms: u64, harm: impl FnOnce(&mut World)) -> [u64; 2] {
    let mut random = Random::seed_from_u64(seed);
    let scenario = one_gateway_each(&mut random);
    let mut story = Story::new(&scenario, random);
    story.found().unwrap();
    let world = &mut story.world;
    let traders = &mut Traders::new(0, &scenario, &mut world.random);
    trade(world, traders, PER_MS, 1_500 + 37 * seed);
    let counts =
        |world: &mut World| ["gateway_moves_total", "gateway_resent_total"].map(|it| total(world, it));
    let before = counts(world);
    harm(world);
    let cancels = trade(world, traders, PER_MS, span_ms);
    let after = counts(world);
    trade(world, traders, PER_MS, 200);
    let reaction = [after[0] - before[0], after[1] - before[1]];
    println!("seed {seed}: {reaction:?} moves and copies; cancels' p99 {} ms", p99_us(world, &cancels) / MS);
    reaction
}

fn assert_they_stay_when_links_slow_by(delay_ms: u64) {
    let slow_every_link = |world: &mut World| {
        let (sites, end_us) =
            (Vec::from_iter(world.nodes.iter().map(|node| node.site)), world.now_us() + SLOW_MS * MS);
        for (from, site) in sites.iter().enumerate() {
            for to in (0..sites.len()).filter(|&to| sites[to] != *site) {
                world.network.path(from, to).lag = (delay_ms * MS, end_us);
            }
        }
    };
    assert_eq!([0, 1].map(|seed| reaction(seed, SLOW_MS + 1_500, slow_every_link)), [[0, 0]; 2]);
}

#[test]
fn gateways_stay_when_every_link_slows_by_30_ms() {
    assert_they_stay_when_links_slow_by(30);
}

#[test]
fn gateways_stay_when_every_link_slows_by_100_ms() {
    assert_they_stay_when_links_slow_by(100);
}

#[test]
fn gateways_stay_when_every_link_slows_by_300_ms() {
    assert_they_stay_when_links_slow_by(300);
}

/// As in one long seal, which some machines finish sooner. A gateway may read from one of those, but its worker is sound.
#[test]
fn nothing_is_sent_again_when_every_executor_stalls() {
    let stall = |world: &mut World| {
        for replica in ReplicaId::all() {
            let index = world.index(NodeId::Executor(replica));
            world.nodes[index].paused_until_us =
                world.now_us() + (250 + 30 * u64::from(3 * replica.0 % 7)) * MS;
        }
    };
    assert_eq!([0, 1].map(|seed| reaction(seed, 1_000, stall)[1]), [0, 0]);
}
