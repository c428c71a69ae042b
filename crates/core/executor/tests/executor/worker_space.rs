//! Nearly full disks. A replica has room only if its workers have.

use tidewater_executor::{Retention, WorkerSpace};
use tidewater_store::FakeDisk;
use tidewater_types::machine::{Command, Halt, Machine, Now, Outbox, Status};
use tidewater_types::peer::{Message, ToExecutor};
use tidewater_types::*;

use crate::venue::{ALICE, frequent};
use crate::world::{World, executor, worker};

struct Idle;

impl Machine for Idle {
    fn handle_message(&mut self, _: Now, _: NodeId, _: Message, _: &mut Outbox) {}

    fn handle_link(&mut self, _: Now, _: NodeId, _: bool, _: &mut Outbox) {}

    fn poll(&mut self, _: Now, _: &mut Outbox) -> Result<Micros, Halt> {
        Ok(Micros::MAX)
    }

    fn status(&self, _: Now) -> Status {
        Status::default()
    }
}

#[test]
fn a_replica_whose_workers_disk_is_nearly_full_has_no_room() {
    let (mut world, disk) = (World::with_venue(1, frequent()), FakeDisk::default());
    // This reserve suits a large archive.
    let mut watched = WorkerSpace::new(Idle, ReplicaId(0), disk.handle(), Some(100_000));
    for (free_gb, restarts, is_low) in
        [(50, false, false), (1, false, true), (1, true, true), (50, false, false)]
    {
        disk.set_free_bytes(free_gb << 30);
        world.run_ms(300);
        let (now, mut out) = (Now { mono_us: world.now_us, wall_ms: world.time() }, Outbox::default());
        if restarts {
            let own = world.kill(executor(0));
            world.start_replica(0, frequent(), own);
            watched.handle_link(now, executor(0), true, &mut out);
        }
        watched.poll(now, &mut out).unwrap();
        disk.settle();
        watched.poll(now, &mut out).unwrap();
        for command in out.0 {
            let Command::Send(to, message) = command else { panic!("it only sends") };
            world.send_from(worker(0), to, message);
        }
        world.run_ms(100);
        assert_eq!(world.node(executor(0)).reported_disk_low, is_low, "{free_gb} GB free");
        let shown = watched.status(now).metrics.into_iter().find(|it| it.name == "disk_low");
        assert_eq!(shown.unwrap().value > 0.0, is_low);
    }
}

#[test]
fn a_restart_forgets_no_full_disk_though_its_worker_has_stopped() {
    let retention = Retention { reserve_mb: Some(1_000), ..frequent() };
    let mut world = World::with_venue(1, retention);
    for (is_workers_low, free_mb, is_low) in [
        (true, 2_000, true),
        (false, 2_000, false),
        (false, 900, true),
        (false, 1_100, true),
        (false, 1_300, false),
    ] {
        world.send_from(worker(0), executor(0), ToExecutor::DiskLow(is_workers_low).into());
        world.node(executor(0)).disk.set_free_bytes(free_mb * 1_000_000);
        world.run_ms(300);
        let disk = world.kill(executor(0));
        world.start_replica(0, retention, disk);
        world.run_ms(300);
        assert_eq!(world.node(executor(0)).reported_disk_low, is_low, "{is_workers_low}, {free_mb} MB free");
    }
}

#[test]
fn nearly_full_disks_take_a_burst_of_idle_cancels_and_then_only_a_trickle() {
    for rules in [seal::Rules::CURRENT, seal::Rules::NEWEST] {
        let mut world = World::with_venue_under(rules, 1, frequent());
        for (disks_full, cancels, capacity) in [
            (false, 90_000, 2_000_000),
            (true, 40_000, 2_000_000),
            (true, 50_000, 1_000),
            (false, 1, 2_000_000),
        ] {
            world.next.seal.disks_full = disks_full;
            world.junk(1, cancels);
            world.run_ms(100);
            assert_eq!(world.policies.last().unwrap().1, capacity, "after {cancels}");
            let is_strict = capacity == 1_000 && rules >= seal::Rules::V7;
            assert_eq!(world.is_policy_strict, is_strict, "after {cancels}, under rules {rules}");
        }
    }
}

/// Many orders rest, and rejected orders have used up all that nearly full disks can spare.
fn flooded_with_full_disks(orders: usize) -> (World, Vec<Key>) {
    let mut world = World::with_venue_under(seal::Rules::V5, 1, frequent());
    world.submit(0, SenderId::ORACLE, Action::Prices(vec![(MarketId(0), Price(1_000))]));
    world.run_ms(20);
    let resting = Vec::from_iter((0..orders).map(|_| world.place(0, ALICE, Side::Buy)));
    world.run_ms(100);
    world.next.seal.disks_full = true;
    world.junk(1, 150_000);
    world.run_ms(50);
    assert_eq!(world.policies.last().unwrap().1, 1_000);
    (world, resting)
}

#[test]
fn cancels_that_remove_orders_get_room_on_nearly_full_disks_whatever_came_before() {
    for (are_real, least, most) in [(true, 8_000, 16_000), (false, 1_000, 1_000)] {
        let (mut world, resting) = flooded_with_full_disks(800);
        for order in resting {
            let order = if are_real { order } else { world.key() };
            world.submit(0, ALICE, Action::Cancel { order });
        }
        world.run_ms(50);
        let capacity = world.policies.last().unwrap().1;
        assert!((least..=most).contains(&capacity), "{capacity}, with real cancels: {are_real}");
    }
}

#[test]
fn room_on_nearly_full_disks_comes_back_when_a_flood_ends() {
    let (mut world, _) = flooded_with_full_disks(0);
    world.run_ms(2_000);
    assert_eq!(world.policies.last().unwrap().1, 16_000);
}

/// What a gateway hears as the disks fill, and get room again.
fn told_of_full_disks() -> Vec<bool> {
    let mut world = World::with_venue(1, frequent());
    world.take_inbox();
    for disks_full in [true, false] {
        world.next.seal.disks_full = disks_full;
        world.run_ms(50);
    }
    let told = |(_, message)| if let peer::ToGateway::DisksFull(_, it) = message { Some(it) } else { None };
    world.inbox.drain(..).filter_map(told).collect()
}

#[test]
fn gateways_are_told_of_nearly_full_disks() {
    assert_eq!(told_of_full_disks(), [true, false]);
}
