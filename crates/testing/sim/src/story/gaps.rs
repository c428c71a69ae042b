//! Faults that strike at a chosen moment of a block, and the gaps that follow. Each bound leaves `stalled` some room,
//! so that no seed meets it by luck.

use tidewater_config::Topology;
use tidewater_policy::timers::Timers;
use tidewater_types::{Micros, NodeId, ReplicaId, Shard};

use super::{Story, draw};
use crate::MS;
use crate::scenario::Profile;
use crate::world::World;

const SYNC_US: Micros = 300 * MS;

/// Plays on a venue that has been trading for a while, and prunes all the time.
pub(super) fn play(seed: u64, topology: Topology, faults: impl FnOnce(&mut World)) {
    let (mut scenario, random) = draw(seed, Profile::Calm);
    scenario.set_topology(topology);
    (scenario.layout.shards, scenario.layout.pace_us, scenario.is_strict) = (1, 10 * MS, false);
    (scenario.retention.snapshot_every_ms, scenario.homes) = (200, [0, 3, 6].map(ReplicaId).into());
    let mut story = Story::new(&scenario, random);
    story.found().unwrap();
    story.start_trading();
    story.world.run_for(5 * scenario.beat_us()).unwrap();
    next_block_us(&mut story.world);
    faults(&mut story.world);
}

/// Runs until the next block, and returns how long that took.
fn next_block_us(world: &mut World) -> Micros {
    let (height, began_us) = (world.witness.newest.height, world.now_us());
    while world.witness.newest.height == height {
        assert!(world.now_us() < began_us + 5_000 * MS, "no block came");
        world.run_for(MS).unwrap();
    }
    world.now_us() - began_us
}

fn slow_every_disk(world: &mut World) {
    world.nodes.iter_mut().for_each(|node| node.slow_disk = (SYNC_US, Micros::MAX));
}

#[test]
fn as_every_disk_slows_down_no_gap_comes_near_four_syncs() {
    for seed in 0..24 {
        play(seed, Topology::Metro, |world| {
            slow_every_disk(world);
            for block in 0..8 {
                let gap_us = next_block_us(world);
                assert!(gap_us < SYNC_US * 7 / 2, "seed {seed}: {gap_us} us before block {block}");
            }
        });
    }
}

#[test]
fn on_slow_disks_a_takeover_at_any_moment_of_a_block_leaves_no_gap_near_four_syncs() {
    for (seed, after_us) in (0..).zip((0..SYNC_US * 5 / 2).step_by(25 * MS as usize)) {
        play(seed, Topology::Metro, |world| {
            slow_every_disk(world);
            (0..6).for_each(|_| _ = next_block_us(world));
            let height = world.witness.newest.height;
            world.run_for(after_us).unwrap();
            let mut waited_us = if world.witness.newest.height == height { after_us } else { 0 };
            world.stop(world.index(NodeId::Primary(world.witness.leader())), false);
            for block in 0..3 {
                let gap_us = std::mem::take(&mut waited_us) + next_block_us(world);
                assert!(gap_us < SYNC_US * 7 / 2, "seed {seed}: {gap_us} us before block {block}");
            }
        });
    }
}

/// A sync that began while the disks were slow still takes its time, and no leader can know that it is the last. If
/// that is a seal's, begun just before they recover, the next seal still comes 1.75 slow syncs after it.
#[test]
fn disks_that_recover_at_any_moment_of_a_block_stall_nothing_once_their_slow_syncs_have_ended() {
    for (seed, after_us) in (0..).zip((0..SYNC_US * 2).step_by(75 * MS as usize)) {
        play(seed, Topology::Continental, |world| {
            slow_every_disk(world);
            (0..4).for_each(|_| _ = next_block_us(world));
            let sealed = |world: &World| world.witness.proposal.as_ref().map(|it| it.height);
            world.run_for(after_us.saturating_sub(25 * MS)).unwrap();
            let before = sealed(world);
            world.run_for(after_us.min(25 * MS)).unwrap();
            let first_us = if sealed(world) == before { 200 * MS } else { 250 * MS };
            world.nodes.iter_mut().for_each(|node| node.slow_disk = (0, 0));
            world.run_for(SYNC_US).unwrap();
            for block in 0..4 {
                let gap_us = next_block_us(world);
                assert!(
                    gap_us <= if block == 0 { first_us } else { 200 * MS },
                    "seed {seed}: {gap_us} us before block {block}"
                );
            }
        });
    }
}

