//! Lets a retry wait for news of its original, which may be on its way from another continent.
//!
//! The duplicate filter knows an entry only once its batch has arrived. A key that is neither new nor
//! old enough for that is a *suspect*. Suspects are only watched until one proves to be a duplicate.
//! From then on that holder's wait. Once several holders have sent duplicates, everyone's do, except those
//! of senders that have waited in vain.

use std::collections::VecDeque;

use foldhash::fast::FixedState;
use hashbrown::{HashMap, HashSet};
use tidewater_types::machine::Now;
use tidewater_types::peer::Submission;
use tidewater_types::venue::Layout;
use tidewater_types::{GatewayId, Height, HolderId, Micros, ReplicaId, SenderId};

/// A key that is younger than this is taken to be on its first copy.
const NEW_US: Micros = 10_000;
/// Where every replica is nearer than this, few retries can outrun their originals.
const FAR_US: Micros = 20_000;
/// How long suspects go on waiting after the last duplicate.
const STORM_US: Micros = 10_000_000;
/// With duplicates from this many holders it is a storm. Fewer cannot make anyone else wait.
const STORM_HOLDERS: usize = 8;
/// Further suspects are taken to be originals.
const MAX_SUSPECTS: usize = 1 << 16;

struct Waiting {
    gateway: GatewayId,
    copy: Submission,
    print: u64,
    due_us: Micros,
    /// The worker's watermark when it came. No later one may pass it, or it could be late.
    watermark: Option<Height>,
}

#[derive(Default)]
pub struct DelayedRetries {
    /// By this age of a key, a batch with its original has arrived from any replica.
    horizon_us: Micros,
    /// The suspects that no other replica's batch has held yet.
    watched: HashMap<u64, (HolderId, SenderId), FixedState>,
    expiries: VecDeque<(Micros, u64)>,
    waiting: VecDeque<Waiting>,
    /// The last holders to send a duplicate, oldest first, and until when that counts.
    retrying: VecDeque<(HolderId, Micros)>,
    /// Their keys are old for another reason, such as distance or a slow clock.
    innocent: HashSet<SenderId, FixedState>,
    watermark: Option<Height>,
}

impl DelayedRetries {
    pub fn new(layout: &Layout, replica: ReplicaId) -> Self {
        let farthest_us = ReplicaId::all().map(|other| layout.round_trip_us(replica, other) / 2).max();
        let horizon_us = farthest_us.filter(|&us| us >= FAR_US).map(|us| us + 2 * layout.pace_us + NEW_US);
        Self { horizon_us: horizon_us.unwrap_or(0), ..Self::default() }
    }

    /// Says whether it has kept the copy, to hand back from [`Self::next_ready`].
    #[inline]
    pub fn keep(&mut self, now: Now, gateway: GatewayId, copy: &Submission, print: u64) -> bool {
        let age_us = now.wall_ms.saturating_sub(copy.entry.key.created()).saturating_mul(1000);
        if !(NEW_US..self.horizon_us).contains(&age_us) || self.expiries.len() >= MAX_SUSPECTS {
            return false;
        }
        self.watched.insert(print, (copy.holder, copy.entry.sender));
        self.expiries.push_back((now.mono_us + self.horizon_us, print));
        while self.retrying.pop_front_if(|(_, until_us)| *until_us <= now.mono_us).is_some() {}
        let suspected =
            self.retrying.len() == STORM_HOLDERS || self.retrying.iter().any(|&(it, _)| it == copy.holder);
        let waits = suspected && !self.innocent.contains(&copy.entry.sender);
        if waits {
            let due_us = now.mono_us + self.horizon_us - age_us;
            self.waiting.push_back(Waiting {
                gateway,
                copy: copy.clone(),
                print,
                due_us,
                watermark: self.watermark,
            });
        }
        waits
    }

    /// Learns an entry of another replica's batch.
    #[inline]
    pub fn observe(&mut self, now_us: Micros, print: u64) {
        if !self.watched.is_empty()
            && let Some((holder, sender)) = self.watched.remove(&print)
        {
            self.retrying.retain(|&(other, _)| other != holder);
            self.retrying.push_back((holder, now_us + STORM_US));
            self.retrying.drain(..self.retrying.len().saturating_sub(STORM_HOLDERS));
            self.innocent.remove(&sender);
        }
    }

    /// The oldest waiting copy, if its original has come or no longer can.
    pub fn next_ready(&mut self, now_us: Micros) -> Option<(GatewayId, Submission)> {
        let is_ready = |it: &mut Waiting| it.due_us <= now_us || !self.watched.contains_key(&it.print);
        let Some(Waiting { gateway, copy, print, .. }) = self.waiting.pop_front_if(is_ready) else {
            while let Some((_, print)) = self.expiries.pop_front_if(|(at_us, _)| *at_us <= now_us) {
                self.watched.remove(&print);
            }
            return None;
        };
        if self.watched.contains_key(&print) {
            self.innocent.insert(copy.entry.sender);
        }
        Some((gateway, copy))
    }

    /// The watermark that the worker's batches may carry, if its gateways have reached `watermark`.
    pub fn hold_back(&mut self, watermark: Option<Height>) -> Option<Height> {
        self.watermark = watermark;
        let oldest = self.waiting.front().and_then(|waiting| waiting.watermark);
        [watermark, oldest].into_iter().flatten().min()
    }
}

#[cfg(test)]
mod tests;
