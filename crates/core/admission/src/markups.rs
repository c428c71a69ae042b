//! What each holder's messages have lately cost, for each unit of their list price.
//!
//! A cost is known only once the message has run. Until then a holder is paced as if its messages cost what its
//! last ones did, or it could spend many shares in the time that the first bill takes.

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use tidewater_types::{Class, HolderId, Micros};

/// A second after its last costly message, a holder may be within its promised share again.
const MEMORY_US: Micros = 900_000;

#[derive(Default)]
struct Recent {
    /// The cost beyond the list price, and the list price of all that was admitted since the first of it.
    extra: f64,
    listed: f64,
    /// The list price of those that cost more. They may have been admitted before.
    billed: f64,
    billed_us: Micros,
}

/// Only holders with a recent bill are in it.
#[derive(Default)]
pub struct Markups {
    recent: HashMap<(HolderId, Class), Recent, FixedState>,
    aged_us: Micros,
}

impl Markups {
    pub fn note_bill(&mut self, now_us: Micros, holder: HolderId, class: Class, listed: u32, extra: u32) {
        let recent = self.recent.entry((holder, class)).or_default();
        recent.billed_us = now_us;
        recent.extra += f64::from(extra);
        recent.billed += f64::from(listed);
    }

    /// Counts what any replica admitted, and returns the markup. It is at least 1.
    #[inline]
    pub fn note_admitted(&mut self, holder: HolderId, class: Class, listed: u32) -> f64 {
        self.recent.get_mut(&(holder, class)).map_or(1.0, |recent| {
            recent.listed += f64::from(listed);
            recent.markup()
        })
    }

    #[inline]
    pub fn of(&self, holder: HolderId, class: Class) -> f64 {
        self.recent.get(&(holder, class)).map_or(1.0, Recent::markup)
    }

    /// Ten times in its memory, forgets the holders with no bill in it, and gives the past less weight.
    pub fn age(&mut self, now_us: Micros) {
        if now_us >= self.aged_us + MEMORY_US / 10 {
            self.aged_us = now_us;
            self.recent.retain(|_, recent| {
                [&mut recent.extra, &mut recent.listed, &mut recent.billed]
                    .into_iter()
                    .for_each(|it| *it *= 0.9);
                now_us < recent.billed_us + MEMORY_US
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
