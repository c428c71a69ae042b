//! Says whether a check of authority still holds, so that most orders need none.
//!
//! On a large venue some grant ends all the time. So that outdates only the checks on a small part of the accounts.

use tidewater_types::AccountId;

use crate::limits::sized;

/// Few enough to stay in the cache.
const PARTS: usize = sized(512, 4);

pub struct Versions {
    newest: u64,
    /// For each part of the accounts, the oldest that holds.
    oldest: Box<[u64; PARTS]>,
}

impl Default for Versions {
    fn default() -> Self {
        Self { newest: 1, oldest: Box::new([1; PARTS]) }
    }
}

impl Versions {
    /// That of a check which is made now. Never 0.
    #[inline]
    pub fn newest(&self) -> u64 {
        self.newest
    }

    #[inline(always)]
    pub fn oldest_that_holds(&self, account: AccountId) -> u64 {
        self.oldest[account.0 as usize % PARTS]
    }

    pub fn outdate(&mut self, account: AccountId) {
        self.newest += 1;
        self.oldest[account.0 as usize % PARTS] = self.newest;
    }

    pub fn outdate_all(&mut self) {
        self.newest += 1;
        self.oldest.fill(self.newest);
    }
}
