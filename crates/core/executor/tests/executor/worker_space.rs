//! A replica has room only if its workers have.

use tidewater_executor::WorkerSpace;
use tidewater_store::FakeDisk;
use tidewater_types::machine::{Command, Halt, Machine, Now, Outbox, Status};
use tidewater_types::peer::Message;
use tidewater_types::{Micros, NodeId, ReplicaId};

use crate::venue::frequent;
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
