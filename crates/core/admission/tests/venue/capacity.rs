//! Machines that carry less than the operator allows.

use std::collections::VecDeque;
use std::ops::Range;

use tidewater_admission::{Admission, CapacityFinder, Lateness, Offer, Offers};
use tidewater_types::venue::Layout;
use tidewater_types::{Class, HolderId, REPLICAS, SenderId, Shard};

use crate::cluster::{CONTINENTAL, Cluster};
use crate::load::*;

const STEP_MS: u64 = 5;
const PACE_US: u64 = 2_000;
/// From the leader's choice of a figure until the workers have it: a seal and a commit.
const COMMIT_MS: u64 = 40;

#[derive(Clone, Copy)]
enum Bottleneck {
    Executors,
    /// A copy that they refuse costs them half as much as one that they admit.
    Workers,
    /// A backlog that has nothing to do with the load.
    Host(u64),
}

/// A cluster whose work waits in one queue.
struct Venue {
    cluster: Cluster,
    bottleneck: Bottleneck,
    /// How many times as long the work takes while there is a limit.
    limited_work: f64,
    stalled_until_ms: u64,
    finder: CapacityFinder,
    lateness: Lateness,
    queued: f64,
    done_per_s: f64,
    busy_part: f64,
    figures: VecDeque<Option<u32>>,
}

impl Venue {
    fn new(bottleneck: Bottleneck, loads: &[Load]) -> Self {
        Self {
            cluster: Cluster::new(CONTINENTAL, 2_000_000, loads),
            bottleneck,
            limited_work: 1.0,
            stalled_until_ms: 0,
            finder: CapacityFinder::new(PACE_US),
            lateness: Lateness::new(PACE_US),
            queued: 0.0,
            done_per_s: 0.0,
            busy_part: 0.0,
            figures: vec![None; (COMMIT_MS / STEP_MS) as usize].into(),
        }
    }

    fn committed(&self) -> Option<u32> {
        self.figures[0]
    }

    /// Runs until `end_ms` at this speed, and returns the longest backlog in seconds.
    fn run(&mut self, per_s: f64, end_ms: u64) -> f64 {
        let (mut longest_s, step_s) = (0.0_f64, STEP_MS as f64 / 1e3);
        while self.cluster.now_ms < end_ms {
            let before = (self.cluster.ran, self.cluster.judged);
            self.cluster.run_until(self.cluster.now_ms + STEP_MS);
            let (admitted, judged) =
                ((self.cluster.ran - before.0) as f64, (self.cluster.judged - before.1) as f64);
            let work =
                if let Bottleneck::Workers = self.bottleneck { (admitted + judged) / 2.0 } else { admitted };
            let per_s = if self.committed().is_some() { per_s / self.limited_work } else { per_s };
            let is_stalled = self.cluster.now_ms <= self.stalled_until_ms;
            let served = if is_stalled { 0.0 } else { (self.queued + work).min(per_s * step_s) };
            self.queued += work - served;
            let done_per_s = served / step_s * if work > 0.0 { admitted / work } else { 1.0 };
            self.done_per_s += (done_per_s - self.done_per_s) * step_s / 0.1;
            let busy_part = if is_stalled { 1.0 } else { served / (per_s * step_s) };
            self.busy_part += (busy_part - self.busy_part) * step_s / 0.1;

            let (now_us, wait_us) = (self.cluster.now_ms * 1_000, (self.queued / per_s * 1e6) as u64);
            let backlog_us = match self.bottleneck {
                Bottleneck::Executors => wait_us,
                Bottleneck::Host(backlog_us) => backlog_us,
                Bottleneck::Workers => {
                    // A turn takes in what came during the last, so its length is a part of the whole wait.
                    self.lateness.note_turn(now_us, wait_us / 8, wait_us / 8);
                    self.cluster.throttle_age_us = wait_us;
                    self.lateness.backlog_us()
                }
            };
            self.figures.pop_front();
            let is_throttling = self.cluster.workers.values().take(2).any(|worker| worker.is_limiting());
            let (backlog_us, workers_us, busy_part) = match self.bottleneck {
                Bottleneck::Executors => (backlog_us, 0, self.busy_part.max(0.25)),
                Bottleneck::Workers => (0, backlog_us, 0.25),
                Bottleneck::Host(_) => (backlog_us, 0, 1.0),
            };
            let done_per_s = self.done_per_s as u32;
            let offers = self.cluster.offers.into_iter().reduce(Offers::and);
            let load = tidewater_admission::Load {
                backlog_us,
                workers_us,
                is_queued: false,
                is_stalled: false,
                offers,
                done_per_s,
                busy_part,
                committed_per_s: self.figures[0],
                is_throttling,
            };
            self.figures.push_back(self.finder.step(now_us, load));
            self.cluster.workers.values_mut().for_each(|worker| worker.set_working_capacity(self.figures[0]));
            self.cluster.engine.working_per_s = self.figures[0];
            longest_s = longest_s.max(self.queued / per_s);
        }
        longest_s
    }

