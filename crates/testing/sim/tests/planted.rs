//! Each planted bug has an ambush that is aimed at it, and a way in which that run must fail.
//!
//! ```text
//! cargo test -p tidewater-sim --test planted -- --ignored --nocapture    # the first seeds that catch each
//! ```
//!
//! Each must fail in the way below, on a seed that passes without the bug. That command demands it of one
//! seed in six, so that a change which reshuffles the seeds cannot hide a bug.
//!
//! | bug | shows as |
//! |---|---|
//! | `VoteBeforeSync`, `VoteBeforeCatchUp`, `ElectAStaleChain` | A fork |
//! | `ColdStartWithFour`, `ColdStartWithFive`, `PresumeTheSeventhDead` | A fork |
//! | `NameLaterIncarnations`, `StartOnOldPromises`, `ReadmitWithoutAStrike` | A fork |
//! | `ElectWithThree`, `IgnoreAnEdge` | An anchor that does not follow from its history |
//! | `CertifyWithThree`, `CommitWithThree`, `ReceiptBeforeSync`, `SecondWithOne`, `VoteWithoutBatches` | `uncertified` |
//! | `KeepStrandedVotes`, `PruneWithoutSnapshots` | No progress after healing |
//! | `RejoinWithoutBatches` | A false claim to have caught up |
//! | `IgnoreChecksums` | A node that cannot start |
//! | `TrustTheClocksInReach` | The venue's clock runs ahead |
//! | `KeepRefusedKeys`, `SealWithoutWatermarks` | `late` |
//! | `RefuseByKey`, `RefuseWhatIsInDoubt`, `RunWhatWasRefused` | `refused_but_executed` |
//! | `ReadOnOldBallots`, `ReadWithAnyFour` | A stale read |
//! | `RunWhatTheDirectPathRefused` | `diverged` |

use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use tidewater_policy::planted::{Bug, refuse_at_random};
use tidewater_sim::{Ambush, run_ambush, run_ambush_with_readers};

/// Each ambush catches its bug in a good part of its seeds, so no reshuffling of them hides one.
const SEEDS: u64 = 48;

/// The ambush, and words of the failure.
fn trap(bug: Bug) -> (Ambush, &'static str) {
    match bug {
        Bug::CertifyWithThree => (Ambush::LoseAMinorityThatRanAhead, "uncertified"),
        Bug::ColdStartWithFive | Bug::ColdStartWithFour => (Ambush::StartTheGoodDisksLast, "forked"),
        Bug::CommitWithThree => (Ambush::SplitOffTheLeader, "uncertified"),
        Bug::ElectAStaleChain => (Ambush::LeaveOneWitness, "forked"),
        Bug::ElectWithThree => (Ambush::LeaveOneWitness, "promises"),
        Bug::IgnoreAnEdge => (Ambush::HuntLeaders, "from its history"),
        Bug::IgnoreChecksums => (Ambush::DamageThreeDisks, "cannot start"),
        Bug::KeepRefusedKeys => (Ambush::LagAHome, "late"),
        Bug::KeepStrandedVotes => (Ambush::StrandACancel, "no progress"),
        Bug::NameLaterIncarnations => (Ambush::FreezeAfterAColdStart, "forked"),
        Bug::PresumeTheSeventhDead => (Ambush::HideTheOnlyGoodDisk, "forked"),
        Bug::PruneWithoutSnapshots => (Ambush::LoseWhatNoSnapshotCovers, "no progress"),
        Bug::ReadOnOldBallots => (Ambush::LeaveOneWitness, "stale read"),
        Bug::ReadWithAnyFour => (Ambush::HideTheOnlyGoodDisk, "stale read"),
        Bug::ReceiptBeforeSync => (Ambush::CutPowerToSlowWorkers, "uncertified"),
        Bug::RefuseByKey => (Ambush::SlowTheLinksIntoLumps, "refused_but_executed"),
        Bug::RunWhatTheDirectPathRefused => (Ambush::CutOffAGateway, "diverged"),
        Bug::RefuseWhatIsInDoubt | Bug::RunWhatWasRefused => (Ambush::CutOffAGateway, "refused_but_executed"),
        Bug::RejoinWithoutBatches => (Ambush::LoseAllButThePivot, "says that it has caught up"),
        Bug::SealWithoutWatermarks => (Ambush::HearLate, "late"),
        Bug::SecondWithOne | Bug::VoteWithoutBatches => (Ambush::StrandACancel, "uncertified"),
        Bug::StartOnOldPromises => (Ambush::LeaveACandidateBehind, "forked"),
        Bug::TrustTheClocksInReach => (Ambush::MisleadTheClock, "clock"),
        Bug::ReadmitWithoutAStrike | Bug::VoteBeforeCatchUp => (Ambush::ForgetTheOverlap, "forked"),
        Bug::VoteBeforeSync => (Ambush::CutPowerToSlowDisks, "forked"),
    }
}

/// A bug is planted for one thread, so each run gets its own.
fn failure(bug: Bug, seed: u64, is_planted: bool) -> Option<String> {
    let run = thread::spawn(move || {
        if is_planted {
            bug.plant();
        }
        if matches!(
            bug,
            Bug::KeepRefusedKeys
                | Bug::RefuseByKey
                | Bug::RunWhatTheDirectPathRefused
                | Bug::RunWhatWasRefused
        ) {
            refuse_at_random(2);
        }
        let (ambush, words) = trap(bug);
        if words == "stale read" { run_ambush_with_readers(ambush, seed) } else { run_ambush(ambush, seed) }
            .failure
    });
    run.join().unwrap_or_else(|_| Some("panicked".into()))
}

fn fails_as_it_should(bug: Bug, seed: u64) -> bool {
    failure(bug, seed, true).is_some_and(|failure| failure.contains(trap(bug).1))
}

/// Whether a seed that passes without `bug` fails with it.
fn is_caught(bug: Bug) -> bool {
    (0..SEEDS).any(|seed| fails_as_it_should(bug, seed) && failure(bug, seed, false).is_none())
}

/// Runs `test` on each bug, on all cores.
fn for_each_bug<T: Send>(test: impl Fn(Bug) -> Option<T> + Sync) -> Vec<T> {
    let (next, cores) = (AtomicUsize::new(0), thread::available_parallelism().unwrap().get());
    let results = || {
        let bugs = std::iter::from_fn(|| Bug::ALL.get(next.fetch_add(1, Ordering::Relaxed)).copied());
        bugs.filter_map(&test).collect::<Vec<_>>()
    };
    thread::scope(|scope| {
        let threads: Vec<_> = (0..cores).map(|_| scope.spawn(results)).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    })
}

#[test]
fn the_simulator_catches_every_planted_bug() {
    assert_eq!(for_each_bug(|bug| (!is_caught(bug)).then_some(bug)), []);
}

#[test]
#[ignore = "takes minutes of CPU, so only CI runs it"]
fn each_ambush_catches_its_bug_in_one_seed_of_six() {
    let enough = SEEDS as usize / 6;
    let weak = for_each_bug(|bug| {
        let caught = Vec::from_iter((0..SEEDS).filter(|&seed| fails_as_it_should(bug, seed)).take(enough));
        println!("{bug:?}: seeds {caught:?}");
        (caught.len() < enough).then_some(bug)
    });
    assert_eq!(weak, []);
}
