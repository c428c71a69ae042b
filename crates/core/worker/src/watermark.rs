//! How far this worker's gateways have forwarded their input, and the clock that stamps it.

use std::collections::BTreeMap;

use tidewater_types::followed_clock::FollowedClock;
use tidewater_types::marks::Marks;
use tidewater_types::timers::Timers;
use tidewater_types::vertex::Watermark;
use tidewater_types::{GatewayId, Height, Micros, UnixMillis};

#[derive(Default)]
pub struct Arrivals {
    pub clock: FollowedClock,
    marks: Marks<GatewayId>,
    /// When each gateway that uses this worker last sent to it.
    heard_us: BTreeMap<GatewayId, Micros>,
    /// The mark of the last watermark, and when it was reached.
    marked: (Option<Height>, UnixMillis),
}

impl Arrivals {
    /// What the venue's clock read at `at_us`.
    #[inline]
    pub fn time(&self, at_us: Micros) -> UnixMillis {
        self.clock.read(at_us) / 1_000
    }

    /// The gateway has forwarded all that it has read. With no `mark`, it has left.
    pub fn note(&mut self, now_us: Micros, gateway: GatewayId, mark: Option<Height>) {
        self.marks.set(gateway, mark);
        match mark {
            Some(_) => self.heard_us.insert(gateway, now_us),
            None => self.heard_us.remove(&gateway),
        };
    }

    /// The lowest mark of the gateways that are waited for.
    pub fn mark(&mut self, now_us: Micros, timers: &Timers) -> Option<Height> {
        self.marks.lowest(now_us, timers.gateway_patience_us)
    }

    /// How many gateways are no longer waited for.
    pub fn late(&self) -> usize {
        self.marks.late()
    }

    /// All that has been taken in so far is in the batches up to `seqs`.
    pub fn watermark(
        &mut self,
        now_us: Micros,
        mark: Option<Height>,
        seqs: [u64; 3],
        timers: &Timers,
    ) -> Watermark {
        if mark != self.marked.0 {
            self.marked = (mark, self.time(now_us));
        }
        let heard_us = self.heard_us.iter().filter(|(gateway, _)| self.marks.waits_for(gateway));
        let through_us = heard_us.map(|(_, &at_us)| at_us).min().unwrap_or(now_us);
        let time = self.time(through_us.max(now_us.saturating_sub(timers.quiet_gateway_us)));
        Watermark { seqs, time, marked: self.marked.1, mark }
    }
}