    /// Runs nothing until `end_ms`. The queue then seems to be what it would take at this speed.
    fn stall(&mut self, per_s: f64, end_ms: u64) {
        self.stalled_until_ms = end_ms;
        self.run(per_s, end_ms);
    }

    fn throttled_in(&self, span_ms: Range<u32>) -> usize {
        self.cluster.record.copies(MAKERS, Class::Make, span_ms).filter(|copy| !copy.admitted).count()
    }

    /// Asserts that the venue holds its backlog and uses its machines from now until `end_ms`.
    fn assert_settled(&mut self, per_s: f64, end_ms: u64) {
        let span_ms = self.cluster.now_ms as u32..end_ms as u32;
        let longest_s = self.run(per_s, end_ms);
        let used = self.cluster.record.venue_admitted_per_s(span_ms) / per_s;
        assert!(longest_s < 0.04 && used > 0.88, "a backlog of {longest_s} s, with {used} of the speed used");
    }
}

#[test]
fn the_speed_of_the_executors_is_found_followed_and_given_back() {
    let makers = Load::new(MAKERS, 600_000.0, MAKING).skew(0.5).during(500..10_000);
    let mut venue = Venue::new(Bottleneck::Executors, &with_bystanders([makers]));
    venue.run(300_000.0, 800);
    assert!(venue.committed().is_some_and(|figure| figure < 300_000));
    venue.run(300_000.0, 2_500);
    venue.assert_settled(300_000.0, 4_000);
    venue.run(150_000.0, 5_500);
    venue.assert_settled(150_000.0, 7_000);
    venue.run(300_000.0, 9_000);
    venue.assert_settled(300_000.0, 10_000);
    venue.run(300_000.0, 11_000);
    assert_eq!(venue.committed(), None);
    assert!(venue.cluster.record.copies(QUIET, Class::Cancel, 0..11_000).all(|copy| copy.admitted));
}

#[test]
fn full_workers_shed_heavy_holders_at_the_gateways_and_then_recover() {
    let mut venue = Venue::new(Bottleneck::Workers, &with_bystanders([Load::new(MAKERS, 900_000.0, MAKING)]));
    venue.run(400_000.0, 4_000);
    let longest_s = venue.run(400_000.0, 6_000) / 8.0;
    assert!(longest_s < 0.025, "turns were {longest_s} s late");
    let admitted_per_s = venue.cluster.record.venue_admitted_per_s(4_000..6_000);
    assert!(admitted_per_s > 300_000.0, "{admitted_per_s} a second were admitted");
    assert!(venue.cluster.record.copies(QUIET, Class::Cancel, 0..6_000).all(|copy| copy.admitted));

    venue.run(4_000_000.0, 8_500);
    assert!(venue.cluster.record.copies(MAKERS, Class::Make, 8_000..8_500).all(|copy| copy.admitted));
}

#[test]
fn a_brief_backlog_in_a_signal_throttles_nobody() {
    for per_s in [1_200_000.0, 700_000.0, 400_000.0] {
        let mut venue = Venue::new(Bottleneck::Executors, &signal(true));
        assert!(venue.run(per_s, 2_500) > 0.05);
        assert_eq!(venue.cluster.record.throttled(), 0, "at {per_s} a second");
    }
}

