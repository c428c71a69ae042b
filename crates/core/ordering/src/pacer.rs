//! How fast the leader proposes heavy holders' messages.
//!
//! Executors run commits in order, so whatever queues there delays every cancel behind it. Proposing
//! heavy lanes no faster than the executors run them keeps that queue in the lanes, where a quiet
//! holder's cancel passes it. Nothing is refused, and unless the venue is overloaded the seal waits for all of it.
//!
//! Primaries say how fast their executors run, and how long commits wait there. That news is a commit old, so the
//! leader works out how long its next anchor would wait, from what it has proposed since. Up to 10 ms, nothing is
//! held back. Beyond that, heavy lanes go at the executors' speed, and slower while the wait is longer.
//!
//! So executors that are twice as fast as they seem are still kept busy, while those that are slower get a long queue. In doubt, the
//! lower speed is the better guess.

use std::collections::VecDeque;

use tidewater_types::Micros;
use tidewater_types::peer::BYTES_PER_PART;
use tidewater_types::vertex::Pressure;

/// The wait at the executors to aim for. Quiet cancels bear all of it, and a shorter one leaves the executors idle while heavy
/// ones wait (`journal/quiet-senders-in-a-flood.md`).
pub const TARGET_US: f64 = 10_000.0;
/// A longer wait is worked off over about this time.
const WORK_OFF_US: f64 = 20_000.0;
/// In bytes of batches a microsecond. A cancel is about 45 bytes.
const LEAST_SPEED: f64 = 4.0;
/// How long a committed proposal is remembered.
const KEPT_US: Micros = 500_000;

/// The executors' speed.
pub fn bytes_per_us(pressure: Pressure) -> f64 {
    (f64::from(pressure.bytes_per_10_us) / 10.0).max(LEAST_SPEED)
}

/// What was let through at one time, for the anchor with this index.
struct Proposal {
    index: u64,
    at_us: Micros,
    bytes: f64,
}

pub struct Pacer {
    /// Oldest first. It has all since `known_us`.
    proposals: VecDeque<Proposal>,
    known_us: Micros,
    /// The anchor that is being made, and how long it would wait at the executors.
    index: u64,
    wait_us: f64,
    speed: f64,
    most_speed: f64,
    credit_bytes: f64,
    refilled_us: Micros,
    pace_us: Micros,
}

impl Pacer {
    pub fn new(now_us: Micros, pace_us: Micros) -> Self {
        Self {
            proposals: VecDeque::new(),
            known_us: now_us,
            index: 0,
            wait_us: 0.0,
            speed: LEAST_SPEED,
            most_speed: f64::MAX,
            credit_bytes: 0.0,
            refilled_us: now_us,
            pace_us,
        }
    }

    /// In an overload the executors may seem several times faster than they are, while the engine refuses a backlog. What is
    /// proposed then may all have to run. So the plan goes by no more than the cost that they have been found to run.
    pub fn bound_speed(&mut self, cost_per_s: Option<f64>) {
        self.most_speed =
            cost_per_s.map_or(f64::MAX, |it| (it * f64::from(BYTES_PER_PART) / 1e6).max(LEAST_SPEED));
    }

    /// Call it before anything is let through for the anchor at `index`.
    pub fn refill(&mut self, now_us: Micros, pressure: Pressure, committed: u64, index: u64) {
        (self.index, self.speed) = (index, bytes_per_us(pressure).min(self.most_speed));
        self.wait_us = self.predict_wait_us(now_us, committed, pressure.executor_us.into());
        let rate = self.speed * (1.0 - (self.wait_us - TARGET_US) / WORK_OFF_US).clamp(0.25, 1.0);
        let elapsed_us = (now_us - std::mem::replace(&mut self.refilled_us, now_us)).min(4 * self.pace_us);
        let most_bytes = rate * 2.0 * self.pace_us as f64;
        self.credit_bytes =
            (self.credit_bytes + rate * elapsed_us as f64).clamp(-4.0 * most_bytes, most_bytes);
    }

    /// Plays the executors' queue forward, in times of proposal. They have reached what was proposed `waited_us` before
    /// the oldest anchor that has yet to commit.
    fn predict_wait_us(&mut self, now_us: Micros, committed: u64, waited_us: Micros) -> f64 {
        let in_flight = self.proposals.partition_point(|it| it.index <= committed);
        let front_us = self.proposals.get(in_flight).map_or(now_us, |it| it.at_us);
        while let Some(old) = self.proposals.pop_front_if(|it| it.at_us + KEPT_US < front_us) {
            self.known_us = old.at_us;
        }
        let reached_us = front_us.saturating_sub(waited_us);
        let unknown_us = self.known_us.saturating_sub(reached_us);
        let unrun = self.proposals.range(self.proposals.partition_point(|it| it.at_us < reached_us)..);
        let run = |free_us: f64, it: &Proposal| free_us.max(it.at_us as f64) + it.bytes / self.speed;
        (unrun.fold((front_us + unknown_us) as f64, run) - now_us as f64).max(0.0)
    }

    pub fn has_credit(&self) -> bool {
        self.wait_us < TARGET_US || self.credit_bytes > 0.0
    }

