//! Converts released folders on a disk that loses power, and ones that are damaged.

mod folders;

use std::fs;
use std::sync::LazyLock;

use tidewater_archive::{Archive, Kind};
use tidewater_log::format::{self, Header};
use tidewater_log::{Condition, note_failed_start, read_log};
use tidewater_ordering::Record;
use tidewater_store::FakeDisk;
use tidewater_types::{FollowerId, Height, NodeId, ReplicaId, Shard};
use tidewater_upgrade::upgrade;

const PRIMARY: NodeId = NodeId::Primary(ReplicaId(0));
const WORKER: NodeId = NodeId::Worker(ReplicaId(0), Shard(0));
const FOLLOWER: NodeId = NodeId::Follower(FollowerId(0));

type Files = Vec<(String, Vec<u8>)>;

fn released(node: NodeId) -> Files {
    static ALL: LazyLock<[(NodeId, Files); 3]> = LazyLock::new(|| {
        let folder = folders::unpack(folders::KILLED);
        [PRIMARY, WORKER, FOLLOWER].map(|node| {
            let files = fs::read_dir(folder.path().join(format!("data/{node}"))).unwrap().map(Result::unwrap);
            let read = files.map(|it| (it.file_name().into_string().unwrap(), fs::read(it.path()).unwrap()));
            let mut files: Files = read.collect();
            files.sort();
            (node, files)
        })
    });
    ALL.iter().find(|(it, _)| *it == node).unwrap().1.clone()
}

fn disk_with(files: Files) -> FakeDisk {
    let disk = FakeDisk::default();
    let mut handle = disk.handle();
    for (name, bytes) in files {
        handle.put(&name, Box::new(move |out| out.write_all(&bytes)));
    }
    disk.settle();
    disk
}

fn files(disk: &FakeDisk) -> Files {
    let handle = disk.handle();
    let read =
        |(name, length): (String, u64)| (name.clone(), handle.read(&name, 0, length as usize).unwrap());
    handle.list().unwrap().into_iter().map(read).collect()
}

fn upgraded(node: NodeId, disk: FakeDisk) -> FakeDisk {
    upgrade(node, &mut *disk.handle(), &mut || disk.step()).unwrap();
    disk
}

fn records(disk: &FakeDisk, version: u32) -> (Vec<Vec<u8>>, Condition) {
    let mut all = Vec::new();
    let condition = read_log(&*disk.handle(), version, |content| {
        all.push(content.to_vec());
        Ok(())
    });
    (all, condition.unwrap())
}

#[test]
fn an_upgrade_that_loses_power_at_any_step_is_made_again() {
    for node in [PRIMARY, WORKER, FOLLOWER] {
        let before = disk_with(released(node));
        let after = files(&upgraded(node, before.copy()));
        assert!(after != files(&before), "{node} had nothing to convert");
        let (running, mut steps) = (before.copy(), 0);
        let mut cut_and_go_on = || {
            steps += 1;
            let cut = running.copy();
            cut.crash(steps);
            assert!(files(&upgraded(node, cut)) == after, "{node}, after {steps} steps");
            running.step();
        };
        upgrade(node, &mut *running.handle(), &mut cut_and_go_on).unwrap();
        assert!(files(&upgraded(node, running)) == after, "{node} changed at its second start");
    }
}

#[test]
fn logs_keep_every_record() {
    let worker = disk_with(released(WORKER));
    assert!(records(&worker, 3) == records(&upgraded(WORKER, worker.copy()), format::VERSION));

    let primary = disk_with(released(PRIMARY));
    let ((before, _), (after, condition)) =
        (records(&primary, 3), records(&upgraded(PRIMARY, primary), format::VERSION));
    assert_eq!((after.len(), condition), (before.len(), Condition::Whole));
    let mut logged_batches = 0;
    for (before, after) in before.iter().zip(&after) {
        match borsh::from_slice(after).unwrap() {
            Record::V1 { anchor, .. } => {
                assert!(anchor.is_none_or(|it| it.rules == tidewater_types::seal::Rules::V1))
            }
            Record::BatchesV1(batches) => {
                assert!(before == after && batches.iter().all(|batch| batch.is_intact()));
                logged_batches += batches.len();
            }
        }
    }
    assert!(logged_batches > 0);
}

