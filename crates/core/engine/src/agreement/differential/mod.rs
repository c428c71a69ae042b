//! The live engine against a judge: both get the same seeded traffic, and all that they say must be equal. Under rules 5 the judge
//! is release 0.5.0's engine. Under later ones it is the live one without its shortcuts, and a third that restarts makes the same blocks.
//!
//! It runs twice. As a unit test both engines have [tiny limits](tidewater_engine::limits), which a small venue crosses, and
//! in `tests/differential.rs` they have the real ones. `scripts/differential` runs both for more entries.

mod pair;
mod questions;
mod restarts;
mod traffic;

use std::collections::BTreeSet;
use std::panic::catch_unwind;
use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use rand::prelude::*;
use tidewater_types::action::Operation;
use tidewater_types::block::Record;
use tidewater_types::seal::Rules;
use tidewater_types::{Action, Effect};

use self::pair::Pair;
use self::traffic::Mixed;

const BLOCKS: usize = 120;
/// The usual run.
const SEEDS_SURVEYED: u64 = 300;
/// Under rules 5: the actions but `Operate`, the operations but `Control` and `Admin`, and those two's own.
const KINDS_OF_MESSAGE: usize = 27 + 13 + 6 + 15;
/// Rules 6 add `ClientDeadMan`.
const KINDS_UNDER_RULES_6: usize = KINDS_OF_MESSAGE + 1;
/// Rules 7 add `Delegate`, `LiftBreach`, `RevokeAndClose`, `ClosePositions`, `CancelChains` and `FenceLabel`.
const KINDS_UNDER_RULES_7: usize = KINDS_UNDER_RULES_6 + 6;

#[derive(Default)]
struct Seen {
    entries: u64,
    refusals: u64,
    /// The messages that ran and were not rejected.
    successes: u64,
    /// The kinds of message that ran and were not rejected, while the ledger of shares slept, and while it was awake.
    kinds: [BTreeSet<String>; 2],
}

fn kind(action: &Action) -> String {
    let name = |it: &dyn std::fmt::Debug| {
        String::from_iter(format!("{it:?}").chars().take_while(char::is_ascii_alphabetic))
    };
    match action {
        Action::Operate(operation) => match &**operation {
            Operation::Control(control) => format!("Control::{}", name(control)),
            Operation::Admin(admin) => format!("Admin::{}", name(admin)),
            operation => format!("Operation::{}", name(operation)),
        },
        action => name(action),
    }
}

/// Panics at the first difference. `tamper` may change the live engine before it starts.
fn compare(seed: u64, rules: Rules, tamper: fn(&mut tidewater_engine::Engine)) -> Seen {
    let (mut traffic, mut pair, mut seen) =
        (Mixed::new(seed, rules), Pair::new(seed, rules), Seen::default());
    tamper(&mut pair.live);
    for _ in 0..BLOCKS {
        let (input, mut was_awake) = (traffic.block(&pair.live), [false; 2]);
        for (time, batch) in &input.commits {
            seen.entries += pair.commit(*time, batch, &mut seen.refusals);
            was_awake[usize::from(pair.is_ledger_awake())] = true;
            if traffic.rng().random_ratio(1, 4) {
                questions::ask(&pair, &mut traffic);
            }
        }
        let block = pair.seal(input.epoch, input.seal);
        for record in block.records() {
            let Record::Ran { entry, effect, .. } = record.unwrap() else { continue };
            if matches!(effect, Effect::Rejected(_)) {
                continue;
            }
            seen.successes += 1;
            // A block in which the ledger woke or fell asleep counts for neither. Naming a message takes longer than running it.
            if was_awake[0] != was_awake[1] && seed < SEEDS_SURVEYED {
                seen.kinds[usize::from(was_awake[1])].insert(kind(&entry.action));
            }
        }
        questions::ask(&pair, &mut traffic);
        if traffic.rng().random_ratio(1, 20) {
            // Half of the engines never restart, so that what they derive may drift.
            pair.swap_snapshots(seed.is_multiple_of(2));
        }
    }
    seen
}

fn setting(name: &str, usual: u64) -> u64 {
    std::env::var(name).map_or(usual, |it| it.parse().expect("a number"))
}

fn search(rules: Rules, kinds_of_message: usize) {
    let (wanted, first) = (setting("DIFFERENTIAL_ENTRIES", 0), setting("FIRST_SEED", 0));
    let least_end = if wanted == 0 { first + SEEDS_SURVEYED } else { first };
    let (next, all, failed) =
        (AtomicU64::new(first), Mutex::new(Seen::default()), Mutex::new(BTreeSet::new()));
    let search = || {
        while failed.lock().unwrap().is_empty() {
            let seed = next.fetch_add(1, Relaxed);
            if seed >= least_end && all.lock().unwrap().entries >= wanted {
                return;
            }
            let Ok(seen) = catch_unwind(|| compare(seed, rules, |_| {})) else {
                failed.lock().unwrap().insert(seed);
                return;
            };
            let mut all = all.lock().unwrap();
            (all.entries, all.refusals) = (all.entries + seen.entries, all.refusals + seen.refusals);
            all.successes += seen.successes;
            all.kinds.iter_mut().zip(seen.kinds).for_each(|(all, its)| all.extend(its));
        }
    };
    std::thread::scope(|scope| (0..setting("SEARCH_THREADS", 4)).for_each(|_| _ = scope.spawn(search)));
    let (Seen { entries, refusals, successes, kinds }, failed) =
        (all.into_inner().unwrap(), failed.into_inner().unwrap());
    assert!(failed.is_empty(), "these seeds differ: {failed:?}");
    println!(
        "{entries} entries agree under rules {rules}, of which {refusals} were refused and {successes} succeeded, in seeds {first} to about {}",
        next.into_inner()
    );
    if first == 0 && wanted == 0 {
        assert!(refusals > entries / 100 && successes > entries / 5);
        kinds.iter().for_each(|kinds| assert_eq!(kinds.len(), kinds_of_message, "only these ran: {kinds:?}"));
    }
}

#[test]
fn the_live_engine_does_under_rules_5_what_the_release_did() {
    search(Rules::V5, KINDS_OF_MESSAGE);
}

#[test]
fn under_rules_6_no_shortcut_or_restart_changes_anything() {
    search(Rules::V6, KINDS_UNDER_RULES_6);
}

#[test]
fn under_rules_7_no_shortcut_or_restart_changes_anything() {
    search(Rules::V7, KINDS_UNDER_RULES_7);
}

#[test]
fn an_engine_with_smaller_budgets_for_liquidation_is_told_from_either_judge() {
    for rules in [Rules::V5, Rules::V6, Rules::V7] {
        let differs = |seed| catch_unwind(|| compare(seed, rules, |live| live.halve_budgets(12))).is_err();
        assert!((0..SEEDS_SURVEYED).any(differs));
    }
}
