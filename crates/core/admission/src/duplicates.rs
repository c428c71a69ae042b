//! Counts a key once, though several workers pass it.
//!
//! A client may send one key to several gateways at once. Each worker then passes its copy, and reports it, before it can know of
//! the others. Those copies are *duplicates*. Whoever reads a worker's report takes off the duplicates that it has met in the batches
//! which came ahead of that report.

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use tidewater_types::{Class, SenderId};

/// An entry of another replica's batch, which an earlier batch holds too.
#[derive(Clone, Copy)]
pub struct Duplicate {
    pub sender: SenderId,
    pub class: Class,
    pub cost: u32,
    /// The earlier batch is this worker's.
    pub is_own: bool,
}

#[derive(Clone, Copy, Default)]
pub struct Overlap {
    pub cost: u32,
    /// The part of it that this worker passed too.
    pub own: u32,
}

/// Those in one replica's batches since its last report.
#[derive(Clone, Default)]
pub struct Duplicates {
    by_sender: HashMap<(SenderId, Class), Overlap, FixedState>,
    /// By class: the cost that has not been [taken](Self::take).
    pub left: [u64; 4],
}

impl Duplicates {
    pub fn add(&mut self, Duplicate { sender, class, cost, is_own }: Duplicate) {
        let overlap = self.by_sender.entry((sender, class)).or_default();
        overlap.cost = overlap.cost.saturating_add(cost);
        overlap.own = overlap.own.saturating_add(if is_own { cost } else { 0 });
        self.left[class as usize] += u64::from(cost);
    }

    /// Takes out those among so much `reported` cost.
    #[inline]
    pub fn take(&mut self, sender: SenderId, class: Class, reported: u32) -> Overlap {
        let Some(all) = self.by_sender.get_mut(&(sender, class)) else { return Overlap::default() };
        let taken = Overlap { cost: all.cost.min(reported), own: all.own.min(reported) };
        *all = Overlap { cost: all.cost - taken.cost, own: all.own - taken.own };
        self.left[class as usize] -= u64::from(taken.cost);
        taken
    }
}
