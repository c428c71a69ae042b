//! Tells heavy holders from light ones. In an overload they are those that this worker throttles. Otherwise nobody's
//! share is known, and they are those that send it thousands a second.

use tidewater_types::bucket::Bucket;
use tidewater_types::{Class, HolderId, Micros};

use crate::table::Table;

/// In each class a holder is light up to this rate, and this far ahead of it.
const LIGHT_PER_S: u64 = 5_000;
const LEAD_US: Micros = 10_000;
/// The same for its floor, so that nothing within its promised share is heavy.
const FLOOR_LEAD_US: Micros = 150_000;
/// How long a holder stays heavy after a throttle.
const THROTTLED_US: Micros = 100_000;

#[derive(Default)]
struct Sending {
    sent: Bucket,
    throttled_until_us: Micros,
}

pub struct Heavy {
    shards: u32,
    holders: Table<[Sending; 4]>,
}

impl Heavy {
    pub fn new(shards: u8) -> Self {
        Self { shards: shards.into(), holders: Table::default() }
    }

    /// Counts an admitted message, and says whether its holder is sending thousands a second.
    #[inline]
    pub fn is_fast(
        &mut self,
        now_us: Micros,
        holder: HolderId,
        class: Class,
        cost: u32,
        floor_per_s: u64,
    ) -> bool {
        let rate_per_s = LIGHT_PER_S.max(floor_per_s);
        let lead_us = LEAD_US.max(FLOOR_LEAD_US * floor_per_s / rate_per_s);
        let sent = &mut self.sending(holder, class).sent;
        sent.fill(now_us, cost.into(), rate_per_s);
        sent.forgive_after(now_us + lead_us + LEAD_US);
        sent.ahead_us(now_us) > lead_us
    }

    #[inline]
    pub fn is_throttled(&mut self, now_us: Micros, holder: HolderId, class: Class) -> bool {
        now_us < self.sending(holder, class).throttled_until_us
    }

    #[inline]
    pub fn note_throttle(&mut self, now_us: Micros, holder: HolderId, class: Class) {
        self.sending(holder, class).throttled_until_us = now_us + THROTTLED_US;
    }

    #[inline]
    fn sending(&mut self, holder: HolderId, class: Class) -> &mut Sending {
        &mut self.holders.entry((holder.0 / self.shards) as usize)[class as usize]
    }
}
