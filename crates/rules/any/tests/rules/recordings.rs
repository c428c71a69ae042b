//! Blocks of rules 2 must replay to the hashes that commit 4d97630 gave them.
//!
//! Each recording has the calls that its engine was given in that commit's own tests of one subject, as
//! [`Event`]s in Borsh, under zstd. Only the largest tests and most random seeds are left out.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use borsh::BorshDeserialize;
use tidewater_rules_v3::Engine;
use tidewater_rules_v3_types::batch::Routed;
use tidewater_rules_v3_types::seal::{Rules, Seal};
use tidewater_rules_v3_types::venue::Genesis;
use tidewater_rules_v3_types::{Digest, Height, UnixMillis, codec};

#[derive(BorshDeserialize)]
enum Event {
    Begin(Genesis),
    /// Begins from a snapshot that the commit wrote.
    Restore(Vec<u8>),
    Advance(UnixMillis),
    Apply(Vec<u8>),
    EnterEpochOf(Height),
    /// With the hash of the header that it made, which covers the block's records and the state.
    Seal(Seal, Digest),
}

fn restored(engine: &mut Engine) -> Engine {
    let mut bytes = Vec::new();
    engine.snapshot().write_to(&mut bytes).unwrap();
    Engine::restore(&mut &bytes[..]).unwrap()
}

/// At the end of each run, rules 3 must be able to take the state over, whichever snapshot it ran from.
fn upgrade(mut engine: Engine) {
    // One recording runs to the end of time.
    if engine.header().time > UnixMillis::MAX / 2 {
        return;
    }
    let mut twin = restored(&mut engine);
    let next = |engine: &mut Engine| {
        engine.adopt(Rules::V3);
        engine.advance(engine.header().time + 5_000);
        engine.seal(Seal::default(), &mut |_, _| {}).header
    };
    for _ in 0..3 {
        assert_eq!(next(&mut engine), next(&mut twin));
        assert_eq!(restored(&mut engine).header(), engine.header());
    }
}

/// Returns the number of blocks.
fn replay(path: &Path) -> usize {
    let (mut engine, mut is_sealed, mut blocks) = (None::<Engine>, false, 0);
    let mut entries = Vec::new();
    for event in codec::sequence(&zstd::decode_all(File::open(path).unwrap()).unwrap()) {
        let event = event.unwrap();
        if matches!(event, Event::Begin(_) | Event::Restore(_)) {
            engine.take().filter(|_| is_sealed).into_iter().for_each(upgrade);
        }
        is_sealed = matches!(event, Event::Seal(..));
        match (event, &mut engine) {
            (Event::Begin(genesis), _) => engine = Some(Engine::under(Rules::V2, &genesis)),
            (Event::Restore(snapshot), _) => engine = Some(Engine::restore(&mut &snapshot[..]).unwrap()),
            (Event::Advance(time), Some(engine)) => engine.advance(time),
            (Event::Apply(body), Some(engine)) => {
                entries.clear();
                Routed::decode_all(&body, &mut entries).unwrap();
                engine.apply(&entries, &mut |_, _| {});
            }
            (Event::EnterEpochOf(height), Some(engine)) => engine.enter_epoch_of(height),
            (Event::Seal(terms, given), Some(engine)) => {
                let header = engine.seal(terms, &mut |_, _| {}).header;
                blocks += 1;
                assert_eq!(
                    header.digest(),
                    given,
                    "{}: seal {blocks}, of block {}",
                    path.display(),
                    header.height
                );
            }
            (_, None) => panic!("{} does not begin with an engine", path.display()),
        }
    }
    engine.filter(|_| is_sealed).into_iter().for_each(upgrade);
    blocks
}

/// `RECORDINGS` names another folder of them.
#[test]
fn the_engine_makes_the_blocks_that_rules_2_made() {
    let kept = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/rules/recordings-2");
    let files = fs::read_dir(std::env::var_os("RECORDINGS").map_or(kept, PathBuf::from)).unwrap();
    let blocks: usize = files.map(|file| replay(&file.unwrap().path())).sum();
    assert!(blocks >= 14_473, "only {blocks} blocks: the recordings are not all there");
}
