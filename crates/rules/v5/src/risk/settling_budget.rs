//! Bounds the work of finding out which markets can be settled.
//!
//! A block's searches share one budget, beyond a quick search each. Under rules 4 each has all of it, and a long one is followed
//! by blocks that allow only quick ones, until those blocks have made up for it.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::fixes::MoneyFix;

use super::RiskPass;
use crate::limits::{QUICK_SETTLING_STEPS, SETTLING_STEPS};

/// What a search has left. A step reads a position.
pub struct Steps(usize);

impl Steps {
    /// `None` if they have run out.
    pub fn take(&mut self, steps: usize) -> Option<()> {
        let left = self.0.checked_sub(steps);
        self.0 = left.unwrap_or(0);
        left.map(drop)
    }
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct SettlingBudget {
    /// The steps that searches have taken beyond a quick one's, and that no later block has made up for.
    overdrawn: u64,
    is_resting: bool,
}

impl RiskPass<'_> {
    pub(super) fn renew_settling_budget(&mut self) {
        let overdrawn = self.risk.settling.overdrawn.saturating_sub(self.budget(QUICK_SETTLING_STEPS) as u64);
        let overdrawn = if self.block.has(MoneyFix::SettlingNeverRests) { 0 } else { overdrawn };
        self.risk.settling = SettlingBudget { overdrawn, is_resting: overdrawn > 0 };
    }

    pub(super) fn with_settling_steps<R>(&mut self, search: impl FnOnce(&mut Self, &mut Steps) -> R) -> R {
        let quick = self.budget(QUICK_SETTLING_STEPS);
        let SettlingBudget { overdrawn, is_resting } = self.risk.settling;
        let used = if self.block.has(MoneyFix::SettlingNeverRests) { overdrawn as usize } else { 0 };
        let most =
            if is_resting { quick } else { self.budget(SETTLING_STEPS).saturating_sub(used).max(quick) };
        let mut steps = Steps(most);
        let result = search(self, &mut steps);
        self.risk.settling.overdrawn += (most - steps.0).saturating_sub(quick) as u64;
        result
    }
}