/// `workloads/peak-hour.toml`, at half of its rate. The executors are 85% busy, and a fifth slower while there is a limit.
fn at_the_peak(others: impl IntoIterator<Item = Load>) -> Venue {
    let loads = [Load::new(MAKERS, 376_000.0, MAKING).skew(0.5)].into_iter().chain(others);
    let mut venue =
        Venue { limited_work: 1.25, ..Venue::new(Bottleneck::Executors, &with_bystanders(loads)) };
    venue.run(PEAK_SPEED, 4_000);
    venue
}

const PEAK_SPEED: f64 = 470_000.0;

#[test]
fn a_stall_under_a_load_that_was_being_carried_throttles_nobody() {
    for stall_ms in [250, 450] {
        let mut venue = at_the_peak([]);
        venue.stall(PEAK_SPEED, 4_000 + stall_ms);
        venue.run(PEAK_SPEED, 7_500);
        assert_eq!(venue.cluster.record.throttled(), 0, "after {stall_ms} ms");
        assert!(venue.run(PEAK_SPEED, 8_000) < 0.01);
    }
}

#[test]
fn the_full_rate_is_back_within_two_seconds_of_a_long_stall() {
    for end_ms in [5_000, 7_000] {
        let mut venue = at_the_peak([]);
        venue.stall(PEAK_SPEED, end_ms);
        assert!(venue.run(PEAK_SPEED, end_ms + 4_000) < 1.5);
        let end_ms = end_ms as u32;
        assert!(venue.throttled_in(4_000..end_ms + 2_000) > 0);
        assert_eq!(venue.throttled_in(end_ms + 2_000..end_ms + 4_000), 0, "after {end_ms} ms");
    }
}

#[test]
fn the_full_rate_is_back_within_a_second_of_a_flood() {
    let mut venue = at_the_peak([Load::new(60..100, 600_000.0, MAKING).during(4_000..7_000)]);
    assert!(venue.run(PEAK_SPEED, 10_000) < 0.75);
    assert!(venue.throttled_in(6_000..7_000) > 0);
    assert_eq!(venue.throttled_in(8_000..10_000), 0);
}

#[test]
fn a_load_that_is_only_a_little_more_than_was_carried_settles_too() {
    let mut venue = Venue {
        limited_work: 1.0,
        ..at_the_peak([Load::new(60..100, 50_000.0, MAKING).during(4_000..20_000)])
    };
    assert!(venue.run(410_000.0, 16_000) < 0.6);
    venue.assert_settled(410_000.0, 20_000);
}

#[test]
fn machines_that_stay_slower_get_the_old_load_only_once_more() {
    for per_s in [250_000.0, 130_000.0] {
        let mut venue = Venue { limited_work: 1.0, ..at_the_peak([]) };
        let longest_s = venue.run(per_s, 16_000);
        assert!(longest_s < 1.5, "the backlog reached {longest_s} s at {per_s} a second");
        venue.assert_settled(per_s, 18_000);
        venue.run(PEAK_SPEED, 21_000);
        assert_eq!(venue.throttled_in(20_000..21_000), 0, "after {per_s} a second");
    }
}

#[test]
fn one_stall_does_not_make_a_worker_seem_full() {
    let mut lateness = Lateness::new(PACE_US);
    lateness.note_turn(2_000_000, 2_000_000, 2_000_000);
    assert_eq!(lateness.backlog_us(), 0);
}

#[test]
fn a_busy_host_does_not_throttle_a_normal_day() {
    let mut venue = Venue::new(Bottleneck::Host(400_000), &calm());
    venue.run(1e6, 3_000);
    assert_eq!(venue.cluster.record.throttled(), 0);
}

#[test]
fn a_very_slow_cluster_still_bounds_its_backlog() {
    let mut venue = Venue::new(Bottleneck::Executors, &[Load::new(MAKERS, 150_000.0, MAKING)]);
    venue.run(30_000.0, 4_000);
    let longest_s = venue.run(30_000.0, 6_000);
    assert!(longest_s < 1.2, "the backlog reached {longest_s} s");
}

