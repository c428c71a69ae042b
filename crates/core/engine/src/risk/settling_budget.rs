//! Bounds the work of finding out which markets can be settled.
//!
//! A block's searches share one budget, beyond a quick search each.

use borsh::{BorshDeserialize, BorshSerialize};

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
    /// The steps that the block's searches have taken beyond a quick one's.
    overdrawn: u64,
    /// Only rules 4 set it. It keeps its place in the stored state.
    _is_resting: bool,
}

impl RiskPass<'_> {
    pub(super) fn renew_settling_budget(&mut self) {
        self.risk.settling = SettlingBudget::default();
    }

    pub(super) fn with_settling_steps<R>(&mut self, search: impl FnOnce(&mut Self, &mut Steps) -> R) -> R {
        let quick = self.budget(QUICK_SETTLING_STEPS);
        let most =
            self.budget(SETTLING_STEPS).saturating_sub(self.risk.settling.overdrawn as usize).max(quick);
        let mut steps = Steps(most);
        let result = search(self, &mut steps);
        self.risk.settling.overdrawn += (most - steps.0).saturating_sub(quick) as u64;
        result
    }
}
