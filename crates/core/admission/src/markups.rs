//! What each holder's messages have lately cost, for each unit of their list price.
//!
//! A cost is known only once the message has run. Until then a busy holder *prepays* what its last ones cost, or
//! it could spend many shares in the time that a bill takes, and would then be refused for as many. A holder that is refused while it
//! pays off a debt gets no bills, and has not changed for that.

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use tidewater_types::peer::Bill;
use tidewater_types::{Class, HolderId, Micros};

use crate::gossip::Used;

/// A second after its last costly message, a holder may be within its promised share again.
const MEMORY_US: Micros = 900_000;
/// Bills that go on for this long, with nothing more admitted, are for takes that wait their turn. Those of them that
/// have had no bill are not cheap: they have not run, and most never will.
const QUEUE_US: Micros = 300_000;

#[derive(Default)]
struct Recent {
    /// The cost beyond the list price, and the list price of all that was admitted since the first of it.
    extra: f64,
    listed: f64,
    /// The list price of those that cost more. They may have been admitted before.
    billed: f64,
    billed_us: Micros,
    /// Its first bill since it was last admitted anything.
    first_billed_us: Micros,
    /// What it has been charged for bills that have not come.
    prepaid: u32,
    /// Its last bill, or the last time since then that it had had nothing but refusals.
    confirmed_us: Micros,
    /// Since its last bill.
    was_admitted: bool,
    /// Since it was last aged.
    was_refused: bool,
}

/// Only holders with a recent bill are in it, and those that have been refused ever since.
#[derive(Default)]
pub struct Markups {
    recent: HashMap<(HolderId, Class), Recent, FixedState>,
    aged_us: Micros,
}

impl Markups {
    /// Returns the part of it that was not prepaid.
    pub fn note_bill(&mut self, now_us: Micros, Bill { holder, class, listed, extra, .. }: Bill) -> u32 {
        let recent = self.recent.entry((holder, class)).or_default();
        if recent.was_admitted || recent.billed_us == 0 {
            recent.first_billed_us = now_us;
        } else if now_us > recent.first_billed_us + QUEUE_US {
            recent.listed = recent.listed.min(recent.billed);
        }
        (recent.billed_us, recent.confirmed_us, recent.was_admitted) = (now_us, now_us, false);
        recent.extra += f64::from(extra);
        recent.billed += f64::from(listed);
        let foreseen = recent.prepaid.min(extra);
        recent.prepaid -= foreseen;
        extra - foreseen
    }

    #[inline]
    pub fn note_prepaid(&mut self, holder: HolderId, class: Class, prepaid: u32) {
        if prepaid > 0
            && let Some(recent) = self.recent.get_mut(&(holder, class))
        {
            recent.prepaid = recent.prepaid.saturating_add(prepaid);
        }
    }

    /// Counts what any replica judged, and returns the markup. It is at least 1.
    #[inline]
    pub fn note(&mut self, used: &Used) -> f64 {
        self.recent.get_mut(&(used.holder, used.class)).map_or(1.0, |recent| {
            recent.listed += f64::from(used.admitted);
            recent.was_admitted |= used.admitted > 0;
            recent.was_refused |= used.admitted < used.offered;
            recent.markup()
        })
    }

    #[inline]
    pub fn of(&self, holder: HolderId, class: Class) -> f64 {
        self.recent.get(&(holder, class)).map_or(1.0, Recent::markup)
    }

    /// Ten times in its memory, forgets the holders with no bill in it, and gives the past less weight. What
    /// those have prepaid goes to `refund`.
    pub fn age(&mut self, now_us: Micros, mut refund: impl FnMut(HolderId, Class, u32)) {
        if now_us >= self.aged_us + MEMORY_US / 10 {
            self.aged_us = now_us;
            self.recent.retain(|&(holder, class), recent| {
                if std::mem::take(&mut recent.was_refused) && !recent.was_admitted {
                    recent.confirmed_us = now_us;
                } else {
                    [&mut recent.extra, &mut recent.listed, &mut recent.billed]
                        .into_iter()
                        .for_each(|it| *it *= 0.9);
                }
                let is_kept = now_us < recent.confirmed_us + MEMORY_US;
                if !is_kept && recent.prepaid > 0 {
                    refund(holder, class, recent.prepaid);
                }
                is_kept
            });
        }
    }
}

impl Recent {
    #[inline]
    fn markup(&self) -> f64 {
        1.0 + self.extra / self.listed.max(self.billed)
    }
}
