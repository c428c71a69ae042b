use tidewater_store::FakeDisk;
use tidewater_types::batch::{LaneId, LaneKind, Tip};
use tidewater_types::peer::{LaneProgress, Progress};
use tidewater_types::{Incarnation, ReplicaId, Shard};

use super::Shelf;

fn progress(base: u64) -> Progress {
    let lane = LaneId {
        shard: Shard(0),
        replica: ReplicaId(0),
        kind: LaneKind::Cancels,
        incarnation: Incarnation(1),
    };
    let floor = Tip { seq: base, digest: 0 };
    let lanes = vec![LaneProgress { lane, floor, committed: Some(base), named: base, held: [0; 7] }];
    Progress { base, committed: base, time: 0, idle_us: 0, backlog_us: 0, active: true, lanes }
}

#[test]
fn what_was_pruned_outlasts_a_restart_and_an_older_primary() {
    let disk = FakeDisk::default();
    let mut shelf = Shelf::open(disk.handle()).unwrap();
    shelf.prune(&progress(50)).unwrap();
    shelf.sync(0, 0);
    disk.settle();
    disk.crash(0);
    let mut shelf = Shelf::open(disk.handle()).unwrap();
    shelf.prune(&progress(20)).unwrap();
    assert_eq!(shelf.pruned(), 50);
}
