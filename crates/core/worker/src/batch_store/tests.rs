use tidewater_log::{Log, file_name};
use tidewater_store::FakeDisk;
use tidewater_types::batch::{Batch, LaneId, LaneKind, Tip};
use tidewater_types::disk::SECTOR_BYTES;
use tidewater_types::machine::Halt;
use tidewater_types::packed::PackedBatch;
use tidewater_types::peer::{LaneProgress, Progress};
use tidewater_types::{Incarnation, ReplicaId, Shard};

use super::{BatchStore, Record, held_batches};

fn progress(base: u64) -> Progress {
    let lane = LaneId {
        shard: Shard(0),
        replica: ReplicaId(0),
        kind: LaneKind::Cancels,
        incarnation: Incarnation(1),
    };
    let floor = Tip { seq: base, digest: 0 };
    let lanes = vec![LaneProgress {
        lane,
        floor,
        committed: Some(base),
        has_ended: false,
        proposed: base,
        held: [0; 7],
    }];
    Progress {
        shards: 1,
        base,
        committed: base,
        time: 0,
        stamp_clock: Default::default(),
        reached: Default::default(),
        idle_us: 0,
        round_trip_us: 0,
        lane_patience_us: 0,
        leading: false,
        capacity: None,
        active: true,
        cut_off: false,
        front: Default::default(),
        lanes,
    }
}

#[test]
fn what_was_pruned_outlasts_a_restart_and_an_older_primary() {
    let disk = FakeDisk::default();
    let mut batch_store = BatchStore::open(disk.handle()).unwrap();
    batch_store.prune(&progress(50)).unwrap();
    batch_store.sync(0, 0);
    disk.settle();
    disk.crash(0);
    let mut batch_store = BatchStore::open(disk.handle()).unwrap();
    batch_store.prune(&progress(20)).unwrap();
    assert_eq!(batch_store.pruned(), 50);
}

#[test]
fn batches_that_a_gap_cut_off_do_not_rejoin_a_lane_that_was_written_again() {
    let lane = progress(0).lanes[0].lane;
    let mut batches = vec![Batch::new(lane, 0, Tip::default(), None, Default::default())];
    for last in 0..3 {
        batches.push(Batch::new(lane, 0, batches[last].tip, None, Default::default()));
    }
    let disk = FakeDisk::default();
    let (mut log, _) = Log::open(disk.handle(), |_, _: Record| {}).unwrap();
    // The first two were lost, and have been fetched again.
    [2, 3, 0, 1].into_iter().for_each(|place| _ = log.append(&Record::BatchV1(batches[place].clone())));
    log.sync();
    disk.settle();
    disk.crash(0);
    assert_eq!(BatchStore::open(disk.handle()).unwrap().tip(lane), 2);
}

#[test]
fn a_damaged_batch_is_a_failure_of_the_disk_which_a_restart_mends() {
    let (lane, disk) = (progress(0).lanes[0].lane, FakeDisk::default());
    let mut batch_store = BatchStore::open(disk.handle()).unwrap();
    batch_store
        .store(&PackedBatch::of(&Batch::new(lane, 0, Tip::default(), None, Default::default())))
        .unwrap();
    batch_store.sync(0, 0);
    disk.settle();
    batch_store.take_receipts().unwrap();
    assert_eq!(held_batches(&*disk.handle()).unwrap().1[&lane], 1);
    disk.handle().write(&file_name(0), SECTOR_BYTES as u64 + 10, vec![0xff]);
    disk.settle();
    assert!(matches!(batch_store.read(lane, 1..=1, 0).map_err(Halt::from), Err(Halt::Disk(_))));
    disk.crash(0);
    assert_eq!(BatchStore::open(disk.handle()).unwrap().tip(lane), 0);
}
