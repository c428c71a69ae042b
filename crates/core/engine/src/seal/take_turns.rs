//! Shares a seal's work among the holders whose takes it runs, so that a costly take delays only its own holder.
//!
//! A take's cost is known only once it has run, so admission lets many through before their first bill. A seal runs
//! takes in order until they have cost more than the capacity allows. From then on a holder's takes wait for the next
//! seal once it has had its *quantum*: its part, by weight, of what the class is guaranteed.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_types::seal::Seal;
use tidewater_types::{Class, Entry, HolderId, SenderId};

use crate::Engine;
use crate::limits::sized;
use crate::messages::Claim;

/// An idle venue takes half of its capacity for this long at once, and a quiet holder its share for this long.
const BURST_MS: u64 = 100;
/// The most that one gap between blocks counts for.
const LONGEST_BLOCK_MS: u64 = 200;
/// However low the capacity, a seal has time for this: about a millisecond's work.
const LEAST_COST: u64 = sized(32_768, 4) as u64;

/// For one seal. It counts only cost beyond list prices, since admission has bounded the rest.
pub struct TakeTurns {
    /// Since the last seal.
    pub span_ms: u16,
    /// What the takes may still cost before any waits.
    left: u64,
    /// What the class is guaranteed, and the weight of the holders that have takes, once that matters.
    guaranteed: u64,
    weights: Option<u64>,
    spent: BTreeMap<HolderId, u64>,
}

impl TakeTurns {
    pub fn new(engine: &Engine, seal: &Seal) -> Self {
        let per_s = u64::from(engine.policy().capacity.min(seal.capacity.unwrap_or(u32::MAX)));
        let span_ms = engine.clock.now().saturating_sub(engine.block.parent().time).min(LONGEST_BLOCK_MS);
        let percent = u64::from(engine.policy().budgets.0[Class::Take as usize]);
        Self {
            span_ms: span_ms as u16,
            left: (per_s * span_ms.max((span_ms + BURST_MS) / 2) / 1_000).max(LEAST_COST),
            guaranteed: per_s * percent / 100 * (span_ms + BURST_MS) / 1_000,
            weights: None,
            spent: BTreeMap::new(),
        }
    }

    #[inline]
    pub fn spend(&mut self, engine: &Engine, sender: SenderId, extra: u64) {
        if extra > 0
            && let Some(holder) = engine.access.senders().holder(sender)
        {
            self.left = self.left.saturating_sub(extra);
            *self.spent.entry(holder).or_default() += extra;
        }
    }

    /// Whether the sender's next take must wait. `takes` are all that this seal could run.
    #[inline]
    pub fn is_over(&mut self, engine: &Engine, sender: SenderId, takes: &[(Entry, Claim)]) -> bool {
        if self.left > 0 {
            return false;
        }
        let Some((&holder, &spent)) =
            engine.access.senders().holder(sender).and_then(|it| self.spent.get_key_value(&it))
        else {
            return false;
        };
        let weights = *self.weights.get_or_insert_with(|| {
            let holders: BTreeSet<_> =
                takes.iter().filter_map(|(entry, _)| engine.access.senders().holder(entry.sender)).collect();
            holders.into_iter().map(|holder| u64::from(engine.policy().weight(holder))).sum()
        });
        u128::from(spent) * u128::from(weights)
            > u128::from(self.guaranteed) * u128::from(engine.policy().weight(holder))
    }
}
