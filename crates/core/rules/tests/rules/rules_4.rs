//! Under rules 4 the live engine must make the blocks that release 0.4.0's made. `recorder-4.patch` recorded those.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use borsh::BorshDeserialize;
use tidewater_engine::Engine;
use tidewater_rules::AnyEngine;
use tidewater_types::fixes::Fix;
use tidewater_types::seal::{Rules, Seal};
use tidewater_types::venue::Genesis;
use tidewater_types::{Digest, Height, PublicKey, UnixMillis, codec};

/// As [`crate::recordings::Event`], in the live types.
#[derive(BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
enum Event {
    Restore(Vec<u8>) = 1,
    Advance(UnixMillis),
    Apply(Vec<u8>),
    EnterEpochOf(Height),
    Seal(Seal, Digest),
    Begin(Rules, Genesis),
    HalveBudgets(u32) = 8,
}

/// The number of blocks, or the first that differs.
fn replay(leaked: Option<Fix>) -> Result<usize, String> {
    let kept = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/rules/recordings-4");
    let (mut running, mut blocks) = (None, 0);
    for file in fs::read_dir(std::env::var_os("RECORDINGS").map_or(kept, PathBuf::from)).unwrap() {
        let path = file.unwrap().path();
        for event in codec::sequence(&zstd::decode_all(File::open(&path).unwrap()).unwrap()) {
            match (event.unwrap(), running.as_mut()) {
                (Event::Begin(rules, genesis), _) => running = Some(Engine::under(rules, &genesis)),
                (Event::Restore(snapshot), _) => running = Some(Engine::restore(&mut &snapshot[..]).unwrap()),
                (_, None) => unreachable!("a recording begins with an engine"),
                (Event::Advance(time), Some(engine)) => {
                    leaked.inspect(|&fix| engine.leak(fix));
                    engine.advance(time);
                }
                (Event::Apply(body), Some(engine)) => _ = engine.apply_bodies(&[&body], &mut |_, _| {}),
                (Event::EnterEpochOf(height), Some(engine)) => engine.enter_epoch_of(height),
                (Event::HalveBudgets(times), Some(engine)) => engine.halve_budgets(times),
                (Event::Seal(terms, given), Some(engine)) => {
                    let header = engine.seal(terms, &mut |_, _| {}).header;
                    if header.digest() != given {
                        return Err(format!("{}: block {} differs", path.display(), header.height));
                    }
                    blocks += 1;
                }
            }
        }
    }
    Ok(blocks)
}

#[test]
fn the_engine_makes_the_blocks_that_release_0_4_0_made() {
    let blocks = replay(None).unwrap();
    println!("{blocks} blocks");
    assert!(blocks >= 10_000, "the recordings are not all there");
}

/// If this fails, record the fix's own test on release 0.4.0's engine. See `crates/rules/README.md`.
#[test]
fn the_recordings_meet_what_each_fix_has_replaced() {
    let unmet = Vec::from_iter(Fix::all().filter(|&fix| replay(Some(fix)).is_ok()));
    assert!(unmet.is_empty(), "no recording would notice {unmet:?} under rules 4");
}

#[test]
fn rules_5_take_over_with_no_copy_of_the_state() {
    let mut engine = AnyEngine::new(&Genesis { operator: PublicKey([1; 32]), oracle: PublicKey([2; 32]) });
    engine.follow(Rules::V4, false).unwrap();
    engine.advance(1_800_000_000_000);
    engine.seal(Height(1), Seal::default(), &mut |_, _| {});
    let place = engine.live().map(std::ptr::from_ref);
    engine.copy_ahead();
    assert!(engine.take_chore().is_none() && engine.is_copied());
    engine.follow(Rules::V5, true).unwrap();
    assert_eq!((engine.rules(), engine.live().map(std::ptr::from_ref)), (Rules::V5, place));
}
