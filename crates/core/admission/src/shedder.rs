//! Refuses most of a flooding sender's copies at the gateway, so that refusing them does not keep a worker full.
//!
//! It decides nothing itself. A worker's throttle names a *ration*, which lets a little more than the share through.
//! The worker is told of every refused copy, so no demand is hidden.
//!
//! A refused mass quote goes on as a pull, which is as long. So pulls have a ration too, once a worker has throttled one.

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use tidewater_policy::bucket::Bucket;
use tidewater_types::peer::{Ration, Shed, Throttle};
use tidewater_types::{Class, Key, Micros, SenderId, UnixMillis};

use crate::{LEAST_RETRY_US, Offer};

/// Beyond this many senders and classes, further floods are refused by their workers.
const MAX_RATIONS: usize = 4096;
/// A ration lasts this long after the worker last named it.
const RATION_US: Micros = 300_000;
/// What a rationed sender can save up.
const SAVED_US: Micros = 150_000;
/// What a sender owes for a large message lapses after this long. A second after it, the sender may be within its floor.
const OWED_US: Micros = 800_000;
/// A ration's refusals are reported this often.
const REPORT_US: Micros = 5_000;

struct Flood {
    /// The copy whose throttle began it, and the newest throttle.
    cause: Offer,
    terms: Throttle,
    /// The greatest key that has been offered or throttled since, or that was made before.
    newest: Key,
    until_us: Micros,
    /// How long the last copy had lain unread. The next two go by when copies came, and not by when they were read.
    waited_us: u32,
    passed: Bucket,
    /// When a copy last passed, or the ration began.
    passed_us: Micros,
    unreported: u32,
    pulls: Pulls,
}

#[derive(Default)]
struct Pulls {
    per_s: u32,
    until_us: Micros,
    passed: Bucket,
}

impl Flood {
    /// What it owes is paid at the new ration, if that is greater. One large message at a ration that was briefly small
    /// would otherwise shut it out for seconds.
    fn set_terms(&mut self, now_us: Micros, terms: Throttle) {
        let came_us = now_us.saturating_sub(self.waited_us.into());
        let owed = self.passed.ahead_us(came_us + SAVED_US).saturating_mul(self.terms.ration_per_s.into());
        self.passed.forgive_after(came_us + SAVED_US + owed.div_ceil(terms.ration_per_s.into()));
        (self.terms, self.until_us) = (terms, now_us + RATION_US);
    }
}

/// One gateway's rations. Their order depends only on what was done, so a simulated run can be replayed.
#[derive(Default)]
pub struct Shedder {
    rations: HashMap<(SenderId, Class), Flood, FixedState>,
    report_us: Micros,
}

impl Shedder {
    /// Takes in a worker's or the engine's throttle. A ration refuses nothing within the share, so it holds however late it comes.
    pub fn throttled(
        &mut self,
        now_us: Micros,
        cause: Offer,
        (key, arrived): (Key, UnixMillis),
        terms: Throttle,
    ) {
        let came_us = now_us.saturating_sub(cause.waited_us.into());
        // Large messages pass seldom, and one that came just too early must not cost its sender a whole turn.
        if cause.cost > 1
            && let Some(ration) = self.rations.get_mut(&(cause.sender, cause.class))
        {
            let wait_us = (1_000 * Micros::from(terms.retry_after_ms)).max(LEAST_RETRY_US);
            ration.passed.forgive_after(came_us + SAVED_US + wait_us);
        }
        if terms.ration_per_s > 0 && cause.is_pull {
            let Some(Flood { pulls, .. }) = self.rations.get_mut(&(cause.sender, cause.class)) else {
                return;
            };
            if now_us >= pulls.until_us {
                pulls.passed.fill(now_us + RATION_US, 0, 1);
            }
            // A quarter more passes, so that the worker still decides.
            (pulls.per_s, pulls.until_us) =
                (terms.ration_per_s.saturating_add(terms.ration_per_s.div_ceil(4)), now_us + RATION_US);
        } else if terms.ration_per_s > 0 && self.rations.len() < MAX_RATIONS {
            // The throttle shows that it has nothing saved.
            let mut passed = Bucket::default();
            passed.fill(came_us + SAVED_US, 1, terms.ration_per_s.into());
            let (newest, waited_us) = (Key::new(arrived, 0), cause.waited_us);
            let new = Flood {
                cause,
                terms,
                newest,
                until_us: 0,
                waited_us,
                passed,
                passed_us: came_us,
                unreported: 0,
                pulls: Pulls::default(),
            };
            let ration = self.rations.entry((cause.sender, cause.class)).or_insert(new);
            ration.set_terms(now_us, terms);
            ration.newest = ration.newest.max(key);
        }
    }

    /// Takes in a worker's answer to a [report](Self::report), so that a ration follows the share.
    pub fn renew(&mut self, now_us: Micros, Ration { sender, class, share_per_s, per_s }: Ration) {
        if let Some(ration) = self.rations.get_mut(&(sender, class)) {
            ration.until_us = now_us;
            if per_s > 0 {
                ration.set_terms(
                    now_us,
                    Throttle { rate_per_s: share_per_s, ration_per_s: per_s, ..ration.terms },
                );
            }
        }
    }

    /// Refuses a copy beyond its sender's ration. Keys rise, so one that does not may be a retry of one that ran, here or
    /// elsewhere. That uses no share, and goes to the worker. So does a pull.
    #[inline]
    pub fn judge(&mut self, now_us: Micros, offer: Offer, key: Key) -> Result<(), Throttle> {
        let ration = self.rations.get_mut(&(offer.sender, offer.class));
        let Some(ration) = ration.filter(|it| now_us < it.until_us && key > it.newest && !offer.is_pull)
        else {
            return Ok(());
        };
        (ration.newest, ration.waited_us) = (key, offer.waited_us);
        let came_us = now_us.saturating_sub(offer.waited_us.into());
        if came_us >= ration.passed_us + OWED_US {
            ration.passed.forgive_after(came_us);
        }
        match ration.passed.ahead_us(came_us + SAVED_US).min(ration.until_us - now_us) {
            0 => {
                ration.passed.fill(came_us, offer.cost.into(), ration.terms.ration_per_s.into());
                ration.passed_us = came_us;
                Ok(())
            }
            wait_us => {
                ration.unreported += offer.cost;
                Err(Throttle { retry_after_ms: wait_us.div_ceil(1000) as u32, ..ration.terms })
            }
        }
    }

    /// Whether a mass quote that has just been [refused](Self::judge) may go on as a pull.
    #[inline]
    pub fn passes_pull(&mut self, now_us: Micros, sender: SenderId) -> bool {
        let flood = self.rations.get_mut(&(sender, Class::Make));
        let Some(pulls) = flood.map(|it| &mut it.pulls).filter(|it| now_us < it.until_us) else {
            return true;
        };
        let passes = pulls.passed.ahead_us(now_us + RATION_US) == 0;
        pulls.passed.fill(now_us, passes.into(), pulls.per_s.into());
        passes
    }

    /// Hands over what has been refused, every few milliseconds, and ends the rations that have run out.
    pub fn report(&mut self, now_us: Micros, mut shed: impl FnMut(Shed)) {
        if now_us < self.report_us {
            return;
        }
        self.report_us = now_us + REPORT_US;
        self.rations.retain(|_, ration| {
            let Offer { holder, sender, class, .. } = ration.cause;
            if ration.unreported > 0 {
                shed(Shed { holder, sender, class, copies: std::mem::take(&mut ration.unreported) });
            }
            now_us < ration.until_us
        });
    }
}
