//! Refuses a flooding sender's copies at the gateway, for the few milliseconds that a worker allows.
//!
//! It decides nothing itself. The holder's deficit fills meanwhile, so no share is lost, and the worker
//! is told of every refused copy, so no demand is hidden.
//!
//! The throttles of a worker that is full come back after their bans have ended, and refusing the flood
//! itself would keep it full. It asks for a *ration* instead, which lasts longer and lets the share through.

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use tidewater_types::peer::{Shed, Throttle};
use tidewater_types::{Class, HolderId, Micros, SenderId, UnixMillis};

/// Beyond this many senders and classes, further floods are refused by their workers.
const MAX_BANS: usize = 4096;
/// A ration lasts this long after the last throttle that asked for it.
const RATION_US: Micros = 300_000;
/// It lets this many shares through, so that a rising share is used and throttles go on renewing it.
const RATION_SHARES: f64 = 1.25;
/// What a rationed sender can save up, as much as its deficit can.
const RATION_SAVED_US: Micros = 150_000;
/// A ration's refusals are reported this often.
const RATION_REPORT_US: Micros = 5_000;

/// One copy, as admission sees it.
#[derive(Clone, Copy)]
pub struct Offer {
    pub holder: HolderId,
    pub sender: SenderId,
    pub class: Class,
    pub cost: u32,
    /// When its key was made.
    pub created: UnixMillis,
}

struct Ban {
    /// The copy whose throttle began it.
    cause: Offer,
    rate_per_s: u32,
    until_us: Micros,
    unreported: u32,
    ration: Option<Ration>,
}

struct Ration {
    /// The time up to which the copies that passed have used it.
    used_us: Micros,
    report_us: Micros,
}

impl Ban {
    /// When the next copy may pass.
    #[inline]
    fn opens_us(&mut self, now_us: Micros, cost: u32) -> Micros {
        let Some(Ration { used_us, .. }) = &mut self.ration else { return self.until_us };
        let opens_us = self.until_us.min(*used_us);
        if opens_us <= now_us {
            let each_us = 1e6 * f64::from(cost) / (RATION_SHARES * f64::from(self.rate_per_s.max(1)));
            *used_us = opens_us.max(now_us.saturating_sub(RATION_SAVED_US)) + each_us as Micros;
        }
        opens_us
    }
}

/// One gateway's bans. Their order depends only on what was done, so a simulated run can be replayed.
#[derive(Default)]
pub struct Shedder {
    bans: HashMap<(SenderId, Class), Ban, FixedState>,
    reported_us: Micros,
}

impl Shedder {
    /// Takes in a worker's throttle of a copy that was passed on at `sent_us`. The ban counts from then,
    /// so a throttle that comes late refuses nothing that the worker might have admitted by its floor.
    pub fn throttled(&mut self, sent_us: Micros, offer: Offer, throttle: Throttle) {
        if throttle.ban_us > 0 && self.bans.len() < MAX_BANS {
            let ban = self.bans.entry((offer.sender, offer.class)).or_insert(Ban {
                cause: offer,
                rate_per_s: throttle.rate_per_s,
                until_us: sent_us + Micros::from(throttle.ban_us),
                unreported: 0,
                ration: None,
            });
            if throttle.rationed {
                ban.ration.get_or_insert(Ration { used_us: ban.until_us, report_us: 0 });
                // It refuses nothing within the share, so it can count from now, however late it has come.
                (ban.rate_per_s, ban.until_us) =
                    (throttle.rate_per_s, self.reported_us.max(sent_us) + RATION_US);
            }
        }
    }

    /// Refuses a copy if its sender is banned from its class. A key that is older than the ban may be a
    /// retry of one that ran, which uses no share, so it goes to the worker.
    #[inline]
    pub fn judge(&mut self, now_us: Micros, offer: Offer) -> Result<(), Throttle> {
        let ban = self.bans.get_mut(&(offer.sender, offer.class));
        let Some(ban) = ban.filter(|ban| offer.created >= ban.cause.created) else { return Ok(()) };
        match ban.opens_us(now_us, offer.cost).saturating_sub(now_us) {
            0 => Ok(()),
            wait_us => {
                ban.unreported += offer.cost;
                let retry_after_ms = wait_us.div_ceil(1000) as u32;
                Err(Throttle { rate_per_s: ban.rate_per_s, retry_after_ms, ban_us: 0, rationed: false })
            }
        }
    }

    /// Hands over what was refused since the last call, and lifts the bans that have run out.
    pub fn report(&mut self, now_us: Micros, mut shed: impl FnMut(Shed)) {
        self.reported_us = now_us;
        self.bans.retain(|_, ban| {
            let Offer { holder, sender, class, .. } = ban.cause;
            let lasts = now_us < ban.until_us;
            let waits = lasts && ban.ration.as_ref().is_some_and(|ration| now_us < ration.report_us);
            if ban.unreported > 0 && !waits {
                ban.ration.iter_mut().for_each(|ration| ration.report_us = now_us + RATION_REPORT_US);
                shed(Shed { holder, sender, class, copies: std::mem::take(&mut ban.unreported) });
            }
            lasts
        });
    }
}
