//! Under rules 6 the live engine must make the blocks that release 0.6.0's made. `recorder-6.patch` recorded those.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use borsh::BorshDeserialize;
use tidewater_engine::Engine;
use tidewater_types::seal::{Rules, Seal};
use tidewater_types::venue::Genesis;
use tidewater_types::{Digest, Height, UnixMillis, codec};

/// As [`crate::recordings::Event`], in today's types.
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
    Adopt(Rules),
    HalveBudgets(u32),
}

/// Returns how many blocks of rules 6 it made, or the first that differs.
fn play(run: &[Event]) -> Result<usize, Height> {
    let mut engine = match &run[0] {
        Event::Begin(rules, genesis) => Engine::under(*rules, genesis),
        Event::Restore(snapshot) => Engine::restore(&mut &snapshot[..]).unwrap(),
        _ => unreachable!("a recording begins with an engine"),
    };
    let mut blocks = 0;
    for event in run {
        match event {
            Event::Begin(..) | Event::Restore(_) => {}
            Event::Advance(time) => engine.advance(*time),
            Event::Apply(body) => _ = engine.apply_bodies(&[body], &mut |_, _| {}),
            Event::EnterEpochOf(height) => engine.enter_epoch_of(*height),
            Event::Adopt(rules) => engine.adopt(*rules),
            Event::HalveBudgets(times) => engine.halve_budgets(*times),
            Event::Seal(terms, given) => {
                let header = engine.seal(*terms, &mut |_, _| {}).header;
                if header.digest() != *given {
                    return Err(header.height);
                }
                blocks += usize::from(engine.rules() == Rules::V6);
            }
        }
    }
    Ok(blocks)
}

/// Plays each engine that was recorded, and names any that differs.
fn play_all() -> impl Iterator<Item = Result<usize, String>> {
    let kept = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/rules/recordings-6");
    fs::read_dir(std::env::var_os("RECORDINGS").map_or(kept, PathBuf::from)).unwrap().flat_map(|file| {
        let path = file.unwrap().path();
        let bytes = zstd::decode_all(File::open(&path).unwrap()).unwrap();
        let events = Vec::from_iter(codec::sequence(&bytes).map(Result::unwrap));
        let runs = events.chunk_by(|_, next| !matches!(next, Event::Begin(..) | Event::Restore(_)));
        let name = |number, height| format!("{}, run {number}, block {height}", path.display());
        Vec::from_iter(runs.enumerate().map(|(number, run)| play(run).map_err(|height| name(number, height))))
    })
}

#[test]
fn the_engine_makes_the_blocks_that_release_0_6_0_made() {
    let (mut blocks, mut differences) = (0, Vec::new());
    play_all().for_each(|played| played.map_or_else(|it| differences.push(it), |it| blocks += it));
    println!("{blocks} blocks of rules 6 agree");
    assert!(differences.is_empty(), "these differ: {differences:#?}");
    assert!(blocks >= 10_000, "the recordings are not all there");
}

#[test]
#[cfg(debug_assertions)]
fn some_recording_needs_each_fix_of_rules_6() {
    use tidewater_types::fixes::{self, Fix};

    for fix in [
        Fix::ClientsKeepOwnSwitches,
        Fix::CloseEndsWhereBarred,
        Fix::NewMarketIsStale,
        Fix::FiredStopGivesWayLast,
        Fix::OperatorRecallsRules4,
    ] {
        fixes::withhold(fix);
        assert!(play_all().any(|played| played.is_err()), "no block differs without {fix:?}");
    }
}
