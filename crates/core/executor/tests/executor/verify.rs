//! Verifying an archive.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};

use tidewater_archive::spans::Mark;
use tidewater_archive::{Archive, Kind, NewPiece, Piece};
use tidewater_runner::snapshot::Name;
use tidewater_store::{FakeBucket, FakeDisk};
use tidewater_types::Height;
use tidewater_types::disk::Files;
use tidewater_types::seal::Rules;
use tidewater_verify::{VerifyError, read_blocks, verify};

use crate::history::remove;
use crate::snapshots::{damage, prune};
use crate::spans::in_spans;
use crate::venue::frequent;
use crate::world::{World, executor};

pub fn archive(junk: usize) -> FakeDisk {
    let mut world = World::with_venue(1, frequent());
    world.trade_ms(3_500, junk);
    world.kill(executor(0))
}

fn check(
    disk: &FakeDisk,
    from: Option<u64>,
    to: Option<u64>,
) -> Result<tidewater_verify::Verified, VerifyError> {
    verify(Arc::new(disk.clone()), from.map(Height), to.map(Height), |_| {})
}

/// Replaces the records with what `change` makes of them, under right checksums.
pub fn rewrite_records(
    disk: &FakeDisk,
    from: &FakeDisk,
    change: impl Fn(&mut tidewater_types::block::Block),
) {
    let archive = Archive::open(Arc::new(from.clone())).unwrap();
    let heights = archive.catalog.held(Kind::Records).first().unwrap().clone();
    let mut blocks: Vec<_> = heights.map(|height| archive.block(Height(height)).unwrap()).collect();
    blocks.iter_mut().for_each(change);
    remove(disk, "records");
    let piece = NewPiece::records_alone(blocks);
    disk.handle().put(&piece.piece.name(), Box::new(|file| piece.write(file).map(drop)));
    disk.settle();
}

#[test]
fn any_range_verifies_and_a_wrong_one_is_refused() {
    let disk = archive(5);
    assert_eq!(check(&disk, None, None).unwrap().first, Height(1));
    assert!(check(&disk, Some(200), Some(210)).unwrap().heights().contains(&Height(200)));
    assert!(matches!(check(&disk, Some(9), Some(8)), Err(VerifyError::EmptyRange(..))));
    assert!(matches!(check(&disk, None, Some(9_999)), Err(VerifyError::Missing(Height(9_999)))));
    assert!(matches!(check(&FakeDisk::default(), None, None), Err(VerifyError::Empty)));
}

#[test]
fn a_gap_is_never_passed_over_unless_the_range_leaves_it_out() {
    let disk = archive(1);
    let pieces: Vec<_> =
        Archive::open(Arc::new(disk.clone())).unwrap().catalog.pieces(Kind::Records).collect();
    let lost = pieces[pieces.len() - 2].0;
    remove(&disk, &lost.name());
    assert!(check(&disk, None, None).unwrap().unrecorded_blocks >= lost.end - lost.start);
    remove(&disk, &Piece { kind: Kind::Input, ..lost }.name());
    assert!(matches!(check(&disk, None, None), Err(VerifyError::Missing(Height(at))) if at == lost.start));
    check(&disk, None, Some(lost.start - 1)).unwrap();
    check(&disk, Some(lost.end), None).unwrap();
}

#[test]
fn damage_to_any_kind_of_piece_is_a_mismatch() {
    let mut world = World::with_venue(1, frequent());
    world.trade_ms(13_000, 1);
    for kind in Kind::ALL {
        let (disk, names) = (world.node(executor(0)).disk.copy(), world.files(executor(0), kind.name()));
        damage(&disk, names.last().unwrap());
        assert!(matches!(check(&disk, None, None), Err(VerifyError::Mismatch(_))), "{kind:?}");
    }
}

#[test]
fn a_block_that_its_input_does_not_make_is_found() {
    let disk = archive(1);
    rewrite_records(&disk, &archive(2), |_| {});
    assert!(matches!(check(&disk, None, None), Err(VerifyError::Mismatch(_))));
}

