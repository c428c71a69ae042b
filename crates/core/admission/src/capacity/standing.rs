//! Tells a backlog that stands from one that goes by itself.
//!
//! A seal or a late wake-up makes a queue that soon empties, and says nothing of the load.

use tidewater_types::Micros;

use crate::seconds;
use crate::window::Pair;

/// Only the least backlog over one or two such spans counts, as in CoDel.
const SPAN_US: Micros = 25_000;
/// Long seals outlast that. So nor does a queue count that has emptied within two blocks, unless they took longer than this.
const TWO_BLOCKS_US: Micros = 150_000;

pub struct Standing {
    /// A backlog up to this is none.
    target_us: Micros,
    least_us: Pair<Micros>,
    span_began_us: Micros,
    /// The last three seals, and when the backlog was last seen under the target.
    sealed_us: [Micros; 3],
    emptied_us: Micros,
}

impl Standing {
    pub fn new(target_us: Micros) -> Self {
        Self {
            target_us,
            least_us: Pair { old: Micros::MAX, young: Micros::MAX },
            span_began_us: 0,
            sealed_us: [0; 3],
            emptied_us: 0,
        }
    }

    pub fn note_seal(&mut self, now_us: Micros) {
        self.sealed_us = [self.sealed_us[1], self.sealed_us[2], now_us];
    }

    /// The part of the backlog that stands.
    pub fn part_s(&mut self, now_us: Micros, backlog_us: Micros) -> f64 {
        if now_us >= self.span_began_us + SPAN_US {
            (self.least_us, self.span_began_us) =
                (Pair { old: self.least_us.young, young: Micros::MAX }, now_us);
        }
        self.least_us.young = self.least_us.young.min(backlog_us);
        self.emptied_us = if backlog_us <= self.target_us { now_us } else { self.emptied_us };
        let has_emptied = now_us - self.emptied_us < TWO_BLOCKS_US.min(self.sealed_us[2] - self.sealed_us[0]);
        if has_emptied { 0.0 } else { seconds(self.least_us.old.min(self.least_us.young)) }
    }
}
