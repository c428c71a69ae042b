//! Which keys from the future are let in. See [`Action::may_be_early`](tidewater_types::Action::may_be_early).
//!
//! Every engine keeps such a key until its time, so a holder may send only so many.

use std::collections::BTreeMap;

use tidewater_types::key::KEY_FUTURE_MS;
use tidewater_types::{Entry, HolderId, UnixMillis};

use crate::limits::{EARLY_TIME_COST, MAX_EARLY_PER_HOLDER};

/// In place of [`EARLY_TIME_COST`], for a key that is overdue by the wall clock. That clock may be what is wrong.
const STALE_TIME_COST: u32 = 1024;

/// What each holder has used while the clock has been unconfirmed, and the time of its last key.
#[derive(Default)]
pub struct Early(BTreeMap<HolderId, (u32, UnixMillis)>);

impl Early {
    #[cold]
    pub fn admit(
        &mut self,
        holder: HolderId,
        Entry { key, action, .. }: &Entry,
        wall_ms: UnixMillis,
    ) -> bool {
        if !action.may_be_early() || key.created() > wall_ms + KEY_FUTURE_MS {
            return false;
        }
        let (used, last) = self.0.entry(holder).or_default();
        let is_new_time = std::mem::replace(last, key.created()) != key.created();
        // Fresh keys of all holders fall in the same tables. Older ones can be spread over the whole outage.
        let time_cost = if key.deadline() < wall_ms { STALE_TIME_COST } else { EARLY_TIME_COST };
        *used = used.saturating_add(if is_new_time { time_cost } else { 1 });
        *used <= MAX_EARLY_PER_HOLDER
    }

    pub fn forget(&mut self) {
        self.0.clear();
    }
}