#[test]
fn blocks_without_input_are_checked_by_their_hashes() {
    let original = archive(1);
    let changes: [fn(&mut tidewater_types::block::Block); 3] =
        [|_| {}, |block| block.body.clear(), |block| block.header.time += 1];
    for (number, change) in changes.into_iter().enumerate() {
        let disk = original.copy();
        rewrite_records(&disk, &original, change);
        remove(&disk, "input");
        match check(&disk, None, None) {
            Ok(verified) => assert!(number == 0 && verified.hashed_blocks > 200 && verified.messages == 0),
            Err(error) => assert!(number > 0 && matches!(error, VerifyError::Mismatch(_)), "{error}"),
        }
    }
}

#[test]
fn a_missing_start_a_missing_end_and_missing_fates_are_gaps() {
    let mut world = World::with_venue_under(Rules::V3, 1, frequent());
    world.trade_ms(3_000, 1);
    world.set_clock_back(60_000);
    world.upgrade();
    world.trade_ms(14_000, 1);
    let (input, records) = (world.files(executor(0), "input"), world.files(executor(0), "records"));
    let (first, last) =
        ([&*input[0], &*records[0]], [&*input[input.len() - 1], &*records[records.len() - 1]]);
    let disk = world.kill(executor(0));
    check(&disk, None, None).unwrap();
    for lost in [&first[..], &last, &["fates"], &["snapshot"]] {
        let disk = disk.copy();
        lost.iter().for_each(|name| remove(&disk, name));
        let result = check(&disk, None, None);
        assert!(
            matches!(result, Err(VerifyError::Missing(_) | VerifyError::Mismatch(_))),
            "{lost:?}: {result:?}"
        );
    }
}

#[test]
fn only_the_newest_records_may_lack_their_fates() {
    let disk = archive(1);
    let catalog = Archive::open(Arc::new(disk.clone())).unwrap().catalog;
    let [records, fates] = [Kind::Records, Kind::Fates]
        .map(|kind| catalog.pieces(kind).map(|(piece, _)| piece.name()).collect::<Vec<_>>());
    assert!(records.len() >= 3 && records.len() == fates.len());
    remove(&disk, &fates[fates.len() - 1]);
    check(&disk, None, None).unwrap();
    remove(&disk, &records[1]);
    remove(&disk, &fates[0]);
    assert!(matches!(check(&disk, None, None), Err(VerifyError::Mismatch(_))));
}

#[test]
fn the_quick_check_of_a_backup_finds_missing_fates_too() {
    let mut world = World::with_venue(1, frequent());
    world.trade_ms(16_000, 1);
    let (fates, records) = (world.files(executor(0), "fates"), world.files(executor(0), "records"));
    let disk = world.kill(executor(0));
    let quickly = |lost: &[&str]| {
        let disk = disk.copy();
        lost.iter().for_each(|name| remove(&disk, name));
        assert_eq!(
            tidewater_verify::check_span(Arc::new(disk.clone())).is_ok(),
            check(&disk, None, None).is_ok(),
            "{lost:?}"
        );
        check(&disk, None, None).is_ok()
    };
    let last = fates.len() - 1;
    assert!(quickly(&[]) && quickly(&[&fates[last]]));
    // Under load a node leaves both out, and makes them again later.
    assert!(quickly(&[&fates[last - 2], &records[records.len() - 3]]));
    assert!(!quickly(&[&fates[last - 2], &records[2]]));
    for lost in [&["fates"][..], &[&fates[0]], &[&fates[last - 2]], &[&fates[last - 1], &fates[last]]] {
        assert!(!quickly(lost), "{lost:?}");
    }
}

/// A node may be killed after it has written any number of fates ahead of their records.
#[test]
fn the_quick_check_and_a_replay_agree_whichever_of_the_last_files_are_gone() {
    let mut world = World::with_venue(1, frequent());
    world.trade_ms(12_000, 1);
    let [fates, records, snapshots] = ["fates", "records", "snapshot"].map(|it| world.files(executor(0), it));
    let disk = world.kill(executor(0));
    let passes = |lost: &[&String]| {
        let disk = disk.copy();
        lost.iter().for_each(|name| remove(&disk, name));
        let passes = check(&disk, None, None).is_ok();
        assert_eq!(tidewater_verify::check_span(Arc::new(disk)).is_ok(), passes, "{lost:?}");
        passes
    };
    let (fates, records) = (&fates[fates.len() - 3..], &records[records.len() - 2..]);
    assert!(!passes(&[&records[1], &fates[1]]));
    assert!(passes(&[&records[1]]) && passes(&[&records[1], &fates[1], &fates[2]]));
    for choice in 0..1 << 7 {
        let last = fates.iter().chain(records).chain(&snapshots[snapshots.len() - 2..]);
        let chosen = last.enumerate().filter(|(bit, _)| choice >> bit & 1 == 1);
        passes(&Vec::from_iter(chosen.map(|(_, name)| name)));
    }
}