fn new_leader(committed_per_s: Option<u32>) -> CapacityFinder {
    let mut finder = CapacityFinder::new(PACE_US);
    finder.take_over(committed_per_s);
    finder
}

/// Steps a finder once a millisecond, and returns its last figure.
fn step(finder: &mut CapacityFinder, span_ms: Range<u64>, load: tidewater_admission::Load) -> Option<u32> {
    span_ms.map(|ms| finder.step(ms * 1_000, load)).last().unwrap()
}

const THROTTLING: tidewater_admission::Load = tidewater_admission::Load {
    backlog_us: 0,
    workers_us: 0,
    is_queued: false,
    is_stalled: false,
    offers: None,
    done_per_s: 500_000,
    busy_part: 1.0,
    committed_per_s: None,
    is_throttling: true,
};

#[test]
fn a_flood_beyond_the_ceiling_gets_a_figure_at_once_and_a_stall_during_one_does_not() {
    let behind = tidewater_admission::Load { backlog_us: 150_000, ..THROTTLING };
    for (flooded_ms, has_figure) in [(50, true), (2_000, false)] {
        let finder = &mut CapacityFinder::new(PACE_US);
        step(finder, 0..100, tidewater_admission::Load { is_throttling: false, ..THROTTLING });
        step(finder, 100..100 + flooded_ms, THROTTLING);
        assert_eq!(step(finder, 100 + flooded_ms..170 + flooded_ms, behind).is_some(), has_figure);
    }
}

#[test]
fn short_backlogs_at_executors_that_are_mostly_idle_do_not_wear_the_figure_down() {
    let (finder, mut figure) = (&mut new_leader(Some(500_000)), 500_000);
    for ms in (0..3_000).step_by(100) {
        let backlog_us = if ms % 300 == 0 { 30_000 } else { 0 };
        let done_per_s = figure.min(2_000_000);
        let load = tidewater_admission::Load { backlog_us, done_per_s, busy_part: 0.5, ..THROTTLING };
        figure = step(finder, ms..ms + 100, load).unwrap();
    }
    assert!(figure > 2_000_000, "the figure is {figure}");
}

#[test]
fn a_figure_is_given_up_when_it_is_the_ceiling_that_throttles() {
    let finder = &mut new_leader(Some(500_000));
    let load = tidewater_admission::Load { busy_part: 0.5, ..THROTTLING };
    assert!(step(finder, 0..1_000, load).is_some());
    assert_eq!(step(finder, 1_000..2_000, load), None);
}

#[test]
fn a_full_venue_leaves_its_executors_slack_and_holds_its_figure_steady() {
    let makers = Load::new(MAKERS, 600_000.0, MAKING).skew(0.5);
    let mut venue = Venue::new(Bottleneck::Executors, &with_bystanders([makers]));
    venue.run(300_000.0, 2_500);
    let steps = (2_550..6_000).step_by(50).map(|ms| (venue.run(300_000.0, ms), venue.committed().unwrap()));
    let (backlogs_s, figures): (Vec<f64>, Vec<u32>) = steps.unzip();
    let clear = backlogs_s.iter().filter(|&&backlog_s| backlog_s < 0.001).count();
    assert!(2 * clear > backlogs_s.len(), "no work waited in {clear} of {} steps", backlogs_s.len());
    assert!(figures.iter().all(|figure| (260_000..325_000).contains(figure)), "{figures:?}");
}

#[test]
fn the_figure_rises_while_the_queue_empties_between_long_seals() {
    let (finder, mut figure) = (&mut new_leader(Some(500_000)), 500_000);
    for ms in 0..3_000 {
        if ms % 90 == 0 {
            finder.note_seal(ms * 1_000);
        }
        let backlog_us = if ms % 90 < 80 { 30_000 } else { 0 };
        let load =
            tidewater_admission::Load { backlog_us, done_per_s: figure, busy_part: 0.93, ..THROTTLING };
        figure = finder.step(ms * 1_000, load).unwrap();
    }
    assert!(figure > 600_000, "the figure is {figure}");
}