#[test]
fn a_damaged_log_stays_damaged() {
    let mut log = released(PRIMARY);
    let is_full = |bytes: &[u8]| bytes.iter().rposition(|&byte| byte != 0) > Some(7 << 20);
    log.iter_mut().find(|(_, bytes)| is_full(bytes)).unwrap().1[(1 << 20) + 10] ^= 1;
    let disk = disk_with(log);
    let ((before, was), (after, is)) =
        (records(&disk, 3), records(&upgraded(PRIMARY, disk), format::VERSION));
    assert_eq!((was, is, after.len()), (Condition::Damaged, Condition::Damaged, before.len()));
}

#[test]
fn a_bad_sector_that_the_upgrade_meets_is_given_up_like_any_other() {
    for node in [PRIMARY, WORKER] {
        for disk in [disk_with(released(node)), upgraded(node, disk_with(released(node)))] {
            disk.set_unreadable(files(&disk).into_iter().map(|it| it.0).find(|it| it.starts_with("log-")));
            for _ in 0..3 {
                let error = upgrade(node, &mut *disk.handle(), &mut || disk.step()).unwrap_err();
                note_failed_start(&*disk.handle(), &error, || true);
                disk.settle();
            }
            assert_eq!(records(&upgraded(node, disk), format::VERSION).1, Condition::Damaged, "{node}");
        }
    }
}

#[test]
fn a_log_that_no_release_wrote_stops_the_upgrade_with_nothing_changed() {
    for node in [PRIMARY, WORKER] {
        let (mut log, mut sector) = (released(node), Vec::new());
        format::append_record(
            &mut sector,
            0,
            0,
            &Header { version: 2, number: 99, previous: 0, previous_end: 0, oldest: 0 },
        );
        log.push(("log-000099".into(), sector));
        let disk = disk_with(log);
        let before = files(&disk);
        let error = upgrade(node, &mut *disk.handle(), &mut || disk.step()).unwrap_err();
        assert!(error.to_string().starts_with("log-000099 has version 2"), "{error}");
        assert!(files(&disk) == before);
    }
}

#[test]
fn damage_to_the_history_costs_only_the_block_or_the_keys_that_it_hit() {
    let mut history = released(FOLLOWER);
    let mut damage = |kind: &str| {
        let (name, bytes) =
            history.iter_mut().filter(|(name, _)| name.starts_with(kind)).nth_back(1).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        let bounds: Vec<u64> = name.split('-').filter_map(|bound| bound.parse().ok()).collect();
        (bounds[0], bounds[1])
    };
    let ((_, end), (first_ms, end_ms)) = (damage("blocks"), damage("keys"));
    let disk = upgraded(FOLLOWER, disk_with(history));
    let archive = Archive::open(disk.handle().files()).unwrap();
    assert_eq!(
        [end - 2, end - 1, end].map(|height| archive.block(Height(height)).is_ok()),
        [true, false, true]
    );
    let is_known = |ms| archive.catalog.covering(Kind::Fates, ms).is_some();
    assert_eq!([first_ms - 1, first_ms, end_ms - 1, end_ms].map(is_known), [true, false, false, true]);
    assert_eq!(files(&disk).iter().filter(|(name, _)| name.starts_with("damaged-")).count(), 2);
}

#[test]
fn a_table_whose_version_is_damaged_is_upgraded_whole() {
    let upgraded = |flipped: u8| {
        let mut history = released(FOLLOWER);
        history.iter_mut().rfind(|(name, _)| name.starts_with("keys")).unwrap().1[7] ^= flipped;
        let disk = disk_with(history);
        upgrade(FOLLOWER, &mut *disk.handle(), &mut || disk.step()).unwrap();
        files(&disk)
    };
    assert!(upgraded(4) == upgraded(0));
}

#[test]
fn a_table_that_no_release_wrote_stops_the_upgrade_with_nothing_changed() {
    let mut history = released(FOLLOWER);
    history.iter_mut().rfind(|(name, _)| name.starts_with("keys")).unwrap().1 =
        b"TWTABLE\x03 and another layout".into();
    let disk = disk_with(history);
    let before = files(&disk);
    let error = upgrade(FOLLOWER, &mut *disk.handle(), &mut || disk.step()).unwrap_err();
    assert!(error.to_string().contains("has version 3"), "{error}");
    assert!(files(&disk) == before);
}
