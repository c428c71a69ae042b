//! Verifying an archive.

use std::sync::Arc;

use tidewater_archive::{Archive, Kind, NewPiece, Piece};
use tidewater_store::FakeDisk;
use tidewater_types::Height;
use tidewater_types::seal::Rules;
use tidewater_verify::{VerifyError, read_blocks, verify};

use crate::history::remove;
use crate::snapshots::damage;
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
