//! Holders whom the operator holds to a rate of orders, however idle the venue is.
//!
//! As with a share, no key starves another. One that has had less than its part of the rate passes even if its holder is over
//! that, and the busier keys make up for it. The owner's part is half. Agents split the rest evenly.

use std::collections::BTreeMap;

use tidewater_policy::bucket::Bucket;
use tidewater_shares::overdraft;
use tidewater_types::peer::Throttle;
use tidewater_types::{Class, HolderId, Micros, SenderId};

use crate::Offer;

/// How much of its rate a holder or a key can save up.
const BURST_US: Micros = 100_000;
const NEVER_RETRY_MS: u32 = 1_000;
/// A key that owes nothing is forgotten after a silence of one or two of these.
const IDLE_US: Micros = 1_000_000;

#[derive(Default)]
struct KeyUse {
    /// Each cost counts once for each part into which the rate is split.
    used: Bucket,
    seen_us: Micros,
    /// A copy has been refused since the last that passed.
    is_flooding: bool,
}

#[derive(Default)]
struct Limit {
    per_second: u32,
    /// What any replica admitted.
    used: Bucket,
    /// The costliest message since the holder last kept to its rate.
    largest: u32,
    keys: BTreeMap<SenderId, KeyUse>,
    pruned_us: Micros,
}

impl Limit {
    fn key(&mut self, now_us: Micros, sender: SenderId) -> &mut KeyUse {
        if now_us >= self.pruned_us + IDLE_US {
            self.pruned_us = now_us;
            self.keys.retain(|_, key| now_us < key.seen_us + IDLE_US || key.used.ahead_us(now_us) > 0);
        }
        let key = self.keys.entry(sender).or_default();
        key.seen_us = now_us;
        key
    }

    fn wait_us(&mut self, now_us: Micros, &Offer { holder, sender, cost, .. }: &Offer) -> Micros {
        let &mut KeyUse { used, is_flooding, .. } = self.key(now_us, sender);
        let ahead = overdraft(self.largest.into(), cost.into(), !is_flooding) as u64;
        // A quiet key has some room to spare, since each worker hears late of what the others passed.
        let spare_us = if is_flooding { BURST_US / 10 } else { BURST_US };
        let overdraft_us = match sender.0 == holder.0 {
            true => Micros::MAX,
            false => spare_us + 1_000_000 * ahead / u64::from(self.per_second.max(1)),
        };
        let [holders_us, own_us] = [self.used, used].map(|it| it.ahead_us(now_us + BURST_US));
        let wait_us = own_us.clamp(holders_us.saturating_sub(overdraft_us), holders_us);
        self.key(now_us, sender).is_flooding = wait_us > 0;
        wait_us
    }

    fn charge_key(&mut self, now_us: Micros, owner: SenderId, sender: SenderId, cost: u32) {
        if self.used.ahead_us(now_us + BURST_US) == 0 {
            // What it had beyond its part was left over by the others.
            self.key(now_us, sender).used.forgive_after(now_us + BURST_US);
            self.largest = 0;
        }
        self.largest = self.largest.max(cost);
        let (keys, per_second) = (self.keys.len() as u64, self.per_second.into());
        let parts = match self.keys.contains_key(&owner) {
            _ if sender == owner => 2,
            true => 2 * (keys - 1),
            false => keys.max(2),
        };
        self.key(now_us, sender).used.fill(now_us, parts * u64::from(cost), per_second);
    }
}

#[derive(Default)]
pub struct Restrictions(BTreeMap<HolderId, Limit>);

fn is_limited(class: Class) -> bool {
    matches!(class, Class::Make | Class::Take)
}

impl Restrictions {
    pub fn set(&mut self, limits: &[(HolderId, u32)]) {
        let limit = |&(holder, per_second): &(HolderId, u32)| {
            let unchanged = self.0.remove(&holder).filter(|old| old.per_second == per_second);
            (holder, unchanged.unwrap_or_else(|| Limit { per_second, ..Limit::default() }))
        };
        self.0 = limits.iter().map(limit).collect();
    }

    pub fn rate_per_s(&self, holder: HolderId, class: Class) -> Option<u32> {
        self.0.get(&holder).filter(|_| is_limited(class)).map(|limit| limit.per_second)
    }

    /// Refuses a copy, or says whether it is to be [charged](Self::charge) if it passes.
    #[inline]
    pub fn check(&mut self, now_us: Micros, offer: &Offer) -> Result<bool, Throttle> {
        let applies = is_limited(offer.class) && !offer.is_pull;
        let Some(limit) = applies.then(|| self.0.get_mut(&offer.holder)).flatten() else { return Ok(false) };
        let retry_after_ms = match (limit.per_second, limit.wait_us(now_us, offer)) {
            (0, _) => NEVER_RETRY_MS,
            (_, 0) => return Ok(true),
            (_, wait_us) => wait_us.div_ceil(1_000) as u32,
        };
        Err(Throttle { rate_per_s: limit.per_second, retry_after_ms, ration_per_s: 0 })
    }

    /// Counts what was passed, here or at another replica.
    pub fn charge(&mut self, now_us: Micros, holder: HolderId, sender: Option<SenderId>, cost: u32) {
        if let Some(limit) = self.0.get_mut(&holder) {
            sender.inspect(|&sender| limit.charge_key(now_us, SenderId(holder.0), sender, cost));
            limit.used.fill(now_us, cost.into(), limit.per_second.into());
        }
    }
}
