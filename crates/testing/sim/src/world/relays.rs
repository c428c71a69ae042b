//! Relays fail all the time while traders trade, on top of whatever else a run draws. That excuses nothing, since no
//! message waits for a relay.

use rand::Rng;
use tidewater_types::{NodeId, RelayId};

use super::World;

impl World<'_> {
    /// Called every 2 ms.
    pub(super) fn strike_a_relay(&mut self) {
        if self.scenario.relays == 0 || self.clients.traders.is_none() || !self.random.random_ratio(1, 150) {
            return;
        }
        let id = NodeId::Relay(RelayId(self.random.random_range(0..self.scenario.relays)));
        let (index, end_us) =
            (self.index(id), self.now_us() + self.random.random_range(0..3 * self.scenario.beat_us()));
        if self.nodes[index].program.is_none() {
            return;
        }
        self.coverage.count("relays lost");
        let fate = crate::scenario::pick(&mut self.random, &["is killed", "loses power", "freezes"]);
        self.note(format_args!("{id} {fate} until {:.3} s", end_us as f64 / 1e6));
        if fate == "freezes" {
            self.nodes[index].paused_until_us = self.nodes[index].paused_until_us.max(end_us);
        } else {
            self.stop(index, fate == "loses power");
            self.start_at(end_us, index);
        }
    }
}