#[test]
fn damage_to_any_one_file_is_found() {
    let mut world = World::with_venue_under(Rules::V3, 1, frequent());
    world.trade_ms(2_000, 1);
    world.set_clock_back(60_000);
    world.upgrade();
    world.trade_ms(2_000, 1);
    for name in world.files(executor(0), "").into_iter().filter(|name| name != "hashes") {
        let disk = world.node(executor(0)).disk.copy();
        damage(&disk, &name);
        assert!(matches!(check(&disk, None, None), Err(VerifyError::Mismatch(_))), "{name}");
    }
}

#[test]
fn an_archive_that_discards_verifies_at_any_time() {
    let retention = tidewater_executor::Retention { discard_beyond_mb: Some(1), ..frequent() };
    let mut world = World::with_venue(1, retention);
    let mut first = Height(0);
    for _ in 0..20 {
        world.trade_ms(1_000, 40);
        first = check(&world.node(executor(0)).disk.copy(), None, None).unwrap().first;
    }
    assert!(first > Height(500));
}

#[test]
fn a_reader_of_blocks_runs_those_without_records_again_and_refuses_another_chains() {
    let read = |disk: &FakeDisk| {
        read_blocks(&Archive::open(Arc::new(disk.clone())).unwrap(), 1..=300).collect::<Result<Vec<_>, _>>()
    };
    let disk = archive(1);
    let whole = read(&disk).unwrap();
    for lost in ["records-0000000000000001", "records"] {
        let disk = disk.copy();
        remove(&disk, lost);
        assert_eq!(read(&disk).unwrap(), whole);
    }
    rewrite_records(&disk, &archive(2), |block| {
        if block.header.height.0 < 100 {
            *block = whole[block.header.height.0 as usize - 1].clone();
        }
    });
    assert!(read(&disk).unwrap_err().to_string().contains("block 100 does not follow"));
}

/// A folder that looks like the first of `states` for so many calls, and then like the second.
struct Changing {
    states: [FakeDisk; 2],
    calls: AtomicIsize,
}

impl Changing {
    fn state(&self) -> &FakeDisk {
        &self.states[usize::from(self.calls.fetch_sub(1, Relaxed) <= 0)]
    }
}

impl Files for Changing {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.state().list()
    }

    fn read(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.state().read(name, offset, length)
    }
}

#[test]
fn files_that_come_and_go_while_a_folder_is_read_are_no_gap() {
    let whole = archive(1);
    let catalog = Archive::open(Arc::new(whole.clone())).unwrap().catalog;
    let without = |place| {
        let disk = whole.copy();
        Kind::ALL.iter().for_each(|&kind| remove(&disk, &catalog.pieces(kind).nth(place).unwrap().0.name()));
        disk
    };
    let shed = without(0);
    remove(&shed, "snapshot-0000000000000000");
    // A listing can miss a new piece, and see the next.
    for states in [[without(1), whole.clone()], [without(0), shed.clone()], [whole.clone(), shed]] {
        for calls in 0..5 {
            let files = Changing { states: states.clone(), calls: calls.into() };
            let verified = verify(Arc::new(files), None, None, |_| {}).unwrap();
            assert_eq!(verified.heights(), check(&states[1], None, None).unwrap().heights());
        }
    }
}

