//! Which retries enter a batch although their key is in one already.
//!
//! A retry that is turned away depends on its original. If the engine then refuses that, the retry needs a second commit,
//! and on slow links is late. So the retries of a holder that the engine has lately refused are attempts of their own.
//! Only the engine judges them, and it charges for a key once. Since they use no share, their bytes are bounded.

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use tidewater_policy::bucket::Bucket;
use tidewater_types::key::KEY_LIFETIME_MS;
use tidewater_types::{HolderId, Micros};

const BYTES_PER_S: u64 = 1 << 18;
const HOLDERS_BYTES_PER_S: u64 = BYTES_PER_S / 32;
const SAVED_US: Micros = 500_000;
const REMEMBERED_US: Micros = 1_000 * KEY_LIFETIME_MS;

#[derive(Default)]
pub struct SecondAttempts {
    /// Until when each holder's last refusal counts, and what it has used.
    holders: HashMap<HolderId, (Micros, Bucket), FixedState>,
    all: Bucket,
    forget_at_us: Micros,
}

impl SecondAttempts {
    pub fn note_refused(&mut self, now_us: Micros, holder: HolderId) {
        if now_us >= self.forget_at_us {
            self.forget_at_us = now_us + REMEMBERED_US;
            self.holders.retain(|_, &mut (until_us, _)| now_us < until_us);
        }
        self.holders.entry(holder).or_default().0 = now_us + REMEMBERED_US;
    }

    pub fn allow(&mut self, now_us: Micros, holder: HolderId, bytes: u64) -> bool {
        let Some((until_us, own)) = self.holders.get_mut(&holder) else { return false };
        let is_allowed =
            now_us < *until_us && [*own, self.all].iter().all(|it| it.ahead_us(now_us + SAVED_US) == 0);
        if is_allowed {
            own.fill(now_us, bytes, HOLDERS_BYTES_PER_S);
            self.all.fill(now_us, bytes, BYTES_PER_S);
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_holders_flood_leaves_room_for_another_and_all_together_are_bounded() {
        let mut attempts = SecondAttempts::default();
        (0..100).for_each(|holder| attempts.note_refused(0, HolderId(holder)));
        let mut flood =
            |now_us, holder| (0..10_000).filter(|_| attempts.allow(now_us, HolderId(holder), 100)).count();
        assert_eq!([0, 1, 100].map(|holder| flood(0, holder)), [41, 41, 0]);
        assert_eq!((2..100).map(|holder| flood(0, holder)).sum::<usize>(), 1_311 - 82);
        assert_eq!(flood(REMEMBERED_US, 0), 0);
    }
}
