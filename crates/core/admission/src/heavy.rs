//! Tells heavy holders from light ones. Only heavy ones' messages are paced, so the light ones' together must never be
//! more than the executors run.
//!
//! In an overload they are those that are throttled. Before that nobody's share is known. They are then those
//! that send thousands a second, or more than their share of a modest capacity, which catches a crowd. On narrow links
//! they are all that are over their floors.

use tidewater_types::{Class, Micros};

use crate::forecast::Forecast;
use crate::{Offer, seconds};

/// Outside an overload, nobody is light beyond this rate in one class.
const LIGHT_PER_S: f64 = 5_000.0;
/// Links that have slowed the pace carry little more than this. So a floor then counts as at no higher capacity.
const SLOW_PACE_PER_S: f64 = 20_000.0;
/// A light holder may be this many messages ahead of its rate, or this much time.
const LEAD: f64 = 50.0;
const LEAD_S: f64 = 0.01;
/// The same for its floor, so that nothing within its promised share is heavy.
const FLOOR_LEAD_S: f64 = 0.15;
/// Until a crowd that begins together has been counted, each holder's floor seems far higher than it is. So a holder that was
/// idle is not credited with its floor's rate for this long. The lead has room for that.
const UNCOUNTED_US: Micros = 30_000;
const IDLE_US: Micros = 500_000;
/// How long a holder stays heavy after a throttle.
const THROTTLED_US: Micros = 100_000;
/// How long it is then light only within its floor. A full gateway reads a flood in bunches that are far apart,
/// and each begins with what the holder has saved up.
const SUSPECT_US: Micros = 1_000_000;

/// One holder in one class, at this worker.
#[derive(Default)]
pub struct Sending {
    /// In messages, since the rate that they are held against changes.
    ahead: f64,
    sent_us: Option<Micros>,
    /// When it began to send, after it was last idle.
    began_us: Micros,
    /// [`SUSPECT_US`] after its last throttle.
    suspect_until_us: Micros,
}

impl Sending {
    /// For a holder that has just sent so much with no row.
    pub fn after(cost: u8) -> Self {
        Self { ahead: cost.into(), ..Self::default() }
    }

    #[inline]
    pub fn note_throttle(&mut self, now_us: Micros) {
        self.suspect_until_us = now_us + SUSPECT_US;
    }

    #[inline]
    pub fn is_suspect(&self, now_us: Micros) -> bool {
        now_us < self.suspect_until_us
    }

    /// Counts a message that has passed, and says whether it may wait behind others.
    #[inline]
    pub fn is_heavy(
        &mut self,
        now_us: Micros,
        offer: &Offer,
        weight: u32,
        forecast: &Forecast,
        is_limiting: bool,
    ) -> bool {
        let outlook = &forecast.classes[offer.class as usize];
        let [modest_per_s, floor_per_s] =
            [outlook.modest_per_s, outlook.floor_per_s].map(|it| it * f64::from(weight));
        let floor_per_s = match forecast.is_pace_slow {
            true => floor_per_s * (SLOW_PACE_PER_S / f64::from(forecast.capacity_per_s())).min(1.0),
            false => floor_per_s,
        };
        let light_per_s = match self.suspect_until_us.saturating_sub(now_us) {
            _ if offer.class == Class::Exit => return false,
            _ if !is_limiting && forecast.are_links_narrow => 0.0,
            _ if !is_limiting => modest_per_s.min(LIGHT_PER_S),
            left_us if left_us > SUSPECT_US - THROTTLED_US => return true,
            1.. => 0.0,
            0 if forecast.are_links_narrow => 0.0,
            // Seals pass heavy lanes in an overload, which must not hold up a class that keeps to its guarantee.
            0 if outlook.is_overloaded && forecast.is_untried() => modest_per_s,
            // A flood passes for a while after the first figure. It must not then go round its own batches that wait here.
            0 if outlook.is_overloaded && forecast.is_holding => modest_per_s,
            // A crowd's first large messages all pass before any of them has been throttled.
            0 if outlook.is_overloaded => {
                return f64::from(offer.cost) > LEAD.max(FLOOR_LEAD_S * modest_per_s.max(floor_per_s));
            }
            0 => return false,
        };
        let rate_per_s = light_per_s.max(floor_per_s);
        let lead = LEAD.max(LEAD_S * rate_per_s).max(FLOOR_LEAD_S * floor_per_s);
        // A backlog was not sent as fast as it comes.
        let sent_us = now_us.saturating_sub(offer.waited_us.into()).max(self.sent_us.unwrap_or(0));
        let last_us = self.sent_us.replace(sent_us);
        let is_uncounted = sent_us < self.began_us + UNCOUNTED_US;
        if last_us.is_none_or(|last_us| sent_us > last_us + IDLE_US) {
            self.began_us = sent_us;
        }
        let credit = seconds(sent_us - last_us.unwrap_or(sent_us))
            * if is_uncounted { light_per_s } else { rate_per_s };
        let ahead = (self.ahead - credit).max(0.0) + f64::from(offer.cost);
        self.ahead = ahead.min(lead + LEAD_S * rate_per_s);
        ahead > lead
    }
}
