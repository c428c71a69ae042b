//! The gateway's estimate of the venue's clock, which it gives to clients and judges their keys by.
//!
//! Every reading comes late, by a link's delay or an executor's backlog, so the furthest ahead is the best. But the
//! venue's clock may run slow while it is steered, so an old reading must lose its weight faster than that.
//!
//! A reading that leaps ahead is on trial until later ones bear it out, and is dropped if they all fall far short of it.
//! After that, such readings are taken to be late: a node that lags must not make the past look like the present.

use tidewater_policy::followed_clock::STEER_ONE_IN;
use tidewater_types::clock::ClockState;
use tidewater_types::key::KEY_FUTURE_MS;
use tidewater_types::{Micros, UnixMillis};

/// An old reading is discounted by one part in this many of its age.
const FORGET_ONE_IN: Micros = STEER_ONE_IN * 4 / 5;
/// Readings that are this close agree.
const AGREE_US: Micros = KEY_FUTURE_MS * 1_000;
/// For how long readings must agree with a leap, or fall short of it, to decide.
const TRIAL_US: Micros = 1_000_000;

struct Leap {
    at_us: Micros,
    /// Since when every reading has fallen short of it.
    doubted_us: Option<Micros>,
}

#[derive(Default)]
pub struct Clock {
    /// The venue's time in microseconds, and the monotonic time at which it was that.
    last: Option<(Micros, Micros)>,
    on_trial: Option<Leap>,
    state: ClockState,
}

impl Clock {
    /// The venue's clock has reached `time`.
    pub fn hear(&mut self, now_us: Micros, time: UnixMillis) {
        let mut run_on_us = self.last.map_or(0, |(time_us, at_us)| {
            let elapsed_us = self.state.pace(now_us.saturating_sub(at_us));
            time_us.saturating_add(elapsed_us - elapsed_us.div_ceil(FORGET_ONE_IN))
        });
        let time_us = time.saturating_mul(1_000);
        if let Some(leap) = &mut self.on_trial {
            if time_us.saturating_add(AGREE_US) >= run_on_us {
                leap.doubted_us = None;
                self.on_trial.take_if(|leap| now_us >= leap.at_us + TRIAL_US);
            } else if now_us >= *leap.doubted_us.get_or_insert(now_us) + TRIAL_US {
                run_on_us = 0;
            }
        }
        if time_us > run_on_us.saturating_add(AGREE_US) {
            self.on_trial = Some(Leap { at_us: now_us, doubted_us: None });
        }
        self.last = Some((run_on_us.max(time_us), now_us));
    }

    pub fn forget_readings(&mut self) {
        (self.last, self.on_trial) = (None, None);
    }

    pub fn state(&self) -> ClockState {
        self.state
    }

    pub fn set_state(&mut self, now_us: Micros, state: ClockState) {
        if state != self.state {
            (self.last, self.state) = (self.read_us(now_us).map(|time_us| (time_us, now_us)), state);
        }
    }

    pub fn read(&self, now_us: Micros) -> Option<UnixMillis> {
        self.read_us(now_us).map(|time_us| time_us / 1_000)
    }

    fn read_us(&self, now_us: Micros) -> Option<Micros> {
        self.last
            .map(|(time_us, at_us)| time_us.saturating_add(self.state.pace(now_us.saturating_sub(at_us))))
    }
}
