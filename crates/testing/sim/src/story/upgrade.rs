//! Venues of release 0.3.0 that lost power under load start on this build, while faults strike.
//!
//! Their disks are from that release's own simulator. To make them again, apply `tests/stopped-0.3.0/dump.patch` to it,
//! run its test `dump`, and pack each file with `zstd`.

use std::sync::{Arc, LazyLock};

use borsh::BorshDeserialize;
use rand::Rng;
use tidewater_types::block::BlockHeader;
use tidewater_types::dag::Anchor;
use tidewater_types::machine::{Command, Outbox};
use tidewater_types::peer::{Message, ToExecutor, ToGateway};
use tidewater_types::seal::Rules;
use tidewater_types::{Effect, Fate, Key, Micros, NodeId, REPLICAS, ReplicaId, SenderId};

use super::{Story, draw};
use crate::clients::Traders;
use crate::outcome::{Coverage, Outcome};
use crate::scenario::{Profile, pick};
use crate::world::{Failure, World};
use crate::{MS, witness};

type Files = Vec<(String, Vec<u8>)>;

#[derive(BorshDeserialize)]
struct Stopped {
    shards: u8,
    followers: u16,
    at_us: Micros,
    /// All that any node had committed or sealed, and every outcome that a client got.
    anchors: Vec<Arc<Anchor>>,
    headers: Vec<BlockHeader>,
    outcomes: Vec<(SenderId, Key, Effect)>,
    disks: Vec<(NodeId, Files)>,
}

static STOPPED: LazyLock<[Stopped; 4]> = LazyLock::new(|| {
    std::array::from_fn(|number| {
        let path = format!("{}/tests/stopped-0.3.0/{number}.zst", env!("CARGO_MANIFEST_DIR"));
        Stopped::try_from_slice(&zstd::decode_all(std::fs::File::open(path).unwrap()).unwrap()).unwrap()
    })
});

/// In a third of the runs one replica has lost its disks meanwhile.
fn load(world: &mut World, old: &Stopped) -> Result<(), Failure> {
    let down_us = pick(&mut world.random, &[0, 500 * MS, 3_000 * MS, 20_000 * MS]);
    world.run_for(old.at_us + down_us)?;
    let wiped = ReplicaId(world.random.random_range(0..3 * REPLICAS as u8));
    for (id, files) in &old.disks {
        let index = world.index(*id);
        let node = &mut world.nodes[index];
        for (name, bytes) in files.clone() {
            node.disk.handle().put(&name, Box::new(move |file| file.write_all(&bytes)));
        }
        node.disk.settle();
        node.lineage.begun = true;
        if let NodeId::Worker(..) = *id {
            world
                .witness
                .proofs
                .disks
                .watch(node.id, node.disk.handle())
                .map_err(|error| error.to_string())?;
        }
        if id.replica() == Some(wiped) {
            node.disk = Default::default();
        }
    }
    for &header in &old.headers {
        world.witness.header(world.now_us(), NodeId::Executor(ReplicaId(0)), header)?;
        world.witness.newest = header;
        world.witness.proofs.watched_from.0 = header.height.0 + 1;
    }
    let committed =
        ToExecutor::Committed { anchors: old.anchors.clone(), newest: 0, active: false, waits: Vec::new() }
            .into();
    world.witness.overhear(NodeId::Primary(ReplicaId(0)), &committed, &mut Coverage::default());
    for index in 0..world.nodes.len() {
        let at_us = world.now_us() + world.random.random_range(0..10 * MS);
        world.start_at(at_us, index);
    }
    world.run_for(10 * MS)
}

