//! Holds a class to its budget, however many holders there are. It is used only while the disks are nearly full.
//!
//! A share cannot do that, since it lets every holder send a message each second. Here each copy that this worker is offered earns
//! the part of itself that the budget covers, so all workers together earn the budget. What passes is owed. The less a holder has
//! lately passed, the deeper into debt it may take the worker. So the debt settles where only the quietest holders pass.

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use tidewater_types::{HolderId, Micros};

use crate::{Offer, seconds};

/// How far a holder that has passed nothing may go. Each doubling of what it has passed takes off one of so many steps.
const MOST_DEBT: f64 = 1_000.0;
const STEPS: f64 = 40.0;
/// What a holder has passed fades over this time. Half the steps are for less than one message, so they reach back 14 minutes.
const MEMORY_S: f64 = 60.0;

#[derive(Default)]
pub struct Trickle {
    debt: f64,
    /// For each unit of weight, and when that was. It gains a row only as a copy passes.
    ///
    /// A holder's own key has other rows than its agents, and switches others again, so that neither takes the turn of a revocation.
    passed: HashMap<(HolderId, bool, bool), (f64, Micros), FixedState>,
}

impl Trickle {
    pub fn earn(&mut self, cost: f64) {
        self.debt = (self.debt - cost).max(0.0);
    }

    pub fn pass(&mut self, now_us: Micros, offer: &Offer, weight: u32) -> bool {
        let (row, cost) = ((offer.holder, offer.is_owners(), offer.is_switch), offer.cost);
        let fade = |&(passed, at_us): &(f64, Micros)| passed * (-seconds(now_us - at_us) / MEMORY_S).exp();
        let passed = self.passed.get(&row).map_or(0.0, fade);
        let passes = self.debt < MOST_DEBT * (0.5 - passed.log2() / STEPS).clamp(1.0 / STEPS, 1.0);
        if passes {
            self.debt += f64::from(cost);
            self.passed.insert(row, (passed + f64::from(cost) / f64::from(weight), now_us));
        }
        passes
    }
}
