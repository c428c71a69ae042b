//! Tests on recordings of all that the released engine was given in its own tests: random traffic, the
//! manual's examples, long liquidations, the limits on orders, and many timers.

use std::fs::{self, File};
use std::path::Path;

use borsh::BorshDeserialize;
use tidewater_rules::AnchorOfRules1;
use tidewater_rules_v1::Engine;
use tidewater_rules_v3_types::replay::Step;
use tidewater_rules_v3_types::{Digest, Epoch, PublicKey, UnixMillis, codec};

#[derive(BorshDeserialize)]
enum Event {
    Begin([PublicKey; 2]),
    /// A snapshot of the state at this point.
    Restore(Vec<u8>),
    Advance(UnixMillis),
    Apply(Vec<u8>),
    /// The hash of the header that the released engine made, which covers its records and its state.
    Seal(Digest),
}

fn run(engines: &mut [Engine], step: &Step) {
    engines.iter_mut().for_each(|engine| _ = engine.run(step));
}

/// The state follows the genesis and an anchor.
fn restore(mut snapshot: &[u8]) -> Engine {
    <([PublicKey; 2], AnchorOfRules1)>::deserialize(&mut snapshot).unwrap();
    Engine::restore(snapshot).unwrap()
}

/// Runs each recording on two engines, the second of which goes on from each snapshot. After each seal,
/// `visit` gets them and the hash that the release made.
pub fn replay(mut visit: impl FnMut(&Path, &[Engine; 2], Digest)) {
    for file in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/rules/recordings-1")).unwrap()
    {
        let (path, mut engines) = (file.unwrap().path(), <[Engine; 2]>::default());
        for event in codec::sequence(&zstd::decode_all(File::open(&path).unwrap()).unwrap()) {
            match event.unwrap() {
                Event::Begin(genesis) => engines = [genesis; 2].map(Engine::new),
                Event::Restore(snapshot) => engines[1] = restore(&snapshot),
                Event::Advance(time) => run(&mut engines, &Step::Advance(time)),
                Event::Apply(body) => run(&mut engines, &Step::Apply(body.into())),
                Event::Seal(released) => {
                    engines.iter_mut().for_each(|engine| _ = engine.seal(Epoch(0)));
                    visit(&path, &engines, released);
                }
            }
        }
    }
}

#[test]
fn it_makes_the_blocks_that_the_release_made() {
    let mut blocks = 0;
    replay(|path, engines, released| {
        for header in engines.each_ref().map(Engine::header) {
            assert_eq!(header.digest(), released, "{}, block {}", path.display(), header.height);
        }
        blocks += 1;
    });
    assert_eq!(blocks, 2_554, "the recordings are not all there");
}