#[test]
fn a_backlog_that_is_going_by_itself_gets_no_figure_and_one_that_stands_does() {
    for (falls_us_per_ms, has_figure) in [(300, false), (100, true)] {
        let finder = &mut CapacityFinder::new(PACE_US);
        let mut figures = (0..650).filter_map(|ms| {
            let backlog_us = 200_000 - falls_us_per_ms * ms;
            finder.step(
                ms * 1_000,
                tidewater_admission::Load { backlog_us, is_throttling: false, ..THROTTLING },
            )
        });
        assert_eq!(figures.next().is_some(), has_figure);
    }
}

/// The figure at each millisecond, under a ceiling of 1,000,000. Workers pass it all. `turn_us` gives how late their turns come,
/// and how long they take. The leader changes after each `term_ms`.
fn figures_of_late_workers(term_ms: u64, turn_us: impl Fn(u64, u32) -> (u64, u64)) -> Vec<u32> {
    let (mut finder, mut lateness, mut figure) = (CapacityFinder::new(PACE_US), Lateness::new(PACE_US), None);
    Vec::from_iter((0..20_000).map(|ms| {
        if ms % term_ms == 0 {
            finder = new_leader(figure);
        }
        let done_per_s = figure.unwrap_or(u32::MAX).min(1_000_000);
        let (late_us, took_us) = turn_us(ms, done_per_s);
        lateness.note_turn(1_000 * ms, late_us, took_us);
        let (workers_us, busy_part) = (lateness.backlog_us(), f64::from(done_per_s) / 2e6);
        figure = finder
            .step(1_000 * ms, tidewater_admission::Load { workers_us, done_per_s, busy_part, ..THROTTLING });
        done_per_s
    }))
}

/// A host that makes workers late makes leaders change too.
#[test]
fn late_workers_keep_the_capacity_that_they_carry() {
    for (late_us, term_ms) in
        [(27_000, 20_000), (50_000, 20_000), (100_000, 20_000), (40_000, 500), (40_000, 2_000)]
    {
        let figures = figures_of_late_workers(term_ms, |ms, _| (late_us + late_us / 500 * (ms % 55), 3_000));
        assert_eq!(figures.iter().min(), Some(&1_000_000), "at {late_us} us");
    }
}

#[test]
fn late_workers_that_then_become_full_are_relieved() {
    let full_us = |ms, per_s: u32| if ms < 5_000 { 0 } else { u64::from(per_s.saturating_sub(200_000)) / 16 };
    let figures =
        figures_of_late_workers(20_000, |ms, per_s| (37_000 + full_us(ms, per_s), full_us(ms, per_s)));
    let mean_per_s = figures[10_000..].iter().map(|&it| u64::from(it)).sum::<u64>() / 10_000;
    // Their turns meet the target at 392,000.
    assert!((300_000..450_000).contains(&mean_per_s), "{mean_per_s} a second were admitted");
}

#[test]
fn executors_that_stall_now_and_then_keep_their_capacity() {
    for (stall_ms, busy_part) in [(10, 1.0), (80, 0.5)] {
        let (mut finder, mut done_per_s) = (CapacityFinder::new(PACE_US), 1_000_000);
        for ms in 0..7_000 {
            let backlog_us = if ms % 700 < stall_ms { 120_000 } else { 0 };
            let load = tidewater_admission::Load { backlog_us, done_per_s, busy_part, ..THROTTLING };
            done_per_s = finder.step(1_000 * ms, load).unwrap_or(u32::MAX).min(1_000_000);
        }
        assert!(done_per_s >= 900_000, "stalls of {stall_ms} ms took the capacity to {done_per_s}");
    }
}

