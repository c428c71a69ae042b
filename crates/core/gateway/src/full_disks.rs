//! While the venue's disks are nearly full the engine rejects every order, but only once it has taken up room in the archive.
//! So each holder gets a few through, whose outcomes say why and show when that ends. The rest are refused here.

use tidewater_policy::bucket::Bucket;
use tidewater_types::{HolderId, Micros};

use crate::Map;

/// How long one such outcome is taken to hold.
const HOLDS_US: Micros = 750_000;
const ORDERS_PER_S: u64 = 5;

#[derive(Default)]
pub struct FullDisks {
    until_us: Micros,
    passed: Map<HolderId, Bucket>,
}

impl FullDisks {
    /// The engine has just rejected a message for that cause.
    pub fn note_rejection(&mut self, now_us: Micros) {
        self.until_us = now_us + HOLDS_US;
    }

    #[inline]
    pub fn hold(&self, now_us: Micros) -> bool {
        now_us < self.until_us
    }

    /// Whether to refuse, while they [hold](Self::hold), a message that is neither a cancel nor an exit.
    pub fn bar(&mut self, now_us: Micros, holder: HolderId) -> bool {
        let passed = self.passed.entry(holder).or_default();
        let is_barred = passed.ahead_us(now_us) >= 1_000_000;
        if !is_barred {
            passed.fill(now_us, 1, ORDERS_PER_S);
        }
        is_barred
    }
}
