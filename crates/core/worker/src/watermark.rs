//! How far this worker's gateways have forwarded their input, and the clock that stamps it.

use tidewater_policy::followed_clock::FollowedClock;
use tidewater_policy::timers::Timers;
use tidewater_types::clock::Reading;
use tidewater_types::machine::Outbox;
use tidewater_types::peer::ToGateway;
use tidewater_types::stamp::Stamp;
use tidewater_types::vertex::Watermark;
use tidewater_types::{Height, Micros, UnixMillis};

use crate::gateways::Gateways;

const TELL_CLOCK_EVERY_US: Micros = 200_000;

/// A time that is far beyond the newest commit may be a leap that is never committed.
fn is_plausible(reached: Reading, committed_time: UnixMillis, timers: &Timers) -> bool {
    reached.time_us / 1_000 < committed_time + timers.outage_us() / 1_000
}

#[derive(Default)]
pub struct Arrivals {
    pub clock: FollowedClock,
    tell_clock_at_us: Micros,
    /// The last cold start that every gateway was told of.
    told_start: u64,
    pub gateways: Gateways,
    /// The height of the last watermark, and when it was reached.
    stamp: (Option<Height>, UnixMillis),
    /// The latest stamp that has been given since. The clock goes back in steps while the venue's is steered.
    latest_stamp: UnixMillis,
    /// The newest watermark that speaks of no batch which is still being filled.
    closed: Watermark,
}

impl Arrivals {
    /// What the venue's clock read at `at_us`.
    #[inline]
    fn time(&self, at_us: Micros) -> UnixMillis {
        self.clock.read(at_us).time_us / 1_000
    }

    /// For a copy that reached its gateway at `at_us`.
    #[inline]
    pub fn stamp(&mut self, at_us: Micros) -> Stamp {
        let time = self.time(at_us);
        self.latest_stamp = self.latest_stamp.max(time);
        Stamp::at(time)
    }

    /// Most other workers reached `height` at `time`. Word of that takes less than a round trip, whatever the clocks say.
    pub fn note_front(&mut self, now_us: Micros, (height, time): (Height, UnixMillis), timers: &Timers) {
        let age_us = self.time(now_us).saturating_sub(time).saturating_mul(1_000);
        let age_us = age_us.min(timers.round_trip_us / 2 + timers.heartbeat_us).min(3 * timers.trailing_us);
        self.gateways.note_front(now_us.saturating_sub(age_us), height);
    }

    /// Tells the gateways that use this worker the time, now and then. They hear it from executors too, but as late
    /// as those are behind.
    pub fn tell_clock(
        &mut self,
        now_us: Micros,
        reached: Reading,
        committed_time: UnixMillis,
        timers: &Timers,
        out: &mut Outbox,
    ) {
        if is_plausible(reached, committed_time, timers)
            && now_us >= self.tell_clock_at_us
            && self.gateways.ids().len() > 0
        {
            self.tell_clock_at_us = now_us + TELL_CLOCK_EVERY_US;
            out.multicast(self.gateways.ids(), ToGateway::Clock(reached));
        }
    }

    /// Whether `reached` is the first reading of a cold start. Every gateway must have it before the first block, since
    /// it has counted an outage that the venue's clock may not have.
    pub fn is_new_start(&mut self, reached: Reading, committed_time: UnixMillis, timers: &Timers) -> bool {
        reached.time_us > 0
            && is_plausible(reached, committed_time, timers)
            && std::mem::replace(&mut self.told_start, reached.start) != reached.start
    }

    /// Moves the watermark on. All that has been taken in so far is in the batches up to `seqs`, which is `None`
    /// while one is being filled: a watermark from within it would not be covered before the one from its end.
    pub fn advance(
        &mut self,
        now_us: Micros,
        height: Option<Height>,
        seqs: Option<[u64; 3]>,
        timers: &Timers,
    ) {
        if height != self.stamp.0 {
            self.stamp = (height, self.time(now_us).max(std::mem::take(&mut self.latest_stamp)));
        }
        let Some(seqs) = seqs else { return };
        let through_us = self.gateways.forwarded_us().unwrap_or(now_us);
        let time = self.time(through_us.max(now_us.saturating_sub(timers.quiet_gateway_us)));
        self.closed = Watermark { seqs, time, stamp: self.stamp.1, height };
    }

    pub fn watermark(&self) -> Watermark {
        self.closed
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::{GatewayId, NodeId};

    use super::*;

    #[test]
    fn gateways_are_told_no_time_far_beyond_the_newest_commit() {
        let (mut arrivals, timers) = (Arrivals::default(), Timers::new(2_000, 24_000));
        arrivals.gateways.note(0, GatewayId(0), Some(Height(1)));
        let reached = Reading { time_us: 60_000_000, ..Reading::default() };
        for (committed_time, told) in [(57_000, 0), (59_950, 1)] {
            let mut out = Outbox::default();
            arrivals.tell_clock(0, reached, committed_time, &timers, &mut out);
            assert_eq!(out.0.len(), told);
        }
    }

    #[test]
    fn gateways_are_told_the_leaders_reading_and_not_the_guess_that_stamps() {
        let (mut arrivals, mut out) = (Arrivals::default(), Outbox::default());
        let [reached, guess] =
            [60_000_000, 60_100_000].map(|time_us| Reading { time_us, ..Reading::default() });
        arrivals.gateways.note(0, GatewayId(0), Some(Height(1)));
        arrivals.clock.set(0, guess);
        arrivals.tell_clock(0, reached, 60_000, &Timers::new(2_000, 24_000), &mut out);
        let mut expected = Outbox::default();
        expected.multicast([NodeId::Gateway(GatewayId(0))], ToGateway::Clock(reached));
        assert_eq!(format!("{:?}", out.0), format!("{:?}", expected.0));
    }

    #[test]
    fn a_watermark_waits_for_every_stamp_before_it_though_the_clock_has_gone_back() {
        let (mut arrivals, timers) = (Arrivals::default(), Timers::new(2_000, 24_000));
        arrivals.clock.set(0, Reading { time_us: 60_012_000, ..Reading::default() });
        let stamp = arrivals.stamp(0).time(60_000);
        arrivals.clock.set(0, Reading { time_us: 60_000_000, ..Reading::default() });
        arrivals.advance(2_000, Some(Height(4)), Some([0, 1, 0]), &timers);
        assert_eq!([stamp, arrivals.watermark().stamp], [60_012; 2]);
    }

    #[test]
    fn a_watermark_stays_at_the_last_cut_while_a_batch_is_being_filled() {
        let (mut arrivals, timers) = (Arrivals::default(), Timers::new(2_000, 24_000));
        arrivals.clock.set(0, Reading::default());
        arrivals.advance(10_000, Some(Height(4)), Some([1, 0, 1]), &timers);
        arrivals.advance(11_000, Some(Height(5)), None, &timers);
        let at_the_cut = Watermark { seqs: [1, 0, 1], time: 10, stamp: 10, height: Some(Height(4)) };
        assert_eq!(arrivals.watermark(), at_the_cut);
        arrivals.advance(12_000, Some(Height(5)), Some([2, 0, 1]), &timers);
        let at_the_next = Watermark { seqs: [2, 0, 1], time: 12, stamp: 11, height: Some(Height(5)) };
        assert_eq!(arrivals.watermark(), at_the_next);
    }
}
