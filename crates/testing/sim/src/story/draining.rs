//! A worker that has been told to stop must soon be able to, whenever its primary leads.

use tidewater_config::Topology;
use tidewater_types::machine::Drain;
use tidewater_types::{Micros, NodeId, ReplicaId, Shard};

use super::gaps::play;
use crate::MS;
use crate::node::Program;
use crate::world::World;

/// Drains the worker of `replica` for a second, and asserts that it had no duties after `limit_us`.
fn assert_drains(world: &mut World, replica: ReplicaId, limit_us: Micros) {
    let (index, began_us) = (world.index(NodeId::Worker(replica, Shard(0))), world.now_us());
    while world.now_us() < began_us + 1_000 * MS {
        let (now, took_us) = (world.nodes[index].now(world.now_us()), world.now_us() - began_us);
        let Some(Program::Worker(worker)) = &mut world.nodes[index].program else { unreachable!() };
        assert!(worker.drain(now.mono_us) || took_us <= limit_us, "it has duties after {took_us} us");
        world.run_for(MS).unwrap();
    }
}

#[test]
fn a_leader_hands_over_when_its_worker_stops() {
    for seed in 0..4 {
        play(seed, Topology::Continental, |world| assert_drains(world, world.witness.leader(), 300 * MS));
    }
}

#[test]
fn also_if_it_is_elected_at_that_moment() {
    for (seed, after_us) in (0..).zip((0..40 * MS).step_by(5 * MS as usize)) {
        play(seed, Topology::Continental, |world| {
            let successor = world.witness.proposal.as_ref().unwrap().successors[0];
            world.stop(world.index(NodeId::Primary(world.witness.leader())), false);
            world.run_for(after_us).unwrap();
            assert_drains(world, successor, 300 * MS);
        });
    }
}