/// The seal waits for the leader's worker, and a successor waits for it afresh. Once a block has lasted `age_us`, their
/// region's primaries freeze. Returns whether one did, and the gap.
fn fail_twice_in_one_block(world: &mut World, age_us: Micros) -> (bool, Micros) {
    let leader = world.witness.leader();
    let worker = world.index(NodeId::Worker(leader, Shard(0)));
    for peer in Vec::from_iter((0..world.nodes.len()).filter(|&it| world.nodes[it].site != leader)) {
        world.network.path(worker, peer).cut_until_us = 60_000 * MS;
        world.network.path(peer, worker).cut_until_us = 60_000 * MS;
    }
    let (mut height, mut block_us) = (world.witness.newest.height, world.now_us());
    let deadline_us = block_us + 2 * Timers::of(&world.scenario.layout).stall_us();
    while world.now_us() < deadline_us.min(block_us + age_us) {
        world.run_for(MS).unwrap();
        if std::mem::replace(&mut height, world.witness.newest.height) != height {
            block_us = world.now_us();
        }
    }
    let has_lasted = world.now_us() >= block_us + age_us;
    let regions = world.scenario.layout.regions;
    for replica in ReplicaId::all().filter(|it| regions[it.index()] == regions[leader.index()]) {
        let index = world.index(NodeId::Primary(replica));
        world.nodes[index].paused_until_us = Micros::MAX;
    }
    (has_lasted, world.now_us() - block_us + next_block_us(world))
}

#[test]
fn a_second_failure_in_one_block_stalls_nothing() {
    let mut struck = 0;
    for age_us in [110 * MS, 130 * MS, 170 * MS] {
        for seed in 0..12 {
            play(seed, Topology::Continental, |world| {
                let (has_lasted, gap_us) = fail_twice_in_one_block(world, age_us);
                assert!(gap_us <= 250 * MS, "a second failure after {age_us} us leaves a gap of {gap_us} us");
                struck += u32::from(has_lasted);
            });
        }
    }
    assert!(struck >= 6, "only {struck} blocks waited out the first failure");
}

#[test]
fn a_second_failure_in_one_block_stalls_nothing_between_continents() {
    let mut gaps_us = Vec::new();
    for (seed, age_us) in (0..).zip((200 * MS..400 * MS).step_by(40 * MS as usize)) {
        play(seed, Topology::Global, |world| gaps_us.push(fail_twice_in_one_block(world, age_us)));
    }
    assert!(gaps_us.iter().all(|&(_, us)| us <= 880 * MS), "stalled for {gaps_us:?} us");
    assert!(gaps_us.iter().filter(|it| it.0).count() >= 2, "too few blocks lasted: {gaps_us:?}");
}

/// Restarts everything 8 s after the last snapshot, on executors that take `entry_us` for each entry.
fn gap_after_the_quorum_us(entry_us: f64) -> Micros {
    let (mut scenario, random) = draw(0, Profile::Calm);
    scenario.set_topology(Topology::Metro);
    scenario.retention.snapshot_every_ms = 20_000;
    let mut story = Story::new(&scenario, random);
    story.found().unwrap();
    story.start_trading();
    let world = &mut story.world;
    world.run_for(8_000 * MS).unwrap();
    for index in 0..world.nodes.len() {
        world.stop(index, false);
        world.efforts[index] = Default::default();
        world.efforts[index].entry_us =
            entry_us * f64::from(matches!(world.nodes[index].id, NodeId::Executor(_)));
        world.start_at(world.now_us() + 10 * MS, index);
    }
    world.run_until("four to catch up", 5_000 * MS, |world| world.has_a_quorum()).unwrap();
    next_block_us(world)
}

#[test]
fn a_cold_start_whose_replay_is_quick_makes_a_block_in_time() {
    for entry_us in [5.0, 100.0, 500.0] {
        let gap_us = gap_after_the_quorum_us(entry_us);
        assert!(gap_us <= 250 * MS, "stalled for {gap_us} us, at {entry_us} us an entry");
    }
}

/// Primaries vote before their executors have replayed their logs. These would be busy for under a third of the time.
#[test]
#[should_panic(expected = "stalled for")]
fn known_issue_a_cold_start_whose_replay_is_slow_makes_a_block_in_time() {
    const MOST_ENTRIES: u64 = 400;
    let gaps_us = [1_000, 2_000].map(|entry_us| {
        let gap_us = gap_after_the_quorum_us(entry_us as f64);
        assert!(gap_us <= 250 * MS + MOST_ENTRIES * entry_us, "it has got worse: {gap_us} us at {entry_us}");
        gap_us
    });
    assert!(gaps_us.iter().all(|&us| us <= 250 * MS), "stalled for {gaps_us:?} us");
}

#[test]
fn a_leader_all_of_whose_disks_hang_hands_over_in_time() {
    for (seed, topology) in (0..12).zip([Topology::Metro, Topology::Continental].into_iter().cycle()) {
        play(seed, topology, |world| {
            let leader = world.witness.leader();
            for node in [NodeId::Primary(leader), NodeId::Worker(leader, Shard(0))] {
                let index = world.index(node);
                world.nodes[index].slow_disk = (5_000 * MS, Micros::MAX);
            }
            let end_us = world.now_us() + 2_000 * MS;
            while world.now_us() < end_us {
                let gap_us = next_block_us(world);
                assert!(gap_us < 200 * MS, "seed {seed}: a gap of {gap_us} us");
            }
        });
    }
}
