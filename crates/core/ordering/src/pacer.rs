//! How fast the leader proposes heavy holders' messages.
//!
//! Executors run commits in order, so whatever queues there delays every cancel behind it. Proposing
//! heavy lanes no faster than the executors run them keeps that queue in the lanes, where a quiet
//! holder's cancel passes it. Nothing is refused, and unless the venue is overloaded the seal waits for all of it.
//!
//! Primaries say how long commits wait at their executors, and the leader takes the heavy lanes at a rate
//! that keeps the fourth shortest wait under 20 ms. The rate never falls below one and a half times what it
//! took in the last second or so, since steady load cannot be smoothed. The seal waits for them, and what a
//! block cannot be sealed without goes unpaced once it is half way to its limit. Once the executors are full, the
//! rate is their measured speed, and only a little goes unpaced. In an overload nothing does, and seals pass what is held.

use tidewater_types::Micros;
use tidewater_types::vertex::Pressure;

use crate::load::spare_factor;

/// In bytes of batches a microsecond. A cancel is 39 bytes, so this starts at 2 million a second.
const FIRST_RATE: f64 = 80.0;
const LEAST_RATE: f64 = 4.0;
const MOST_RATE: f64 = 400.0;
/// The rate changes by a factor of e in no less than this, several times the delay of the feedback.
const ADAPT_US: f64 = 400_000.0;
/// Pacing smooths a burst, but cannot name less than keeps coming. So the rate stays this far above what
/// was named in about the last second, whatever the executors say.
const HEADROOM: f64 = 1.5;
const USUAL_US: f64 = 1_000_000.0;
/// The wait at the executors to aim for. News of it takes a round trip to act, so a shorter one is mostly noise,
/// and leaves them idle while heavy cancels wait (`journal/pacing-heavy-cancels.md`).
const TARGET_US: f64 = 20_000.0;
/// In an overload, a longer wait is worked off over about this time.
const OVERLOAD_US: f64 = 80_000.0;

/// The executors' measured speed.
pub fn bytes_per_us(pressure: Pressure) -> f64 {
    (f64::from(pressure.bytes_per_10_us) / 10.0 * spare_factor(pressure)).max(LEAST_RATE)
}

pub struct Pacer {
    rate: f64,
    /// What the executors ran when they were last behind in an overload, or more if they have kept up since.
    speed: f64,
    /// A moving average of what was named.
    usual_rate: f64,
    credit_bytes: f64,
    refilled_us: Micros,
    pace_us: Micros,
}

impl Pacer {
    pub fn new(now_us: Micros, pace_us: Micros) -> Self {
        Self {
            rate: FIRST_RATE,
            speed: LEAST_RATE,
            usual_rate: 0.0,
            credit_bytes: 0.0,
            refilled_us: now_us,
            pace_us,
        }
    }

    /// `backlog_us` is how long commits wait at the executors, and `holding` says that batches were
    /// left waiting last time. Only then does the backlog say anything about the rate.
    pub fn refill(&mut self, now_us: Micros, backlog_us: Micros, holding: bool) {
        let elapsed_us = self.elapse(now_us);
        let excess = (backlog_us as f64 / TARGET_US - 1.0).min(1.0);
        if holding {
            self.rate = (self.rate * (1.0 - excess * elapsed_us / ADAPT_US)).clamp(LEAST_RATE, MOST_RATE);
        }
        // Ease off at once as well, so that a queue which has already formed drains.
        let rate = self.rate * (TARGET_US / backlog_us.max(1) as f64).sqrt().clamp(0.4, 1.0);
        self.add_credit(rate.max(HEADROOM * self.usual_rate), elapsed_us);
    }

    /// An overload may be many times what the executors run, and lasts. So the rate is their measured speed.
    pub fn refill_in_overload(&mut self, now_us: Micros, pressure: Pressure, holding: bool) {
        let (elapsed_us, excess_us) = (self.elapse(now_us), f64::from(pressure.executor_us) - TARGET_US);
        let measured = bytes_per_us(pressure);
        let growth = if holding { 1.0 + elapsed_us / ADAPT_US } else { 1.0 };
        self.speed =
            if excess_us > 0.0 { measured } else { (self.speed * growth).max(measured).min(MOST_RATE) };
        self.add_credit(self.speed * (1.0 - excess_us / OVERLOAD_US).clamp(0.25, 1.0), elapsed_us);
    }

    fn elapse(&mut self, now_us: Micros) -> f64 {
        (now_us - std::mem::replace(&mut self.refilled_us, now_us)).min(4 * self.pace_us) as f64
    }

    fn add_credit(&mut self, rate: f64, elapsed_us: f64) {
        self.usual_rate *= (-elapsed_us / USUAL_US).exp();
        let most_bytes = rate * 2.0 * self.pace_us as f64;
        self.credit_bytes = (self.credit_bytes + rate * elapsed_us).clamp(-4.0 * most_bytes, most_bytes);
    }

    pub fn has_credit(&self) -> bool {
        self.credit_bytes > 0.0
    }

    pub fn spend(&mut self, bytes: u32) {
        self.credit_bytes -= f64::from(bytes);
        self.usual_rate += f64::from(bytes) / USUAL_US;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PACE_US: Micros = 2_000;

    /// Offers `rate` for `span_us` while executors report long waits. What has waited 100 ms goes unpaced, as
    /// the seal demands. Returns the bytes that are held at the end.
    fn offer(pacer: &mut Pacer, rate: u64, span_us: Micros) -> u64 {
        let (start_us, mut held) = (pacer.refilled_us, 0);
        for turn in 1..=span_us / PACE_US {
            held += rate * PACE_US;
            pacer.refill(start_us + turn * PACE_US, 8 * TARGET_US as Micros, true);
            while held > 0 && (pacer.has_credit() || held > rate * 100_000) {
                pacer.spend(1_000);
                held -= 1_000;
            }
        }
        held
    }

    #[test]
    fn a_burst_is_held_back_from_slow_executors() {
        let mut pacer = Pacer::new(0, PACE_US);
        assert_eq!(offer(&mut pacer, 4, 100_000), 0);
        assert!(offer(&mut pacer, 60, 200_000) > 60 * 200_000 / 3);
    }

    #[test]
    fn in_an_overload_slow_executors_are_kept_busy_with_a_short_queue() {
        const SPEED: f64 = 20.0;
        let (mut pacer, mut queued, mut done) = (Pacer::new(0, PACE_US), 0.0_f64, 0.0);
        // The leader hears of its anchors' wait 30 ms after it wrote them.
        let mut waits_us = std::collections::VecDeque::from([0; 15]);
        for turn in 1..=1_000 {
            let executor_us = waits_us.pop_front().unwrap();
            let pressure = Pressure {
                executor_us,
                bytes_per_10_us: (10.0 * SPEED) as u16,
                busy_percent: 100,
                ..Pressure::default()
            };
            pacer.refill_in_overload(turn * PACE_US, pressure, true);
            while pacer.has_credit() {
                pacer.spend(1_000);
                queued += 1_000.0;
            }
            let run = queued.min(SPEED * PACE_US as f64);
            (queued, done) = (queued - run, done + run);
            waits_us.push_back((queued / SPEED) as u32);
            assert!(turn < 200 || queued / SPEED < 2.5 * TARGET_US, "{queued} bytes wait in turn {turn}");
        }
        assert!(done > 0.98 * SPEED * 2e6);
    }

    #[test]
    fn steady_load_is_not() {
        assert_eq!(offer(&mut Pacer::new(0, PACE_US), 60, 5_000_000), 0);
    }
}
