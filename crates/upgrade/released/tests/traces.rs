//! This engine against the released one, on recordings of all that the released one was given in its own
//! tests: random traffic, the manual's examples, long liquidations, the limits on orders, and many timers.

use std::fs::{self, File};
use std::path::Path;

use borsh::BorshDeserialize;
use tidewater_released::Engine;
use tidewater_types::{Digest, Epoch, PublicKey, UnixMillis, codec};

#[derive(BorshDeserialize)]
enum Event {
    Begin([PublicKey; 2]),
    /// A snapshot of the state at this point, to go on from.
    Restore(Vec<u8>),
    Advance(UnixMillis),
    Apply(Vec<u8>),
    /// The hash of the header that the released engine made, which covers its records and its state.
    Seal(Digest),
}

#[test]
fn it_makes_the_blocks_that_the_release_made() {
    let mut blocks = 0;
    for file in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/traces")).unwrap() {
        let (path, mut engine) = (file.unwrap().path(), Engine::default());
        for event in codec::sequence(&zstd::decode_all(File::open(&path).unwrap()).unwrap()) {
            match event.unwrap() {
                Event::Begin(genesis) => engine = Engine::new(genesis),
                Event::Restore(snapshot) => engine = Engine::restore(&snapshot[..]).unwrap().2,
                Event::Advance(time) => engine.advance(time),
                Event::Apply(body) => _ = engine.apply(&body),
                Event::Seal(released) => {
                    let header = engine.seal(Epoch(0)).header;
                    assert_eq!(header.digest(), released, "{}, block {}", path.display(), header.height);
                    blocks += 1;
                }
            }
        }
    }
    assert_eq!(blocks, 2_554, "the recordings are not all there");
}