/// In `workloads/peak-hour.toml` the disk can be slow for seconds, mostly with snapshots and the archive.
#[test]
fn a_backlog_that_no_cut_shortens_gets_one_cut_and_is_then_forgotten() {
    let (mut finder, mut committed_per_s) = (CapacityFinder::new(PACE_US), None);
    for ms in 0..14_000 {
        let done_per_s = committed_per_s.unwrap_or(u32::MAX).min(800_000);
        let load = tidewater_admission::Load {
            backlog_us: 0,
            workers_us: if (5_000..13_000).contains(&ms) { 275_000 } else { 0 },
            is_queued: false,
            is_stalled: false,
            offers: Some(Offers { per_s: 800_000, crowd: 0 }),
            done_per_s,
            busy_part: f64::from(done_per_s) / 1e6,
            committed_per_s,
            is_throttling: done_per_s < 800_000,
        };
        committed_per_s = finder.step(1_000 * ms, load);
        let least_per_s = if (7_500..13_500).contains(&ms) { 300_000 } else { 800_000 };
        assert!(done_per_s >= least_per_s, "{done_per_s} a second after {ms} ms");
    }
}

/// `workloads/peak-hour.toml` after a region's loss, with the costs that its executors showed. Quiet holders send 155,000 a second,
/// which no capacity refuses. Once the level is low, the engine keeps a debt for each of them.
#[test]
fn a_cut_stops_short_of_a_crowd_that_it_could_not_refuse() {
    const QUIET_PER_S: f64 = 155_000.0;
    let (mut finder, mut committed_per_s, mut backlog_s) = (CapacityFinder::new(PACE_US), None, 0.0_f64);
    for ms in 0..16_000 {
        let capacity_per_s = f64::from(committed_per_s.unwrap_or(u32::MAX));
        let admitted_per_s = capacity_per_s.clamp(QUIET_PER_S, 800_000.0);
        let quiet_s = if capacity_per_s < 1.1 * QUIET_PER_S { 7e-6 } else { 3e-6 };
        let work = QUIET_PER_S * quiet_s + (admitted_per_s - QUIET_PER_S) * 0.5e-6;
        let is_stalled = (5_000..7_000).contains(&ms);
        backlog_s = (backlog_s + (work - f64::from(!is_stalled)) / 1e3).max(0.0);
        let busy_part = if backlog_s > 0.0 { 1.0 } else { work };
        let load = tidewater_admission::Load {
            backlog_us: (backlog_s * 1e6) as u64,
            workers_us: 0,
            is_queued: false,
            is_stalled: false,
            offers: Some(Offers { per_s: 800_000, crowd: 62_000 + (ms % 400 * 130) as u32 }),
            done_per_s: if is_stalled { 0 } else { (admitted_per_s * busy_part / work) as u32 },
            busy_part,
            committed_per_s,
            is_throttling: admitted_per_s < 800_000.0,
        };
        committed_per_s = finder.step(1_000 * ms, load);
        assert!(ms < 11_000 || committed_per_s.is_none(), "{committed_per_s:?} a second after {ms} ms");
    }
}

/// `workloads/peak-hour.toml` as it begins, when no load is usual yet. The figures are averaged and late, as a primary's are.
#[test]
fn the_figure_passes_the_load_soon_after_executors_that_were_slow_have_caught_up() {
    const OFFERED_PER_S: f64 = 1_000_000.0;
    for (slow_per_s, slow_ms) in [(200_000.0, 500), (500_000.0, 1_000), (50_000.0, 400)] {
        let (mut finder, mut figures) = (CapacityFinder::new(PACE_US), VecDeque::from([None; 60]));
        let (mut queued, mut done_per_s, mut busy_part, mut held_ms, mut refused) = (0.0, 0.0, 0.0, 0, 0.0);
        for ms in 0..5_000 {
            let committed_per_s = figures.pop_front().unwrap();
            let speed_per_s = if ms < slow_ms { slow_per_s } else { 1_800_000.0 };
            let admitted_per_s = f64::from(committed_per_s.unwrap_or(u32::MAX)).min(OFFERED_PER_S);
            queued += admitted_per_s / 1e3;
            let ran = f64::min(queued, speed_per_s / 1e3);
            queued -= ran;
            done_per_s += (1e3 * ran - done_per_s) / 80.0;
            busy_part += (1e3 * ran / speed_per_s - busy_part) / 80.0;
            let is_throttling = admitted_per_s < OFFERED_PER_S;
            held_ms += u32::from(is_throttling && queued == 0.0);
            refused += (OFFERED_PER_S - admitted_per_s) / 1e3;
            let load = tidewater_admission::Load {
                backlog_us: (1e6 * queued / speed_per_s) as u64,
                done_per_s: done_per_s as u32,
                busy_part,
                committed_per_s,
                is_throttling,
                ..THROTTLING
            };
            figures.push_back(finder.step(1_000 * ms, load));
        }
        assert!(refused > 0.0 && held_ms < 400, "it throttled for {held_ms} ms with no backlog");
    }
}

