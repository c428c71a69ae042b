//! Holders whom the operator holds to a rate of orders, however idle the venue is.

use std::collections::BTreeMap;

use tidewater_policy::bucket::Bucket;
use tidewater_types::peer::Throttle;
use tidewater_types::{Class, HolderId, Micros};

/// How much of its rate a holder can save up.
const BURST_US: Micros = 100_000;
const NEVER_RETRY_MS: u32 = 1_000;

struct Limit {
    per_second: u32,
    /// What any replica admitted.
    used: Bucket,
}

#[derive(Default)]
pub struct Restrictions(BTreeMap<HolderId, Limit>);

fn is_limited(class: Class) -> bool {
    matches!(class, Class::Make | Class::Take)
}

impl Restrictions {
    pub fn set(&mut self, limits: &[(HolderId, u32)]) {
        let limit = |&(holder, per_second): &(HolderId, u32)| {
            let unchanged = self.0.get(&holder).filter(|old| old.per_second == per_second);
            (holder, Limit { per_second, used: unchanged.map(|old| old.used).unwrap_or_default() })
        };
        self.0 = limits.iter().map(limit).collect();
    }

    pub fn rate_per_s(&self, holder: HolderId, class: Class) -> Option<u32> {
        self.0.get(&holder).filter(|_| is_limited(class)).map(|limit| limit.per_second)
    }

    #[inline]
    pub fn check(&self, now_us: Micros, holder: HolderId, class: Class) -> Result<(), Throttle> {
        let Some(limit) = is_limited(class).then(|| self.0.get(&holder)).flatten() else { return Ok(()) };
        let wait_us = limit.used.ahead_us(now_us + BURST_US);
        let retry_after_ms = match limit.per_second {
            0 => NEVER_RETRY_MS,
            _ if wait_us > 0 => wait_us.div_ceil(1_000) as u32,
            _ => return Ok(()),
        };
        Err(Throttle { rate_per_s: limit.per_second, retry_after_ms, ration_per_s: 0 })
    }

    /// Counts what was passed, here or at another replica, and says whether the holder is restricted in that class.
    #[inline]
    pub fn charge(&mut self, now_us: Micros, holder: HolderId, class: Class, cost: u32) -> bool {
        let limit = is_limited(class).then(|| self.0.get_mut(&holder)).flatten();
        limit.map(|limit| limit.used.fill(now_us, cost.into(), limit.per_second.into())).is_some()
    }
}
