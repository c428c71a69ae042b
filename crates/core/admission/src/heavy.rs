//! Tells heavy holders from light ones. Only heavy ones' messages are paced, so the light ones' together must never be
//! more than the executors run.
//!
//! In an overload they are those that this worker throttles. Before that nobody's share is known. They are then those
//! that send thousands a second, or more than their share of a modest capacity, which catches a crowd.

use tidewater_types::{Class, HolderId, Micros};

use crate::seconds;
use crate::table::Table;

/// Outside an overload, nobody is light beyond this rate in one class.
pub const LIGHT_PER_S: f64 = 5_000.0;
/// A light holder may be this many messages ahead of its rate, or this much time.
const LEAD: f64 = 50.0;
const LEAD_S: f64 = 0.01;
/// The same for its floor, so that nothing within its promised share is heavy.
const FLOOR_LEAD_S: f64 = 0.15;
/// How long a holder stays heavy after a throttle.
const THROTTLED_US: Micros = 100_000;
/// How long it is then light only within its floor. A full gateway reads a flood in bunches that are far apart,
/// and each begins with what the holder has saved up.
const SUSPECT_US: Micros = 1_000_000;

/// When a holder was last throttled.
pub enum Recency {
    Now,
    Lately,
    Never,
}

#[derive(Default)]
struct Sending {
    /// In messages, since the rate that they are held against changes.
    ahead: f64,
    sent_us: Micros,
    throttled_us: Option<Micros>,
}

#[derive(Default)]
pub struct Heavy {
    holders: Table<[Sending; 4]>,
}

impl Heavy {
    /// Counts an admitted message, and says whether its holder is beyond both rates.
    #[inline]
    pub fn is_fast(
        &mut self,
        now_us: Micros,
        holder: HolderId,
        class: Class,
        cost: u32,
        light_per_s: f64,
        floor_per_s: f64,
    ) -> bool {
        let (sending, rate_per_s) = (self.sending(holder, class), light_per_s.max(floor_per_s));
        let lead = LEAD.max(LEAD_S * rate_per_s).max(FLOOR_LEAD_S * floor_per_s);
        let passed_s = seconds(now_us.saturating_sub(std::mem::replace(&mut sending.sent_us, now_us)));
        let ahead = (sending.ahead - passed_s * rate_per_s).max(0.0) + f64::from(cost);
        sending.ahead = ahead.min(lead + LEAD_S * rate_per_s);
        ahead > lead
    }

    #[inline]
    pub fn throttled(&mut self, now_us: Micros, holder: HolderId, class: Class) -> Recency {
        match self.sending(holder, class).throttled_us {
            Some(at_us) if now_us < at_us + THROTTLED_US => Recency::Now,
            Some(at_us) if now_us < at_us + SUSPECT_US => Recency::Lately,
            _ => Recency::Never,
        }
    }

    #[inline]
    pub fn note_throttle(&mut self, now_us: Micros, holder: HolderId, class: Class) {
        self.sending(holder, class).throttled_us = Some(now_us);
    }

    #[inline]
    fn sending(&mut self, holder: HolderId, class: Class) -> &mut Sending {
        &mut self.holders.entry(holder.0)[class as usize]
    }
}
