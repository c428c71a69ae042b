//! The frozen engine must make the blocks that release 0.4.0's made, and the live one must go on from any of them as it would.
//! `recorder-4.patch` recorded those.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::AnyEngine;
use tidewater_rules_v5::Engine;
use tidewater_rules_v5_types::seal::{Rules, Seal};
use tidewater_rules_v5_types::venue::Genesis;
use tidewater_rules_v5_types::{Digest, Height, UnixMillis, codec};
use tidewater_types as live;

/// As [`crate::recordings::Event`], in the types of rules 4.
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

fn transcode<T: BorshDeserialize>(value: &impl BorshSerialize) -> T {
    T::try_from_slice(&codec::encode(value)).unwrap()
}

/// Calls `visit` with the name and the events of each engine that was recorded.
fn for_each_run(mut visit: impl FnMut(String, &[Event])) {
    let kept = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/rules/recordings-4");
    for file in fs::read_dir(std::env::var_os("RECORDINGS").map_or(kept, PathBuf::from)).unwrap() {
        let path = file.unwrap().path();
        let bytes = zstd::decode_all(File::open(&path).unwrap()).unwrap();
        let events = Vec::from_iter(codec::sequence(&bytes).map(Result::unwrap));
        let runs = events.chunk_by(|_, next| !matches!(next, Event::Begin(..) | Event::Restore(_)));
        runs.enumerate().for_each(|(number, run)| visit(format!("{}, run {number}", path.display()), run));
    }
}

fn begin(run: &[Event]) -> Engine {
    match &run[0] {
        Event::Begin(rules, genesis) => Engine::under(*rules, genesis),
        Event::Restore(snapshot) => Engine::restore(&mut &snapshot[..]).unwrap(),
        _ => unreachable!("a recording begins with an engine"),
    }
}

/// Returns the hash of the header, if the event is a seal.
fn play(engine: &mut Engine, event: &Event) -> Option<Digest> {
    match event {
        Event::Begin(..) | Event::Restore(_) => {}
        Event::Advance(time) => engine.advance(*time),
        Event::Apply(body) => {
            engine.apply(&Vec::from_iter(codec::sequence(body).map_while(Result::ok)), &mut |_, _| {})
        }
        Event::EnterEpochOf(height) => engine.enter_epoch_of(*height),
        Event::HalveBudgets(times) => engine.halve_budgets(*times),
        Event::Seal(terms, _) => return Some(engine.seal(*terms, &mut |_, _| {}).header.digest()),
    }
    None
}

#[test]
fn the_engine_makes_the_blocks_that_release_0_4_0_made() {
    let mut blocks = 0;
    for_each_run(|name, run| {
        let mut engine = begin(run);
        for event in run {
            if let (Some(made), Event::Seal(_, given)) = (play(&mut engine, event), event) {
                assert_eq!(made, *given, "{name}, block {}", engine.header().height);
                blocks += 1;
            }
        }
    });
    assert!(blocks >= 10_000, "the recordings are not all there");
}

/// Rules 5 begin after this many of the run's events. Returns how many blocks the live engine then made.
fn hand_over(name: &str, run: &[Event], switch: usize) -> usize {
    let (mut reference, mut bytes) = (begin(run), Vec::new());
    run[..switch].iter().for_each(|event| _ = play(&mut reference, event));
    reference.snapshot().write_to(&mut bytes).unwrap();
    let mut engine = AnyEngine::restore(&genesis(), &bytes[..]).unwrap();
    assert!(engine.live().is_none(), "{name}");
    engine.follow(live::seal::Rules::V5, true).unwrap();
    reference.adopt(Rules::V5);
    // No node halves budgets.
    reference.halve_budgets(0);
    reference.take_retired();
    let mut blocks = 0;
    for event in run[switch..].iter().filter(|it| !matches!(it, Event::HalveBudgets(_))) {
        let made = play(&mut reference, event);
        match event {
            Event::Advance(time) => engine.advance(*time),
            Event::Apply(body) => _ = engine.apply([body.clone().into()].iter(), &mut |_, _| {}),
            Event::Seal(terms, _) => {
                blocks += usize::from(engine.live().is_some());
                let height = reference.header().height;
                let header = engine.seal(transcode(&height), transcode(terms), &mut |_, _| {}).header;
                assert_eq!(
                    Some(transcode(&header.digest())),
                    made,
                    "{name}, from event {switch}, block {height}"
                );
                let retired = reference.take_retired().into_iter().map(|it| (it.created(), it.len()));
                assert!(
                    retired.eq(engine.take_retired().iter().map(|it| (it.created(), it.len()))),
                    "{name}"
                );
            }
            _ => {}
        }
    }
    blocks
}

#[test]
fn the_live_engine_goes_on_from_what_rules_4_left_as_the_frozen_one_does() {
    let mut blocks = 0;
    for_each_run(|name, run| {
        let after_seals = Vec::from_iter((1..run.len()).filter(|&at| matches!(run[at - 1], Event::Seal(..))));
        for &switch in after_seals.iter().step_by(after_seals.len() / 6 + 1) {
            blocks += hand_over(&name, run, switch);
        }
    });
    assert!(blocks >= 10_000, "only {blocks} blocks were compared");
}

fn genesis() -> live::venue::Genesis {
    live::venue::Genesis { operator: live::PublicKey([1; 32]), oracle: live::PublicKey([2; 32]) }
}

#[test]
fn block_1_has_the_same_parent_under_rules_4_and_later() {
    let old = Engine::under(Rules::V4, &transcode(&(genesis().operator, genesis().oracle))).header().digest();
    for rules in (4..=live::seal::Rules::NEWEST.0).map(live::seal::Rules) {
        let (mut engine, mut bytes) = (AnyEngine::new(&genesis()), Vec::new());
        engine.follow(rules, true).unwrap();
        assert_eq!(engine.live().is_some(), rules.0 > 4);
        engine.advance(1_800_000_000_000);
        let block = engine.seal(live::Height(1), Default::default(), &mut |_, _| {});
        assert_eq!(block.header.parent, transcode(&old));
        engine.snapshot().unwrap().write_to(&mut bytes).unwrap();
        let restored = AnyEngine::restore(&genesis(), &bytes[..]).unwrap();
        assert_eq!((restored.rules(), restored.live().is_some()), (rules, rules.0 > 4));
    }
}