/// The figure at each millisecond, for links that carry `carried_per_s` of 40,000 a second. No commit comes during `stall_ms`.
fn figures_of_narrow_links(stall_ms: Range<u64>, carried_per_s: impl Fn(u64) -> f64) -> Vec<u32> {
    let (mut finder, mut figure, mut queued) = (CapacityFinder::new(PACE_US), None, 0.0);
    Vec::from_iter((0..12_000).map(|ms| {
        let (admitted_per_s, is_stalled) = (figure.unwrap_or(u32::MAX).min(40_000), stall_ms.contains(&ms));
        let mut ran = 0.0;
        if !is_stalled {
            // The workers' doors keep the rest out.
            queued = f64::min(queued + f64::from(admitted_per_s) / 1e3, carried_per_s(ms));
            ran = queued.min(carried_per_s(ms) / 1e3);
            queued -= ran;
        }
        let load = tidewater_admission::Load {
            workers_us: (1e6 * queued / carried_per_s(ms)) as u64,
            is_queued: queued > 0.0,
            is_stalled,
            done_per_s: (1e3 * ran) as u32,
            busy_part: ran / 1e3,
            committed_per_s: figure,
            is_throttling: admitted_per_s < 40_000,
            ..THROTTLING
        };
        figure = finder.step(1_000 * ms, load);
        figure.unwrap_or(u32::MAX)
    }))
}

#[test]
fn the_figure_follows_links_that_carry_little_and_finds_ten_times_as_much_within_two_seconds() {
    let figures = figures_of_narrow_links(0..0, |ms| if ms < 8_000 { 4_000.0 } else { 100_000.0 });
    let (least, most) = (figures[3_000..8_000].iter().min(), figures[1_000..8_000].iter().max());
    assert!(least >= Some(&3_000) && most <= Some(&6_000), "from {least:?} to {most:?}");
    assert!(figures[10_000] >= 40_000, "{}", figures[10_000]);
}

#[test]
fn a_time_with_no_commits_neither_lowers_the_speed_of_narrow_links_nor_lifts_their_limit() {
    for begin_ms in [600, 4_000] {
        let figures = figures_of_narrow_links(begin_ms..begin_ms + 3_000, |_| 10_000.0);
        let (before, after) = (figures[begin_ms as usize - 1], figures[begin_ms as usize + 2_999]);
        assert!(before < 15_000 && before.abs_diff(after) < 100, "{before} became {after}");
    }
}

#[test]
fn a_new_leader_still_relieves_workers_whose_backlog_grows() {
    let (mut finder, mut done_per_s, mut workers_us) = (new_leader(Some(500_000)), 500_000, 150_000);
    for ms in 0..4_000 {
        let load = tidewater_admission::Load { workers_us, done_per_s, busy_part: 0.5, ..THROTTLING };
        done_per_s = finder.step(1_000 * ms, load).unwrap_or(1_000_000);
        // They carry 400,000.
        workers_us = (workers_us + u64::from(done_per_s) / 400).saturating_sub(1_000);
        assert!(workers_us < 500_000, "a backlog of {workers_us} us after {ms} ms");
    }
    assert!(workers_us < 100_000, "{workers_us} us are left");
}

#[test]
fn a_backlog_that_the_engine_refuses_quickly_does_not_raise_the_figure() {
    let finder = &mut CapacityFinder::new(PACE_US);
    let full = tidewater_admission::Load { backlog_us: 300_000, ..THROTTLING };
    let committed_per_s = step(finder, 0..300, full);
    let refusing = tidewater_admission::Load { done_per_s: 2_000_000, committed_per_s, ..full };
    assert!(step(finder, 300..600, refusing).unwrap() <= 450_000);
}

