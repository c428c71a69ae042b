//! Blocks of rules 2 and 3 must replay to the hashes that releases 0.2.0 and 0.3.0 gave them.
//!
//! Each recording has the calls that the release's engine was given in its own tests of one subject, as [`Event`]s in
//! Borsh, under zstd. `README.md` says how they were made.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use borsh::BorshDeserialize;
use tidewater_rules_v3::Engine;
use tidewater_rules_v3_types::batch::Routed;
use tidewater_rules_v3_types::block::{Block, Record};
use tidewater_rules_v3_types::seal::{Rules, Seal};
use tidewater_rules_v3_types::venue::Genesis;
use tidewater_rules_v3_types::{Digest, Height, UnixMillis, codec};

#[derive(BorshDeserialize)]
pub enum Event {
    BeginUnderRules2(Genesis),
    /// Begins from a snapshot that the release wrote.
    Restore(Vec<u8>),
    Advance(UnixMillis),
    Apply(Vec<u8>),
    EnterEpochOf(Height),
    /// With the hash of the header that it made, which covers the block's records and the state.
    Seal(Seal, Digest),
    Begin(Rules, Genesis),
    Adopt(Rules),
    /// By this a test made a small venue meet the limits of a large one.
    HalveBudgets(u32),
}

/// All that one engine was given.
pub struct Run {
    pub name: String,
    pub events: Vec<Event>,
}

/// `RECORDINGS` names another folder to take them from.
pub fn runs(folder: &str) -> impl Iterator<Item = Run> {
    let kept = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/rules").join(folder);
    let files = fs::read_dir(std::env::var_os("RECORDINGS").map_or(kept, PathBuf::from)).unwrap();
    files.map(|file| file.unwrap().path()).flat_map(|path| {
        let mut runs: Vec<Run> = Vec::new();
        for event in codec::sequence(&zstd::decode_all(File::open(&path).unwrap()).unwrap()) {
            let event = event.unwrap();
            if matches!(event, Event::BeginUnderRules2(_) | Event::Begin(..) | Event::Restore(_)) {
                runs.push(Run {
                    name: format!("{}, run {}", path.display(), runs.len()),
                    events: Vec::new(),
                });
            }
            runs.last_mut().expect("a recording begins with an engine").events.push(event);
        }
        runs
    })
}

impl Run {
    /// Checks every block's hash. After each seal, `visit` gets the engine, the block and the place of the event.
    pub fn replay(&self, mut visit: impl FnMut(&mut Engine, &Block, usize)) {
        let mut engine = match &self.events[0] {
            Event::BeginUnderRules2(genesis) => Engine::under(Rules::V2, genesis),
            Event::Begin(rules, genesis) => Engine::under(*rules, genesis),
            Event::Restore(snapshot) => Engine::restore(&mut &snapshot[..]).unwrap(),
            _ => unreachable!("a run begins with an engine"),
        };
        for (place, event) in self.events.iter().enumerate() {
            match event {
                Event::BeginUnderRules2(_) | Event::Begin(..) | Event::Restore(_) => {}
                Event::Advance(time) => engine.advance(*time),
                Event::Apply(body) => {
                    let mut entries = Vec::new();
                    Routed::decode_all(body, &mut entries).unwrap();
                    engine.apply(&entries, &mut |_, _| {});
                }
                Event::EnterEpochOf(height) => engine.enter_epoch_of(*height),
                Event::Adopt(rules) => engine.adopt(*rules),
                Event::HalveBudgets(times) => engine.halve_budgets(*times),
                Event::Seal(terms, given) => {
                    let block = engine.seal(*terms, &mut |_, _| {});
                    assert_eq!(block.header.digest(), *given, "{}, block {}", self.name, block.header.height);
                    visit(&mut engine, &block, place);
                }
            }
        }
    }
}

#[test]
fn the_engine_makes_the_blocks_that_release_0_2_0_made() {
    let mut blocks = 0;
    runs("recordings-2").for_each(|run| run.replay(|_, _, _| blocks += 1));
    assert_eq!(blocks, 14_473, "the recordings are not all there");
}

fn subject(record: &Record) -> Option<&'static str> {
    Some(match record {
        Record::Fill(fill) if fill.maker.order.is_none() => "deleveraging",
        Record::Fill(fill) if fill.taker.order.is_none() => "liquidation",
        Record::Insurance { .. } => "insurance",
        Record::FundingRate { .. } => "funding",
        Record::Sweep(_) => "sweep",
        Record::Quoted(_) => "quote",
        Record::Labelled { .. } => "label",
        Record::Reduced { .. } => "reduce-only",
        _ => return None,
    })
}

#[test]
fn the_engine_makes_the_blocks_that_release_0_3_0_made() {
    let (mut blocks, mut seen) = (0, BTreeSet::new());
    for run in runs("recordings-3") {
        let mut rules = None;
        run.replay(|engine, block, _| {
            blocks += 1;
            seen.extend(block.records().filter_map(|record| subject(&record.unwrap())));
            seen.extend((engine.set_backs() > 0).then_some("set-clock"));
            seen.extend(rules.replace(engine.rules()).filter(|&it| it < engine.rules()).map(|_| "upgrade"));
        });
    }
    assert_eq!(seen.len(), 10, "the recordings have only {seen:?}");
    assert_eq!(blocks, 16_122, "the recordings are not all there");
}
