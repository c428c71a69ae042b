//! The times that rules 2 or 3 used before they set the clock back. Only the import writes them.
//!
//! The engine does not remember the keys that ran in them, so no key that was created in them ever runs. When the
//! clock reaches such times it skips them, and then eases until the wall clocks have caught up.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{Key, UnixMillis};

use super::KEY_LEAD_MS;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Spent {
    times: Vec<Range<UnixMillis>>,
    pub set_backs: u32,
}

impl Spent {
    #[inline(always)]
    pub fn contains(&self, key: Key) -> bool {
        self.times.iter().any(|times| times.contains(&key.created()))
    }

    /// The end of those that new keys are about to fall in.
    pub fn end_after(&self, now: UnixMillis) -> Option<UnixMillis> {
        self.times.iter().filter(|times| times.contains(&(now + KEY_LEAD_MS))).map(|times| times.end).max()
    }
}
