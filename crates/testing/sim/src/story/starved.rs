//! Stories that were first seen on a crowded machine. Blocks must keep coming through them.

use rand::{Rng, SeedableRng};
use tidewater_config::Topology;
use tidewater_types::{Micros, NodeId, ReplicaId};

use super::Story;
use super::recovery::trade;
use crate::clients::Traders;
use crate::scenario::{Profile, Scenario};
use crate::world::World;
use crate::{MS, Random};

const STALLED_US: Micros = 250 * MS;

fn tell(seeds: u64, plot: impl Fn(&mut Story, &mut Traders)) {
    for seed in 0..seeds {
        let mut random = Random::seed_from_u64(seed);
        let mut scenario = Scenario::draw(seed, Profile::Calm, &mut random);
        scenario.set_topology(Topology::Metro);
        (scenario.layout.shards, scenario.layout.pace_us) = (2, 5 * MS);
        let mut story = Story::new(&scenario, random);
        story.found().unwrap();
        let mut traders = Traders::new(0, &scenario, &mut story.world.random);
        plot(&mut story, &mut traders);
    }
}

/// `strike` is called every 2 ms.
fn expect_no_stall(world: &mut World, traders: &mut Traders, span_us: Micros, strike: impl Fn(&mut World)) {
    let (mut last, end_us) = ((world.witness.newest.height, world.now_us()), world.now_us() + span_us);
    while world.now_us() < end_us {
        strike(world);
        trade(world, traders, 1, 2);
        if world.witness.newest.height != last.0 {
            last = (world.witness.newest.height, world.now_us());
        }
        assert!(
            world.now_us() < last.1 + STALLED_US,
            "seed {}: no block after {}",
            world.scenario.seed,
            last.0
        );
    }
}

#[test]
fn leaders_that_hand_over_for_workers_which_all_keep_stalling_stall_no_block() {
    tell(3, |Story { world, .. }, traders| {
        let term = world.witness.proposing.number;
        expect_no_stall(world, traders, 4_000 * MS, |world| {
            let now_us = world.now_us();
            for node in world.nodes.iter_mut().filter(|it| matches!(it.id, NodeId::Worker(..))) {
                if node.paused_until_us < now_us && world.random.random_ratio(1, 300) {
                    node.paused_until_us = now_us + world.random.random_range(60..160) * MS;
                }
            }
        });
        assert!(world.witness.proposing.number > term + 2, "too few leaders have handed over");
    });
}

/// Each new leader would begin its search for the capacity afresh.
#[test]
fn leaders_do_not_keep_handing_over_while_all_workers_take_long_turns() {
    tell(2, |Story { world, .. }, traders| {
        let term = world.witness.proposing.number;
        for _ in 0..2_000 {
            let now_us = world.now_us();
            for node in world.nodes.iter_mut().filter(|it| matches!(it.id, NodeId::Worker(..))) {
                if node.paused_until_us + 2 * MS < now_us {
                    node.paused_until_us = now_us + world.random.random_range(100..200) * MS;
                }
            }
            trade(world, traders, 1, 2);
        }
        let terms = world.witness.proposing.number - term;
        assert!(terms <= 8, "{terms} terms began in 4 s");
    });
}

#[test]
fn blocks_do_not_stop_again_after_three_return_on_old_disks_and_a_fourth_from_a_cut() {
    tell(7, |story, traders| {
        let mut order = Vec::from_iter(ReplicaId::all());
        order.rotate_left(story.world.scenario.seed as usize);
        let (three, fourth, world) =
            (story.nodes_of(&order[..3]), story.nodes_of(&order[3..4]), &mut story.world);
        let old = Vec::from_iter(three.iter().map(|&index| (index, world.nodes[index].disk.copy())));
        trade(world, traders, 1, 1_000);
        let back_us = world.now_us() + 1_900 * MS;
        for (index, disk) in old {
            world.stop(index, false);
            world.nodes[index].disk = disk;
            world.start_at(back_us, index);
        }
        trade(world, traders, 1, 500);
        for far in (0..world.nodes.len()).filter(|it| !fourth.contains(it)) {
            for &near in &fourth {
                world.network.path(near, far).cut_until_us = back_us;
                world.network.path(far, near).cut_until_us = back_us;
            }
        }
        trade(world, traders, 1, 1_400);
        expect_no_stall(world, traders, 2_000 * MS, |_| {});
    });
}

/// A watermark then takes longer to come round than one block may last, so two blocks must share that time.
#[test]
fn executors_that_fall_a_third_of_a_second_behind_stall_no_block() {
    tell(6, |Story { world, .. }, traders| {
        trade(world, traders, 100, 2);
        let (began_us, newest) = (world.now_us(), std::cell::Cell::new(world.witness.newest));
        expect_no_stall(world, traders, 3_000 * MS, |world| {
            let lag_us = ((world.now_us() - began_us) / 3).min(330 * MS);
            for replica in ReplicaId::all() {
                let [primary, executor] =
                    [NodeId::Primary, NodeId::Executor].map(|it| world.index(it(replica)));
                world.network.path(primary, executor).lag = (lag_us, Micros::MAX);
            }
            let gap_us = (world.witness.newest.time - newest.replace(world.witness.newest).time) * MS;
            assert!(gap_us < STALLED_US, "seed {}: a block lasted {gap_us} us", world.scenario.seed);
        });
    });
}
