//! Floods of costly takes get their parts by when they were sent, wherever the venue holds them up.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use tidewater_admission::{Admitted, Offer};
use tidewater_types::{Class, HolderId, SenderId};

use crate::engine::Engine;

const CAPACITY: u32 = 200_000;
const END_MS: u64 = 9_000;

/// What stands still.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Stall {
    Commits,
    Seals,
    HeavyLanes,
}

/// It sends every 4 ms.
#[derive(Clone)]
struct Flow {
    class: Class,
    cost: u32,
    steps: u32,
    floods: bool,
    during_ms: Range<u64>,
}

const PROBES: Flow = Flow { class: Class::Take, cost: 1, steps: 16_000, floods: true, during_ms: 0..END_MS };
const GRANTS: Flow = Flow { cost: 400, steps: 0, ..PROBES };
const QUOTES: Flow = Flow { class: Class::Make, cost: 200, steps: 0, floods: false, ..PROBES };
const SMALL_TAKES: Flow = Flow { steps: 10, floods: false, ..PROBES };

/// What each flow got for its copies of each tenth of a second. A take runs at the first seal 60 ms after it.
fn play(flows: &[Flow], stall: Stall, is_stalled: impl Fn(u64) -> bool) -> Vec<Vec<u32>> {
    let (mut engine, mut got) = (Engine::new(24), vec![vec![0; flows.len()]; END_MS as usize / 100]);
    engine.policy.capacity = CAPACITY;
    let offer = |who: usize| {
        Offer::new(HolderId(2 + who as u32), SenderId(2 + who as u32), flows[who].class, flows[who].cost)
    };
    let mut lanes = [(false, Admitted::Light), (true, Admitted::Heavy)].map(|(floods, lane)| {
        let all = (0..END_MS).step_by(4).flat_map(|ms| (0..flows.len()).map(move |who| (ms, who)));
        let own = all.filter(|(ms, who)| flows[*who].floods == floods && flows[*who].during_ms.contains(ms));
        (lane, VecDeque::from_iter(own))
    });
    let mut takes = BTreeMap::new();
    for ms in (0..END_MS + 200).step_by(8) {
        let stands = |part| stall == part && is_stalled(ms);
        if stands(Stall::Commits) {
            continue;
        }
        engine.advance(ms);
        for (lane, copies) in lanes.iter_mut().take(if stands(Stall::HeavyLanes) { 1 } else { 2 }) {
            while let Some((sent_ms, who)) = copies.pop_front_if(|it| it.0 + 10 < ms) {
                let runs = engine.judge(engine.entry(sent_ms, offer(who), *lane)).is_ok();
                assert!(runs || flows[who].floods, "flow {who} was throttled at {sent_ms} ms, in {stall:?}");
                got[sent_ms as usize / 100][who] += u32::from(runs) * flows[who].cost;
                takes.extend((runs && flows[who].steps > 0).then_some(((sent_ms, who), flows[who].steps)));
            }
        }
        if ms % 24 == 0 && !stands(Stall::Seals) {
            engine.seal();
            for ((sent_ms, who), steps) in takes.extract_if(..(ms.saturating_sub(60), 0), |_, _| true) {
                let ran = engine.run_take(sent_ms, offer(who), steps);
                assert!(
                    ran == steps || flows[who].floods,
                    "flow {who} was cut at {sent_ms} ms, in {stall:?}"
                );
                got[sent_ms as usize / 100][who] += ran;
            }
        }
    }
    got
}

/// The least and the most, in any 2 s after the first, of the capacity's use and of what steady flooders got of their mean.
fn extremes(flows: &[Flow], tenths: &[Vec<u32>]) -> [f64; 2] {
    let parts = tenths[20..].windows(20).flat_map(|window| {
        let got = |who: usize| window.iter().map(|it| f64::from(it[who])).sum::<f64>();
        let steady = (0..flows.len()).filter(|&who| flows[who].floods && flows[who].during_ms == (0..END_MS));
        let steady = Vec::from_iter(steady.map(got));
        let mean = steady.iter().sum::<f64>() / steady.len() as f64;
        let used = (0..flows.len()).map(got).sum::<f64>() / f64::from(2 * CAPACITY);
        steady.into_iter().map(move |it| it / mean).chain([used])
    });
    parts.fold([1.0; 2], |[least, most], it| [it.min(least), it.max(most)])
}

/// How long stalls last, and how often they begin.
const STALLS_MS: [(u64, u64); 7] =
    [(150, END_MS), (300, END_MS), (500, END_MS), (800, END_MS), (1_200, END_MS), (190, 240), (430, 480)];

/// The extremes for four floods of probes and these `others`, over the stalls that are `chosen`.
fn worst(others: &[Flow], chosen: impl Fn(Stall, u64) -> bool) -> [f64; 2] {
    let (flows, mut worst) = ([&[PROBES; 4], others].concat(), [1.0; 2]);
    for stall in [Stall::Commits, Stall::Seals, Stall::HeavyLanes] {
        for (length_ms, every_ms) in STALLS_MS.into_iter().filter(|it| chosen(stall, it.0)) {
            let is_stalled = |ms| (4_000..6_500).contains(&ms) && (ms - 4_000) % every_ms < length_ms;
            let [least, most] = extremes(&flows, &play(&flows, stall, is_stalled));
            println!("{stall:?} for {length_ms} ms in {every_ms}: {least:.2} to {most:.2}");
            worst = [least.min(worst[0]), most.max(worst[1])];
        }
    }
    worst
}

#[track_caller]
fn assert_within_a_tenth([least, most]: [f64; 2]) {
    assert!(least >= 0.9 && most <= 1.1, "parts ranged from {least:.2} to {most:.2}");
}

#[track_caller]
fn assert_fair(others: &[Flow]) {
    assert_within_a_tenth(worst(others, |_, _| true));
}

#[test]
fn alone() {
    assert_fair(&[]);
}

#[test]
fn beside_floods_that_wait_for_no_seal() {
    assert_fair(&[GRANTS; 4]);
}

const MIXED: [Flow; 3] = [GRANTS, QUOTES, Flow { during_ms: 1_000..END_MS, ..SMALL_TAKES }];

#[test]
fn beside_holders_within_their_shares() {
    assert_within_a_tenth(worst(&MIXED, |stall, length_ms| stall != Stall::Commits || length_ms <= 500));
}

/// The grants are judged in the same commit as the quotes, before the ledger knows how much those take.
#[test]
#[should_panic(expected = "parts ranged")]
fn known_issue_grants_and_costly_takes_split_a_long_gap_between_commits_evenly() {
    let [least, most] = worst(&MIXED, |stall, length_ms| stall == Stall::Commits && length_ms > 500);
    assert!(least > 0.79 && most < 1.19, "it has got worse: {least} to {most}");
    assert_within_a_tenth([least, most]);
}

#[test]
fn beside_a_flood_of_another_class() {
    assert_fair(&[Flow { class: Class::Make, cost: 420, during_ms: 4..END_MS, ..GRANTS }]);
}

#[test]
fn beside_floods_that_start() {
    assert_fair(&vec![Flow { during_ms: 3_000..END_MS, ..PROBES }; 8]);
}

#[test]
fn beside_floods_that_stop() {
    for during_ms in [0..3_900, 0..4_100] {
        assert_fair(&vec![Flow { during_ms, ..PROBES }; 8]);
    }
}
