//! How long this primary has been kept from running, by its host or by its own work.

use tidewater_types::Micros;

/// A stall counts for half as much after each such time.
const HALF_LIFE_US: Micros = 20_000_000;

#[derive(Default)]
pub struct Stalls {
    /// When the last poll asked for the next.
    due_us: Option<Micros>,
    /// The stall that counts for most, and when it ended.
    worst: (Micros, Micros),
    woke_us: Micros,
    /// The stall that ended with this poll, or 0.
    ended_us: Micros,
}

impl Stalls {
    pub fn expect_poll(&mut self, due_us: Micros) {
        self.due_us = Some(due_us);
    }

    /// A poll that is later than `tolerated_us` ends a stall.
    pub fn note_poll(&mut self, now_us: Micros, tolerated_us: Micros) {
        let late_us = self.due_us.map_or(Micros::MAX, |due_us| now_us.saturating_sub(due_us));
        self.ended_us = 0;
        if late_us > tolerated_us {
            (self.woke_us, self.ended_us) = (now_us, late_us);
        }
        if self.due_us.is_some() && late_us.min(100_000) >= self.recent_us(now_us) {
            // One long pause says no more of the next than a short one does.
            self.worst = (late_us.min(100_000), now_us);
        }
    }

    pub fn recent_us(&self, now_us: Micros) -> Micros {
        self.worst.0 >> ((now_us - self.worst.1) / HALF_LIFE_US).min(63)
    }

    pub fn ended_us(&self) -> Micros {
        self.ended_us
    }

    /// When the last stall ended. Nobody else is to blame for a silence before then.
    pub fn woke_us(&self) -> Micros {
        self.woke_us
    }
}
