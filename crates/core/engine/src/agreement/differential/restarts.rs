//! An engine that restarts now and then, with or without shortcuts, and must make the blocks of one that does not.

use rand::prelude::*;
use tidewater_engine::{Engine, Shortcuts, Snapshot};
use tidewater_types::UnixMillis;
use tidewater_types::batch::Routed;
use tidewater_types::block::Block;
use tidewater_types::seal::Seal;

use super::pair::assert_same;
use crate::venue::restored;

pub struct Restarting {
    engine: Engine,
    rng: StdRng,
    /// As on a node, they are written while later blocks run. A restore checks each against its hash.
    unwritten: Vec<Snapshot>,
}

impl Restarting {
    pub fn new(seed: u64, engine: Engine) -> Self {
        Self { engine, rng: StdRng::seed_from_u64(seed), unwritten: Vec::new() }
    }

    pub fn commit(&mut self, time: UnixMillis, batch: &[Routed]) {
        self.engine.advance(time);
        self.engine.apply(batch, &mut |_, _| {});
    }

    pub fn seal(&mut self, terms: Seal, expected: &Block) {
        let Self { engine, rng, unwritten } = self;
        engine.enter_epoch_of(expected.header.height);
        let block = engine.seal(terms, &mut |_, _| {});
        let [records, its] = [expected, &block].map(|it| it.records().map(Result::unwrap));
        assert_same(&"a record, beside an engine that restarts", records, its);
        assert_same(&"the header, beside an engine that restarts", [expected.header], [block.header]);
        for late in unwritten.extract_if(.., |_| rng.random_ratio(1, 8)) {
            assert_eq!(restored(&late).header(), late.header());
        }
        if rng.random_ratio(1, 20) {
            unwritten.push(engine.snapshot());
        }
        if rng.random_ratio(1, 20) {
            *engine = restored(&engine.snapshot());
            engine.set_shortcuts(if rng.random() { Shortcuts::NONE } else { Shortcuts::default() });
        }
    }
}
