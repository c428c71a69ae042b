//! Refuses a flooding sender's copies at the gateway, for the few milliseconds that a worker allows.
//!
//! It decides nothing itself. The holder's deficit fills meanwhile, so no share is lost, and the worker
//! is told of every refused copy, so no demand is hidden.

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use tidewater_types::peer::{Shed, Throttle};
use tidewater_types::{Class, HolderId, Micros, SenderId, UnixMillis};

/// Beyond this many senders and classes, further floods are refused by their workers.
const MAX_BANS: usize = 4096;

/// One copy, as admission sees it.
#[derive(Clone, Copy)]
pub struct Offer {
    pub holder: HolderId,
    pub sender: SenderId,
    pub class: Class,
    /// When its key was made.
    pub created: UnixMillis,
}

struct Ban {
    /// The copy whose throttle began it.
    cause: Offer,
    rate_per_s: u32,
    until_us: Micros,
    unreported: u32,
}

/// One gateway's bans. Their order depends only on what was done, so a simulated run can be replayed.
#[derive(Default)]
pub struct Shedder {
    bans: HashMap<(SenderId, Class), Ban, FixedState>,
}

impl Shedder {
    /// Takes in a worker's throttle of a copy that was passed on at `sent_us`. The ban counts from then,
    /// so a throttle that comes late refuses nothing that the worker might have admitted by its floor.
    pub fn throttled(&mut self, sent_us: Micros, offer: Offer, throttle: Throttle) {
        if throttle.ban_us > 0 && self.bans.len() < MAX_BANS {
            self.bans.entry((offer.sender, offer.class)).or_insert(Ban {
                cause: offer,
                rate_per_s: throttle.rate_per_s,
                until_us: sent_us + Micros::from(throttle.ban_us),
                unreported: 0,
            });
        }
    }

    /// Refuses a copy if its sender is banned from its class. A key that is older than the ban may be a
    /// retry of one that ran, which uses no share, so it goes to the worker.
    #[inline]
    pub fn judge(&mut self, now_us: Micros, offer: Offer) -> Result<(), Throttle> {
        match self.bans.get_mut(&(offer.sender, offer.class)) {
            Some(ban) if now_us < ban.until_us && offer.created >= ban.cause.created => {
                ban.unreported += 1;
                let retry_after_ms = (ban.until_us - now_us).div_ceil(1000) as u32;
                Err(Throttle { rate_per_s: ban.rate_per_s, retry_after_ms, ban_us: 0 })
            }
            _ => Ok(()),
        }
    }

    /// Hands over what was refused since the last call, and lifts the bans that have run out.
    pub fn report(&mut self, now_us: Micros, mut shed: impl FnMut(Shed)) {
        self.bans.retain(|_, ban| {
            let Offer { holder, sender, class, .. } = ban.cause;
            if ban.unreported > 0 {
                shed(Shed { holder, sender, class, copies: std::mem::take(&mut ban.unreported) });
            }
            now_us < ban.until_us
        });
    }
}
