//! Notices when this process was paused or starved. What clients sent meanwhile is then read all at once.

use tidewater_types::key::KEY_FUTURE_MS;
use tidewater_types::{Entry, Micros, SenderId, UnixMillis};

use crate::Map;

/// A longer time between two polls is a pause.
const PAUSED_US: Micros = 30_000;
/// What gathered in a pause is read within as long again, and within this.
const BACKLOG_US: Micros = 250_000;
/// A share is judged over this time. So after a longer pause, it matters when in it each copy came.
const LONG_US: Micros = 1_000_000;

#[derive(Default)]
pub struct Pauses {
    polled_us: Option<Micros>,
    /// The length of the pause whose backlog is being read, and until when.
    backlog: (Micros, Micros),
    /// For each sender in a long pause's backlog: how far its keys' times are ahead of their arrival, by the monotonic clock.
    leads_us: Map<SenderId, i64>,
}

impl Pauses {
    fn gap_us(&self, now_us: Micros) -> Option<Micros> {
        self.polled_us.map(|last_us| now_us.saturating_sub(last_us)).filter(|&gap_us| gap_us > PAUSED_US)
    }

    /// Returns the length of the pause that this poll ends.
    pub fn poll(&mut self, now_us: Micros) -> Option<Micros> {
        let gap_us = self.gap_us(now_us);
        self.polled_us = Some(now_us);
        if gap_us.unwrap_or(0).max(self.backlog_us(now_us)) <= LONG_US && !self.leads_us.is_empty() {
            self.leads_us = Map::default();
        }
        if let Some(gap_us) = gap_us.filter(|&gap_us| gap_us > self.backlog_us(now_us)) {
            self.backlog = (gap_us, now_us + gap_us.min(BACKLOG_US));
        }
        gap_us
    }

    #[inline]
    fn backlog_us(&self, now_us: Micros) -> Micros {
        let backlog_us = if now_us < self.backlog.1 { self.backlog.0 } else { 0 };
        backlog_us.max(self.gap_us(now_us).unwrap_or(0))
    }

    /// How long a copy that is read now, at the venue's `time`, may have lain unread.
    #[inline]
    pub fn unread_us(&mut self, now_us: Micros, time: UnixMillis, entry: &Entry) -> u32 {
        let most_us = u32::try_from(self.backlog_us(now_us)).unwrap_or(u32::MAX);
        if Micros::from(most_us) <= LONG_US {
            most_us
        } else {
            self.unread_by_key_us(now_us, time, entry, most_us)
        }
    }

    /// A sender's copies came as far apart as their keys were made. Its clock may be fast, so the first came as early as a
    /// valid key can have.
    #[cold]
    fn unread_by_key_us(&mut self, now_us: Micros, time: UnixMillis, entry: &Entry, most_us: u32) -> u32 {
        let [created_us, time_us, future_us] =
            [entry.key.created(), time, KEY_FUTURE_MS].map(|ms| ms as i64 * 1_000);
        let (age_us, ahead_us) = (time_us - created_us, created_us - now_us as i64);
        let if_first_us = i64::from(most_us).clamp(age_us, age_us + future_us);
        let lead_us = *self.leads_us.entry(entry.sender).or_insert(ahead_us + if_first_us);
        (lead_us - ahead_us).clamp(0, most_us.into()) as u32
    }
}
