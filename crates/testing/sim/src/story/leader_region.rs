//! The operator wants the leader in a region that is not the best placed.

use rand::SeedableRng;
use tidewater_config::Topology;
use tidewater_types::{GatewayId, Micros, NodeId, ReplicaId};

use super::gaps::play;
use super::timings::{Timings, continental, measure};
use crate::clients::Kind;
use crate::nemesis::{Blow, Loss};
use crate::node::Program;
use crate::world::World;
use crate::{MS, Random};

fn want(world: &mut World, region_of: impl Fn(ReplicaId) -> Option<u8>) {
    for node in &mut world.nodes {
        if let (NodeId::Primary(replica), Some(Program::Primary(primary))) = (node.id, &mut node.program) {
            primary.want_leader_in(region_of(replica));
        }
    }
}

/// Lets the venue settle, asserts that the leader then stays, and returns its region.
fn settled_region(world: &mut World) -> u8 {
    world.run_for(3_000 * MS).unwrap();
    let leader = world.witness.leader();
    for _ in 0..20 {
        world.run_for(100 * MS).unwrap();
        assert_eq!(world.witness.leader(), leader);
    }
    Topology::REGIONS[leader.index()]
}

#[test]
fn the_leader_goes_to_the_region_and_stays_while_others_fail() {
    for (seed, topology) in (0..).zip(Topology::ALL) {
        play(seed, topology, |world| {
            for region in [1, 0, 2] {
                want(world, |_| Some(region));
                assert_eq!(settled_region(world), region, "{topology}");
            }
            // Its neighbour alone makes the region look near.
            let (leader, neighbour) = (world.witness.leader(), ReplicaId(11 - world.witness.leader().0));
            world.stop(world.index(NodeId::Primary(neighbour)), false);
            assert_eq!((settled_region(world), world.witness.leader()), (2, leader), "{topology}");
        });
    }
}

#[test]
fn the_leader_leaves_a_region_that_is_lost_and_returns_with_it() {
    play(0, Topology::Continental, |world| {
        want(world, |_| Some(2));
        assert_eq!(settled_region(world), 2);
        let primaries = [5, 6].map(|it| world.index(NodeId::Primary(ReplicaId(it))));
        primaries.into_iter().for_each(|index| world.stop(index, true));
        assert_eq!(settled_region(world), 0);
        world.start_at(world.now_us(), primaries[0]);
        assert_eq!(settled_region(world), 2);
    });
}

/// As while `apply` is under way, or some replicas run a release that knows no such setting.
#[test]
fn cluster_files_that_disagree_do_not_pass_the_lead_back_and_forth() {
    for seed in 0..8 {
        play(seed, Topology::Continental, |world| {
            want(world, |replica| {
                Some(((seed * 5 + seed * u64::from(replica.0) / 2) % 4) as u8).filter(|&it| it < 3)
            });
            settled_region(world);
        });
    }
}

/// Regions 1 and 2 are `between_ms` apart, and each is 20 ms from region 0. `None` keeps the usual round trips.
fn time(region: Option<u8>, between_ms: Option<Micros>, blow: Option<Blow>) -> Timings {
    let mut random = Random::seed_from_u64(0);
    let mut scenario = continental(false, 0, &mut random);
    scenario.leader_regions.fill(region);
    if let Some(ms) = between_ms {
        let rows = [[0, 20, 20], [20, 0, ms], [20, ms, 0]];
        scenario.layout.round_trips_us = rows.map(|row| row.map(|ms| ms * MS).to_vec()).to_vec();
    }
    measure(&scenario, random, blow, false).unwrap()
}

#[test]
fn it_saves_time_where_the_two_small_regions_are_near_each_other() {
    let [usual_us, preferred_us] = [None, Some(2)].map(|region| {
        let waits_us = &time(region, Some(12), None).waits_us[&(Kind::Cancel, GatewayId(5))];
        waits_us[waits_us.len() / 2]
    });
    assert!(preferred_us + 5 * MS < usual_us, "{preferred_us} us, and {usual_us} without");
}

/// With no preference these pauses are up to 8, 35 and 48 ms.
#[test]
fn a_takeover_from_there_is_about_as_quick() {
    for (blow, limit_ms) in
        [(Blow::KillTheLeader, 15), (Blow::FreezeTheLeader, 40), (Blow::LoseARegion(2, Loss::Frozen), 48)]
    {
        let pause_us = time(Some(2), None, Some(blow)).longest_pause_us;
        assert!(pause_us <= limit_ms * MS, "{blow:?}: {pause_us} us");
    }
}