#[test]
fn what_a_returning_replica_leaves_to_the_store_is_no_gap() {
    let (mut world, store) = (World::with_venue(2, in_spans()), Arc::new(FakeBucket::default()));
    world.store = Some(store.clone());
    world.trade_ms(3_000, 1);
    let [present, away] = [0, 1].map(|replica| world.kill(executor(replica)));
    world.start_replica(0, in_spans(), present);
    world.trade_ms(20_000, 1);
    prune(&mut world);
    // It keeps its oldest pieces until it has read them back.
    store.set_down(true);
    world.start_replica(1, in_spans(), away.clone());
    world.trade_ms(5_000, 1);
    assert_eq!(world.metric(executor(1), "archive_gaps"), 0.0);
    let disk = away.copy();
    assert!(check(&disk, None, None).unwrap().first > Height(1_000));
    assert_eq!(check(&disk, None, Some(100)).unwrap().first, Height(1));
    assert!(matches!(check(&disk, Some(1), None), Err(VerifyError::Missing(_))));
    remove(&disk, "stored-");
    assert!(matches!(check(&disk, None, None), Err(VerifyError::Missing(_))));
    let of_another_chain = format!("stored-{:016}-{:032x}-{:016}", 1 << 20, 1, 1u64 << 50);
    crate::failed_reads::store(&disk, &of_another_chain, Vec::new());
    assert!(matches!(check(&disk, None, None), Err(VerifyError::Missing(_))));

    store.set_down(false);
    for _ in 0..20 {
        world.trade_ms(200, 1);
        check(&away.copy(), None, None).unwrap();
    }
}

#[test]
fn stored_blocks_before_a_gap_in_the_records_alone_are_read_if_the_gap_can_be_run() {
    let disk = archive(1);
    let archive = Archive::open(Arc::new(disk.clone())).unwrap();
    let lost = archive.catalog.pieces(Kind::Records).nth_back(1).unwrap().0;
    let mark = Mark::new(&archive.header(Height(lost.end)).unwrap(), 0);
    disk.handle().put(&mark.name(), Box::new(|_| Ok(())));
    disk.settle();
    remove(&disk, &lost.name());
    let verified = check(&disk, None, None).unwrap();
    assert_eq!(verified.first, Height(1));
    assert!(verified.unrecorded_blocks >= lost.end - lost.start);

    // The store has those blocks, so a node need not keep a snapshot to make them from.
    let snapshots = disk.list().unwrap().into_iter().filter_map(|(file, _)| Name::parse(&file));
    snapshots.filter(|it| it.height.number() < lost.end).for_each(|it| remove(&disk, &it.file()));
    assert_eq!(check(&disk, None, None).unwrap().first, Height(lost.end));
    remove(&disk, &mark.name());
    assert!(matches!(check(&disk, None, None), Err(VerifyError::Missing(_))));
}

#[test]
fn a_node_that_keeps_everything_leaves_nothing_to_the_store_once_it_has_all() {
    let mut world = World::with_venue(1, frequent());
    world.trade_ms(3_500, 1);
    let disk = world.kill(executor(0));
    let archive = Archive::open(Arc::new(disk.clone())).unwrap();
    let lost = archive.catalog.pieces(Kind::Input).nth(1).unwrap().0;
    // As from the backup of a replica.
    let mark = Mark::new(&archive.header(Height(lost.end)).unwrap(), 0);
    disk.handle().put(&mark.name(), Box::new(|_| Ok(())));
    disk.settle();
    let everything = tidewater_executor::Retention { everything: true, ..frequent() };
    world.start_replica(0, everything, disk);
    world.trade_ms(2_000, 1);
    let disk = world.kill(executor(0));
    check(&disk, None, None).unwrap();
    remove(&disk, &lost.name());
    assert!(matches!(check(&disk, None, None), Err(VerifyError::Missing(_))));
}

/// With few snapshots, the fates go long before the blocks that a restart needs.
#[test]
fn a_replica_with_a_store_verifies_at_any_time() {
    let retention = tidewater_executor::Retention { snapshot_every_ms: 10_000, ..in_spans() };
    let mut world = World::with_venue(1, retention);
    world.store = Some(Arc::new(FakeBucket::default()));
    world.backlog.run_bytes = 100_000;
    let disk = world.kill(executor(0));
    world.start_replica(0, retention, disk.clone());
    let mut first = Height(0);
    for _ in 0..30 {
        world.trade_ms(1_000, 1);
        first = check(&disk.copy(), None, None).unwrap().first;
    }
    assert!(first > Height(100));
}