    pub fn spend(&mut self, bytes: u32) {
        let (index, at_us, bytes) = (self.index, self.refilled_us, f64::from(bytes));
        self.credit_bytes -= bytes;
        self.wait_us += bytes / self.speed;
        match self.proposals.back_mut() {
            Some(last) if (last.index, last.at_us) == (index, at_us) => last.bytes += bytes,
            _ => self.proposals.push_back(Proposal { index, at_us, bytes }),
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::peer::Done;

    use super::*;
    use crate::load::Load;

    const PACE_US: Micros = 2_000;
    const STEP_US: Micros = 100;
    const COMMIT_US: Micros = 20_000;
    /// The leader hears of the executors this many paces late.
    const NEWS_PACES: usize = 5;
    const BLOCK_US: Micros = 100_000;
    const CALM_US: Micros = 1_000_000;

    #[derive(Debug, Default)]
    struct Run {
        most_held_bytes: u64,
        longest_wait_us: Micros,
        last_wait_us: Micros,
        idle_us: Micros,
    }

    /// A calm second, and then `offered` bytes a microsecond for `span_us`, to executors of this `speed`.
    fn play(speed: u64, offered: u64, span_us: Micros) -> Run {
        play_with(speed, offered, span_us, (0, 0))
    }

    /// After the calm second, they spend `seal_us` of each block on its seal, and a commit's batches reach them
    /// `late_us` after it.
    fn play_with(speed: u64, offered: u64, span_us: Micros, (seal_us, late_us): (Micros, Micros)) -> Run {
        let (mut pacer, mut load, mut run) = (Pacer::new(0, PACE_US), Load::new(1), Run::default());
        let mut news = VecDeque::from([Pressure::default(); NEWS_PACES]);
        let (mut commits, mut held, mut done) = (VecDeque::<(Micros, u64)>::new(), 0, Done::default());
        for now_us in (COMMIT_US..CALM_US + span_us).step_by(STEP_US as usize) {
            if now_us % PACE_US == 0 {
                news.push_back(load.pressure(now_us));
                let committed = (now_us - COMMIT_US) / PACE_US;
                pacer.refill(now_us, news.pop_front().unwrap(), committed, now_us / PACE_US);
                held += PACE_US * if now_us < CALM_US { 4 } else { offered };
                while held > 0 && pacer.has_credit() {
                    pacer.spend(1_000);
                    commits.push_back((now_us + COMMIT_US, 1_000));
                    held -= 1_000;
                }
                run.most_held_bytes = run.most_held_bytes.max(held);
            }
            let wait_us = commits.front().and_then(|&(at_us, _)| now_us.checked_sub(at_us));
            load.note_backlog(wait_us);
            let is_sealing = now_us >= CALM_US && now_us % BLOCK_US < seal_us;
            let due_us = now_us - if now_us >= CALM_US { late_us } else { 0 };
            for _ in 0..if is_sealing { 0 } else { speed * STEP_US / 1_000 } {
                done.bytes += commits.pop_front_if(|(at_us, _)| *at_us <= due_us).map_or(0, |it| it.1);
            }
            done.sealing_us += STEP_US * u64::from(is_sealing);
            done.idle_us = now_us - done.sealing_us - done.bytes / speed;
            load.note_done(now_us, done);
            run.last_wait_us = wait_us.unwrap_or(0);
            run.longest_wait_us = run.longest_wait_us.max(run.last_wait_us);
            run.idle_us += STEP_US * u64::from(wait_us.is_none() && now_us > CALM_US + COMMIT_US);
        }
        run
    }

    #[test]
    fn a_burst_that_the_executors_can_run_is_not_held_back() {
        for (speed, offered) in [(30, 25), (80, 70), (250, 225)] {
            assert_eq!(play(speed, offered, 200_000).most_held_bytes, 0, "at a speed of {speed}");
        }
    }

    #[test]
    fn executors_that_refuse_a_backlog_are_not_planned_to_run_the_rest_as_fast() {
        let refusing = Pressure { bytes_per_10_us: 1_440, ..Pressure::default() };
        let mut pacer = Pacer::new(0, PACE_US);
        pacer.bound_speed(Some(1e6));
        pacer.refill(0, refusing, 0, 1);
        let parts = std::iter::from_fn(|| pacer.has_credit().then(|| pacer.spend(BYTES_PER_PART))).count();
        assert!(parts.abs_diff(TARGET_US as usize) < 10, "{parts} us of work was let through at once");
    }

    #[test]
    fn executors_that_wait_for_their_batches_are_not_taken_for_slow() {
        let run = play_with(300, 225, 200_000, (3_000, 2_000));
        assert!(run.most_held_bytes < 225 * PACE_US, "{run:?}");
    }

    #[test]
    fn executors_far_faster_than_they_seem_lose_less_than_one_commits_time() {
        assert!(play(1_000, 900, 200_000).most_held_bytes < 900 * COMMIT_US);
    }

    #[test]
    fn long_seals_hold_a_steady_load_back_for_less_than_a_block() {
        for (speed, offered, seal_us) in [(100, 36, 40_000), (100, 50, 40_000), (200, 50, 60_000)] {
            let run = play_with(speed, offered, 5_000_000, (seal_us, 0));
            assert!(run.most_held_bytes < offered * BLOCK_US, "{speed} {offered} {run:?}");
        }
    }

    #[test]
    fn in_an_overload_executors_are_kept_busy_with_a_short_queue() {
        for (speed, times) in [(20, 2), (20, 10), (150, 2), (150, 10)] {
            let run = play(speed, times * speed, 2_000_000);
            assert!(run.idle_us < 20_000 && run.last_wait_us < 15_000, "{speed} {times} {run:?}");
            assert!(
                run.longest_wait_us < if times == 2 { 40_000 } else { 50_000 },
                "{speed} {times} {run:?}"
            );
        }
    }
}