/// Kills the leader, some replicas or all, within a round trip or so of the first anchor that has `rules`.
fn strike_at(world: &mut World, rules: Rules) -> Result<(), Failure> {
    let (before, beat_us) = (world.witness.proposal.clone(), world.scenario.beat_us());
    let is_due = |world: &World| {
        world.witness.proposal != before
            && world.witness.proposal.as_ref().is_some_and(|it| it.rules >= rules)
    };
    let deadline_us = world.now_us() + 40 * beat_us;
    while !is_due(world) {
        if world.now_us() > deadline_us {
            return Err(format!("no progress: no anchor of rules {}", rules.0));
        }
        world.run_for(MS / 2)?;
    }
    let wait_us = world.random.random_range(0..world.scenario.layout.longest_round_trip_us() + 10 * MS);
    world.run_for(wait_us)?;
    let (leader, others) = (world.witness.proposing.leader, pick(&mut world.random, &[0, 0, 2, 6]));
    world.note(format_args!("leader {leader} and {others} others die at an anchor of rules {}", rules.0));
    if !world.has_a_quorum() {
        world.coverage.count("kills amid an upgrade");
    }
    for replica in (0..=others).map(|after| ReplicaId((leader.0 + after) % REPLICAS as u8)) {
        let at_us = world.now_us() + world.random.random_range(0..2 * beat_us);
        for index in [NodeId::Primary(replica), NodeId::Executor(replica)].map(|id| world.index(id)) {
            world.stop(index, true);
            world.start_at(at_us, index);
        }
    }
    Ok(())
}

/// Every executor that still remembers a key must give its first outcome.
fn check_outcomes(world: &mut World, old: &Stopped) -> Result<(), Failure> {
    for index in Vec::from_iter(ReplicaId::all().map(|it| world.index(NodeId::Executor(it)))) {
        let now = world.nodes[index].now(world.now_us());
        let Some(program) = &mut world.nodes[index].program else { continue };
        for &(sender, key, given) in &old.outcomes {
            let mut out = Outbox::default();
            program.machine().handle_message(
                now,
                witness::ID,
                ToExecutor::Probe { sender, key }.into(),
                &mut out,
            );
            let Some(Command::Send(_, Message::Gateway(ToGateway::Probed { notice, .. }))) = out.0.pop()
            else {
                return Err("an executor did not answer a probe".into());
            };
            match notice.fate {
                Fate::Ran { outcome, .. } if outcome.effect == given => world.coverage.count("old outcomes"),
                Fate::TooOld if key.deadline() < world.witness.newest.time => {}
                fate => return Err(format!("lost: {key} had {given:?}, and is now {fate:?}")),
            }
        }
    }
    Ok(())
}

fn play(story: &mut Story, old: &Stopped) -> Result<(), Failure> {
    let world = &mut story.world;
    load(world, old)?;
    for rules in [Rules::V3, Rules::V4, Rules::V4, Rules::V5] {
        if world.random.random() {
            strike_at(world, rules)?;
        }
    }
    if world.random.random() {
        world.run_for(2 * world.scenario.beat_us())?;
    }
    let beats = world.random.random_range(0..6);
    story.nemesis.storm(world, beats)?;
    story.wait_until_ready()?;
    check_outcomes(&mut story.world, old)?;

    // Disks now go bad too, and their replicas come back by either side of the switch.
    story.nemesis.take_stock(&mut story.world);
    story.world.clients.register(Traders::SENDERS);
    story.wait_for("the senders to log in", |world, _| world.clients.is_idle())?;
    // This also gives the clients the venue's time. An operator's key from before the outage ends no reopening.
    story.demand_progress()?;
    story.end_the_reopening()?;
    story.trade(None)?;
    story.demand_progress()?;
    story.close_books()
}

fn run(seed: u64) -> Outcome {
    let old = &STOPPED[seed as usize % STOPPED.len()];
    let (mut scenario, random) = draw(seed, Profile::Storm);
    (scenario.layout.shards, scenario.followers) = (old.shards, old.followers);
    let mut story = Story::new(&scenario, random);
    let failure = play(&mut story, old).err();
    // The checker needs a history from the first block, so the witness alone judges.
    Outcome { failure: failure.clone(), report: None, ..story.judge(failure) }
}

/// `UPGRADE_SEEDS=1000` runs more.
#[test]
fn an_upgrade_under_faults_keeps_every_block_and_outcome() {
    let seeds = std::env::var("UPGRADE_SEEDS").map_or(40, |seeds| seeds.parse().expect("a number of seeds"));
    let mut coverage = Coverage::default();
    crate::run_many_of(run, 0..seeds, |outcome| {
        assert!(outcome.failure.is_none(), "{outcome}");
        coverage.merge(&outcome.coverage);
        true
    });
    let wanted = ["kills amid an upgrade", "old outcomes", "snapshots lent"];
    println!("{coverage:?}");
    assert!(wanted.iter().all(|name| coverage.0.get(name) >= Some(&10)), "{coverage:?}");
}
