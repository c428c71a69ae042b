//! Makes the reserve of nearly full disks last, whatever clients send. Even a cancel of nothing is archived.
//!
//! Every batch spends credit. Time earns a trickle of it, and each order that leaves a book earns more than its cancel spent.
//! No new order can rest meanwhile, so that is bounded, and real cancels make room for each other after any flood.

use tidewater_types::UnixMillis;
use tidewater_types::dag::Anchor;
use tidewater_types::peer::ToWorker;
use tidewater_types::seal::Rules;
use tidewater_types::venue::{Budgets, Policy};

/// About what a cancel takes in a batch.
const MESSAGE_BYTES: u64 = 64;
/// The credit begins at this too.
const MOST_BYTES: u64 = 50_000 * MESSAGE_BYTES;
/// With this much credit there is no limit.
const AMPLE_BYTES: u64 = 10_000 * MESSAGE_BYTES;
/// The default reserve lasts for about ten hours at this rate.
const TRICKLE_PER_S: u64 = 1_000;
/// The capacity is what would spend the credit in this time.
const SPENT_IN_MS: u64 = 100;
/// Orders are only rejected. Cancels need over half, to earn more than all classes spend.
const BUDGETS: Budgets = Budgets([8, 90, 1, 1]);

/// `None` while there is room.
#[derive(Default)]
pub struct Reserve(Option<Credit>);

struct Credit {
    bytes: u64,
    /// What has been earned and spent since `bytes` was worked out.
    change_bytes: i64,
    time: UnixMillis,
    resting_orders: usize,
}

impl Reserve {
    /// Counts the batches of an anchor.
    pub fn note(&mut self, anchor: &Anchor, bytes: impl FnOnce() -> usize) {
        if !anchor.seal.disks_full {
            return self.0 = None;
        }
        let fresh = Credit { bytes: MOST_BYTES, change_bytes: 0, time: anchor.time, resting_orders: 0 };
        let credit = self.0.get_or_insert(fresh);
        let span_ms = anchor.time.saturating_sub(std::mem::replace(&mut credit.time, anchor.time));
        credit.change_bytes += trickle_bytes(span_ms) as i64 - bytes() as i64;
    }

    /// The most cost that workers may pass in a second. It moves in steps, since each change is sent to them.
    pub fn capacity(&mut self, resting_orders: usize) -> Option<u32> {
        let credit = self.0.as_mut()?;
        let removed =
            std::mem::replace(&mut credit.resting_orders, resting_orders).saturating_sub(resting_orders);
        credit.bytes = (credit.bytes + 2 * MESSAGE_BYTES * removed as u64)
            .saturating_add_signed(std::mem::take(&mut credit.change_bytes))
            .min(MOST_BYTES);
        let steps = (credit.bytes / trickle_bytes(SPENT_IN_MS)).max(1).ilog2();
        (credit.bytes < AMPLE_BYTES).then_some((TRICKLE_PER_S << steps) as u32)
    }
}

fn trickle_bytes(span_ms: u64) -> u64 {
    span_ms * (TRICKLE_PER_S * MESSAGE_BYTES / 1_000)
}

/// Tells workers what to go by under a limit of [`Reserve::capacity`].
pub fn limited(policy: &Policy, limit: Option<u32>, rules: Rules) -> ToWorker {
    let limited = match limit.filter(|&limit| limit < policy.capacity) {
        Some(capacity) => Policy { capacity, budgets: BUDGETS, ..policy.clone() },
        None => policy.clone(),
    };
    ToWorker::policy(limited, limit.is_some() && rules >= Rules::V7)
}
