//! Notices when this process was paused or starved. What clients sent meanwhile is then read all at once.

use tidewater_types::Micros;

/// A longer time between two polls is a pause.
const PAUSED_US: Micros = 30_000;
/// What gathered in a pause is read within as long again, and within this.
const BACKLOG_US: Micros = 250_000;

#[derive(Default)]
pub struct Pauses {
    polled_us: Option<Micros>,
    /// The length of the pause whose backlog is being read, and until when.
    backlog: (Micros, Micros),
}

impl Pauses {
    fn gap_us(&self, now_us: Micros) -> Option<Micros> {
        self.polled_us.map(|last_us| now_us.saturating_sub(last_us)).filter(|&gap_us| gap_us > PAUSED_US)
    }

    /// Returns the length of the pause that this poll ends.
    pub fn poll(&mut self, now_us: Micros) -> Option<Micros> {
        let gap_us = self.gap_us(now_us);
        self.polled_us = Some(now_us);
        if let Some(gap_us) = gap_us.filter(|&gap_us| gap_us > self.unread_us(now_us).into()) {
            self.backlog = (gap_us, now_us + gap_us.min(BACKLOG_US));
        }
        gap_us
    }

    /// How long what is read now may have lain unread.
    #[inline]
    pub fn unread_us(&self, now_us: Micros) -> u32 {
        let backlog_us = if now_us < self.backlog.1 { self.backlog.0 } else { 0 };
        u32::try_from(backlog_us.max(self.gap_us(now_us).unwrap_or(0))).unwrap_or(u32::MAX)
    }
}
