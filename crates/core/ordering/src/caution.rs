//! When the seal cannot rely on marks alone.
//!
//! A gateway that is between workers, or whose lane is no longer waited for, holds copies that no mark
//! speaks for. Between continents it takes longer to move than three short blocks last. So blocks are
//! long for a while after any sign of that.

use tidewater_types::{Height, Micros};

use crate::timing::Timing;

/// What the seal does about one lane.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Regard {
    /// No gateway uses it, or its worker is down.
    Unmarked,
    WaitedFor,
    /// Given up on. While its mark moves, a gateway is still using it.
    Late(Height),
}

#[derive(Default)]
pub struct Caution {
    lanes: Vec<Regard>,
    until_us: Micros,
}

impl Caution {
    pub fn begin(&mut self, now_us: Micros, timing: &Timing) {
        self.until_us = now_us + 2 * timing.cautious_block_us;
    }

    pub fn is_on(&self, now_us: Micros) -> bool {
        now_us < self.until_us
    }

    /// The least time between two seals, given how each lane stands now.
    pub fn shortest_block_us(
        &mut self,
        now_us: Micros,
        lanes: impl Iterator<Item = Regard>,
        timing: &Timing,
    ) -> Micros {
        if !timing.spans_continents() {
            return timing.shortest_block_us;
        }
        for (place, regard) in lanes.enumerate() {
            self.lanes.resize(self.lanes.len().max(place + 1), Regard::Unmarked);
            if std::mem::replace(&mut self.lanes[place], regard) != regard && regard != Regard::WaitedFor {
                self.begin(now_us, timing);
            }
        }
        if self.is_on(now_us) { timing.cautious_block_us } else { timing.shortest_block_us }
    }
}
