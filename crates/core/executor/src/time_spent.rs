//! Where an executor's time goes, so that its primary can tell how fast it is.

use tidewater_types::Micros;
use tidewater_types::peer::Done;

#[derive(Default)]
pub struct TimeSpent {
    idle_us: Micros,
    sealing_us: Micros,
    /// When the last poll began or ended, whether it made a seal, and whether it left nothing to run.
    noted_us: Micros,
    is_sealing: bool,
    is_idle: bool,
}

impl TimeSpent {
    pub fn begin_poll(&mut self, now_us: Micros) {
        self.idle_us += if self.is_idle { now_us.saturating_sub(self.noted_us) } else { 0 };
        (self.noted_us, self.is_sealing, self.is_idle) = (now_us, false, false);
    }

    pub fn note_seal(&mut self) {
        self.is_sealing = true;
    }

    pub fn note_nothing_left(&mut self) {
        self.is_idle = true;
    }

    pub fn end_poll(&mut self, now_us: Micros) {
        self.sealing_us += if self.is_sealing { now_us.saturating_sub(self.noted_us) } else { 0 };
        self.noted_us = now_us;
    }

    pub fn add_to(&self, done: Done) -> Done {
        Done { idle_us: self.idle_us, sealing_us: self.sealing_us, ..done }
    }
}