#[test]
fn a_new_leader_goes_by_the_speed_that_it_saw_and_not_by_a_figure_that_was_working_a_backlog_off() {
    let (finder, committed_per_s) = (&mut CapacityFinder::new(PACE_US), Some(200_000));
    let queued =
        tidewater_admission::Load { workers_us: 900_000, busy_part: 0.1, committed_per_s, ..THROTTLING };
    step(finder, 0..500, queued);
    finder.take_over(committed_per_s);
    let figure = step(finder, 500..600, tidewater_admission::Load { workers_us: 0, ..queued }).unwrap();
    assert!((440_000..460_000).contains(&figure), "the figure is {figure}");
}

#[test]
fn a_new_leader_does_not_raise_the_figure_of_a_venue_that_is_far_behind() {
    let load = tidewater_admission::Load { backlog_us: 1_500_000, done_per_s: 20_000, ..THROTTLING };
    let finder = &mut new_leader(Some(12_000));
    let most = (0..200).map(|ms| finder.step(1_000 * ms, load).unwrap()).max().unwrap();
    assert!(most <= 12_000, "the figure rose to {most}");
}

#[test]
fn very_late_workers_get_a_figure_from_a_leader_that_does_not_last() {
    let load = tidewater_admission::Load { workers_us: 900_000, is_throttling: false, ..THROTTLING };
    assert!(step(&mut CapacityFinder::new(PACE_US), 0..60, load).is_some());
}

#[test]
fn late_workers_keep_their_figure_until_they_have_had_time_to_throttle() {
    let finder = &mut CapacityFinder::new(PACE_US);
    let load = tidewater_admission::Load { workers_us: 300_000, is_throttling: false, ..THROTTLING };
    assert!(step(finder, 0..300, load).is_some());
    assert!(step(finder, 300..400, tidewater_admission::Load { workers_us: 230_000, ..load }).is_some());
}

#[test]
fn workers_whose_every_turn_is_as_long_as_a_pause_throttle_a_flood_and_nothing_less() {
    const TURN_US: u64 = 250_000;
    let layout =
        Layout { shards: 1, regions: [0; REPLICAS], round_trips_us: vec![vec![0]], pace_us: PACE_US };
    for (offered_per_s, expected_per_s) in [(400_000, 30_000..=110_000), (80_000, 80_000..=80_000)] {
        let (mut worker, mut passed_per_s) = (Admission::new(&layout, Shard(0)), 0);
        worker.set_working_capacity(Some(100_000));
        for turn in 1..=12 {
            for holder in (10..210).cycle().take(offered_per_s / 4) {
                let offer = Offer::new(HolderId(holder), SenderId(holder), Class::Make, 1);
                passed_per_s += u32::from(worker.admit(turn * TURN_US, offer).is_ok() && turn > 8);
            }
            worker.tick(turn * TURN_US);
        }
        assert!(expected_per_s.contains(&passed_per_s), "{passed_per_s} of {offered_per_s} passed");
    }
}

#[test]
fn workers_whose_turns_are_long_follow_a_capacity_that_rises() {
    let layout =
        Layout { shards: 1, regions: [0; REPLICAS], round_trips_us: vec![vec![0]], pace_us: PACE_US };
    for turn_ms in [55, 125] {
        let (mut worker, mut passed) = (Admission::new(&layout, Shard(0)), 0);
        let turns = 1_000 / turn_ms;
        for turn in 1..=4 * turns {
            worker.set_working_capacity(Some(if turn <= 2 * turns { 100_000 } else { 200_000 }));
            for holder in (10..210).cycle().take(400 * turn_ms as usize) {
                let offer = Offer::new(HolderId(holder), SenderId(holder), Class::Make, 1);
                passed += u32::from(worker.admit(turn * turn_ms * 1_000, offer).is_ok() && turn > 3 * turns);
            }
            worker.tick(turn * turn_ms * 1_000);
        }
        // One turn passes no more than 100 ms of a share.
        let least = 180_000 * 100 / turn_ms.max(100) as u32;
        assert!((least..=220_000).contains(&passed), "{passed} passed a second, in turns of {turn_ms} ms");
    }
}
